//! The files of a deployment's authority and of its delegates that programs outside its nodes use.

use std::ffi::OsStr;
use std::path::{Path, PathBuf};
use std::{fs, io};

use onesum_protocol::{Credential, Device, DeviceIdKey, Digest, Document, PublicKey, SigningKey};
use zeroize::Zeroizing;

use crate::files::{FileError, read_file, read_key_file};

/// The operator's keys, which no node reads.
pub const AUTHORITY_DIRECTORY: &str = "authority";
/// In the authority's directory: the key that signs device credentials.
pub const ENROLMENT_KEY_FILE: &str = "enrolment.key";
/// In the authority's directory: the secret that gives each device key its id. If it is absent, it derives from the enrolment key.
pub const DEVICE_ID_KEY_FILE: &str = "device-id.key";
/// In the authority's directory: the key that assigns a model to a round.
pub const TRAINER_KEY_FILE: &str = "trainer.key";
/// In the authority's directory: the key of the first delegate, which creates, reshapes and retires tasks.
pub const DELEGATE_KEY_FILE: &str = "delegate.key";
/// In the authority's directory: the deployment's description. Its presence marks that directory.
pub const DEPLOYMENT_FILE: &str = "deployment.toml";

const MAX_KEY_FILE_BYTES: usize = 1 << 10;

/// Returns the directory `KEY.history`, in which the delegate with the key file at `key_path` keeps its changes.
pub fn build_key_history_path(key_path: &Path) -> PathBuf {
    let mut path = key_path.as_os_str().to_owned();
    path.push(".history");
    path.into()
}

/// Returns the task history of one deployment, in the `directory` of [`build_key_history_path`].
pub fn build_delegate_history_path(directory: &Path, deployment_id: Digest) -> PathBuf {
    directory.join(deployment_id.to_string())
}

/// Returns the file of the schema with `digest`, in the task history at `directory`.
pub fn build_history_schema_path(directory: &Path, digest: Digest) -> PathBuf {
    directory.join(format!("schema-{digest}.json"))
}

/// Lists the files of the states in the task history at `directory`, which may be absent.
pub fn list_history_paths(directory: &Path) -> Result<Vec<PathBuf>, FileError> {
    let list_paths = || {
        let entries = onesum_fs::ignore_not_found(fs::read_dir(directory))?;
        (entries.into_iter().flatten())
            .map(|entry| Ok(entry?.path()))
            .collect::<io::Result<Vec<_>>>()
    };
    let mut paths = list_paths().map_err(|cause| FileError::new("list", directory, cause))?;
    // A temporary file has the same extension. It is another command's, or that of a killed one.
    let is_history = |name: &str| name.ends_with(".bin") && !name.starts_with('.');
    paths.retain(|path| (path.file_name().and_then(OsStr::to_str)).is_some_and(is_history));
    Ok(paths)
}

/// A public key that more than one device could sign for.
#[derive(Debug, thiserror::Error)]
#[error("{0} is not a strong Ed25519 public key")]
pub struct WeakDeviceKey(PublicKey);

/// Signs device credentials. A device key always gets the same id.
#[derive(Clone)]
pub struct CredentialIssuer {
    /// The enrolment key.
    pub key: SigningKey,
    /// The secret from which each id derives.
    pub id_key: DeviceIdKey,
}

impl CredentialIssuer {
    /// Reads the enrolment key at `path`, and the secret of the ids beside it.
    pub fn read_keys(path: &Path) -> Result<Self, FileError> {
        let (key, id_path) = (
            read_key_file(path)?,
            path.with_file_name(DEVICE_ID_KEY_FILE),
        );
        let reject = |cause| FileError::new("read", &id_path, cause);
        let id_key = match id_path.try_exists().map_err(reject)? {
            true => {
                DeviceIdKey::from_bytes(&Zeroizing::new(read_file(&id_path, MAX_KEY_FILE_BYTES)?))
                    .map_err(|error| reject(io::Error::new(io::ErrorKind::InvalidData, error)))?
            }
            false => DeviceIdKey::from_enrolment_key(&key),
        };
        Ok(Self { key, id_key })
    }

    /// Generates and enrols a device in memory.
    pub fn enroll_device(&self) -> Device {
        let signing_key = SigningKey::generate();
        let device_id = self.id_key.derive_id(signing_key.public_key());
        Device::enroll_as(&self.key, device_id, signing_key)
    }

    /// Enrols a key that a device generated and keeps.
    pub fn issue_credential(&self, device_key: PublicKey) -> Result<Credential, WeakDeviceKey> {
        if !device_key.is_strong() {
            return Err(WeakDeviceKey(device_key));
        }
        Ok(Credential::issue_with_id_key(
            &self.key,
            &self.id_key,
            device_key,
        ))
    }
}
