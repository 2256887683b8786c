//! Reads the progress of a stopped replica.

use std::path::Path;

use onesum_enclave::Sealer;
use onesum_protocol::{RoundNumber, Task};

use crate::StateFile;
use crate::platform::PlatformSecretFile;

/// Returns the first round without a vote or an outcome in a replica's version 1 state, or `None` if
/// the replica is running or has no readable state. It changes nothing on disk.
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
    // The platform secret stays on the locked stack. The state is zeroized before the call returns.
    let next_round = secret_file.use_secret(|secret| {
        let sealer = Sealer::new(&secret.derive_root_secret(), task);
        sealer.read_version_1_round(&sealed_state).ok()
    });
    next_round.ok()?
}
