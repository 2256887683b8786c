"""A lost or old ledger returns with the current stores, and loses no result."""

import json
import re
import shutil
import struct

import pytest

from deployment import (
    BASE_PORT,
    FIRST_RECOVERED_ROUND,
    PORT_COUNT,
    STORE_NAMES,
    edit_file,
    empty_directory,
    wait_until,
)

LEDGER_COMMANDS = ["close {round}", "abort {round}", "repair", "backup {backup}"]


def expect_ledger_refusals(deployment, round_number, *fragments, index=0):
    for command in LEDGER_COMMANDS:
        line = command.format(round=round_number, backup=deployment.backup)
        deployment.expect_refusal(line, *fragments, index=index)


def read_ledger_id(deployment):
    return re.search(r"(?m)^ledger: (.*)", deployment.run_admin("configure"))[1]


def list_results(deployment, pattern):
    return [path for disk in deployment.list_disks() for path in disk.glob(f"results/{pattern}/*")]


def test_stores_that_were_replaced_around_the_backup_keep_their_names(create_deployment):
    deployment = create_deployment(backend="cluster").start_service()
    cohort = deployment.publish_round()
    deployment.replace_store("store-0")
    deployment.run_admin("backup", deployment.backup)
    deployment.replace_store("store-1")

    deployment.stop_nodes("store-2")
    deployment.erase_data("store-2")
    deployment.start_nodes("store-2")
    deployment.lose_ledger()
    deployment.restore_ledger(deployment.backup)
    deployment.start_service().wait_for_stores(["store-3", "store-4"], refused_names=["store-2"])
    deployment.assert_published(cohort)
    deployment.run_admin("set-store", "store-2", "--format")
    deployment.run_admin("repair")

    # The changes that follow one restore outlast the next.
    deployment.replace_store("store-3")
    deployment.run_admin("backup", deployment.backup)
    deployment.lose_ledger()
    deployment.restore_ledger(deployment.backup)
    deployment.start_service().wait_for_stores(["store-2", "store-4", "store-5"])
    deployment.publish_round()


def test_stores_keep_their_names_after_the_loss_of_the_ledger_and_every_disk(create_deployment):
    deployment = create_deployment(backend="cluster").start_service()
    cohort = deployment.publish_round()
    deployment.run_admin("backup", deployment.backup)
    deployment.replace_store("store-0")

    deployment.stop_nodes("store")
    deployment.erase_data("store")
    deployment.lose_ledger()
    deployment.start_nodes()
    deployment.wait_until_unready("onesum restore")
    deployment.plan_stores(
        {name: deployment.get_url(name) for name in deployment.list_names("store")}
    )
    deployment.run_admin("format")
    deployment.restore_ledger(deployment.backup)
    deployment.start_service().assert_published(cohort)

    removed_disk = deployment.get_disk("store-2")
    deployment.replace_store("store-2")
    deployment.wait_for_stores(["store-1", "store-3", "store-4"])
    pattern = f"results/{deployment.publish_round().round_number}/*"
    deployment.run_admin("repair")
    assert all(any(disk.glob(pattern)) for disk in deployment.list_disks())
    assert not any(removed_disk.glob(pattern))


@pytest.mark.parametrize("source", ["backup", "snapshot", "store"])
def test_an_old_copy_of_the_ledger_revives_no_removed_store(create_deployment, source):
    deployment = create_deployment("--stores", 1, backend="cluster").start_service()
    deployment.replace_store("store-0")
    deployment.add_store()
    deployment.run_admin("backup", deployment.backup)
    snapshot = deployment.save_ledger()
    deployment.run_admin("remove-store", "store-1")
    deployment.retire_store("store-1")
    cohort = deployment.publish_round()

    deployment.lose_ledger(snapshot if source == "snapshot" else None)
    deployment.start_nodes()
    if source != "snapshot":
        deployment.wait_until_unready("onesum restore")
    if source == "store":
        # store-2 has the address of store-0, which is the only one in the storage plan.
        deployment.plan_stores({"store-0": f"https://127.0.0.1:{BASE_PORT + PORT_COUNT}"})
        deployment.expect_refusal("restore", "no store has its cluster map", "--store")
        deployment.restore_ledger("--store", deployment.get_url("store-2"))
        deployment.wait_until_ready()
    if source != "snapshot":
        deployment.restore_ledger(deployment.backup)
    deployment.wait_until_ready()
    deployment.wait_for_stores(["store-2"])
    deployment.assert_published(cohort)


