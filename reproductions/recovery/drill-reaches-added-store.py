"""A restore drill with its own ledger, replicas and `stores` must not touch the live task's stores.

The live task has got two stores with `add-store`. The backup carries their URLs into the drill's ledger. The drill follows the manual:
restore, recover, restore, and step 4 if a store does not match, since every entry of its `stores` is its own.
With --control, the backup precedes `add-store`. With --site-lost, the live nodes are stopped first, and the restore must succeed.
"""

import sys

from harness import BASE_PORT, IS_CONTROL, Deployment, run_test, wait_until

IS_SITE_LOST = "--site-lost" in sys.argv


def test_drill():
    expected = "the live round with 1000 receipts is published"
    with (
        Deployment(backend="cluster") as live,
        Deployment(backend="cluster", source=live, base_port=BASE_PORT + 40) as drill,
    ):
        for node in drill.list_nodes("etcd"):
            path = node["directory"] / "etcd.yaml"
            text = path.read_text()
            for offset in range(20):
                text = text.replace(f":{BASE_PORT + offset}", f":{BASE_PORT + 40 + offset}")
            path.write_text(text)
        live.start_nodes()
        live.wait_until_ready()
        live.finish_round()
        live.run_admin("backup", live.backup, check=True)
        for name in ("store-0", "store-1"):
            live.run("add-store", live.directory, check=True)
            live.start_nodes(live.list_nodes("store")[-1]["name"])
            wait_until(
                lambda: live.run_admin("remove-store", name).returncode == 0,
                60,
                f"{name} is not removed",
            )
            live.stop_nodes(name)
        if not IS_CONTROL:
            live.run_admin("backup", live.backup, check=True)
        round_number = live.fetch_open_round()
        live.submit_updates(1000)
        count_checkpoints = lambda: sum(
            path.is_file()
            for store in live.list_store_directories()
            for path in store.glob("checkpoints/**/*")
        )
        print("  live checkpoint files:", count_checkpoints())

        if IS_SITE_LOST:
            live.stop_nodes()
        drill.start_nodes("etcd", "store", "enclave")
        drill.run_etcdctl("--dial-timeout", "25s", "--command-timeout", "25s", "endpoint", "health")
        drill.run_admin("restore", live.backup)
        drill.run("recover", drill.directory, check=True)
        drill.start_nodes()

        def restore_after_generation():
            result = drill.run_admin("restore", live.backup, quiet=True)
            return "no state" not in result.stderr and result

        result = wait_until(restore_after_generation, 60, "the drill's replicas generate no keys")
        print("  the drill's restore:", result.returncode, result.stderr.strip())
        if "--take-over-stores" in result.stderr:
            result = drill.run_admin("restore", live.backup, "--take-over-stores")
        if IS_SITE_LOST:
            return (
                "restore exits with 0",
                f"restore exits with {result.returncode and drill.run_admin('restore', live.backup, '--take-over-stores').returncode}",
            )
        if result.returncode == 0:
            drill.wait_until_ready()
            drill.finish_round()
        wait_until(lambda: not live.is_ready(), 5)
        drill.stop_nodes()
        print("  live checkpoint files:", count_checkpoints(), "; /readyz:", live.fetch("/readyz"))
        if not live.is_ready():
            live.run_admin("restore", "--take-over-stores")
            wait_until(lambda: b"halt" in live.fetch("/readyz")[1], 30)
            print("  /readyz:", live.fetch("/readyz"))
        live.run_admin("close", round_number)
        if live.wait_for_outcome(round_number, 15) and live.fetch_sum(round_number):
            return expected, expected
        return expected, f"round {round_number} has no sum"


run_test(test_drill)
