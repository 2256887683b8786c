"""A wrong copy is refused, and the documented replacement of one store's disk works.

The ledger is lost, and store-0's new disk is filled from store-3, which `add-store` added. The copy becomes store-3, and the intact
store-3 disappears without an error, also after store-0 is emptied. With --control, the copy lacks `binding/`.
"""

import json
import shutil

from harness import IS_CONTROL, Deployment, run_test, wait_until


def test_copy():
    with Deployment(backend="cluster") as deployment:

        def list_stores():
            return [
                store["name"] for store in json.loads(deployment.fetch("/v1/status")[1])["stores"]
            ]

        deployment.start_nodes()
        deployment.wait_until_ready()
        deployment.finish_round()
        deployment.run("add-store", deployment.directory, check=True, quiet=True)
        deployment.start_nodes()
        directories = deployment.list_store_directories()
        wait_until(
            lambda: all(any(path.glob("binding/*")) for path in directories),
            30,
            "a store is not bound",
        )
        deployment.run_admin("backup", deployment.backup, check=True)

        deployment.stop_nodes("store-0", "aggregator", "etcd")
        deployment.erase_data("store-0", "etcd")
        ignored = shutil.ignore_patterns(".staging-*", *(["binding"] if IS_CONTROL else []))
        shutil.copytree(directories[3], directories[0], dirs_exist_ok=True, ignore=ignored)
        deployment.start_nodes("etcd", "store")
        deployment.run_etcdctl(
            "--dial-timeout", "25s", "--command-timeout", "25s", "endpoint", "health"
        )
        if deployment.run_admin("restore", deployment.backup).returncode == 0:
            deployment.start_nodes()
            deployment.wait_until_ready()

        deployment.stop_nodes("store-0", "aggregator")
        deployment.erase_data("store-0")
        deployment.start_nodes()
        wait_until(
            lambda: deployment.run_admin("restore", deployment.backup).returncode == 0,
            30,
            "restore fails",
        )
        deployment.wait_until_ready()
        wait_until(lambda: len(list_stores()) == 4, 15)
        deployment.run_admin("repair")
        return [f"store-{index}" for index in range(4)], list_stores()


run_test(test_copy)
