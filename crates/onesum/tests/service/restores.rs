//! Directories that return to an earlier copy, or are emptied, while their nodes are stopped.
//!
//! A round that lost receipts must end in a public abort, and a round that has an outcome must get
//! neither another receipt nor another outcome. Only a new ledger needs an operator's command.

use std::fs;
use std::net::TcpListener;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use onesum_aggregator::AggregatorConfig;
use onesum_client::Wait;
use onesum_cluster::{Backend, Role, layout, read_cluster_access, read_toml};
use onesum_protocol::api::{ErrorCode, Problem};
use onesum_protocol::{AbortReason, RoundNumber};
use onesum_quorum::Quorum;
use onesum_testing::{wait_for_value, wait_until, wait_until_async};
use tokio::time::timeout;
use url::Url;

use crate::harness::{AGGREGATORS, ENCLAVES, FLOOR, Service, build_options, empty_directory};
use crate::phones::{Cohort, Phone, certify_phones, release_batches, start_upload};
use crate::support::{TIMEOUT, build_http_client, list_files};

/// How long a request that must not succeed is retried. A node that starts answers within 3 s.
const REFUSAL_DURATION: Duration = Duration::from_secs(10);
const STORAGE_ROLES: &[Role] = &[Role::Aggregator, Role::Store, Role::Etcd];
const ALL_ROLES: &[Role] = &[Role::Aggregator, Role::Store, Role::Etcd, Role::Enclave];

