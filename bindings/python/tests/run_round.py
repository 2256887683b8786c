"""Runs one round with whichever onesum is installed. scripts/check-installation calls it."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np

import onesum

updates = np.random.default_rng(0).integers(-(2**31), 2**31, (onesum.MIN_MEMBER_COUNT, 100))
with onesum.LocalCluster(updates.shape[1], round_seconds=3_600, has_models=False) as cluster:
    with ThreadPoolExecutor(32) as executor:
        devices = cluster.enroll_devices(len(updates))
        receipts = list(executor.map(cluster.client.submit, devices, updates))
    result = cluster.client.audit_round(cluster.close_round(), receipt=receipts[0])
np.testing.assert_array_equal(result.sum, updates.sum(axis=0))
print(f"{result} has the exact sum, with {onesum.__file__}")
