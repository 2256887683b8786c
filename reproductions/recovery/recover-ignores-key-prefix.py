"""On separate hosts, a `recover` that exits with 0 continues the task.

The aggregators have their own etcd `key_prefix`, as docs/storage.md permits. With --control they keep the default.
"""

from harness import IS_CONTROL, Deployment, edit_file, run_test, wait_until


def test_recovery():
    expected = "recover fails, or the task takes uploads"
    with Deployment(backend="hosts") as deployment:
        for config in [] if IS_CONTROL else deployment.list_configs():
            edit_file(config, 'key_prefix = "onesum/"', 'key_prefix = "onesum/next-word"')
        deployment.start_nodes()
        deployment.wait_until_ready()
        deployment.finish_round()
        deployment.stop_nodes("enclave")
        deployment.erase_data("enclave")
        deployment.start_nodes()
        wait_until(
            lambda: all(deployment.fetch("rounds/current", index)[0] != 200 for index in range(3)),
            30,
            "the task did not halt",
        )
        if deployment.run("recover", deployment.directory).returncode or wait_until(
            deployment.is_ready, 30
        ):
            return expected, expected
        return (
            expected,
            f"recover exits with 0, and 30 s later /readyz gives {deployment.fetch('/readyz')[1].decode()}",
        )


run_test(test_recovery)
