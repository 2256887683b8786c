//! Launchers with real enclave processes, in a temporary directory and on loopback ports.

#![allow(dead_code, reason = "the tests and the benchmark use different parts")]

pub mod load;

use std::collections::BTreeSet;
use std::fs;
use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::sync::Mutex;

use onesum_enclave::Secret;
use onesum_enclave::message::{CALL_PATH, Reply, Request};
use onesum_launcher::{
    Ceremony, LauncherConfig, LauncherError, PermitScope, grant_permit, measure_binary,
    run_launcher,
};
use onesum_log::RecoveryBase;
use onesum_protocol::testing::Fixture;
use onesum_protocol::{Digest, Document, Round, RoundNumber, TaskParameters};
use onesum_quorum::{LinkRequest, Quorum};
use onesum_testing::wait_until_async;
use onesum_transport::pki::{Authority, CertificateUsage};
use onesum_transport::{ClientTls, ServerConfig, ServerTls};
use reqwest::{Client, RequestBuilder};
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;
use tokio::task::JoinHandle;
use tokio_util::sync::CancellationToken;
use url::Url;

pub const ENCLAVE_BINARY: &str = env!("CARGO_BIN_EXE_onesum-test-enclave");
pub const SWAP_BINARY: &str = env!("CARGO_BIN_EXE_onesum-test-enclave-with-swap");
pub const SANDBOX_BINARY: &str = env!("CARGO_BIN_EXE_onesum-test-sandbox");

type Launcher = (CancellationToken, JoinHandle<Result<(), LauncherError>>);

pub struct Cluster {
    pub fixture: Fixture,
    pub configs: Vec<LauncherConfig>,
    pub client_tls: ClientTls,
    pub directory: TempDir,
    launchers: Vec<Option<Launcher>>,
}

impl Cluster {
    /// Runs the key ceremony and writes every file, but starts nothing.
    pub fn install(max_clients: u32) -> Self {
        Self::install_with(4, |parameters| parameters.max_clients = max_clients)
    }

    fn install_with(replica_count: usize, edit: impl FnOnce(&mut TaskParameters)) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let root = directory.path();
        let ceremony = Ceremony::generate(replica_count);
        let mut fixture = Fixture::without_links(replica_count, |parameters| {
            parameters.voting_keys = ceremony.voting_keys();
            edit(parameters);
        });
        fixture.trust.platform_keys = ceremony.platform_keys();
        fixture.trust.measurements = [ENCLAVE_BINARY, SWAP_BINARY]
            .map(|path| measure_binary(Path::new(path)).unwrap())
            .into();

