"""After the documented edit of `stores`, each store keeps its name, so `remove-store` drops the named one.

store-0 is replaced by store-3 after the last backup. The ledger and the stores' disks are lost, and the operator lists the current stores.
They get the ids 0 to 2, so `remove-store store-2` later drops store-3. With --control, the stores' disks survive.
"""

import re

from harness import IS_CONTROL, Deployment, run_test, wait_until


def test_removal():
    with Deployment(backend="cluster") as deployment:

        def replace_store(name):
            deployment.run("add-store", deployment.directory, check=True, quiet=True)
            deployment.start_nodes(deployment.list_nodes("store")[-1]["name"])
            wait_until(
                lambda: deployment.run_admin("remove-store", name).returncode == 0,
                60,
                f"{name} is not removed",
            )

        deployment.start_nodes()
        deployment.wait_until_ready()
        deployment.finish_round()
        deployment.run_admin("backup", deployment.backup, check=True)
        replace_store("store-0")

        stores = deployment.list_nodes("store")[1:]
        deployment.stop_nodes("aggregator", "etcd", "store")
        deployment.erase_ledger()
        if not IS_CONTROL:
            deployment.erase_stores()
        tables = "".join(
            f'\n[[stores]]\ntype = "store"\nurl = "{node["url"]}"\n' for node in stores
        )
        for path in deployment.list_configs():
            path.write_text(re.sub(r"\[\[stores\]\]\n(?:\w.*\n)+", "", path.read_text()) + tables)
        deployment.start_nodes("etcd", *(node["name"] for node in stores))
        wait_until(
            lambda: deployment.run_admin("restore", deployment.backup).returncode == 0,
            60,
            "restore fails",
        )
        deployment.start_nodes("aggregator")
        deployment.wait_until_ready()

        replace_store("store-2")
        round_number = deployment.finish_round()
        list_holders = lambda: [
            node["name"]
            for node in deployment.list_nodes("store")
            if any(node["directory"].glob(f"data/results/{round_number}/*"))
        ]
        wait_until(
            lambda: len(list_holders()) >= 3, 30, "the member list has fewer than three copies"
        )
        return ["store-1", "store-3", "store-4"], list_holders()


run_test(test_removal)