@pytest.mark.parametrize("store_count", [1, 3])
def test_a_recovery_on_an_old_snapshot_keeps_an_added_store(create_deployment, store_count):
    deployment = create_deployment("--stores", store_count, backend="cluster").start_service()
    deployment.abort_round()
    snapshot = deployment.save_ledger()
    deployment.replace_store("store-0")
    round_number = deployment.abort_round()
    deployment.run_admin("backup", deployment.backup)

    deployment.stop_nodes("enclave")
    deployment.erase_data("enclave")
    deployment.lose_ledger(snapshot)
    deployment.start_nodes("enclave")
    deployment.run_admin("restore", deployment.backup)
    assert "set-store" not in deployment.run("recover", deployment.directory)
    deployment.restore_ledger(deployment.backup)
    deployment.start_service().wait_for_stores(deployment.list_names("store"))
    assert deployment.fetch_final_code(f"rounds/{round_number}/outcome") == "ok"
    assert deployment.publish_round().round_number == FIRST_RECOVERED_ROUND


@pytest.mark.parametrize("source", ["backup", "snapshot"])
def test_a_raised_retention_and_earlier_expiries_outlast_a_restore(create_deployment, source):
    deployment = create_deployment(backend="cluster").start_service()
    deployment.run_admin("configure", "--retained-rounds", 2)
    deployment.abort_round()
    deployment.run_admin("backup", deployment.backup)
    snapshot = deployment.save_ledger()
    for _ in range(3):
        deployment.abort_round()
    wait_until(lambda: not list_results(deployment, "[12]"), "rounds 1 and 2 expire")
    deployment.run_admin("configure", "--retained-rounds", 100)
    cohort = deployment.publish_round()
    last_round = [deployment.abort_round() for _ in range(4)][-1]
    deployment.run_admin("repair")
    files = list_results(deployment, "[3-9]")

    deployment.lose_ledger(snapshot if source == "snapshot" else None)
    deployment.start_nodes()
    if source == "backup":
        deployment.wait_until_unready("onesum restore")
        deployment.restore_ledger(deployment.backup)
    deployment.wait_for_round(last_round + 1)
    deployment.wait_until_ready()
    # Maintenance follows each outcome, and deletes that round's checkpoints too.
    deployment.fill_round(1)
    deployment.abort_round()
    wait_until(
        lambda: not any(any(disk.glob("checkpoints/*/*/*")) for disk in deployment.list_disks()),
        "the checkpoints are deleted",
    )
    assert "retained_rounds: 100" in deployment.run_admin("configure")
    assert [path for path in files if not path.exists()] == []
    deployment.assert_published(cohort)
    assert deployment.fetch_final_code("rounds/2/members") == "result_expired"
    deployment.run_client("audit")


def test_a_recovery_on_an_old_snapshot_tells_expired_results_from_lost_ones(create_deployment):
    deployment = create_deployment("--retained-rounds", 2).start_service()
    deployment.abort_round()
    snapshot = deployment.save_ledger()
    for _ in range(4):
        deployment.abort_round()
    wait_until(lambda: not list_results(deployment, "[1-3]"), "rounds 1 to 3 expire")
    wait_until(
        lambda: all(any(disk.glob("outcomes/*/5/[!.]*")) for disk in deployment.list_disks()),
        "every store has the certificate of round 5",
    )
    deployment.stop_nodes()
    deployment.erase_data("enclave")
    deployment.lose_ledger(snapshot)
    deployment.run("recover", deployment.directory)
    deployment.start_service().run_client("audit")
    assert "lost" not in deployment.run_admin("backup", deployment.backup)

    deployment.stop_nodes("aggregator")
    for path in list_results(deployment, 4):
        path.unlink()
    deployment.start_service()
    assert deployment.fetch_final_code("rounds/3/members") == "result_expired"
    assert deployment.fetch_final_code("rounds/4/members") == "outcome_lost"


