//! Complete uploads that wait for the committer. Each holds its staging slot, which bounds the queue.

use std::collections::VecDeque;
use std::sync::Arc;

use onesum_protocol::{Entry, RoundNumber, ValidEntry};
use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tokio::time::Instant;

use crate::staging::StagedBody;

/// A validated entry with its digest-checked body. Dropping it wakes the request.
pub(super) struct QueuedUpload {
    pub round: RoundNumber,
    pub entry: Entry,
    pub body: StagedBody,
    /// When the committer first left it to another node that claimed the device.
    pub deferred_at: Option<Instant>,
    _on_drop: oneshot::Sender<()>,
    _unfinished: Arc<()>,
}

#[derive(Default)]
pub(crate) struct CommitQueue {
    uploads: Mutex<VecDeque<QueuedUpload>>,
    pushed: Notify,
    /// Shared with each upload that is queued or in the committer's hands.
    unfinished: Arc<()>,
}

impl CommitQueue {
    /// Queues an upload. The future resolves when the committer is done with it, whether or not it
    /// became a member: only the round's log says which. Dropping the future cancels nothing.
    pub fn push(
        &self,
        round: RoundNumber,
        entry: ValidEntry,
        body: StagedBody,
    ) -> impl Future<Output = ()> + use<> {
        let (sender, receiver) = oneshot::channel();
        self.uploads.lock().push_back(QueuedUpload {
            round,
            entry: *entry.entry(),
            body,
            deferred_at: None,
            _on_drop: sender,
            _unfinished: Arc::clone(&self.unfinished),
        });
        self.pushed.notify_one();
        async { drop(receiver.await) }
    }

    /// Returns an upload to the front of the queue.
    pub(super) fn requeue(&self, upload: QueuedUpload) {
        self.uploads.lock().push_front(upload);
    }

    /// Whether the committer is done with every upload.
    pub(super) fn is_idle(&self) -> bool {
        Arc::strong_count(&self.unfinished) == 1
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
            .take_while(|upload| upload.round == uploads[0].round)
            .count();
        uploads.drain(..count).collect()
    }
}
