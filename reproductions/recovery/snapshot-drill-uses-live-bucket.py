"""A drill must not use the live bucket without --take-over-stores.

The drill has the live addresses, as on an isolated network, so it runs after the live nodes have stopped.
Its etcd comes from a snapshot. With --control, it starts empty.
"""

from harness import IS_CONTROL, Deployment, run_test, wait_until


def test_drill():
    with Deployment(backend="cluster") as deployment:
        deployment.start_minio()
        deployment.configure_s3()
        deployment.start_nodes()
        deployment.wait_until_ready()
        deployment.finish_round()
        snapshot = deployment.save_ledger()
        deployment.stop_nodes()

        deployment.erase_data("enclave")
        if IS_CONTROL:
            deployment.erase_ledger()
        else:
            deployment.load_ledger(snapshot)
        deployment.run("recover", deployment.directory, "--force", check=True)
        deployment.start_nodes()

        def read_state():
            if b"--take-over-stores" in deployment.fetch("/readyz")[1]:
                return "refused"
            return deployment.is_ready() and "ready"

        return "refused", wait_until(read_state, 90, "the drill is neither ready nor refused")


run_test(test_drill)
