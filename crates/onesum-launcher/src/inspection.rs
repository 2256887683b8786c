//! Reads the progress of a stopped replica.

use std::path::Path;

use onesum_enclave::Sealer;
use onesum_protocol::{RoundNumber, Task};

use crate::StateFile;
use crate::platform::PlatformSecretFile;

/// Returns the first round without an outcome in a replica's sealed state, or `None` if the
/// replica is running or has no readable state. It changes nothing on disk.
pub fn read_next_round(
    task: &Task,
    platform_secret: &Path,
    state_directory: &Path,
) -> Option<RoundNumber> {
    let secret_file = PlatformSecretFile::lock(platform_secret).ok()?;
    let sealed_state = StateFile::new(state_directory)
        .load_state()
        .ok()?
        .into_current()?;
    let next_round = secret_file.use_secret(|secret| {
        let sealer = Sealer::new(&secret.derive_root_secret(), task);
        Some(sealer.unseal_state(&sealed_state).ok()?.next_round())
    });
    next_round.ok()?
}
