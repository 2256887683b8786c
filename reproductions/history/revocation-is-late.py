"""`revoke` refuses new uploads within a second. The trigger revokes 1,000 devices in one command instead of 10.

Both variants have a round trip of 40 ms between aggregator-1 and etcd, a fifth of the threshold of the slow-ledger alert.
"""

import time

import numpy as np
from harness import Cluster, HarnessError, map_in_threads, run_cli, run_script

ONE_WAY_DELAY_SECONDS = 0.02
PROBE_COUNT = 10


def check_promise(is_control):
    with Cluster(
        "--backend", "cluster", "--dimension", 16, "--round-seconds", 3600, has_proxies=True
    ) as cluster:
        devices = sorted(cluster.enroll_devices(1000), key=lambda device: device.id)
        client = cluster.create_client()
        open_round = client.fetch_open_round()
        uploads = [
            client.prepare_upload(device, np.ones(16, np.int32), open_round)
            for device in devices[-PROBE_COUNT:]
        ]
        for member in cluster.list_nodes("etcd"):
            cluster.set_link("aggregator-1", member, "delay", ONE_WAY_DELAY_SECONDS)
        revoked = devices[-PROBE_COUNT:] if is_control else devices
        run_cli(
            "revoke",
            *(device.id for device in revoked),
            "--config",
            cluster.get_config(),
            check=True,
        )
        revoked_at = time.monotonic()

        def send_probe(index):
            time.sleep(1.5 + index)
            return time.monotonic() - revoked_at, cluster.send_upload(
                "aggregator-1", uploads[index]
            ).code

        results = map_in_threads(send_probe, range(PROBE_COUNT))
        print(", ".join(f"{seconds:.1f} s: {code}" for seconds, code in results))
        if accepted := [seconds for seconds, code in results if code == "ok"]:
            return f"expected 403 revoked from 1 s after `onesum revoke` returned; actual: {len(accepted)} receipts, the last for an upload that began after {max(accepted):.1f} s"
        if not any(code == "revoked" for _, code in results):
            raise HarnessError("no upload got a verdict")


run_script(check_promise)
