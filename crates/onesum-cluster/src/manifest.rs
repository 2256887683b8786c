//! `nodes.toml`: the nodes that run on one host.

use std::net::SocketAddr;
use std::path::Path;

use serde::{Deserialize, Serialize};
use url::Url;

use crate::{ClusterError, Role, files, layout};

/// A node that runs on this host. Its files are in the directory with its name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Node {
    /// The role and an index, such as `enclave-0`.
    pub name: String,
    /// The kind of node.
    pub role: Role,
    /// The URL at which the node's clients reach it.
    pub url: Url,
    /// The addresses that the node's config file makes it bind.
    pub listen: Vec<SocketAddr>,
}

impl Node {
    /// Formats the URL without a trailing slash, so that a path can be appended.
    pub fn format_url(&self) -> String {
        self.url.origin().ascii_serialization()
    }

    pub(crate) fn get_config_file_name(&self) -> &'static str {
        match self.role {
            Role::Etcd => layout::ETCD_CONFIG_FILE,
            _ => layout::CONFIG_FILE,
        }
    }
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Manifest {
    version: layout::FormatVersion<1>,
    #[serde(default, rename = "node")]
    nodes: Vec<Node>,
}

pub(crate) fn read_manifest(host_directory: &Path) -> Result<Vec<Node>, ClusterError> {
    let path = host_directory.join(layout::MANIFEST_FILE);
    if let Ok(false) = path.try_exists() {
        return Err(ClusterError::NoManifest(path));
    }
    Ok(files::read_toml::<Manifest>(&path)?.nodes)
}

pub(crate) fn parse_manifest(contents: &[u8]) -> Result<Vec<Node>, ClusterError> {
    let manifest: Manifest = toml::from_slice(contents)
        .map_err(|error| ClusterError::from_contents(layout::MANIFEST_FILE.as_ref(), error))?;
    Ok(manifest.nodes)
}

/// Returns the name of the first aggregator in the host's manifest.
pub(crate) fn find_aggregator_name(host_directory: &Path) -> Result<String, ClusterError> {
    let mut nodes = read_manifest(host_directory)?.into_iter();
    let aggregator = nodes.find(|node| node.role == Role::Aggregator);
    aggregator.map(|node| node.name).ok_or_else(|| {
        let path = host_directory.join(layout::MANIFEST_FILE);
        ClusterError::from_contents(&path, "it lists no aggregator")
    })
}

/// Adds `node` to the host's manifest, which is created if it is missing.
pub(crate) fn append_to_manifest(host_directory: &Path, node: Node) -> Result<(), ClusterError> {
    let mut nodes = match read_manifest(host_directory) {
        Err(ClusterError::NoManifest(_)) => Vec::new(),
        result => result?,
    };
    nodes.retain(|listed| listed.name != node.name);
    nodes.push(node);
    write_manifest(host_directory, nodes)
}

/// Removes the node `name` from the host's manifest, if that exists.
pub(crate) fn remove_from_manifest(host_directory: &Path, name: &str) -> Result<(), ClusterError> {
    let mut nodes = match read_manifest(host_directory) {
        Err(ClusterError::NoManifest(_)) => return Ok(()),
        result => result?,
    };
    nodes.retain(|listed| listed.name != name);
    write_manifest(host_directory, nodes)
}

pub(crate) fn write_manifest(host_directory: &Path, nodes: Vec<Node>) -> Result<(), ClusterError> {
    let manifest = Manifest {
        version: layout::FormatVersion::CURRENT,
        nodes,
    };
    files::write_toml(&host_directory.join(layout::MANIFEST_FILE), &manifest)
}
