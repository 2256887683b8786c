"""Stores are moved, added and removed, in any order."""

import json
import resource
import shutil
import signal
import struct

import pytest

from deployment import (
    BASE_PORT,
    BINARY,
    FIRST_RECOVERED_ROUND,
    PORT_COUNT,
    STORE_NAMES,
    edit_file,
    empty_directory,
    find_commands,
    read_files,
    wait_for_listener,
)
from minio import start_bucket

SPARE_PORT = BASE_PORT + PORT_COUNT


def change_port(path, url):
    edit_file(path, f":{url.rpartition(':')[2]}", f":{SPARE_PORT}")
    return f"https://127.0.0.1:{SPARE_PORT}"


@pytest.mark.parametrize("next_event", ["move_back", "ledger_loss"])
def test_an_aggregator_on_the_outdated_disks_of_moved_stores_is_unready(
    create_deployment, next_event
):
    """The `storage_root` of aggregator-0 follows the move, and that of aggregator-1 does not."""
    deployment = create_deployment().start_service()
    originals = deployment.list_disks()
    copies = [deployment.root / "moved" / disk.name for disk in originals]
    edit_file(
        deployment.get_config(), r'storage_root = ".*"', f'storage_root = "{copies[0].parent}"'
    )

    def move_stores(sources, destinations, index):
        deployment.stop_nodes("aggregator")
        for name, source, destination in zip(STORE_NAMES, sources, destinations, strict=True):
            shutil.copytree(source, destination, dirs_exist_ok=True)
            deployment.run_admin("set-store", name, "--address", source.name, index=index)

    move_stores(originals, copies, 0)
    deployment.start_nodes("aggregator-0")
    deployment.wait_until_ready(0)
    round_number = deployment.abort_round()
    current_index, outdated_disks = 0, originals
    if next_event == "move_back":
        move_stores(copies, originals, 1)
        current_index, outdated_disks = 1, copies
    else:
        deployment.run_admin("backup", deployment.backup)
        deployment.lose_ledger()
        deployment.restore_ledger(deployment.backup)
    outdated_index, files = 1 - current_index, read_files(*outdated_disks)

    deployment.start_nodes(f"aggregator-{outdated_index}")
    deployment.wait_until_unready("onesum set-store store-", index=outdated_index)
    command = f"set-store store-0 --address {originals[0].name}"
    deployment.expect_refusal(command, "a copy from before store-0 moved", index=outdated_index)
    deployment.start_nodes()
    deployment.wait_until_ready(current_index)
    assert deployment.fetch_final_code(f"rounds/{round_number}/members", current_index) == "ok"
    deployment.publish_round()
    assert not deployment.is_ready(outdated_index)
    assert read_files(*outdated_disks) == files

    # A store that has returned to an earlier address can have its disk replaced there.
    deployment.stop_nodes("aggregator")
    empty_directory((copies, originals)[current_index][0])
    deployment.run_admin("set-store", "store-0", "--format", index=current_index)
    deployment.run_admin("repair", index=current_index)


@pytest.mark.parametrize("kind", ["server", "directory"])
def test_stores_are_moved_and_added_after_the_removal_of_the_first(create_deployment, kind):
    deployment = create_deployment(backend="cluster")
    directories = [deployment.root / f"volumes/blobs-{index}" for index in range(3)]
    deployment.permit_directories([directories[0].parent])
    if kind == "directory":
        deployment.plan_stores(dict(zip(STORE_NAMES, directories, strict=True)))
    deployment.start_service().replace_store("store-0")
    cohort = deployment.fill_round()

    if kind == "server":
        url = deployment.get_url("store-1")
        deployment.stop_nodes("store-1")
        change_port(deployment.directory / "nodes.toml", url)
        address = change_port(deployment.get_config("store-1"), url)
        deployment.start_nodes("store-1")
    else:
        address = directories[1].rename(directories[1].with_name("moved"))
        deployment.wait_for_stores(["store-2", "store-3"], refused_names=["store-1"])
    deployment.run_admin("set-store", "store-1", "--address", address)
    added_directory = directories[0].with_name("added")
    assert "store-4" in deployment.run_admin("add-store", "--address", added_directory)
    deployment.run_admin("remove-store", "store-2")
    names = ["store-1", "store-3", "store-4"]
    deployment.wait_for_stores(names)
    deployment.publish_round(cohort)
    deployment.run_admin("repair")
    assert any(added_directory.glob("results/1/*"))

    deployment.run_admin("backup", deployment.backup)
    deployment.lose_ledger()
    for _ in range(2):
        deployment.restore_ledger(deployment.backup)
        deployment.start_service().wait_for_stores(names)
    deployment.assert_published(cohort)


