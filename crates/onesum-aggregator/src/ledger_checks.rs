//! Lets a request wait until recovery has compared the ledger with the replicas.
//!
//! A restore can take no time and leave no trace in this node's view. So the ledger shows that
//! something is absent only after a comparison that began during the request. Concurrent requests
//! share one.

use onesum_quorum::Quorum;
use tokio::sync::{Notify, watch};
use tokio::time::Instant;

#[derive(Default)]
pub(crate) struct LedgerChecks([SharedCheck; 2]);

/// What a request is about to report as absent.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Absence {
    /// A round's outcome. Fewer replicas suffice, so that late results are still reported as pending.
    Outcome,
    /// A receipt, a round or a model assignment.
    Record,
}

#[derive(Default)]
struct SharedCheck {
    requested: Notify,
    /// When the latest successful comparison began. Each waiting request is a receiver.
    started_at: watch::Sender<Option<Instant>>,
}

impl Absence {
    /// How many replicas the comparison needs.
    pub fn get_replica_count(self, quorum: &Quorum) -> usize {
        match self {
            Self::Outcome => quorum.peer_count(),
            Self::Record => quorum.quorum_size(),
        }
    }
}

impl LedgerChecks {
    /// Waits until the view holds everything of this kind that was acknowledged before `time`.
    pub async fn wait_for_check(&self, absence: Absence, time: Instant) {
        let check = &self.0[absence as usize];
        let mut receiver = check.started_at.subscribe();
        if *receiver.borrow() <= Some(time) {
            check.requested.notify_one();
        }
        drop(
            receiver
                .wait_for(|&started_at| started_at > Some(time))
                .await,
        );
    }

    /// Waits until a request is waiting.
    pub async fn wait_for_request(&self, absence: Absence) {
        let check = &self.0[absence as usize];
        while check.started_at.is_closed() {
            check.requested.notified().await;
        }
    }

    /// Records that the view holds all that enough replicas held at `started_at`.
    pub fn complete_check(&self, absence: Absence, started_at: Instant) {
        (self.0[absence as usize].started_at).send_replace(Some(started_at));
    }
}
