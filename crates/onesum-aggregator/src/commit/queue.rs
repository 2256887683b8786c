//! Complete uploads that wait for the committer. Each holds its staging slot, which bounds the queue.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use onesum_crypto::{ProvenUpload, StagedUpload};
use onesum_protocol::api::RefusedUpload;
use onesum_protocol::{DeviceId, Entry, RoundNumber, ValidEntry};
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tokio::time::Instant;

/// A staged body whose proof holds.
pub(crate) type ProvenBody = Box<dyn StagedUpload + Send>;

/// The node lost a complete upload before its verdict, so the device must send it again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the aggregator could not read the staged body back; upload it again")]
pub(crate) struct BodyLost;

/// A complete upload with the result of its validation.
pub(super) struct QueuedUpload<T = Result<ProvenBody, RefusedUpload>> {
    pub pending: PendingUpload,
    pub content: T,
}

impl StagedUpload for QueuedUpload<ProvenBody> {
    fn proven_upload(&self) -> &ProvenUpload {
        self.content.proven_upload()
    }

    fn read_range<'a>(
        &'a self,
        range: Range<usize>,
        scratch: &'a mut Vec<u8>,
    ) -> io::Result<&'a [u8]> {
        self.content.read_range(range, scratch)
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

    pub fn map_content<U>(self, map: impl FnOnce(T) -> U) -> QueuedUpload<U> {
        QueuedUpload {
            pending: self.pending,
            content: map(self.content),
        }
    }
}

/// A complete upload that has no verdict in the log. It counts in the backlog.
pub(crate) struct PendingUpload {
    pub round: RoundNumber,
    pub entry: Entry,
    pub reply: Reply,
    _registration: Registration,
}

/// Wakes an upload's request. Dropping it reports [`BodyLost`].
pub(crate) struct Reply(oneshot::Sender<()>);

impl Reply {
    /// Reports that the ledger has the answer: a verdict, a revocation, no room, or the close.
    pub fn settle(self) {
        let _request_has_ended = self.0.send(());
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
    uploads: Mutex<VecDeque<QueuedUpload>>,
    pushed: Notify,
    flush_requested: Notify,
    queue_times: QueueTimes,
}

impl CommitQueue {
    /// Counts a complete upload in the backlog. The future resolves when the committer is done with
    /// it. Only the round's log says whether it became a member.
    pub fn register_upload(
        &self,
        round: RoundNumber,
        entry: &ValidEntry,
    ) -> (
        PendingUpload,
        impl Future<Output = Result<(), BodyLost>> + use<>,
    ) {
        let (sender, receiver) = oneshot::channel();
        let pending = PendingUpload {
            round,
            entry: *entry.entry(),
            reply: Reply(sender),
            _registration: Registration::new(&self.queue_times),
        };
        (pending, async { receiver.await.map_err(|_| BodyLost) })
    }

    pub fn push(&self, pending: PendingUpload, content: Result<ProvenBody, RefusedUpload>) {
        self.uploads
            .lock()
            .push_back(QueuedUpload { pending, content });
        self.pushed.notify_one();
    }

    /// Returns `uploads` to the front of the queue. They do not wait for the commit interval again.
    pub(super) fn requeue(&self, uploads: Vec<QueuedUpload>) {
        for upload in uploads.into_iter().rev() {
            self.uploads.lock().push_front(upload);
            self.pushed.notify_one();
            self.request_flush();
        }
    }

    /// Returns the age of the oldest upload that has no verdict in the log, or zero.
    pub fn measure_backlog(&self) -> Duration {
        (self.queue_times.lock().values().next()).map_or(Duration::ZERO, Instant::elapsed)
    }

    /// Makes the committer start its next batch without waiting for the commit interval.
    pub fn request_flush(&self) {
        self.flush_requested.notify_one();
    }

    pub(super) async fn wait_for_flush_request(&self) {
        self.flush_requested.notified().await;
    }

    pub(super) async fn wait_for_length(&self, upload_count: usize) {
        while self.uploads.lock().len() < upload_count {
            self.pushed.notified().await;
        }
    }

    /// Takes up to `max_count` of the oldest uploads, all of one round.
    pub(super) fn take_batch(&self, max_count: usize) -> Vec<QueuedUpload> {
        let mut uploads = self.uploads.lock();
        let count = uploads
            .iter()
            .take(max_count)
            .take_while(|upload| upload.pending.round == uploads[0].pending.round)
            .count();
        uploads.drain(..count).collect()
    }
}
