//! The receipt keys that the replicas' watermarks show, for the list of keys in a ledger mark.

use std::collections::{BTreeMap, BTreeSet};

use onesum_protocol::{Digest, Document, PublicKey};
use onesum_quorum::ReplicaState;
use parking_lot::Mutex;

use super::summary::LedgerSummary;

#[derive(Default)]
pub(crate) struct WatermarkSigners {
    /// The keys that releases before 0.4.0 used, which no ledger mark of theirs lists.
    unmarked_keys: Mutex<BTreeSet<PublicKey>>,
    /// The signers of each replica's watermarks at its last status, by replica index. Any may be forged.
    current_keys: Mutex<BTreeMap<u8, BTreeSet<PublicKey>>>,
}

impl WatermarkSigners {
    /// An unmarked key needs the watermarks of two replicas, as any quorum has for an acknowledged one.
    /// States of this release add none, since a catch-up can spread a forgery.
    pub(crate) fn observe_states<'a>(&self, states: impl Iterator<Item = (u8, &'a ReplicaState)>) {
        let mut seen_keys = BTreeSet::new();
        for (index, state) in states {
            let keys = BTreeSet::from_iter(state.watermarks.iter().map(|signed| signed.signer));
            if is_from_earlier_release(state) {
                let repeated_keys = keys.iter().filter(|key| !seen_keys.insert(**key));
                self.unmarked_keys.lock().extend(repeated_keys);
            }
            self.current_keys.lock().insert(index, keys);
        }
    }

    /// Adds the unmarked keys to `used_keys`, and moves those that still sign a watermark to the front,
    /// so that a mark drops the others first.
    pub(crate) fn complete_keys(&self, mut used_keys: Vec<PublicKey>) -> Vec<PublicKey> {
        let mut unmarked_keys = self.unmarked_keys.lock().clone();
        unmarked_keys.retain(|key| !used_keys.contains(key));
        used_keys.extend(unmarked_keys);
        let current_keys = self.current_keys.lock();
        used_keys.sort_by_key(|key| !current_keys.values().any(|keys| keys.contains(key)));
        used_keys
    }
}

/// Release 0.2.0 wrote no marks, and its ratchet has the id zero. Release 0.3.0 wrote marks of version 1.
fn is_from_earlier_release(state: &ReplicaState) -> bool {
    match &state.ledger_mark {
        None => state.ratchet_id == Digest::default(),
        Some(mark) => mark.statement.content.get(LedgerSummary::MAGIC.len()) == Some(&1),
    }
}
