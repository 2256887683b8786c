//! Keeps the nodes of tasks that run side by side off the machines of each other's replicas.
//!
//! `onesum init --from` records each task's nodes in the authority's directory of the other. The record
//! is a file of its own, so an earlier release can still read its deployment.

use std::path::{Path, PathBuf};

use onesum_protocol::Digest;
use serde::{Deserialize, Serialize};

use crate::files::{self, Mode};
use crate::host::Location;
use crate::topology::{Placement, Topology};
use crate::{ClusterError, Role, layout};

/// The contents of [`layout::OTHER_TASKS_FILE`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct OtherTasks {
    /// The file that was read, for error messages.
    #[serde(skip)]
    path: PathBuf,
    #[serde(default, rename = "task")]
    tasks: Vec<OtherTask>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct OtherTask {
    digest: Digest,
    #[serde(rename = "node")]
    nodes: Vec<OtherNode>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct OtherNode {
    name: String,
    role: Role,
    host: Location,
}

impl OtherTasks {
    /// Reads the record in `authority_directory`. A task that runs by itself has none.
    pub fn read(authority_directory: &Path) -> Result<Self, ClusterError> {
        let path = authority_directory.join(layout::OTHER_TASKS_FILE);
        let record = match path.try_exists() {
            Ok(false) => Self::default(),
            _ => files::read_toml(&path)?,
        };
        Ok(Self { path, ..record })
    }

    /// Adds the task with `digest`, unless all its nodes are on one host.
    pub fn with_task(mut self, digest: Digest, topology: &Topology) -> Self {
        if topology.has_separate_hosts() {
            let nodes = topology.nodes.iter().map(|node| OtherNode {
                name: node.get_name(),
                role: node.role,
                host: node.host.clone(),
            });
            self.tasks.push(OtherTask {
                digest,
                nodes: nodes.collect(),
            });
        }
        self
    }

    /// Durably writes the record to `authority_directory`, unless it is empty.
    pub fn write(&self, authority_directory: &Path) -> Result<(), ClusterError> {
        if self.tasks.is_empty() {
            return Ok(());
        }
        let path = authority_directory.join(layout::OTHER_TASKS_FILE);
        let text = files::format_toml(&path, self)?;
        files::replace_files(&[path], text.as_bytes(), Mode::Public)
    }

    /// Fails if `node` is a replica on a machine of another task, or is on the machine of its replica.
    pub fn check_replica_isolation(&self, node: &Placement) -> Result<(), ClusterError> {
        for task in &self.tasks {
            let mut nodes = task.nodes.iter();
            if let Some(other) =
                nodes.find(|other| node.violates_replica_isolation(other.role, &other.host))
            {
                return Err(ClusterError::InvalidOption(format!(
                    "{} at {} would share a machine with {} of task {}; each enclave replica needs a machine that runs no other node. \
                     If that task has ended, delete its table in {}, or pass --enrolment-key instead of its --from",
                    node.get_name(),
                    node.host.address,
                    other.name,
                    task.digest,
                    self.path.display()
                )));
            }
        }
        Ok(())
    }
}
