//! Decides when an operator's request aborts a round whose checkpoints or certified batches are unreadable.
//!
//! Nothing else does: a store that lacks a checkpoint may have another disk for a while.

use std::time::Duration;

use onesum_protocol::RoundNumber;
use onesum_state::blobs::locate_checkpoint;
use onesum_state::ledger::{RoundLog, has_abort_request};
use onesum_storage::{BlobError, CheckpointStore, Ledger};
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};

use crate::error::Result;

/// How long reads must fail before the operator's request aborts a round. It outlasts a store's restart.
const READ_FAILURE_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct CheckpointLoss {
    /// The round of the latest failed read, and the time of its first.
    unreadable_since: watch::Sender<Option<(RoundNumber, Instant)>>,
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
        let mut failure_duration = Duration::ZERO;
        self.unreadable_since.send_modify(|start| {
            start.take_if(|(earlier_round, _)| *earlier_round != log.round());
            let (_, since) = start.get_or_insert((log.round(), Instant::now()));
            failure_duration = since.elapsed();
        });
        Ok(has_abort_request(ledger, log.round()).await?
            && (failure_duration >= READ_FAILURE_TIMEOUT
                || has_absent_checkpoint(store, log).await))
    }

    /// Returns [`READ_FAILURE_TIMEOUT`] after the first failed read of `round`.
    pub async fn wait_for_read_timeout(&self, round: RoundNumber) {
        let mut starts = self.unreadable_since.subscribe();
        let is_of_round = |start: &Option<_>| matches!(start, Some((own, _)) if *own == round);
        let start = (starts.wait_for(is_of_round).await).map(|start| *start);
        if let Ok(Some((_, since))) = start {
            sleep_until(since + READ_FAILURE_TIMEOUT).await;
        }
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
