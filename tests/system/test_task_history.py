"""No loss of the ledger, the stores or the replicas undoes what is known of a task, or deletes its results."""

import json
import shutil

import numpy as np
import onesum
import pytest

from deployment import (
    DIMENSION,
    FIRST_RECOVERED_ROUND,
    TIMEOUT_SECONDS,
    Deployment,
    PromiseViolation,
    empty_directory,
    find_commands,
)
from task_history import HistoryDeployment


@pytest.fixture
def start_deployment(create_deployment):
    def start(*options):
        return create_deployment(*options, deployment_type=HistoryDeployment).start_service()

    return start


def test_the_empty_rounds_of_a_retirement_expire_no_result_after_any_loss(start_deployment):
    deployment = start_deployment("--retained-rounds", 2)
    for task in "ended", "live":
        deployment.create_task(task)
    for task in "default", "ended":
        deployment.finish_rounds(task, 2)
        deployment.end_task(task)

    def assert_retention(live_round):
        deployment.finish_rounds("live", 1)
        assert deployment.fetch_codes("live", "outcome", [live_round]) == ["ok"]
        for task in "default", "ended":
            codes = deployment.fetch_codes(task, "members", [1, 2, 3])
            assert codes == ["result_expired", "ok", "ok"], task

    assert_retention(1)
    deployment.lose_ledger()
    deployment.restore_ledger()
    deployment.start_service()
    assert_retention(2)
    deployment.halt_and_recover()
    deployment.wait_until_ready()
    assert_retention(FIRST_RECOVERED_ROUND)
    deployment.run_admin("backup", deployment.backup)
    deployment.restore_storage(deployment.backup)
    assert_retention(FIRST_RECOVERED_ROUND + 1)


def test_a_recovery_continues_the_state_on_the_only_surviving_store(start_deployment):
    deployment = start_deployment()
    deployment.finish_rounds("default", 2)
    deployment.run_admin("repair")
    deployment.stop_nodes()
    deployment.erase_data("enclave")
    deployment.lose_ledger()
    for disk in deployment.list_disks()[:2]:
        empty_directory(disk)
    deployment.start_nodes("enclave")
    deployment.run_admin("restore", exit_code=1)

    output = deployment.run("recover", deployment.directory)
    assert "The rounds from 3 up to" in output
    for command in find_commands(output, "set-store"):
        deployment.run_admin(*command, "--format")
    deployment.run_admin("restore")
    deployment.start_service()
    deployment.run_admin("repair")
    assert deployment.fetch_codes("default", "members", [1, 2]) == ["ok", "ok"]


@pytest.mark.parametrize("order", ["earlier_first", "after_activation", "before_recovery"])
def test_a_backup_returns_its_results_in_any_order_of_restores(start_deployment, order):
    deployment = start_deployment("--retained-rounds", 1)
    tasks, earlier_backup = ["default", "german"], deployment.root / "earlier-backup"
    deployment.create_task("german")
    deployment.run_admin("configure", "--round-seconds", 3000)
    deployment.run_admin("backup", earlier_backup)
    for task in tasks:
        deployment.run_admin("configure", "--task", task, "--retained-rounds", 100)
        deployment.finish_rounds(task, 3)
    deployment.run_admin("backup", deployment.backup)

    if order == "before_recovery":
        deployment.recover_from_backups(earlier_backup, deployment.backup)
    else:
        deployment.lose_storage()
        if order == "earlier_first":
            deployment.run_admin("restore", earlier_backup)
        else:
            deployment.restore_ledger()
            deployment.start_service()
            for task in tasks:
                deployment.finish_rounds(task, 1)
        deployment.restore_ledger(deployment.backup)
        deployment.start_service()
    for task in tasks:
        settings = deployment.fetch_json(f"catalogue/{task}")["round_settings"]
        assert settings["retained_rounds"] == 100
        assert deployment.fetch_codes(task, "members", [1, 2, 3]) == ["ok"] * 3


