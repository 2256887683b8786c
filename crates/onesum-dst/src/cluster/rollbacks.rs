//! The rollbacks of storage so far, and what they excuse.

use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicBool, Ordering};

use onesum_protocol::{ModelDigest, RoundNumber};
use onesum_sim::history::Timestamp;
use parking_lot::Mutex;

use crate::plan::StorageScope;

#[derive(Default)]
pub struct Rollbacks {
    /// In order.
    rollbacks: Mutex<Vec<Rollback>>,
    has_forked_ledger: AtomicBool,
    /// Each trainer's call that overlaps lost writes, with the interval from the rollback to its end.
    repeated_assignments: Mutex<Vec<(RoundNumber, ModelDigest, RangeInclusive<Timestamp>)>>,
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

    pub fn record_fork(&self) {
        self.has_forked_ledger.store(true, Ordering::Relaxed);
    }

    pub fn includes_ledger(&self) -> bool {
        self.has_forked_ledger.load(Ordering::Relaxed)
            || (self.rollbacks.lock().iter()).any(|rollback| rollback.scope.includes_ledger())
    }

    /// Whether the ledger may have lost a write that was made during `interval`.
    pub fn may_have_lost_write(&self, interval: &RangeInclusive<Timestamp>) -> bool {
        self.find_loss_time(interval).is_some()
    }

    /// Records a trainer's call that lasted for `interval`.
    pub fn record_assignment(
        &self,
        round: RoundNumber,
        model: ModelDigest,
        interval: &RangeInclusive<Timestamp>,
    ) {
        if let Some(loss_time) = self.find_loss_time(interval) {
            (self.repeated_assignments.lock()).push((round, model, loss_time..=*interval.end()));
        }
    }

    /// Whether, at `time`, the trainer was still repeating an assignment that the ledger may have lost.
    pub fn may_have_lacked_model(
        &self,
        round: RoundNumber,
        model: ModelDigest,
        time: Timestamp,
    ) -> bool {
        (self.repeated_assignments.lock().iter()).any(|(call_round, call_model, interval)| {
            (*call_round, *call_model) == (round, model) && interval.contains(&time)
        })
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

    /// The time of the first rollback that may have lost a write that was made during `interval`.
    fn find_loss_time(&self, interval: &RangeInclusive<Timestamp>) -> Option<Timestamp> {
        (self.rollbacks.lock().iter())
            .filter(|rollback| rollback.scope.includes_ledger())
            .map(|rollback| &rollback.lost_interval)
            .find(|lost| lost.start() <= interval.end() && interval.start() <= lost.end())
            .map(|lost| *lost.end())
    }

    fn list_scopes(&self, round: RoundNumber) -> Vec<StorageScope> {
        (self.rollbacks.lock().iter())
            .filter_map(|rollback| rollback.rounds.contains(&round).then_some(rollback.scope))
            .collect()
    }
}
