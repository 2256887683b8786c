"""The size of the model that a task without tensors can evaluate."""

import numpy as np
import onesum
import pytest

METRICS = {f"metric_{index}": 20 for index in range(64)}


@pytest.mark.parametrize("noise_multiplier", [0, 1])
def test_an_evaluation_task_takes_the_model_of_a_training_task(create_deployment, noise_multiplier):
    schema = onesum.Schema(
        {}, clip=1, max_weight=1, noise_multiplier=noise_multiplier, metrics=METRICS
    )
    deployment = create_deployment("--memory-budget-mib", 1024, schema=schema).start_service()
    key = deployment.directory / "authority/trainer.key"
    client = onesum.Client(
        deployment.trust_path, deployment.urls, trainer_key=key, retry_timeout=90
    )
    model = onesum.ModelFile({"weight": np.ones(2_000_000, np.float32)})
    client.publish_model(1, model)
    assert client.fetch_model(1, model.digest).digest == model.digest
