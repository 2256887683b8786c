//! The rollbacks of storage so far, and what they excuse.

use std::ops::RangeInclusive;

use onesum_protocol::RoundNumber;
use onesum_sim::history::Timestamp;
use parking_lot::Mutex;

use crate::plan::StorageScope;

#[derive(Default)]
pub struct Rollbacks {
    /// In order.
    rollbacks: Mutex<Vec<Rollback>>,
    /// The round and the interval of each trainer's call that overlaps lost writes.
    interrupted_assignments: Mutex<Vec<(RoundNumber, RangeInclusive<Timestamp>)>>,
}

pub struct Rollback {
    pub scope: StorageScope,
    /// The rounds whose members or results it may have lost.
    pub rounds: RangeInclusive<RoundNumber>,
    /// From the snapshot to the restore.
    pub lost_interval: RangeInclusive<Timestamp>,
}

impl Rollbacks {
    pub fn record_rollback(&self, rollback: Rollback) {
        self.rollbacks.lock().push(rollback);
    }

    pub fn includes_ledger(&self) -> bool {
        (self.rollbacks.lock().iter()).any(|rollback| rollback.scope.includes_ledger())
    }

    /// Whether the ledger may have lost a write that was made during `interval`.
    pub fn may_have_lost_write(&self, interval: &RangeInclusive<Timestamp>) -> bool {
        self.rollbacks.lock().iter().any(|rollback| {
            rollback.scope.includes_ledger()
                && rollback.lost_interval.start() <= interval.end()
                && interval.start() <= rollback.lost_interval.end()
        })
    }

    pub fn record_assignment(&self, round: RoundNumber, interval: RangeInclusive<Timestamp>) {
        if self.may_have_lost_write(&interval) {
            self.interrupted_assignments.lock().push((round, interval));
        }
    }

    /// Whether, at `time`, the trainer was still repeating an assignment that the ledger may have lost.
    pub fn may_have_lacked_model(&self, round: RoundNumber, time: Timestamp) -> bool {
        (self.interrupted_assignments.lock().iter())
            .any(|(other, interval)| *other == round && interval.contains(&time))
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
        (self.rollbacks.lock().iter())
            .filter_map(|rollback| rollback.rounds.contains(&round).then_some(rollback.scope))
            .collect()
    }
}
