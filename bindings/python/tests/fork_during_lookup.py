"""Forks while a thread's name lookup holds a lock of glibc, and makes a request in both processes.

The arguments are a trust file and a URL. RESOLV_HOST_CONF names a FIFO, which the first lookup
reads under that lock.
"""

import os
import subprocess
import sys
from pathlib import Path
from threading import Thread

import onesum


def fetch_schedule():
    onesum.Client(*sys.argv[1:], retry_timeout=60).fetch_schedule()


thread = Thread(target=fetch_schedule)
thread.start()
path = Path(os.environ["RESOLV_HOST_CONF"])
with path.open("wb") as fifo:
    writer = subprocess.Popen(["sleep", "0.2"], stdout=fifo)
path.unlink()
pid = os.fork()
fetch_schedule()
if not pid:
    os._exit(0)
thread.join()
writer.wait()
assert os.waitpid(pid, 0)[1] == 0
