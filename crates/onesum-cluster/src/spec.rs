//! `authority/deployment.toml`: every node of a deployment, and the settings from `onesum init`.

use std::path::{Path, PathBuf};

use onesum_storage::{BucketConfig, LedgerConfig};
use serde::{Deserialize, Serialize};
use url::Url;

use crate::topology::{Placement, Topology};
use crate::{Backend, ClusterError, Node, Role, layout, manifest};

/// The deployment file: what a node that is added later must know about the others.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct DeploymentSpec {
    /// A lower version marks the nodes' files as those of an earlier release.
    pub version: layout::FormatVersion<6>,
    pub aggregator: AggregatorSettings,
    pub topology: Topology,
    /// The operator adds them, for the commands on separate hosts. Paths are relative to the authority's directory.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub buckets: Vec<BucketConfig>,
}

/// The settings that every aggregator starts with, and the round settings of the storage plan.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct AggregatorSettings {
    pub tls: bool,
    pub round_seconds: u32,
    pub commit_interval_ms: u64,
    pub retained_rounds: u64,
    pub target_member_count: Option<u32>,
    pub max_round_seconds: Option<u32>,
    pub memory_budget_bytes: Option<u64>,
    /// The operator sets it after changing the aggregators' `ledger.key_prefix`.
    pub key_prefix: Option<String>,
    pub staging: StagingLimits,
}

impl AggregatorSettings {
    /// Returns the prefix of the ledger's keys in etcd.
    pub fn resolve_key_prefix(&self) -> String {
        self.key_prefix.as_deref().unwrap_or("onesum/").to_owned()
    }
}

/// One aggregator's limits for uploads in progress.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct StagingLimits {
    pub memory_bytes: Option<u64>,
    pub resident_bytes: Option<u64>,
    pub spill_bytes: u64,
}

impl DeploymentSpec {
    pub fn is_of_release_0_5(&self) -> bool {
        self.version.get_number() == 5
    }

    /// Returns the directory of an aggregator whose config is in the deployment's `directory`, and
    /// that its host's manifest has not dropped.
    pub fn find_aggregator_directory(
        &self,
        directory: &Path,
    ) -> Result<Option<PathBuf>, ClusterError> {
        for placement in self.topology.select_nodes(Role::Aggregator) {
            let node_directory = placement.resolve_directory(directory);
            let host_directory = placement.host.resolve_directory(directory);
            if node_directory.join(layout::CONFIG_FILE).exists()
                && (!host_directory.join(layout::MANIFEST_FILE).exists()
                    || (manifest::read_manifest(&host_directory)?.iter())
                        .any(|node| node.name == placement.get_name()))
            {
                return Ok(Some(node_directory));
            }
        }
        Ok(None)
    }

    /// Returns the ledger as a new aggregator's config names it.
    pub fn configure_ledger(&self) -> Result<LedgerConfig, ClusterError> {
        Ok(match self.topology.backend {
            Backend::Local => LedgerConfig::Sqlite {
                path: Path::new("..")
                    .join(layout::STORAGE_DIRECTORY)
                    .join("ledger/ledger.sqlite"),
            },
            Backend::Cluster => LedgerConfig::Etcd {
                endpoints: self.list_urls(Role::Etcd)?,
                key_prefix: self.aggregator.resolve_key_prefix(),
            },
        })
    }

    /// Returns the URL of each node of `role`.
    pub fn list_urls(&self, role: Role) -> Result<Vec<Url>, ClusterError> {
        let nodes = self.topology.select_nodes(role);
        nodes
            .map(|node| Ok(self.describe_node(node)?.url))
            .collect()
    }

    pub fn describe_node(&self, placement: &Placement) -> Result<Node, ClusterError> {
        let uses_tls = !placement.role.is_public() || self.aggregator.tls;
        let ports = std::iter::once(placement.port).chain(placement.peer_port);
        Ok(Node {
            name: placement.get_name(),
            role: placement.role,
            url: placement.host.build_url(placement.port, uses_tls)?,
            listen: ports
                .map(|port| (placement.host.listen, port).into())
                .collect(),
        })
    }
}
