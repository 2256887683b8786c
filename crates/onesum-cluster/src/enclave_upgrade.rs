//! `onesum upgrade-enclave`.
//!
//! Devices accept the measurements of the chain's roster, and a launcher those of its host's trust file.
//! Staging adds a binary to the roster, and only then to the trust files. Activation, which requires that,
//! gives the replicas the binary for their next start. Retirement removes every other measurement.
//! Each step can be repeated, and returns the paths that it wrote.

use std::path::{Path, PathBuf};

use onesum_admin::ReplicaInspection;
use onesum_launcher::{measure_binary, read_compatible_binary};
use onesum_protocol::{Digest, Roster};

use crate::files::{Mode, replace_files};
use crate::{ClusterError, Deployment, LinkOptions, Role, layout};

/// A change of the binaries that the roster accepts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MeasurementChange {
    /// Accept the binary as well.
    Add,
    /// Accept only the binary, which every replica must be running.
    RetireOthers,
}

impl Deployment {
    /// Applies `change` for `binary` to the roster, and then to the trust files.
    pub async fn change_measurements(
        &mut self,
        binary: &Path,
        change: MeasurementChange,
        options: &LinkOptions<'_>,
    ) -> Result<Vec<PathBuf>, ClusterError> {
        let measurement = measure_binary(binary)?;
        let session = self.connect_replicas(options, &[]).await?;
        if change == MeasurementChange::RetireOthers {
            require_measurement(&session.admin.inspect_replicas().await?, measurement)?;
        }
        let edit_roster =
            |roster: &mut Roster| change.apply_to(&mut roster.measurements, measurement);
        self.change_roster(&session, options, edit_roster).await?;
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
