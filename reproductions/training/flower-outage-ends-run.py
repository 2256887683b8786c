"""A Flower run must continue after a short outage of the service.

Trigger: all aggregators are killed between Flower rounds 1 and 2, and restarted 25 s later.
With --replicas, two enclave replicas are killed instead. Control: no outage.
"""

import re
import sys
import time

import numpy as np
from harness import (
    AGGREGATOR_NAMES,
    ENCLAVE_NAMES,
    IS_CONTROL,
    Deployment,
    Federation,
    count_open_members,
    onesum,
    run_main,
    submit_zero_weights,
    wait_until,
)

NODE_COUNT = 2
OUTAGE_SECONDS = 40 if "--replicas" in sys.argv else 25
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
        time.sleep(2)

@server_app.main()
def run_server(grid, context):
    strategy = OnesumStrategy(FedAvg(fraction_evaluate=0), client, schema)
    result = strategy.start(grid, ArrayRecord([np.zeros(4, np.float32)]), num_rounds=2, evaluate_fn=evaluate_model)
    save_result(round(float(result.arrays["0"].numpy()[0]), 4))
"""


def main():
    schema = onesum.Schema(
        {"0": np.zeros(4, np.float32)}, clip=8, max_weight=1000, noise_multiplier=0
    )
    victim_names = ENCLAVE_NAMES[:2] if "--replicas" in sys.argv else AGGREGATOR_NAMES
    with Deployment(schema) as deployment:
        federation = Federation(deployment, NODE_COUNT)
        federation.start_run(APP)
        devices = deployment.enroll_devices(1000 - NODE_COUNT)
        for number in (1, 2):
            if not (digest := federation.wait_for_model(number)):
                assert number == 2, deployment.read_log("run")[-2000:]
                break
            submit_zero_weights(deployment, devices, number, digest)
            wait_until(
                lambda: count_open_members(deployment) == 1000 or federation.has_ended(),
                90,
                "the nodes have not submitted",
            )
            deployment.close_round(number)
            if number == 1 and not IS_CONTROL:
                wait_until((deployment.root / "evaluating").exists, 60, "round 1 has not ended")
                deployment.kill_processes(*victim_names)
                time.sleep(OUTAGE_SECONDS)
                deployment.start_nodes(*victim_names)
                deployment.wait_until_ready()
        actual = federation.wait_for_result()
        errors = re.findall(
            r"onesum\.errors\.\w+", deployment.read_log("run") + deployment.read_log("superlink")
        )
    return (
        actual == 0.75,
        f"model after two rounds: expected 0.75; actual {actual}, exceptions {sorted(set(errors))}",
    )


run_main(main)
