"""`LocalCluster` must start in a forked child. It chooses free ports itself.

Trigger: the parent has started and stopped a cluster before the fork. Control: it has not.
"""

import multiprocessing
import os
import signal
import tempfile

from harness import IS_CONTROL, onesum, run_main

TIMEOUT_SECONDS = 30


def run_cluster():
    with onesum.LocalCluster(4):
        pass


def main():
    with tempfile.TemporaryDirectory() as directory:
        os.environ["TMPDIR"] = directory
        if not IS_CONTROL:
            run_cluster()
        child = multiprocessing.get_context("fork").Process(target=run_cluster)
        child.start()
        child.join(TIMEOUT_SECONDS)
        if not child.is_alive():
            return (
                child.exitcode == 0,
                f"exit code of the child: expected 0; actual {child.exitcode}",
            )
        os.kill(child.pid, signal.SIGINT)
        child.join(2)
        ignores_signal = child.is_alive()
        child.kill()
        child.join()
    return (
        False,
        f"expected a cluster in the child; actual: blocked after {TIMEOUT_SECONDS} s, ignores SIGINT: {ignores_signal}",
    )


run_main(main)