def test_a_task_that_no_backup_has_continues_after_its_reshape(start_deployment):
    deployment = start_deployment()
    deployment.run_admin("backup", deployment.backup)
    deployment.create_task("german", is_unrecorded=True)
    deployment.change_task("reshape", "german", "--dimension", 16, is_unrecorded=True)
    deployment.finish_rounds("german", 9)
    _, device, receipt = deployment.submit_update("german", 16)

    deployment.restore_storage(deployment.backup)
    client = deployment.create_client().for_task("german")
    report = client.check_round(10, receipt=receipt, device=device, timeout=TIMEOUT_SECONDS)
    assert report.abort_reason == "storage_lost"
    assert deployment.submit_update("german", 16)[2].round_number == 11
    deployment.run("task", "list", deployment.directory)
    deployment.halt_and_recover()
    deployment.wait_until_ready()
    assert deployment.submit_update("german", 16)[2].round_number == FIRST_RECOVERED_ROUND


def test_the_rounds_of_a_task_that_ended_after_the_backup_are_lost_and_not_denied(start_deployment):
    deployment = start_deployment("--retained-rounds", 2)
    deployment.create_task("saved")
    deployment.finish_rounds("saved", 1)
    deployment.run_admin("backup", deployment.backup)
    deployment.create_task("unsaved")
    for task in "saved", "unsaved":
        deployment.end_task(task)

    deployment.restore_storage(deployment.backup)
    codes = deployment.fetch_codes("saved", "outcome", [1, 2, 9, 10])
    assert codes == ["ok", "outcome_lost", "outcome_lost", "task_retired"]
    assert deployment.fetch_codes("saved", "members", [1]) == ["ok"]
    codes = deployment.fetch_codes("unsaved", "outcome", [1, 8, 9])
    assert codes == ["outcome_lost", "outcome_lost", "task_retired"]


def test_an_ended_task_keeps_its_retention_boundary_without_the_ledger(start_deployment):
    deployment = start_deployment("--retained-rounds", 1)
    deployment.create_task("german")
    deployment.finish_rounds("german", 2)
    deployment.run_admin("configure", "--task", "german", "--retained-rounds", 100)
    deployment.end_task("german")

    deployment.lose_ledger()
    deployment.restore_ledger()
    deployment.start_service()
    assert deployment.fetch_codes("german", "members", [1, 2, 3]) == ["result_expired", "ok", "ok"]


def test_a_recovery_from_an_older_backup_undoes_no_change_of_a_task(start_deployment):
    deployment = start_deployment()
    for task in "retired", "raised":
        deployment.create_task(task)
    deployment.run_admin("backup", deployment.backup)
    deployment.end_task("retired")
    deployment.change_task("reshape", "raised", "--min-member-count", 1500)
    deployment.create_task("later")
    deployment.change_task("reshape", "later", "--dimension", 16)
    deployment.change_task("retire", "default")

    deployment.recover_from_backups(deployment.backup)
    for task in "retired", "default":
        deployment.wait_until_ended(task)
        with pytest.raises(onesum.TaskRetiredError):
            deployment.submit_update(task)
    tasks = json.loads(deployment.run("task", "list", deployment.directory, "--json"))
    [raised] = [task for task in tasks if task["name"] == "raised"]
    assert raised["min_member_count"] == 1500
    assert deployment.submit_update("later", 16)[2].round_number == FIRST_RECOVERED_ROUND


def test_the_receipt_of_a_task_that_a_recovery_drops_gets_a_public_abort(start_deployment):
    deployment = start_deployment()
    deployment.run_admin("backup", deployment.backup)
    deployment.create_task("german", is_unrecorded=True)
    client, device, receipt = deployment.submit_update("german")
    idle_client = deployment.create_client().for_task("german")
    receipt_path = deployment.root / "receipt"
    receipt_path.write_bytes(bytes(receipt))

    deployment.recover_from_backups(deployment.backup)
    for checker in client, deployment.create_client():
        report = checker.check_round(1, receipt=receipt, device=device, timeout=TIMEOUT_SECONDS)
        assert report.abort_reason == "round_in_gap"
    with pytest.raises(onesum.TaskRetiredError):
        idle_client.submit(device, [2] * DIMENSION)
    check = ["check", 1, "--task", "german", "--receipt", receipt_path]
    check += ["--state-directory", deployment.root / "state"]
    assert "gap of a recovery" in deployment.run_client(*check, exit_code=3)
    deployment.create_task("german")
    assert "gap of a recovery" in deployment.run_client(*check, exit_code=3)
    assert deployment.submit_update("german")[2].round_number == FIRST_RECOVERED_ROUND


