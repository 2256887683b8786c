"""A task that `init` creates with its defaults takes no update that names no model.

Otherwise a server can give one device a model of its own. With --control, `init` gets --models.
"""

import numpy as np
import onesum
from harness import Cluster, run_script


def check_promise(is_control):
    options = ["--models"] if is_control else []
    with Cluster("--dimension", 4, "--round-seconds", 3600, *options) as cluster:
        client, [device] = cluster.create_client(), cluster.enroll_devices(1)
        try:
            client.submit(device, np.ones(4, np.int32), round_number=1)
        except onesum.OnesumError as error:
            if "model" not in str(error):
                raise
            return None
        return "expected a refusal; actual: an update without a model got a receipt"


run_script(check_promise)
