//! Complete uploads that wait for the replicas, and then for the committer. Each holds its staging
//! slot, which bounds the queue.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use onesum_crypto::{BodyChecksum, StagedBody};
use onesum_protocol::api::RefusalReason;
use onesum_protocol::{DeviceId, Entry, RoundNumber, UploadPrefix};
use onesum_quorum::StoredBatch;
use onesum_storage::Version;
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tokio::time::Instant;

/// Why a complete upload got no verdict. Its device may send another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum UploadFailure {
    #[error("the upload does not have the digests that the entry names")]
    Damaged,
    #[error("the aggregator could not read the staged body back; upload it again")]
    Lost,
    #[error(
        "too few enclave replicas can open their envelope; fetch the current round, and prepare the update again"
    )]
    Envelopes,
    #[error("the enclave replicas refuse the entry's credential or signature")]
    Entry,
    #[error("the enclave replicas that answered disagree about this upload; upload it again")]
    Undecided,
}

/// An upload whose body matches its proof.
pub(crate) struct ValidatedUpload {
    pub prefix: UploadPrefix,
    pub body: Box<dyn StagedBody + Send>,
    /// That of the body at its validation.
    pub checksum: BodyChecksum,
}

/// A complete upload with what is known of it.
pub(super) struct QueuedUpload<T = ValidatedUpload> {
    pub pending: PendingUpload,
    pub content: T,
}

impl StagedBody for QueuedUpload {
    fn read_range<'a>(
        &'a self,
        range: Range<usize>,
        scratch: &'a mut Vec<u8>,
    ) -> io::Result<&'a [u8]> {
        self.content.body.read_range(range, scratch)
    }
}

impl<T> QueuedUpload<T> {
    pub fn device_id(&self) -> DeviceId {
        self.pending.entry.device_id()
    }

    /// See [`Reply::settle`].
    pub fn settle(self) {
        self.pending.reply.settle();
    }
}

/// The uploads of one batch certificate, in its order. They become members together or not at all.
pub(super) struct CertifiedUploads {
    pub batch: StoredBatch,
    /// The ledger's repair fence before the certification. After another, the signers may have been replaced.
    pub repair_fence: Option<Version>,
    pub uploads: Vec<QueuedUpload>,
}

/// What the committer appends to a round's log.
pub(super) enum Decision {
    Certified(CertifiedUploads),
    Refused(QueuedUpload<RefusalReason>),
}

impl Decision {
    pub fn round(&self) -> RoundNumber {
        match self {
            Self::Certified(certified) => certified.uploads[0].pending.round,
            Self::Refused(upload) => upload.pending.round,
        }
    }

    pub fn count_uploads(&self) -> usize {
        match self {
            Self::Certified(certified) => certified.uploads.len(),
            Self::Refused(_) => 1,
        }
    }
}

/// A complete upload that has no verdict in the log. It counts in the backlog.
pub(crate) struct PendingUpload {
    pub round: RoundNumber,
    pub entry: Entry,
    pub reply: Reply,
    /// Dropped once the upload no longer waits for further ones.
    batching_guard: Option<oneshot::Sender<()>>,
    /// Dropped once the upload no longer waits for its first answer from the replicas.
    certification_guard: Option<oneshot::Sender<()>>,
    /// When its last byte arrived.
    pub(super) completed_at: Instant,
    /// When it last joined the queue for the replicas.
    pub(super) queued_at: Instant,
    /// Whether it has lost a certificate, because another upload left its batch.
    pub(super) is_recertified: bool,
    _registration: Registration,
}

/// Wakes an upload's request. Dropping it reports [`UploadFailure::Lost`].
pub(crate) struct Reply(oneshot::Sender<Result<(), UploadFailure>>);

impl Reply {
    /// Reports that the ledger has the answer: a verdict, a revocation, no room, or the close.
    pub fn settle(self) {
        let _request_has_ended = self.0.send(Ok(()));
    }

    pub fn fail(self, failure: UploadFailure) {
        let _request_has_ended = self.0.send(Err(failure));
    }
}

/// When each upload that has no verdict became complete, by ascending ticket.
type QueueTimes = Arc<Mutex<BTreeMap<u64, Instant>>>;

/// One upload's entry in [`QueueTimes`], which is removed on drop.
struct Registration {
    queue_times: QueueTimes,
    ticket: u64,
}

impl Registration {
    fn new(queue_times: &QueueTimes) -> Self {
        let mut times = queue_times.lock();
        let ticket = times.last_key_value().map_or(0, |(last, _)| last + 1);
        times.insert(ticket, Instant::now());
        Self {
            queue_times: Arc::clone(queue_times),
            ticket,
        }
    }
}

