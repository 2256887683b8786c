"""A wrong, empty or copied disk is named, keeps its files, and can be replaced."""

import shutil
import subprocess

import pytest

from deployment import (
    BINARY,
    REPOSITORY,
    STORE_NAMES,
    empty_directory,
    find_commands,
    read_files,
    wait_until,
)


def swap_directories(first, second):
    spare = first.rename(first.with_name("spare"))
    second.rename(first)
    spare.rename(second)


@pytest.mark.parametrize(("source", "is_ledger_lost"), [("store-1", False), ("store-3", True)])
def test_a_copy_of_another_store_displaces_no_store(create_deployment, source, is_ledger_lost):
    deployment = create_deployment(backend="cluster").start_service()
    deployment.abort_round()
    names = [*STORE_NAMES, deployment.add_store()]
    deployment.run_admin("backup", deployment.backup)
    cohort = None if is_ledger_lost else deployment.fill_round()
    deployment.run_admin("repair")

    deployment.stop_nodes("store-0", source)
    deployment.erase_data("store-0")
    disk = deployment.get_disk("store-0")
    shutil.copytree(deployment.get_disk(source), disk, dirs_exist_ok=True)
    files = read_files(disk)
    deployment.start_nodes("store")
    if is_ledger_lost:
        deployment.lose_ledger()
        deployment.restore_ledger(deployment.backup)
    deployment.start_service()
    deployment.wait_for_stores(names[1:], refused_names=["store-0"])
    deployment.expect_refusal("repair", "onesum set-store store-0")
    deployment.expect_refusal("set-store store-0 --format", "store-0", "only an empty volume")
    command = ["set-store", "store-0", "--address", deployment.get_url("store-0")]
    deployment.expect_refusal(command, "it is another store", "--format")
    cohort = deployment.publish_round(cohort)
    assert read_files(disk) == files

    deployment.stop_nodes("store-0")
    deployment.erase_data("store-0")
    deployment.start_nodes("store-0")
    output = deployment.expect_refusal("repair", "store-0", "has no label")
    deployment.run_admin(*find_commands(output, "set-store")[-1])
    deployment.run_admin("repair")
    deployment.wait_for_stores(names)
    deployment.stop_nodes("store-1", "aggregator")
    deployment.start_nodes("aggregator")
    deployment.assert_published(cohort)


def test_a_round_waits_while_the_stores_run_on_recent_copies_of_their_disks(create_deployment):
    deployment = create_deployment().start_service()
    deployment.abort_round()
    deployment.run_admin("repair")
    deployment.stop_nodes("aggregator")
    disks = deployment.list_disks()
    copies = [shutil.copytree(disk, deployment.root / disk.name) for disk in disks]
    cohort = deployment.start_service().fill_round()
    # The stop drops the sums in the aggregators' memory.
    deployment.stop_nodes("aggregator")
    deployment.run_admin("configure", "--round-seconds", 2)
    deployment.run_admin("close", cohort.round_number)

    list(map(swap_directories, disks, copies))
    deployment.start_service()
    remedy = f"onesum abort {cohort.round_number}"
    wait_until(
        lambda: any(
            remedy in deployment.read_log(name) for name in deployment.list_names("aggregator")
        ),
        f"a log names `{remedy}`",
    )
    # The request waits for five round durations.
    _, reply = deployment.fetch_path(f"rounds/{cohort.round_number}/outcome?wait_ms=10000")
    assert "outcome_pending" in reply

    deployment.stop_nodes("aggregator")
    list(map(swap_directories, disks, copies))
    deployment.start_service().assert_published(cohort)


def test_the_disks_of_an_earlier_release_keep_their_checkpoints(create_deployment):
    """They have no label, and no certificate that would identify their task."""
    deployment = create_deployment().start_service()
    deployment.stop_nodes("aggregator")
    (deployment.root / "other").mkdir()
    archive = REPOSITORY / "fixtures/v1/first-round.tar.xz"
    subprocess.run(["tar", "-xf", archive, "-C", deployment.root / "other"], check=True)
    disks, other_disks = (
        deployment.list_disks(),
        sorted(deployment.root.glob("other/*/storage/blobs-*")),
    )
    list(map(swap_directories, disks, other_disks))
    files = read_files(*disks)
    assert any("checkpoints" in path.parts for path in files)

    deployment.start_nodes()
    deployment.wait_until_unready("onesum set-store store-")
    deployment.wait_for_stores([], refused_names=STORE_NAMES)
    # The command fails as soon as any two stores have refused.
    deployment.expect_refusal("repair", "has no label", "onesum set-store store-")
    for name, disk in zip(STORE_NAMES, disks, strict=True):
        deployment.expect_refusal(f"set-store {name} --address {disk.name}", name, "has no label")
        # A store that happened to get no checkpoint is empty.
        if any(disk.iterdir()):
            deployment.expect_refusal(f"set-store {name} --format", name, "not empty")
    deployment.stop_nodes("aggregator")
    assert read_files(*disks) == files

    list(map(swap_directories, disks, other_disks))
    deployment.start_service().publish_round()


@pytest.mark.parametrize("is_in_place", [False, True], ids=["new_directory", "emptied_directory"])
def test_directories_are_replaced_in_turn_under_onesum_up(create_deployment, is_in_place):
    deployment = create_deployment()
    disks = [deployment.root / f"disk-{index}/blobs" for index in range(3)]
    deployment.plan_directories(disks)
    deployment.start_process("up", [BINARY, "up", deployment.directory, "--drain-seconds", "0"])
    deployment.wait_until_ready()
    deployment.abort_round()
    cohort = deployment.fill_round()

    for name, disk in zip(STORE_NAMES[:2], disks, strict=False):
        deployment.run_admin("repair")
        if is_in_place:
            (disk / "_label").unlink()
        else:
            disk.rename(disk.with_suffix(".old"))
            disk.mkdir()
        # Until an aggregator has seen the missing label, a write of its may still be in progress.
        for index in range(len(deployment.urls)):
            deployment.wait_for_stores(set(STORE_NAMES) - {name}, refused_names=[name], index=index)
        if is_in_place:
            empty_directory(disk)
        deployment.expect_refusal("repair", f"onesum set-store {name}", "--format")
        assert list(disk.iterdir()) == []
        deployment.run_admin("set-store", name, "--format")
        deployment.wait_for_stores(STORE_NAMES)
    deployment.run_admin("repair")
    deployment.publish_round(cohort)
    deployment.wait_until_ready()
    deployment.publish_round(deployment.fill_round())
