"""A `submit` in one thread must not wait for worker processes that another thread forks.

Trigger: multiprocessing forks idle workers, as a data loader does, while threads submit.
Control: the workers are forked before the first `submit`.
"""

import multiprocessing
import time
from concurrent.futures import ThreadPoolExecutor, wait

import numpy as np
from harness import IS_CONTROL, Deployment, onesum, run_main

DEVICE_COUNT, WORKER_COUNT = 1000, 64
TIMEOUT_SECONDS = 40
MODEL = {"weight": np.zeros(8, np.float32)}


def main():
    schema = onesum.Schema(MODEL, clip=1, max_weight=1, noise_multiplier=0)
    context = multiprocessing.get_context("fork")
    workers = [
        context.Process(target=time.sleep, args=(110,), daemon=True) for _ in range(WORKER_COUNT)
    ]

    def start_workers():
        for worker in workers:
            worker.start()
            time.sleep(0.02)

    with Deployment(schema) as deployment, ThreadPoolExecutor(250) as executor:
        client, devices = deployment.client, deployment.enroll_devices(DEVICE_COUNT)
        client.assign_model(1, MODEL)
        updates = [schema.encode(MODEL, weight=1, device=device, model=MODEL) for device in devices]
        try:
            if IS_CONTROL:
                start_workers()
            else:
                forking = executor.submit(start_workers)
            futures = [executor.submit(client.submit, *pair) for pair in zip(devices, updates)]
            if not IS_CONTROL:
                forking.result()
            blocked = wait(futures, TIMEOUT_SECONDS).not_done
        finally:
            for worker in filter(lambda worker: worker.pid, workers):
                worker.kill()
        start_time = time.monotonic()
        for future in futures:
            future.result(30)
        release_seconds = time.monotonic() - start_time
    return not blocked, (
        f"calls of submit without a receipt after {TIMEOUT_SECONDS} s: expected 0; actual {len(blocked)}. "
        f"All had one {release_seconds:.1f} s after the workers were killed"
    )


run_main(main)
