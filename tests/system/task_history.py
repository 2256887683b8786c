"""A deployment with several tasks, which loses its ledger, its stores or every disk."""

import json
import shutil
import sys
import tomllib

from deployment import DIMENSION, REPOSITORY, Deployment, empty_directory, wait_until

sys.path.append(str(REPOSITORY / "verifier"))

from onesum_verifier.blake3 import derive_key


class HistoryDeployment(Deployment):
    """Its rounds have too few members for a sum. Their member lists expire as sums do."""

    def __init__(self, *options, **settings):
        super().__init__("--aggregators", 1, "--memory-budget-mib", 2048, *options, **settings)
        self.task_ids = {}

    def change_task(self, verb, task, *options, is_unrecorded=False):
        """An unrecorded change leaves no history, as if the command were killed after its request."""
        if is_unrecorded:
            key = self.directory / "authority/delegate.key"
            output = self.run_client("task", verb, task, *options, "--key", key, "--json")
            shutil.rmtree(f"{key}.history")
        else:
            output = self.run("task", verb, self.directory, task, *options, "--json")
        self.task_ids[task] = json.loads(output)["task_id"]

    def create_task(self, task, *options, is_unrecorded=False):
        shape = ["--max-clients", 2000, "--no-models"]
        shape += [] if "--schema" in options else ["--dimension", DIMENSION]
        self.change_task("create", task, *shape, *options, is_unrecorded=is_unrecorded)

    def build_path(self, task, path):
        url_key = tomllib.loads(self.trust_path.read_text())["url_key"]
        if task != "default":
            seed = bytes.fromhex(url_key + self.task_ids[task])
            url_key = derive_key("onesum v3 task url key", seed).hex()[: len(url_key)]
        return f"/v2/tasks/{url_key}/{path}"

    def fetch_json(self, path):
        def fetch_body():
            status, body = self.fetch_path(path)
            return status == 200 and json.loads(body)

        return wait_until(fetch_body, lambda: f"{path} succeeds: {self.fetch_path(path)}")

    def fetch_codes(self, task, file, rounds):
        paths = [self.build_path(task, f"rounds/{number}/{file}") for number in rounds]
        return list(map(self.fetch_final_code, paths))

    def wait_for_outcome(self, task, round_number):
        path = self.build_path(task, f"rounds/{round_number}/outcome?wait_ms=5000")
        wait_until(lambda: self.fetch_path(path)[0] == 200, lambda: self.fetch_path(path))

    def finish_rounds(self, task, round_count):
        for _ in range(round_count):
            round_number = self.fetch_json(self.build_path(task, "rounds/current"))["round"]
            self.run_admin("close", round_number, "--task", task)
            self.wait_for_outcome(task, round_number)

    def end_task(self, task):
        self.change_task("retire", task)
        self.finish_rounds(task, 1)
        self.wait_until_ended(task)
        if task != "default":
            wait_until(
                lambda: f'deleted from the log task="{task}"' in self.read_log("aggregator-0"),
                f"the log has deleted {task}",
            )

    def wait_until_ended(self, task):
        path = f"catalogue/{task}"
        wait_until(lambda: self.fetch_json(path)["state"] == "ended", f"{task} has ended")

    def submit_update(self, task, dimension=DIMENSION):
        """Returns the client, the device and the receipt."""
        client, [device] = self.create_client().for_task(task), self.enroll_devices(1)
        return client, device, client.submit(device, [1] * dimension)

    def lose_storage(self):
        self.lose_ledger()
        for disk in self.list_disks():
            empty_directory(disk)
        self.run_admin("format")

    def restore_storage(self, *arguments):
        self.lose_storage()
        self.restore_ledger(*arguments)
        self.start_service()

    def halt_and_recover(self):
        self.stop_nodes("enclave-0", "enclave-1")
        self.erase_data("enclave-0", "enclave-1")
        self.start_nodes()
        self.wait_until_unready("onesum recover")
        self.run("recover", self.directory)

    def restore_after_total_loss(self, *backups):
        self.stop_nodes()
        self.erase_data("enclave")
        self.start_nodes("enclave")
        self.lose_storage()
        for backup in backups:
            self.run_admin("restore", backup)

    def recover_from_backups(self, *backups):
        """Erases every disk, and follows the runbook."""
        self.restore_after_total_loss(*backups)
        self.finish_recovery(backups[-1])

    def finish_recovery(self, backup, *options):
        self.run("recover", self.directory, *options)
        self.run_admin("restore", backup)
        self.start_service()
