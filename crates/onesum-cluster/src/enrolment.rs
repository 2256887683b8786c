//! The enrolment authority: one credential per real device.

use std::path::{Path, PathBuf};

use onesum_client::DeviceFile;
use onesum_protocol::{Credential, Device, DeviceId, Document, PublicKey, SigningKey};
use rayon::prelude::*;

use crate::deployment::find_authority_directory;
use crate::{ClusterError, files, layout, secrets};

/// Issues credentials with a deployment's enrolment key.
#[derive(Clone)]
pub struct Enroller {
    key: SigningKey,
}

impl Enroller {
    /// Reads the enrolment key of the deployment in `directory`, and checks it against the task.
    ///
    /// Fails while `directory` still holds a separate host's platform secret, so that no device
    /// can upload before the key ceremony is complete.
    pub fn open(directory: &Path) -> Result<Self, ClusterError> {
        if let Some(path) = secrets::list_original_secrets(directory).next() {
            return Err(ClusterError::OriginalSecretRemains(path));
        }
        let path = find_authority_directory(directory)?.join(layout::ENROLMENT_KEY_FILE);
        let key = files::read_key(&path)?;
        if key.public_key()
            != files::read_trust(directory)?
                .task
                .parameters()
                .enrolment_key
        {
            return Err(ClusterError::from_contents(
                &path,
                "it is not the enrolment_key of the trust file",
            ));
        }
        Ok(Self { key })
    }

    /// Returns the enrolment key.
    pub fn get_key(&self) -> &SigningKey {
        &self.key
    }

    /// Generates and enrols a device in memory.
    pub fn enroll_device(&self) -> Device {
        Device::enroll(&self.key)
    }

    /// Enrols a key that a device generated and keeps.
    pub fn issue_credential(&self, device_key: PublicKey) -> Result<Credential, ClusterError> {
        if !device_key.is_strong() {
            return Err(ClusterError::InvalidOption(format!(
                "{device_key} is not a strong Ed25519 public key"
            )));
        }
        Ok(Credential::issue(&self.key, device_key))
    }

    /// Writes `count` new devices to `output_directory` as `DEVICE_ID.json`, in parallel, and
    /// calls `on_written` with each path.
    pub fn write_device_files(
        &self,
        count: u64,
        output_directory: &Path,
        on_written: impl Fn(&Path) + Sync,
    ) -> Result<(), ClusterError> {
        files::create_private_directory(output_directory)?;
        onesum_fs::remove_abandoned_files(output_directory)
            .map_err(files::map_io_error("read", output_directory))?;
        (0..count).into_par_iter().try_for_each(|_| {
            let device = self.enroll_device();
            let path = build_path(output_directory, device.id(), "json");
            DeviceFile::create(&path, &device)?;
            on_written(&path);
            Ok(())
        })
    }

    /// Writes the credential for `device_key` to `output_directory` as `DEVICE_ID.credential`.
    pub fn write_credential_file(
        &self,
        device_key: PublicKey,
        output_directory: &Path,
    ) -> Result<PathBuf, ClusterError> {
        let credential = self.issue_credential(device_key)?;
        files::create_private_directory(output_directory)?;
        let path = build_path(
            output_directory,
            credential.enrolment.device_id,
            "credential",
        );
        files::write_new_file(&path, credential.to_bytes(), files::Mode::Public)?;
        Ok(path)
    }
}

fn build_path(directory: &Path, device_id: DeviceId, extension: &str) -> PathBuf {
    directory.join(format!("{device_id}.{extension}"))
}
