//! `onesum upgrade-enclave`.
//!
//! Devices accept the measurements of the chain's roster, and a launcher those of its host's trust file.
//! Staging adds a binary to the roster, and only then to the deployment's trust file. A separate host gets the binary
//! with its permit. Activation, which requires that, makes it the replicas' binary. Retirement removes every other
//! measurement. Each step can be repeated, and returns the paths that it wrote.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use onesum_admin::ReplicaInspection;
use onesum_launcher::{
    ACTIVATION_PATH, get_staged_path, read_compatible_binary, read_enclave_binary,
};
use onesum_protocol::{Digest, Roster, Trust};
use onesum_quorum::ReplicaRecords;
use onesum_state::ClusterAccess;
use onesum_transport::build_client;
use tokio::time::sleep;

use crate::chain_file::read_chain;
use crate::files::{Mode, make_absolute, read_toml, replace_files};
use crate::host_update::RESTART_TIMEOUT;
use crate::ledger_connection::POLL_INTERVAL;
use crate::replica_inspection::inspect_each_replica;
use crate::spec::DeploymentSpec;
use crate::topology::Placement;
use crate::{ClusterError, Deployment, LinkOptions, Role, layout};

const ACTIVATION_TIMEOUT: Duration = Duration::from_secs(10);

/// A change of the binaries that the roster accepts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MeasurementChange {
    /// Accept the binary as well.
    Add,
    /// Accept only the binary, which every replica must be running.
    RetireOthers,
}

impl Deployment {
    /// Applies `change` for `binary` to the roster, and then to the trust file.
    pub async fn change_measurements(
        &mut self,
        binary: &Path,
        change: MeasurementChange,
        options: &LinkOptions<'_>,
    ) -> Result<Vec<PathBuf>, ClusterError> {
        let contents = read_enclave_binary(binary)?;
        let (measurement, mut trust) = (Digest::hash_bytes(&contents), self.trust.clone());
        change.apply_to(&mut trust.measurements, measurement);
        let session = self.connect_replicas(options, &[]).await?;
        match change {
            MeasurementChange::RetireOthers => {
                require_measurement(&session.admin.inspect_replicas().await?, measurement)?;
                // An undelivered activation would install a retired binary.
                let name = layout::ENCLAVE_BINARY_FILE.as_ref();
                for node in self.spec.topology.select_nodes(Role::Enclave) {
                    let path = node.resolve_directory(&self.directory).join(name);
                    if fs::read(path).is_ok_and(|held| held != contents) {
                        self.write_binary(node, name, &contents, &self.trust)?;
                    }
                }
            }
            MeasurementChange::Add if self.spec.topology.has_separate_hosts() => {
                let staged_path = get_staged_path(layout::ENCLAVE_BINARY_FILE.as_ref());
                for node in self.spec.topology.select_nodes(Role::Enclave) {
                    self.write_binary(node, &staged_path, &contents, &trust)?;
                }
            }
            MeasurementChange::Add => {}
        }
        let edit_roster =
            |roster: &mut Roster| change.apply_to(&mut roster.measurements, measurement);
        self.change_roster(&session, options, edit_roster).await?;
        let paths = vec![self.directory.join(layout::TRUST_FILE)];
        replace_files(&paths, trust.to_toml().as_bytes(), Mode::Secret)?;
        self.trust = trust;
        Ok(paths)
    }

    /// Makes the staged `binary` that of every replica. While all replicas of separate hosts vote, it restarts those
    /// that have the binary in turn. Each other replica gets it as a file, for its next update or start.
    pub async fn activate_enclave_binary(
        &self,
        binary: &Path,
    ) -> Result<Vec<PathBuf>, ClusterError> {
        self.require_current_release()?;
        let contents = read_compatible_binary(binary)?;
        let measurement = Digest::hash_bytes(&contents);
        if !self.accepts_measurement(measurement)? {
            return Err(ClusterError::NotStaged(format!(
                "the measurement of {}",
                binary.display()
            )));
        }
        let mut running_indexes = Vec::new();
        if self.spec.topology.has_separate_hosts() {
            let (access, _key_file) = self.configure_access()?;
            running_indexes = restart_replicas(&access, measurement).await?;
        }
        let (mut paths, name) = (Vec::new(), layout::ENCLAVE_BINARY_FILE.as_ref());
        for node in self.spec.topology.select_nodes(Role::Enclave) {
            // An earlier activation's undelivered file would replace the binary that the replica runs.
            let has_file = node.resolve_directory(&self.directory).join(name).exists();
            if has_file || !running_indexes.contains(&node.index) {
                paths.push(self.write_binary(node, name, &contents, &self.trust)?);
            }
        }
        Ok(paths)
    }

    /// Gives the binary beside `program` to each separate replica whose undelivered one cannot run or is retired, as
    /// in a host's backup from before an upgrade.
    pub(crate) fn replace_outdated_binaries(&self, program: &Path) -> Result<(), ClusterError> {
        let read_accepted = |path: &Path| match read_compatible_binary(path) {
            Ok(contents) if self.accepts_measurement(Digest::hash_bytes(&contents))? => {
                Ok::<_, ClusterError>(Some(contents))
            }
            _ => Ok(None),
        };
        let name = layout::ENCLAVE_BINARY_FILE.as_ref();
        for node in self.spec.topology.select_nodes(Role::Enclave) {
            let path = node.resolve_directory(&self.directory).join(name);
            if !node.host.is_separate_host() || !path.exists() || read_accepted(&path)?.is_some() {
                continue;
            }
            let contents = read_accepted(&program.with_file_name(name))?.ok_or_else(|| {
                let reason = "the roster or this release does not accept it, nor the binary beside `onesum`; run `onesum upgrade-enclave DIR --activate` with the replicas' binary";
                ClusterError::from_contents(&path, reason)
            })?;
            self.write_binary(node, name, &contents, &self.trust)?;
        }
        Ok(())
    }