        let authority = Authority::generate().unwrap();
        let client_tls =
            issue_certificate(&authority, CertificateUsage::Client, &root.join("client"));
        let server = issue_certificate(&authority, CertificateUsage::Server, &root.join("server"));
        let server_tls = ServerTls {
            certificate: server.certificate,
            private_key: server.private_key,
            client_authority: Some(server.authority),
        };
        let configs = Vec::from_iter((0..replica_count).map(|index| {
            let config = LauncherConfig {
                platform_key: None,
                trust: root.join("trust.toml"),
                replica_index: index as u8,
                platform_secret: root.join(format!("secrets/{index}")),
                state_directory: root.join(format!("state/{index}")),
                allow_any_file_system: false,
                pid_file: root.join(format!("{index}.pid")),
                binary: Some(ENCLAVE_BINARY.into()),
                server: ServerConfig::new(find_free_address(), Some(server_tls.clone())),
            };
            (ceremony.install_replica(index as u8, &config.platform_secret)).unwrap();
            fixture.voting_keys[index] = derive_root_secret(&config).derive_voting_key();
            config
        }));
        let cluster = Self {
            fixture,
            configs,
            client_tls,
            directory,
            launchers: (0..replica_count).map(|_| None).collect(),
        };
        cluster.write_trust_file();
        cluster.permit_link(&cluster.sign_genesis(), PermitScope::Directory);
        cluster
    }

    pub async fn start(max_clients: u32) -> Self {
        Self::start_with(4, |parameters| parameters.max_clients = max_clients).await
    }

    pub async fn start_with(replica_count: usize, edit: impl FnOnce(&mut TaskParameters)) -> Self {
        let mut cluster = Self::install_with(replica_count, edit);
        cluster.start_replicas().await;
        cluster.complete_link(&cluster.sign_genesis()).await;
        cluster
    }

    pub fn write_trust_file(&self) {
        fs::write(
            &self.configs[0].trust,
            self.fixture.without_genesis().trust.to_toml(),
        )
        .unwrap();
    }

    pub async fn start_replicas(&mut self) {
        for index in 0..self.configs.len() {
            self.start_replica(index).await;
        }
    }

    pub async fn stop_replicas(&mut self) {
        for index in 0..self.configs.len() {
            self.stop_replica(index).await;
        }
    }

    pub async fn start_replica(&mut self, index: usize) {
        let (config, shutdown) = (&self.configs[index], CancellationToken::new());
        // Another test's fork holds a copy of an earlier listener until it executes its enclave.
        wait_until_async("nothing listens on the launcher's address", async || {
            std::net::TcpStream::connect(config.server.listen).is_err()
        })
        .await;
        let task = tokio::spawn(run_launcher(config.clone(), shutdown.clone()));
        wait_until_async("the launcher has started or failed", async || {
            config.pid_file.exists() || task.is_finished()
        })
        .await;
        if task.is_finished() {
            panic!("replica {index} did not start: {:?}", task.await);
        }
        self.launchers[index] = Some((shutdown, task));
    }

    pub async fn restart_with_swap(&mut self, index: usize) {
        self.stop_replica(index).await;
        self.configs[index].binary = Some(SWAP_BINARY.into());
        self.start_replica(index).await;
    }

    pub async fn stop_replica(&mut self, index: usize) {
        let (shutdown, task) = self.launchers[index].take().unwrap();
        shutdown.cancel();
        task.await.unwrap().unwrap();
    }

    /// Sends SIGKILL to the enclave process, and returns the error with which its launcher ends.
    pub async fn kill_replica(&mut self, index: usize) -> LauncherError {
        self.signal_enclave(index, Signal::KILL);
        let (_, task) = self.launchers[index].take().unwrap();
        task.await.unwrap().unwrap_err()
    }

    pub fn signal_enclave(&self, index: usize, signal: Signal) {
        kill_process(Pid::from_raw(self.read_process_id(index)).unwrap(), signal).unwrap();
    }

    pub fn read_process_id(&self, index: usize) -> i32 {
        let text = fs::read_to_string(&self.configs[index].pid_file).unwrap();
        text.trim().parse().unwrap()
    }

    pub fn read_process_status(&self, index: usize) -> procfs::process::Status {
        let process = procfs::process::Process::new(self.read_process_id(index));
        process.unwrap().status().unwrap()
    }

    pub fn get_process_directory(&self, index: usize) -> PathBuf {
        format!("/proc/{}", self.read_process_id(index)).into()
    }

    pub fn list_urls(&self) -> Vec<Url> {
        (self.configs.iter())
            .map(|config| format!("https://{}", config.server.listen).parse().unwrap())
            .collect()
    }

    pub fn connect(&self) -> Quorum {
        Quorum::connect(
            self.fixture.trust.clone(),
            &self.list_urls(),
            &self.client_tls,
        )
        .unwrap()
    }

    pub fn sign_genesis(&self) -> LinkRequest {
        let base = RecoveryBase::for_new_task(&self.fixture.without_genesis().trust);
        self.sign_recovery(base.unwrap(), 0)
    }

    pub fn sign_recovery(&self, base: RecoveryBase, recovery_count: u32) -> LinkRequest {
        let [first_key, second_key, _] = &self.fixture.owner_keys;
        LinkRequest::sign_recovery(base, recovery_count, [(0, first_key), (1, second_key)])
    }

    /// Returns the path of each permit.
    pub fn permit_link(&self, request: &LinkRequest, scope: PermitScope) -> Vec<PathBuf> {
        let proposal = request.to_proposal();
        (self.configs.iter())
            .map(|config| grant_permit(&config.platform_secret, &proposal, scope).unwrap())
            .collect()
    }

    /// Also waits until every replica has caught up.
    pub async fn complete_link(&mut self, request: &LinkRequest) {
        let quorum = self.connect();
        wait_until_async("the link is complete", async || {
            quorum.complete_link(request).await.is_ok()
        })
        .await;
        self.fixture.trust = quorum.get_trust();
        self.wait_until_ready().await;
    }

    /// Returns the outcome that aborts round 1.
    pub async fn build_abort(&self) -> onesum_protocol::Outcome {
        let round = self.fetch_round(1).await;
        (self.fixture).build_aborted_outcome(&round, Digest::default(), &Default::default())
    }

    pub async fn fetch_round(&self, number: u64) -> Round {
        let announcement = self.connect().fetch_announcement(RoundNumber(number)).await;
        announcement.unwrap().verify(&self.fixture.trust).unwrap()
    }

    /// Waits until all replicas have caught up.
    pub async fn wait_until_ready(&self) {
        let quorum = self.connect();
        wait_until_async("the replicas are ready", async || {
            let statuses = quorum.probe_replicas().await;
            statuses.iter().all(Result::is_ok)
        })
        .await;
    }
}

