"""`restore` returns the archive to an added store that was removed after the backup, although `stores` lists the current one.

--control: the backup follows the second removal. --snapshot: an etcd snapshot of that time replaces the backup.
"""

import sys

from harness import IS_CONTROL, Deployment, run_test, wait_until
from store_changes import add_store, configure_current_stores, remove_store

USES_SNAPSHOT = "--snapshot" in sys.argv


def test():
    with Deployment("--stores", 1, backend="cluster") as deployment:

        def save_state():
            deployment.run_admin("backup", deployment.backup, check=True)
            return deployment.save_ledger()

        deployment.start_nodes()
        deployment.wait_until_ready()
        deployment.finish_round(2)
        add_store(deployment)
        remove_store(deployment, "store-0")
        add_store(deployment)
        snapshot = save_state()
        remove_store(deployment, "store-1")
        if IS_CONTROL:
            snapshot = save_state()
        deployment.finish_round(2)

        deployment.stop_nodes("etcd", "aggregator")
        deployment.load_ledger(snapshot) if USES_SNAPSHOT else deployment.erase_ledger()
        configure_current_stores(deployment)
        deployment.start_nodes()
        wait_until(lambda: b"restore" in deployment.fetch("/readyz")[1], 60, "a node names restore")
        source = [] if USES_SNAPSHOT else [deployment.backup]
        attempts = (source, [*source, "--take-over-stores"], ["--take-over-stores"])
        is_restored = any(
            deployment.run_admin("restore", *arguments).returncode == 0 for arguments in attempts
        )
        is_ready = bool(wait_until(deployment.is_ready, 30))
        return {"restored": True, "ready": True}, {"restored": is_restored, "ready": is_ready}


run_test(test)
