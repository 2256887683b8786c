//! A running deployment, with the operator's commands and a device's client.

use std::fs;
use std::path::Path;
use std::process::Command;
use std::sync::Arc;

use onesum_admin::StoragePlan;
use onesum_aggregator::{AggregatorConfig, RoundControl};
use onesum_client::{Client, Wait};
use onesum_cluster::{
    Backend, Cluster, Enroller, InitOptions, layout, read_cluster_access, read_toml,
};
use onesum_protocol::api::{STATUS_PATH, Status};
use onesum_protocol::{AbortReason, Device, MIN_MEMBER_COUNT, Round, RoundNumber, Trust};
use onesum_quorum::Quorum;
use onesum_state::ClusterAccess;
pub use onesum_testing::apply_timeout;
use onesum_testing::{find_program, wait_until, wait_until_async};
use onesum_transport::raise_open_file_limit;
use url::Url;

use crate::phones::{Cohort, Phone, prepare_phones};
use crate::support::{TIMEOUT, Workspace, build_http_client, get_program};

pub const FLOOR: usize = MIN_MEMBER_COUNT as usize;
pub const AGGREGATORS: [&str; 3] = ["aggregator-0", "aggregator-1", "aggregator-2"];
pub const ENCLAVES: [&str; 4] = ["enclave-0", "enclave-1", "enclave-2", "enclave-3"];
pub const ETCD_MEMBERS: [&str; 3] = ["etcd-0", "etcd-1", "etcd-2"];

/// The argument with which an operator's command finds the ledger and the stores.
pub const CONFIG_ARGUMENT: &str = "--config task/aggregator-0/config.toml";

pub fn build_options(backend: Backend) -> InitOptions {
    InitOptions {
        dimension: 101,
        round_seconds: 3600,
        backend,
        has_models: Some(false),
        ..InitOptions::default()
    }
}

pub struct Service {
    pub cluster: Cluster,
    pub workspace: Workspace,
    enroller: Enroller,
}

impl Service {
    /// Creates the deployment `task`, without starting a node.
    pub fn create(options: InitOptions) -> Self {
        let workspace = Workspace::new();
        let cluster = Cluster::create(
            &workspace.resolve("task"),
            Path::new(get_program()),
            options,
        );
        Self::new(workspace, cluster.unwrap())
    }

    /// `cluster` must be the workspace's deployment `task`.
    pub fn new(workspace: Workspace, cluster: Cluster) -> Self {
        // Concurrent tests together pass the usual soft limit of 1,024 file descriptors.
        raise_open_file_limit();
        Self {
            enroller: Enroller::open(cluster.get_directory()).unwrap(),
            cluster,
            workspace,
        }
    }

    pub async fn start(options: InitOptions) -> Self {
        let mut service = Self::create(options);
        service.start_nodes().await;
        service
    }

    /// Starts every node that is not running, and waits until all are ready.
    pub async fn start_nodes(&mut self) {
        self.cluster.start_all().unwrap();
        self.cluster.wait_until_ready(TIMEOUT).await.unwrap();
    }

    /// Starts one node, and waits until all started nodes are ready.
    pub async fn start_node(&mut self, name: &str) {
        self.cluster.start(name).unwrap();
        self.cluster.wait_until_ready(TIMEOUT).await.unwrap();
    }

    pub fn kill_nodes(&mut self, names: &[&str]) {
        for name in names {
            self.cluster.kill(name).unwrap();
        }
    }

    pub fn wait_for_clean_exit(&mut self, name: &str) {
        wait_until("the node has exited", || !self.cluster.is_running(name));
        assert!(
            self.cluster.kill(name).unwrap().unwrap().success(),
            "{name}"
        );
    }

    /// Restarts one node at a time, as an operator does.
    pub async fn restart_in_turn(&mut self, names: &[&str]) {
        for name in names {
            self.cluster.terminate(name).unwrap();
            self.wait_for_clean_exit(name);
            self.start_nodes().await;
        }
    }

    /// Returns a client of every aggregator, with the trust file as it is now.
    pub fn build_client(&self) -> Client {
        self.build_client_of(self.cluster.get_aggregator_urls())
    }

    pub fn build_client_of(&self, urls: Vec<Url>) -> Client {
        self.workspace.build_client(urls)
    }

    /// Returns the trust file with the chain that the aggregators serve.
    pub async fn fetch_trust(&self) -> Trust {
        let client = self.build_client();
        Arc::unwrap_or_clone(apply_timeout(client.fetch_epochs()).await.unwrap())
    }

