//! The keys in a deployment's `authority` directory that programs outside its nodes use.

use std::io;
use std::path::Path;

use onesum_protocol::{Credential, Device, DeviceIdKey, Document, PublicKey, SigningKey};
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

const MAX_KEY_FILE_BYTES: usize = 1 << 10;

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
