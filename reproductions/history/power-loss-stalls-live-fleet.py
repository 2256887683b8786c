"""A live fleet comes through a total power loss without an operator.

The task has models and selects half of its devices per round. The trainer assigns each model after the previous result.
The power fails when most selected devices have uploaded. The control kills the same processes, and keeps the hosts' memory.
"""

import os
import shutil
import tomllib

import numpy as np
import onesum
from harness import Cluster, HarnessError, map_in_threads, run_cli, run_script

ROUND_SECONDS = 3600
MODEL = b"model of round 1"


def erase_host_memory(platform_keys):
    for platform_key in platform_keys:
        shutil.rmtree(f"/dev/shm/onesum-{os.geteuid()}/{platform_key}", ignore_errors=True)


def count_receipts(client, devices):
    def submit_update(device):
        try:
            return bool(client.submit(device, np.ones(4, np.int32), model=MODEL, round_number=1))
        except onesum.NotSelectedError:
            return False

    return sum(map_in_threads(submit_update, devices))


def check_promise(is_control):
    cluster = Cluster(
        "--aggregators",
        1,
        "--dimension",
        4,
        "--round-seconds",
        ROUND_SECONDS,
        "--models",
        "--selection-rate",
        0.5,
    )
    platform_keys = tomllib.loads(cluster.trust_path.read_text())["platform_keys"]
    try:
        with cluster:
            devices, client = cluster.enroll_devices(2800), cluster.create_client()
            client.assign_model(1, MODEL)
            receipt_count = count_receipts(client, devices[:2400])
            if receipt_count < 1000:
                raise HarnessError(f"only {receipt_count} devices have a receipt")
            names = cluster.list_nodes("enclave", "aggregator")
            for name in names:
                cluster.kill_node(name)
            if not is_control:
                erase_host_memory(platform_keys)
            for name in names:
                cluster.start_node(name)
            cluster.wait_until_ready()
            receipt_count += count_receipts(client, devices[2400:])
            map_in_threads(client.fetch_open_round, devices)
            run_cli("close", 1, "--config", cluster.get_config(), check=True)
            try:
                client.fetch_result(1, timeout=30)
                return None
            except onesum.WaitTimeoutError:
                pass
            run_cli("confirm", "--config", cluster.get_config(), check=True)
            client.fetch_result(1, timeout=60)
            return f"expected a result for {receipt_count} receipts; it needed `onesum confirm`"
    finally:
        erase_host_memory(platform_keys)


run_script(check_promise)
