//! The program and the config file of an etcd member, for etcd 3.4 and later.

use std::path::PathBuf;

use onesum_protocol::Digest;
use onesum_transport::ServerTls;
use onesum_transport::pki::PEER_COMMON_NAME;
use url::Url;

use crate::{ClusterError, Node, files, layout};

/// etcd's suggested maximum. Aggregators compact after each round, so the ledger stays far below it.
const QUOTA_BYTES: u64 = 8 << 30;
/// etcd holds in memory every Raft entry since its last snapshot, and the 5,000 before it for slow
/// followers. This count lets that memory vary by 5%. A snapshot is a small file: the records are
/// in the database already.
const SNAPSHOT_ENTRY_COUNT: u32 = 250;

/// Returns the absolute path of the `etcd` on `PATH`.
pub fn find_etcd_program() -> Result<PathBuf, ClusterError> {
    let path = which::which("etcd").map_err(|_| ClusterError::EtcdNotFound)?;
    std::path::absolute(&path).map_err(files::map_io_error("resolve", &path))
}

pub(crate) struct EtcdMember<'a> {
    /// The member. It listens for clients on its first address and for peers on its second.
    pub node: &'a Node,
    pub peer_url: &'a Url,
    /// The name and peer URL of every member.
    pub peer_urls: &'a [(String, Url)],
    /// Keeps members of different deployments from joining each other.
    pub cluster_token: Digest,
    pub tls: &'a ServerTls,
}

impl EtcdMember<'_> {
    pub fn format_config(&self) -> String {
        let Self {
            node: Node {
                name, url, listen, ..
            },
            cluster_token,
            ..
        } = self;
        let (client_address, peer_address) = (listen[0], listen[1]);
        let (client_url, peer_url) = (format_url(url), format_url(self.peer_url));
        let members: Vec<_> = self
            .peer_urls
            .iter()
            .map(|(name, url)| format!("{name}={}", format_url(url)))
            .collect();
        let members = members.join(",");
        let data_directory = layout::DATA_DIRECTORY;
        let mutual_tls = format!(
            "\n  cert-file: {}\n  key-file: {}\n  trusted-ca-file: {}\n  client-cert-auth: true",
            self.tls.certificate.display(),
            self.tls.private_key.display(),
            layout::TLS_AUTHORITY_FILE,
        );
        format!(
            r#"name: {name}
data-dir: {data_directory}
listen-client-urls: "https://{client_address}"
advertise-client-urls: "{client_url}"
listen-peer-urls: "https://{peer_address}"
initial-advertise-peer-urls: "{peer_url}"
initial-cluster: "{members}"
initial-cluster-token: "{cluster_token}"
# Change to "existing" until a member that replaces one whose disk was lost has joined.
initial-cluster-state: new
client-transport-security:{mutual_tls}
peer-transport-security:{mutual_tls}
  skip-client-san-verification: true
# A peer is known by its certificate's name, not by its source address, which may be any of its host's.
# Before 3.6, etcd's config file has these settings only under the names of its own fields.
PeerTLSInfo:
  AllowedCN: "{PEER_COMMON_NAME}"
  SkipClientSANVerify: true
# A member that returns from a partition does not depose a healthy leader.
pre-vote: true
# Twice the default, which saves a tenth of an idle member's CPU time. The election timeout stays 1 s.
heartbeat-interval: 200
quota-backend-bytes: {QUOTA_BYTES}
snapshot-count: {SNAPSHOT_ENTRY_COUNT}
enable-grpc-gateway: false
logger: zap
"#
        )
    }
}

/// etcd requires an explicit port, also for 443, and refuses a path, even `/`.
pub(crate) fn format_url(url: &Url) -> String {
    let host = url.host_str().unwrap_or_default();
    format!(
        "https://{host}:{}",
        url.port_or_known_default().unwrap_or_default()
    )
}
