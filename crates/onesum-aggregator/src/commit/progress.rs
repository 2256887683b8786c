//! Whether the batch that the committer holds is making progress.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// A batch that takes this long is stalled. It outlasts an etcd election.
const STALL_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct CommitProgress(Mutex<Option<BatchProgress>>);

struct BatchProgress {
    started_at: Instant,
    is_failing: bool,
}

impl CommitProgress {
    /// Whether the stores, the ledger or the replicas are holding up a batch. One that hangs
    /// reports no failure until its timeout.
    pub fn is_stalled(&self) -> bool {
        self.0
            .lock()
            .as_ref()
            .is_some_and(BatchProgress::is_stalled)
    }

    /// Whether a step of the batch failed after it had stalled.
    pub fn is_failing(&self) -> bool {
        self.0.lock().as_ref().is_some_and(|batch| batch.is_failing)
    }

    pub(super) fn start_batch(&self) {
        *self.0.lock() = Some(BatchProgress {
            started_at: Instant::now(),
            is_failing: false,
        });
    }

    pub(super) fn record_failure(&self) {
        if let Some(batch) = &mut *self.0.lock() {
            batch.is_failing = batch.is_stalled();
        }
    }

    pub(super) fn finish_batch(&self) {
        *self.0.lock() = None;
    }
}

impl BatchProgress {
    fn is_stalled(&self) -> bool {
        self.started_at.elapsed() >= STALL_TIMEOUT
    }
}
