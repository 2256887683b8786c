"""`confirm`, `abort` and `recover` act on a created task as they do on the first."""

import os
import shutil
import tomllib

import onesum
import pytest

from deployment import DIMENSION, FIRST_RECOVERED_ROUND, Deployment, empty_directory, wait_until

TASK = "german"


class CreatedTaskDeployment(Deployment):
    """Its devices take part in the task TASK."""

    def start_service(self):
        super().start_service()
        self.run("task", "create", self.directory, TASK, "--dimension", DIMENSION, "--no-models")
        return self

    def create_client(self):
        return super().create_client().for_task(TASK)

    def close_round(self, cohort):
        self.run_admin("close", cohort.round_number, "--task", TASK)

    def reboot_host(self):
        self.stop_nodes()
        for key in tomllib.loads(self.trust_path.read_text())["platform_keys"]:
            shutil.rmtree(f"/dev/shm/onesum-{os.geteuid()}/{key}")
        self.start_nodes()
        self.wait_until_ready()

    def wait_for_log(self, text):
        names = self.list_names("aggregator")
        wait_until(lambda: any(text in self.read_log(name) for name in names), f"a log has {text}")


def test_a_created_task_is_confirmed_aborted_and_recovered(create_deployment):
    deployment = create_deployment(deployment_type=CreatedTaskDeployment).start_service()
    confirmed = deployment.fill_round()
    deployment.reboot_host()
    deployment.close_round(confirmed)
    deployment.run_admin("confirm", "--task", "default")
    with pytest.raises(onesum.WaitTimeoutError):
        deployment.create_client().audit_round(confirmed.round_number, timeout=2)
    deployment.run_admin("confirm", "--task", TASK)
    deployment.assert_published(confirmed)

    aborted = deployment.fill_round()
    deployment.stop_nodes("aggregator")
    for disk in deployment.list_disks():
        for directory in list(disk.rglob("checkpoints")):
            empty_directory(directory)
    deployment.start_nodes()
    deployment.wait_until_ready()
    deployment.close_round(aborted)
    deployment.wait_for_log(f"`onesum abort {aborted.round_number} --task {TASK}`")
    deployment.run_admin("abort", aborted.round_number, "--task", TASK)
    with pytest.raises(onesum.RoundAbortedError, match="storage"):
        deployment.assert_published(aborted)

    unfinished = deployment.fill_round(10)
    deployment.stop_nodes("enclave-0", "enclave-1")
    deployment.erase_data("enclave-0", "enclave-1")
    deployment.start_nodes()
    deployment.wait_until_unready("onesum recover")
    deployment.run("recover", deployment.directory)
    deployment.wait_for_round(FIRST_RECOVERED_ROUND)
    recovered = deployment.fill_round()
    assert recovered.round_number == FIRST_RECOVERED_ROUND
    deployment.close_round(recovered)
    for cohort in recovered, confirmed:
        deployment.assert_published(cohort)
    with pytest.raises(onesum.RoundAbortedError):
        deployment.assert_published(unfinished)
