//! Whether this node can take uploads, and what it last learned about the other components.

use std::collections::HashMap;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use onesum_protocol::RoundNumber;
use onesum_protocol::api::{ReplicaStatus, StoreStatus};
use parking_lot::Mutex;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use crate::ledger::Head;
use crate::node::Node;

/// A view older than this turns uploads away. It outlasts an etcd election.
const MAX_VIEW_AGE: Duration = Duration::from_secs(4);

/// A batch that the stores or the ledger hold up for this long stops the node's intake time.
const STALL_TIMEOUT: Duration = Duration::from_secs(2);

/// The shortest time between two log lines about one failing step.
const LOG_INTERVAL: Duration = Duration::from_secs(5);

/// Samples of the member count per round duration.
const HISTORY_SAMPLE_COUNT: u64 = 120;

#[derive(Default)]
pub(crate) struct Health {
    /// Cancelled when the process is asked to stop.
    pub draining: CancellationToken,
    /// Set once the ledger has been checked against the watermarks, and the enclave if it answered.
    pub is_reconciled: AtomicBool,
    /// Set while the committer cannot save the batch that it holds.
    pub is_commit_failing: AtomicBool,
    /// The round that was open at the last `overloaded` reply.
    pub last_overloaded_round: Mutex<Option<RoundNumber>>,
    pub stores: Mutex<Vec<StoreStatus>>,
    pub replicas: Mutex<Vec<ReplicaStatus>>,
    member_history: Mutex<MemberHistory>,
    last_logged: Mutex<HashMap<&'static str, Instant>>,
}

#[derive(Default)]
struct MemberHistory {
    round: Option<RoundNumber>,
    /// Pairs of elapsed milliseconds and member count.
    samples: Vec<(u64, u32)>,
}

impl Health {
    pub fn should_log(&self, step: &'static str) -> bool {
        let mut last_logged = self.last_logged.lock();
        let is_due = last_logged
            .get(step)
            .is_none_or(|time| time.elapsed() >= LOG_INTERVAL);
        if is_due {
            last_logged.insert(step, Instant::now());
        }
        is_due
    }

    pub fn record_progress(&self, head: &Head, member_count: u32) {
        let MemberHistory { round, samples } = &mut *self.member_history.lock();
        if round.replace(head.open_round()) != *round {
            samples.clear();
        }
        let clock = head.clock.value;
        if samples.last().is_none_or(|&(sampled_ms, _)| {
            clock.elapsed_ms > sampled_ms + clock.duration_ms / HISTORY_SAMPLE_COUNT
        }) {
            samples.push((clock.elapsed_ms, member_count));
        }
    }

    pub fn get_member_history(&self) -> Vec<(u64, u32)> {
        self.member_history.lock().samples.clone()
    }

    pub fn has_store_majority(&self) -> bool {
        let stores = self.stores.lock();
        2 * stores.iter().filter(|store| store.error.is_some()).count() < stores.len().max(1)
    }
}

/// Why a node takes no new uploads.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum Unready {
    #[error("the aggregator is shutting down")]
    Draining,
    #[error("the aggregator is starting")]
    Starting,
    #[error("the aggregator cannot read the ledger")]
    LedgerUnreachable,
    #[error("the aggregator cannot write to its storage")]
    StorageFailing,
    #[error("the enclave has not announced the open round")]
    NotAnnounced,
}

impl Node {
    /// Whether storage is holding up a batch. A hung store reports no failure until its timeout.
    /// The node stays ready meanwhile, since a slow write only delays the uploads that it admits.
    pub fn is_commit_stalled(&self) -> bool {
        (self.admission.measure_commit_duration()).is_some_and(|duration| duration >= STALL_TIMEOUT)
    }

    /// Checks that an upload admitted now can expect a receipt.
    pub fn check_readiness(&self) -> Result<(), Unready> {
        if self.health.draining.is_cancelled() {
            return Err(Unready::Draining);
        }
        let head = self
            .view
            .head()
            .filter(|_| self.health.is_reconciled.load(Relaxed))
            .ok_or(Unready::Starting)?;
        if head.read_at.elapsed() > MAX_VIEW_AGE {
            return Err(Unready::LedgerUnreachable);
        }
        if self.health.is_commit_failing.load(Relaxed) || !self.health.has_store_majority() {
            return Err(Unready::StorageFailing);
        }
        self.announcements
            .get(head.open_round())
            .map(drop)
            .ok_or(Unready::NotAnnounced)
    }
}
