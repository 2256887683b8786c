//! `onesum migrate` on data that release f86b687 wrote.
//! `fixtures/v1/README.md` lists the files and derives the sums.

use std::collections::BTreeMap;
use std::fs;
use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::process::Stdio;

use onesum_client::{npy, read_key_file};
use onesum_cluster::{Cluster, PortReservation};
use onesum_protocol::{AbortReason, Digest, RoundNumber, Trust};
use onesum_testing::extract_fixture;

use crate::harness::{ETCD_MEMBERS, FLOOR, Service, empty_directory, restore_etcd_snapshot};
use crate::support::{ChildGuard, Workspace, get_mode, get_program, list_files};

type Sum = [i64; 4];

const FIXTURE_BASE_PORT: u16 = 15_400;
const LOCAL_ROUND_1_SUM: Sum = [1_011, -499_480, 2_149_630_631_177, -2_149_631_131_608];
const CLUSTER_ROUND_1_SUM: Sum = [1_001, -499_500, 2_149_630_631_147, -2_149_631_131_648];
const ROUND_2_SUM: Sum = [2_000, -999_000, 2_147_483_147_500, -2_147_483_648_000];
/// The contents of `updates/3-0.npy`, which no device has submitted.
const UNUSED_UPDATE: Sum = [3, 0, i32::MAX as i64, i32::MIN as i64];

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
async fn deployment_on_sqlite_keeps_its_data_and_continues_in_version_2() {
    check_migrated_deployment("local", LOCAL_ROUND_1_SUM).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn deployment_on_etcd_keeps_its_data_and_continues_in_version_2() {
    check_migrated_deployment("cluster", CLUSTER_ROUND_1_SUM).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn released_round_is_published_and_an_open_round_below_the_floor_is_aborted() {
    let workspace = extract_deployment("local", "task-released");
    let output = workspace.expect_success("migrate task");
    assert!(
        output.contains("Round 3 will be publicly aborted: it has 0 of the 1000"),
        "{output}"
    );
    let service = start_service(workspace).await;
    assert_result(&service, 2, ROUND_2_SUM).await;
    assert_eq!(service.expect_abort(3, AbortReason::TooFewMembers).await, 0);
    let cohort = service.fill_round(4, FLOOR).await;
    service.publish_round(&cohort).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn options_apply_only_to_version_2_rounds() {
    let workspace = extract_deployment("local", "task");
    let command = "migrate task --min-member-count 1200 --norm-bound 4294967296";
    workspace.expect_success(command);
    assert!(workspace.expect_success(command).contains("already uses"));
    workspace.expect_failure("migrate task --norm-bound 5", 2, "cannot change");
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
    let workspace = extract_deployment("local", "task");
    workspace.expect_success("migrate task");
    empty_directory(&workspace.resolve("task/storage"));
    let service = start_service(workspace).await;
    service.run_operator_command("restore backup");
    assert_result(&service, 1, LOCAL_ROUND_1_SUM).await;
    assert_revocation(&service);
}

#[tokio::test(flavor = "multi_thread")]
async fn open_round_with_too_few_receipts_is_publicly_aborted() {
    for (name, member_count) in [("task-unused", 0), ("task", 3)] {
        let workspace = extract_deployment("first-round", name);
        let output = workspace.expect_success("migrate task");
        let expected =
            format!("Round 1 will be publicly aborted: it has {member_count} of the 1000");
        assert!(output.contains(&expected), "{output}");

        let service = start_service(workspace).await;
        assert_eq!(
            service.expect_abort(1, AbortReason::TooFewMembers).await,
            member_count
        );
        service.fill_round(2, 1).await;
    }
}

/// `ceremony` is the directory from `init`, and `task` that of its only separate host.
#[tokio::test(flavor = "multi_thread")]
async fn separate_host_runs_with_the_files_that_migrate_names() {
    let workspace = extract_deployment("cluster", "task");
    let [task, ceremony] = ["task", "ceremony"].map(|name| workspace.resolve(name));
    fs::create_dir_all(ceremony.join("authority")).unwrap();
    for path in [
        list_files(&task.join("authority")),
        vec![task.join("trust.toml")],
    ]
    .concat()
    {
        fs::copy(&path, ceremony.join(path.strip_prefix(&task).unwrap())).unwrap();
    }
    let path = "ceremony/authority/deployment.toml";
    let text = workspace.read_text(path);
    workspace.write_file(
        path,
        text.replace(r#"directory = """#, r#"directory = "hosts/a""#),
    );

    let members = ETCD_MEMBERS.map(|name| {
        let mut command = workspace.build_command(&format!("etcd --config task/{name}/etcd.yaml"));
        ChildGuard(command.stderr(Stdio::null()).spawn().unwrap())
    });
    let output = workspace.expect_success("migrate ceremony");
    drop(members);
    for line in output.lines() {
        if let Some(line) = line.strip_suffix("; copy it to its host") {
            let name = line.strip_prefix("wrote ceremony/hosts/a/").unwrap();
            fs::copy(ceremony.join("hosts/a").join(name), task.join(name)).unwrap();
        }
    }
    fs::copy(ceremony.join("trust.v1.toml"), task.join("trust.v1.toml")).unwrap();
    assert_result(&start_service(workspace).await, 2, ROUND_2_SUM).await;
}

/// Each write is atomic and durable before the next, so a crash leaves a prefix of the writes.
#[test]
fn migration_resumes_after_each_write_with_the_same_keys_and_is_then_a_no_op() {
    for written_count in 0..WRITTEN_FILES.len() {
        let workspace = extract_deployment("local", "task");
        let old_trust = workspace.read_text("task/trust.toml");
        let paths = WRITTEN_FILES.map(|name| workspace.resolve("task").join(name));
        let next_path = &paths[written_count];
        if next_path.exists() {
            workspace.expect_success("migrate task");
            fs::write(next_path, &old_trust).unwrap();
        } else {
            // A directory at a file's path stops the command at that file.
            fs::create_dir(next_path).unwrap();
            workspace.expect_failure("migrate task", 1, WRITTEN_FILES[written_count]);
            fs::remove_dir(next_path).unwrap();
        }
        workspace.expect_failure("up task", 1, "onesum migrate");
        let interrupted = hash_files(&workspace);

        workspace.expect_success("migrate task");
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
                .contains("already uses")
        );
        assert_eq!(hash_files(&workspace), migrated);
    }
}

#[test]
fn refused_migration_writes_no_file() {
    let workspace = extract_deployment("local", "task");
    let old_trust = workspace.read_trust();
    let expect_refusal = |options: &str, expected_code, expected_message| {
        workspace.expect_failure(
            &format!("migrate task {options}"),
            expected_code,
            expected_message,
        );
        let directory = workspace.resolve("task");
        let names = WRITTEN_FILES.into_iter();
        assert!(
            names
                .filter(|name| directory.join(name).exists())
                .eq(["trust.toml"])
        );
        assert_eq!(workspace.read_trust(), old_trust);
    };
    expect_refusal("--min-member-count 999", 2, "min_member_count is 999");

    let supervisor_lock = fs::File::open(workspace.resolve("task/.lock")).unwrap();
    supervisor_lock.lock().unwrap();
    expect_refusal("", 1, "`onesum up` is running");
    supervisor_lock.unlock().unwrap();

    // The replicas have an outcome, so the empty ledger is not that of an unused deployment.
    empty_directory(&workspace.resolve("task/storage"));
    expect_refusal("", 1, "the last version 1 round is unknown");

    let _listener = TcpListener::bind(("127.0.0.1", workspace.get_base_port() + 1)).unwrap();
    expect_refusal("", 1, "aggregator-1 is running");
}

#[test]
fn ledger_that_is_behind_the_replicas_is_refused() {
    let workspace = extract_deployment("first-round", "task-restored");
    workspace.expect_failure("migrate task", 1, "behind the replicas");
}

async fn check_migrated_deployment(archive: &str, round_1_sum: Sum) {
    let workspace = extract_deployment(archive, "task");
    let output = workspace.expect_success("migrate task");
    assert!(
        output.contains("Round 2 will be finalized with its 1000 members"),
        "{output}"
    );
    let service = start_service(workspace).await;
    let workspace = &service.workspace;
    verify_bundle(workspace, "bundle", 1, round_1_sum);
    assert_result(&service, 1, round_1_sum).await;
    assert_result(&service, 2, ROUND_2_SUM).await;

    let cohort = service.fill_round(3, FLOOR).await;
    assert_revocation(&service);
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

/// Extracts the stopped deployment `name` as `task`, on the workspace's ports.
fn extract_deployment(archive: &str, name: &str) -> Workspace {
    let workspace = Workspace::new();
    extract_fixture(&format!("v1/{archive}"), &workspace.resolve(""));
    let directory = workspace.resolve("task");
    if name != "task" {
        fs::remove_dir_all(&directory).unwrap();
        fs::rename(workspace.resolve(name), &directory).unwrap();
    }
    relocate_ports(&directory, workspace.get_base_port());
    if archive == "cluster" {
        restore_etcd_snapshot(&directory);
    }
    workspace
}

async fn start_service(workspace: Workspace) -> Service {
    let cluster = Cluster::open(&workspace.resolve("task"), Path::new(get_program())).unwrap();
    let mut service = Service::new(workspace, cluster);
    service.start_nodes().await;
    service
}

fn hash_files(workspace: &Workspace) -> BTreeMap<PathBuf, Digest> {
    let hash_file = |path: PathBuf| (path.clone(), Digest::hash_bytes(&fs::read(path).unwrap()));
    let paths = list_files(&workspace.resolve("task"));
    paths.into_iter().map(hash_file).collect()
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

fn relocate_ports(directory: &Path, base_port: u16) {
    for path in list_files(directory) {
        if path
            .extension()
            .is_some_and(|extension| extension == "toml" || extension == "yaml")
        {
            let mut text = fs::read_to_string(&path).unwrap();
            for offset in 0..PortReservation::PORT_COUNT {
                for prefix in ["127.0.0.1:", "port = "] {
                    let [old, new] = [FIXTURE_BASE_PORT, base_port]
                        .map(|base| format!("{prefix}{}", base + offset));
                    text = text.replace(&old, &new);
                }
            }
            fs::write(path, text).unwrap();
        }
    }
}

/// Downloads and audits the version 1 `round`.
async fn assert_result(service: &Service, round: u64, expected: Sum) {
    service.wait_for_outcome(round).await;
    let bundle = format!("result-{round}");
    service.run_client_command(&format!(
        "result {round} --wait --output {bundle} --receipt receipts/{round}-0.receipt"
    ));
    verify_bundle(&service.workspace, &bundle, round, expected);
}

/// Verifies a version 1 `bundle` and device 0's stored receipt with each trust file.
fn verify_bundle(workspace: &Workspace, bundle: &str, round: u64, expected: Sum) {
    for name in ["trust.toml", "trust.v1.toml"] {
        workspace.expect_success(&format!(
            "verify {bundle} --trust task/{name} --receipt receipts/{round}-0.receipt"
        ));
    }
    assert_eq!(read_sum(workspace, bundle), expected);
}

fn assert_revocation(service: &Service) {
    let expected = service.workspace.read_text("revoked-id.txt");
    assert_eq!(service.run_operator_command("revoke --list"), expected);
    let command = format_submit_command(service, "revoked", "3-0");
    service
        .workspace
        .expect_failure(&command, 1, "has revoked this device");
}

fn format_submit_command(service: &Service, device: &str, update: &str) -> String {
    format!(
        "submit updates/{update}.npy --device devices/{device}.json --receipt new.receipt --trust task/trust.toml --url {}",
        service.get_url()
    )
}

fn read_sum(workspace: &Workspace, bundle: &str) -> Vec<i64> {
    npy::read_sum(
        &workspace.resolve(bundle).join("sum.npy"),
        ROUND_2_SUM.len(),
    )
    .unwrap()
}
