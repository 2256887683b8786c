//! Gives the replicas their permission to generate a ratchet.

use std::fs;
use std::path::{Path, PathBuf};

use onesum_client::read_trust_file;
use onesum_launcher::{LauncherConfig, PermitScope, grant_permit};
use onesum_protocol::{Document, EpochChain, Task};

use crate::spec::DeploymentSpec;
use crate::{ClusterError, Deployment, Role, files, layout};

/// Permits the replica with `config_path` to enter the last epoch in the file `epochs_path`, which the
/// task's owners must have signed. Returns the task in that epoch. The replica may be running.
pub fn permit_epoch(config_path: &Path, epochs_path: &Path) -> Result<Task, ClusterError> {
    let config: LauncherConfig = files::read_toml(config_path)?;
    let trust = read_trust_file(config_path.with_file_name("").join(&config.trust))?;
    let bytes = fs::read(epochs_path).map_err(files::map_io_error("read", epochs_path))?;
    let reject = |reason: String| ClusterError::from_contents(epochs_path, reason);
    let chain = EpochChain::from_bytes(&bytes).map_err(|error| reject(error.to_string()))?;
    let task = (trust
        .with_epochs(&chain)
        .map_err(|error| reject(error.to_string()))?)
    .task;
    // Epoch 0 needs no signature, so anyone could write a file for it.
    if task.epoch().is_none() {
        return Err(reject(
            "it has no epoch; pass the file that `onesum recover` names".into(),
        ));
    }
    let platform_secret = config_path.with_file_name("").join(&config.platform_secret);
    grant_permit(&platform_secret, task.digest(), PermitScope::Directory)?;
    Ok(task)
}

impl Deployment {
    /// Permits the epoch of `task` in each replica's directory that exists. The epoch's absent replica
    /// needs its permit only to join later, and its disk may have failed, so that write may fail.
    pub(crate) fn write_permits(&self, task: &Task) -> Result<(), ClusterError> {
        let absent_replica = task.epoch().and_then(|epoch| epoch.absent_replica);
        for node in self.spec.topology.select_nodes(Role::Enclave) {
            let directory = node.resolve_directory(&self.directory);
            if directory.exists()
                && let Err(error) = write_permit(&directory, &self.spec, task)
            {
                if Some(node.index) != absent_replica.map(usize::from) {
                    return Err(error);
                }
                tracing::warn!("the absent replica has no permit: {error}");
            }
        }
        Ok(())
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
