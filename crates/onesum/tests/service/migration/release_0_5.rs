//! Deployments of release 0.5.0, which keep their open rounds.

use std::process::Command;

use onesum_cluster::{Enroller, MigrationWrite};
use onesum_log::RecoveryBase;
use onesum_protocol::{Document, EpochChain, Receipt, RoundNumber, Trust};
use onesum_quorum::LinkRequest;
use onesum_testing::find_program;

use super::crashes::crash_after_each_write;
use super::fixture::Fixture;
use super::release_0_3::{assert_commands_are_refused, read_ledger_records};
use super::*;
use crate::harness::{CONFIG_ARGUMENT, FLOOR, empty_directory, find_activate_command};
use crate::phones::{Cohort, prepare_phones};

/// The receipts of the first task's open round.
const OLD_MEMBER_COUNT: i64 = 20;

fn extract_release(name: &str) -> Fixture {
    let workspace = Workspace::new();
    extract_fixture(&format!("v7/{name}"), &workspace.resolve(""));
    Fixture::open(workspace)
}

fn migrate_after_crashes(fixture: &Fixture) {
    let workspace = &fixture.workspace;
    let _nodes = start_storage_nodes(workspace, "task");
    let writes = crash_after_each_write(&workspace.resolve("task"), &[], Rounds::Finished, || ());
    assert!(writes.contains(&MigrationWrite::Roster) && writes.contains(&MigrationWrite::Ledger));
    let output = workspace.expect_success("migrate task");
    assert!(output.contains("up to date"), "{output}");
}

/// Fills `open_round` of the first task, which must publish the exact sum of both releases' uploads.
async fn check_open_round(fixture: &Fixture, open_round: u64) {
    let workspace = &fixture.workspace;
    fixture.wait_for_hosts();
    fixture.run_operator_command("confirm");
    let client = workspace.build_client(vec![fixture.get_url().parse().unwrap()]);
    let round = client.fetch_open_round().await.unwrap().round;
    assert_eq!(round.number(), RoundNumber(open_round));
    let enroller = Enroller::open(&workspace.resolve("task")).unwrap();
    let devices =
        Vec::from_iter((OLD_MEMBER_COUNT as usize..FLOOR).map(|_| enroller.enroll_device()));
    let (phones, mut cohort) = (prepare_phones(&round, &devices), Cohort::new(round));
    cohort.upload_all(&client, &phones).await;
    for index in 0..OLD_MEMBER_COUNT {
        let update = [3, -index, i64::from(i32::MAX) - index, i32::MIN.into()];
        (cohort.sum.iter_mut().zip(update)).for_each(|(total, value)| *total += value);
    }
    fixture.run_operator_command(&format!("close {open_round}"));
    fixture.run_client_command(&format!(
        "result {open_round} --wait --output result --receipt receipts/{open_round}-0.receipt --device devices/0.json"
    ));
    assert_eq!(read_sum(workspace, "result"), cohort.sum);
}

fn check_first_result(fixture: &Fixture) {
    fixture.run_client_command("result 1 --output first --receipt receipts/1-0.receipt");
    let workspace = &fixture.workspace;
    assert_eq!(read_sum(workspace, "first"), read_sum(workspace, "bundle"));
}

fn check_stored_data(fixture: &Fixture) {
    check_first_result(fixture);
    let revoked_ids = fixture.workspace.read_text("revoked-id.txt");
    assert_eq!(fixture.run_operator_command("revoke --list"), revoked_ids);
    fixture.run_client_command("audit --from 1 --to 1 --task ended");

    fixture.run_client_command(
        "submit updates/4-0.npy --task second --device devices/unused.json --receipt new.receipt",
    );
    let [_, round] = find_receipt_rounds(fixture);
    fixture.run_operator_command(&format!("close {round} --task second"));
    let command = format!(
        "result {round} --wait --task second --output second --receipt receipts/second-0.receipt --trust device-trust.toml --url {}",
        fixture.get_url()
    );
    let output = fixture.workspace.build_command(&command).output().unwrap();
    let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    assert!(
        output.status.code() == Some(3) && text.contains("4 members"),
        "{text}"
    );

    fixture.run_operator_command("repair");
    fixture
        .workspace
        .expect_success("upgrade-enclave task --retire");
}

/// Returns the rounds of the old and the new receipt of the task `second`, which must be the same.
fn find_receipt_rounds(fixture: &Fixture) -> [RoundNumber; 2] {
    let rounds = ["receipts/second-0.receipt", "new.receipt"].map(|path| {
        let bytes = fs::read(fixture.workspace.resolve(path)).unwrap();
        Receipt::from_bytes(&bytes).unwrap().statement.round
    });
    assert_eq!(rounds[0], rounds[1]);
    rounds
}