    /// Connects to the replicas with an aggregator's certificate.
    pub fn connect_quorum(&self, trust: Trust) -> Quorum {
        let access = self.read_access();
        Quorum::connect(trust, &access.enclave_urls, &access.internal_tls).unwrap()
    }

    pub fn read_access(&self) -> ClusterAccess {
        read_cluster_access(&self.cluster.get_config_path(AGGREGATORS[0])).unwrap()
    }

    /// Edits the plan of every aggregator. It takes effect only if the storage is not yet formatted.
    pub fn edit_storage_plan(&self, edit: impl Fn(&mut StoragePlan)) {
        for name in AGGREGATORS {
            let path = (self.cluster.get_config_path(name)).with_file_name(StoragePlan::FILE_NAME);
            let mut plan = read_toml(&path).unwrap();
            edit(&mut plan);
            fs::write(path, toml::to_string(&plan).unwrap()).unwrap();
        }
    }

    pub fn edit_aggregator_config(&self, name: &str, edit: impl FnOnce(&mut AggregatorConfig)) {
        let path = self.cluster.get_config_path(name);
        let mut config = read_toml(&path).unwrap();
        edit(&mut config);
        fs::write(path, toml::to_string(&config).unwrap()).unwrap();
    }

    /// Runs an operator's command, and returns its standard output.
    #[track_caller]
    pub fn run_operator_command(&self, command: &str) -> String {
        self.workspace
            .expect_success(&format!("{command} {CONFIG_ARGUMENT}"))
    }

    #[track_caller]
    pub fn expect_operator_failure(&self, command: &str, expected_message: &str) {
        self.workspace
            .expect_failure(&format!("{command} {CONFIG_ARGUMENT}"), 1, expected_message);
    }

    /// Makes a new ledger the task's after the loss of the ledger and of every store.
    pub fn replace_storage(&self, restore_command: &str) {
        self.run_operator_command("format");
        self.activate_ledger(&self.run_operator_command(restore_command), "");
    }

    /// Runs the `activate` command that `output` names, with `options`.
    #[track_caller]
    pub fn activate_ledger(&self, output: &str, options: &str) -> String {
        self.run_operator_command(&format!("{} {options}", find_activate_command(output)))
    }

    /// Runs a device's or an auditor's command, and returns its standard output.
    #[track_caller]
    pub fn run_client_command(&self, command: &str) -> String {
        let url = self.get_url();
        self.workspace
            .expect_success(&format!("{command} --trust task/trust.toml --url {url}"))
    }

    /// Returns the first aggregator's URL.
    pub fn get_url(&self) -> Url {
        self.cluster.get_aggregator_urls().swap_remove(0)
    }

    /// Returns the body of the first aggregator's reply.
    pub async fn fetch_text(&self, path: &str) -> String {
        let request =
            build_http_client(self.cluster.get_trust()).get(self.get_url().join(path).unwrap());
        request.send().await.unwrap().text().await.unwrap()
    }

    pub async fn fetch_status(&self) -> Status {
        serde_json::from_str(&self.fetch_text(STATUS_PATH).await).unwrap()
    }

    /// Reads the enrolment key again, after a rotation.
    pub fn reload_enroller(&mut self) {
        self.enroller = Enroller::open(self.cluster.get_directory()).unwrap();
    }

    pub fn enroll_devices(&self, count: usize) -> Vec<Device> {
        (0..count).map(|_| self.enroller.enroll_device()).collect()
    }

    /// Enrols `count` new devices, and prepares their uploads.
    pub fn prepare_phones(&self, round: &Round, count: usize) -> Vec<Arc<Phone>> {
        prepare_phones(round, &self.enroll_devices(count))
    }

    /// Waits until every aggregator offers round `number`, and returns its empty cohort.
    pub async fn wait_for_round(&self, number: u64) -> Cohort {
        let mut open_round = None;
        for url in self.cluster.get_aggregator_urls() {
            let client = self.build_client_of(vec![url]);
            wait_until_async("the round is open", async || {
                let round = client.fetch_open_round().await.unwrap().round;
                open_round.insert(round).number() == RoundNumber(number)
            })
            .await;
        }
        Cohort::new(open_round.unwrap())
    }

    /// Waits for round `number`, and gives `count` new devices a receipt in it.
    pub async fn fill_round(&self, number: u64, count: usize) -> Cohort {
        let mut cohort = self.wait_for_round(number).await;
        let phones = self.prepare_phones(&cohort.round, count);
        cohort.upload_all(&self.build_client(), &phones).await;
        cohort
    }

