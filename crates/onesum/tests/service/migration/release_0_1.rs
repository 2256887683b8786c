//! Deployments of release 0.1.0, with protocol version 1.

use std::fs;
use std::net::TcpListener;
use std::path::PathBuf;

use onesum_client::read_key_file;
use onesum_protocol::{AbortReason, Digest, RoundNumber, Trust};

use super::*;
use crate::harness::{CONFIG_ARGUMENT, FLOOR, empty_directory, run_etcdctl};
use crate::support::get_mode;

/// Rounds 1 and 2 are published, and round 3 is open without receipts.
const FINISHED_LOCAL: [&str; 2] = ["v1/local", "v1/local-finished"];
const FINISHED_CLUSTER: [&str; 2] = ["v1/cluster", "v1/cluster-finished"];

/// The files that `migrate` writes in a deployment on one host, in its order.
const WRITTEN_FILES: [&str; 11] = [
    "authority/owner-0.key",
    "authority/owner-1.key",
    "authority/owner-2.key",
    "authority/trainer.key",
    "authority/url.key",
    "trust.v1.toml",
    "enclave-0/onesum-enclave",
    "enclave-1/onesum-enclave",
    "enclave-2/onesum-enclave",
    "enclave-3/onesum-enclave",
    "trust.toml",
];

