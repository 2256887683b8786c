"""The receipts of a retired key still count in the tasks that are live, that have ended, and that were recovered."""

from deployment import FIRST_RECOVERED_ROUND, TIMEOUT_SECONDS
from task_history import HistoryDeployment


def rotate_receipt_key(deployment):
    for step in [], ["--activate"]:
        deployment.run("rotate-receipt-key", deployment.directory, *step)
    deployment.stop_nodes("aggregator")
    deployment.start_service()
    deployment.run("rotate-receipt-key", deployment.directory, "--retire")


def test_every_receipt_outlasts_the_retirement_of_its_key(create_deployment):
    deployment = create_deployment(deployment_type=HistoryDeployment).start_service()
    for task in "ended", "live":
        deployment.create_task(task)
    deployment.finish_rounds("live", 2)
    submissions = [(task, *deployment.submit_update(task)[1:]) for task in ["ended", "live"]]
    deployment.end_task("ended")
    rotate_receipt_key(deployment)
    deployment.finish_rounds("live", 1)
    deployment.run("recover", deployment.directory, "--force")
    deployment.wait_for_round(FIRST_RECOVERED_ROUND)
    deployment.create_task("later")
    submissions += [(task, *deployment.submit_update(task)[1:]) for task in ["default", "later"]]
    rotate_receipt_key(deployment)
    for task in "default", "later":
        deployment.finish_rounds(task, 1)

    for task, device, receipt in submissions:
        client = deployment.create_client().for_task(task)
        # A bundle has the chain, so an audit always loads the latest policy.
        bundle, receipt_path = deployment.root / task, deployment.root / f"{task}.receipt"
        receipt_path.write_bytes(bytes(receipt))
        options = ["--task", task, "--receipt", receipt_path, "--output", bundle]
        deployment.run_client("result", receipt.round_number, *options, exit_code=3)
        assert b"onesum receipt key retirements 1" in (bundle / "epochs.bin").read_bytes()
        report = client.check_round(
            receipt.round_number, receipt=receipt, device=device, timeout=TIMEOUT_SECONDS
        )
        assert report.abort_reason == "too_few_members"
