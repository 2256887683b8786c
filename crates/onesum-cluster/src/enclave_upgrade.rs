//! `onesum upgrade-enclave`.
//!
//! Devices accept the measurements of the chain's roster, and a launcher those of its host's trust file.
//! Staging adds a binary to the roster, and only then to the trust files. Activation, which requires that,
//! gives the replicas the binary for their next start. Retirement removes every other measurement.
//! Each step can be repeated, and returns the paths that it wrote.

use std::path::{Path, PathBuf};

use onesum_admin::{Admin, ReplicaInspection};
use onesum_launcher::{measure_binary, read_compatible_binary};
use onesum_protocol::{Digest, Roster};

use crate::files::{Mode, replace_files};
use crate::owners::store_request;
use crate::replica_inspection::wait_for_started_replicas;
use crate::{ClusterError, Deployment, Role, layout};

/// A change of the binaries that the roster accepts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MeasurementChange {
    /// Accept the binary as well.
    Add,
    /// Accept only the binary, which every replica must be running.
    RetireOthers,
}

impl Deployment {
    /// Applies `change` for `binary` to the roster and the trust files. A quorum of replicas decides it,
    /// during a round too. On one host the nodes may be stopped, and `program` is the `onesum` binary.
    ///
    /// On separate hosts, `request_permits` gets the file for `onesum permit`, and the call waits for that.
    pub async fn change_measurements(
        &mut self,
        program: &Path,
        binary: &Path,
        change: MeasurementChange,
        owner_key_files: &[PathBuf],
        request_permits: impl FnOnce(&Path),
    ) -> Result<Vec<PathBuf>, ClusterError> {
        self.require_current_release()?;
        let measurement = measure_binary(binary)?;
        let owner_keys = self.read_owner_keys(owner_key_files)?;
        self.format_local_storage().await?;
        let mut connection = self.connect_ledger(program).await?;
        let access = &mut connection.access;
        let started = self.start_stopped_replicas(program, &[], access)?;
        let admin = Admin::connect(access).await?;
        wait_for_started_replicas(&started).await;
        if admin.read_trust().await?.task.links().is_empty() {
            admin.complete_link().await?;
        }
        let ledger = admin.verify_ledger().await?;
        if change == MeasurementChange::RetireOthers {
            require_measurement(&admin.inspect_replicas().await?, measurement)?;
        }
        let edit_roster =
            |roster: &mut Roster| change.apply_to(&mut roster.measurements, measurement);
        let signing = ledger.sign_roster_change(owner_keys.each_ref(), edit_roster);
        if let Some(request) = signing.await? {
            let path = self.authority_directory.join(layout::ROSTER_CHANGE_FILE);
            store_request(&path, &request)?;
            self.write_local_permits(&request)?;
            ledger.begin_roster_change(&request).await?;
            (self.complete_link(&admin, || request_permits(&path)).await)
                .map_err(|error| ClusterError::RosterChangeIncomplete(error.into()))?;
        }
        change.apply_to(&mut self.trust.measurements, measurement);
        self.write_trust_files()
    }

    /// Makes the staged `binary` that of every replica, after writing the trust files that list it.
    pub fn activate_enclave_binary(&self, binary: &Path) -> Result<Vec<PathBuf>, ClusterError> {
        self.require_current_release()?;
        let contents = read_compatible_binary(binary)?;
        let measurement = Digest::hash_bytes(&contents);
        if !self.trust.measurements.contains(&measurement) {
            return Err(ClusterError::NotStaged(format!(
                "the measurement of {}",
                binary.display()
            )));
        }
        let trust_paths = self.write_trust_files()?;
        let paths = self.list_node_paths(Role::Enclave, layout::ENCLAVE_BINARY_FILE);
        replace_files(&paths, &contents, Mode::Executable)?;
        Ok([trust_paths, paths].concat())
    }

    pub(crate) fn has_incompatible_enclave_binary(&self) -> bool {
        let paths = self.list_node_paths(Role::Enclave, layout::ENCLAVE_BINARY_FILE);
        (paths.iter()).any(|path| path.exists() && read_compatible_binary(path).is_err())
    }

    pub(crate) fn add_measurement(&mut self, binary: &[u8]) {
        MeasurementChange::Add.apply_to(&mut self.trust.measurements, Digest::hash_bytes(binary));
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
