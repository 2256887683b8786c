//! Data that release f86b687 wrote, after the upgrade that `CHANGELOG.md` describes.
//! `fixtures/v1/README.md` lists the files and derives the sums.

use std::fs;
use std::path::Path;

use onesum_client::npy;
use onesum_cluster::{Backend, Cluster, PortReservation};
use onesum_testing::extract_fixture;

use crate::harness::{FLOOR, Service, empty_directory, restore_etcd_snapshot};
use crate::support::{Workspace, get_program, list_files};

type Sum = [i64; 4];

const FIXTURE_BASE_PORT: u16 = 15_400;
const LOCAL_ROUND_1_SUM: Sum = [1_011, -499_480, 2_149_630_631_177, -2_149_631_131_608];
const CLUSTER_ROUND_1_SUM: Sum = [1_001, -499_500, 2_149_630_631_147, -2_149_631_131_648];
const ROUND_2_SUM: Sum = [2_000, -999_000, 2_147_483_147_500, -2_147_483_648_000];
/// The contents of `updates/3-0.npy`, which no device has submitted.
const UNUSED_UPDATE: Sum = [3, 0, i32::MAX as i64, i32::MIN as i64];

#[tokio::test(flavor = "multi_thread")]
async fn version_1_deployment_on_sqlite_continues_its_open_round() {
    check_upgraded_deployment(Backend::Local, LOCAL_ROUND_1_SUM).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn version_1_deployment_on_etcd_continues_its_open_round() {
    check_upgraded_deployment(Backend::Cluster, CLUSTER_ROUND_1_SUM).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn version_1_round_with_release_votes_is_published() {
    let mut service = upgrade_fixture(Backend::Local, "task-released");
    service.start_nodes().await;
    assert_result(&service, 2, "task/trust.toml", ROUND_2_SUM).await;
    let cohort = service.fill_round(3, FLOOR).await;
    service.publish_round(&cohort).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn version_1_backup_restores_results_and_revocations() {
    let mut service = upgrade_fixture(Backend::Local, "task");
    empty_directory(&service.workspace.resolve("task/storage"));
    service.start_nodes().await;
    service.run_operator_command("restore backup");
    assert_result(&service, 1, "old-trust.toml", LOCAL_ROUND_1_SUM).await;
    assert_revocation(&service);
}

async fn check_upgraded_deployment(backend: Backend, round_1_sum: Sum) {
    let mut service = upgrade_fixture(backend, "task");
    service.start_nodes().await;
    let workspace = &service.workspace;
    workspace.expect_success("verify bundle --trust old-trust.toml --receipt receipts/1-0.receipt");
    assert_eq!(read_sum(workspace, "bundle"), round_1_sum);
    assert_result(&service, 1, "old-trust.toml", round_1_sum).await;
    assert_revocation(&service);

    let format_submit = |device, update| format_submit_command(&service, device, update);
    workspace.expect_failure(&format_submit("0", "1-0"), 1, "already saved in round 1");
    workspace.expect_success(&format_submit("0", "2-0"));
    let [repeated, original] = ["new.receipt", "receipts/2-0.receipt"]
        .map(|path| fs::read(workspace.resolve(path)).unwrap());
    assert_eq!(repeated, original);

    workspace.expect_success(&format_submit("unused", "3-0"));
    service.run_operator_command("close 2");
    let expected = std::array::from_fn(|index| ROUND_2_SUM[index] + UNUSED_UPDATE[index]);
    assert_result(&service, 2, "task/trust.toml", expected).await;
    workspace.expect_success("verify result-2 --trust task/trust.toml --receipt new.receipt");

    let cohort = service.fill_round(3, FLOOR).await;
    workspace.expect_failure(&format_submit("0", "2-0"), 1, "already saved in round 2");
    service.publish_round(&cohort).await;
    service.wait_for_round(4).await;
    workspace.expect_success(&format_submit("0", "3-0"));
    service.run_client_command("audit --wait --to 3");
    let output = service.run_operator_command("backup backup");
    assert!(output.contains("last round: 3\n"), "{output}");
}

/// Extracts the stopped deployment `name` as `task`, and upgrades it without starting a node.
fn upgrade_fixture(backend: Backend, name: &str) -> Service {
    let workspace = Workspace::new();
    extract_fixture(&format!("v1/{backend}"), &workspace.resolve(""));
    let directory = workspace.resolve("task");
    if name != "task" {
        fs::remove_dir_all(&directory).unwrap();
        fs::rename(workspace.resolve(name), &directory).unwrap();
    }
    relocate_ports(&directory, workspace.get_base_port());
    workspace.write_file("old-trust.toml", workspace.read_text("task/trust.toml"));

    workspace.expect_success("upgrade-enclave task");
    workspace.expect_success("upgrade-enclave task --activate");

    let cluster = Cluster::open(&directory, Path::new(get_program())).unwrap();
    if backend == Backend::Cluster {
        restore_etcd_snapshot(&cluster);
    }
    Service::new(workspace, cluster)
}

fn relocate_ports(directory: &Path, base_port: u16) {
    for path in list_files(directory) {
        if path
            .extension()
            .is_some_and(|extension| extension == "toml" || extension == "yaml")
        {
            let mut text = fs::read_to_string(&path).unwrap();
            for offset in 0..PortReservation::PORT_COUNT {
                let [old, new] = [FIXTURE_BASE_PORT, base_port]
                    .map(|base| format!("127.0.0.1:{}", base + offset));
                text = text.replace(&old, &new);
            }
            fs::write(path, text).unwrap();
        }
    }
}

/// Downloads and audits `round`, which must include device 0's stored receipt.
async fn assert_result(service: &Service, round: u64, trust_path: &str, expected: Sum) {
    service.wait_for_outcome(round).await;
    let (url, bundle) = (service.get_url(), format!("result-{round}"));
    service.workspace.expect_success(&format!(
        "result {round} --wait --trust {trust_path} --url {url} --output {bundle} --receipt receipts/{round}-0.receipt"
    ));
    assert_eq!(read_sum(&service.workspace, &bundle), expected);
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
