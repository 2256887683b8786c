"""The strategy of docs/flower.md must go on after a node dies.

The script scales the page's fleet to three SuperNodes, and its `min_train_nodes` in proportion, rounded down.
Trigger: one SuperNode stops after round 1. Control: none does.
"""

import re
import time
from contextlib import suppress
from pathlib import Path

import numpy as np
from harness import IS_CONTROL, Deployment, Federation, onesum, run_main, wait_until

NODE_COUNT = 3
TIMEOUT_SECONDS = 45
APP = """
from flwr.serverapp.strategy import FedAvg
client_app = ClientApp(mods=[OnesumMod(client)])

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


def main():
    page = Path("docs/flower.md").read_text()
    enrolled_count = int(re.search(r"enroll deployment --count (\d+)", page)[1])
    minimum = re.search(r"min_train_nodes=([\d_]+)", page)
    min_train_nodes = NODE_COUNT * int(minimum[1]) // enrolled_count if minimum else 2
    schema = onesum.Schema(
        {"0": np.zeros(4, np.float32)}, clip=8, max_weight=1000, noise_multiplier=0
    )
    with Deployment(schema) as deployment:
        federation = Federation(deployment, NODE_COUNT)
        federation.start_run(f"MIN_TRAIN_NODES = {min_train_nodes}\n{APP}")
        assert federation.wait_for_model(1), deployment.read_log("run")[-2000:]
        deployment.close_round(1)
        wait_until((deployment.root / "evaluating").exists, 60, "round 1 has not ended")
        if not IS_CONTROL:
            deployment.processes["node-0"].terminate()
            deployment.processes["node-0"].wait(25)
            time.sleep(1)
        (deployment.root / "continue").touch()

        def has_started():
            return 2 in deployment.client.fetch_schedule().model_digests

        with suppress(TimeoutError):
            wait_until(has_started, TIMEOUT_SECONDS, "round 2 has no model")
        last_line = deployment.read_log("run").strip().splitlines()[-1]
        return (
            has_started(),
            f"round 2 starts within {TIMEOUT_SECONDS} s: expected True; actual {has_started()}: {last_line}",
        )


run_main(main)
