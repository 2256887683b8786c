//! Decides when an operator's request aborts a round whose checkpoints or certified batches are unreadable.
//!
//! Nothing else does: a store that lacks a checkpoint may have another disk for a while.

use std::time::Duration;

use onesum_protocol::RoundNumber;
use onesum_state::blobs::locate_checkpoint;
use onesum_state::ledger::{RoundLog, has_abort_request};
use onesum_storage::{BlobError, CheckpointStore, Ledger};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::error::Result;

/// How long reads must fail before the operator's request aborts a round. It outlasts a store's restart.
const READ_FAILURE_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct CheckpointLoss {
    /// The round of the latest failed read, and the time of its first.
    unreadable_since: Mutex<Option<(RoundNumber, Instant)>>,
}

impl CheckpointLoss {
    /// Whether the round of `log` is to be aborted. Call it after each failed read.
    ///
    /// That needs the operator's request, and either an absent checkpoint or failures for
    /// [`READ_FAILURE_TIMEOUT`].
    pub async fn is_confirmed(
        &self,
        ledger: &dyn Ledger,
        store: &CheckpointStore,
        log: &RoundLog,
    ) -> Result<bool> {
        let failure_duration = {
            let mut start = self.unreadable_since.lock();
            start.take_if(|(earlier_round, _)| *earlier_round != log.round());
            start
                .get_or_insert((log.round(), Instant::now()))
                .1
                .elapsed()
        };
        Ok(has_abort_request(ledger, log.round()).await?
            && (failure_duration >= READ_FAILURE_TIMEOUT
                || has_absent_checkpoint(store, log).await))
    }
}

/// Whether every store answers that it has no intact copy of a checkpoint of `log`.
async fn has_absent_checkpoint(store: &CheckpointStore, log: &RoundLog) -> bool {
    for checkpoint in log.list_checkpoints() {
        let location = locate_checkpoint(log.round(), checkpoint);
        if matches!(store.get(&location).await, Err(BlobError::NotFound(_))) {
            return true;
        }
    }
    false
}
