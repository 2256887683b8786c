//! Group commit: makes a batch of uploads durable without storing any of them.
//!
//! The committer adds the batch to this process's running sum, stores that sum as a checkpoint,
//! and then appends one record with the entries and the checkpoint's name to the round's log. The
//! append is the commit point. Until it applies, the previous checkpoint stands.

use std::collections::HashSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use onesum_protocol::{DeviceId, Entry, RoundNumber};
use onesum_storage::{BlobBuffer, Transaction};
use tokio::time::{Instant, sleep, sleep_until};

use super::chain::{Chain, StoredSum};
use super::peer_interval::PeerIntervalEstimator;
use super::queue::QueuedUpload;
use crate::AggregatorError;
use crate::error::Result;
use crate::ledger::{Batch, BatchStatus, Head, RoundLog};
use crate::node::Node;

/// Keeps a batch record near 560 KB, well under etcd's request limit.
const MAX_BATCH_SIZE: usize = 2_048;

/// Smaller sums are cheap to store, so their commit interval shrinks in proportion.
const FULL_INTERVAL_SUM_SIZE: usize = 8 << 20;

/// A node waits this many times as long as its last append took, up to the commit interval. Every
/// node reads every batch, so a busy ledger gets fewer and larger ones.
const APPEND_BACKOFF_FACTOR: u32 = 4;

/// Commits that fail for this long make the node unready. It outlasts an etcd election.
const FAILURE_TIMEOUT: Duration = Duration::from_secs(2);

/// The longest that an upload is left to another node that claimed its device, and may have crashed.
const MAX_DEFERRAL: Duration = Duration::from_secs(1);

/// The pause after a batch of which every upload was left to other nodes.
const DEFERRAL_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Runs until a fatal error.
pub(crate) async fn run_committer(node: Arc<Node>) -> Result<()> {
    let sum_size = node.task().layout().upload_size();
    let chain = Chain::new(node.blobs.clone(), node.id, sum_size);
    let mut committer = Committer {
        node: &node,
        chain,
        started_at: Instant::now(),
        append_duration: Duration::ZERO,
        last_device_ids: Vec::new(),
        peer_estimator: PeerIntervalEstimator::default(),
    };
    let max_interval = node.settings.commit_interval;
    let base_interval = max_interval.mul_f64(sum_size as f64 / FULL_INTERVAL_SUM_SIZE as f64);
    // Queued uploads hold staging slots, so a long queue is committed early.
    let urgent_length = (node.staging.slot_count() / 4).clamp(1, MAX_BATCH_SIZE);
    loop {
        node.commit_queue.wait_for_length(1).await;
        let interval =
            max_interval.min(base_interval + committer.append_duration * APPEND_BACKOFF_FACTOR);
        let remaining = node
            .view
            .head()
            .map_or(Duration::ZERO, |head| node.estimate_remaining(&head));
        tokio::select! {
            () = sleep_until((committer.started_at + interval).min(Instant::now() + remaining)) => {}
            () = node.commit_queue.wait_for_length(urgent_length) => {}
        }
        committer.started_at = Instant::now();
        committer
            .commit(node.commit_queue.take_batch(MAX_BATCH_SIZE))
            .await?;
        node.health.is_commit_failing.store(false, Relaxed);
    }
}

struct Committer<'a> {
    node: &'a Node,
    chain: Chain,
    started_at: Instant,
    append_duration: Duration,
    /// The devices of the last accepted batch, which other nodes may not have read yet.
    last_device_ids: Vec<DeviceId>,
    peer_estimator: PeerIntervalEstimator,
}

/// How the attempt to append a batch ended. No transaction of the attempt can apply afterwards.
enum AppendResult {
    Accepted,
    /// Another node committed one of the devices first, or the batch did not fit in the round.
    Void,
    /// The round closed. The batch may have been appended first, so its checkpoint must stay.
    Closed,
}

