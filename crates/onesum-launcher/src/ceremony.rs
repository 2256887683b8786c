//! The key ceremony: the only source of platform secrets and of the ratchet's first link.

use std::path::Path;

use onesum_enclave::{DurableState, Sealer, Secret};
use onesum_protocol::{Document, PublicKey, REPLICA_COUNT, Task};
use zeroize::Zeroizing;

use crate::LauncherError;
use crate::error::map_file_error;
use crate::platform::PlatformSecret;
use crate::state_file::{STATE_FILE_NAME, create_private_file};

/// Every secret of a new task's replicas. They are zeroized on drop.
pub struct Ceremony {
    platform_secrets: [PlatformSecret; REPLICA_COUNT],
    genesis: DurableState,
}

impl Ceremony {
    /// Draws the secrets.
    pub fn generate() -> Self {
        Self {
            platform_secrets: std::array::from_fn(|_| PlatformSecret::generate()),
            genesis: DurableState::create_genesis(Secret::generate()),
        }
    }

    /// The task's `voting_keys`.
    pub fn voting_keys(&self) -> [PublicKey; REPLICA_COUNT] {
        (self.platform_secrets.each_ref())
            .map(|secret| secret.derive_root_secret().derive_voting_key().public_key())
    }

    /// The trust file's `platform_keys`.
    pub fn platform_keys(&self) -> [PublicKey; REPLICA_COUNT] {
        (self.platform_secrets.each_ref()).map(|secret| secret.derive_platform_key().public_key())
    }

    /// Durably writes one replica's platform secret and sealed genesis state. It creates missing
    /// directories and never overwrites a file.
    pub fn install_replica(
        &self,
        task: &Task,
        replica_index: u8,
        platform_secret: &Path,
        state_directory: &Path,
    ) -> Result<(), LauncherError> {
        let secret = (self.platform_secrets.get(usize::from(replica_index)))
            .ok_or(LauncherError::ReplicaIndexOutOfRange(replica_index))?;
        let sealer = Sealer::new(&secret.derive_root_secret(), task);
        let sealed_state = sealer.seal_state(&self.genesis, &Secret::generate());
        install_file(platform_secret, &Zeroizing::new(secret.to_bytes()))?;
        install_file(&state_directory.join(STATE_FILE_NAME), &sealed_state)
    }
}

fn install_file(path: &Path, content: &[u8]) -> Result<(), LauncherError> {
    create_private_file(path, content).map_err(map_file_error("create", path))
}