def test_the_temporary_file_of_a_task_command_is_neither_read_nor_deleted(start_deployment):
    deployment = start_deployment()
    deployment.create_task("german")
    path = deployment.directory / "authority/task-history/.tmp-onesum-0-0000000000-1.bin"
    path.touch()
    deployment.create_task("french")
    assert path.exists()
    deployment.run("recover", deployment.directory, "--force")
    deployment.wait_for_round(FIRST_RECOVERED_ROUND)


def test_a_device_that_holds_a_dropped_task_s_outcome_reports_it_as_lost(start_deployment):
    deployment = start_deployment()
    deployment.run_admin("backup", deployment.backup)
    deployment.create_task("german", is_unrecorded=True)
    client, device, receipt = deployment.submit_update("german")
    deployment.run_admin("close", 1, "--task", "german")
    client.check_round(1, receipt=receipt, device=device, timeout=TIMEOUT_SECONDS)
    receipt_path = deployment.root / "receipt"
    receipt_path.write_bytes(bytes(receipt))

    deployment.recover_from_backups(deployment.backup)
    options = [1, "--task", "german", "--receipt", receipt_path]
    result = ["result", *options, "--output", deployment.root / "bundle"]
    for command in ["check", *options], result:
        output = deployment.run_client(*command, "--device", device.path, exit_code=1)
        assert "has lost its certificate" in output
    assert "gap of a recovery" in deployment.run_client(*result, exit_code=3)


def test_a_repeated_change_writes_the_history_that_the_first_did_not(start_deployment):
    deployment = start_deployment()
    deployment.create_task("german")
    deployment.run_admin("backup", deployment.backup)
    deployment.change_task("retire", "german", is_unrecorded=True)
    output = deployment.run("task", "retire", deployment.directory, "german", exit_code=None)
    assert "already retired" in output

    deployment.recover_from_backups(deployment.backup)
    assert deployment.fetch_json("catalogue/german")["state"] != "active"


def add_delegate(deployment, name):
    """Returns the path and the public key of a delegate for the tasks whose names begin with `name`."""
    path = deployment.root / f"{name}.key"
    deployment.run(
        "task", "add-delegate", deployment.directory, "--key", path, "--name-prefix", name
    )
    delegates = json.loads(deployment.run("task", "list-delegates", deployment.directory, "--json"))
    return path, next(one["key"] for one in delegates if one["name_prefix"] == name)


def test_a_recovery_waits_for_each_delegate_and_keeps_its_changes(start_deployment):
    deployment = start_deployment()
    for task in "retired", "raised":
        deployment.create_task(task)
    keys = {name: add_delegate(deployment, name) for name in ["retired", "raised", "idle"]}
    deployment.run_admin("backup", deployment.backup)
    deployment.run_client("task", "retire", "retired", "--key", keys["retired"][0])
    client = onesum.Client(deployment.trust_path, deployment.urls, delegate_key=keys["raised"][0])
    client.reshape_task("raised", min_member_count=1500)

    deployment.restore_after_total_loss(deployment.backup)
    options = [f"--delegate-history={key}={path}.history" for path, key in list(keys.values())[:2]]
    output = deployment.run("recover", deployment.directory, options[0], exit_code=1)
    assert [key in output for _, key in keys.values()] == [False, True, True]
    wrong_option = f"--delegate-history={keys['idle'][1]}={deployment.backup}"
    output = deployment.run("recover", deployment.directory, *options, wrong_option, exit_code=1)
    assert "no history of the delegate" in output
    deployment.finish_recovery(deployment.backup, *options, "--without-delegate", keys["idle"][1])
    deployment.wait_until_ended("retired")
    tasks = json.loads(deployment.run("task", "list", deployment.directory, "--json"))
    [raised] = [task for task in tasks if task["name"] == "raised"]
    assert (raised["min_member_count"], raised["first_round"]) == (1500, 9)
    assert deployment.submit_update("raised")[2].round_number == FIRST_RECOVERED_ROUND


