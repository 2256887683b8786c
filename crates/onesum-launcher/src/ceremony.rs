//! The key ceremony: the only source of platform secrets.

use std::path::Path;

use onesum_protocol::{Document, PublicKey};
use zeroize::Zeroizing;

use crate::LauncherError;
use crate::error::map_file_error;
use crate::platform::PlatformSecret;
use crate::state_file::create_private_file;

/// The platform secrets of a new task's replicas. They are zeroized on drop.
pub struct Ceremony {
    platform_secrets: Vec<PlatformSecret>,
}

impl Ceremony {
    /// Draws the secrets of `replica_count` replicas.
    pub fn generate(replica_count: usize) -> Self {
        let platform_secrets = (0..replica_count).map(|_| PlatformSecret::generate());
        Self {
            platform_secrets: platform_secrets.collect(),
        }
    }

    /// The task's `voting_keys`.
    pub fn voting_keys(&self) -> Vec<PublicKey> {
        (self.platform_secrets.iter())
            .map(|secret| secret.derive_root_secret().derive_voting_key().public_key())
            .collect()
    }

    /// The trust file's `platform_keys`.
    pub fn platform_keys(&self) -> Vec<PublicKey> {
        (self.platform_secrets.iter())
            .map(|secret| secret.derive_platform_key().public_key())
            .collect()
    }

    /// Durably writes one replica's platform secret. It creates missing directories and never
    /// overwrites a file.
    pub fn install_replica(
        &self,
        replica_index: u8,
        platform_secret: &Path,
    ) -> Result<(), LauncherError> {
        let secret = (self.platform_secrets.get(usize::from(replica_index))).ok_or(
            LauncherError::ReplicaIndexOutOfRange {
                replica_index,
                replica_count: self.platform_secrets.len(),
            },
        )?;
        create_private_file(platform_secret, &Zeroizing::new(secret.to_bytes()))
            .map_err(map_file_error("create", platform_secret))
    }
}