#[tokio::test(flavor = "multi_thread")]
async fn deployment_on_sqlite_keeps_its_data_and_continues_in_version_3() {
    check_migrated_deployment(&FINISHED_LOCAL, LOCAL_ROUND_1_SUM).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn deployment_on_etcd_keeps_its_data_and_continues_in_version_3() {
    check_migrated_deployment(&FINISHED_CLUSTER, CLUSTER_ROUND_1_SUM).await;
}

/// If this release published such a round, a backup could publish it again with another member.
#[test]
fn round_with_receipts_is_left_to_the_old_release() {
    for (archive, name, expected_message, open_round) in [
        ("v1/local", "task", "round 2 has 1000 receipts", 2),
        (
            "v1/local",
            "task-released",
            "round 2 is the first without an outcome",
            3,
        ),
        ("v1/first-round", "task", "round 1 has 3 receipts", 1),
    ] {
        let workspace = extract_deployment(&[archive], name);
        let output = expect_refusal(&workspace, "", 1, expected_message);
        assert!(
            output.contains(&format!("`onesum close {open_round} ")),
            "{output}"
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn abandoned_round_is_a_gap_and_is_never_released() {
    let workspace = extract_deployment(&["v1/local"], "task");
    let output = workspace.expect_success("migrate task --abandon-unfinished-rounds");
    assert!(
        output.contains("rounds from 2 count as aborted"),
        "{output}"
    );
    assert!(
        workspace
            .expect_success("migrate task")
            .contains("up to date")
    );

    let service = start_service(workspace).await;
    assert_result(&service, 1, LOCAL_ROUND_1_SUM).await;
    assert_abandoned(&service, 2);
    let cohort = service.fill_round(GAP_END, FLOOR).await;
    assert_revocation(&service, "");
    service.publish_round(&cohort).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn abandoned_round_on_a_separate_host_is_a_gap() {
    let workspace = extract_deployment(&["v1/cluster"], "task");
    separate_ceremony(&workspace);
    migrate_separate_host(&workspace, Rounds::Abandoned);
    let service = start_service(workspace).await;
    assert_result(&service, 1, CLUSTER_ROUND_1_SUM).await;
    assert_abandoned(&service, 2);
    service.run_client_command(&format!(
        "submit updates/3-0.npy --round {GAP_END} --device devices/0.json --receipt new.receipt"
    ));
}

#[tokio::test(flavor = "multi_thread")]
async fn unused_deployment_begins_with_round_1() {
    let workspace = extract_deployment(&["v1/first-round"], "task-unused");
    workspace.expect_success("migrate task");
    start_service(workspace).await.fill_round(1, 1).await;
}

/// Sets keys of the trust file's task, and deletes the replicas' states, which belong to the earlier task.
fn edit_unused_task(workspace: &Workspace, values: &[(&str, i64)]) {
    let path = workspace.resolve("task/trust.toml");
    let mut trust: toml::Table = fs::read_to_string(&path).unwrap().parse().unwrap();
    for &(key, value) in values {
        trust["task"][key] = value.into();
    }
    fs::write(path, trust.to_string()).unwrap();
    let directories = (0..4).map(|index| workspace.resolve(format!("task/enclave-{index}/data")));
    for directory in directories.filter(|directory| directory.exists()) {
        empty_directory(&directory);
    }
}

#[test]
fn a_norm_bound_without_a_proof_is_refused_or_gets_its_reshape() {
    let values = [("dimension", 100_000), ("norm_bound", 1 << 39)];
    let workspace = extract_deployment(&["v1/first-round"], "task-unused");
    edit_unused_task(&workspace, &values[..1]);
    let option = format!("--norm-bound {}", values[1].1);
    expect_refusal(&workspace, &option, 2, "only a bound below 2^39");

    let workspace = extract_deployment(&["v6/local"], "unused/task");
    edit_unused_task(&workspace, &values);
    let output = workspace.expect_success("migrate task");
    let command = "`onesum task reshape task default --norm-bound 549755813887`";
    assert!(output.contains(command), "{output}");
}

#[tokio::test(flavor = "multi_thread")]
async fn options_apply_only_to_new_rounds() {
    let workspace = extract_deployment(&FINISHED_LOCAL, "task");
    let command = "migrate task --min-member-count 1200 --norm-bound 4294967296";
    workspace.expect_success(command);
    assert!(workspace.expect_success(command).contains("up to date"));
    expect_refusal(&workspace, "--norm-bound 1000000", 2, "cannot change");
    assert_eq!(
        workspace.read_trust().task.parameters().norm_bound,
        Some(1 << 32)
    );

    let service = start_service(workspace).await;
    assert_result(&service, 2, ROUND_2_SUM).await;
    service.fill_round(3, FLOOR).await;
    service.run_operator_command("close 3");
    assert_eq!(
        service.expect_abort(3, AbortReason::TooFewMembers).await,
        FLOOR
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn version_1_backup_restores_results_and_revocations() {
    let workspace = extract_deployment(&FINISHED_LOCAL, "task");
    workspace.expect_success("migrate task");
    empty_directory(&workspace.resolve("task/storage"));
    workspace.expect_success(&format!("format {CONFIG_ARGUMENT}"));
    let service = start_service(workspace).await;
    service.run_operator_command("restore backup");
    assert_result(&service, 1, LOCAL_ROUND_1_SUM).await;
    assert_revocation(&service, "");
}

#[tokio::test(flavor = "multi_thread")]
async fn separate_host_runs_with_the_files_that_migrate_names() {
    let workspace = extract_deployment(&FINISHED_CLUSTER, "task");
    separate_ceremony(&workspace);
    migrate_separate_host(&workspace, Rounds::Finished);
    let service = start_service(workspace).await;
    assert_result(&service, 2, ROUND_2_SUM).await;
    service.fill_round(3, 1).await;
}

/// Release 0.2.0 wrote `first_round` without changing the ledger, so release 0.1.0 could run on.
#[tokio::test(flavor = "multi_thread")]
async fn postponed_migration_computes_first_round_again() {
    let workspace = extract_deployment(&FINISHED_LOCAL, "task");
    workspace.expect_success("migrate task");
    let stale_trust = (workspace.read_text("task/trust.toml"))
        .replace("first_round = 3", "first_round = 2")
        .replace("has_models = false\n", "");
    let (migrated, workspace) = (workspace, extract_deployment(&FINISHED_LOCAL, "task"));
    for name in &WRITTEN_FILES[..5] {
        let [source, destination] =
            [&migrated, &workspace].map(|one| one.resolve("task").join(name));
        copy_file(&source, &destination);
    }
    workspace.write_file("task/trust.toml", stale_trust);

    workspace.expect_success("migrate task");
    let service = start_service(workspace).await;
    assert_result(&service, 2, ROUND_2_SUM).await;
    service.fill_round(3, 1).await;
}

/// Each write is atomic and durable before the next, so a crash leaves a prefix of the writes.
/// The ledger's transaction is the last.
#[test]
fn migration_resumes_after_each_write_with_the_same_keys_and_is_then_a_no_op() {
    // Each case reserves a block of the ports that all concurrent tests share.
    for written_counts in Vec::from_iter(0..=WRITTEN_FILES.len()).chunks(2) {
        std::thread::scope(|scope| {
            for &written_count in written_counts {
                scope.spawn(move || check_resumption(written_count));
            }
        });
    }
}

fn check_resumption(written_count: usize) {
    let workspace = extract_deployment(&FINISHED_LOCAL, "task");
    let old_trust = workspace.read_text("task/trust.toml");
    let paths = WRITTEN_FILES.map(|name| workspace.resolve("task").join(name));
    match paths.get(written_count).filter(|path| !path.exists()) {
        // A directory at a file's path stops the command at that file.
        Some(next_path) => {
            fs::create_dir(next_path).unwrap();
            let name = next_path.file_name().unwrap().to_str().unwrap();
            workspace.expect_failure("migrate task", 1, name);
            fs::remove_dir(next_path).unwrap();
        }
        None => {
            let ledger_files = list_files(&workspace.resolve("task/storage/ledger"));
            let old_ledger: Vec<_> = (ledger_files.into_iter())
                .map(|path| (fs::read(&path).unwrap(), path))
                .collect();
            workspace.expect_success("migrate task");
            empty_directory(&workspace.resolve("task/storage/ledger"));
            for (contents, path) in old_ledger {
                fs::write(path, contents).unwrap();
            }
            if written_count < paths.len() {
                workspace.write_file("task/trust.toml", &old_trust);
            }
        }
    }
    let interrupted = hash_files(&workspace);

    assert!(
        workspace
            .expect_success("migrate task")
            .contains("continue in round 3")
    );
    let migrated = hash_files(&workspace);
    for (index, path) in paths.iter().enumerate() {
        let is_unchanged = interrupted.get(path) == Some(&migrated[path]);
        assert_eq!(is_unchanged, index < written_count, "{}", path.display());
    }
    assert_eq!(workspace.read_text("task/trust.v1.toml"), old_trust);
    assert_trust_matches_files(&workspace.read_trust(), &paths);

    assert!(
        workspace
            .expect_success("migrate task")
            .contains("up to date")
    );
    assert_eq!(hash_files(&workspace), migrated);
}

#[test]
fn refused_migration_writes_no_file() {
    let workspace = extract_deployment(&FINISHED_LOCAL, "task");
    expect_refusal(
        &workspace,
        "--min-member-count 999",
        2,
        "min_member_count is 999",
    );

    let supervisor_lock = fs::File::open(workspace.resolve("task/.lock")).unwrap();
    supervisor_lock.lock().unwrap();
    expect_refusal(&workspace, "", 1, "`onesum up` is running");
    supervisor_lock.unlock().unwrap();

    // The replicas have an outcome, so the empty ledger is not that of an unused deployment.
    empty_directory(&workspace.resolve("task/storage"));
    expect_refusal(&workspace, "", 1, "the last round is unknown");

    let _listener = TcpListener::bind(("127.0.0.1", workspace.get_base_port() + 1)).unwrap();
    expect_refusal(&workspace, "", 1, "aggregator-1 is running");
}

#[test]
fn norm_bound_is_refused_for_a_task_with_a_schema() {
    let workspace = extract_deployment(&["v1/first-round"], "task-unused");
    let text = workspace.read_text("task/trust.toml");
    let schema_digest = Digest::hash_bytes(b"schema");
    workspace.write_file(
        "task/trust.toml",
        format!("{text}schema_digest = \"{schema_digest}\"\n"),
    );
    expect_refusal(&workspace, "--norm-bound 5", 2, "clip_norm");
}

#[test]
fn ledger_that_is_behind_the_replicas_is_refused() {
    let workspace = extract_deployment(&["v1/first-round"], "task-restored");
    expect_refusal(&workspace, "", 1, "behind the replicas");
}

/// Release 0.1.0 could serve a round's result before the replicas had its outcome.
#[test]
fn ledger_and_stores_from_before_a_released_round_are_refused() {
    let workspace = extract_deployment(&["v1/local"], "task");
    for name in ENCLAVES {
        let [released, own] = ["task-released", "task"]
            .map(|task| workspace.resolve(format!("{task}/{name}/data/state.sealed")));
        fs::copy(released, own).unwrap();
    }
    assert!(
        edit_ledger(
            &workspace,
            "DELETE FROM records WHERE key LIKE 'rounds/2/%'"
        ) > 0
    );
    for path in list_files(&workspace.resolve("task/storage")) {
        // The member count follows the header and the round.
        if path.parent().unwrap().ends_with("watermarks/2")
            && fs::read(&path).unwrap()[13..17] != [0; 4]
        {
            fs::remove_file(path).unwrap();
        }
    }
    expect_refusal(&workspace, "", 1, "behind the replicas");
}

/// No replica knows of an open round's receipts; only the stores' watermarks show them.
#[test]
fn ledger_that_has_lost_the_receipts_of_the_open_round_is_refused() {
    let workspace = extract_deployment(&["v1/first-round"], "task");
    let deletion = "DELETE FROM records WHERE key LIKE 'rounds/1/log/%'";
    assert!(edit_ledger(&workspace, deletion) > 0);
    expect_refusal(&workspace, "", 1, "do not confirm that round 1");
    let output = workspace.expect_success("migrate task --abandon-unfinished-rounds");
    assert!(
        output.contains("rounds from 1 count as aborted"),
        "{output}"
    );

    let workspace = extract_deployment(&["v1/first-round"], "task");
    empty_directory(&workspace.resolve("task/storage/ledger"));
    expect_refusal(&workspace, "", 1, "the last round is unknown");
}

#[test]
fn emptied_stores_do_not_confirm_a_ledger() {
    let workspace = extract_deployment(&FINISHED_LOCAL, "task");
    for index in 0..3 {
        empty_directory(&workspace.resolve(format!("task/storage/blobs-{index}")));
    }
    expect_refusal(&workspace, "", 1, "do not confirm that round 3");
}

/// The replicas' states are on other hosts.
#[test]
fn ledger_from_before_a_published_round_is_refused_on_separate_hosts() {
    let workspace = extract_deployment(&["v1/cluster"], "task");
    let snapshot = fs::read(workspace.resolve("task/saved.db")).unwrap();
    let workspace = extract_deployment(&FINISHED_CLUSTER, "task");
    let directory = workspace.resolve("task");
    workspace.write_file("task/saved.db", snapshot);
    for name in ETCD_MEMBERS {
        fs::remove_dir_all(directory.join(name).join("data")).unwrap();
    }
    restore_etcd_snapshot(&directory);
    separate_ceremony(&workspace);
    let _nodes = start_storage_nodes(&workspace, "task");
    onesum_testing::wait_until("the receipts of round 2 are deleted", || {
        run_etcdctl(&directory, "etcd-0", "del --prefix onesum/rounds/2/log/").is_ok()
    });
    let expected = list_files(&workspace.resolve("ceremony/hosts"));
    workspace.expect_failure("migrate ceremony", 1, "the last round is unknown");
    assert_eq!(list_files(&workspace.resolve("ceremony/hosts")), expected);
}

async fn check_migrated_deployment(archives: &[&str], round_1_sum: Sum) {
    let workspace = extract_deployment(archives, "task");
    workspace.expect_failure("up task", 1, "onesum migrate");
    migrate_one_host(&workspace, Rounds::Finished);
    let service = start_service(workspace).await;
    let workspace = &service.workspace;
    assert_result(&service, 1, round_1_sum).await;
    assert_result(&service, 2, ROUND_2_SUM).await;
    for (bundle, round) in [("bundle", 1), ("result-1", 1), ("result-2", 2)] {
        for name in ["trust.toml", "trust.v1.toml"] {
            workspace.expect_success(&format!(
                "verify {bundle} --trust task/{name} --receipt receipts/{round}-0.receipt"
            ));
        }
    }

    let cohort = service.fill_round(3, FLOOR).await;
    assert_revocation(&service, "");
    let format_submit = |device, update| format_submit_command(&service, device, update);
    workspace.expect_failure(&format_submit("0", "1-0"), 1, "already saved in round 1");
    workspace.expect_failure(&format_submit("0", "2-0"), 1, "already saved in round 2");
    for device in ["0", "unused"] {
        workspace.expect_success(&format_submit(device, "3-0"));
    }
    service.run_operator_command("close 3");
    service.run_client_command("result 3 --wait --output result-3 --receipt new.receipt");
    let expected: Sum = std::array::from_fn(|index| cohort.sum[index] + 2 * UNUSED_UPDATE[index]);
    assert_eq!(read_sum(workspace, "result-3"), expected);

    service.run_client_command("audit --wait --from 1 --to 3");
    let output = service.run_operator_command("backup backup");
    assert!(output.contains("last round: 3\n"), "{output}");
}

/// `paths` are those of [`WRITTEN_FILES`].
fn assert_trust_matches_files(trust: &Trust, paths: &[PathBuf; 11]) {
    let [signing_keys @ .., url_key, _, binary, _, _, _, _] = paths;
    let public_keys = signing_keys.each_ref().map(|path| {
        assert_eq!(get_mode(path), 0o600);
        read_key_file(path).unwrap().public_key()
    });
    assert_eq!(
        [&trust.owner_keys[..], &trust.trainer_keys].concat(),
        public_keys
    );
    assert_eq!(fs::read(url_key).unwrap(), trust.url_key.unwrap().0);
    assert_eq!(
        trust.measurements,
        [Digest::hash_bytes(&fs::read(binary).unwrap())]
    );
    assert_eq!(trust.task.parameters().first_round, RoundNumber(3));
}

/// Returns a migrated deployment whose replicas have used their permits, on the storage of `archives`.
fn restore_old_storage(archives: &[&str]) -> Workspace {
    let workspace = extract_deployment(&FINISHED_LOCAL, "task");
    workspace.expect_success("migrate task");
    for name in ENCLAVES {
        fs::remove_file(workspace.resolve(format!("task/{name}/platform.permit"))).unwrap();
    }
    replace_storage(&workspace, archives);
    workspace
}

fn replace_storage(workspace: &Workspace, archives: &[&str]) {
    let (copy, storage) = (extract_deployment(archives, "task"), "task/storage");
    fs::remove_dir_all(workspace.resolve(storage)).unwrap();
    fs::rename(copy.resolve(storage), workspace.resolve(storage)).unwrap();
}

#[test]
fn second_migration_of_a_restored_ledger_permits_no_second_genesis() {
    let workspace = restore_old_storage(&FINISHED_LOCAL);
    workspace.expect_success("migrate task");
    assert!(!workspace.resolve("task/enclave-0/platform.permit").exists());
}

#[test]
fn abandoning_the_rounds_of_a_restored_ledger_keeps_the_task() {
    let workspace = restore_old_storage(&FINISHED_LOCAL);
    let expected = workspace.read_trust();
    for index in 0..3 {
        empty_directory(&workspace.resolve(format!("task/storage/blobs-{index}")));
    }
    workspace.expect_success("migrate task --abandon-unfinished-rounds");
    assert!(workspace.read_trust() == expected);
}

#[test]
fn restored_ledger_of_a_task_that_an_earlier_release_migrated_is_refused() {
    let workspace = extract_deployment(&["v2/migrated"], "task");
    replace_storage(&workspace, &FINISHED_LOCAL);
    expect_refusal(
        &workspace,
        "--abandon-unfinished-rounds",
        1,
        "behind the replicas",
    );
}
