"""What a device does when its training repeats the change of an earlier round."""

import contextlib

import numpy as np
import onesum
import pytest

from deployment import TIMEOUT_SECONDS, PromiseViolation

TENSORS = {"weight": np.zeros(8, np.float32)}


@pytest.mark.known_issue(
    "Without noise, a device with deterministic training cannot repeat its change after an aborted round,"
    " so a fleet of such devices can stay under the floor, with one model, indefinitely.",
    "Make training random, for example by sampling the batches anew in each round.",
)
def test_a_device_joins_the_round_after_an_abort(create_deployment, has_trigger):
    """The control's training gives another change in round 2."""
    schema = onesum.Schema(TENSORS, clip=1, clip_norm=1, max_weight=1, noise_multiplier=0)
    deployment = create_deployment(schema=schema).start_service()
    [device], model = deployment.enroll_devices(1), onesum.ModelFile(TENSORS)
    trainer_key = deployment.directory / "authority/trainer.key"
    client = onesum.Client(deployment.trust_path, deployment.urls, trainer_key=trainer_key)

    def count_members(round_number, value):
        client.publish_model(round_number, model)
        deployment.wait_for_round(round_number)
        change = {"weight": TENSORS["weight"] + value}
        update = schema.encode(change, weight=1, device=device, model=model)
        with contextlib.suppress(onesum.UpdateReusedError):
            client.submit(device, update, round_number=round_number)
        deployment.run_admin("close", round_number)
        result = client.fetch_result(round_number, timeout=TIMEOUT_SECONDS)
        assert result.abort_reason is not None
        return result.member_count

    assert count_members(1, 0.1) == 1
    if count_members(2, 0.1 if has_trigger else 0.2) == 0:
        raise PromiseViolation("no sum holds the change of round 1, but it cannot join round 2")
