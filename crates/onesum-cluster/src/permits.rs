//! The consent of each replica's host to a link: a genesis, a recovery or a roster change.
//!
//! On one host, the command that signs a link also writes the permits. On separate hosts it waits
//! while each administrator applies the host's update, or runs `onesum permit`.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use onesum_admin::{Admin, AdminError};
use onesum_client::read_trust_file;
use onesum_fs::ignore_not_found;
use onesum_launcher::{LauncherConfig, PermitScope, grant_permit, read_permitted_count};
use onesum_protocol::{Document, EpochChain, LinkChain, LinkKind, LinkProposal, Trust};
use onesum_quorum::LinkRequest;
use onesum_state::retry::RETRY_INTERVAL;
use tokio::time::sleep;

use crate::files::Mode;
use crate::owners::read_request;
use crate::roster_change::RosterChangeFile;
use crate::spec::DeploymentSpec;
use crate::{ClusterError, Deployment, Role, files, layout};

/// How long the operator has to permit a link on each replica's host.
pub(crate) const PERMIT_TIMEOUT: Duration = Duration::from_secs(3600);

/// Permits the replica with `config_path` to support the link in the file `request_path`, which the
/// task's owners must have signed. Returns that link's proposal. The replica may be running.
pub fn permit_link(config_path: &Path, request_path: &Path) -> Result<LinkProposal, ClusterError> {
    let bytes = fs::read(request_path).map_err(files::map_io_error("read", request_path))?;
    permit_request(config_path, request_path, &bytes)
}

/// Like [`permit_link`], for a file with the contents `bytes`.
pub(crate) fn permit_request(
    config_path: &Path,
    request_path: &Path,
    bytes: &[u8],
) -> Result<LinkProposal, ClusterError> {
    let config: LauncherConfig = files::read_toml(config_path)?;
    let trust = read_trust_file(config_path.with_file_name("").join(&config.trust))?;
    let reject = |reason: &str| ClusterError::from_contents(request_path, reason);
    let (chain, request) = match RosterChangeFile::from_bytes(bytes) {
        Ok(file) => (file.chain, file.request),
        Err(_) => {
            let request = LinkRequest::from_bytes(bytes);
            let request = request.map_err(|error| reject(&error.to_string()))?;
            (EpochChain::default(), request)
        }
    };
    let (links, owner_votes) = match &request {
        LinkRequest::Recovery {
            base, owner_votes, ..
        } => (base.list_links(), owner_votes),
        LinkRequest::RosterChange { owner_votes, .. } => (chain.links().to_vec(), owner_votes),
    };
    let proposal = request.to_proposal();
    let verify_owners = || {
        let chain = LinkChain::new(trust.to_anchor().ok()?)
            .verify_replacement(&links)
            .ok()?;
        chain.verify_proposal(&proposal, owner_votes).ok()
    };
    verify_owners()
        .ok_or_else(|| reject("it is not signed by two owners of the trust file's task"))?;
    // Empty replicas would start a second log with the first one's round numbers.
    if matches!(proposal.kind, LinkKind::Genesis(_)) && proposal.recovery_count == 0 {
        return Err(reject(
            "it is the first genesis; pass the file that `onesum recover` names",
        ));
    }
    let platform_secret = config_path.with_file_name("").join(&config.platform_secret);
    grant_permit(&platform_secret, &proposal, PermitScope::Directory)?;
    Ok(proposal)
}

impl Deployment {
    /// On one host, permits `request` in each replica's directory that exists. A replica that is absent from
    /// a recovery needs its permit only to join later, and its disk may have failed, so that write may fail.
    pub(crate) fn write_local_permits(&self, request: &LinkRequest) -> Result<(), ClusterError> {
        let proposal = request.to_proposal();
        for (index, node) in (0..).zip(self.spec.topology.select_nodes(Role::Enclave)) {
            let directory = node.resolve_directory(&self.directory);
            if !node.host.is_separate_host()
                && directory.exists()
                && let Err(error) = write_permit(&directory, &self.spec, &proposal)
            {
                if !proposal.absent_indexes().contains(&index) {
                    return Err(error);
                }
                tracing::warn!("the absent replica {index} has no permit: {error}");
            }
        }
        Ok(())
    }

