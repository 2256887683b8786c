//! A three-member etcd cluster that requires client certificates.

use std::fs;
use std::sync::Arc;
use std::time::Duration;

use onesum_cluster::PortReservation;
use onesum_storage::{Ledger, LedgerConfig, open_ledger};
use onesum_testing::wait_until_async;
use onesum_transport::build_client;
use tempfile::TempDir;
use url::Url;

use super::process::{Process, build_command};
use super::proxy::{Isolation, PeerProxy};
use super::tls::Certificates;

pub struct EtcdCluster {
    pub members: Vec<EtcdMember>,
    pub certificates: Certificates,
    extra_arguments: &'static [&'static str],
    isolation: Isolation,
    directory: TempDir,
    /// Keeps other tests off the ports of a stopped member.
    _ports: PortReservation,
}

pub struct EtcdMember {
    pub process: Option<Process>,
    pub url: Url,
    peer_port: u16,
    proxy: PeerProxy,
}

impl EtcdCluster {
    pub async fn start(extra_arguments: &'static [&'static str]) -> Self {
        let mut cluster = Self::create(extra_arguments).await;
        (0..3).for_each(|index| cluster.start_member(index));
        wait_until_async("etcd has started or exited", async || {
            cluster.has_exited_member() || cluster.sum_metric("etcd_server_has_leader").await == 3.0
        })
        .await;
        let log = fs::read_to_string(cluster.directory.path().join("log")).unwrap();
        assert!(!cluster.has_exited_member(), "etcd did not start:\n{log}");
        cluster
    }

    pub fn start_member(&mut self, index: usize) {
        let peers = self.members.iter().enumerate();
        let peers: Vec<_> = peers
            .map(|(index, member)| format!("m{index}={}", member.proxy.url))
            .collect();
        let (member, tls) = (&mut self.members[index], &self.certificates.server);
        let client_url = member.url.as_str().trim_end_matches('/');
        let mut command = build_command("etcd");
        if cfg!(target_arch = "aarch64") {
            command.env("ETCD_UNSUPPORTED_ARCH", "arm64");
        }
        command
            .current_dir(&self.directory)
            .arg(format!("--name=m{index}"))
            .arg(format!("--listen-client-urls={client_url}"))
            .arg(format!("--advertise-client-urls={client_url}"))
            .arg(format!(
                "--listen-peer-urls=http://127.0.0.1:{}",
                member.peer_port
            ))
            .arg(format!(
                "--initial-advertise-peer-urls={}",
                member.proxy.url
            ))
            .arg(format!("--initial-cluster={}", peers.join(",")))
            .arg(format!("--cert-file={}", tls.certificate.display()))
            .arg(format!("--key-file={}", tls.private_key.display()))
            .arg(format!(
                "--trusted-ca-file={}",
                self.certificates.client.authority.display()
            ))
            .args(["--client-cert-auth", "--pre-vote"])
            .args(self.extra_arguments);
        member.process = Some(Process::start(
            &mut command,
            &self.directory.path().join("log"),
        ));
    }

    /// Restarts the member at `index` as a cluster of its own, whose data no longer changes with the others'.
    pub fn fork_member(&mut self, index: usize) {
        self.isolate_member(Some(index));
        self.members[index].process = None;
        let arguments = std::mem::replace(&mut self.extra_arguments, &["--force-new-cluster"]);
        self.start_member(index);
        self.extra_arguments = arguments;
    }

    /// Cuts the member at `index` off from its peers, or heals the network. Clients still reach it.
    pub fn isolate_member(&self, index: Option<usize>) {
        self.isolation
            .send_replace(index.map(|index| self.members[index].proxy.url.clone()));
    }

    pub fn get_peer_url(&self, index: usize) -> &str {
        &self.members[index].proxy.url
    }

    pub fn get_config(&self, key_prefix: &str, member_indices: &[usize]) -> LedgerConfig {
        LedgerConfig::Etcd {
            endpoints: member_indices
                .iter()
                .map(|&index| self.members[index].url.clone())
                .collect(),
            key_prefix: key_prefix.into(),
        }
    }

    pub async fn open_ledger(&self, key_prefix: &str) -> Arc<dyn Ledger> {
        self.open_ledger_on_members(key_prefix, &[0, 1, 2]).await
    }

    pub async fn open_ledger_on_members(
        &self,
        key_prefix: &str,
        member_indices: &[usize],
    ) -> Arc<dyn Ledger> {
        let config = self.get_config(key_prefix, member_indices);
        open_ledger(&config, Some(&self.certificates.client))
            .await
            .unwrap()
    }

    /// Waits until all three members follow one leader, and returns its index.
    pub async fn find_leader(&self) -> usize {
        let mut leaders = Vec::new();
        wait_until_async("etcd has one leader", async || {
            leaders.clear();
            for index in 0..3 {
                if self.read_metric(index, "etcd_server_is_leader").await == Some(1.0) {
                    leaders.push(index);
                }
            }
            leaders.len() == 1 && self.sum_metric("etcd_server_has_leader").await == 3.0
        })
        .await;
        leaders[0]
    }

    pub async fn read_metric(&self, index: usize, name: &str) -> Option<f64> {
        let client = build_client(Some(&self.certificates.client)).unwrap();
        let request = client.get(self.members[index].url.join("metrics").unwrap());
        let response = request.timeout(Duration::from_secs(5)).send().await.ok()?;
        let metrics = response.text().await.ok()?;
        metrics
            .lines()
            .find_map(|line| line.strip_prefix(name)?.strip_prefix(' ')?.parse().ok())
    }

    async fn sum_metric(&self, name: &str) -> f64 {
        let values = futures::future::join_all((0..3).map(|index| self.read_metric(index, name)));
        values.await.into_iter().flatten().sum()
    }

    async fn create(extra_arguments: &'static [&'static str]) -> Self {
        let isolation = Isolation::new(None);
        let mut members = Vec::new();
        let ports = PortReservation::acquire().unwrap();
        for client_port in (ports.get_base_port()..).step_by(2).take(3) {
            let peer_port = client_port + 1;
            members.push(EtcdMember {
                process: None,
                url: format!("https://127.0.0.1:{client_port}").parse().unwrap(),
                peer_port,
                proxy: PeerProxy::start(peer_port, isolation.clone()).await,
            });
        }
        let (certificates, directory) = (Certificates::generate(), TempDir::new().unwrap());
        Self {
            members,
            certificates,
            extra_arguments,
            isolation,
            directory,
            _ports: ports,
        }
    }

    fn has_exited_member(&mut self) -> bool {
        self.members
            .iter_mut()
            .filter_map(|member| member.process.as_mut())
            .any(Process::has_exited)
    }
}
