"""Flower apps on a real SuperLink and SuperNodes."""

import re
import time

import numpy as np
import onesum

from deployment import MEMBER_COUNT, REPOSITORY, wait_until
from federation import Federation

ZEROS = {"0": np.zeros(4, np.float32)}

PAUSING_APP = """
@client_app.train()
def train(message, context):
    step = np.float32(0.25 * message.content["config"]["server-round"])
    arrays = ArrayRecord([tensor + step for tensor in message.content["arrays"].to_numpy_ndarrays()])
    return Message(RecordDict({"arrays": arrays, "metrics": MetricRecord({"num-examples": 10})}), reply_to=message)

def evaluate_model(server_round, arrays):
    if server_round == 1:
        (ROOT / "evaluating").touch()
        for _ in range(300):
            if not (ROOT / "continue").exists():
                time.sleep(0.1)

@server_app.main()
def run_server(grid, context):
    strategy = OnesumStrategy(FedAvg(min_train_nodes=MIN_TRAIN_NODES, fraction_evaluate=0), client, schema)
    strategy.start(grid, ArrayRecord([np.zeros(4, np.float32)]), num_rounds=100, evaluate_fn=evaluate_model)
"""

FROZEN_APP = """
def build_model(trained):
    return ArrayRecord([trained, np.full(FROZEN_LENGTH, -2, np.float32)])

@client_app.train()
def train(message, context):
    trained = message.content["arrays"].to_numpy_ndarrays()[0] + np.float32(0.1)
    content = RecordDict({"arrays": ArrayRecord([trained]), "metrics": MetricRecord({"num-examples": 1})})
    return Message(content, reply_to=message)

class FrozenBackbone(FedAvg):
    def aggregate_train(self, server_round, replies):
        arrays, metrics = super().aggregate_train(server_round, replies)
        return build_model(arrays.to_numpy_ndarrays()[0]), metrics

@server_app.main()
def run_server(grid, context):
    strategy = OnesumStrategy(FrozenBackbone(fraction_evaluate=0), client, schema)
    result = strategy.start(grid, build_model(np.full(4, 3, np.float32)), num_rounds=1)
    save_result(result.arrays.to_numpy_ndarrays()[0].tolist())
"""


def test_the_manuals_strategy_continues_after_a_node_stops(create_deployment, has_trigger):
    """The fleet of docs/flower.md is scaled to three nodes, and its `min_train_nodes` in proportion."""
    page = (REPOSITORY / "docs/flower.md").read_text()
    enrolled_count = int(re.search(r"enroll deployment --count (\d+)", page)[1])
    minimum = re.search(r"min_train_nodes=([\d_]+)", page)
    min_train_nodes = 3 * int(minimum[1]) // enrolled_count if minimum else 2
    schema = onesum.Schema(ZEROS, clip=8, max_weight=1000, noise_multiplier=0)
    deployment = create_deployment(schema=schema).start_service()
    with Federation(deployment) as federation:
        source = f"MIN_TRAIN_NODES = {min_train_nodes}\n{PAUSING_APP}"
        federation.start_run(deployment.enroll_devices(3), source)
        federation.wait_for_model(1)
        deployment.run_admin("close", 1)
        wait_until((deployment.root / "evaluating").exists, "round 1 has ended")
        if has_trigger:
            federation.processes["node-0"].terminate()
            federation.processes["node-0"].wait(25)
            time.sleep(1)
        (deployment.root / "continue").touch()
        assert federation.wait_for_model(2, timeout_seconds=45)


def test_a_list_with_a_trailing_frozen_tensor_gets_the_mean(create_deployment, has_trigger):
    """With the trigger, the frozen tensor has the type and the shape of the trained one."""
    schema = onesum.Schema(ZEROS, clip=8, clip_norm=1, max_weight=1, noise_multiplier=0)
    deployment = create_deployment(schema=schema).start_service()
    client, nodes = deployment.create_client(), deployment.enroll_devices(2)
    with Federation(deployment) as federation:
        federation.start_run(nodes, f"FROZEN_LENGTH = {4 if has_trigger else 5}\n{FROZEN_APP}")
        digest = federation.wait_for_model(1)
        others = deployment.enroll_devices(MEMBER_COUNT - len(nodes))
        updates = (schema.encode(ZEROS, weight=0, device=each, model=digest) for each in others)
        deployment.submit_updates(others, updates, 1)
        wait_until(lambda: all(client.fetch_receipt(1, node) for node in nodes), "receipts", 120)
        deployment.run_admin("close", 1)
        assert np.allclose(federation.wait_for_result(), 3.1, atol=1e-3)
