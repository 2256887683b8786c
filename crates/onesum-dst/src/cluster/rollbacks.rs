//! The rollbacks of storage so far, and what they excuse.

use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicBool, Ordering};

use onesum_protocol::RoundNumber;
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::plan::StorageScope;

#[derive(Default)]
pub struct Rollbacks {
    /// In order.
    rollbacks: Mutex<Vec<Rollback>>,
    has_forked_ledger: AtomicBool,
    /// The rounds of which fewer than two replicas may hold a member's seeds.
    lost_seed_rounds: Mutex<Vec<RangeInclusive<RoundNumber>>>,
    recorded: Notify,
}

pub struct Rollback {
    pub scope: StorageScope,
    /// The rounds whose members or results it may have lost.
    pub rounds: RangeInclusive<RoundNumber>,
}

impl Rollbacks {
    pub fn record_rollback(&self, rollback: Rollback) {
        self.rollbacks.lock().push(rollback);
        self.recorded.notify_waiters();
    }

    pub async fn wait_for_rollback(&self) {
        self.recorded.notified().await;
    }

    pub fn record_lost_seeds(&self, rounds: RangeInclusive<RoundNumber>) {
        self.lost_seed_rounds.lock().push(rounds);
    }

    pub fn record_fork(&self) {
        self.has_forked_ledger.store(true, Ordering::Relaxed);
    }

    pub fn includes_ledger(&self) -> bool {
        self.has_forked_ledger.load(Ordering::Relaxed)
            || (self.rollbacks.lock().iter()).any(|rollback| rollback.scope.includes_ledger())
    }

    pub fn includes_stores(&self) -> bool {
        (self.rollbacks.lock().iter()).any(|rollback| rollback.scope.includes_stores())
    }

    /// Whether the ledger may have lost records of `round`.
    pub fn may_have_lost_log(&self, round: RoundNumber) -> bool {
        self.list_scopes(round)
            .into_iter()
            .any(StorageScope::includes_ledger)
    }

    /// Whether every copy of the result of `round` may be lost.
    pub fn may_have_lost_result(&self, round: RoundNumber) -> bool {
        self.list_scopes(round)
            .into_iter()
            .any(StorageScope::includes_stores)
    }

    /// Whether the ledger may be more recent than the stores, and so name checkpoints of `round`
    /// that they have lost, or the replicas may have lost its seeds. Only such a round needs `onesum abort`.
    pub fn may_need_abort_command(&self, round: RoundNumber) -> bool {
        use StorageScope::{AllStores, Ledger, LedgerAndStores};
        let scopes = self.list_scopes(round);
        // The second of these restores can bring back a ledger from before the first.
        scopes.contains(&AllStores)
            || (self.lost_seed_rounds.lock().iter()).any(|rounds| rounds.contains(&round))
            || scopes
                .windows(2)
                .any(|pair| pair == [LedgerAndStores, Ledger])
    }

    fn list_scopes(&self, round: RoundNumber) -> Vec<StorageScope> {
        (self.rollbacks.lock().iter())
            .filter_map(|rollback| rollback.rounds.contains(&round).then_some(rollback.scope))
            .collect()
    }
}
