"""With the default settings, a sum reveals no single update.

The trigger makes 999 of the round's 1,000 members colluders, whose updates are zero.
"""

import numpy as np
from harness import Cluster, map_in_threads, run_cli, run_script


def check_promise(is_control):
    with Cluster("--dimension", 4, "--round-seconds", 3600) as cluster:
        client, devices = cluster.create_client(), cluster.enroll_devices(1000)
        updates = np.random.default_rng(0).integers(1, 1000, (1000, 4), np.int32)
        if not is_control:
            updates[1:] = 0
        map_in_threads(lambda pair: client.submit(*pair, round_number=1), zip(devices, updates))
        run_cli("close", 1, "--config", cluster.get_config(), check=True)
        if np.array_equal(client.audit_round(1).sum, updates[0]):
            return f"the published sum is the honest device's update, {updates[0]}"


run_script(check_promise)
