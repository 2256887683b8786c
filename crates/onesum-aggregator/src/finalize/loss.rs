//! Decides when a checkpoint that no store has is lost for good.

use std::time::Duration;

use onesum_protocol::RoundNumber;
use onesum_storage::{BlobError, CheckpointStore};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::blobs::locate_checkpoint;
use crate::ledger::RoundLog;

pub(crate) struct CheckpointLoss {
    /// How long a checkpoint may be absent. A disk that is mounted late looks like an empty one.
    timeout: Duration,
    /// The round of the latest checks, and the time since which each has found a checkpoint absent.
    absent_since: Mutex<Option<(RoundNumber, Instant)>>,
}

impl CheckpointLoss {
    pub fn new(timeout: Duration) -> Self {
        Self {
            timeout,
            absent_since: Mutex::default(),
        }
    }

    /// Whether every store answers that it has no intact copy of a checkpoint of `log`, and has done
    /// so in each call for the timeout.
    pub async fn is_confirmed(&self, store: &CheckpointStore, log: &RoundLog) -> bool {
        let (round, mut is_absent) = (log.round(), false);
        for checkpoint in log.list_checkpoints() {
            let location = locate_checkpoint(round, checkpoint);
            is_absent =
                is_absent || matches!(store.get(&location).await, Err(BlobError::NotFound(_)));
        }
        let mut absent_since = self.absent_since.lock();
        absent_since.take_if(|(earlier_round, _)| !is_absent || *earlier_round != round);
        is_absent
            && (absent_since.get_or_insert((round, Instant::now())).1).elapsed() >= self.timeout
    }
}
