"""An etcd snapshot of any age can be restored after a store was replaced.

store-1 was replaced by store-3. The ledger is lost, so the operator lists the current stores in `stores`, as docs/operations.md
says. They then restore a snapshot from after the replacement. With --control they leave `stores` unchanged.
"""

from harness import IS_CONTROL, Deployment, edit_file, run_test, wait_until


def test_restore():
    with Deployment(backend="cluster") as deployment:
        deployment.start_nodes()
        deployment.wait_until_ready()
        deployment.finish_round(2)
        deployment.run("add-store", deployment.directory, check=True)
        deployment.start_nodes()
        wait_until(
            lambda: deployment.run_admin("remove-store", "store-1").returncode == 0,
            40,
            "remove-store failed",
        )
        snapshot = deployment.save_ledger()
        deployment.stop_nodes("aggregator", "etcd", "store-1")
        urls = [node["url"] for node in deployment.list_nodes("store")]
        for config in [] if IS_CONTROL else deployment.list_configs():
            edit_file(config, urls[2], urls[3])
            edit_file(config, urls[1], urls[2])
        deployment.load_ledger(snapshot)
        deployment.start_nodes("etcd")
        wait_until(
            lambda: deployment.run_admin("revoke", "--list", quiet=True).returncode == 0,
            40,
            "etcd does not answer",
        )
        deployment.start_nodes("aggregator")
        exit_code = deployment.run_admin("restore").returncode
        describe_state = lambda exit_code, is_ready: (
            f"restore exit code {exit_code}, ready: {is_ready}"
        )
        return describe_state(0, True), describe_state(
            exit_code, bool(wait_until(deployment.is_ready, 20))
        )


run_test(test_restore)