def list_task_states(deployment):
    tasks = json.loads(deployment.run("task", "list", deployment.directory, "--json"))
    return {task["name"]: task["state"] for task in tasks}


def create_schema_task(deployment, key_path, name, value_count):
    arrays = {"w": np.zeros(value_count, np.float32)}
    schema = onesum.Schema(arrays, clip=1, max_weight=1, noise_multiplier=0)
    client = onesum.Client(deployment.trust_path, deployment.urls, delegate_key=key_path)
    client.create_task(name, schema)


def has_schema(deployment, name):
    return deployment.create_client().for_task(name).fetch_schema() is not None


def test_a_recovery_ignores_a_delegate_s_change_on_a_recovered_copy(start_deployment):
    deployment = start_deployment()
    deployment.create_task("a.old")
    path, key = add_delegate(deployment, "a.")
    options = ["--dimension", DIMENSION, "--no-models", "--key", path]
    deployment.run_admin("backup", deployment.backup)
    # The copy's change comes last, so it must not delete the record of these either.
    deployment.run_client("task", "create", "a.new", *options)
    deployment.run_client("task", "retire", "a.old", "--key", path)
    deployment.stop_nodes()
    with Deployment(source=deployment, port_offset=40) as copy:
        copy.start_nodes("enclave")
        copy.run_admin("format")
        copy.run_admin("restore", deployment.backup)
        copy.run("recover", copy.directory, "--without-delegate", key)
        copy.run_admin("restore", deployment.backup)
        copy.start_service()
        copy.run_client("task", "create", "a.copy", *options)

    deployment.restore_after_total_loss(deployment.backup)
    deployment.finish_recovery(deployment.backup, f"--delegate-history={key}={path}.history")
    assert set(list_task_states(deployment)) == {"default", "a.old", "a.new"}
    deployment.wait_until_ended("a.old")


def test_a_recovery_keeps_the_changes_of_a_removed_delegate(start_deployment):
    deployment = start_deployment()
    deployment.create_task("a.old")
    deployment.run_admin("backup", deployment.backup)
    path, key = add_delegate(deployment, "a.")
    create_schema_task(deployment, path, "a.new", 10)
    deployment.run_client("task", "retire", "a.old", "--key", path)
    deployment.stop_nodes("aggregator")
    deployment.run("task", "remove-delegate", deployment.directory, key)

    deployment.recover_from_backups(deployment.backup)
    assert list_task_states(deployment)["a.old"] != "active"
    assert has_schema(deployment, "a.new")


def test_a_recovery_asks_for_a_delegate_s_history_if_only_a_stale_replica_survives(
    start_deployment,
):
    deployment = start_deployment()
    deployment.create_task("a.old")
    path, key = add_delegate(deployment, "a.")
    deployment.run_admin("backup", deployment.backup)
    deployment.stop_nodes("enclave-3")
    deployment.run_client("task", "retire", "a.old", "--key", path)
    deployment.stop_nodes()
    deployment.erase_data("enclave-0", "enclave-1", "enclave-2")
    deployment.start_nodes("enclave")
    deployment.lose_storage()
    deployment.run_admin("restore", deployment.backup)

    assert key in deployment.run("recover", deployment.directory, exit_code=1)
    deployment.finish_recovery(deployment.backup, f"--delegate-history={key}={path}.history")
    assert list_task_states(deployment)["a.old"] != "active"


def test_a_recovery_keeps_the_schema_of_a_task_from_before_an_earlier_recovery(start_deployment):
    deployment = start_deployment()
    delegates = [add_delegate(deployment, name) for name in ["a.", "b."]]
    deployment.run_admin("backup", deployment.backup)
    create_schema_task(deployment, delegates[0][0], "a.new", 10)
    # Enough replicas have kept their state, so this recovery needs no history.
    deployment.halt_and_recover()
    deployment.wait_for_round(FIRST_RECOVERED_ROUND)
    create_schema_task(deployment, delegates[1][0], "b.new", 11)

    deployment.restore_after_total_loss(deployment.backup)
    options = [f"--delegate-history={key}={path}.history" for path, key in delegates]
    deployment.finish_recovery(deployment.backup, *options)
    assert has_schema(deployment, "b.new")
    assert has_schema(deployment, "a.new")


