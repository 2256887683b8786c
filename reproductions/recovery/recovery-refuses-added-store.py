"""The documented `restore`, `recover`, `restore` must continue on the task's own added store, which has not moved.

An etcd snapshot precedes the replacement of store-0 with an added store, and the backup follows it. The ledger and the replicas are then lost.
--control: the snapshot follows the replacement too. --three: an archive of three stores, not one.
"""

import sys
import time

from harness import IS_CONTROL, Deployment, run_test, wait_until
from store_changes import add_store, remove_store


def test():
    with Deployment("--stores", 3 if "--three" in sys.argv else 1, backend="cluster") as deployment:
        deployment.start_nodes()
        deployment.wait_until_ready()
        deployment.finish_round()
        snapshot = deployment.save_ledger()
        add_store(deployment)
        remove_store(deployment, "store-0")
        deployment.finish_round()
        deployment.run_admin("backup", deployment.backup, check=True)
        if IS_CONTROL:
            snapshot = deployment.save_ledger("later")
        deployment.stop_nodes()
        deployment.erase_data("enclave")
        deployment.load_ledger(snapshot)
        deployment.start_nodes("etcd", "store", "enclave")
        deployment.run_etcdctl(
            "--dial-timeout", "25s", "--command-timeout", "25s", "endpoint", "health"
        )
        deployment.run_admin("restore", deployment.backup)
        deployment.run("recover", deployment.directory, check=True, quiet=True)
        deployment.start_nodes()
        wait_until(deployment.is_ready, 20)
        time.sleep(3)
        actual = {
            "restore_exit_code": deployment.run_admin("restore", deployment.backup).returncode
        }
        if actual["restore_exit_code"]:
            deployment.run_admin("restore", deployment.backup, "--take-over-stores")
        actual["is_ready"] = bool(wait_until(deployment.is_ready, 10))
        actual["repair_exit_code"] = deployment.run_admin("repair").returncode
        return {"restore_exit_code": 0, "is_ready": True, "repair_exit_code": 0}, actual


run_test(test)