def test_restore_names_a_model_that_was_lost_with_the_stores(create_deployment):
    deployment = create_deployment("--models").start_service()
    header = json.dumps({"w": {"dtype": "F32", "shape": [8], "data_offsets": [0, 32]}}).encode()
    model = deployment.root / "model.safetensors"
    model.write_bytes(struct.pack("<Q", len(header)) + header + bytes(32))
    key = deployment.directory / "authority/trainer.key"
    publication = ["publish-model", model, "--round", 1, "--trainer-key", key]
    deployment.run_admin("backup", deployment.backup)
    digest = re.search(r"has model (\w+)", deployment.run_client(*publication))[1]

    deployment.stop_nodes("aggregator")
    for disk in deployment.list_disks():
        empty_directory(disk)
    deployment.expect_refusal(["restore", deployment.backup], "onesum set-store store-", "--format")
    for name in STORE_NAMES:
        deployment.run_admin("set-store", name, "--format")
    output = deployment.restore_ledger(deployment.backup)
    assert f"round 1 has model {digest}" in output and "onesum publish-model" in output

    deployment.start_service()
    assert not deployment.create_client().is_model_stored(1, digest)
    deployment.run_client(*publication)
    assert "has model" not in deployment.restore_ledger(deployment.backup)
    downloaded_model = deployment.create_client().fetch_model(1, digest, timeout=15)
    deployment.publish_round(deployment.fill_round(model=downloaded_model))


def test_no_command_works_on_a_file_copy_of_etcd(create_deployment):
    deployment = create_deployment(backend="cluster").start_service()
    ledger_id, cohort = read_ledger_id(deployment), deployment.fill_round()
    # After a linearizable read the member has every commit, and a clean stop saves its commit index.
    deployment.run_etcdctl("get", "any-key", name="etcd-2")
    with deployment.lock:
        deployment.processes["etcd-2"].terminate()
        deployment.processes["etcd-2"].wait()
        copy = shutil.copytree(deployment.get_disk("etcd-2"), deployment.root / "copy")

    url, peer_url = (f"http://127.0.0.1:{BASE_PORT + PORT_COUNT + index}" for index in range(2))
    command = ["etcd", "--data-dir", copy, "--force-new-cluster", "--listen-peer-urls", peer_url]
    deployment.start_process(
        "copy", [*command, "--listen-client-urls", url, "--advertise-client-urls", url]
    )
    wait_until(lambda: deployment.fetch_url(f"{url}/health")[0] == 200, "the copy is healthy")
    edit_file(
        deployment.get_config("aggregator-1"), r"endpoints = \[[^]]*]", f'endpoints = ["{url}"]'
    )
    remedy = f"onesum activate --replace {ledger_id}"
    expect_ledger_refusals(deployment, cohort.round_number, remedy, index=1)
    deployment.publish_round(cohort)


def test_no_command_works_on_a_snapshot_until_its_activation(create_deployment):
    deployment = create_deployment().start_service()
    ledger_id, snapshot = read_ledger_id(deployment), deployment.save_ledger()
    deployment.fill_round(1)
    deployment.lose_ledger(snapshot)
    deployment.stop_nodes("enclave")
    expect_ledger_refusals(deployment, 1, "a quorum of enclave replicas")
    deployment.start_nodes("enclave")
    expect_ledger_refusals(deployment, 1, f"onesum activate --replace {ledger_id}")

    deployment.restore_ledger()
    deployment.start_service().wait_for_round(2)
    deployment.publish_round()


def test_a_recovery_keeps_the_certificate_that_only_stopped_replicas_have(create_deployment):
    deployment = create_deployment().start_service()
    storage = deployment.directory / "storage"
    deployment.stop_nodes("aggregator")
    copy = shutil.copytree(storage, deployment.root / "copy")
    round_number = deployment.start_service().abort_round()
    deployment.stop_nodes()
    shutil.rmtree(storage)
    copy.rename(storage)

    secrets = list(deployment.directory.glob("*/platform.key"))
    for path in secrets:
        path.rename(path.with_suffix(".absent"))
    output = deployment.run("recover", deployment.directory, "--force", exit_code=1)
    assert "enclave-" in output and "platform.key" in output
    for path in secrets:
        path.with_suffix(".absent").rename(path)
    deployment.run("recover", deployment.directory, "--force")
    deployment.start_service()
    assert deployment.fetch_final_code(f"rounds/{round_number}/outcome") == "ok"
    deployment.publish_round()
