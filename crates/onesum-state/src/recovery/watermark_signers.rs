//! The receipt keys that the replicas' watermarks show, for the list of keys in a ledger mark.

use std::collections::{BTreeMap, BTreeSet};

use onesum_protocol::PublicKey;
use onesum_quorum::ReplicaState;
use parking_lot::Mutex;

/// The signers of each replica's watermarks at its last status, by replica index. Any may be forged.
#[derive(Default)]
pub(crate) struct WatermarkSigners(Mutex<BTreeMap<u8, BTreeSet<PublicKey>>>);

impl WatermarkSigners {
    pub(crate) fn observe_states<'a>(&self, states: impl Iterator<Item = (u8, &'a ReplicaState)>) {
        for (index, state) in states {
            let keys = state.watermarks.iter().map(|signed| signed.signer);
            self.0.lock().insert(index, keys.collect());
        }
    }

    /// Moves the keys that still sign a watermark to the front, so that a mark drops the others first.
    pub(crate) fn sort_keys(&self, mut used_keys: Vec<PublicKey>) -> Vec<PublicKey> {
        let current_keys = self.0.lock();
        used_keys.sort_by_key(|key| !current_keys.values().any(|keys| keys.contains(key)));
        used_keys
    }
}
