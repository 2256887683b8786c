"""An aggregator on a recovered file copy of etcd must leave the live replicas in their epoch.

In the control, the drill has a new etcd cluster.
"""

import shutil
import time

from harness import BASE_PORT, IS_CONTROL, Deployment, run_test, wait_until

DRILL_OFFSET = 40


def run_drill(live, drill):
    for node in drill.list_nodes("etcd"):
        path = node["directory"] / "etcd.yaml"
        text = path.read_text()
        for offset in range(20):
            text = text.replace(f":{BASE_PORT + offset}", f":{BASE_PORT + DRILL_OFFSET + offset}")
        path.write_text(text)
    members = "etcd"
    if not IS_CONTROL:
        members = "etcd-0"
        live.stop_nodes(members)
        shutil.copytree(
            live.directory / "etcd-0/data", drill.directory / "etcd-0/data", dirs_exist_ok=True
        )
        live.start_nodes()
        with open(drill.directory / "etcd-0/etcd.yaml", "a") as file:
            file.write("\nforce-new-cluster: true\n")
    drill.start_nodes(members, "store", "enclave")
    drill.run_etcdctl("--dial-timeout", "25s", "--command-timeout", "25s", "endpoint", "health")
    drill.run_admin("restore", live.backup, quiet=True)
    if not IS_CONTROL:
        # Only the copied member exists.
        for path in drill.list_configs():
            text = path.read_text()
            for node in drill.list_nodes("etcd")[1:]:
                text = text.replace(node["listen"][0], drill.list_nodes("etcd-0")[0]["listen"][0])
            path.write_text(text)
    drill.run("recover", drill.directory, check=True, quiet=True)
    drill.start_nodes("aggregator")
    is_restored = lambda: (
        drill.run_admin("restore", live.backup, "--take-over-stores").returncode == 0
    )
    wait_until(is_restored, 60, "the drill's restore fails")
    drill.wait_until_ready()
    drill.stop_nodes("aggregator", "enclave", "store")


def test_copied_ledger():
    expected = "the live round with 1000 receipts is published"
    with (
        Deployment(backend="cluster") as live,
        Deployment(backend="cluster", source=live, base_port=BASE_PORT + DRILL_OFFSET) as drill,
    ):
        live.start_nodes()
        live.wait_until_ready()
        live.finish_round()
        live.run_admin("backup", live.backup, check=True)
        run_drill(live, drill)
        round_number = live.fetch_open_round()
        live.submit_updates(1000)

        names = ["aggregator-0"]
        correct_texts = {path: path.read_text() for path in live.list_configs()[: len(names)]}
        members = drill.list_nodes("etcd-0") * 3 if not IS_CONTROL else drill.list_nodes("etcd")
        live.stop_nodes(*names)
        for path, text in correct_texts.items():
            for own, foreign in zip(live.list_nodes("etcd"), members):
                text = text.replace(own["listen"][0], foreign["listen"][0])
            path.write_text(text)
        live.start_nodes()
        time.sleep(10)
        live.stop_nodes(*names)
        for path, text in correct_texts.items():
            path.write_text(text)
        live.start_nodes("aggregator")
        wait_until(live.is_ready, 15)
        live.run_admin("close", round_number)
        if live.wait_for_outcome(round_number, 20) and live.fetch_sum(round_number):
            return expected, expected
        return expected, "it has no result"


run_test(test_copied_ledger)
