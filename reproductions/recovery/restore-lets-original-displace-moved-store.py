"""After the restore of a lost ledger, an aggregator on the outdated originals of moved stores must stay unready.

--control: the ledger is not lost.
"""

import shutil

from harness import IS_CONTROL, Deployment, edit_file, run_test, wait_until


def test_restore():
    with Deployment() as deployment:
        deployment.start_nodes()
        deployment.wait_until_ready()
        deployment.stop_nodes("aggregator")
        for path in deployment.list_store_directories():
            shutil.copytree(path, path.with_name(path.name.replace("blobs-", "moved-")))
        edit_file(deployment.list_configs()[0], "blobs-", "moved-")
        deployment.start_nodes("aggregator-0")
        wait_until(lambda: deployment.is_ready(0), 60, "aggregator-0 is not ready")
        round_number = deployment.finish_round()
        deployment.finish_round()
        deployment.run_admin("backup", deployment.backup, check=True)
        deployment.stop_nodes("aggregator")
        if not IS_CONTROL:
            deployment.erase_ledger()
        deployment.run_admin("restore", deployment.backup, check=True)

        def start_aggregator(index):
            deployment.start_nodes(f"aggregator-{index}")
            if not wait_until(lambda: deployment.is_ready(index), 20):
                return "unready"
            return deployment.fetch_code(f"rounds/{round_number}/members", index)

        actual = {"original": start_aggregator(1), "moved": start_aggregator(0)}
        return {"original": "unready", "moved": "200"}, actual


run_test(test_restore)
