//! Deployments of release 0.2.0.

use std::fs;
use std::process::Command;

use onesum_cluster::PortReservation;

use super::*;
use crate::harness::{CONFIG_ARGUMENT, empty_directory, find_activate_command};
use crate::support::get_mode;

#[tokio::test(flavor = "multi_thread")]
async fn open_round_on_sqlite_goes_on_and_is_published() {
    let workspace = extract_deployment(&["v2/local"], "task");
    workspace.expect_failure("up task", 1, "onesum migrate");
    let old_trust = workspace.read_trust();
    migrate_one_host(&workspace);
    let trust = workspace.read_trust();
    assert_eq!((trust.has_models, trust.task), (Some(true), old_trust.task));
    check_migrated_deployment(workspace, LOCAL_ROUND_1_SUM).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn open_round_on_a_separate_host_goes_on_and_is_published() {
    let workspace = extract_deployment(&["v2/cluster"], "task");
    separate_ceremony(&workspace);
    migrate_separate_host(&workspace);
    check_migrated_deployment(workspace, CLUSTER_ROUND_1_SUM).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn aggregator_at_an_unknown_address_is_detected_through_the_ledger() {
    let workspace = extract_deployment(&["v2/cluster"], "task");
    workspace.expect_success("migrate task");
    separate_ceremony(&workspace);
    let path = "ceremony/authority/deployment.toml";
    let closed_ports = PortReservation::acquire().unwrap();
    let mut text = workspace.read_text(path);
    // The aggregators and the enclaves have the first seven ports.
    for offset in 0..7 {
        let [open, closed] = [workspace.get_base_port(), closed_ports.get_base_port()]
            .map(|base_port| format!("port = {}\n", base_port + offset));
        text = text.replace(&open, &closed);
    }
    workspace.write_file(path, text);
    let service = start_service(workspace).await;
    // A paused aggregator writes nothing, so a loaded machine may need another attempt.
    onesum_testing::wait_until("migrate sees the aggregators", || {
        let output = service
            .workspace
            .build_command("migrate ceremony")
            .output()
            .unwrap();
        let stderr = String::from_utf8(output.stderr).unwrap();
        assert!(
            output.status.success() || stderr.contains("is writing to the ledger"),
            "{stderr}"
        );
        !output.status.success()
    });
}

#[tokio::test(flavor = "multi_thread")]
async fn released_round_is_published() {
    let workspace = extract_deployment(&["v2/local"], "task-released");
    workspace.expect_success("migrate task");
    assert_result(&start_service(workspace).await, 2, ROUND_2_SUM).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn deployment_that_was_migrated_before_keeps_both_versions() {
    let workspace = extract_deployment(&["v2/migrated"], "task");
    workspace.expect_success("migrate task");
    assert_eq!(workspace.read_trust().has_models, Some(false));
    let service = start_service(workspace).await;
    assert_result(&service, 2, ROUND_2_SUM).await;
    service.fill_round(4, 997).await;
    service.run_operator_command("close 4");
    service.run_client_command("result 4 --wait --output result-4 --receipt receipts/4-0.receipt");
    assert!(service.workspace.resolve("result-4/sum.npy").exists());
    service.run_client_command("audit --from 1 --to 4");
}

/// That release counted no revoke commands, in the ledger or in a backup.
#[tokio::test(flavor = "multi_thread")]
async fn restore_needs_the_revocations_from_before_the_migration() {
    for is_backup_complete in [true, false] {
        let workspace = extract_deployment(&["v2/local"], "task");
        let ledger_directory = workspace.resolve("task/storage/ledger");
        if !is_backup_complete {
            let ledger = rusqlite::Connection::open(ledger_directory.join("ledger.sqlite"));
            let key = format!("revoked/{}", "ab".repeat(16));
            (ledger
                .unwrap()
                .execute("INSERT INTO records VALUES (?, 1, x'')", [key]))
            .unwrap();
        }
        workspace.expect_success("migrate task");
        let mut service = start_service(workspace).await;
        service.kill_nodes(&AGGREGATORS);
        empty_directory(&ledger_directory);

        let output = service.run_operator_command("restore");
        let activation = find_activate_command(&output);
        service.expect_operator_failure(&activation, "--accept-lost-revocations");
        service.run_operator_command("restore backup");
        if is_backup_complete {
            service.run_operator_command(&activation);
        } else {
            service.expect_operator_failure(&activation, "--accept-lost-revocations");
            service.activate_ledger(&output, "--accept-lost-revocations");
        }
        service.start_nodes().await;
        let expected = service.workspace.read_text("revoked-id.txt");
        assert_eq!(service.run_operator_command("revoke --list"), expected);
    }
}

#[test]
fn version_1_round_that_the_old_migration_left_open_is_refused() {
    let workspace = extract_deployment(&["v2/migrated"], "task-unstarted");
    expect_refusal(&workspace, "", 1, "no outcome of round 2");
}

#[test]
fn has_models_is_inferred_or_required_and_can_be_changed() {
    let workspace = extract_deployment(&["v2/schema"], "task");
    for (options, expected) in [("", false), ("--models", true), ("", true)] {
        workspace.expect_success(&format!("migrate task {options}"));
        assert_eq!(workspace.read_trust().has_models, Some(expected));
    }
    let workspace = extract_deployment(&["v2/local"], "task-unused");
    expect_refusal(&workspace, "", 1, "pass --models or --no-models");
}

#[tokio::test(flavor = "multi_thread")]
async fn models_cannot_be_turned_off_while_an_unclosed_round_has_one() {
    let workspace = extract_deployment(&["v2/local"], "task");
    expect_refusal(&workspace, "--no-models", 1, "up to round 3");
    workspace.expect_success("migrate task");
    for round in [2, 3] {
        expect_refusal(&workspace, "--no-models", 1, "up to round 3");
        let _replicas = ENCLAVES.map(|name| {
            spawn_command(
                &workspace,
                &format!("enclave --config task/{name}/config.toml"),
            )
        });
        wait_until("the round is closed", || {
            let mut command = workspace.build_command(&format!("close {round} {CONFIG_ARGUMENT}"));
            command.output().unwrap().status.success()
        });
    }
    workspace.expect_success("migrate task --no-models");
    let service = start_service(workspace).await;
    assert_result(&service, 2, ROUND_2_SUM).await;
    service.fill_round(4, 1).await;
}

#[test]
fn successor_of_an_unmigrated_task_must_state_whether_it_has_models() {
    let workspace = extract_deployment(&["v2/local"], "task");
    workspace.expect_failure("init next --from task", 1, "pass --models or --no-models");
    workspace.expect_success("init next --from task --models");
    assert!((workspace.read_text("next/trust.toml")).contains("has_models = true"));
}

#[test]
fn a_task_with_a_version_1_schema_is_told_to_move_to_a_new_task() {
    for (fixture, has_schema) in [("v2/schema", true), ("v2/local", false)] {
        let output = extract_deployment(&[fixture], "task").expect_success("migrate task");
        let has_instruction = output.contains("onesum init NEW_DIR --from DIR --schema");
        assert_eq!(has_instruction, has_schema, "{output}");
    }
}

/// The parser of release 0.2.0 refuses `has_models`.
#[test]
fn enclave_binary_can_be_staged_but_not_activated_before_the_migration() {
    let workspace = extract_deployment(&["v2/local"], "task");
    workspace.expect_success("upgrade-enclave task");
    workspace.expect_failure("upgrade-enclave task --activate", 1, "onesum migrate");
    let staged_text = workspace.read_text("task/trust.toml");
    assert!(!staged_text.contains("has_models"), "{staged_text}");

    workspace.expect_success("migrate task");
    assert_eq!(get_mode(&workspace.resolve("task/trust.toml")), 0o600);
}

#[test]
fn migration_resumes_after_a_crash_and_is_then_a_no_op() {
    let name = "enclave-2/onesum-enclave";
    let workspace = extract_deployment(&["v2/local"], "task");
    // A directory at a file's path stops the command at that file.
    let path = workspace.resolve("task").join(name);
    fs::create_dir(&path).unwrap();
    workspace.expect_failure("migrate task", 1, name);
    fs::remove_dir(&path).unwrap();
    workspace.expect_failure("up task", 1, "onesum migrate");

    workspace.expect_success("migrate task");
    assert!(path.is_file());
    let migrated = hash_files(&workspace);
    assert!(
        workspace
            .expect_success("migrate task")
            .contains("up to date")
    );
    assert_eq!(hash_files(&workspace), migrated);
}

#[test]
fn enclave_binary_of_another_release_is_refused_before_any_write() {
    let workspace = extract_deployment(&["v2/local"], "task");
    let expected = hash_files(&workspace);
    // A descriptor of the copy in this process could leak into another test's child, and make it busy.
    let mut copy = Command::new("cp");
    assert!(
        copy.arg(get_program())
            .arg(workspace.resolve(""))
            .status()
            .unwrap()
            .success()
    );
    // No earlier release names itself in its binary.
    workspace.write_file("onesum-enclave", "an enclave of release 0.2.0");
    for arguments in ["migrate task", "upgrade-enclave task", "init new-task"] {
        let mut command = Command::new(workspace.resolve("onesum"));
        command
            .args(arguments.split(' '))
            .current_dir(workspace.resolve(""));
        let output = command.output().unwrap();
        let stderr = String::from_utf8(output.stderr).unwrap();
        assert!(
            stderr.contains("is of release 0.2.0 or earlier"),
            "{stderr}"
        );
        assert!(!output.status.success());
    }
    assert_eq!(hash_files(&workspace), expected);
    assert!(!workspace.resolve("new-task").exists());
}

/// Round 2 has 1,000 receipts, and rounds 2 and 3 have models.
async fn check_migrated_deployment(workspace: Workspace, round_1_sum: Sum) {
    let service = start_service(workspace).await;
    let workspace = &service.workspace;
    workspace
        .expect_success("verify bundle --trust task/trust.toml --receipt receipts/1-0.receipt");
    assert_result(&service, 1, round_1_sum).await;
    assert_revocation(&service, "--model models/2");
    let format_submit = |device, update, round| {
        let command = format_submit_command(&service, device, update);
        format!("{command} --model models/{round} --round {round}")
    };
    workspace.expect_success(&format_submit("unused", "3-0", 2));
    service.run_operator_command("close 2");
    let expected: Sum = std::array::from_fn(|index| ROUND_2_SUM[index] + UNUSED_UPDATE[index]);
    assert_result(&service, 2, expected).await;

    workspace.expect_failure(&format_submit("0", "2-0", 3), 1, "already saved in round 2");
    workspace.expect_success(&format_submit("0", "3-0", 3));
    service.run_client_command("audit --from 1 --to 2");
    let output = service.run_operator_command("backup backup");
    assert!(output.contains("last round: 2\n"), "{output}");
}

#[tokio::test(flavor = "multi_thread")]
async fn first_backup_after_the_migration_refuses_a_ledger_that_lost_a_revocation() {
    let workspace = extract_deployment(&["v2/local"], "task");
    let ledger = rusqlite::Connection::open(workspace.resolve("task/storage/ledger/ledger.sqlite"));
    let deletion = (ledger.unwrap()).execute("DELETE FROM records WHERE key LIKE 'revoked/%'", []);
    assert_eq!(deletion.unwrap(), 1);
    workspace.expect_success("migrate task");
    let service = start_replicas(workspace).await;
    service.expect_operator_failure("backup backup", "revo");
}

/// Returns the open round after the migration of a ledger that has lost the members of round 2.
async fn start_on_restored_ledger(is_old_key_retired: bool) -> u64 {
    let workspace = extract_deployment(&["v2/local"], "task");
    let ledger = rusqlite::Connection::open(workspace.resolve("task/storage/ledger/ledger.sqlite"));
    let deletion = (ledger.unwrap()).execute("DELETE FROM records WHERE key LIKE 'rounds/2/%'", []);
    assert!(deletion.unwrap() > 1);
    workspace.expect_success("migrate task");
    workspace.expect_success("rotate-receipt-key task");
    workspace.expect_success("rotate-receipt-key task --activate");
    if is_old_key_retired {
        let mut trust = workspace.read_trust();
        trust.receipt_keys.remove(0);
        workspace.write_file("task/trust.toml", trust.to_toml());
    }
    let service = start_service(workspace).await;
    let open_round = service.build_client().fetch_open_round().await;
    open_round.unwrap().round.number().0
}

#[tokio::test(flavor = "multi_thread")]
async fn retired_receipt_key_hides_no_restore_from_before_the_migration() {
    assert_eq!(start_on_restored_ledger(false).await, 3);
    assert_eq!(start_on_restored_ledger(true).await, 3);
}
