"""Flower's server optimizers on a mean that has a rounding error in every float."""

from concurrent.futures import ThreadPoolExecutor
from unittest.mock import MagicMock

import numpy as np
import onesum
import pytest
from flwr.app import Array, ArrayRecord
from flwr.serverapp import Grid
from flwr.serverapp.strategy import FedAdam
from flwr.supercore.run import Run
from flwr.supercore.task_identity import TaskIdentity
from onesum.flower import OnesumStrategy

from deployment import PromiseViolation, wait_until

TENSORS = {"embedding": np.zeros((40, 100), np.float32)}


@pytest.mark.known_issue(
    "Flower's adaptive optimizers move weights that no node changed by a whole step if their `tau` is below the"
    " mean's rounding error. That concerns a large model with the default `tau` of `FedAdam` or `FedAdagrad` in"
    " `flwr.server.strategy`.",
    "Pass `tau=1e-3`, which is the default in `flwr.serverapp.strategy`.",
)
def test_fedadam_keeps_the_rows_that_no_node_has_changed(
    create_deployment, has_trigger, monkeypatch
):
    """`value_bits` gives the error of 2,000,000 floats. The control has the remedy."""
    schema = onesum.Schema(
        TENSORS, clip=1, clip_norm=1, max_weight=1, noise_multiplier=0, value_bits=13
    )
    deployment = create_deployment(schema=schema).start_service()
    devices = deployment.enroll_devices(1000)
    trainer_key = deployment.directory / "authority/trainer.key"
    client = onesum.Client(deployment.trust_path, deployment.urls, trainer_key=trainer_key)
    change = {"embedding": TENSORS["embedding"].copy()}
    change["embedding"][0] = 0.09

    def run_nodes(messages):
        if not messages:
            return []
        digest = wait_until(
            lambda: client.fetch_schedule().model_digests.get(1), "round 1 has a model"
        )

        def submit_change(device):
            update = schema.encode(change, weight=1, device=device, model=digest)
            client.submit(device, update, round_number=1)

        with ThreadPoolExecutor(50) as pool:
            list(pool.map(submit_change, devices))
        deployment.run_admin("close", 1)
        return []

    # Flower's runtime sets these before an app creates a message.
    for name in ["_task_id", "_run_id", "_node_id"]:
        monkeypatch.setattr(TaskIdentity, name, 1)
    grid = MagicMock(Grid, run=Run.create_empty(1), push_messages=run_nodes)
    grid.get_node_ids.return_value = [1, 2]
    optimizer = FedAdam(fraction_evaluate=0, tau=1e-9 if has_trigger else 1e-3)
    model = ArrayRecord({"embedding": Array(TENSORS["embedding"])})
    result = OnesumStrategy(optimizer, client, schema).start(grid, model, num_rounds=1)

    steps = np.abs(result.arrays["embedding"].numpy())
    assert steps[0].min() > 0
    if (share := steps[1:].mean() / steps[0].mean()) > 0.01:
        raise PromiseViolation(f"the unchanged rows have moved by {share:.0%} of a step")
