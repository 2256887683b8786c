//! `onesum migrate` on data that the earlier releases wrote. The READMEs under `fixtures/` list the
//! files and derive the sums.

mod crashes;
mod disagreements;
mod fixture;
mod release_0_1;
mod release_0_2;
mod release_0_3;
mod release_0_4;
mod release_0_4_early;
mod release_0_5;
mod wide_sums;

use std::collections::BTreeMap;
use std::fs;
use std::net::TcpStream;
use std::path::{Path, PathBuf};
use std::process::Stdio;

use onesum_client::npy;
use onesum_cluster::Cluster;
use onesum_protocol::Digest;
use onesum_testing::{extract_fixture, wait_until};

use self::crashes::migrate_with_crashes;
use crate::harness::{AGGREGATORS, ENCLAVES, ETCD_MEMBERS, Service, restore_etcd_snapshot};
use crate::support::{ChildGuard, Workspace, get_program, list_files};

type Sum = [i64; 4];

/// What a migration does with the last rounds of the old release.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Rounds {
    /// The old release has finished them.
    Finished,
    /// They become a gap.
    Abandoned,
}

const ABANDON_COMMAND: &str = "migrate task --abandon-unfinished-rounds";
/// The first round after the gap of a task that was never recovered.
const GAP_END: u64 = 1_000_001;
/// A reservation has the first ports of a fixture or none of them, so no port is relocated twice.
const FIXTURE_PORT_COUNT: u16 = 16;
const LOCAL_ROUND_1_SUM: Sum = [1_011, -499_480, 2_149_630_631_177, -2_149_631_131_608];
const CLUSTER_ROUND_1_SUM: Sum = [1_001, -499_500, 2_149_630_631_147, -2_149_631_131_648];
const ROUND_2_SUM: Sum = [2_000, -999_000, 2_147_483_147_500, -2_147_483_648_000];
/// The contents of `updates/3-0.npy`, which no device has submitted.
const UNUSED_UPDATE: Sum = [3, 0, i32::MAX as i64, i32::MIN as i64];

/// Extracts the stopped deployment `name` as `task`, on the workspace's ports. Each of `archives`
/// replaces the `task` of the one before.
fn extract_deployment(archives: &[&str], name: &str) -> Workspace {
    let workspace = Workspace::new();
    let directory = workspace.resolve("task");
    for archive in archives {
        let _ = fs::remove_dir_all(&directory);
        extract_fixture(archive, &workspace.resolve(""));
    }
    if name != "task" {
        fs::remove_dir_all(&directory).unwrap();
        fs::rename(workspace.resolve(name), &directory).unwrap();
    }
    relocate_ports(&directory, workspace.get_base_port());
    if directory.join("saved.db").exists() {
        restore_etcd_snapshot(&directory);
    }
    workspace
}

/// Extracts `v6/local` after release 0.4.0 has published its open round.
fn extract_finished_deployment() -> Workspace {
    extract_deployment(&["v6/local"], "finished/task")
}

fn read_base_port(directory: &Path) -> u16 {
    let spec = fs::read_to_string(directory.join("authority/deployment.toml")).unwrap();
    let base_port = spec.parse::<toml::Table>().unwrap()["topology"]["base_port"].as_integer();
    base_port.unwrap() as u16
}

fn relocate_ports(directory: &Path, base_port: u16) {
    let fixture_port = read_base_port(directory);
    for path in list_files(directory) {
        if path
            .extension()
            .is_some_and(|extension| extension == "toml" || extension == "yaml")
        {
            let mut text = fs::read_to_string(&path).unwrap();
            for offset in 0..FIXTURE_PORT_COUNT {
                for prefix in ["127.0.0.1:", "port = "] {
                    let [old, new] =
                        [fixture_port, base_port].map(|base| format!("{prefix}{}", base + offset));
                    text = text.replace(&old, &new);
                }
            }
            fs::write(path, text).unwrap();
        }
    }
}

fn open_service(workspace: Workspace) -> Service {
    let cluster = Cluster::open(&workspace.resolve("task"), Path::new(get_program())).unwrap();
    Service::new(workspace, cluster)
}

async fn start_service(workspace: Workspace) -> Service {
    let mut service = open_service(workspace);
    service.start_nodes().await;
    service.run_operator_command("confirm");
    service
}

/// Makes `ceremony` the directory from `init`, and `task` that of its only separate host. It also copies
/// the aggregators' files back, as the operator does.
fn separate_ceremony(workspace: &Workspace) {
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
    for name in AGGREGATORS {
        let path = format!("{name}/config.toml");
        copy_file(&task.join(&path), &ceremony.join("hosts/a").join(path));
    }
}

fn copy_file(source: &Path, destination: &Path) {
    fs::create_dir_all(destination.parent().unwrap()).unwrap();
    fs::copy(source, destination).unwrap();
}

/// Copies every file under the workspace's directory `source` to `destination`.
fn copy_directory(workspace: &Workspace, source: &str, destination: &str) {
    let [source, destination] = [source, destination].map(|name| workspace.resolve(name));
    for path in list_files(&source) {
        copy_file(
            &path,
            &destination.join(path.strip_prefix(&source).unwrap()),
        );
    }
}

fn spawn_command(workspace: &Workspace, arguments: &str) -> ChildGuard {
    let mut command = workspace.build_command(arguments);
    // A proxy in the environment must not receive requests for a loopback server.
    command.env("NO_PROXY", "*").stdout(Stdio::null());
    ChildGuard(command.stderr(Stdio::null()).spawn().unwrap())
}