def test_a_recovery_takes_a_reshaped_task_s_first_spec_from_any_delegate(start_deployment):
    deployment = start_deployment()
    (path, key), (other_path, other_key) = [add_delegate(deployment, name) for name in ["a.", "b."]]
    deployment.run_admin("backup", deployment.backup)
    options = ["--dimension", DIMENSION, "--no-models"]
    output = deployment.run_client("task", "create", "a.new", *options, "--key", path, "--json")
    deployment.task_ids["a.new"] = json.loads(output)["task_id"]
    deployment.run_client("task", "reshape", "a.new", "--dimension", 16, "--key", path)
    deployment.finish_rounds("a.new", 9)
    _, device, receipt = deployment.submit_update("a.new", 16)
    deployment.run_client("task", "create", "b.new", *options, "--key", other_path)

    deployment.restore_after_total_loss(deployment.backup)
    history_option = f"--delegate-history={other_key}={other_path}.history"
    deployment.finish_recovery(deployment.backup, history_option, "--without-delegate", key)
    assert deployment.submit_update("a.new", 16)[2].round_number == FIRST_RECOVERED_ROUND
    client = deployment.create_client().for_task("a.new")
    report = client.check_round(10, receipt=receipt, device=device, timeout=TIMEOUT_SECONDS)
    assert report.abort_reason == "round_in_gap"


def test_a_recovery_keeps_a_change_from_python_with_the_authority_s_key(start_deployment):
    deployment = start_deployment()
    deployment.create_task("german")
    deployment.run_admin("backup", deployment.backup)
    deployment.create_client().retire_task("german")

    deployment.recover_from_backups(deployment.backup)
    assert deployment.fetch_json("catalogue/german")["state"] != "active"


def test_a_change_succeeds_with_a_warning_if_its_history_cannot_be_written(start_deployment):
    deployment = start_deployment()
    deployment.create_task("german")
    path, _ = add_delegate(deployment, "german")
    path.with_suffix(".key.history").touch()
    output = deployment.run_client("task", "reshape", "german", "--dimension", 16, "--key", path)
    assert "onesum backup" in output
    client = onesum.Client(deployment.trust_path, deployment.urls, delegate_key=path)
    with pytest.warns(RuntimeWarning, match="onesum backup"):
        assert client.retire_task("german").state != "active"


def test_a_copy_of_the_authority_s_key_changes_a_task_only_with_the_directory(start_deployment):
    deployment = start_deployment()
    deployment.create_task("german")
    deployment.run_admin("backup", deployment.backup)
    authority = deployment.directory / "authority"
    for destination in deployment.root, authority / "copy.key":
        path = shutil.copy(authority / "delegate.key", destination)
        output = deployment.run_client("task", "retire", "german", "--key", path, exit_code=1)
        assert "add-delegate" in output
        client = onesum.Client(deployment.trust_path, deployment.urls, delegate_key=path)
        with pytest.raises(onesum.FileError, match="add-delegate"):
            client.retire_task("german")
    assert list_task_states(deployment)["german"] == "active"

    deployment.run("task", "retire", deployment.directory, "german", "--key", path)
    deployment.recover_from_backups(deployment.backup)
    assert list_task_states(deployment)["german"] != "active"


def test_a_recovery_asks_for_the_history_of_a_key_that_replaced_the_authority_s(start_deployment):
    deployment = start_deployment()
    deployment.create_task("german")
    path, key = add_delegate(deployment, "german")
    shutil.copy(path, deployment.directory / "authority/delegate.key")
    deployment.run_admin("backup", deployment.backup)
    deployment.run_client("task", "retire", "german", "--key", path)

    deployment.restore_after_total_loss(deployment.backup)
    assert key in deployment.run("recover", deployment.directory, exit_code=1)


