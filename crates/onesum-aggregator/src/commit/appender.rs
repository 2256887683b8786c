//! Appends one record to a round's log, exactly once.

use futures::TryFutureExt;
use onesum_protocol::Document;
use onesum_storage::{CommitStatus, Ledger, Transaction};

use super::progress::CommitProgress;
use crate::error::{AggregatorError, Result};
use crate::ledger::{Batch, BatchStatus, LedgerView, ProcessId, Refusals, RoundLog, put_refusals};
use crate::retry::FailureLog;

/// How the attempt to append a batch ended. No transaction of the attempt can apply afterwards.
pub(super) enum AppendResult {
    Accepted,
    /// Another node gave one of the devices a verdict first, or the batch did not fit in the round.
    Void,
    /// The round closed. The batch may have been appended first, so its checkpoint must stay.
    Closed,
}

pub(super) struct Appender<'a> {
    pub process: ProcessId,
    pub ledger: &'a dyn Ledger,
    pub view: &'a LedgerView,
    pub log: &'a RoundLog,
    pub progress: &'a CommitProgress,
    pub failures: &'a FailureLog,
}

impl Appender<'_> {
    /// Each attempt is made only after `repair_checkpoint` has succeeded.
    pub async fn append_batch<F: Future<Output = Result<()>>>(
        &self,
        batch: &Batch,
        repair_checkpoint: impl Fn() -> F,
    ) -> Result<AppendResult> {
        self.append_record(batch, repair_checkpoint, |transaction| transaction)
            .await
    }

    /// Also stores a copy that outlives the log.
    pub async fn append_refusals(&self, refusals: &Refusals) -> Result<AppendResult> {
        let batch_index = self.log.count_batches(self.process);
        self.append_record(
            refusals,
            || async { Ok(()) },
            |transaction| put_refusals(transaction, self.log.round(), batch_index, refusals),
        )
        .await
    }

    /// Appends `record`, and reads the log up to it.
    ///
    /// A failed transaction may still apply, but only at the key that it named. So the same
    /// transaction is repeated until the log holds the record or the round has closed.
    async fn append_record<F: Future<Output = Result<()>>>(
        &self,
        record: &impl Document,
        prepare_attempt: impl Fn() -> F,
        extend: impl FnOnce(Transaction) -> Transaction,
    ) -> Result<AppendResult> {
        let Some(head) = self
            .view
            .head()
            .filter(|head| head.open_round() == self.log.round())
        else {
            return Ok(AppendResult::Closed);
        };
        let batch_index = self.log.count_batches(self.process);
        let transaction = extend(self.log.build_append(
            head.require_open_round_and_model(),
            self.process,
            record,
        ));
        loop {
            let attempt =
                prepare_attempt().and_then(|()| self.try_append(batch_index, transaction.clone()));
            match attempt.await {
                Ok(result) => return Ok(result),
                Err(error) => {
                    self.progress.record_failure();
                    self.failures.back_off("append", error).await?;
                }
            }
        }
    }

    async fn try_append(&self, batch_index: u32, transaction: Transaction) -> Result<AppendResult> {
        // A conflict may be with an earlier attempt that applied, so only the log gives the result.
        let status = self.ledger.commit(transaction).await?;
        let get_batch_status = || self.log.get_batch_status(self.process, batch_index);
        let mut head = self.view.wait_for_commit(status).await?;
        if status != CommitStatus::Conflict && get_batch_status() == BatchStatus::Absent {
            head = self.view.refresh().await?;
        }
        match get_batch_status() {
            BatchStatus::Accepted => Ok(AppendResult::Accepted),
            BatchStatus::Void => Ok(AppendResult::Void),
            BatchStatus::Absent if head.open_round() > self.log.round() => Ok(AppendResult::Closed),
            BatchStatus::Absent => Err(AggregatorError::LedgerRewound),
        }
    }
}
