//! The rollbacks of storage so far, and what they excuse.

use std::ops::RangeInclusive;

use onesum_protocol::RoundNumber;
use parking_lot::Mutex;

use crate::plan::StorageScope;

/// Each rollback in order, with the rounds whose data it may have lost.
#[derive(Default)]
pub struct Rollbacks(Mutex<Vec<(StorageScope, RangeInclusive<RoundNumber>)>>);

impl Rollbacks {
    pub fn record_rollback(&self, scope: StorageScope, rounds: RangeInclusive<RoundNumber>) {
        self.0.lock().push((scope, rounds));
    }

    pub fn includes_ledger(&self) -> bool {
        self.0
            .lock()
            .iter()
            .any(|(scope, _)| scope.includes_ledger())
    }

    /// Whether every copy of the result of `round` may be lost.
    pub fn may_have_lost_result(&self, round: RoundNumber) -> bool {
        self.list_scopes(round)
            .into_iter()
            .any(StorageScope::includes_stores)
    }

    /// Whether the ledger may be more recent than the stores, and so name checkpoints of `round`
    /// that they have lost. Only such a round needs `onesum abort`.
    pub fn may_need_abort_command(&self, round: RoundNumber) -> bool {
        use StorageScope::{AllStores, Ledger, LedgerAndStores};
        let scopes = self.list_scopes(round);
        // The second of these restores can bring back a ledger from before the first.
        scopes.contains(&AllStores)
            || scopes
                .windows(2)
                .any(|pair| pair == [LedgerAndStores, Ledger])
    }

    fn list_scopes(&self, round: RoundNumber) -> Vec<StorageScope> {
        (self.0.lock().iter())
            .filter_map(|(scope, rounds)| rounds.contains(&round).then_some(*scope))
            .collect()
    }
}
