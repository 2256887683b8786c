//! Gives the replicas their permission to generate a ratchet.

use std::path::{Path, PathBuf};

use onesum_launcher::{PermitScope, grant_permit};
use onesum_protocol::Task;

use crate::deployment::DeploymentSpec;
use crate::{ClusterError, Deployment, Role, layout};

impl Deployment {
    /// Permits the epoch of `task` in each participant's directory that exists, and returns the files' paths.
    pub(crate) fn write_permits(&self, task: &Task) -> Result<Vec<PathBuf>, ClusterError> {
        let absent_replica = task.epoch().and_then(|epoch| epoch.absent_replica);
        (self.spec.topology.select_nodes(Role::Enclave))
            .filter(|node| Some(node.index) != absent_replica.map(usize::from))
            .map(|node| node.resolve_directory(&self.directory))
            .filter(|directory| directory.exists())
            .map(|directory| write_permit(&directory, &self.spec, task))
            .collect()
    }
}

/// Permits the epoch of `task` to the replica in `node_directory`, and returns the file's path.
pub(crate) fn write_permit(
    node_directory: &Path,
    spec: &DeploymentSpec,
    task: &Task,
) -> Result<PathBuf, ClusterError> {
    let scope = match spec.topology.has_separate_hosts() {
        true => PermitScope::Transferable,
        false => PermitScope::Directory,
    };
    let platform_secret = node_directory.join(layout::PLATFORM_SECRET_FILE);
    Ok(grant_permit(&platform_secret, task.digest(), scope)?)
}