impl Committer<'_> {
    /// Returns once each upload is a member, can no longer become one, or is back in the queue.
    /// Storage failures are retried.
    async fn commit(&mut self, mut uploads: Vec<QueuedUpload>) -> Result<()> {
        let Some(round) = uploads.first().map(|upload| upload.round) else {
            return Ok(());
        };
        while let Some((head, log)) = self.find_open_log(round) {
            let mut batch = self.take_admissible(&log, &mut uploads);
            if batch.is_empty() {
                break;
            }
            // A claim costs two round trips, and most rounds have no device that needs one.
            if log.has_void_batch() {
                self.defer_claimed_uploads(&head, &mut batch).await;
                if batch.is_empty() {
                    sleep(DEFERRAL_POLL_INTERVAL).await;
                    continue;
                }
            }
            let batch = Arc::new(batch);
            self.chain.enter_round(round);
            match self.chain.add_uploads(&batch).await {
                Ok(sum) => {
                    self.node.admission.start_commit();
                    self.save_batch(&log, &batch, sum).await?;
                    let peer_counts = log.count_peer_batches(self.node.id);
                    let peer_interval = self.peer_estimator.estimate_interval(peer_counts);
                    self.node.admission.finish_commit(peer_interval);
                }
                // A body is lost with the spill file. The devices upload again.
                Err(error) => return self.node.back_off("add", error).await,
            }
            uploads.extend(Arc::into_inner(batch).expect("the addition has finished"));
        }
        Ok(())
    }

    /// Claims the devices of `batch`, and requeues the uploads that another node claimed first.
    async fn defer_claimed_uploads(&self, head: &Head, batch: &mut Vec<QueuedUpload>) {
        let device_ids = (batch.iter().map(|upload| upload.entry.device_id()))
            .chain(self.last_device_ids.iter().copied());
        let claimed_ids = self.node.claim_devices(head, device_ids.collect()).await;
        let should_defer = |upload: &mut QueuedUpload| {
            claimed_ids.contains(&upload.entry.device_id())
                && upload
                    .deferred_at
                    .get_or_insert_with(Instant::now)
                    .elapsed()
                    < MAX_DEFERRAL
        };
        for upload in batch.extract_if(.., should_defer) {
            self.node.commit_queue.requeue(upload);
        }
    }

    /// Stores `sum` and tries to append `uploads`. The log then shows whether they are members.
    async fn save_batch(
        &mut self,
        log: &RoundLog,
        uploads: &[QueuedUpload],
        sum: Arc<BlobBuffer>,
    ) -> Result<()> {
        let Some(sum) = self.store_checkpoint(log.round(), sum).await? else {
            return Ok(());
        };
        let batch = Batch {
            checkpoint: sum.checkpoint,
            entries: uploads.iter().map(|upload| upload.entry).collect(),
        };
        let append_started_at = Instant::now();
        let result = self.append(log, &batch).await?;
        self.append_duration = append_started_at.elapsed();
        match result {
            AppendResult::Accepted => {
                self.chain.adopt(sum);
                self.last_device_ids = batch.entries.iter().map(Entry::device_id).collect();
                let metrics = &self.node.metrics;
                metrics.committed_updates.inc_by(uploads.len() as u64);
                metrics
                    .commit_seconds
                    .observe(self.started_at.elapsed().as_secs_f64());
            }
            AppendResult::Void => {
                self.node.metrics.append_conflicts.inc();
                self.chain.discard(sum);
            }
            AppendResult::Closed => {}
        }
        Ok(())
    }

    /// Returns `None` if the round closed before the stores took the sum.
    async fn store_checkpoint(
        &mut self,
        round: RoundNumber,
        sum: Arc<BlobBuffer>,
    ) -> Result<Option<StoredSum>> {
        while self.find_open_log(round).is_some() {
            match self.chain.store(sum.clone()).await {
                Ok(stored) => return Ok(Some(stored)),
                Err(error) => self.back_off("checkpoint", error).await?,
            }
        }
        Ok(None)
    }

    /// Appends `batch`, and reads the log up to it.
    ///
    /// A failed transaction may still apply, but only at the key that it named. So the same
    /// transaction is repeated until the log holds the batch or the round has closed.
    async fn append(&self, log: &RoundLog, batch: &Batch) -> Result<AppendResult> {
        let Some((head, _)) = self.find_open_log(log.round()) else {
            return Ok(AppendResult::Closed);
        };
        let transaction = log.build_append(head.require_open_round(), batch);
        loop {
            match self.try_append(log, batch, transaction.clone()).await {
                Ok(result) => return Ok(result),
                Err(error) => self.back_off("append", error).await?,
            }
        }
    }

    async fn try_append(
        &self,
        log: &RoundLog,
        batch: &Batch,
        transaction: Transaction,
    ) -> Result<AppendResult> {
        let ledger = &*self.node.ledger;
        // A conflict may be with an earlier attempt that applied, so only the log gives the result.
        let _ = ledger.commit(transaction).await?;
        log.catch_up(ledger).await?;
        match log.get_batch_status(batch.checkpoint) {
            BatchStatus::Accepted => Ok(AppendResult::Accepted),
            BatchStatus::Void => Ok(AppendResult::Void),
            BatchStatus::Absent if self.node.view.refresh().await?.open_round() > log.round() => {
                Ok(AppendResult::Closed)
            }
            BatchStatus::Absent => Err(AggregatorError::LedgerRewound),
        }
    }

    /// Drops the uploads of members, and takes one upload per device up to `max_clients`. The others
    /// stay, since the log does not settle them until this batch is in it.
    fn take_admissible(
        &self,
        log: &RoundLog,
        uploads: &mut Vec<QueuedUpload>,
    ) -> Vec<QueuedUpload> {
        let members = log.members().read();
        uploads.retain(|upload| members.find_entry(upload.entry.device_id()).is_none());
        let free_count = self
            .node
            .task()
            .parameters()
            .max_clients
            .saturating_sub(members.count());
        let mut device_ids = HashSet::with_capacity(uploads.len());
        uploads
            .extract_if(.., |upload| device_ids.insert(upload.entry.device_id()))
            .take(free_count as usize)
            .collect()
    }

    fn find_open_log(&self, round: RoundNumber) -> Option<(Arc<Head>, Arc<RoundLog>)> {
        self.node
            .view
            .head()
            .filter(|head| head.open_round() == round)
            .zip(self.node.view.get_log(round).ok())
    }

    async fn back_off(&self, step: &'static str, error: AggregatorError) -> Result<()> {
        self.node
            .health
            .is_commit_failing
            .store(self.started_at.elapsed() >= FAILURE_TIMEOUT, Relaxed);
        self.node.back_off(step, error).await
    }
}
