"""`onesum recover --force` on a deployment that is still running."""

from deployment import DIMENSION, FIRST_RECOVERED_ROUND


def test_a_forced_recovery_succeeds_while_the_log_keeps_deciding(create_deployment):
    options = "--round-seconds", 1, "--max-round-seconds", 1, "--max-clients", 2000
    deployment = create_deployment("--memory-budget-mib", 1024, *options).start_service()
    for index in range(3):
        name = f"task-{index}"
        deployment.run(
            "task",
            "create",
            deployment.directory,
            name,
            "--dimension",
            DIMENSION,
            "--no-models",
            *options,
        )
    for _ in range(4):
        # The tasks have outcomes by then.
        open_round = deployment.wait_for_round(deployment.wait_for_round() + 3)
        deployment.run("recover", deployment.directory, "--force")
        deployment.wait_for_round(open_round - open_round % 10**9 + FIRST_RECOVERED_ROUND)
