//! Runs HAProxy with the sample configuration.

use std::path::Path;
use std::process::Command;

use onesum_cluster::Cluster;

const SAMPLE_CONFIG: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy/haproxy.cfg");

/// Builds the command that serves `cluster` on the loopback `port`, with the PEM file `certificate`.
pub fn build_haproxy_command(cluster: &Cluster, port: u16, certificate: &Path) -> Command {
    let authority = cluster.get_directory().join("authority/tls-authority.pem");
    let mut command = Command::new("haproxy");
    command
        .args(["-db", "-f", SAMPLE_CONFIG])
        .env("ONESUM_LISTEN", format!("127.0.0.1:{port}"))
        .env("ONESUM_CERTIFICATE", certificate)
        .env("ONESUM_TLS_AUTHORITY", authority);
    for (index, url) in cluster.get_aggregator_urls().iter().enumerate() {
        command.env(format!("ONESUM_AGGREGATOR_{index}"), url.authority());
    }
    command
}
