//! The second stage of a commit: stores a checkpoint, and appends the batch's record to the log.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use onesum_protocol::Entry;
use onesum_quorum::Exclusion;
use onesum_state::ledger::{Batch, Extent, NewMembers, RoundLog};
use onesum_storage::BlobBuffer;
use tokio::sync::mpsc;
use tokio::time::{Instant, timeout};

use super::appender::{AppendResult, Appender};
use super::checker::{AdderPool, CheckedBatch};
use super::pacing::Pacing;
use super::progress::Stage;
use super::queue::{CommitQueue, QueuedUpload, Reply};
use super::running_sum::{RunningSum, StoredSum, SupersededCheckpoint};
use crate::error::Result;
use crate::metrics::Metrics;

/// How often the view's age is sampled during an append.
const AGE_SAMPLE_INTERVAL: Duration = Duration::from_millis(100);

/// New members, whose receipts wait for a watermark.
pub(super) struct AppendedBatch {
    pub log: Arc<RoundLog>,
    /// It includes the new members.
    pub extent: Extent,
    pub replies: Vec<Reply>,
    pub superseded: Option<SupersededCheckpoint>,
}

pub(super) struct Persister<'a> {
    pub running_sum: RunningSum,
    pub appender: Appender<'a>,
    pub pacing: &'a Pacing,
    pub queue: &'a CommitQueue,
    pub adders: &'a AdderPool,
    pub metrics: &'a Metrics,
}