    /// Returns the highest `recovery_count` that a replica in the deployment's directory was permitted.
    pub(crate) fn read_permitted_count(&self) -> Option<u32> {
        let paths = self.list_node_paths(Role::Enclave, layout::PLATFORM_SECRET_FILE);
        (paths
            .iter()
            .filter_map(|path| read_permitted_count(path).ok()?))
        .max()
    }

    /// Renames each undelivered permit of a recovery from which its replica was absent, so that a roster change's
    /// permit does not replace it.
    pub(crate) fn preserve_missed_recoveries(&self) -> Result<(), ClusterError> {
        let paths = self.list_node_paths(Role::Enclave, layout::PERMIT_REQUEST_FILE);
        for (index, path) in (0..).zip(&paths) {
            let has_missed =
                |held: LinkRequest| held.to_proposal().absent_indexes().contains(&index);
            if read_request(path).is_ok_and(has_missed) {
                fs::rename(path, path.with_file_name(layout::MISSED_RECOVERY_FILE))
                    .map_err(files::map_io_error("rename", path))?;
            }
        }
        Ok(())
    }

    /// Completes the ledger's pending link `request`, which is in the file `request_path`, and returns the trust with
    /// that link. On separate hosts it adds that file to the replicas' updates, calls `request_permits`, and waits for
    /// up to [`PERMIT_TIMEOUT`].
    pub(crate) async fn complete_link(
        &self,
        admin: &Admin,
        request: &LinkRequest,
        request_path: &Path,
        request_permits: impl FnOnce(&Path),
    ) -> Result<Result<Trust, AdminError>, ClusterError> {
        if !self.spec.topology.has_separate_hosts() {
            return Ok(admin.complete_link().await);
        }
        let bytes = fs::read(request_path).map_err(files::map_io_error("read", request_path))?;
        let paths = self.list_node_paths(Role::Enclave, layout::PERMIT_REQUEST_FILE);
        if matches!(request, LinkRequest::RosterChange { .. }) {
            self.preserve_missed_recoveries()?;
        }
        files::replace_files(&paths, &bytes, Mode::Public)?;
        request_permits(request_path);
        let deadline = Instant::now() + PERMIT_TIMEOUT;
        let result = loop {
            match admin.complete_link().await {
                Err(error) if Instant::now() < deadline => {
                    tracing::info!("waiting for the replicas: {error}");
                    sleep(RETRY_INTERVAL).await;
                }
                result => break result,
            }
        };
        // No later update may permit a recovery that has run, except to a replica that was absent from it.
        let proposal = request.to_proposal();
        for (index, path) in (0..).zip(&paths) {
            if proposal.kind != LinkKind::RosterChange
                && !proposal.absent_indexes().contains(&index)
            {
                ignore_not_found(fs::remove_file(path))
                    .map_err(files::map_io_error("remove", path))?;
                for directory in path.ancestors().skip(1).take(2) {
                    let _has_other_files = fs::remove_dir(directory);
                }
            }
        }
        Ok(result)
    }
}

/// Permits `proposal` to the replica in `node_directory`, and returns the file's path.
pub(crate) fn write_permit(
    node_directory: &Path,
    spec: &DeploymentSpec,
    proposal: &LinkProposal,
) -> Result<PathBuf, ClusterError> {
    let scope = match spec.topology.has_separate_hosts() {
        true => PermitScope::Transferable,
        false => PermitScope::Directory,
    };
    let platform_secret = node_directory.join(layout::PLATFORM_SECRET_FILE);
    Ok(grant_permit(&platform_secret, proposal, scope)?)
}
