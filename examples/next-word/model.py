"""A feed-forward next-word model in NumPy, with a device's training."""

from dataclasses import dataclass

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view
from numpy.typing import NDArray

Floats = NDArray[np.float32]
Tensors = dict[str, Floats]
Tokens = NDArray[np.int32]

CONTEXT_LENGTH = 3
BATCH_SIZE = 256


def create_model(vocabulary_size: int, width: int, random: np.random.Generator) -> Tensors:
    """Returns a model that predicts every word with about the same probability."""

    def draw_matrix(row_count: int, column_count: int, scale: float) -> Floats:
        return random.normal(0, scale, (row_count, column_count)).astype(np.float32)

    input_width = CONTEXT_LENGTH * width
    return {
        "embedding": draw_matrix(vocabulary_size, width, 0.1),
        "hidden.weight": draw_matrix(input_width, width, input_width**-0.5),
        "hidden.bias": np.zeros(width, np.float32),
        "output.weight": draw_matrix(width, vocabulary_size, 0.01),
        "output.bias": np.zeros(vocabulary_size, np.float32),
    }


def list_examples(passage: Tokens) -> Tokens:
    """Returns one row per position: the context words, then the word to predict."""
    return sliding_window_view(passage, CONTEXT_LENGTH + 1)


def compute_loss(model: Tensors, passages: Tokens) -> float:
    """Returns the mean cross-entropy, in nats per word."""
    example_sets = map(list_examples, passages)
    return float(np.mean([run_forward_pass(model, examples).loss for examples in example_sets]))


def train_on_device(
    model: Tensors, examples: Tokens, learning_rate: float
) -> tuple[Tensors, float]:
    """Runs one epoch of gradient descent. Returns each tensor's change, and the training loss."""
    trained = {name: tensor.copy() for name, tensor in model.items()}
    batches = np.split(examples, range(BATCH_SIZE, len(examples), BATCH_SIZE))
    losses = [apply_gradient_step(trained, batch, learning_rate) for batch in batches]
    for name, tensor in trained.items():
        tensor -= model[name]
    return trained, float(np.average(losses, weights=list(map(len, batches))))


@dataclass(frozen=True)
class Activations:
    inputs: Floats
    hidden: Floats
    probabilities: Floats
    loss: float


def run_forward_pass(model: Tensors, examples: Tokens) -> Activations:
    inputs = model["embedding"][examples[:, :-1]].reshape(len(examples), -1)
    hidden = np.tanh(inputs @ model["hidden.weight"] + model["hidden.bias"])
    scores = hidden @ model["output.weight"]
    scores += model["output.bias"]
    scores -= scores.max(axis=1, keepdims=True)
    np.exp(scores, out=scores)
    scores /= scores.sum(axis=1, keepdims=True)
    loss = -np.log(scores[np.arange(len(examples)), examples[:, -1]]).mean()
    return Activations(inputs, hidden, scores, float(loss))


def apply_gradient_step(model: Tensors, examples: Tokens, learning_rate: float) -> float:
    """Returns the loss before the step."""
    activations = run_forward_pass(model, examples)
    score_steps = activations.probabilities
    score_steps[np.arange(len(examples)), examples[:, -1]] -= 1
    score_steps *= -learning_rate / len(examples)
    hidden_steps = score_steps @ model["output.weight"].T * (1 - np.square(activations.hidden))
    input_steps = hidden_steps @ model["hidden.weight"].T

    model["output.weight"] += activations.hidden.T @ score_steps
    model["output.bias"] += score_steps.sum(axis=0)
    model["hidden.weight"] += activations.inputs.T @ hidden_steps
    model["hidden.bias"] += hidden_steps.sum(axis=0)
    input_steps = input_steps.reshape(len(examples), CONTEXT_LENGTH, -1)
    np.add.at(model["embedding"], examples[:, :-1], input_steps)
    return activations.loss
