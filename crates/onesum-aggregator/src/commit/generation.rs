//! Keeps a node on a ledger that `onesum activate` has replaced from writing watermarks.
//!
//! It needs no read of that ledger, which may be unreachable.

use std::sync::Arc;
use std::time::Duration;

use onesum_protocol::Signed;
use onesum_quorum::{LedgerMark, Quorum};
use onesum_state::ledger::LedgerView;
use onesum_state::recovery::{LedgerSummary, check_generation};
use tokio::sync::Mutex;
use tokio::time::Instant;

use crate::error::Result;

/// How long a check stays valid. An activation follows 8 s in which no aggregator reached the replicas and its ledger.
const MAX_CHECK_AGE: Duration = Duration::from_secs(4);

pub(super) struct GenerationCheck {
    quorum: Quorum,
    view: Arc<LedgerView>,
    /// The time after which the latest successful check's statuses were requested. Its holder makes the next one for all callers.
    checked_at: Mutex<Option<Instant>>,
}

impl GenerationCheck {
    pub fn new(quorum: Quorum, view: Arc<LedgerView>) -> Self {
        Self {
            quorum,
            view,
            checked_at: Mutex::default(),
        }
    }

    /// Whether a replica with the first task's `mark` may store a watermark of `generation`. The signature does
    /// not matter: this node may lack the key, and a forgery affects only the faulty replica.
    pub fn accepts_mark(&self, mark: &Signed<LedgerMark>, generation: u64) -> bool {
        let is_later = LedgerSummary::decode(&mark.statement.content)
            .is_ok_and(|marked| marked.lineage.generation > generation);
        (self.view.head()).is_some_and(|head| {
            !(is_later && mark.statement.task_digest == head.links.epoch_digest)
                && check_generation(&head, &self.quorum, mark).is_ok()
        })
    }

    /// Fails unless a member of every quorum has recently shown an accepted mark. A replica that was down
    /// during an activation still has the earlier mark, so it would take the watermark.
    pub async fn require_current_ledger(&self) -> Result<()> {
        let mut checked_at = self.checked_at.lock().await;
        if checked_at.is_some_and(|at| at.elapsed() < MAX_CHECK_AGE) {
            return Ok(());
        }
        let since =
            Instant::now() - (self.quorum.compute_shared_status_age()).min(MAX_CHECK_AGE / 2);
        let states = (self.quorum)
            .fetch_replica_states_since(self.quorum.peer_count(), since)
            .await?;
        let head = self.view.wait_for(|_| true).await;
        for mark in (states.iter()).filter_map(|(_, state)| state.first_ledger_mark.as_ref()) {
            check_generation(&head, &self.quorum, mark)?;
        }
        *checked_at = Some(since);
        Ok(())
    }
}