/// Runs the etcd members and the stores in the directory `host` until the result is dropped.
fn start_storage_nodes(workspace: &Workspace, host: &str) -> Vec<ChildGuard> {
    let manifest: toml::Table =
        (workspace.read_text(&format!("{host}/nodes.toml")).parse()).unwrap();
    let start_node = |node: &toml::Value| {
        let [name, role] = ["name", "role"].map(|key| node[key].as_str().unwrap());
        let file_name = match role {
            "etcd" => "etcd.yaml",
            "store" => "config.toml",
            _ => return None,
        };
        let process = spawn_command(
            workspace,
            &format!("{role} --config {host}/{name}/{file_name}"),
        );
        let address = node["listen"][0].as_str().unwrap();
        wait_until("the node listens", || TcpStream::connect(address).is_ok());
        Some(process)
    };
    manifest["node"]
        .as_array()
        .unwrap()
        .iter()
        .filter_map(start_node)
        .collect()
}

/// Migrates `ceremony` with a crash after each write, and copies its files to the host `task`.
fn migrate_separate_host(workspace: &Workspace, rounds: Rounds) {
    let _nodes = start_storage_nodes(workspace, "task");
    migrate_with_crashes(workspace, "ceremony", &[], rounds);
    let output = workspace.expect_success("migrate ceremony");
    assert!(output.contains("up to date"), "{output}");
    copy_directory(workspace, "ceremony/hosts/a", "task");
}

/// Migrates `task` with a crash after each write.
fn migrate_one_host(workspace: &Workspace, rounds: Rounds) {
    // Each run would otherwise wait for an election.
    let _nodes = start_storage_nodes(workspace, "task");
    migrate_with_crashes(workspace, "task", &[], rounds);
}

/// Leaves out the locks, and the files of the ledger, which opening it changes.
fn hash_files(workspace: &Workspace) -> BTreeMap<PathBuf, Digest> {
    let hash_file = |path: PathBuf| (path.clone(), Digest::hash_bytes(&fs::read(path).unwrap()));
    let ledger_directory = workspace.resolve("task/storage/ledger");
    (list_files(&workspace.resolve("task")).into_iter())
        .filter(|path| !path.starts_with(&ledger_directory) && !path.ends_with(".lock"))
        .map(hash_file)
        .collect()
}

/// Runs `migrate task` with `options`, which must fail and change no file.
#[track_caller]
fn expect_refusal(workspace: &Workspace, options: &str, code: i32, message: &str) -> String {
    let expected = hash_files(workspace);
    let output = workspace.expect_failure(&format!("migrate task {options}"), code, message);
    assert_eq!(hash_files(workspace), expected);
    output
}

/// Downloads and audits `round` into `result-ROUND`, with device 0's stored receipt.
async fn assert_result(service: &Service, round: u64, expected: impl AsRef<[i64]>) {
    service.wait_for_outcome(round).await;
    let bundle = format!("result-{round}");
    service.run_client_command(&format!(
        "result {round} --wait --output {bundle} --receipt receipts/{round}-0.receipt"
    ));
    let (path, expected) = (service.workspace.resolve(bundle), expected.as_ref());
    assert_eq!(
        npy::read_sum(&path.join("sum.npy"), expected.len()).unwrap(),
        expected
    );
}

/// Requires `round`, for which device 0 has a receipt, to be reported as a part of a gap.
fn assert_abandoned(service: &Service, round: u64) {
    let command = format!(
        "result {round} --output abandoned --receipt receipts/{round}-0.receipt --trust task/trust.toml --url {}",
        service.get_url()
    );
    let output = service.workspace.build_command(&command).output().unwrap();
    let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    assert!(
        output.status.code() == Some(3) && text.contains("gap"),
        "{text}"
    );
    assert!(!service.workspace.resolve("abandoned/sum.npy").exists());
}

/// Saves the trust file that devices have before the migration, and keep after it.
fn save_device_trust(workspace: &Workspace) {
    workspace.write_file("device-trust.toml", workspace.read_text("task/trust.toml"));
}

/// Runs `command` on the first aggregator, with the trust file of [`save_device_trust`].
#[track_caller]
fn run_device_command(service: &Service, command: &str) {
    let url = service.get_url();
    (service.workspace).expect_success(&format!("{command} --trust device-trust.toml --url {url}"));
}

fn assign_model(service: &Service, model: &str, round: u64) {
    service.run_client_command(&format!(
        "set-model {model} --round {round} --trainer-key task/authority/trainer.key"
    ));
}

/// Runs `statement` on the SQLite ledger, and returns the number of changed records.
fn edit_ledger(workspace: &Workspace, statement: &str) -> usize {
    let ledger = rusqlite::Connection::open(workspace.resolve("task/storage/ledger/ledger.sqlite"));
    ledger.unwrap().execute(statement, []).unwrap()
}

/// `options` name the open round's model, if it has one.
fn assert_revocation(service: &Service, options: &str) {
    let expected = service.workspace.read_text("revoked-id.txt");
    assert_eq!(service.run_operator_command("revoke --list"), expected);
    let command = format_submit_command(service, "revoked", "2-0");
    (service.workspace).expect_failure(
        &format!("{command} {options}"),
        1,
        "has revoked this device",
    );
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