    /// Whether both the trust file and the latest stored roster list `measurement`. An interrupted retirement
    /// has changed only the roster.
    pub(crate) fn accepts_measurement(&self, measurement: Digest) -> Result<bool, ClusterError> {
        let chain = read_chain(&self.authority_directory)?;
        let roster = chain.links().last().map(|last| &last.link.proposal.roster);
        Ok(self.trust.measurements.contains(&measurement)
            && roster.is_none_or(|roster| roster.measurements.contains(&measurement)))
    }

    /// Gives the host of `node` the `trust` that lists a binary, and then that binary. Returns the binary's path.
    fn write_binary(
        &self,
        node: &Placement,
        name: &Path,
        contents: &[u8],
        trust: &Trust,
    ) -> Result<PathBuf, ClusterError> {
        let trust_path = (node.host.resolve_directory(&self.directory)).join(layout::TRUST_FILE);
        replace_files(&[trust_path], trust.to_toml().as_bytes(), Mode::Secret)?;
        let path = node.resolve_directory(&self.directory).join(name);
        replace_files(std::slice::from_ref(&path), contents, Mode::Executable)?;
        Ok(path)
    }

    pub(crate) fn has_incompatible_enclave_binary(&self) -> bool {
        let paths = self.list_node_paths(Role::Enclave, layout::ENCLAVE_BINARY_FILE);
        (paths.iter()).any(|path| path.exists() && read_compatible_binary(path).is_err())
    }

    pub(crate) fn add_measurement(&mut self, binary: &[u8]) {
        MeasurementChange::Add.apply_to(&mut self.trust.measurements, Digest::hash_bytes(binary));
    }
}

/// Fails if the deployment file and a replica's binary in `host_directory` are both of release 0.5.0, which could not
/// use a ledger that this release has filled. An empty ledger shows no release, and either file alone may be outdated.
pub fn require_migrated_host(host_directory: &Path) -> Result<(), ClusterError> {
    let path = (host_directory.join(layout::AUTHORITY_DIRECTORY)).join(layout::DEPLOYMENT_FILE);
    // A separate host has no such file, and a node's user may not read it.
    let Ok(spec) = read_toml::<DeploymentSpec>(&path) else {
        return Ok(());
    };
    let has_earlier_binary = spec.topology.select_nodes(Role::Enclave).any(|node| {
        let path = (node.resolve_directory(host_directory)).join(layout::ENCLAVE_BINARY_FILE);
        path.exists() && read_compatible_binary(&path).is_err()
    });
    match spec.is_of_release_0_5() && has_earlier_binary {
        true => Err(ClusterError::MigrationRequired(make_absolute(
            host_directory,
        )?)),
        false => Ok(()),
    }
}

impl MeasurementChange {
    fn apply_to(self, measurements: &mut Vec<Digest>, measurement: Digest) {
        match self {
            Self::Add if measurements.contains(&measurement) => {}
            Self::Add => measurements.push(measurement),
            Self::RetireOthers => *measurements = vec![measurement],
        }
    }
}

/// Restarts each replica that has staged the binary of `measurement`, one at a time and only while all vote.
/// Returns the indexes of the replicas that run that binary.
async fn restart_replicas(
    access: &ClusterAccess,
    measurement: Digest,
) -> Result<Vec<usize>, ClusterError> {
    let client = build_client(Some(&access.internal_tls))?;
    let is_voter = |one: &Option<ReplicaRecords>| one.as_ref().is_some_and(|one| one.is_voter);
    let runs_binary = |one: &Option<ReplicaRecords>| {
        (one.as_ref()).is_some_and(|one| one.measurement == measurement)
    };
    let mut replicas = inspect_each_replica(access).await?;
    for (index, url) in access.enclave_urls.iter().enumerate() {
        if runs_binary(&replicas[index]) || !replicas.iter().all(is_voter) {
            continue;
        }
        let mut url = url.clone();
        url.set_path(ACTIVATION_PATH);
        let request = (client.post(url).timeout(ACTIVATION_TIMEOUT)).body(measurement.0.to_vec());
        // The launcher may exit before its reply is sent.
        if let Ok(reply) = request.send().await
            && !reply.status().is_success()
        {
            let reason = reply.text().await.unwrap_or_default();
            tracing::warn!("replica {index} cannot activate the binary: {reason}");
            continue;
        }
        let deadline = Instant::now() + RESTART_TIMEOUT;
        while !(runs_binary(&replicas[index]) && is_voter(&replicas[index])) {
            if Instant::now() >= deadline {
                return Err(ClusterError::ActivationTimeout(index));
            }
            sleep(POLL_INTERVAL).await;
            replicas = inspect_each_replica(access).await?;
        }
    }
    Ok(((0..replicas.len()).filter(|&index| runs_binary(&replicas[index]))).collect())
}

/// Devices refuse the round keys of a replica whose binary is retired.
fn require_measurement(
    inspection: &ReplicaInspection,
    measurement: Digest,
) -> Result<(), ClusterError> {
    let silent = (inspection.list_unreachable_replicas()).map(|index| (index, "does not answer"));
    let outdated = (inspection.list_records())
        .filter(|(_, records)| records.measurement != measurement)
        .map(|(index, _)| (index, "runs another binary"));
    match silent.chain(outdated).next() {
        Some((index, reason)) => Err(ClusterError::BinaryInUse { index, reason }),
        None => Ok(()),
    }
}
