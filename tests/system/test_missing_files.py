"""`backup`, `restore`, `repair` and `remove-store` compare what exists with what must exist."""

import os
import shutil

import numpy as np
import onesum
import pytest

from deployment import BINARY, DIMENSION, STORE_NAMES, empty_directory, wait_until
from task_history import HistoryDeployment

SCHEMA = onesum.Schema(
    {"weights": np.zeros(DIMENSION, np.float32)}, clip=1, max_weight=1, noise_multiplier=0
)


class SchemaDeployment(HistoryDeployment):
    def create_schema_task(self):
        self.schema_path = self.root / "german.json"
        self.schema_path.write_text(SCHEMA.to_json())
        self.create_task("german", "--schema", self.schema_path)

    def fetch_schema_digest(self):
        client = onesum.Client(self.trust_path, self.urls, task="german", retry_timeout=5)
        return client.fetch_schema().digest

    def replace_stores(self):
        self.stop_nodes("aggregator")
        for name in STORE_NAMES:
            empty_directory(self.get_disk(name))
        for name in STORE_NAMES:
            self.run_admin("set-store", name, "--format")


@pytest.fixture
def start_deployment(create_deployment):
    def start(*options, **settings):
        deployment = create_deployment(*options, deployment_type=SchemaDeployment, **settings)
        return deployment.start_service()

    return start


def test_repair_fails_for_each_new_loss_until_it_is_restored_or_accepted(start_deployment):
    deployment = start_deployment()
    deployment.create_schema_task()
    deployment.finish_rounds("german", 2)
    deployment.run_admin("backup", deployment.backup)
    deployment.finish_rounds("german", 1)

    deployment.replace_stores()
    deployment.start_service()
    assert deployment.fetch_schema_digest() == SCHEMA.digest
    deployment.expect_refusal("repair", "rounds 1 to 3 of the task german", "restore a backup")
    deployment.run_admin("restore", deployment.backup)
    deployment.expect_refusal("repair --scrub", "rounds 3 to 3 of the task german")
    deployment.run_admin("repair", "--accept-lost-results")
    assert "in no store" not in deployment.run_admin("repair")

    deployment.finish_rounds("german", 1)
    deployment.replace_stores()
    deployment.run_admin("restore", deployment.backup)
    deployment.expect_refusal("repair", "rounds 4 to 4 of the task german")


@pytest.mark.parametrize("is_repaired", [True, False], ids=["repaired", "only_restored"])
def test_repair_reports_another_loss_of_restored_files(start_deployment, is_repaired):
    deployment = start_deployment()
    deployment.create_schema_task()
    deployment.run_admin("backup", deployment.backup)
    deployment.finish_rounds("german", 2)
    later_backup = deployment.root / "later-backup"
    deployment.run_admin("backup", later_backup)

    deployment.replace_stores()
    deployment.run_admin("restore", deployment.backup)
    deployment.run_admin("repair", "--accept-lost-results")
    deployment.run_admin("restore", later_backup)
    if is_repaired:
        deployment.run_admin("repair")

    deployment.replace_stores()
    deployment.run_admin("restore", deployment.backup)
    deployment.expect_refusal("repair", "rounds 1 to 2 of the task german")


def test_a_schema_that_is_lost_with_the_ledger_is_reported_and_replaced(start_deployment):
    deployment = start_deployment()
    deployment.run_admin("backup", deployment.backup)
    deployment.create_schema_task()
    reshape = [
        "task",
        "reshape",
        deployment.directory,
        "german",
        "--schema",
        deployment.schema_path,
    ]
    assert "already has this spec" in deployment.run(*reshape, exit_code=1)

    deployment.restore_storage(deployment.backup)
    loss = f"the schema {SCHEMA.digest} of the task german"
    for command in "restore", "backup":
        assert loss in deployment.run_admin(command, deployment.backup)
    deployment.expect_refusal("repair", loss)
    with pytest.raises(onesum.UnavailableError, match="task reshape --schema"):
        deployment.fetch_schema_digest()

    deployment.run(*reshape)
    assert deployment.fetch_schema_digest() == SCHEMA.digest
    deployment.run_admin("repair")