@pytest.mark.parametrize("kind", ["directory", "bucket"])
def test_a_task_leaves_its_store_servers_after_a_removal(create_deployment, kind):
    deployment = create_deployment(backend="cluster")
    if kind == "bucket":
        address = start_bucket(deployment)
        addresses = [address.replace("@", f"/{index}@") for index in range(3)]
    else:
        addresses = [deployment.root / f"volume-{index}" for index in range(3)]
        deployment.permit_directories(addresses)
    deployment.start_service().replace_store("store-0")
    cohort = deployment.publish_round()
    open_cohort = deployment.fill_round()

    for name, address in zip(deployment.list_names("store"), addresses, strict=True):
        deployment.run_admin("add-store", "--address", address)
        deployment.run_admin("remove-store", name)
        deployment.retire_store(name)
    deployment.stop_nodes("aggregator")
    deployment.start_service().assert_published(cohort)
    deployment.publish_round(open_cohort)
    added_names = [deployment.add_store(), deployment.add_store()]
    assert added_names == ["store-7", "store-8"]
    deployment.wait_for_stores(["store-4", "store-5", "store-6", *added_names])


def test_a_failed_replacement_leaves_the_task_on_its_only_store(create_deployment):
    deployment = create_deployment("--stores", 1, backend="cluster")
    directory = shutil.copytree(
        deployment.get_config("store-0").parent, deployment.root / "new-store"
    )
    url = change_port(directory / "config.toml", deployment.get_url("store-0"))
    deployment.start_service().replace_store("store-0")
    cohort = deployment.fill_round()
    deployment.stop_nodes("aggregator")
    original_map = deployment.run_admin("configure")

    # Python ignores SIGXFSZ, so the server inherits that, and its writes fail as on a full disk.
    command = [BINARY, "store", "--config", directory / "config.toml"]
    server = deployment.start_process("new-store", command, restore_signals=False)
    wait_for_listener(url)
    replacement = ["set-store", "store-1", "--address", url, "--format"]
    deployment.stop_nodes("enclave-0", "enclave-1")
    deployment.expect_refusal(replacement, "a quorum of enclave replicas")
    deployment.start_nodes("enclave")
    deployment.expect_refusal(replacement, "the only store of the archive")
    deployment.stop_nodes("store-1")
    resource.prlimit(server.pid, resource.RLIMIT_FSIZE, (0, 0))
    deployment.expect_refusal(replacement, f"cannot label store-1 at {url}")
    server.kill()

    deployment.start_nodes("store-1")
    assert deployment.run_admin("configure") == original_map
    deployment.start_service().publish_round(cohort)


def test_the_archive_that_repair_recommends_survives_the_loss_of_the_ledger(create_deployment):
    deployment = create_deployment("--stores", 1, backend="cluster").start_service()
    cohort = deployment.publish_round()
    added_names = [deployment.add_store(), deployment.add_store()]
    deployment.expect_refusal("repair", "onesum configure --archive")
    deployment.run_admin("configure", "--archive", ",".join(added_names))
    deployment.run_admin("repair")
    deployment.run_admin("backup", deployment.backup)

    deployment.lose_ledger()
    deployment.restore_ledger(deployment.backup)
    deployment.start_service().wait_for_stores(STORE_NAMES)
    deployment.stop_nodes("store-0", "aggregator")
    deployment.start_nodes("aggregator")
    deployment.assert_published(cohort)


