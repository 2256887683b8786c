"""The size of the model that a task without tensors can evaluate."""

import numpy as np
import onesum
import pytest

from deployment import PromiseViolation


@pytest.mark.known_issue(
    "A task without tensors, as for an evaluation, takes no model file above 4 MiB.",
    "Host the file yourself and assign only its digest, or evaluate in the training task.",
)
def test_an_evaluation_task_takes_the_model_of_a_training_task(create_deployment, has_trigger):
    schema = onesum.Schema({}, clip=1, max_weight=1, noise_multiplier=0, metrics={"loss": 20})
    deployment = create_deployment(schema=schema).start_service()
    key = deployment.directory / "authority/trainer.key"
    client = onesum.Client(
        deployment.trust_path, deployment.urls, trainer_key=key, retry_timeout=90
    )
    float_count = 2_000_000 if has_trigger else 1_000_000
    model = onesum.ModelFile({"weight": np.ones(float_count, np.float32)})
    try:
        client.publish_model(1, model)
    except ValueError as error:
        assert "this task's limit" in str(error)
        raise PromiseViolation(str(error)) from error
    assert client.fetch_model(1, model.digest).digest == model.digest
