"""`repair` exits with 0 only if every blob has all its copies.

store-1 was replaced by store-3, and still runs. store-3 then loses its disk. etcd has no quorum when `repair` starts, and
returns 9 s later. The aggregators are stopped, so that only the command repairs. With --control etcd stays up.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Deployment, run_test, wait_until


def test_repair():
    expected = "repair fails, or store-3 has the list of round 1"
    with Deployment(backend="cluster") as deployment, ThreadPoolExecutor() as pool:
        deployment.start_nodes()
        deployment.wait_until_ready()
        deployment.finish_round(2)
        deployment.run("add-store", deployment.directory, check=True)
        deployment.start_nodes()
        wait_until(
            lambda: deployment.run_admin("remove-store", "store-1").returncode == 0,
            40,
            "remove-store failed",
        )
        deployment.stop_nodes("aggregator", "store-3")
        deployment.erase_data("store-3")
        deployment.start_nodes("store-3")
        time.sleep(3)
        paused_members = [] if IS_CONTROL else ["etcd-0", "etcd-1", "etcd-2"]
        for name in paused_members:
            deployment.signal_node(name, signal.SIGSTOP)
        repair = pool.submit(deployment.run_admin, "repair")
        time.sleep(9)
        for name in paused_members:
            deployment.signal_node(name, signal.SIGCONT)
        if repair.result().returncode or any(
            deployment.list_store_directories()[3].rglob("results/1/*")
        ):
            return expected, expected
        return expected, "repair exits with 0, and store-3 lacks it"


run_test(test_repair)