def test_a_refused_removal_of_the_lost_only_store_blocks_no_later_removal(create_deployment):
    deployment = create_deployment("--stores", 1, backend="cluster").start_service()
    cohort = deployment.publish_round()
    deployment.run_admin("backup", deployment.backup)
    deployment.stop_nodes("store-0")
    # No store can take the new map, so the command fails, and its repetition completes it.
    assert "store-0" in deployment.run("add-store", deployment.directory, exit_code=1)
    deployment.start_nodes("store-0")
    assert deployment.add_store() == "store-1"
    deployment.stop_nodes("store-0")
    deployment.expect_refusal("remove-store store-0", "store-0")
    assert "draining" not in deployment.run_admin("configure")

    deployment.erase_data("store-0")
    deployment.start_nodes("store-0")
    deployment.wait_until_unready("onesum set-store store-0")
    deployment.wait_for_stores(["store-1"], refused_names=["store-0"])
    output = deployment.expect_refusal("repair", "store-0", "has no label")
    deployment.run_admin(*find_commands(output, "set-store")[-1])
    deployment.restore_ledger(deployment.backup)
    deployment.run_admin("remove-store", "store-0")
    deployment.retire_store("store-0")
    deployment.replace_store("store-1")
    deployment.wait_for_stores(["store-2"])
    deployment.assert_published(cohort)


def test_a_silent_store_is_removed_after_a_recovery(create_deployment):
    deployment = create_deployment("--stores", 4, backend="cluster").start_service()
    deployment.abort_round()
    deployment.stop_nodes("aggregator")
    deployment.run("recover", deployment.directory, "--force")
    deployment.start_service().wait_for_round(FIRST_RECOVERED_ROUND)
    cohort = deployment.publish_round()

    # Like a host without power, a paused process neither answers nor refuses.
    deployment.processes["store-1"].send_signal(signal.SIGSTOP)
    deployment.run_admin("remove-store", "store-1", timeout_seconds=90)
    deployment.wait_for_stores(["store-0", "store-2", "store-3"])
    deployment.assert_published(cohort)


@pytest.mark.parametrize("content", ["model", "gap_result"])
def test_a_silent_store_with_the_only_copy_is_not_removed(create_deployment, content):
    """store-2 misses the write, store-1 loses its disk, and store-0 is unreachable."""
    options = ["--models"] if content == "model" else []
    deployment = create_deployment(*options, backend="cluster").start_service()
    snapshot = deployment.save_ledger()
    deployment.stop_nodes("store-2")
    if content == "model":
        header = json.dumps({"w": {"dtype": "F32", "shape": [8], "data_offsets": [0, 32]}}).encode()
        model = deployment.root / "model.safetensors"
        model.write_bytes(struct.pack("<Q", len(header)) + header + bytes(32))
        key = deployment.directory / "authority/trainer.key"
        deployment.run_client("publish-model", model, "--round", 1, "--trainer-key", key)
    else:
        deployment.abort_round()
        deployment.stop_nodes("enclave")
        deployment.erase_data("enclave")
        deployment.lose_ledger(snapshot)
        deployment.start_nodes("enclave", "store")
        deployment.run("recover", deployment.directory)
    deployment.stop_nodes("aggregator", "store-1")
    deployment.erase_data("store-1")
    deployment.start_nodes("store")
    deployment.run_admin("set-store", "store-1", "--format")
    deployment.add_store()
    deployment.stop_nodes("store-0")
    deployment.expect_refusal("remove-store store-0", "--accept-lost-results")

    deployment.start_nodes("store-0")
    deployment.run_admin("repair")
    deployment.stop_nodes("store-0")
    deployment.run_admin("remove-store", "store-0")
    assert list(deployment.get_disk("store-1").glob("results/1/*"))
