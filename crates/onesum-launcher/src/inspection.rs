//! Reads the progress of a stopped replica.

use std::path::Path;

use onesum_enclave::{Provision, StateSummary, StoredState};
use onesum_protocol::Trust;

use crate::StateFile;
use crate::host_memory::StateVersion;
use crate::platform::PlatformSecretFile;

/// Returns the public part of a replica's state, even of a copy, or `None` if the replica is running or has no
/// readable state. It changes nothing on disk.
pub fn inspect_state(
    trust: &Trust,
    platform_secret: &Path,
    state_directory: &Path,
) -> Option<StateSummary> {
    let secret_file = PlatformSecretFile::lock(platform_secret).ok()?;
    let (StoredState::Current(mut sealed_state) | StoredState::Foreign(mut sealed_state)) =
        StateFile::new(state_directory).load_state().ok()?
    else {
        return None;
    };
    StateVersion::take_prefix(&mut sealed_state);
    // The platform secret stays on the locked stack. The state is zeroized before the call returns.
    let summary = secret_file.use_secret(|secret| {
        let root_secret = secret.derive_root_secret();
        let voting_key = root_secret.derive_voting_key().public_key();
        let mut voting_keys = trust.task.root().parameters().voting_keys.iter();
        let replica_index = voting_keys.position(|key| *key == voting_key)? as u8;
        let stored_state = StoredState::Current(sealed_state);
        Provision::new(trust, replica_index, root_secret, stored_state).summarize_state()
    });
    summary.ok()?
}