impl Drop for Registration {
    fn drop(&mut self) {
        self.queue_times.lock().remove(&self.ticket);
    }
}

#[derive(Default)]
pub(crate) struct CommitQueue {
    validated: Mutex<VecDeque<QueuedUpload>>,
    validated_pushed: Notify,
    batch_requested: Notify,
    /// Whether the next batch only waits for its slot.
    is_batch_due: AtomicBool,
    decisions: Mutex<VecDeque<Decision>>,
    decision_pushed: Notify,
    flush_requested: Notify,
    queue_times: QueueTimes,
}

impl CommitQueue {
    /// Counts a complete upload in the backlog. The future resolves when the committer is done with
    /// it. Only the round's log says whether it became a member.
    pub fn register_upload(
        &self,
        round: RoundNumber,
        entry: Entry,
    ) -> (
        PendingUpload,
        impl Future<Output = Result<(), UploadFailure>> + use<>,
    ) {
        let (sender, receiver) = oneshot::channel();
        let pending = PendingUpload {
            round,
            entry,
            reply: Reply(sender),
            batching_guard: None,
            certification_guard: None,
            completed_at: Instant::now(),
            queued_at: Instant::now(),
            is_recertified: false,
            _registration: Registration::new(&self.queue_times),
        };
        (pending, async {
            receiver.await.unwrap_or(Err(UploadFailure::Lost))
        })
    }

    /// Queues an upload for the replicas. The future resolves when it no longer waits for them, to the
    /// part of that time in which its batch was filling.
    pub fn push_validated(
        &self,
        mut pending: PendingUpload,
        content: ValidatedUpload,
    ) -> impl Future<Output = Duration> + use<> {
        let ((batching_guard, batched), (guard, dropped)) =
            (oneshot::channel(), oneshot::channel());
        let (is_filling, queued_at) = (!self.is_batch_due.load(Ordering::Relaxed), Instant::now());
        pending.batching_guard = is_filling.then_some(batching_guard);
        (pending.certification_guard, pending.queued_at) = (Some(guard), queued_at);
        (self.validated.lock()).push_back(QueuedUpload { pending, content });
        self.validated_pushed.notify_one();
        async move {
            drop(batched.await);
            let batching_time = queued_at.elapsed();
            drop(dropped.await);
            batching_time
        }
    }

    pub fn push_refused(&self, mut pending: PendingUpload, reason: RefusalReason) {
        pending.certification_guard = None;
        self.push_decision(Decision::Refused(QueuedUpload {
            pending,
            content: reason,
        }));
    }

    pub(super) fn push_certified(&self, mut certified: CertifiedUploads) {
        for upload in &mut certified.uploads {
            upload.pending.certification_guard = None;
        }
        self.push_decision(Decision::Certified(certified));
    }

    fn push_decision(&self, decision: Decision) {
        self.decisions.lock().push_back(decision);
        self.decision_pushed.notify_one();
    }

    /// Returns `uploads` to the front of the queue for the replicas. They do not wait for the batching interval again.
    pub(super) fn requeue_uploads(&self, uploads: Vec<QueuedUpload>) {
        for mut upload in uploads.into_iter().rev() {
            upload.pending.queued_at = Instant::now();
            self.validated.lock().push_front(upload);
            self.batch_requested.notify_one();
            self.validated_pushed.notify_one();
        }
    }

    /// Returns `batch` if no upload `is_removed`. Otherwise it passes those to `finish_upload`, and
    /// queues the others for a new certificate.
    pub(super) fn remove_uploads(
        &self,
        mut batch: CertifiedUploads,
        is_removed: impl Fn(&QueuedUpload) -> bool,
        finish_upload: impl FnMut(QueuedUpload),
    ) -> Option<CertifiedUploads> {
        let upload_count = batch.uploads.len();
        (batch.uploads.extract_if(.., |upload| is_removed(upload))).for_each(finish_upload);
        if batch.uploads.len() == upload_count {
            return Some(batch);
        }
        (batch.uploads.iter_mut()).for_each(|upload| upload.pending.is_recertified = true);
        self.requeue_uploads(batch.uploads);
        None
    }

    /// Returns `decisions` to the front of their queue. They do not wait for the commit interval again.
    pub(super) fn requeue_decisions(&self, decisions: Vec<Decision>) {
        for decision in decisions.into_iter().rev() {
            self.decisions.lock().push_front(decision);
            self.decision_pushed.notify_one();
            self.flush_requested.notify_one();
        }
    }

