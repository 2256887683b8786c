//! The first stage of a commit: takes a batch from the queue, checks it, and adds its bodies.
//!
//! The result does not depend on the running sum, so a void batch invalidates no later one.

use std::collections::HashSet;
use std::sync::Arc;

use futures::future::join;
use onesum_crypto::parallel::{BatchAdder, BatchVerdicts};
use onesum_crypto::{RoundParameters, UploadError};
use onesum_protocol::api::{RefusalReason, RefusedUpload};
use onesum_runtime::run_blocking;
use onesum_state::ledger::{LedgerView, RoundLog};
use onesum_state::retry::FailureLog;
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, sleep_until};

use super::pacing::Pacing;
use super::queue::{CommitQueue, ProvenBody, QueuedUpload};
use crate::announcements::Announcements;
use crate::error::Result;

/// One batch can be checked while another is persisted.
pub(crate) const BATCH_SUM_COUNT: usize = 2;

/// The adders that hold no batch. The second allocates its sum only once two batches overlap.
pub(super) struct AdderPool(watch::Sender<Vec<BatchAdder>>);

/// The verdicts on uploads of one round, at most one for each device.
pub(super) struct CheckedBatch {
    pub log: Arc<RoundLog>,
    pub parameters: RoundParameters,
    pub started_at: Instant,
    /// These enter the log together or not at all: a subset of them has not passed the check.
    pub accepted: Vec<QueuedUpload<ProvenBody>>,
    pub refused: Vec<QueuedUpload<RefusedUpload>>,
    /// Holds the sum of `accepted`.
    pub adder: BatchAdder,
}

pub(super) struct Checker<'a> {
    pub pacing: &'a Pacing,
    pub view: &'a LedgerView,
    pub announcements: &'a Announcements,
    pub queue: &'a CommitQueue,
    pub adders: &'a AdderPool,
    pub failures: &'a FailureLog,
}

impl Checker<'_> {
    /// Runs until a fatal error, or until the receiver of `batches` is dropped.
    pub async fn run(self, batches: mpsc::Sender<CheckedBatch>) -> Result<()> {
        let mut started_at = Instant::now();
        loop {
            self.wait_until_due(started_at).await;
            let uploads = self.queue.take_batch(self.pacing.get_batch_limit());
            let Some((log, parameters)) = self.find_open_round(&uploads) else {
                uploads.into_iter().for_each(QueuedUpload::settle);
                continue;
            };
            let uploads = self.select_admissible(&log, uploads);
            if uploads.is_empty() {
                continue;
            }
            started_at = Instant::now();
            let mut batch = CheckedBatch {
                log,
                parameters,
                started_at,
                accepted: Vec::new(),
                refused: Vec::new(),
                adder: self.adders.take_adder(),
            };
            if let Err(error) = batch.check_uploads(uploads).await {
                self.failures.back_off("add", error).await?;
            }
            if batches.send(batch).await.is_err() {
                return Ok(());
            }
        }
    }

    /// Only an urgent batch overlaps its predecessor. Any other would finish no sooner, and would
    /// leave the uploads that arrive meanwhile to a third.
    async fn wait_until_due(&self, last_started_at: Instant) {
        self.queue.wait_for_length(1).await;
        let node_count = self.view.head().map_or(0, |head| head.nodes.len());
        let interval = sleep_until(last_started_at + self.pacing.compute_interval(node_count));
        tokio::select! {
            biased;
            () = self.queue.wait_for_flush_request() => {}
            _ = join(interval, self.adders.wait_for_count(BATCH_SUM_COUNT)) => {}
            () = self.queue.wait_for_length(self.pacing.urgent_length) => {}
        }
        self.adders.wait_for_count(1).await;
    }

    fn find_open_round(
        &self,
        uploads: &[QueuedUpload],
    ) -> Option<(Arc<RoundLog>, RoundParameters)> {
        let round = uploads.first()?.pending.round;
        let log = self.view.get_log(round).ok()?;
        let parameters = self.announcements.get(round)?.round.to_parameters();
        (!log.is_complete()).then_some((log, parameters))
    }

    /// Answers the uploads that the log settles, and selects one per device up to `max_clients`. The
    /// others return to the queue, since the log does not settle them until this batch is in it.
    fn select_admissible(
        &self,
        log: &RoundLog,
        mut uploads: Vec<QueuedUpload>,
    ) -> Vec<QueuedUpload> {
        let free_count = log.count_free_slots();
        uploads
            .extract_if(.., |upload| {
                free_count == 0 || log.has_verdict(upload.device_id())
            })
            .for_each(QueuedUpload::settle);
        let mut device_ids = HashSet::with_capacity(uploads.len());
        let selected = uploads
            .extract_if(.., |upload| device_ids.insert(upload.device_id()))
            .take(free_count)
            .collect();
        self.queue.requeue(uploads);
        selected
    }
}

impl CheckedBatch {
    /// Sorts `uploads` into `accepted` and `refused`. After an error, which means that the spill file
    /// is unreadable, the uploads with a body are in neither.
    async fn check_uploads(&mut self, uploads: Vec<QueuedUpload>) -> Result<()> {
        let mut proven = Vec::new();
        for QueuedUpload { pending, content } in uploads {
            match content {
                Ok(content) => proven.push(QueuedUpload { pending, content }),
                Err(content) => self.refused.push(QueuedUpload { pending, content }),
            }
        }
        if proven.is_empty() {
            return Ok(());
        }
        let (mut adder, parameters) = (std::mem::take(&mut self.adder), self.parameters);
        let verdicts;
        (verdicts, self.adder) =
            run_blocking(move || (adder.check_uploads(&parameters, proven), adder)).await;
        let BatchVerdicts { accepted, refused } = verdicts?;
        self.accepted = accepted;
        for (upload, error) in refused {
            // A damaged body is dropped, and its device uploads again.
            if let UploadError::Invalid(_) = error {
                let refusal = RefusedUpload {
                    device_id: upload.device_id(),
                    reason: RefusalReason::Commitment,
                    is_confirmed: true,
                };
                self.refused.push(upload.map_content(|_| refusal));
            }
        }
        Ok(())
    }
}

impl Default for AdderPool {
    fn default() -> Self {
        let adders = (0..BATCH_SUM_COUNT).map(|_| BatchAdder::default());
        Self(watch::Sender::new(adders.collect()))
    }
}

impl AdderPool {
    pub fn return_adder(&self, adder: BatchAdder) {
        self.0.send_modify(|adders| adders.push(adder));
    }

    fn take_adder(&self) -> BatchAdder {
        let mut adder = None;
        self.0.send_modify(|adders| adder = adders.pop());
        adder.unwrap_or_default()
    }

    async fn wait_for_count(&self, adder_count: usize) {
        let mut receiver = self.0.subscribe();
        drop(receiver.wait_for(|free| free.len() >= adder_count).await);
    }
}
