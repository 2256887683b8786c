"""A client must work in a child that is forked while another thread makes the process's first `submit`.

Each trial is a new process. One thread submits, and the main thread forks workers, each of which submits for a device of its own.
Control: the process has completed one `submit` before that.
"""

import multiprocessing
import subprocess
import sys
import threading
import time

import numpy as np
from harness import IS_CONTROL, Deployment, onesum, run_main

TRIAL_COUNT, WORKER_COUNT = 3, 8
TIMEOUT_SECONDS = 20
MODEL = {"weight": np.zeros(20_000, np.float32)}
SCHEMA = onesum.Schema(MODEL, clip=1, max_weight=1, noise_multiplier=0)


def run_trial(trust_path, url, *device_paths):
    client = onesum.Client(trust_path, url)

    def submit_update(path):
        device = onesum.Device(path)
        tensors = {"weight": np.full_like(MODEL["weight"], 0.5)}
        client.submit(device, SCHEMA.encode(tensors, weight=1, device=device, model=MODEL))

    def run_worker(path):
        time.sleep(1)
        submit_update(path)

    if IS_CONTROL:
        submit_update(device_paths[0])
    context = multiprocessing.get_context("fork")
    workers = [context.Process(target=run_worker, args=(path,)) for path in device_paths[2:]]
    thread = threading.Thread(target=submit_update, args=(device_paths[1],))
    thread.start()
    for worker in workers:
        worker.start()
        time.sleep(0.01)
    thread.join()
    deadline = time.monotonic() + TIMEOUT_SECONDS
    for worker in workers:
        worker.join(max(0, deadline - time.monotonic()))
    print(*(worker.exitcode for worker in workers))
    for worker in workers:
        worker.kill()


def main():
    exit_codes = []
    with Deployment(SCHEMA) as deployment:
        trainer = onesum.Client(
            deployment.trust_path, deployment.urls, trainer_key=deployment.trainer_key_path
        )
        trainer.assign_model(1, MODEL)
        for _ in range(TRIAL_COUNT):
            paths = [device.path for device in deployment.enroll_devices(WORKER_COUNT + 2)]
            command = [
                sys.executable,
                __file__,
                "--trial",
                deployment.trust_path,
                deployment.urls[0],
                *paths,
            ]
            exit_codes += subprocess.check_output(
                command + ["--control"] * IS_CONTROL, text=True
            ).split()
    if set(exit_codes) - {"0", "None"}:
        raise RuntimeError(f"a worker failed: {exit_codes}")
    blocked_count = exit_codes.count("None")
    return (
        not blocked_count,
        f"workers without a receipt after {TIMEOUT_SECONDS} s, of {len(exit_codes)}: expected 0; actual {blocked_count}",
    )


if "--trial" in sys.argv:
    run_trial(*(argument for argument in sys.argv[2:] if argument != "--control"))
else:
    run_main(main)
