"""Forks repeatedly while a thread makes this process's first calls, and repeats them in each child.

The arguments are a trust file, a URL, the number of a published round and a device file.
"""

import faulthandler
import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import numpy as np

import onesum

MAX_CHILD_COUNT = 150
CHILD_TIMEOUT_SECONDS = 60


def make_calls(trust_path, url, round_number, device_path):
    client, device = onesum.Client(trust_path, [url]), onesum.Device(device_path)
    update = np.arange(client.trust.dimension)
    client.upload(client.prepare_upload(device, update, client.fetch_open_round()))
    with suppress(onesum.ConflictingUpdateError):
        client.submit(device, update + 1)
    assert client.fetch_result(int(round_number)).sum.any()
    tensors = {"weight": np.ones(8, np.float16)}
    schema = onesum.Schema(tensors, clip=1, max_weight=1, clip_norm=3, noise_multiplier=2)
    schema.encode(tensors, weight=1, device=onesum.Device(device.path), model=tensors)


def fork_child():
    """Returns the child's process id, and the pipe on which a byte starts its calls."""
    reader, writer = os.pipe()
    if pid := os.fork():
        os.close(reader)
        return pid, writer
    try:
        os.close(writer)
        if os.read(reader, 1):
            faulthandler.dump_traceback_later(CHILD_TIMEOUT_SECONDS, exit=True)
            make_calls(*sys.argv[1:])
        os._exit(0)
    finally:
        sys.excepthook(*sys.exc_info())
        os._exit(1)


children = []
with ThreadPoolExecutor(1) as executor:
    calls = executor.submit(make_calls, *sys.argv[1:])
    while not calls.done() and len(children) < MAX_CHILD_COUNT:
        children.append(fork_child())
        time.sleep(0)
    calls.result()
for index, (pid, writer) in enumerate(children):
    os.write(writer, b"1")
    assert os.waitpid(pid, 0)[1] == 0, f"child {index} of {len(children)} failed"
print(len(children))
