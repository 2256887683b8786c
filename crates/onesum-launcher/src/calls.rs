//! The calls that the enclave has yet to answer.
//!
//! One task writes every request, and finishes each frame that it begins. A caller that disconnects
//! therefore cannot leave half a frame behind.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::time::Instant;

use bytes::{Buf, Bytes};
use onesum_enclave::host::{HostFrame, write_frame, write_request_prefix};
use parking_lot::Mutex;
use tokio::io::{AsyncWrite, AsyncWriteExt};
use tokio::sync::{OwnedSemaphorePermit, mpsc, oneshot};

/// An aggregator's request, waiting for the enclave.
pub(crate) struct Call {
    pub request: Bytes,
    pub caller: Caller,
    /// A [`HostFrame::Permits`] that precedes the request.
    pub permit: Option<HostFrame>,
}

/// Where a reply goes.
pub(crate) struct Caller {
    pub is_job: bool,
    pub reply_sender: oneshot::Sender<Vec<u8>>,
    /// Gets the time at which a worker starts the job.
    pub start_sender: Option<oneshot::Sender<Instant>>,
    /// Held until the reply or the job's start, also if the caller disconnects. This bounds every queue on its path.
    pub slot: Option<OwnedSemaphorePermit>,
}

impl Caller {
    pub fn send_reply(self, reply: Vec<u8>) {
        // The caller may have disconnected meanwhile; every request can be repeated.
        let _ = self.reply_sender.send(reply);
    }
}

/// The callers of the requests that have been written, by id.
#[derive(Clone, Default)]
pub(crate) struct PendingCalls(Arc<Mutex<HashMap<u64, Caller>>>);

impl PendingCalls {
    /// Writes the requests of the callers that still wait, until every sender is dropped.
    pub async fn write_requests(
        &self,
        mut calls: mpsc::UnboundedReceiver<Call>,
        mut to_enclave: impl AsyncWrite + Unpin,
    ) -> io::Result<()> {
        let (mut id, mut frame) = (0, Vec::new());
        while let Some(Call {
            request,
            caller,
            permit,
        }) = calls.recv().await
        {
            if !caller.reply_sender.is_closed() {
                id += 1;
                self.0.lock().insert(id, caller);
                frame.clear();
                if let Some(permit) = &permit {
                    write_frame(&mut frame, permit)?;
                }
                write_request_prefix(&mut frame, id, request.len())?;
                (to_enclave.write_all_buf(&mut frame.as_slice().chain(request))).await?;
            }
        }
        Ok(())
    }

    /// Returns `false` unless the request `id` is pending.
    pub fn record_job_start(&self, id: u64) -> bool {
        (self.0.lock().get_mut(&id)).is_some_and(|caller| {
            if let Some(sender) = caller.start_sender.take() {
                let _caller_has_disconnected = sender.send(Instant::now());
            }
            caller.slot.take().is_some()
        })
    }

    pub fn take_caller(&self, id: u64) -> Option<Caller> {
        self.0.lock().remove(&id)
    }
}
