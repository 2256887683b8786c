"""`onesum remove-store store-2` must remove the node store-2, which the operator is then told to stop.

store-1 is replaced by store-3 with add-store and remove-store. The ledger is then lost, so the operator lists the
current stores in each aggregator's `stores` before `onesum restore`, as docs/operations.md says. Later store-2 is
replaced by store-4 in the same way. With --control the ledger is not lost.
"""

import time

from harness import IS_CONTROL, Deployment, run_cli, run_test


def replace_store(deployment, name, running_names):
    run_cli("add-store", deployment.directory, check=True)
    running_names.append(deployment.list_nodes("store")[-1]["name"])
    deployment.start_nodes(running_names[-1])
    time.sleep(2)
    deployment.run_admin("remove-store", name, check=True)
    deployment.stop_nodes(name)
    running_names.remove(name)


def test_removal():
    with Deployment(backend="cluster") as deployment:
        deployment.start_nodes()
        deployment.wait_until_ready()
        deployment.finish_round()
        running_names = ["store-0", "store-1", "store-2"]
        replace_store(deployment, "store-1", running_names)

        if not IS_CONTROL:
            deployment.stop_nodes("aggregator", "etcd")
            deployment.erase_ledger()
            urls = [node["url"] for node in deployment.list_nodes("store")]
            for path in deployment.directory.glob("aggregator-*/config.toml"):
                path.write_text(
                    path.read_text().replace(urls[2], urls[3]).replace(urls[1], urls[2])
                )
            deployment.start_nodes("aggregator", "etcd")
            deployment.run_admin("restore", check=True)
            deployment.wait_until_ready()

        replace_store(deployment, "store-2", running_names)
        round_number = deployment.finish_round()
        repair = deployment.run_admin("repair")
        holders = [
            name
            for name in running_names
            if any((deployment.directory / name).glob(f"data/**/results/{round_number}/*"))
        ]
        return (
            f"the next result on {running_names}, repair exit code 0",
            f"the next result on {holders}, repair exit code {repair.returncode}",
        )


run_test(test_removal)
