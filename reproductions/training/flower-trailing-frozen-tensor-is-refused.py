"""With a clip_norm, a Flower list [trained, frozen] must get the members' mean.

Trigger: both tensors have one type and shape. Control: the frozen one is longer.
"""

import json
from concurrent.futures import ThreadPoolExecutor

import numpy as np
from harness import IS_CONTROL, Deployment, Federation, onesum, run_main, wait_until

APP = """
from flwr.serverapp.strategy import FedAvg
client_app = ClientApp(mods=[OnesumMod(client)])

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
    try:
        result = strategy.start(grid, build_model(np.full(4, 3, np.float32)), num_rounds=1)
    except ValueError as error:
        return save_result(str(error))
    save_result(result.arrays.to_numpy_ndarrays()[0].tolist())
"""


def main():
    zeros = {"0": np.zeros(4, np.float32)}
    schema = onesum.Schema(zeros, clip=8, clip_norm=1, max_weight=1, noise_multiplier=0)
    with Deployment(schema) as deployment:
        federation = Federation(deployment, 2)
        nodes = [onesum.Device(path) for path in (deployment.root / "devices").glob("*.json")]
        federation.start_run(f"FROZEN_LENGTH = {5 if IS_CONTROL else 4}\n{APP}")
        result_path = deployment.root / "result.json"
        if not (digest := federation.wait_for_model(1)):
            return False, f"the run was refused before training: {result_path.read_text()}"

        def submit_zero_weight(device):
            update = schema.encode(zeros, weight=0, device=device, model=digest)
            deployment.client.submit(device, update, round_number=1)

        with ThreadPoolExecutor(32) as executor:
            list(executor.map(submit_zero_weight, deployment.enroll_devices(998)))
        wait_until(
            lambda: all(deployment.client.fetch_receipt(1, node) for node in nodes),
            120,
            "a node has no receipt",
        )
        deployment.close_round(1)
        wait_until(federation.has_ended, 90, "the run has not ended")
        actual = json.loads(result_path.read_text())
        return np.allclose(
            actual, 3.1, atol=1e-3
        ), f"the trained tensor: expected 3.1 in each element; actual {actual}"


run_main(main)
