"""Differential privacy: a device never exceeds its budget, also after its file is restored from a backup.

The budget covers one round. The client detects the copy. The control restores nothing.
"""

import shutil
import tempfile
from pathlib import Path

import numpy as np
import onesum
from harness import IS_CONTROL, report_verdict

model = {"weight": np.zeros(64, np.float32)}
schema = onesum.Schema(model, clip=1.0, clip_norm=1.0, max_weight=1, noise_multiplier=5)
with onesum.LocalCluster(schema) as cluster, tempfile.TemporaryDirectory() as name:
    path, backup = Path(name) / "device.json", Path(name) / "backup.json"
    public_key = onesum.Device.generate_key(path)
    onesum.Device.install_credential(
        path, onesum.Enroller(cluster.directory).issue_credential(public_key)
    )
    onesum.Device(path).set_privacy_budget(1.5 * schema.compute_guarantee(1).zcdp)
    shutil.copy(path, backup)
    receipt_count = 0
    for number in (1, 2, 3):
        cluster.client.assign_model(number, model)
        device = onesum.Device(path)
        token = device.begin_training()
        update = schema.encode(
            {"weight": np.full(64, 0.01 * number, np.float32)}, weight=1, device=device, model=model
        )
        try:
            cluster.client.submit(device, update, round_number=number, training_token=token)
            receipt_count += 1
        except onesum.PrivacyBudgetError:
            pass
        cluster.close_round()
        if not IS_CONTROL:
            path.unlink()
            shutil.copy(backup, path)
report_verdict(
    receipt_count > 1, f"expected receipts in 1 round, which is the budget; got {receipt_count}"
)
