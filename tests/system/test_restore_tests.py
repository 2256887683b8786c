"""A test of a backup, on a second deployment with the task's keys, does not harm the live task."""

import shutil
import subprocess
from contextlib import ExitStack

import pytest

from deployment import (
    FIRST_RECOVERED_ROUND,
    STORE_NAMES,
    edit_file,
    find_commands,
    read_files,
)

PORT_OFFSET = 40


def read_labels(deployment):
    return [(disk / "_label").read_text() for disk in deployment.list_disks()]


def test_a_restore_that_names_the_live_replicas_takes_nothing_over(create_deployment):
    live = create_deployment().start_service()
    copy = create_deployment(source=live)
    live.abort_round()
    live.run_admin("backup", live.backup)
    cohort = live.fill_round()
    live.stop_nodes("aggregator")

    copy.run_admin("format")
    [command] = find_commands(copy.run_admin("restore", live.backup), "activate")
    copy.expect_refusal(f"close {cohort.round_number}", " ".join(["onesum", *command]))
    live.start_service().publish_round(cohort)


@pytest.mark.unshare("--mount")
@pytest.mark.parametrize("link_type", ["bind_mount", "symbolic_link"])
def test_the_live_directories_are_not_taken_through_links(create_deployment, link_type):
    """The second deployment's host or container has the live volumes at its own paths."""
    live = create_deployment().start_service()
    copy = create_deployment(source=live, port_offset=PORT_OFFSET)
    live.abort_round()
    live.run_admin("backup", live.backup)
    cohort, labels = live.fill_round(), read_labels(live)

    with ExitStack() as stack:
        for source, target in zip(live.list_disks(), copy.list_disks(), strict=True):
            if link_type == "symbolic_link":
                target.rmdir()
                target.symlink_to(source)
            else:
                subprocess.run(["mount", "--bind", source, target], check=True)
                stack.callback(subprocess.run, ["umount", "--lazy", target])
        copy.expect_refusal("format", "store-0", "already has the label")
        copy.run_admin("restore", live.backup)
        output = copy.run("recover", copy.directory)
        assert read_labels(live) == labels
        assert [command[1] for command in find_commands(output, "set-store")] == STORE_NAMES
        copy.start_nodes()
        copy.wait_until_unready("onesum set-store store-")
        copy.stop_nodes()
    # The stop drops the sums in the aggregators' memory, so the round needs its checkpoints.
    live.stop_nodes("aggregator")
    live.start_service().publish_round(cohort)


@pytest.mark.parametrize("is_site_lost", [False, True], ids=["live_site_runs", "live_site_is_lost"])
def test_the_added_stores_in_a_backup_are_left_to_the_live_task(create_deployment, is_site_lost):
    live = create_deployment(backend="cluster")
    copy = create_deployment(backend="cluster", source=live, port_offset=PORT_OFFSET)
    published_cohort = live.start_service().publish_round()
    for name in STORE_NAMES[:2]:
        live.replace_store(name)
    live.run_admin("backup", live.backup)
    cohort, labels = None if is_site_lost else live.fill_round(), read_labels(live)
    live.stop_nodes(*([] if is_site_lost else ["aggregator"]))
    files = read_files(*live.list_disks())

    copy.start_nodes("etcd", "store", "enclave")
    copy.run_admin("format")
    copy.run_admin("restore", live.backup)
    copy.run("recover", copy.directory)
    copy.restore_ledger(live.backup)
    copy.start_service().assert_published(published_cohort)
    copy.wait_for_stores(STORE_NAMES)
    assert copy.publish_round().round_number == FIRST_RECOVERED_ROUND
    assert read_labels(live) == labels
    assert read_files(*live.list_disks()) == files
    if cohort:
        live.start_service().publish_round(cohort)


def test_the_ledger_of_a_recovered_copy_leaves_the_live_replicas_in_their_epoch(create_deployment):
    """The copy has the same ports, so its commands and aggregators reach the live replicas."""
    live = create_deployment().start_service()
    copy = create_deployment(source=live)
    live.abort_round()
    live.stop_nodes()
    shutil.copytree(live.directory / "storage", copy.directory / "storage", dirs_exist_ok=True)
    copy.run("recover", copy.directory)
    copy.start_service().abort_round()
    copy.stop_nodes()
    cohort = live.start_service().fill_round()

    copy.expect_refusal(["backup", copy.backup], "they serve another ledger")
    copy.expect_refusal("revoke --list", "they serve another ledger")
    copy.run("up", copy.directory, exit_code=1)
    edit_file(copy.get_config(), r'listen = "[^"]*"', f'listen = "{live.urls[1].split("//")[1]}"')
    live.stop_nodes("aggregator-1")
    copy.start_nodes("aggregator-0")
    copy.wait_until_unready("replicas", "they serve another ledger", index=1)
    copy.stop_nodes()
    live.start_service().publish_round(cohort)
