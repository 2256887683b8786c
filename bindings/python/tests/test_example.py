"""The manual's example, and examples/next-word, which checks each round's sum itself."""

import json
import subprocess
import sys

import numpy as np
from support import REPOSITORY_DIRECTORY


def test_the_first_example_of_the_manual_prints_what_the_manual_says() -> None:
    manual = (REPOSITORY_DIRECTORY / "docs/python.md").read_text("utf-8")
    script = manual.partition("```python\n")[2].partition("```")[0]
    output = subprocess.check_output([sys.executable, "-c", script], text=True)
    assert f"It prints `{output.strip()}`." in manual


def test_the_next_word_model_learns_privately_under_attack_and_through_a_restart(tmp_path):
    script = REPOSITORY_DIRECTORY / "examples/next-word/train.py"
    options = ["--variants=attacked", "--rounds=2", "--vocabulary-size=200", "--width=8"]
    output = subprocess.check_output([sys.executable, script, *options, "--cores=4"], cwd=tmp_path)
    guarantee, first, second = map(json.loads, output.splitlines())
    assert 0 < guarantee["zcdp"] < guarantee["epsilon"] < 3
    assert first["members"] == second["members"] == 1_064
    assert first["refused"] == second["refused"] == 56
    assert second["loss"] < first["loss"]
    assert (tmp_path / "loss.png").read_bytes().startswith(b"\x89PNG")


def train_unquantized(round_count, vocabulary_size, width):
    """Repeats the plain variant's draws without onesum, and yields each round's loss."""
    from baseline import ExactTrainer
    from corpus import load_corpus
    from device import Behavior
    from fleet import draw_behaviors, draw_examples
    from model import compute_loss, create_model
    from train import DEVICE_COUNT

    corpus, random = load_corpus(vocabulary_size, DEVICE_COUNT), np.random.default_rng(0)
    trainer = ExactTrainer(create_model(vocabulary_size, width, random))
    for _ in range(round_count):
        example_sets = [draw_examples(passage, random) for passage in corpus.device_passages]
        jobs = zip(example_sets, draw_behaviors(DEVICE_COUNT, 0, random), strict=True)
        trainer.run_round([examples for examples, kind in jobs if kind is Behavior.COMPLETES])
        yield compute_loss(trainer.model, corpus.held_out_passages)


def test_the_next_word_model_learns_like_the_unquantized_baseline(tmp_path, monkeypatch):
    script = REPOSITORY_DIRECTORY / "examples/next-word/train.py"
    options = ["--variants=plain", "--rounds=2", "--lead=1", "--vocabulary-size=200", "--width=8"]
    output = subprocess.check_output([sys.executable, script, *options, "--cores=4"], cwd=tmp_path)
    losses = [json.loads(line)["loss"] for line in output.splitlines()]
    assert losses[1] < losses[0] - 0.01
    monkeypatch.syspath_prepend(script.parent)
    np.testing.assert_allclose(losses, list(train_unquantized(2, 200, 8)), rtol=0, atol=1e-3)


def test_the_baseline_compares_a_simulation_with_exact_means():
    script = REPOSITORY_DIRECTORY / "examples/next-word/baseline.py"
    options = ["--rounds=2", "--members=5", "--vocabulary-size=200", "--width=8"]
    output = subprocess.check_output([sys.executable, script, *options])
    last = json.loads(output.splitlines()[-1])
    assert last["round"] == 2
    np.testing.assert_allclose(last["loss"], last["exact_loss"], rtol=0.005)
