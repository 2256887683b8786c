"""What a device does when its training repeats the change of an earlier round."""

from concurrent.futures import ThreadPoolExecutor
from functools import partial

import numpy as np
import onesum
import pytest

from deployment import TIMEOUT_SECONDS

TENSORS = {"weight": np.zeros(8, np.float32)}


def test_a_repeated_change_joins_the_round_after_an_abort_and_no_round_after_its_sum(
    create_deployment,
):
    schema = onesum.Schema(TENSORS, clip=1, clip_norm=1, max_weight=1, noise_multiplier=0)
    deployment = create_deployment(schema=schema).start_service()
    devices = deployment.enroll_devices(1000)
    # Flower gives each round other settings.
    models = {
        round_number: onesum.ModelFile(TENSORS, settings=settings)
        for round_number, settings in enumerate(["first", "first", "second", "second"], 1)
    }
    trainer_key = deployment.directory / "authority/trainer.key"
    client = onesum.Client(deployment.trust_path, deployment.urls, trainer_key=trainer_key)
    for round_number, model in models.items():
        client.publish_model(round_number, model)

    def submit_change(round_number, device):
        change = {"weight": TENSORS["weight"] + 0.1}
        update = schema.encode(change, weight=1, device=device, model=models[round_number])
        client.submit(device, update, round_number=round_number)

    def run_round(round_number, members):
        deployment.wait_for_round(round_number)
        with ThreadPoolExecutor(50) as pool:
            list(pool.map(partial(submit_change, round_number), members))
        deployment.run_admin("close", round_number)
        result = client.fetch_result(round_number, timeout=TIMEOUT_SECONDS)
        assert result.member_count == len(members)
        return result

    for round_number in [1, 2]:
        assert run_round(round_number, devices[:10]).abort_reason is not None
    mean = schema.decode(run_round(3, devices))
    np.testing.assert_allclose(mean.tensors["weight"], 0.1, rtol=1e-5)
    deployment.wait_for_round(4)
    for device in [devices[0], devices[-1]]:
        with pytest.raises(onesum.UpdateReusedError):
            submit_change(4, device)
