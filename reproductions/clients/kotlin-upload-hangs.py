"""A Kotlin upload to an aggregator that stops reading ends with `Unavailable`.

The only aggregator gets SIGSTOP before the upload, and maxFailureCount is 1. The control does not pause it.
"""

import os
import signal

from harness import IS_CONTROL, Cluster, finish_phone, require, run_check, start_phone

TIMEOUT_SECONDS = 75


def check_timeout() -> str | None:
    with Cluster() as cluster:
        pid, phone = (
            cluster.get_pid("aggregator-0"),
            start_phone(cluster, "upload", cluster.urls[:1], 1),
        )
        require(phone.stdout.readline().strip() == "prepared", "the phone must prepare its upload")
        os.kill(pid, signal.SIGCONT if IS_CONTROL else signal.SIGSTOP)
        try:
            exit_code, output = finish_phone(phone, TIMEOUT_SECONDS)
        finally:
            os.kill(pid, signal.SIGCONT)
    if exit_code is None:
        return f"expected Unavailable after one failed request; actual: the request still blocks after {TIMEOUT_SECONDS} s"
    require("status SAVED" in output or "exception Unavailable" in output, output)
    return None


run_check(check_timeout)
