"""Devices that run `join_round` of docs/training.md must join their round after an outage.

Trigger: all aggregators are killed while the devices train, and restarted 30 s later.
With --replicas, two enclave replicas are killed instead. Control: no outage.
"""

import sys
import threading
import time
import traceback
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import numpy as np
from harness import (
    AGGREGATOR_NAMES,
    ENCLAVE_NAMES,
    IS_CONTROL,
    Deployment,
    load_sample,
    onesum,
    run_main,
    wait_until,
)

DEVICE_COUNT = 1100
ROUND_SECONDS, OUTAGE_SECONDS = 15, 30
MODEL = {"weight": np.zeros(8, np.float32)}


class ShortTrainingClient:
    """Scales the sample's 300 s of training to this task's rounds."""

    def __init__(self, client):
        self.client, self.round_numbers = client, []

    def check_in(self, device, **_):
        check_in = self.client.check_in(device, training_seconds=ROUND_SECONDS - 2)
        self.round_numbers.append(check_in.round_number)
        return check_in

    def __getattr__(self, name):
        return getattr(self.client, name)


def main():
    sample = load_sample("training.md", "def join_round")
    schema = onesum.Schema(MODEL, clip=1, clip_norm=1, max_weight=1, noise_multiplier=0)
    victim_names = ENCLAVE_NAMES[:2] if "--replicas" in sys.argv else AGGREGATOR_NAMES
    with Deployment(schema, round_seconds=ROUND_SECONDS) as deployment:
        client, devices = (
            ShortTrainingClient(deployment.client),
            deployment.enroll_devices(DEVICE_COUNT),
        )
        training_end, started_trainings = threading.Event(), []

        def train(tensors, settings):
            started_trainings.append(None)
            training_end.wait(90)
            return {"weight": tensors["weight"] + np.float32(0.25)}

        def run_device(device):
            try:
                sample["join_round"](client, schema, device, train)
            except onesum.OnesumError as error:
                return f"{type(error).__name__} at line {traceback.extract_tb(error.__traceback__)[1].lineno} of the sample"

        # Round 1 awaits its model meanwhile, so every device is given round 2.
        sample["publish_model"](client, 2, MODEL)
        with ThreadPoolExecutor(DEVICE_COUNT) as executor:
            futures = [executor.submit(run_device, device) for device in devices]
            wait_until(
                lambda: len(started_trainings) == DEVICE_COUNT,
                60,
                "the devices have not checked in",
            )
            assert set(client.round_numbers) == {2}, set(client.round_numbers)
            sample["publish_model"](client, 1, MODEL)
            if not IS_CONTROL:
                deployment.kill_processes(*victim_names)
            training_end.set()
            if not IS_CONTROL:
                time.sleep(OUTAGE_SECONDS + 15 * ("--replicas" in sys.argv))
                deployment.start_nodes(*victim_names)
            errors = Counter(filter(None, (future.result(240) for future in futures)))
        result = client.fetch_result(2, timeout=120)
        return result.member_count == DEVICE_COUNT, (
            f"round 2: expected {DEVICE_COUNT} members and a sum; actual {result.member_count} members, "
            f"abort_reason {result.abort_reason}, errors {dict(errors)}"
        )


run_main(main)