def test_a_change_is_refused_if_a_recovery_would_rely_on_an_unwritable_history(start_deployment):
    deployment = start_deployment()
    deployment.create_task("german")
    path, _ = add_delegate(deployment, "german")
    deployment.run_client("task", "reshape", "german", "--dimension", 16, "--key", path)
    # Not even root can create a file in this directory.
    [directory] = path.with_suffix(".key.history").iterdir()
    shutil.rmtree(directory)
    directory.symlink_to("/proc/self")
    authority_path = deployment.directory / "authority/delegate.key"
    authority_path.with_suffix(".key.history").touch()

    for key_path in path, authority_path:
        output = deployment.run_client("task", "retire", "german", "--key", key_path, exit_code=1)
        assert "cannot record a change" in output
        client = onesum.Client(deployment.trust_path, deployment.urls, delegate_key=key_path)
        with pytest.raises(onesum.FileError, match="cannot record a change"):
            client.retire_task("german")
    assert list_task_states(deployment)["german"] == "active"


@pytest.mark.known_issue(
    "If the ledger and three of four replicas are lost, an aggregator that starts after `recover` knows of the revocations and settings since the backup only once the surviving replica answers it. Until then a revoked device can upload, and such a setting can be lost.",
    "Keep the aggregators stopped until the `restore` after the recovery has succeeded. Repeat each `revoke` and `configure` since the backup.",
)
def test_an_aggregator_refuses_a_device_whose_revocation_only_a_silent_survivor_has(
    start_deployment, has_trigger
):
    deployment = start_deployment()
    deployment.run_admin("backup", deployment.backup)
    [device] = deployment.enroll_devices(1)
    # Each of the other replicas then has the mark of the revocation.
    deployment.stop_nodes("enclave-0")
    deployment.run_admin("revoke", device.id)
    deployment.stop_nodes()
    deployment.erase_data("enclave-0", "enclave-1", *["enclave-2"] * has_trigger)
    deployment.start_nodes("enclave")
    deployment.lose_storage()
    deployment.run_admin("restore", deployment.backup)
    deployment.run("recover", deployment.directory)

    deployment.stop_nodes("enclave-3")
    deployment.start_nodes("aggregator")
    if not has_trigger:
        deployment.wait_until_unready("onesum restore")
        return
    deployment.wait_until_ready()
    deployment.create_client().submit(device, [1] * DIMENSION)
    raise PromiseViolation("the revoked device has a receipt")


def recover_raised_setting(deployment, task, setting, recovery_count):
    """Returns the task's `setting`, whose raise to 100 only two surviving replicas have marked."""
    deployment.create_task("german")
    deployment.run_admin("backup", deployment.backup)
    deployment.stop_nodes("enclave-0")
    deployment.run_admin("configure", "--task", task, "--" + setting.replace("_", "-"), 100)
    deployment.stop_nodes()
    deployment.erase_data("enclave-0", "enclave-1")
    deployment.start_nodes("enclave")
    deployment.lose_storage()
    deployment.run_admin("restore", deployment.backup)
    for _ in range(recovery_count):
        deployment.run("recover", deployment.directory, "--force")
    deployment.restore_ledger(deployment.backup)
    deployment.start_service()
    return deployment.fetch_json(f"catalogue/{task}")["round_settings"][setting]


def test_a_repeated_recovery_keeps_the_first_task_s_marked_retention(start_deployment):
    deployment = start_deployment("--retained-rounds", 3)
    assert recover_raised_setting(deployment, "default", "retained_rounds", 2) == 100


def test_a_repeated_recovery_keeps_a_created_task_s_marked_retention(start_deployment):
    deployment = start_deployment("--retained-rounds", 3)
    assert recover_raised_setting(deployment, "german", "retained_rounds", 2) == 100
    assert deployment.fetch_json("catalogue/default")["round_settings"]["retained_rounds"] == 3


@pytest.mark.known_issue(
    "If the ledger has lost a `configure`, a second `recover` before the next `restore` can forget it, although surviving replicas have recorded it. Only a raise of a task's `retained_rounds` is kept.",
    "Repeat each `configure` since the backup before you start the aggregators.",
)
def test_a_repeated_recovery_keeps_a_marked_round_duration(start_deployment, has_trigger):
    if (
        recover_raised_setting(start_deployment(), "german", "round_seconds", 1 + has_trigger)
        != 100
    ):
        raise PromiseViolation("round_seconds has its earlier value")
