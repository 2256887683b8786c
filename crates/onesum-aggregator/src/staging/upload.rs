//! One device's upload, which outlives the requests that carry it. One request writes at a time.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{Stream, StreamExt};
use onesum_protocol::Entry;
use parking_lot::Mutex;
use tokio::sync::{OwnedMutexGuard, oneshot};
use tokio::time::Instant;

use super::body::PartialBody;
use super::pool::Slot;
use super::{StagedBody, StagingError};

/// `None` once the body has been handed on or rejected.
type BodyCell = Option<Box<PartialBody>>;

pub(super) struct OpenUpload {
    entry: Entry,
    admitted_at: Instant,
    body: Arc<tokio::sync::Mutex<BodyCell>>,
    progress: Mutex<Progress>,
}

/// What others may read while a request holds the body.
struct Progress {
    received_bytes: usize,
    active_at: Instant,
    is_finished: bool,
    /// Ends the current request with the given error.
    interrupt: Option<oneshot::Sender<StagingError>>,
}

/// One request's exclusive access to an upload. Dropping it keeps the received prefix.
pub(crate) struct UploadWriter {
    upload: Arc<OpenUpload>,
    body: OwnedMutexGuard<BodyCell>,
    /// Bytes at the start of the request that an earlier request had already delivered.
    repeated_bytes: usize,
    interrupted: oneshot::Receiver<StagingError>,
}

impl OpenUpload {
    pub fn new(entry: Entry, slot: Slot, admitted_at: Instant) -> Self {
        let progress = Progress {
            received_bytes: 0,
            active_at: Instant::now(),
            is_finished: false,
            interrupt: None,
        };
        Self {
            entry,
            admitted_at,
            body: Arc::new(Some(Box::new(PartialBody::new(slot))).into()),
            progress: progress.into(),
        }
    }

    pub fn entry(&self) -> &Entry {
        &self.entry
    }

    pub fn admitted_at(&self) -> Instant {
        self.admitted_at
    }

    pub fn count_received_bytes(&self) -> usize {
        self.progress.lock().received_bytes
    }

    pub fn is_finished(&self) -> bool {
        self.progress.lock().is_finished
    }

    pub fn measure_idle_time(&self) -> Duration {
        self.progress.lock().active_at.elapsed()
    }

    pub fn evict(&self) {
        if let Some(interrupt) = self.progress.lock().interrupt.take() {
            let _ = interrupt.send(StagingError::Evicted);
        }
    }

    /// Dropping the sender is what reports [`StagingError::Superseded`].
    pub fn supersede(&self) {
        self.progress.lock().interrupt = None;
    }

    pub async fn open_writer(self: Arc<Self>, offset: usize) -> Result<UploadWriter, StagingError> {
        let (interrupt, interrupted) = oneshot::channel();
        {
            let mut progress = self.progress.lock();
            if offset > progress.received_bytes {
                return Err(StagingError::WrongOffset {
                    received_bytes: progress.received_bytes,
                });
            }
            progress.interrupt = Some(interrupt);
            progress.active_at = Instant::now();
        }
        let body = Arc::clone(&self.body).lock_owned().await;
        // The earlier request may have completed the body in the meantime.
        let repeated_bytes = body
            .as_ref()
            .ok_or(StagingError::Superseded)?
            .received_bytes()
            - offset;
        Ok(UploadWriter {
            upload: self,
            body,
            repeated_bytes,
            interrupted,
        })
    }
}

impl UploadWriter {
    /// Receives the rest of the body. The future may be dropped at any point without losing the prefix.
    pub async fn receive<E>(
        mut self,
        mut frames: impl Stream<Item = Result<Bytes, E>> + Unpin,
    ) -> Result<StagedBody, StagingError> {
        loop {
            let frame = tokio::select! {
                biased;
                reason = &mut self.interrupted => return Err(reason.unwrap_or(StagingError::Superseded)),
                frame = frames.next() => frame,
            };
            let Some(Ok(frame)) = frame else {
                return Err(StagingError::Incomplete {
                    received_bytes: self.get_body().received_bytes(),
                });
            };
            let repeated_size = self.repeated_bytes.min(frame.len());
            self.repeated_bytes -= repeated_size;
            let mut input = &frame[repeated_size..];
            loop {
                self.get_body().append(&mut input);
                if self.get_body().is_complete() {
                    return self.finish();
                }
                if input.is_empty() {
                    break;
                }
                self = self.spill_chunk().await?;
            }
            let received_bytes = self.get_body().received_bytes();
            let mut progress = self.upload.progress.lock();
            (progress.received_bytes, progress.active_at) = (received_bytes, Instant::now());
        }
    }

    /// The writer moves to the blocking thread, so the body stays locked even if the request is dropped.
    async fn spill_chunk(mut self) -> std::io::Result<Self> {
        tokio::task::spawn_blocking(move || self.get_body().spill_chunk().map(|()| self)).await?
    }

    fn finish(mut self) -> Result<StagedBody, StagingError> {
        let mut progress = self.upload.progress.lock();
        (progress.received_bytes, progress.is_finished) = (0, true);
        self.body
            .take()
            .ok_or(StagingError::Superseded)?
            .finish(self.upload.entry.body_digest)
    }

    fn get_body(&mut self) -> &mut PartialBody {
        self.body
            .as_mut()
            .expect("a writer is opened only on a body, and `finish` consumes the writer")
    }
}
