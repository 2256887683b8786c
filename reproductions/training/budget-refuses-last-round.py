"""A device whose budget is `compute_guarantee(N).zcdp` must be admitted to N rounds, and no more.

The schema is that of docs/privacy.md. Trigger: the budget is exactly that value. Control: it is 1.001 times that value.
"""

import numpy as np
from harness import IS_CONTROL, Deployment, map_concurrently, onesum, run_main

ROUND_COUNTS = [12, 13, 27, 45]
MODEL = {"weight": np.zeros(2_000_000, np.float32)}


def main():
    schema = onesum.Schema(
        MODEL,
        clip=1,
        clip_norm=0.5,
        max_weight=1,
        noise_multiplier=5,
        min_member_count=20_000,
        metrics={"loss": 20, "is_clipped": 1},
    )
    with Deployment(schema) as deployment:
        client, devices = deployment.client, deployment.enroll_devices(len(ROUND_COUNTS))
        for round_count, device in zip(ROUND_COUNTS, devices):
            device.set_privacy_budget(
                schema.compute_guarantee(round_count).zcdp * (1.001 if IS_CONTROL else 1)
            )
        joined_counts, messages = np.zeros(len(devices), int), {}
        for number in range(1, max(ROUND_COUNTS) + 2):
            digest = client.assign_model(number, MODEL)
            change = {"weight": MODEL["weight"] + np.float32(number * 1e-6)}

            def join_round(device):
                update = schema.encode(
                    change, weight=1, device=device, model=digest, metrics={"loss": 1}
                )
                try:
                    client.submit(device, update, round_number=number)
                except onesum.PrivacyBudgetError as error:
                    messages[device.id] = str(error)
                    return 0
                return 1

            joined_counts += map_concurrently(join_round, devices)
            deployment.close_round(number)
    print(messages.get(devices[-1].id))
    actual = joined_counts.tolist()
    return (
        actual == ROUND_COUNTS,
        f"rounds that each budget admits: expected {ROUND_COUNTS}; actual {actual}",
    )


run_main(main)
