//! Deployments of release 0.2.0.

use std::fs;
use std::process::Command;

use onesum_client::PreparedUpload;
use onesum_cluster::PortReservation;
use onesum_protocol::api::ErrorCode;
use onesum_protocol::testing::{Fault, prepare_faulty_submission};
use onesum_protocol::{ModelDigest, generate_secret};

use super::*;
use crate::harness::{CONFIG_ARGUMENT, FLOOR, empty_directory, find_activate_command};
use crate::phones::Cohort;
use crate::support::get_mode;

/// Rounds 1 and 2 are published, and round 3 is open with its model and without receipts.
const FINISHED_LOCAL: [&str; 2] = ["v2/local", "v2/local-finished"];

#[tokio::test(flavor = "multi_thread")]
async fn deployment_on_sqlite_continues_after_its_abandoned_round() {
    let workspace = extract_deployment(&["v2/local"], "task");
    workspace.expect_failure("up task", 1, "onesum migrate");
    expect_refusal(&workspace, "", 1, "round 2 has 1000 receipts");
    save_device_trust(&workspace);
    let old_trust = workspace.read_trust();
    migrate_one_host(&workspace, Rounds::Abandoned);
    let trust = workspace.read_trust();
    assert_eq!((trust.has_models, trust.task), (Some(true), old_trust.task));
    check_migrated_deployment(workspace, LOCAL_ROUND_1_SUM).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn deployment_on_a_separate_host_continues_after_its_abandoned_round() {
    let workspace = extract_deployment(&["v2/cluster"], "task");
    save_device_trust(&workspace);
    separate_ceremony(&workspace);
    migrate_separate_host(&workspace, Rounds::Abandoned);
    check_migrated_deployment(workspace, CLUSTER_ROUND_1_SUM).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn aggregator_at_an_unknown_address_is_detected_through_the_ledger() {
    let workspace = extract_deployment(&["v2/cluster"], "task");
    workspace.expect_success(ABANDON_COMMAND);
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
async fn released_round_is_refused_or_abandoned() {
    let workspace = extract_deployment(&["v2/local"], "task-released");
    expect_refusal(&workspace, "", 1, "round 2 is the first without an outcome");
    workspace.expect_success(ABANDON_COMMAND);
    assert_abandoned(&start_service(workspace).await, 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn open_round_without_receipts_keeps_its_number_and_its_model() {
    let workspace = extract_deployment(&FINISHED_LOCAL, "task");
    workspace.expect_success("migrate task");
    let service = start_service(workspace).await;
    assert_result(&service, 2, ROUND_2_SUM).await;
    let cohort = fill_round_with_model(&service, 3).await;
    service.publish_round(&cohort).await;
    service.run_client_command("audit --from 1 --to 3");
}

#[tokio::test(flavor = "multi_thread")]
async fn deployment_that_was_migrated_before_keeps_all_three_versions() {
    let workspace = extract_deployment(&["v2/migrated"], "task");
    workspace.expect_success(ABANDON_COMMAND);
    assert_eq!(workspace.read_trust().has_models, Some(false));
    let service = start_service(workspace).await;
    assert_result(&service, 2, ROUND_2_SUM).await;
    assert_abandoned(&service, 4);
    service
        .publish_round(&service.fill_round(GAP_END, FLOOR).await)
        .await;
    service.run_client_command(&format!("audit --from 1 --to {GAP_END}"));
}

/// That release counted no revoke commands, in the ledger or in a backup.
#[tokio::test(flavor = "multi_thread")]
async fn restore_needs_the_revocations_from_before_the_migration() {
    for is_backup_complete in [true, false] {
        let workspace = extract_deployment(&["v2/local"], "task");
        let ledger_directory = workspace.resolve("task/storage/ledger");
        if !is_backup_complete {
            let key = format!("revoked/{}", "ab".repeat(16));
            edit_ledger(
                &workspace,
                &format!("INSERT INTO records VALUES ('{key}', 1, x'')"),
            );
        }
        workspace.expect_success(ABANDON_COMMAND);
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
        workspace.expect_success(&format!("{ABANDON_COMMAND} {options}"));
        assert_eq!(workspace.read_trust().has_models, Some(expected));
    }
    let workspace = extract_deployment(&["v2/local"], "task-unused");
    expect_refusal(&workspace, "", 1, "pass --models or --no-models");
}

#[tokio::test(flavor = "multi_thread")]
async fn models_cannot_be_turned_off_while_an_unclosed_round_has_one() {
    let workspace = extract_deployment(&FINISHED_LOCAL, "task");
    expect_refusal(&workspace, "--no-models", 1, "up to round 3");
    workspace.expect_success("migrate task");
    expect_refusal(&workspace, "--no-models", 1, "up to round 3");
    let is_successful = |command: &str| {
        workspace
            .build_command(command)
            .output()
            .unwrap()
            .status
            .success()
    };
    let supervisor = spawn_command(&workspace, "up task");
    wait_until("the round is closed", || {
        is_successful(&format!("close 3 {CONFIG_ARGUMENT}"))
    });
    drop(supervisor);
    wait_until("the nodes have exited", || {
        is_successful("migrate task --no-models")
    });
    let service = start_service(workspace).await;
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
        let output = extract_deployment(&[fixture], "task").expect_success(ABANDON_COMMAND);
        let has_instruction = output.contains("onesum init NEW_DIR --from DIR --schema");
        assert_eq!(has_instruction, has_schema, "{output}");
    }
}

#[test]
fn migration_makes_the_trust_file_private() {
    let workspace = extract_deployment(&["v2/local"], "task");
    workspace.expect_success(ABANDON_COMMAND);
    assert_eq!(get_mode(&workspace.resolve("task/trust.toml")), 0o600);
}

#[test]
fn migration_resumes_after_a_crash_and_is_then_a_no_op() {
    let name = "enclave-2/onesum-enclave";
    let workspace = extract_deployment(&["v2/local"], "task");
    // A directory at a file's path stops the command at that file.
    let path = workspace.resolve("task").join(name);
    fs::create_dir(&path).unwrap();
    workspace.expect_failure(ABANDON_COMMAND, 1, name);
    fs::remove_dir(&path).unwrap();
    workspace.expect_failure("up task", 1, "onesum migrate");

    workspace.expect_success(ABANDON_COMMAND);
    assert!(path.is_file());
    let migrated = hash_files(&workspace);
    assert!(
        workspace
            .expect_success(ABANDON_COMMAND)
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
    for arguments in [ABANDON_COMMAND, "init new-task"] {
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

/// Gives 1,000 new devices a receipt in round `number`, whose model is `models/3`.
async fn fill_round_with_model(service: &Service, number: u64) -> Cohort {
    let model = fs::read(service.workspace.resolve("models/3")).unwrap();
    let round = service.wait_for_round(number).await.round;
    let mut cohort = Cohort::new(round.with_model(ModelDigest::hash_model(&model)));
    let phones = service.prepare_phones(&cohort.round, FLOOR);
    cohort.upload_all(&service.build_client(), &phones).await;
    cohort
}

/// Round 2 had 1,000 receipts.
async fn check_migrated_deployment(workspace: Workspace, round_1_sum: Sum) {
    let service = start_service(workspace).await;
    let workspace = &service.workspace;
    workspace
        .expect_success("verify bundle --trust task/trust.toml --receipt receipts/1-0.receipt");
    assert_result(&service, 1, round_1_sum).await;
    assert_abandoned(&service, 2);
    assign_model(&service, "models/3", GAP_END);
    let cohort = fill_round_with_model(&service, GAP_END).await;
    assert_revocation(&service, "--model models/3");
    let command = format_submit_command(&service, "0", "2-0");
    workspace.expect_failure(
        &format!("{command} --model models/3"),
        1,
        "already submitted to round 2",
    );
    run_device_command(
        &service,
        "submit updates/3-0.npy --device devices/0.json --receipt new.receipt --model models/3",
    );

    // This task has no norm bound, so under release 0.2.0 such uploads could wrap a coordinate.
    for device in service.enroll_devices(40) {
        let submission = prepare_faulty_submission(
            &cohort.round,
            &device,
            &[i32::MAX; 4],
            &generate_secret(),
            Fault::OversizedNorm,
        );
        let upload = PreparedUpload::from_submission(&cohort.round, submission.unwrap());
        let error = service.build_client().upload(&upload).await.unwrap_err();
        assert_eq!(error.code(), Some(ErrorCode::InvalidUpload));
    }

    service.run_operator_command(&format!("close {GAP_END}"));
    run_device_command(
        &service,
        &format!("result {GAP_END} --wait --output result --receipt new.receipt"),
    );
    let expected: Sum = std::array::from_fn(|index| cohort.sum[index] + UNUSED_UPDATE[index]);
    assert_eq!(read_sum(workspace, "result"), expected);
    run_device_command(&service, &format!("audit --from 1 --to {GAP_END}"));
    let output = service.run_operator_command("backup backup");
    assert!(
        output.contains(&format!("last round: {GAP_END}\n")),
        "{output}"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn first_backup_after_the_migration_refuses_a_ledger_that_lost_a_revocation() {
    let workspace = extract_deployment(&["v2/local"], "task");
    assert_eq!(
        edit_ledger(&workspace, "DELETE FROM records WHERE key LIKE 'revoked/%'"),
        1
    );
    workspace.expect_success(ABANDON_COMMAND);
    let service = start_service(workspace).await;
    service.expect_operator_failure("backup backup", "revo");
}

/// The replicas of that release know of no receipt, but the stores' watermarks show them.
#[test]
fn ledger_that_has_lost_the_receipts_of_the_open_round_is_refused() {
    let workspace = extract_deployment(&["v2/local"], "task");
    assert!(
        edit_ledger(
            &workspace,
            "DELETE FROM records WHERE key LIKE 'rounds/2/%'"
        ) > 1
    );
    expect_refusal(&workspace, "", 1, "do not confirm that round 2");
}