def test_a_larger_archive_keeps_the_schema_of_an_ended_task(start_deployment):
    deployment = start_deployment("--stores", 1, backend="cluster")
    deployment.create_schema_task()
    deployment.end_task("german")
    names = [deployment.add_store() for _ in range(3)]
    deployment.stop_nodes("aggregator")
    deployment.run_admin("configure", "--archive", ",".join(names[:2]))
    # Only the catalogue has yet to be copied.
    for name in names[:2]:
        shutil.copytree(
            deployment.get_disk("store-0") / "tasks", deployment.get_disk(name) / "tasks"
        )

    deployment.stop_nodes("store-0")
    deployment.expect_refusal("remove-store store-0", "a schema of the task german")
    deployment.start_nodes("store-0")
    deployment.run_admin("remove-store", "store-0")
    deployment.retire_store("store-0")
    deployment.start_service()
    assert deployment.fetch_path(f"catalogue/schemas/{SCHEMA.digest}")[0] == 200


def test_a_backup_before_the_first_start_has_what_the_replicas_have_certified(start_deployment):
    deployment = start_deployment()
    deployment.create_task("german")
    for task in "default", "german":
        deployment.finish_rounds(task, 3)
    deployment.run_admin("repair")

    deployment.lose_ledger()
    deployment.restore_ledger()
    output = deployment.run_admin("backup", deployment.backup)
    assert "last round: 3" in output and "task german: last round 3" in output


def test_a_task_that_ends_during_a_backup_is_copied(start_deployment):
    deployment = start_deployment()
    deployment.create_task("german")
    deployment.run_admin("backup", deployment.backup)
    # The command reads the records first, and then blocks at this pipe in place of the manifest.
    manifest_path = deployment.backup / "backup.bin"
    manifest = manifest_path.read_bytes()
    manifest_path.unlink()
    os.mkfifo(manifest_path)
    command = [BINARY, "backup", deployment.backup, "--config", deployment.get_config()]
    process = deployment.start_process("backup", command)
    with open(manifest_path, "wb") as pipe:
        deployment.end_task("german")
        pipe.write(manifest)

    wait_until(lambda: process.poll() is not None, "the backup ends")
    output = deployment.read_log("backup")
    assert process.returncode == 0 and "task german: last round 8" in output, output


def test_restore_fails_if_the_backup_lacks_rounds_of_a_created_task(start_deployment):
    deployment = start_deployment()
    for task in "ended", "live":
        deployment.create_task(task)
    deployment.run_admin("backup", deployment.backup)
    earlier_tasks = shutil.copytree(deployment.backup / "tasks", deployment.root / "earlier-tasks")
    deployment.finish_rounds("live", 1)
    deployment.end_task("ended")
    deployment.run_admin("backup", deployment.backup)
    deployment.run_admin("restore", deployment.backup)

    failures = [f"the task {task} was not copied" for task in ("ended", "live")]
    shutil.rmtree(deployment.backup / "tasks")
    deployment.expect_refusal(["restore", deployment.backup], *failures, "no backup.bin")
    earlier_tasks.rename(deployment.backup / "tasks")
    deployment.expect_refusal(["restore", deployment.backup], *failures, "ends before round 8")


def test_an_interrupted_backup_restores_like_the_one_before_it(start_deployment):
    deployment = start_deployment()
    deployment.create_task("german")
    deployment.finish_rounds("german", 1)
    deployment.run_admin("backup", deployment.backup)
    for task in "default", "german":
        deployment.finish_rounds(task, 1)

    # The command is killed while it reads this pipe in place of the created task's manifest.
    [manifest_path] = deployment.backup.glob("tasks/*/backup.bin")
    saved_path = manifest_path.rename(deployment.root / "backup.bin")
    os.mkfifo(manifest_path)
    command = [BINARY, "backup", deployment.backup, "--config", deployment.get_config()]
    process = deployment.start_process("backup", command)
    with open(manifest_path, "wb"):
        process.kill()
        process.wait()
    saved_path.replace(manifest_path)

    assert "task german: last round 1" in deployment.run_admin("restore", deployment.backup)
    deployment.recover_from_backups(deployment.backup)
    for task in "default", "german":
        assert deployment.fetch_codes(task, "members", [1]) == ["ok"]


def test_a_recovery_keeps_the_rounds_that_a_backup_copied_before_its_last_write(start_deployment):
    deployment = start_deployment()
    deployment.create_task("earlier")
    deployment.run_admin("backup", deployment.backup)
    first_manifest = (deployment.backup / "backup.bin").read_bytes()
    deployment.create_task("later")
    tasks = "default", "earlier", "later"
    for task in tasks:
        deployment.finish_rounds(task, 2)
    deployment.run_admin("backup", deployment.backup)
    (deployment.backup / "backup.bin").write_bytes(first_manifest)

    deployment.recover_from_backups(deployment.backup)
    for task in tasks:
        assert deployment.fetch_codes(task, "members", [1, 2]) == ["ok", "ok"]


