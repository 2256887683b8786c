//! The platform secret, which stands in for a processor's fused key.
//!
//! It is kept apart from the state directory, so a replica keeps its keys when that disk is replaced.

use std::fs::{File, TryLockError};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use onesum_enclave::Secret;
use onesum_protocol::{Document, PublicKey, SigningKey, Trust};

use crate::error::map_file_error;
use crate::locked_stack::run_on_locked_stack;
use crate::{LauncherConfig, LauncherError};

const PLATFORM_KEY_CONTEXT: &str = "onesum v1 platform key";
const ROOT_SECRET_CONTEXT: &str = "onesum v1 enclave root secret";

/// More than a valid file holds.
const MAX_FILE_BYTES: usize = 256;

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct PlatformSecret(Secret);

impl Document for PlatformSecret {
    const NAME: &'static str = "platform secret";
    const MAGIC: [u8; 4] = *b"1SPS";
}

impl PlatformSecret {
    pub fn generate() -> Self {
        Self(Secret::generate())
    }

    /// Derives the key that signs attestations. The enclave never sees it.
    pub fn derive_platform_key(&self) -> SigningKey {
        SigningKey::from_seed(self.0.derive_secret(PLATFORM_KEY_CONTEXT, &[]).as_bytes())
    }

    /// Derives the secret that is given to any binary in the trust file.
    pub fn derive_root_secret(&self) -> Secret {
        self.0.derive_secret(ROOT_SECRET_CONTEXT, &[])
    }
}

/// The platform secret's file, under an exclusive lock that stops a clone on the same host.
pub(crate) struct PlatformSecretFile {
    file: File,
    path: PathBuf,
}

impl PlatformSecretFile {
    /// Locks the file, and checks that it holds the secret of the replica of `config`. Also returns its platform key.
    pub fn acquire(
        config: &LauncherConfig,
        trust: &Trust,
    ) -> Result<(Self, PublicKey), LauncherError> {
        let (path, replica_index) = (&config.platform_secret, config.replica_index);
        let index = usize::from(replica_index);
        let platform_key = (config
            .platform_key
            .or(trust.platform_keys.get(index).copied()))
        .ok_or(LauncherError::ReplicaIndexOutOfRange {
            replica_index,
            replica_count: trust.platform_keys.len(),
        })?;
        let secret_file = Self::lock(path)?;
        let public_keys = secret_file.use_secret(|secret| {
            let voting_key = secret.derive_root_secret().derive_voting_key();
            (
                secret.derive_platform_key().public_key(),
                voting_key.public_key(),
            )
        })?;
        // Only the roster has the voting key of a replica that was added later.
        if public_keys.0 != platform_key
            || (config.platform_key.is_none()
                && public_keys.1 != trust.task.parameters().voting_keys[index])
        {
            return Err(LauncherError::ForeignPlatformSecret {
                path: path.to_owned(),
                replica_index,
            });
        }
        Ok((secret_file, platform_key))
    }

    /// Reads the secret for the duration of `operation`, which must neither return a secret nor put
    /// one on the heap. At other times the launcher's memory holds none.
    pub fn use_secret<T>(
        &self,
        operation: impl FnOnce(&PlatformSecret) -> T,
    ) -> Result<T, LauncherError> {
        run_on_locked_stack(|| {
            let mut bytes = [0; MAX_FILE_BYTES];
            let length = self.file.read_at(&mut bytes, 0)?;
            let secret = PlatformSecret::from_bytes(&bytes[..length]).map_err(io::Error::other)?;
            Ok(operation(&secret))
        })?
        .map_err(map_file_error("read", &self.path))
    }

    pub fn lock(path: &Path) -> Result<Self, LauncherError> {
        let file = File::open(path).map_err(map_file_error("open the platform secret", path))?;
        Self::lock_open_file(file, path.to_owned())
    }

    fn lock_open_file(file: File, path: PathBuf) -> Result<Self, LauncherError> {
        match file.try_lock() {
            Ok(()) => Ok(Self { file, path }),
            Err(TryLockError::WouldBlock) => Err(LauncherError::AlreadyRunning(path)),
            // NFS gives the first for a file that is open only for reading, and the second if its
            // server has no lock manager.
            Err(TryLockError::Error(error))
                if matches!(error.raw_os_error(), Some(libc::EBADF | libc::ENOLCK)) =>
            {
                Err(LauncherError::LockUnsupported(path))
            }
            Err(TryLockError::Error(error)) => Err(map_file_error("lock", &path)(error)),
        }
    }
}

impl Drop for PlatformSecretFile {
    fn drop(&mut self) {
        // Closing would not release the lock while a concurrent fork shares the descriptor.
        let _ = self.file.unlock();
    }
}

#[cfg(test)]
mod tests {
    use rustix::fs::{Mode, OFlags};

    use super::*;

    /// `flock` refuses an `O_PATH` descriptor with the error that NFS gives for a read-only one.
    #[test]
    fn a_file_system_that_cannot_lock_the_secret_is_explained() {
        let file = rustix::fs::open(".", OFlags::PATH | OFlags::CLOEXEC, Mode::empty()).unwrap();
        let result = PlatformSecretFile::lock_open_file(file.into(), "secret".into());
        assert!(matches!(result, Err(LauncherError::LockUnsupported(_))));
    }
}
