"""After `recover` on an old copy of the ledger, a result that had expired answers `result_expired`, and `audit` passes.

--control: the ledger is not rolled back.
"""

from harness import IS_CONTROL, Deployment, edit_file, run_test, wait_until


def test():
    with Deployment() as deployment:
        for path in deployment.list_configs():
            edit_file(path, r"retained_rounds = \d+", "retained_rounds = 2")
        deployment.start_nodes()
        deployment.wait_until_ready()
        deployment.finish_round()
        snapshot = deployment.save_ledger()
        for _ in range(4):
            deployment.finish_round()

        def list_results(rounds):
            return list(deployment.directory.glob(f"storage/blobs-*/results/{rounds}/*"))

        wait_until(lambda: not list_results("[1-3]"), 60, "rounds 1 to 3 did not expire")
        wait_until(
            lambda: len(list(deployment.directory.glob("storage/blobs-*/outcomes/*/5/*"))) == 3,
            60,
            "the certificate of round 5 was not archived",
        )
        deployment.stop_nodes()
        deployment.erase_data("enclave")
        if not IS_CONTROL:
            deployment.load_ledger(snapshot)
        deployment.run("recover", deployment.directory, check=True, quiet=True)
        deployment.start_nodes()
        deployment.wait_until_ready()
        actual = {"audit": deployment.run_client("audit").returncode}
        report = deployment.run_admin("backup", deployment.backup, check=True).stdout
        actual["reports_loss"] = "lost" in report

        # Round 4 is the first that had not expired.
        deployment.stop_nodes("aggregator")
        for path in list_results(4):
            path.unlink()
        deployment.start_nodes()
        deployment.wait_until_ready()
        actual |= {number: deployment.fetch_code(f"rounds/{number}/members") for number in (3, 4)}
        expected_codes = {3: "410 result_expired", 4: "410 outcome_lost"}
        return {"audit": 0, "reports_loss": False} | expected_codes, actual


run_test(test)
