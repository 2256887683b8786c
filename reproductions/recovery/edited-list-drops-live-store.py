"""After the documented edit of `stores`, each store keeps its name, and `restore` works.

store-0 is replaced by store-3 before the last backup, and store-1 by store-4 after it. The ledger and the disk of store-2 are lost. As the
manual says, the operator lists the current stores. store-2 is first in the list, so it gets id 0, which the backup has removed.
With --control, the disk of store-2 survives.
"""

import re

from harness import IS_CONTROL, Deployment, require, run_test, wait_until


def test_restore():
    expected = "round 1 is served after restore"
    with Deployment(backend="cluster") as deployment:

        def replace_store(name):
            deployment.run("add-store", deployment.directory, check=True, quiet=True)
            deployment.start_nodes(deployment.list_nodes("store")[-1]["name"])
            wait_until(
                lambda: deployment.run_admin("remove-store", name).returncode == 0,
                60,
                f"{name} is not removed",
            )
            deployment.stop_nodes(name)

        deployment.start_nodes()
        deployment.wait_until_ready()
        deployment.finish_round(1000)
        published_sum = deployment.fetch_sum(1)
        require(published_sum, "round 1 is not published")
        replace_store("store-0")
        deployment.run_admin("backup", deployment.backup, check=True)
        replace_store("store-1")

        stores = deployment.list_nodes("store")[2:]
        deployment.stop_nodes("aggregator", "etcd", "store")
        deployment.erase_ledger()
        if not IS_CONTROL:
            deployment.erase_data("store-2")
        tables = "".join(
            f'\n[[stores]]\ntype = "store"\nurl = "{node["url"]}"\n' for node in stores
        )
        for path in deployment.list_configs():
            path.write_text(re.sub(r"\[\[stores\]\]\n(?:\w.*\n)+", "", path.read_text()) + tables)
        deployment.start_nodes("etcd", *(node["name"] for node in stores))
        deployment.run_etcdctl(
            "--dial-timeout", "25s", "--command-timeout", "25s", "endpoint", "health"
        )
        if deployment.run_admin("restore", deployment.backup).returncode:
            result = deployment.run_admin("restore", deployment.backup, "--take-over-stores")
            if result.returncode:
                return expected, f"restore fails: {result.stderr.strip()}"
        deployment.start_nodes("aggregator")
        deployment.wait_until_ready()
        return expected, expected if deployment.fetch_sum(
            1
        ) == published_sum else "round 1 is not served"


run_test(test_restore)
