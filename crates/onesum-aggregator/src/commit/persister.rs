//! The second stage of a commit: stores a checkpoint and the certified batches, and appends a record
//! that names both to the log.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use onesum_crypto::{BodyChecksum, SumError};
use onesum_protocol::Entry;
use onesum_protocol::api::RefusedUpload;
use onesum_quorum::Exclusion;
use onesum_state::ledger::{Batch, Extent, NewMembers, RoundLog};
use onesum_storage::BlobBuffer;
use tokio::sync::mpsc;
use tokio::time::{Instant, timeout};

use super::appender::{AppendResult, Appender};
use super::pacing::Pacing;
use super::progress::Stage;
use super::queue::{CommitQueue, Decision, QueuedUpload, Reply};
use super::running_sum::{RunningSum, StoredSum, SupersededCheckpoint};
use super::selector::{Commit, Selector};
use crate::batches::encode_batch_file;
use crate::checkpoint_health::CheckpointHealth;
use crate::error::{AggregatorError, Result};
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
    pub checkpoint_health: &'a CheckpointHealth,
    pub metrics: &'a Metrics,
}

impl Persister<'_> {
    /// Runs until a fatal error, or until the channel is closed. Storage failures are retried.
    pub async fn run(
        mut self,
        selector: Selector<'_>,
        appended_batches: mpsc::Sender<AppendedBatch>,
    ) -> Result<()> {
        let mut started_at = Instant::now();
        loop {
            let mut commit = tokio::select! {
                biased;
                commit = selector.wait_for_commit(started_at) => commit,
                never = self.running_sum.keep_checkpoint(self.appender.view) => match never {},
            };
            started_at = commit.started_at;
            if let Some(appended) = self.persist_commit(&mut commit).await?
                && appended_batches.send(appended).await.is_err()
            {
                return Ok(());
            }
            // Of a void record, only the batches with a device that made it void are certified again.
            let certified = commit.certified.into_iter().map(Decision::Certified);
            let refused = commit.refused.into_iter().map(Decision::Refused);
            (self.queue).requeue_decisions(certified.chain(refused).collect());
        }
    }

    /// Takes those uploads out of `commit` that need no further one.
    async fn persist_commit(&mut self, commit: &mut Commit) -> Result<Option<AppendedBatch>> {
        let _timer = self.appender.progress.start_timer(Stage::Persist);
        // These uploads began before the loss. A later notice fails the append, through the repair fence.
        if (self.appender.view.head()).is_some_and(|head| {
            self.checkpoint_health.has_loss(&head)
                && head.open_round() == commit.log.round()
                && commit.log.count_members() > 0
        }) {
            self.remove_uploads(commit, |_| true, drop);
        }
        let entries = Vec::from_iter(commit.list_uploads().map(|upload| upload.pending.entry));
        let started_at = Instant::now();
        let (entry_count, sum) = (entries.len(), self.store_sum(commit, &entries).await?);
        let stored_at = Instant::now();
        let to_refusal = |upload: &QueuedUpload<_>| RefusedUpload {
            device_id: upload.device_id(),
            reason: upload.content,
            is_confirmed: true,
        };
        let record = Batch {
            process: self.appender.process,
            members: sum.as_ref().map(|sum| NewMembers {
                checkpoint: sum.checkpoint,
                batch_file: sum.batch_file,
                entries,
            }),
            refusals: commit.refused.iter().map(to_refusal).collect(),
        };
        if record.members.is_none() && record.refusals.is_empty() {
            return Ok(None);
        }
        let repair_blobs = || async {
            match &sum {
                Some(sum) => self.running_sum.prepare_append(sum).await,
                None => Ok(()),
            }
        };
        let append =
            (self.appender).append_batch(&commit.log, &record, commit.repair_fence, repair_blobs);
        let (result, read_delay) = self.measure_read_delay(append).await;
        self.pacing.record_append(entry_count, read_delay);
        tracing::debug!(
            target: "timing",
            task = %commit.round.task().id(),
            entry_count,
            store_ms = (stored_at - started_at).as_millis() as u64,
            append_ms = stored_at.elapsed().as_millis() as u64,
            "commit ended"
        );
        let result = result?;
        if let AppendResult::Revoked(device_ids) = &result {
            let is_revoked = |upload: &QueuedUpload| device_ids.contains(&upload.device_id());
            self.remove_uploads(commit, is_revoked, QueuedUpload::settle);
        } else if !matches!(result, AppendResult::Fenced) {
            for upload in commit.refused.drain(..) {
                let reason = <&str>::from(upload.content);
                (self.metrics.refused_uploads.with_label_values(&[reason])).inc();
                upload.settle();
            }
        }
        match (result, sum) {
            (AppendResult::Accepted, Some(sum)) => {
                return self.commit_sum(commit, sum).await.map(Some);
            }
            (AppendResult::Void | AppendResult::Revoked(_) | AppendResult::Fenced, Some(sum)) => {
                self.record_conflict(entry_count);
                self.running_sum.discard_checkpoint(sum);
            }
            (AppendResult::Closed, _) | (_, None) => {}
        }
        Ok(None)
    }

    /// Applies [`CommitQueue::remove_uploads`] to each certified batch of `commit`.
    fn remove_uploads(
        &self,
        commit: &mut Commit,
        is_removed: impl Fn(&QueuedUpload) -> bool,
        finish_upload: fn(QueuedUpload),
    ) {
        commit.certified = (std::mem::take(&mut commit.certified).into_iter())
            .filter_map(|batch| self.queue.remove_uploads(batch, &is_removed, finish_upload))
            .collect();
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
        commit: &mut Commit,
        entries: &[Entry],
    ) -> Result<Option<StoredSum>> {
        if entries.is_empty() {
            return Ok(None);
        }
        let addition = (self.running_sum).add_uploads(&commit.round, &mut commit.certified);
        let buffer = match addition.await {
            Ok(buffer) => buffer,
            // Every operand has been checked, so one of them has changed in memory.
            Err(AggregatorError::Sum(SumError::Encoding(_) | SumError::Round)) => {
                return self.drop_damaged_operands(commit).await.map(|()| None);
            }
            Err(error) => {
                if let AggregatorError::Sum(SumError::Read { body_index, .. }) = error {
                    let device_id = entries[body_index].device_id();
                    self.remove_uploads(commit, |upload| upload.device_id() == device_id, drop);
                }
                return self.appender.back_off("add", error).await.map(|()| None);
            }
        };
        // The log may have grown during the addition.
        if !commit.log.can_accept(entries) {
            self.record_conflict(entries.len());
            return Ok(None);
        }
        let batches = commit.certified.iter().map(|certified| &certified.batch);
        let prefixes = commit.list_uploads().map(|upload| &upload.content.prefix);
        let batch_file = encode_batch_file(batches, prefixes);
        match self.store_blobs(&commit.log, buffer, batch_file).await? {
            Some(sum) if !sum.matches_checksum(&commit.round).await => {
                self.running_sum.discard_checkpoint(sum);
                self.drop_damaged_operands(commit).await.map(|()| None)
            }
            sum => Ok(sum),
        }
    }

    /// Any body, checksum or the committed sum may have the flipped bit. So the devices of `commit` upload
    /// again, and the sum comes from the stores. If that read fails, the next commit finds the bit again.
    async fn drop_damaged_operands(&mut self, commit: &mut Commit) -> Result<()> {
        let error = AggregatorError::ChecksumMismatch(commit.round.number());
        tracing::error!(%error, "dropped the uploads of a commit");
        self.remove_uploads(commit, |_| true, drop);
        match self.running_sum.reload_checkpoint(&commit.round).await {
            Ok(()) => Ok(()),
            Err(error) => self.appender.back_off("add", error).await,
        }
    }

    /// Returns `None` if the round closed before the stores took both blobs.
    async fn store_blobs(
        &mut self,
        log: &RoundLog,
        buffer: (Arc<BlobBuffer>, BodyChecksum),
        batch_file: Bytes,
    ) -> Result<Option<StoredSum>> {
        while self.appender.view.is_round_open(log.round()) {
            match (self
                .running_sum
                .store_blobs(buffer.clone(), batch_file.clone()))
            .await
            {
                Ok(sum) => return Ok(Some(sum)),
                Err(error) => self.appender.back_off("checkpoint", error).await?,
            }
        }
        Ok(None)
    }

    /// Continues from `sum`, which the log now names.
    async fn commit_sum(&mut self, commit: &mut Commit, sum: StoredSum) -> Result<AppendedBatch> {
        let extent = Extent::new(commit.log.count_members(), Exclusion::None);
        // This frees the staging slots, and lets the node report its flush.
        let uploads = (commit.certified.drain(..)).flat_map(|certified| certified.uploads);
        let replies = Vec::from_iter(uploads.map(|upload| upload.pending.reply));
        self.metrics.committed_updates.inc_by(replies.len() as u64);
        (self.metrics.commit_seconds).observe(commit.started_at.elapsed().as_secs_f64());
        // This outlasts the round's deadline, because the result needs both blobs.
        while let Err(error) = self.running_sum.repair_blobs(&sum).await {
            self.appender.back_off("checkpoint", error).await?;
        }
        Ok(AppendedBatch {
            log: Arc::clone(&commit.log),
            extent,
            replies,
            superseded: self.running_sum.commit_checkpoint(sum),
        })
    }

    fn record_conflict(&self, upload_count: usize) {
        tracing::debug!(upload_count, "a batch is void");
        self.metrics.append_conflicts.inc();
    }
}
