"""What a device does when its training repeats the change of an earlier round."""

from concurrent.futures import ThreadPoolExecutor
from functools import partial

import numpy as np
import onesum
import pytest

from deployment import TIMEOUT_SECONDS, PromiseViolation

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


@pytest.mark.known_issue(
    "A device that sent a change encoded and then as plain values, into two aborted rounds, and skipped the "
    "next round, can get `UpdateReused` for that change with another weight.",
    "Check the second round with the device, or train again.",
)
def test_a_change_is_accepted_with_another_weight_after_its_rounds_were_aborted(
    create_deployment, has_trigger
):
    """The trigger sends plain values into round 2, and the control the encoded update."""
    tensors = {"weight": np.zeros(64, np.float32)}
    schema = onesum.Schema(tensors, clip=1, clip_norm=10, max_weight=4, noise_multiplier=0)
    deployment = create_deployment("--aggregators", 1, schema=schema).start_service()
    [device] = deployment.enroll_devices(1)
    trainer_key = deployment.directory / "authority/trainer.key"
    client = onesum.Client(deployment.trust_path, deployment.urls, trainer_key=trainer_key)
    model = onesum.ModelFile(tensors)
    change = {"weight": np.linspace(-0.3, 0.3, 64, dtype=np.float32)}
    first_update, reweighted_update = [
        schema.encode(change, weight=weight, device=device, model=model) for weight in [1, 2]
    ]
    second_update = first_update.values if has_trigger else first_update
    for round_number, update in enumerate([first_update, second_update, None], 1):
        client.publish_model(round_number, model)
        if update is not None:
            client.submit(device, update, round_number=round_number, model=model)
        assert deployment.abort_round() == round_number
        result = client.fetch_result(round_number, timeout=TIMEOUT_SECONDS)
        assert result.abort_reason == "too_few_members"
    client.publish_model(4, model)
    try:
        receipt = client.submit(device, reweighted_update, round_number=4, model=model)
    except onesum.UpdateReusedError as error:
        raise PromiseViolation(f"rounds 1 to 3 were aborted, but: {error}") from error
    assert receipt.round_number == 4
