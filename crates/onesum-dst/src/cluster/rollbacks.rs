//! The rollbacks of storage so far, and what they excuse.

use std::collections::BTreeSet;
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
    seeds: Mutex<SeedLosses>,
    recorded: Notify,
}

/// A repair needs two replicas that hold a member's seeds.
#[derive(Default)]
struct SeedLosses {
    /// Each round, with a replica that lost its state before a repair. Every other replica has survived.
    lost_replicas: BTreeSet<(RoundNumber, usize)>,
    /// Each round, with a replica that could not open the envelope of some member.
    unusable_envelopes: BTreeSet<(RoundNumber, usize)>,
    /// The rounds of which fewer than two replicas may hold a member's seeds.
    lost_rounds: BTreeSet<RoundNumber>,
    replica_count: usize,
}

impl SeedLosses {
    /// Returns `round` if this is the first call that finds it lost.
    fn find_new_loss(&mut self, round: RoundNumber) -> Option<RoundNumber> {
        let is_holder = |&index: &usize| {
            !self.lost_replicas.contains(&(round, index))
                && !self.unusable_envelopes.contains(&(round, index))
        };
        let has_loss = (self.lost_replicas.iter()).any(|&(lost_round, _)| lost_round == round);
        (has_loss
            && (0..self.replica_count).filter(is_holder).count() < 2
            && self.lost_rounds.insert(round))
        .then_some(round)
    }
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

    /// Records that `indexes`, of `replica_count` replicas, have lost their seeds of `round` before any
    /// repair. Returns the round if that newly excuses its abort.
    pub fn record_lost_seeds(
        &self,
        round: RoundNumber,
        indexes: &[usize],
        replica_count: usize,
    ) -> Option<RoundNumber> {
        let mut seeds = self.seeds.lock();
        seeds.replica_count = replica_count;
        (seeds.lost_replicas).extend(indexes.iter().map(|&index| (round, index)));
        seeds.find_new_loss(round)
    }

    /// Like [`Self::record_lost_seeds`], for a replica that cannot open some member's envelope.
    pub fn record_unusable_envelope(
        &self,
        round: RoundNumber,
        index: usize,
    ) -> Option<RoundNumber> {
        let mut seeds = self.seeds.lock();
        seeds.unusable_envelopes.insert((round, index));
        seeds.find_new_loss(round)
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
            || self.seeds.lock().lost_rounds.contains(&round)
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
