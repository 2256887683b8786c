"""Repeating a device's budget with `submit --privacy-budget` must not admit a round that exceeds it.

The app has stored the budget with a dishonest_share of 0.5. Trigger: `submit` repeats the same max_zcdp.
Control: `submit` has no such option.
"""

import numpy as np
from harness import IS_CONTROL, Deployment, onesum, run_cli, run_main

MAX_ZCDP, DISHONEST_SHARE = 0.03, 0.5
MODEL = {"weight": np.full(1000, 0.01, np.float32)}


def main():
    schema = onesum.Schema(MODEL, clip=1, clip_norm=0.5, max_weight=1, noise_multiplier=5)
    round_zcdp = schema.compute_guarantee(1, dishonest_share=DISHONEST_SHARE).zcdp
    with Deployment(schema) as deployment:
        (device,), path = deployment.enroll_devices(1), deployment.root / "model.safetensors"
        path.write_bytes(onesum.ModelFile(MODEL).to_bytes())
        deployment.client.assign_model(1, MODEL)
        device.set_privacy_budget(MAX_ZCDP, dishonest_share=DISHONEST_SHARE)
        result = run_cli(
            "submit",
            path,
            *deployment.client_options,
            "--device",
            device.path,
            "--model",
            path,
            "--receipt",
            deployment.root / "receipt",
            "--schema",
            deployment.schema_path,
            *([] if IS_CONTROL else ["--privacy-budget", MAX_ZCDP]),
            check=False,
        )
        is_member = deployment.client.fetch_receipt(1, device) is not None
    return not is_member, (
        f"a round of zCDP {round_zcdp:.4f} under a budget of {MAX_ZCDP}: expected a refusal; "
        f"actual: {(result.stdout + result.stderr).partition(';')[0]}"
    )


run_main(main)