#[tokio::test(flavor = "multi_thread")]
async fn restored_storage_aborts_the_round_while_the_replicas_run() {
    check_restored_storage(Backend::Local, STORAGE_ROLES).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn restored_storage_aborts_the_round_after_every_node_restarts() {
    check_restored_storage(Backend::Local, ALL_ROLES).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn restored_etcd_and_stores_abort_the_round_after_every_node_restarts() {
    check_restored_storage(Backend::Cluster, ALL_ROLES).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn restored_storage_aborts_a_round_whose_release_is_certified() {
    let mut service = Service::start(build_options(Backend::Local)).await;
    let client = service.build_client();
    let mut cohort = service.wait_for_round(1).await;
    let phones = service.prepare_phones(&cohort.round, FLOOR + 5);
    cohort.upload_all(&client, &phones[..FLOOR]).await;
    let directories = list_storage_directories(&service, Backend::Local);
    let snapshot = Snapshot::take(&mut service, STORAGE_ROLES, directories).await;
    cohort.upload_all(&client, &phones[FLOOR..]).await;

    // The test acts as a finalizer that crashes once it has the key.
    service.kill_nodes(&AGGREGATORS);
    let quorum = service.connect_quorum(service.workspace.read_trust());
    let batches = certify_phones(&quorum, &cohort.round, &phones).await;
    let release = release_batches(&quorum, &cohort.round, &batches)
        .await
        .unwrap();

    snapshot.restore(&mut service);
    assert_only_round_1_is_lost(&mut service).await;
    let audit = client.audit_round(RoundNumber(1), None, Wait::UntilFinal);
    assert_eq!(audit.await.unwrap().0.released_set(), Some(release.members));
}

#[tokio::test(flavor = "multi_thread")]
async fn storage_that_is_emptied_in_round_1_aborts_the_round() {
    let mut service = Service::start(build_options(Backend::Local)).await;
    service.fill_round(1, 5).await;
    kill_roles(&mut service, ALL_ROLES);
    empty_directory(&service.workspace.resolve("task/storage"));
    replace_storage(&mut service);
    assert_only_round_1_is_lost(&mut service).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn two_replicas_that_missed_a_receipt_do_not_deny_it_after_a_restore() {
    let mut service = Service::start(build_options(Backend::Local)).await;
    let partition = Partition::new(&service);
    let (snapshot, phone) = issue_receipt_at_fewest_replicas(&mut service, &partition, 0).await;
    snapshot.restore(&mut service);
    partition.restart_aggregators(&mut service, 2..4);

    let base_path = service.cluster.get_trust().build_base_path().unwrap();
    let url = (service.get_url()).join(&(base_path + &phone.upload.ticket.build_path()));
    let (url, http) = (url.unwrap(), build_http_client(service.cluster.get_trust()));
    let wait_for_other_answer = wait_for_value(async || {
        let reply = http.get(url.clone()).send().await.ok()?;
        let problem: Problem = serde_json::from_slice(&reply.bytes().await.ok()?).unwrap();
        (problem.code != ErrorCode::Unavailable).then_some(problem)
    });
    let answer = timeout(REFUSAL_DURATION, wait_for_other_answer).await;
    assert!(answer.is_err(), "{answer:?}");
    wait_until_async("the error names the replicas", async || {
        service.fetch_text(url.path()).await.contains("replicas")
    })
    .await;
    partition.restart_aggregators(&mut service, 0..4);
    assert_only_round_1_is_lost(&mut service).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn restored_storage_aborts_the_round_although_two_replicas_lost_its_watermark() {
    let mut service = Service::start(build_options(Backend::Local)).await;
    let partition = Partition::new(&service);
    let (snapshot, _) = issue_receipt_at_fewest_replicas(&mut service, &partition, FLOOR).await;
    snapshot.restore(&mut service);
    // No aggregator runs, so only a catch-up can give each new replica the watermark.
    service.kill_nodes(&AGGREGATORS);
    let mut access = read_cluster_access(&service.cluster.get_config_path(AGGREGATORS[0])).unwrap();
    access.enclave_urls.clone_from(&partition.enclave_urls);
    let trust = service.workspace.read_trust();
    let quorum = Quorum::connect(trust, &access.enclave_urls, &access.internal_tls).unwrap();
    for name in &ENCLAVES[..2] {
        service.erase_replicas(&[name]);
        service.cluster.start(name).unwrap();
        wait_until_async("the replica has joined", async || {
            quorum.probe_replicas().await.iter().all(Result::is_ok)
        })
        .await;
    }
    partition.restart_aggregators(&mut service, 0..4);
    service.start_nodes().await;
    service.run_operator_command("close 1");
    assert_only_round_1_is_lost(&mut service).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn finished_round_gets_no_receipt_while_the_replicas_are_stopped() {
    check_start_without_replicas(|service, name| service.kill_nodes(&[name])).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn finished_round_gets_no_receipt_while_the_replicas_are_paused() {
    check_start_without_replicas(|service, name| service.cluster.pause(name).unwrap()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn restored_deployment_directory_gives_no_receipt_and_no_second_outcome() {
    let mut service = Service::start(build_options(Backend::Local)).await;
    let directories = vec![service.workspace.resolve("task")];
    let (_, late_phone) = publish_and_restore(&mut service, ALL_ROLES, directories).await;
    service.cluster.start_all().unwrap();

    assert_no_receipt(&service, &late_phone).await;
    service.expect_operator_failure("close 1", "run `onesum recover`");
    let control = service.connect_round_control().await;
    (control
        .set_remaining_time(RoundNumber(1), Duration::ZERO)
        .await)
        .unwrap();
    let client = service.build_client();
    let outcome = client.fetch_outcome(RoundNumber(1), Wait::UntilFinal);
    let outcome = timeout(REFUSAL_DURATION, outcome).await;
    assert!(
        !matches!(outcome, Ok(Ok(_))),
        "round 1 has a second outcome"
    );

    wait_until("the status reports every replica's state as lost", || {
        let status = service.run_client_command("status");
        let replicas = status.lines().filter(|line| line.starts_with("replica"));
        replicas
            .filter(|line| line.contains("without its state"))
            .count()
            == ENCLAVES.len()
    });
}

/// Takes a snapshot of the storage with `member_count` members. Then one more device gets a receipt
/// from replicas 0 and 1 or, if those do not suffice, from replicas 0 to 2.
async fn issue_receipt_at_fewest_replicas(
    service: &mut Service,
    partition: &Partition,
    member_count: usize,
) -> (Snapshot, Arc<Phone>) {
    let cohort = service.fill_round(1, member_count).await;
    let directories = list_storage_directories(service, Backend::Local);
    let snapshot = Snapshot::take(service, STORAGE_ROLES, directories).await;
    partition.restart_aggregators(service, 0..2);
    let phone = service.prepare_phones(&cohort.round, 1).remove(0);
    let mut upload = pin!(start_upload(&service.build_client(), &phone));
    let (_, receipt) = match timeout(REFUSAL_DURATION, &mut upload).await {
        Ok(result) => result,
        Err(_) => {
            partition.restart_aggregators(service, 0..3);
            upload.await
        }
    };
    receipt.unwrap();
    (snapshot, phone)
}

async fn check_restored_storage(backend: Backend, stopped_roles: &'static [Role]) {
    let mut service = Service::start(build_options(backend)).await;
    service.fill_round(1, FLOOR).await;
    let directories = list_storage_directories(&service, backend);
    let snapshot = Snapshot::take(&mut service, stopped_roles, directories).await;
    service.fill_round(1, 5).await;
    snapshot.restore(&mut service);
    assert_only_round_1_is_lost(&mut service).await;
}

async fn check_start_without_replicas(disable_replica: impl Fn(&mut Service, &str)) {
    let mut service = Service::start(build_options(Backend::Local)).await;
    let directories = list_storage_directories(&service, Backend::Local);
    let (cohort, late_phone) = publish_and_restore(&mut service, STORAGE_ROLES, directories).await;
    for name in ENCLAVES {
        disable_replica(&mut service, name);
    }
    for name in AGGREGATORS {
        service.cluster.start(name).unwrap();
    }
    assert_no_receipt(&service, &late_phone).await;

    for name in ENCLAVES {
        service.cluster.start(name).unwrap();
        service.cluster.resume(name).unwrap();
    }
    service.cluster.wait_until_ready(TIMEOUT).await.unwrap();
    assert_no_receipt(&service, &late_phone).await;
    // The result's files were lost with the stores, but the replicas hold its certificate.
    let outcome = wait_for_value(async || {
        let mut outcomes = service.fetch_status().await.outcomes.into_iter();
        outcomes.find(|outcome| outcome.round == RoundNumber(1))
    })
    .await;
    assert_eq!(outcome.abort_reason, None);
    assert_eq!(outcome.member_count as usize, cohort.receipts.len());
    let cohort = service.fill_round(2, FLOOR).await;
    service.publish_round(&cohort).await;
}

/// Publishes round 1, and restores a snapshot that lacks one of its members. Returns the members,
/// and an upload for that round that has not been sent.
async fn publish_and_restore(
    service: &mut Service,
    stopped_roles: &'static [Role],
    directories: Vec<PathBuf>,
) -> (Cohort, Arc<Phone>) {
    let mut cohort = service.fill_round(1, FLOOR).await;
    let snapshot = Snapshot::take(service, stopped_roles, directories).await;
    let mut phones = service.prepare_phones(&cohort.round, 2);
    let late_phone = phones.pop().unwrap();
    cohort.upload_all(&service.build_client(), &phones).await;
    service.publish_round(&cohort).await;
    snapshot.restore(service);
    (cohort, late_phone)
}

/// Starts every node, and activates new storage.
fn replace_storage(service: &mut Service) {
    service.cluster.start_all().unwrap();
    service.run_operator_command("format");
    let mut output = String::new();
    wait_until("enough replicas answer the command", || {
        output = service.run_operator_command("restore");
        output.contains("onesum activate")
    });
    service.activate_ledger(&output, "");
}

async fn assert_only_round_1_is_lost(service: &mut Service) {
    service.start_nodes().await;
    service.expect_abort(1, AbortReason::StorageLost).await;
    let cohort = service.fill_round(2, FLOOR).await;
    service.publish_round(&cohort).await;
}

async fn assert_no_receipt(service: &Service, phone: &Phone) {
    let client = service.build_client();
    let result = timeout(REFUSAL_DURATION, client.upload(&phone.upload)).await;
    assert!(
        !matches!(result, Ok(Ok(_))),
        "a finished round gave a receipt"
    );
}

/// Makes running replicas unreachable for the aggregators, which get a listener that never replies.
struct Partition {
    enclave_urls: Vec<Url>,
    listener: TcpListener,
}

impl Partition {
    fn new(service: &Service) -> Self {
        let path = service.cluster.get_config_path(AGGREGATORS[0]);
        Self {
            enclave_urls: read_toml::<AggregatorConfig>(&path).unwrap().enclave_urls,
            listener: TcpListener::bind("127.0.0.1:0").unwrap(),
        }
    }

    fn restart_aggregators(&self, service: &mut Service, reachable_indexes: Range<usize>) {
        let silent_url = format!("https://{}", self.listener.local_addr().unwrap());
        let urls = Vec::from_iter((self.enclave_urls.iter().enumerate()).map(|(index, url)| {
            match reachable_indexes.contains(&index) {
                true => url.clone(),
                false => silent_url.parse().unwrap(),
            }
        }));
        service.kill_nodes(&AGGREGATORS);
        for name in AGGREGATORS {
            service.edit_aggregator_config(name, |config| config.enclave_urls = urls.clone());
            service.cluster.start(name).unwrap();
        }
    }
}

/// Copies of directories, taken and restored while the nodes of `stopped_roles` are stopped.
struct Snapshot {
    stopped_roles: &'static [Role],
    directories: Vec<PathBuf>,
}

impl Snapshot {
    /// Starts the nodes again afterwards.
    async fn take(
        service: &mut Service,
        stopped_roles: &'static [Role],
        directories: Vec<PathBuf>,
    ) -> Self {
        kill_roles(service, stopped_roles);
        for (index, directory) in directories.iter().enumerate() {
            copy_directory(directory, &Self::build_copy_path(service, index));
        }
        service.start_nodes().await;
        Self {
            stopped_roles,
            directories,
        }
    }

    /// Leaves the nodes stopped. A SQLite ledger is overwritten in place, so it keeps its identity
    /// as after a disk snapshot, and only the replicas' watermarks reveal the restore.
    fn restore(self, service: &mut Service) {
        kill_roles(service, self.stopped_roles);
        for (index, directory) in self.directories.iter().enumerate() {
            for path in list_files(directory) {
                if !path.ends_with("ledger.sqlite") {
                    fs::remove_file(path).unwrap();
                }
            }
            copy_directory(&Self::build_copy_path(service, index), directory);
        }
    }

    fn build_copy_path(service: &Service, index: usize) -> PathBuf {
        service.workspace.resolve(format!("copy-{index}"))
    }
}

/// Lists the directories that hold the ledger and the blobs.
fn list_storage_directories(service: &Service, backend: Backend) -> Vec<PathBuf> {
    let cluster = &service.cluster;
    match backend {
        Backend::Local => vec![cluster.get_directory().join(layout::STORAGE_DIRECTORY)],
        Backend::Cluster => (cluster.get_nodes().iter())
            .filter(|node| matches!(node.role, Role::Store | Role::Etcd))
            .map(|node| cluster.get_data_directory(&node.name))
            .collect(),
    }
}

fn kill_roles(service: &mut Service, roles: &[Role]) {
    for node in service.cluster.get_nodes().to_vec() {
        if roles.contains(&node.role) {
            service.kill_nodes(&[&node.name]);
        }
    }
}

fn copy_directory(source: &Path, destination: &Path) {
    let status = Command::new("cp")
        .args(["--archive", "--no-target-directory"])
        .args([source, destination])
        .status();
    assert!(status.unwrap().success());
}