pub fn read_platform_secret(config: &LauncherConfig) -> Secret {
    Secret::from_bytes(
        *fs::read(&config.platform_secret)
            .unwrap()
            .last_chunk()
            .unwrap(),
    )
}

pub fn derive_root_secret(config: &LauncherConfig) -> Secret {
    read_platform_secret(config).derive_secret("onesum v1 enclave root secret", &[])
}

pub fn encode_status_request(cluster: &Cluster, challenge: u8) -> Vec<u8> {
    let request = Request::GetStatus {
        challenge: Digest([challenge; 32]),
    };
    request.encode_call(cluster.fixture.trust.task.id().0)
}

pub fn build_call(cluster: &Cluster, client: &Client, body: &[u8]) -> RequestBuilder {
    let url = cluster.list_urls()[0].join(CALL_PATH).unwrap();
    client.post(url).body(body.to_vec())
}

pub async fn send_call(call: RequestBuilder) -> Reply {
    Reply::from_bytes(&call.send().await.unwrap().bytes().await.unwrap()).unwrap()
}

/// Writes the authority's certificate and a new certificate for the loopback addresses.
pub fn issue_certificate(authority: &Authority, usage: CertificateUsage, stem: &Path) -> ClientTls {
    let issued = authority
        .issue(&[get_loopback_address().to_string()], usage)
        .unwrap();
    let write_file = |extension, content: &str| {
        let path = stem.with_extension(extension);
        fs::write(&path, content).unwrap();
        path
    };
    ClientTls {
        authority: write_file("authority", authority.certificate_pem()),
        certificate: write_file("certificate", &issued.certificate_pem),
        private_key: write_file("key", &issued.private_key_pem),
        revoked: Default::default(),
    }
}

/// A loopback address of this process alone, so that no other program takes a stopped replica's port.
fn get_loopback_address() -> std::net::Ipv4Addr {
    let [_, high, middle, low] = std::process::id().to_be_bytes();
    [127, high | 0x80, middle, low].into()
}

/// Returns a free port that no other test of this process has been given.
fn find_free_address() -> std::net::SocketAddr {
    static USED_PORTS: Mutex<BTreeSet<u16>> = Mutex::new(BTreeSet::new());
    loop {
        let listener = TcpListener::bind((get_loopback_address(), 0)).unwrap();
        let address = listener.local_addr().unwrap();
        if USED_PORTS.lock().unwrap().insert(address.port()) {
            return address;
        }
    }
}
