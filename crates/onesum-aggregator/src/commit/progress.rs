//! Whether the batches that the committer holds are making progress.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// A batch that spends this long in one stage is stalled. It outlasts an etcd election.
const STALL_TIMEOUT: Duration = Duration::from_secs(2);

/// The stages that wait for other machines.
#[derive(Clone, Copy)]
pub(super) enum Stage {
    Persist,
    Cover,
}

/// By [`Stage`], the batch that it holds.
#[derive(Default)]
pub(crate) struct CommitProgress(Mutex<[Option<BatchProgress>; 2]>);

struct BatchProgress {
    started_at: Instant,
    is_failing: bool,
}

/// Marks a stage as idle on drop.
pub(super) struct StageTimer<'a> {
    progress: &'a CommitProgress,
    stage: Stage,
}

impl CommitProgress {
    /// Whether the stores, the ledger or the replicas are holding up a batch. One that hangs
    /// reports no failure until its timeout.
    pub fn is_stalled(&self) -> bool {
        (self.0.lock().iter().flatten()).any(BatchProgress::is_stalled)
    }

    /// Whether a step of a batch failed after it had stalled.
    pub fn is_failing(&self) -> bool {
        (self.0.lock().iter().flatten()).any(|batch| batch.is_failing)
    }

    pub(super) fn start_timer(&self, stage: Stage) -> StageTimer<'_> {
        self.0.lock()[stage as usize] = Some(BatchProgress {
            started_at: Instant::now(),
            is_failing: false,
        });
        StageTimer {
            progress: self,
            stage,
        }
    }

    /// Notes that a write to the stores or the ledger failed.
    pub(super) fn record_failure(&self) {
        if let Some(batch) = &mut self.0.lock()[Stage::Persist as usize] {
            batch.is_failing = batch.is_stalled();
        }
    }
}

impl Drop for StageTimer<'_> {
    fn drop(&mut self) {
        self.progress.0.lock()[self.stage as usize] = None;
    }
}

impl BatchProgress {
    fn is_stalled(&self) -> bool {
        self.started_at.elapsed() >= STALL_TIMEOUT
    }
}
