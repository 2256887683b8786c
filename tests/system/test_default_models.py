"""A task that is created with the default options binds every update to its round's model."""

import numpy as np
import onesum
import pytest

from deployment import DIMENSION

MODEL = b"the model of round 1"
UPDATE = np.arange(DIMENSION, dtype=np.int32)


@pytest.mark.parametrize("task", ["default", "german"])
def test_an_update_without_the_rounds_model_is_refused(create_deployment, task):
    deployment = create_deployment("--memory-budget-mib", 1024, default_model_options=())
    deployment.start_service()
    deployment.run("task", "create", deployment.directory, "german", "--dimension", DIMENSION)
    [device] = deployment.enroll_devices(1)
    trainer_key = deployment.directory / "authority/trainer.key"
    client = onesum.Client(deployment.trust_path, deployment.urls, trainer_key=trainer_key)
    client = client.for_task(task)
    with pytest.raises(onesum.OnesumError, match="model"):
        client.submit(device, UPDATE)
    client.assign_model(1, MODEL)
    with pytest.raises(onesum.WrongModelError):
        client.submit(device, UPDATE, model=b"a model for this device")
    assert client.submit(device, UPDATE, model=MODEL).round_number == 1