#[tokio::test(flavor = "multi_thread")]
async fn open_rounds_continue_in_directories_and_the_old_backup_restores() {
    let mut fixture = extract_release("local");
    let commands = [
        &format!("close 3 {CONFIG_ARGUMENT}"),
        "init new --from task",
    ];
    assert_commands_are_refused(&fixture.workspace, &commands);
    expect_refusal(&fixture.workspace, "--models", 2, "its only option");
    migrate_after_crashes(&fixture);
    fixture.start_on_copied_ledger();
    check_open_round(&fixture, 3).await;
    check_stored_data(&fixture);

    fixture.stop_hosts();
    for name in ["ledger", "blobs-0", "blobs-1", "blobs-2"] {
        empty_directory(&fixture.workspace.resolve("task/storage").join(name));
    }
    fixture.start_hosts();
    fixture.wait_for_command("format");
    let output = fixture.wait_for_command("restore backup");
    let activation = find_activate_command(&output);
    fixture.run_operator_command(&format!("{activation} --accept-lost-revocations"));
    fixture.wait_for_hosts();
    check_first_result(&fixture);
    fixture.run_client_command("audit --from 1 --to 1 --task ended");
}

#[tokio::test(flavor = "multi_thread")]
async fn open_rounds_continue_on_etcd_with_six_replicas_after_a_recovery() {
    let mut fixture = extract_release("recovered");
    let verify_with_openssl = |workspace: &Workspace| {
        let trust = Trust::from_toml(&workspace.read_text("device-trust.toml")).unwrap();
        workspace.write_file("first-authority.pem", trust.tls_authority.unwrap());
        let path = "task/aggregator-0/server.pem";
        let mut command = Command::new(find_program("openssl"));
        command.args([
            "verify",
            "-CAfile",
            "first-authority.pem",
            "-untrusted",
            path,
            path,
        ]);
        let output = command.current_dir(workspace.resolve("")).output().unwrap();
        output.status.success()
    };
    assert!(!verify_with_openssl(&fixture.workspace));
    migrate_after_crashes(&fixture);
    assert!(verify_with_openssl(&fixture.workspace));
    fixture.start_hosts();
    check_open_round(&fixture, 1_000_000_001).await;
    check_stored_data(&fixture);
}

#[tokio::test(flavor = "multi_thread")]
async fn open_rounds_continue_on_separate_hosts_of_which_one_is_updated_late() {
    let mut fixture = extract_release("hosts");
    let workspace = &fixture.workspace;
    let start_nodes = |host: &String| start_storage_nodes(workspace, host);
    let mut nodes = Vec::from_iter(fixture.hosts.iter().flat_map(start_nodes));
    let mut migration = spawn_command(workspace, "migrate task");
    let last_request = workspace.resolve("task/hosts/host-g/enclave-3/permit-request.bin");
    wait_until("the updates are written", || last_request.exists());
    let update_host = |host: &str| {
        let (name, program) = (host.trim_start_matches("hosts/"), get_program());
        workspace.expect_success(&format!(
            "update-host task {name} -- {program} apply-update {host}"
        ));
    };
    for (index, host) in fixture.hosts[3..6].iter().enumerate() {
        update_host(host);
        let command = format!("enclave --config {host}/enclave-{index}/config.toml");
        nodes.push(spawn_command(workspace, &command));
    }
    wait_until("the migration ends", || {
        migration.0.try_wait().unwrap().is_some()
    });
    assert!(migration.0.wait().unwrap().success());
    drop(nodes);
    for host in &fixture.hosts {
        if workspace.resolve("task").join(host).exists() {
            update_host(host);
        }
    }
    fixture.start_hosts();
    check_open_round(&fixture, 3).await;
    check_stored_data(&fixture);
}

#[test]
fn an_undelivered_recovery_permit_outlasts_the_migration() {
    let bytes = std::fs::read(
        extract_release("recovered")
            .workspace
            .resolve("task/authority/recovery.bin"),
    );
    let mut request = LinkRequest::from_bytes(&bytes.unwrap()).unwrap();
    let LinkRequest::Recovery {
        base: RecoveryBase::State { absent_indexes, .. },
        ..
    } = &mut request
    else {
        panic!("the fixture has no recovery");
    };
    *absent_indexes = vec![3];

    let fixture = extract_release("hosts");
    let workspace = &fixture.workspace;
    let directory = workspace.resolve("task/hosts/host-g/enclave-3");
    let path = directory.join("permit-request.bin");
    std::fs::create_dir_all(&directory).unwrap();
    std::fs::write(&path, request.to_bytes()).unwrap();
    let start_nodes = |host: &String| start_storage_nodes(workspace, host);
    let _nodes = Vec::from_iter(fixture.hosts.iter().flat_map(start_nodes));
    let _migration = spawn_command(workspace, "migrate task");
    wait_until("the roster change's permit is written", || {
        std::fs::read(&path).is_ok_and(|bytes| bytes != request.to_bytes())
    });
    let preserved = std::fs::read(directory.join("missed-recovery.bin"));
    assert!(preserved.unwrap() == request.to_bytes());
}