    /// Returns the age of the oldest upload that has no verdict in the log, or zero.
    pub fn measure_backlog(&self) -> Duration {
        (self.queue_times.lock().values().next()).map_or(Duration::ZERO, Instant::elapsed)
    }

    /// Starts the next batch and the next commit without waiting for their intervals.
    pub fn request_flush(&self) {
        self.batch_requested.notify_one();
        self.flush_requested.notify_one();
    }

    pub(super) async fn wait_for_batch_request(&self) {
        self.batch_requested.notified().await;
    }

    pub(super) async fn wait_for_flush_request(&self) {
        self.flush_requested.notified().await;
    }

    pub(super) async fn wait_for_validated(&self, upload_count: usize) {
        while self.count_validated() < upload_count {
            self.validated_pushed.notified().await;
        }
    }

    /// Returns the round and the `queued_at` of the first upload that waits for the replicas.
    pub(super) async fn wait_for_first_validated(&self) -> (RoundNumber, Instant) {
        loop {
            if let Some(upload) = self.validated.lock().front() {
                return (upload.pending.round, upload.pending.queued_at);
            }
            self.validated_pushed.notified().await;
        }
    }

    pub(super) fn count_validated(&self) -> usize {
        self.validated.lock().len()
    }

    /// Notes that the uploads now wait for the replicas, and not for further uploads, until some are removed.
    pub(super) fn end_filling(&self) {
        self.is_batch_due.store(true, Ordering::Relaxed);
        (self.validated.lock().iter_mut()).for_each(|upload| upload.pending.batching_guard = None);
    }

    /// Answers the uploads of `round` that wait for the replicas.
    pub(super) fn settle_validated(&self, round: RoundNumber) {
        self.is_batch_due.store(false, Ordering::Relaxed);
        let mut uploads = self.validated.lock();
        let (settled, others): (VecDeque<_>, _) =
            (uploads.drain(..)).partition(|upload| upload.pending.round == round);
        *uploads = others;
        settled.into_iter().for_each(QueuedUpload::settle);
    }

    pub async fn wait_for_decided(&self, upload_count: usize) {
        while upload_count > self.count_decided_uploads() {
            self.decision_pushed.notified().await;
        }
    }

    /// Replaces the body of the first upload that waits for its commit.
    #[cfg(test)]
    pub fn replace_decided_body(&self, body: Box<dyn StagedBody + Send>) {
        match &mut self.decisions.lock()[0] {
            Decision::Certified(certified) => certified.uploads[0].content.body = body,
            Decision::Refused(_) => panic!("the first upload was refused"),
        }
    }

    pub(super) fn count_decided_uploads(&self) -> usize {
        (self.decisions.lock().iter().map(Decision::count_uploads)).sum()
    }

    /// Returns the earliest `compute_time` of the certified uploads that wait for the committer.
    pub(super) fn find_earliest_time(
        &self,
        compute_time: impl Fn(&PendingUpload) -> Instant,
    ) -> Option<Instant> {
        let decisions = self.decisions.lock();
        let uploads = decisions.iter().flat_map(|decision| match decision {
            Decision::Certified(batch) => &batch.uploads[..],
            Decision::Refused(_) => &[],
        });
        uploads.map(|upload| compute_time(&upload.pending)).min()
    }

    /// Takes up to `max_count` consecutive uploads that wait for the replicas, all of one round. It starts at the
    /// first that was queued since `min_time`, or else at the first of all.
    pub(super) fn take_validated(
        &self,
        max_count: usize,
        min_time: Option<Instant>,
    ) -> Vec<QueuedUpload> {
        self.is_batch_due.store(false, Ordering::Relaxed);
        let mut uploads = self.validated.lock();
        let is_recent = |upload: &QueuedUpload| Some(upload.pending.queued_at) >= min_time;
        let start = uploads.iter().position(is_recent).unwrap_or(0);
        let count = (uploads.range(start..).take(max_count))
            .take_while(|upload| upload.pending.round == uploads[start].pending.round)
            .count();
        uploads.drain(start..start + count).collect()
    }

    /// Takes the oldest decision, and further ones of its round up to `max_count` uploads in all.
    pub(super) fn take_decisions(&self, max_count: usize) -> Vec<Decision> {
        let (mut decisions, mut upload_count) = (self.decisions.lock(), 0);
        let taken = decisions
            .iter()
            .enumerate()
            .take_while(|(index, decision)| {
                upload_count += decision.count_uploads();
                *index == 0
                    || (upload_count <= max_count && decision.round() == decisions[0].round())
            });
        let count = taken.count();
        decisions.drain(..count).collect()
    }
}
