"""Differential privacy: with a noise schema, whether a device is a member does not depend on its data.

Training gives the device equal tensors in two rounds. The control gives it different ones.
"""

import numpy as np
import onesum
from harness import IS_CONTROL, report_verdict

model = {"weight": np.zeros(64, np.float32)}
schema = onesum.Schema(model, clip=1.0, clip_norm=1.0, max_weight=1, noise_multiplier=5)
with onesum.LocalCluster(schema) as cluster:
    client, (device,) = cluster.client, cluster.enroll_devices(1)
    receipted_rounds = []
    for number in (1, 2):
        model = {"weight": np.full(64, number, np.float32)}
        client.assign_model(number, model)
        change = {"weight": np.full(64, 0.01 * (number if IS_CONTROL else 1), np.float32)}
        try:
            client.submit(
                device,
                schema.encode(change, weight=1, device=device, model=model),
                round_number=number,
            )
        except onesum.UpdateReusedError:
            pass
        if client.fetch_receipt(number, device):
            receipted_rounds.append(number)
        cluster.close_round()
report_verdict(
    receipted_rounds != [1, 2],
    f"expected the server to see the device in rounds [1, 2]; got {receipted_rounds}",
)
