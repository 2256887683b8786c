"""Two published sums reveal no value of a single device.

One device of round 1 is absent from round 2. With the trigger, each device's first value is the
same in both rounds, as an example count is.
"""

import numpy as np
from harness import Cluster, map_in_threads, run_cli, run_script


def check_promise(is_control):
    with Cluster("--dimension", 4, "--round-seconds", 3600) as cluster:
        client, devices = cluster.create_client(), cluster.enroll_devices(1001)

        def run_round(number, updates):
            map_in_threads(
                lambda pair: client.submit(*pair, round_number=number), zip(devices, updates)
            )
            run_cli("close", number, "--config", cluster.get_config(), check=True)
            return client.audit_round(number).sum

        first, second = np.random.default_rng(0).integers(1, 10**6, (2, 1001, 4), np.int32)
        if not is_control:
            second[:, 0] = first[:, 0]
        difference = run_round(1, first) - run_round(2, second[:-1])
        if difference[0] == first[-1, 0]:
            return f"the difference of the sums has the absent device's value, {difference[0]}"


run_script(check_promise)