def test_restore_skips_a_later_task_whose_first_copy_was_interrupted(start_deployment):
    deployment = start_deployment()
    deployment.run_admin("backup", deployment.backup)
    first_manifest = (deployment.backup / "backup.bin").read_bytes()
    deployment.create_task("german")
    deployment.finish_rounds("german", 1)
    deployment.run_admin("backup", deployment.backup)
    # These are the last two writes of that command.
    [manifest_path] = deployment.backup.glob("tasks/*/backup.bin")
    manifest_path.unlink()
    (deployment.backup / "backup.bin").write_bytes(first_manifest)
    deployment.run_admin("restore", deployment.backup)


def test_a_backup_reports_a_damaged_file_only_if_it_has_the_only_copy(start_deployment):
    deployment = start_deployment("--retained-rounds", 1)
    deployment.create_task("german")
    deployment.finish_rounds("default", 1)
    deployment.run_admin("backup", deployment.backup)
    [first_record] = deployment.backup.glob("blobs/catalogue/*/*/*")
    [expired_list] = deployment.backup.glob("blobs/results/1/*")
    deployment.end_task("german")
    deployment.finish_rounds("default", 1)
    deployment.run_admin("backup", deployment.backup)

    os.truncate(first_record, 3)
    for command in "restore", "backup":
        deployment.run_admin(command, deployment.backup)
    os.truncate(expired_list, 3)
    deployment.expect_refusal(["backup", deployment.backup], "no intact copy: results/1/")
    expired_list.unlink()
    deployment.run_admin("backup", deployment.backup)


def test_a_recovery_returns_the_schema_of_a_task_that_no_backup_has(start_deployment):
    deployment = start_deployment()
    deployment.run_admin("backup", deployment.backup)
    deployment.create_schema_task()
    deployment.recover_from_backups(deployment.backup)
    assert deployment.fetch_schema_digest() == SCHEMA.digest


def make_unreadable(path):
    """A read then fails with an error other than that of an absent file."""
    path.unlink()
    path.mkdir()
    (path / ".keep").touch()


def flip_bit(path):
    content = bytearray(path.read_bytes())
    content[-1] ^= 1
    path.write_bytes(content)


def test_one_unreadable_blob_ends_no_backup_and_no_restore(start_deployment):
    deployment = start_deployment()
    deployment.create_task("german")
    deployment.finish_rounds("default", 1)
    deployment.run_admin("repair")
    deployment.run_admin("backup", deployment.backup)
    deployment.finish_rounds("german", 1)
    deployment.stop_nodes("aggregator")
    for directory in deployment.backup / "blobs", *deployment.list_disks():
        make_unreadable(*directory.glob("results/1/*"))
    complete_backup = shutil.copytree(deployment.backup, deployment.root / "earlier-backup")

    fragments = "no intact copy: results/1/", "rounds 1 to 1 are intact in neither"
    output = deployment.expect_refusal(["backup", deployment.backup], *fragments)
    assert "task german: last round 1" in output
    deployment.replace_stores()
    deployment.expect_refusal(["restore", complete_backup], *fragments, "task german: last round")


def test_repair_rewrites_a_corrupt_copy_of_a_checkpoint(start_deployment):
    deployment = start_deployment()
    deployment.submit_update("default")
    deployment.stop_nodes("aggregator")
    disks = deployment.list_disks()
    paths = [path for disk in disks for path in disk.glob("checkpoints/1/*/*")]
    content = paths[0].read_bytes()
    flip_bit(paths[0])
    deployment.run_admin("repair")
    paths = [path for disk in disks for path in disk.glob("checkpoints/1/*/*")]
    assert sum(path.read_bytes() == content for path in paths) >= 2


def test_a_store_with_a_damaged_blob_is_removed_once_that_loss_is_accepted(create_deployment):
    deployment = create_deployment(deployment_type=SchemaDeployment)
    deployment.plan_stores({"store-0": "blobs-0"})
    deployment.start_service()
    deployment.finish_rounds("default", 3)
    flip_bit(*deployment.get_disk("store-0").glob("outcomes/0/1/*"))
    deployment.run_admin("add-store", "--address", "blobs-1")

    deployment.expect_refusal("remove-store store-0", "--accept-lost-results")
    output = deployment.run_admin("remove-store", "store-0", "--accept-lost-results")
    assert "no intact copy: outcomes/0/1/" in output and "store-0 is removed" in output
    deployment.run_admin("repair")


