//! Appends one batch to a round's log, exactly once.

use std::collections::BTreeSet;

use onesum_protocol::{DeviceId, Entry};
use onesum_state::StateError;
use onesum_state::ledger::{
    Batch, BatchStatus, Head, LedgerView, ProcessId, Revocations, RoundLog,
};
use onesum_state::retry::FailureLog;
use onesum_storage::{CommitStatus, Ledger, Transaction, Version};

use super::progress::CommitProgress;
use crate::error::{AggregatorError, Result};

/// How the attempt to append a batch ended. No transaction of the attempt can apply afterwards.
pub(super) enum AppendResult {
    Accepted,
    /// Another node gave one of the devices a verdict first, or the batch did not fit in the round.
    Void,
    /// These devices are revoked, so nothing was appended.
    Revoked(BTreeSet<DeviceId>),
    /// A replica has joined since the batch was certified, so nothing was appended.
    Fenced,
    /// The round closed. The batch may have been appended first, so its blobs must stay.
    Closed,
}

pub(super) struct Appender<'a> {
    pub process: ProcessId,
    pub ledger: &'a dyn Ledger,
    pub view: &'a LedgerView,
    pub revocations: &'a Revocations,
    pub progress: &'a CommitProgress,
    pub failures: &'a FailureLog,
}

impl Appender<'_> {
    /// Appends `batch` to `log`, and reads the log up to it. Each attempt is made only after
    /// `repair_blobs` has succeeded.
    ///
    /// A failed transaction may still apply, but only at the key that it named. So the same
    /// transaction is repeated until the log holds the batch, the round has closed, or the
    /// fence of revocations or the cluster map has changed. After that, the entries are checked again.
    ///
    /// The condition on the map orders the append with each change of the stores: either `repair_blobs`
    /// has seen the change, or the command that made it finds the blobs in the log.
    /// The condition on `repair_fence` does the same for a replica's join: either the signers of the
    /// batch were running after the join, or the repair finds the batch in the log.
    pub async fn append_batch<F: Future<Output = Result<()>>>(
        &self,
        log: &RoundLog,
        batch: &Batch,
        repair_fence: Option<Version>,
        repair_blobs: impl Fn() -> F,
    ) -> Result<AppendResult> {
        let Some(head) = (self.view.head()).filter(|head| head.open_round() == log.round()) else {
            return Ok(AppendResult::Closed);
        };
        let batch_index = log.count_batches(self.process);
        let transaction = log.build_append(head.require_open_round_and_model(), batch);
        loop {
            let head = self.view.wait_for(|_| true).await;
            let version = head.revocations_version;
            match (self
                .revocations
                .find_revoked_devices(list_device_ids(batch), version))
            .await
            {
                Ok(revoked) if revoked.is_empty() => {}
                Ok(revoked) => return Ok(AppendResult::Revoked(revoked)),
                Err(error) => {
                    self.back_off("append", error.into()).await?;
                    continue;
                }
            }
            for attempt_index in 0_u64.. {
                let attempt = async {
                    repair_blobs().await?;
                    // An attempt that applied must not be sent again, on a link that is probably slow.
                    if attempt_index > 0 {
                        self.view.refresh().await?;
                        if let Some(result) = self.find_result(log, batch_index) {
                            return Ok(Some(result));
                        }
                    }
                    (self.try_append(log, batch_index, transaction.clone(), repair_fence, &head))
                        .await
                };
                match attempt.await {
                    Ok(Some(result)) => return Ok(result),
                    Ok(None) => break,
                    Err(error) => self.back_off("append", error).await?,
                }
            }
        }
    }

    /// Like [`FailureLog::back_off`], for a failure that holds up a batch.
    pub async fn back_off(&self, step: &'static str, error: AggregatorError) -> Result<()> {
        self.progress.record_failure();
        self.failures.back_off(step, error).await
    }

    /// Returns `None` if the batch is absent from `log`.
    fn find_result(&self, log: &RoundLog, batch_index: u32) -> Option<AppendResult> {
        match log.get_batch_status(self.process, batch_index) {
            BatchStatus::Accepted => Some(AppendResult::Accepted),
            BatchStatus::Void => Some(AppendResult::Void),
            BatchStatus::Absent => None,
        }
    }

    /// Returns `None` if the batch is absent and the ledger no longer has the fence or the map of `checked_head`.
    async fn try_append(
        &self,
        log: &RoundLog,
        batch_index: u32,
        transaction: Transaction,
        repair_fence: Option<Version>,
        checked_head: &Head,
    ) -> Result<Option<AppendResult>> {
        let transaction = checked_head.require_same_map(transaction);
        let transaction = Revocations::require_fence(transaction, checked_head.revocation_fence);
        let transaction = Head::require_repair_fence(transaction, repair_fence);
        // A conflict may be with an earlier attempt that applied, so only the log gives the result.
        let status = self.ledger.commit(transaction).await?;
        let mut head = self.view.wait_for_commit(status).await?;
        if status != CommitStatus::Conflict && self.find_result(log, batch_index).is_none() {
            head = self.view.refresh().await?;
        }
        match self.find_result(log, batch_index) {
            Some(result) => Ok(Some(result)),
            None if head.open_round() > log.round() => Ok(Some(AppendResult::Closed)),
            None if head.repair_fence != repair_fence => Ok(Some(AppendResult::Fenced)),
            None if head.revocation_fence != checked_head.revocation_fence => Ok(None),
            None if head.map.version != checked_head.map.version => Ok(None),
            None => Err(StateError::LedgerRewound.into()),
        }
    }
}

fn list_device_ids(batch: &Batch) -> Vec<DeviceId> {
    let entries = batch.members.iter().flat_map(|new| &new.entries);
    entries.map(Entry::device_id).collect()
}
