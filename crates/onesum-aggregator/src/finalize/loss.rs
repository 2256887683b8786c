//! Decides when a checkpoint that no store has is lost for good.

use std::time::Duration;

use onesum_protocol::RoundNumber;
use onesum_state::blobs::locate_checkpoint;
use onesum_state::ledger::RoundLog;
use onesum_storage::{BlobError, CheckpointStore};
use parking_lot::Mutex;
use tokio::time::Instant;

/// How long reads must fail before the operator's request aborts a round. It outlasts a store's restart.
const READ_FAILURE_TIMEOUT: Duration = Duration::from_secs(10);

pub(crate) struct CheckpointLoss {
    /// How long a checkpoint may be absent.
    timeout: Duration,
    /// The round of the latest checks, and the time since which each has found a checkpoint absent.
    absent_since: Mutex<Option<(RoundNumber, Instant)>>,
    /// That round, and the time of its first check.
    unreadable_since: Mutex<Option<(RoundNumber, Instant)>>,
}

impl CheckpointLoss {
    pub fn new(timeout: Duration) -> Self {
        Self {
            timeout,
            absent_since: Mutex::default(),
            unreadable_since: Mutex::default(),
        }
    }

    /// Whether every store answers that it has no intact copy of a checkpoint of `log`, and has done
    /// so in each call for the timeout. Call it after each failed read.
    ///
    /// With `is_abort_requested`, one such answer suffices, and so do failures for [`READ_FAILURE_TIMEOUT`].
    pub async fn is_confirmed(
        &self,
        store: &CheckpointStore,
        log: &RoundLog,
        is_abort_requested: bool,
    ) -> bool {
        let round = log.round();
        if measure_time(&self.unreadable_since, round) >= READ_FAILURE_TIMEOUT && is_abort_requested
        {
            return true;
        }
        let is_absent = has_absent_checkpoint(store, log).await;
        if !is_absent {
            self.absent_since.lock().take();
        }
        is_absent && (is_abort_requested || measure_time(&self.absent_since, round) >= self.timeout)
    }
}

/// Whether every store answers that it has no intact copy of a checkpoint of `log`.
pub(super) async fn has_absent_checkpoint(store: &CheckpointStore, log: &RoundLog) -> bool {
    for checkpoint in log.list_checkpoints() {
        let location = locate_checkpoint(log.round(), checkpoint);
        if matches!(store.get(&location).await, Err(BlobError::NotFound(_))) {
            return true;
        }
    }
    false
}

/// Returns the time since `start`, which it first sets unless it is that of `round`.
fn measure_time(start: &Mutex<Option<(RoundNumber, Instant)>>, round: RoundNumber) -> Duration {
    let mut start = start.lock();
    start.take_if(|(earlier_round, _)| *earlier_round != round);
    start.get_or_insert((round, Instant::now())).1.elapsed()
}