impl Persister<'_> {
    /// Runs until a fatal error, or until either channel is closed. Storage failures are retried.
    pub async fn run(
        mut self,
        mut checked_batches: mpsc::Receiver<CheckedBatch>,
        appended_batches: mpsc::Sender<AppendedBatch>,
    ) -> Result<()> {
        while let Some(mut batch) = checked_batches.recv().await {
            if let Some(appended) = self.persist_batch(&mut batch).await?
                && appended_batches.send(appended).await.is_err()
            {
                break;
            }
            // The uploads of a void batch are checked again, without those that made it void.
            let retried = (batch.accepted.into_iter()).map(|upload| upload.map_content(Ok));
            self.queue.requeue(retried.collect());
            self.adders.return_adder(batch.adder);
        }
        Ok(())
    }

    /// Takes the refusals out of `batch`, and also its accepted uploads if they became members.
    async fn persist_batch(&mut self, batch: &mut CheckedBatch) -> Result<Option<AppendedBatch>> {
        let _timer = self.appender.progress.start_timer(Stage::Persist);
        let entries: Vec<_> = (batch.accepted.iter().map(|upload| upload.pending.entry)).collect();
        let sum = self.store_sum(batch, &entries).await?;
        let record = Batch {
            process: self.appender.process,
            members: sum.as_ref().map(|sum| NewMembers {
                checkpoint: sum.checkpoint,
                entries,
            }),
            refusals: batch.refused.iter().map(|upload| upload.content).collect(),
        };
        if record.members.is_none() && record.refusals.is_empty() {
            return Ok(None);
        }
        let repair_checkpoint = || async {
            match &sum {
                Some(sum) => self.running_sum.prepare_append(sum).await,
                None => Ok(()),
            }
        };
        let append = (self.appender).append_batch(&batch.log, &record, repair_checkpoint);
        let (result, read_delay) = self.measure_read_delay(append).await;
        self.pacing.record_append(batch.accepted.len(), read_delay);
        let result = result?;
        if let AppendResult::Revoked(device_ids) = &result {
            (batch.accepted)
                .extract_if(.., |upload| device_ids.contains(&upload.device_id()))
                .for_each(QueuedUpload::settle);
            let retried = batch
                .refused
                .drain(..)
                .map(|upload| upload.map_content(Err));
            self.queue.requeue(retried.collect());
        }
        for upload in batch.refused.drain(..) {
            let reason = <&str>::from(upload.content.reason);
            (self.metrics.refused_uploads.with_label_values(&[reason])).inc();
            upload.settle();
        }
        match (result, sum) {
            (AppendResult::Accepted, Some(sum)) => {
                return self.commit_sum(batch, sum).await.map(Some);
            }
            (AppendResult::Void | AppendResult::Revoked(_), Some(sum)) => {
                self.record_conflict(batch);
                self.running_sum.discard_checkpoint(sum);
            }
            (AppendResult::Closed, _) | (_, None) => {}
        }
        Ok(None)
    }

    /// Runs `append`, and returns for how long it may have delayed the reads of the ledger. A slow disk
    /// delays only the append, and smaller batches would not help it, nor a distant ledger.
    async fn measure_read_delay<T>(&self, append: impl Future<Output = T>) -> (T, Duration) {
        let Appender { ledger, view, .. } = self.appender;
        // Such a ledger is on this host.
        if ledger.count_received_bytes() == 0 {
            return (append.await, Duration::ZERO);
        }
        let (mut append, started_at, mut max_age) = (pin!(append), Instant::now(), Duration::ZERO);
        loop {
            let output = timeout(AGE_SAMPLE_INTERVAL, &mut append).await;
            let age = view.head().map(|head| head.read_at.elapsed());
            max_age = max_age.max(age.unwrap_or_default());
            if let Ok(output) = output {
                // Without any batch, an append takes one round trip, and the view's age reaches two.
                let round_trip = ledger.get_min_round_trip();
                let append_delay = started_at.elapsed().saturating_sub(round_trip);
                return (
                    output,
                    append_delay.min(max_age.saturating_sub(2 * round_trip)),
                );
            }
        }
    }

    /// Stores the running sum plus the uploads of `entries`, unless they cannot become members.
    async fn store_sum(
        &mut self,
        batch: &mut CheckedBatch,
        entries: &[Entry],
    ) -> Result<Option<StoredSum>> {
        if entries.is_empty() {
            return Ok(None);
        }
        // The log may have grown during the check.
        if !batch.log.can_accept(entries) {
            self.record_conflict(batch);
            return Ok(None);
        }
        let round = batch.log.round();
        match (self
            .running_sum
            .add_batch(round, batch.parameters, &mut batch.adder))
        .await
        {
            Ok(buffer) => self.store_checkpoint(&batch.log, buffer).await,
            Err(error) => self.appender.back_off("add", error).await.map(|()| None),
        }
    }

    /// Returns `None` if the round closed before the stores took the sum.
    async fn store_checkpoint(
        &mut self,
        log: &RoundLog,
        buffer: Arc<BlobBuffer>,
    ) -> Result<Option<StoredSum>> {
        while self.appender.view.is_round_open(log.round()) {
            match self.running_sum.store_checkpoint(buffer.clone()).await {
                Ok(sum) => return Ok(Some(sum)),
                Err(error) => self.appender.back_off("checkpoint", error).await?,
            }
        }
        Ok(None)
    }

    /// Continues from `sum`, which the log now names.
    async fn commit_sum(
        &mut self,
        batch: &mut CheckedBatch,
        sum: StoredSum,
    ) -> Result<AppendedBatch> {
        let extent = Extent::new(batch.log.count_members(), Exclusion::None);
        // This frees the staging slots, and lets the node report its flush.
        let replies: Vec<_> =
            (batch.accepted.drain(..).map(|upload| upload.pending.reply)).collect();
        self.metrics.committed_updates.inc_by(replies.len() as u64);
        (self.metrics.commit_seconds).observe(batch.started_at.elapsed().as_secs_f64());
        // This outlasts the round's deadline, because the result needs the checkpoint.
        while let Err(error) = self.running_sum.repair_checkpoint(&sum).await {
            self.appender.back_off("checkpoint", error).await?;
        }
        Ok(AppendedBatch {
            log: Arc::clone(&batch.log),
            extent,
            replies,
            superseded: self.running_sum.commit_checkpoint(sum),
        })
    }

    fn record_conflict(&self, batch: &CheckedBatch) {
        tracing::debug!(upload_count = batch.accepted.len(), "a batch is void");
        self.metrics.append_conflicts.inc();
    }
}
