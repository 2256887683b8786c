//! The receipt keys that releases before 0.4.0 used, which no ledger mark of theirs lists.

use std::collections::BTreeSet;

use onesum_protocol::{Digest, Document, PublicKey};
use onesum_quorum::ReplicaState;
use parking_lot::Mutex;

use super::summary::LedgerSummary;

#[derive(Default)]
pub(super) struct UnmarkedKeys(Mutex<BTreeSet<PublicKey>>);

impl UnmarkedKeys {
    /// Adds each key under which two replicas hold a watermark of such a release. Any quorum has two that
    /// hold an acknowledged one. Later states do not count, since a catch-up can spread a forgery.
    pub fn observe_states<'a>(&self, states: impl Iterator<Item = &'a ReplicaState>) {
        let mut seen_keys = BTreeSet::new();
        for state in states.filter(|state| is_from_earlier_release(state)) {
            let keys = BTreeSet::from_iter(state.watermarks.iter().map(|signed| signed.signer));
            (self.0.lock()).extend(keys.into_iter().filter(|key| !seen_keys.insert(*key)));
        }
    }

    pub fn list_keys(&self) -> BTreeSet<PublicKey> {
        self.0.lock().clone()
    }
}

/// Release 0.2.0 wrote no marks, and its ratchet has the id zero. Release 0.3.0 wrote marks of version 1.
fn is_from_earlier_release(state: &ReplicaState) -> bool {
    match &state.ledger_mark {
        None => state.ratchet_id == Digest::default(),
        Some(mark) => mark.statement.content.get(LedgerSummary::MAGIC.len()) == Some(&1),
    }
}