def test_a_backup_that_cannot_copy_still_prunes_every_task(start_deployment):
    deployment = start_deployment("--retained-rounds", 1)
    deployment.create_task("german")
    for _ in range(2):
        deployment.run_admin("backup", deployment.backup)
        for task in "default", "german":
            deployment.finish_rounds(task, 1)
    assert len(list(deployment.backup.glob("**/results/1/*"))) == 2
    # This file fails the first write, as a full disk does.
    (deployment.backup / "blobs/outcomes/0/2").touch()
    deployment.expect_refusal(["backup", deployment.backup, "--prune"])
    assert list(deployment.backup.glob("**/results/1/*")) == []
    (deployment.backup / "blobs/outcomes/0/2").unlink()
    deployment.run_admin("restore", deployment.backup)


def test_backup_reports_a_lost_page_of_commitments_until_it_expires(create_deployment):
    deployment = create_deployment(deployment_type=SchemaDeployment).start_service()
    deployment.publish_round()
    assert "lost" not in deployment.run_admin("backup", deployment.root / "complete-backup")
    deployment.stop_nodes("aggregator")
    for disk in deployment.list_disks():
        shutil.rmtree(disk / "commitments/1/1", ignore_errors=True)

    # A store that does not answer may have the page.
    disk = deployment.list_disks()[0]
    moved_disk = disk.rename(deployment.root / "moved-disk")
    deployment.expect_refusal(["backup", deployment.backup], "rounds 1 to 1 are intact in neither")
    moved_disk.rename(disk)
    loss = "lost from every store, and not in the backup: files of rounds 1 to 1"
    assert loss in deployment.run_admin("backup", deployment.backup)
    for pattern in "commitments/1/0/*", "results/1/*":
        assert any(deployment.backup.rglob(pattern))
    assert "lost" not in deployment.run_admin("backup", deployment.root / "complete-backup")

    deployment.start_service()
    deployment.finish_rounds("default", 20)
    assert "lost" not in deployment.run_admin("backup", deployment.backup)


def test_a_backup_that_fails_after_pruning_commitments_still_restores(create_deployment):
    deployment = create_deployment(deployment_type=SchemaDeployment).start_service()
    deployment.publish_round()
    deployment.run_admin("backup", deployment.backup)
    deployment.finish_rounds("default", 20)
    # This file fails the first write, as a full disk does.
    blocking_path = deployment.backup / "blobs/outcomes/0/21"
    blocking_path.touch()
    deployment.expect_refusal(["backup", deployment.backup, "--prune"])
    blocking_path.unlink()
    assert not any(deployment.backup.glob("blobs/commitments/1/*/*"))
    deployment.run_admin("restore", deployment.backup)


def test_a_restore_gives_an_ended_task_no_expired_commitments(start_deployment):
    deployment = start_deployment()
    deployment.create_task("german")
    deployment.finish_rounds("german", 2)
    deployment.run_admin("backup", deployment.backup)
    # A blob's name has only its digest, so a member list can stand for a page.
    [blobs] = deployment.backup.glob("tasks/*/blobs")
    for number in 1, 2:
        shutil.copytree(blobs / f"results/{number}", blobs / f"commitments/{number}/0")
    deployment.finish_rounds("german", 11)
    deployment.end_task("german")
    assert deployment.fetch_json("catalogue/german")["last_round"] == 21

    deployment.run_admin("restore", deployment.backup)
    pages = [path for disk in deployment.list_disks() for path in disk.glob("**/commitments/*/0/*")]
    assert {path.parents[1].name for path in pages} == {"2"}


def test_repair_reports_a_lost_page_of_commitments(create_deployment):
    deployment = create_deployment().start_service()
    deployment.publish_round()
    deployment.run_admin("backup", deployment.backup)

    def delete_last_page():
        deployment.stop_nodes("aggregator")
        for disk in deployment.list_disks():
            shutil.rmtree(disk / "commitments/1/1", ignore_errors=True)

    delete_last_page()
    deployment.expect_refusal("repair", "in no store: files of rounds 1 to 1", "restore a backup")
    deployment.run_admin("restore", deployment.backup)
    assert "in no store" not in deployment.run_admin("repair")

    delete_last_page()
    deployment.run_admin("repair", "--accept-lost-results")
    assert "in no store" not in deployment.run_admin("repair")
