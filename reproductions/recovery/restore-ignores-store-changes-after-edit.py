"""`restore` applies a backup's added and removed stores if `stores` is the same list as at the backup.

The list once had the documented edit, so its ids are not its indexes. Every later change is then ignored. With --control, the list is never edited.
"""

import json
import re
import time

from harness import IS_CONTROL, Deployment, run_test, wait_until


def test_store_changes():
    with Deployment(backend="cluster") as deployment:
        removed_names = set()

        def start_nodes():
            deployment.start_nodes(
                *({node["name"] for node in deployment.list_nodes()} - removed_names)
            )

        def replace_store(name):
            deployment.run("add-store", deployment.directory, check=True, quiet=True)
            start_nodes()
            time.sleep(3)
            deployment.run_admin("remove-store", name, check=True)
            removed_names.add(name)
            deployment.stop_nodes(name)

        def restore_empty_ledger(*arguments):
            deployment.stop_nodes("aggregator", "etcd")
            deployment.erase_ledger()
            deployment.start_nodes("etcd")
            wait_until(
                lambda: deployment.run_admin("restore", *arguments).returncode == 0,
                40,
                "restore fails",
            )
            start_nodes()
            deployment.wait_until_ready()
            time.sleep(3)

        start_nodes()
        deployment.wait_until_ready()
        deployment.finish_round()
        replace_store("store-0")
        if not IS_CONTROL:
            # "If the ledger is lost and no backup has them, list the current stores in each aggregator's `stores`."
            nodes = deployment.list_nodes("store-1", "store-2", "store-3")
            tables = "".join(
                f'\n[[stores]]\ntype = "store"\nurl = "{node["url"]}"\n' for node in nodes
            )
            for path in deployment.list_configs():
                path.write_text(
                    re.sub(r"\[\[stores\]\]\n(?:\w.*\n)+", "", path.read_text()) + tables
                )
            restore_empty_ledger()
        replace_store("store-1")
        deployment.run_admin("backup", deployment.backup, check=True, quiet=True)
        restore_empty_ledger(deployment.backup)
        stores = json.loads(deployment.fetch("/v1/status")[1])["stores"]
        return ["store-2", "store-3", "store-4"], [store["name"] for store in stores]


run_test(test_store_changes)