#[test]
fn a_budget_that_would_stop_a_task_is_refused_with_one_that_suffices() {
    let mut fixture = extract_release("local");
    let set_budget = |workspace: &Workspace, old_bytes: u64, new_bytes: u64| {
        let format_setting = |bytes| format!("memory_budget_bytes = {bytes}");
        for name in AGGREGATORS {
            let path = format!("task/{name}/config.toml");
            let text = workspace.read_text(&path);
            assert!(text.contains(&format_setting(old_bytes)), "{text}");
            workspace.write_file(
                &path,
                text.replace(&format_setting(old_bytes), &format_setting(new_bytes)),
            );
        }
    };
    // This holds the first task, but not the task `second` beside it.
    let low_bytes = 208 << 20;
    set_budget(&fixture.workspace, 1 << 30, low_bytes);
    let remedy = "set memory_budget_bytes to ";
    let output = expect_refusal(&fixture.workspace, "", 1, remedy);
    let number = output.split_once(remedy).unwrap().1.split(' ').next();
    set_budget(
        &fixture.workspace,
        low_bytes,
        number.unwrap().parse().unwrap(),
    );

    fixture.workspace.expect_success("migrate task");
    fixture.start_on_copied_ledger();
    fixture.wait_for_hosts();
    fixture.run_client_command(
        "submit updates/4-0.npy --task second --device devices/unused.json --receipt new.receipt",
    );
}

/// Only such a link excuses the rounds that release 0.5.0 has published without commitments since its return.
#[test]
fn a_migration_after_a_return_to_the_old_release_adds_another_measurement() {
    let mut fixture = extract_release("local");
    let path = "task/authority/deployment.toml";
    let old_spec = fixture.workspace.read_text(path);
    fixture.workspace.expect_success("migrate task");
    // The aggregators of either release give the ledger the link.
    fixture.start_on_copied_ledger();
    fixture.wait_for_hosts();
    fixture.stop_hosts();
    let workspace = &fixture.workspace;
    workspace.write_file(path, old_spec);
    let statement = "UPDATE records SET value = CAST(substr(value, 1, 4) || x'08' || substr(value, 6) AS BLOB) WHERE key LIKE '%head/schedule'";
    assert!(edit_ledger(workspace, statement) > 0);

    let count_measurements = || {
        let bytes = fs::read(workspace.resolve("task/authority/chain.bin")).unwrap();
        let chain = EpochChain::from_bytes(&bytes).unwrap();
        chain
            .links()
            .last()
            .unwrap()
            .link
            .proposal
            .roster
            .measurements
            .len()
    };
    let first_count = count_measurements();
    crash_after_each_write(&workspace.resolve("task"), &[], Rounds::Finished, || ());
    assert_eq!(count_measurements(), first_count + 1);
    fixture.start_hosts();
    fixture.wait_for_hosts();
    fixture
        .workspace
        .expect_success("upgrade-enclave task --retire");
}

#[test]
fn a_lost_ledger_of_the_old_release_is_neither_restored_nor_formatted() {
    let workspace = &extract_release("local").workspace;
    empty_directory(&workspace.resolve("task/storage/ledger"));
    let expected = hash_files(workspace);
    for command in ["restore backup", "format"] {
        workspace.expect_failure(&format!("{command} {CONFIG_ARGUMENT}"), 1, "onesum migrate");
    }
    expect_refusal(workspace, "", 1, "restore a lost ledger with it");
    assert_eq!(hash_files(workspace), expected);
}

/// A recovery cannot add a binary to the roster, so only release 0.5.0 could end this halt.
#[test]
fn replicas_without_a_quorum_leave_the_ledger_to_the_old_release() {
    let fixture = extract_release("local");
    let workspace = &fixture.workspace;
    for name in &ENCLAVES[..2] {
        empty_directory(&workspace.resolve("task").join(name).join("data"));
    }
    let read_state = || {
        let spec = workspace.read_text("task/authority/deployment.toml");
        (spec, read_ledger_records(workspace))
    };
    let expected = read_state();
    workspace.expect_failure("migrate task", 1, "Install release 0.5.0 again");
    assert!(read_state() == expected);
}