    /// Opens the ledger, for a test that moves a round's clock.
    pub async fn connect_round_control(&self) -> RoundControl {
        let ledger = self.read_access().open_ledger().await.unwrap();
        RoundControl::new(ledger, self.workspace.read_trust())
    }

    /// Closes the cohort's round, which must then publish exactly that cohort.
    pub async fn publish_round(&self, cohort: &Cohort) {
        self.run_operator_command(&format!("close {}", cohort.round.number()));
        cohort.assert_published(&self.build_client()).await;
    }

    pub async fn wait_for_outcome(&self, number: u64) {
        let client = self.build_client();
        let outcome = client.fetch_outcome(RoundNumber(number), Wait::UntilFinal);
        apply_timeout(outcome).await.unwrap();
    }

    /// Audits round `number`, which must be aborted for `reason`, and returns its member count.
    pub async fn expect_abort(&self, number: u64, reason: AbortReason) -> usize {
        let client = self.build_client();
        let audit = client.audit_round(RoundNumber(number), None, Wait::UntilFinal);
        let (result, _) = apply_timeout(audit).await.unwrap();
        assert_eq!(result.abort_reason(), Some(reason));
        assert!(result.sum.is_none());
        result.member_count() as usize
    }
}

impl Drop for Service {
    /// Shows the nodes' logs when a test fails.
    fn drop(&mut self) {
        if std::thread::panicking() {
            for node in self.cluster.get_nodes() {
                let log = fs::read_to_string(self.cluster.get_log_path(&node.name));
                let log = log.unwrap_or_default();
                let lines: Vec<_> = log.lines().collect();
                let tail = lines[lines.len().saturating_sub(8)..].join("\n");
                eprintln!("--- {}\n{tail}", node.name);
            }
        }
    }
}

/// Returns the `activate --replace LEDGER_ID` that the `output` of a command names.
#[track_caller]
pub fn find_activate_command(output: &str) -> String {
    let (_, rest) = output
        .split_once("onesum activate --replace ")
        .expect(output);
    let ledger_id = rest.split([' ', '`', '\n']).next().unwrap();
    format!("activate --replace {}", ledger_id.trim_matches('\''))
}

/// Leaves `directory` as a new disk would be.
pub fn empty_directory(directory: &Path) {
    // A running node may finish a write during the removal.
    while let Err(error) = fs::remove_dir_all(directory) {
        assert_eq!(error.kind(), std::io::ErrorKind::DirectoryNotEmpty);
    }
    fs::create_dir_all(directory).unwrap();
}

/// Runs `etcdctl` in the directory of the etcd member `name`, against that member and with its
/// certificate. Returns the standard output, or the standard error of a failure.
pub fn run_etcdctl(host_directory: &Path, name: &str, arguments: &str) -> Result<String, String> {
    let output = Command::new(find_program("etcdctl"))
        .env_clear()
        .current_dir(host_directory.join(name))
        .args("--cacert tls-authority.pem --cert peer.pem --key peer.key --endpoints".split(' '))
        .arg(read_etcd_setting(
            host_directory,
            name,
            "advertise-client-urls",
        ))
        .args(arguments.split_whitespace())
        .output()
        .unwrap();
    match output.status.success() {
        true => Ok(String::from_utf8(output.stdout).unwrap()),
        false => Err(String::from_utf8(output.stderr).unwrap()),
    }
}

/// Creates each etcd member's data directory from the snapshot `saved.db` of the host's directory.
pub fn restore_etcd_snapshot(host_directory: &Path) {
    for name in ETCD_MEMBERS {
        let keys = [
            "name",
            "data-dir",
            "initial-cluster",
            "initial-cluster-token",
            "initial-advertise-peer-urls",
        ];
        let options =
            keys.map(|key| format!("--{key} {}", read_etcd_setting(host_directory, name, key)));
        let arguments = format!("snapshot restore ../saved.db {}", options.join(" "));
        run_etcdctl(host_directory, name, &arguments).unwrap();
    }
}

/// Returns the value of a top-level key of an etcd member's config file.
pub fn read_etcd_setting(host_directory: &Path, name: &str, key: &str) -> String {
    let config =
        fs::read_to_string(host_directory.join(name).join(layout::ETCD_CONFIG_FILE)).unwrap();
    let mut lines = config.lines();
    let value = lines.find_map(|line| line.strip_prefix(key)?.strip_prefix(": "));
    value.unwrap().trim_matches('"').to_owned()
}
