"""Replicas that return to their former directories give no round a second result. It needs no root and no snapshot.

Two at a time, the replicas move to new directories, as docs/operations.md describes for new hosts. Round 1 is published.
The operator then goes back to the former directories, and to a file copy of the storage. The control copies those directories.
"""

import json
import os
import shutil
import tomllib

import numpy as np
from harness import Cluster, HarnessError, map_in_threads, run_cli, run_script, wait_until


def wait_for_replicas(cluster, expected_count):
    def count_replicas():
        reply = cluster.send_request("aggregator-0", "/v1/status")
        return reply.status == 200 and sum(
            not replica.get("error") for replica in json.loads(reply.body)["replicas"]
        )

    wait_until(lambda: count_replicas() == expected_count, 40, f"{expected_count} replicas are up")


def publish_round(cluster, devices, value):
    client = cluster.create_client()
    map_in_threads(
        lambda device: client.submit(device, np.full(4, value, np.int32), round_number=1), devices
    )
    run_cli("close", 1, "--config", cluster.get_config(), check=True)
    return int(client.audit_round(1, timeout=40).sum[0])


def check_results(cluster, is_control):
    devices, directory, client = (
        cluster.enroll_devices(1001),
        cluster.directory,
        cluster.create_client(),
    )
    map_in_threads(
        lambda device: client.submit(device, np.ones(4, np.int32), round_number=1), devices[:1000]
    )
    cluster.kill_node("aggregator-0")
    shutil.copytree(directory / "storage", cluster.root / "storage")
    cluster.start_node("aggregator-0")
    for names in (["enclave-0", "enclave-1"], ["enclave-2", "enclave-3"]):
        wait_for_replicas(cluster, 4)
        for name in names:
            cluster.kill_node(name)
            (directory / name).rename(cluster.root / name)
            shutil.copytree(
                cluster.root / name, directory / name, ignore=shutil.ignore_patterns("data")
            )
        (directory / names[1] / "data").mkdir()
        (directory / names[1] / "data/predecessor.stopped").touch()
        wait_for_replicas(cluster, 2)
        for name in names:
            cluster.start_node(name)
    wait_for_replicas(cluster, 4)
    first_sum = publish_round(cluster, devices[1000:], 31337)

    for name in cluster.list_nodes("aggregator", "enclave"):
        cluster.kill_node(name)
    for name in ["storage", *cluster.list_nodes("enclave")]:
        shutil.rmtree(directory / name)
        (shutil.copytree if is_control else shutil.move)(cluster.root / name, directory / name)
    for name in cluster.list_nodes("enclave", "aggregator"):
        cluster.start_node(name)
    try:
        wait_until(
            lambda: run_cli("restore", "--config", cluster.get_config()).returncode == 0,
            20,
            "restore succeeds",
        )
        cluster.wait_until_ready(20)
    except HarnessError:
        print(
            f"the task does not continue: {cluster.send_request('aggregator-0', '/readyz').problem.get('detail')}"
        )
        return None
    if json.loads(cluster.send_request("aggregator-0", "/v1/status").body).get("delay_reason"):
        return None
    return f"expected one result of round 1; actual: two verified results, with sum[0] = {first_sum} and {publish_round(cluster, [], 0)}"


def check_promise(is_control):
    cluster = Cluster("--aggregators", 1, "--dimension", 4, "--round-seconds", 3600)
    platform_keys = tomllib.loads(cluster.trust_path.read_text())["platform_keys"]
    try:
        with cluster:
            return check_results(cluster, is_control)
    finally:
        for platform_key in platform_keys:
            shutil.rmtree(f"/dev/shm/onesum-{os.geteuid()}/{platform_key}", ignore_errors=True)


run_script(check_promise)
