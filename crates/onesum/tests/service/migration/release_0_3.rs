//! Deployments of both builds of release 0.3.0.

use onesum_protocol::AbortReason;

use super::*;
use crate::harness::{CONFIG_ARGUMENT, empty_directory, find_activate_command};

#[tokio::test(flavor = "multi_thread")]
async fn open_round_of_the_first_build_becomes_a_gap() {
    let workspace = extract_deployment(&["v3/73a71b8-local"], "task");
    expect_refusal(&workspace, "", 1, "round 2 has 1000 receipts");
    save_device_trust(&workspace);
    migrate_one_host(&workspace, Rounds::Abandoned);
    check_migrated_deployment(workspace, 2, GAP_END).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn open_round_after_a_recovery_becomes_a_gap() {
    let workspace = extract_deployment(&["v3/dcf348c-recovered"], "task");
    expect_refusal(&workspace, "", 1, "round 1000001 has 1000 receipts");
    save_device_trust(&workspace);
    migrate_one_host(&workspace, Rounds::Abandoned);
    let output = workspace.expect_success("migrate task");
    assert!(!output.contains("aborted"), "{output}");
    check_migrated_deployment(workspace, 1_000_001, 2_000_001).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn open_round_on_a_separate_host_becomes_a_gap() {
    let workspace = extract_deployment(&["v3/dcf348c-cluster"], "task");
    separate_ceremony(&workspace);
    save_device_trust(&workspace);
    migrate_separate_host(&workspace, Rounds::Abandoned);
    check_migrated_deployment(workspace, 2, GAP_END).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn finished_rounds_after_a_recovery_continue_without_a_gap() {
    let workspace = extract_deployment(&["v3/dcf348c-recovered", "v3/dcf348c-finished"], "task");
    save_device_trust(&workspace);
    migrate_one_host(&workspace, Rounds::Finished);
    let service = start_on_adopted_ledger(workspace).await;
    let [_, sum]: [Vec<i64>; 2] =
        serde_json::from_str(&service.workspace.read_text("sums.json")).unwrap();
    assert_result(&service, 1_000_001, sum).await;
    check_next_round(&service, 1_000_002).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn backup_of_each_build_restores_results_and_revocations() {
    for fixture in ["v3/73a71b8-local", "v3/dcf348c-recovered"] {
        let workspace = extract_deployment(&[fixture], "task");
        workspace.expect_success(ABANDON_COMMAND);
        let mut service = start_on_adopted_ledger(workspace).await;
        service.kill_nodes(&AGGREGATORS);
        empty_directory(&service.workspace.resolve("task/storage"));
        service.replace_storage("restore backup");
        service.start_nodes().await;
        assert_result(&service, 1, read_expected_sum(&service.workspace)).await;
        assert_eq!(
            service.run_operator_command("revoke --list"),
            service.workspace.read_text("revoked-id.txt")
        );
    }
}

/// Its files equal those of a task that has lost every disk, so it must not begin with round 1.
#[tokio::test(flavor = "multi_thread")]
async fn deployment_without_data_continues_after_a_gap() {
    let workspace = extract_deployment(&["v3/73a71b8-local"], "task");
    empty_directory(&workspace.resolve("task/storage"));
    for name in ENCLAVES {
        empty_directory(&workspace.resolve(format!("task/{name}/data")));
    }
    let output = workspace.expect_success("migrate task --no-models");
    assert!(
        output.contains("rounds from 1 count as aborted"),
        "{output}"
    );
    start_service(workspace).await.fill_round(GAP_END, 1).await;
}

/// So an operator who installs this release on one host can still go back.
#[test]
fn programs_refuse_an_unmigrated_deployment_before_they_write() {
    let workspace = extract_deployment(&["v3/dcf348c-recovered"], "task");
    let commands = [
        &format!("close 1000001 {CONFIG_ARGUMENT}"),
        "enclave --config task/enclave-0/config.toml",
    ];
    assert_commands_are_refused(&workspace, &commands);
    workspace.expect_failure("up task", 1, "onesum migrate");
}

/// Runs `extra_commands`, and those that every unmigrated deployment refuses.
pub fn assert_commands_are_refused(workspace: &Workspace, extra_commands: &[&str]) {
    let read_state = || {
        let (mut digests, scratch_directory) = (
            hash_files(workspace),
            workspace.resolve("task/aggregator-0/data"),
        );
        digests.retain(|path, _| !path.starts_with(&scratch_directory));
        (digests, read_ledger_records(workspace))
    };
    let expected = read_state();
    let commands = [
        &format!("revoke --undo --file revoked-id.txt {CONFIG_ARGUMENT}"),
        &format!("restore backup {CONFIG_ARGUMENT}"),
        &format!("backup backup {CONFIG_ARGUMENT}"),
        &format!("repair {CONFIG_ARGUMENT}"),
        &format!("confirm {CONFIG_ARGUMENT}"),
        &format!("aggregator {CONFIG_ARGUMENT}"),
        "upgrade-enclave task",
        "rotate-receipt-key task",
        "rotate-receipt-key task --activate",
        "add-aggregator task",
        "recover task --force",
    ];
    for command in extra_commands.iter().chain(&commands) {
        workspace.expect_failure(command, 1, "onesum migrate");
        let actual = read_state();
        assert_eq!(
            Vec::from_iter(actual.0.keys()),
            Vec::from_iter(expected.0.keys())
        );
        assert!(actual == expected, "{command} wrote");
    }
}

/// Every program of release 0.3.0 decodes the schedule record or the deployment file first, and
/// refuses a format version above 2 and 1.
#[test]
fn migration_raises_the_format_versions_and_is_then_a_no_op() {
    let workspace = extract_deployment(&["v3/73a71b8-local"], "task");
    let read_versions = || {
        let spec = workspace.read_text("task/authority/deployment.toml");
        let spec: toml::Table = spec.parse().unwrap();
        let schedule = &read_ledger_records(&workspace)["head/schedule"];
        (schedule[4], spec["version"].as_integer().unwrap())
    };
    assert_eq!(read_versions(), (2, 1));
    let ledger_files = list_files(&workspace.resolve("task/storage/ledger")).into_iter();
    let old_ledger: Vec<_> = (ledger_files.map(|path| (fs::read(&path).unwrap(), path))).collect();
    workspace.expect_success(ABANDON_COMMAND);
    assert_eq!(read_versions(), (9, 6));

    // As after a crash before the last write, or after the restore of an old snapshot.
    let migrated = hash_files(&workspace);
    empty_directory(&workspace.resolve("task/storage/ledger"));
    for (contents, path) in old_ledger {
        fs::write(path, contents).unwrap();
    }
    for expected in ["Start every node", "up to date"] {
        let output = workspace.expect_success("migrate task");
        assert!(output.contains(expected), "{output}");
        assert_eq!(read_versions(), (9, 6));
        assert_eq!(hash_files(&workspace), migrated);
    }
}

/// The replicas' watermarks show the receipts.
#[test]
fn ledger_that_has_lost_the_receipts_of_the_open_round_is_refused() {
    let workspace = extract_deployment(&["v3/73a71b8-local"], "task");
    assert!(
        edit_ledger(
            &workspace,
            "DELETE FROM records WHERE key LIKE 'rounds/2/%'"
        ) > 1
    );
    expect_refusal(&workspace, "", 1, "do not confirm that round 2");
}

pub fn read_ledger_records(workspace: &Workspace) -> BTreeMap<String, Vec<u8>> {
    let path = workspace.resolve("task/storage/ledger/ledger.sqlite");
    let connection = rusqlite::Connection::open(path).unwrap();
    let mut query = connection
        .prepare("SELECT key, value FROM records")
        .unwrap();
    let rows = query.query_map([], |row| Ok((row.get(0)?, row.get(1)?)));
    rows.unwrap().map(Result::unwrap).collect()
}

/// Returns the sum of round 1's 1,000 regular updates and of `updates/3-0.npy`.
fn read_expected_sum(workspace: &Workspace) -> Vec<i64> {
    let sums: [Vec<i64>; 2] = serde_json::from_str(&workspace.read_text("sums.json")).unwrap();
    let sum = &sums[0];
    let update = npy::read_sum(&workspace.resolve("updates/3-0.npy"), sum.len()).unwrap();
    (sum.iter().zip(update).map(|(left, right)| left + right)).collect()
}

/// The replicas know that a ledger is a copy, unless it is an etcd snapshot on its original ports.
pub fn activate_extracted_ledger(workspace: &Workspace, config_argument: &str) {
    let mut message = String::new();
    wait_until("the replicas answer", || {
        let mut command = workspace.build_command(&format!("configure {config_argument}"));
        let output = command.output().unwrap();
        message = String::from_utf8(output.stderr).unwrap();
        assert!(!output.status.success(), "the copy needs no activation");
        message.contains("onesum activate")
    });
    workspace.expect_success(&format!(
        "{} {config_argument}",
        find_activate_command(&message)
    ));
}

/// Also confirms the replicas, whose states no host remembers.
pub async fn start_on_adopted_ledger(workspace: Workspace) -> Service {
    let mut service = open_service(workspace);
    service.cluster.start_all().unwrap();
    activate_extracted_ledger(&service.workspace, CONFIG_ARGUMENT);
    service.start_nodes().await;
    assert!(service.fetch_status().await.delay_reason.is_some());
    service.run_operator_command("confirm");
    service
}

/// `abandoned_round` had 1,000 receipts.
async fn check_migrated_deployment(workspace: Workspace, abandoned_round: u64, first_round: u64) {
    let service = start_on_adopted_ledger(workspace).await;
    let workspace = &service.workspace;
    assert_result(&service, 1, read_expected_sum(workspace)).await;
    assert_abandoned(&service, abandoned_round);
    check_next_round(&service, first_round).await;
}

/// Finishes the first round after the migration with one member, and audits the whole task.
async fn check_next_round(service: &Service, first_round: u64) {
    service.workspace.expect_success("verify bundle --trust task/trust.toml --receipt receipts/1-0.receipt --schema schema.json --mean mean.safetensors",);
    assign_model(service, "models/1", first_round);
    assert_revocation(service, "--model models/1");
    run_device_command(
        service,
        "submit mean.safetensors --schema schema.json --model models/1 --device devices/0.json --receipt next.receipt",
    );
    service.run_operator_command(&format!("close {first_round}"));
    assert_eq!(
        service
            .expect_abort(first_round, AbortReason::TooFewMembers)
            .await,
        1
    );
    run_device_command(service, &format!("audit --from 1 --to {first_round}"));
    let output = service.run_operator_command("backup backup");
    assert!(
        output.contains(&format!("last round: {first_round}\n")),
        "{output}"
    );
}

#[test]
fn a_key_prefix_without_a_ledger_is_refused_on_separate_hosts() {
    let workspace = extract_deployment(&["v3/dcf348c-cluster"], "task");
    separate_ceremony(&workspace);
    let path = "ceremony/authority/deployment.toml";
    let text =
        (workspace.read_text(path)).replace("[aggregator]", "[aggregator]\nkey_prefix = 'other'");
    workspace.write_file(path, &text);
    let _nodes = start_storage_nodes(&workspace, "task");
    workspace.expect_failure("migrate ceremony", 1, "no ledger under the key prefix");
    assert_eq!(workspace.read_text(path), text);
}
