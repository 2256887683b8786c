//! One connection's stream, which hyper reads until a handler takes over the rest of a request body.
//!
//! Invariant: hyper gets no byte after the takeover. It has miscounted the body by then, so it could
//! not find the next request, and the connection closes after the response.

use std::future::poll_fn;
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker, ready};

use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::connection::Socket;
use crate::peer_stream::PeerStream;

type Stream = PeerStream<Box<dyn Socket>>;

/// hyper and the handler run in one task, so the lock is never contended.
#[derive(Clone)]
pub(crate) struct SharedStream(Arc<Mutex<State>>);

struct State {
    stream: Stream,
    reader: Reader,
}

enum Reader {
    Hyper,
    /// hyper may still hold bytes of the body. It has passed them all on when it next reads.
    Requested(Waker),
    Handler,
    /// The handler has stopped reading.
    Finished,
}

impl SharedStream {
    pub(crate) fn new(stream: Stream) -> Self {
        let reader = Reader::Hyper;
        Self(Arc::new(Mutex::new(State { stream, reader })))
    }

    pub(crate) fn lock_stream(&self) -> MappedMutexGuard<'_, Stream> {
        MutexGuard::map(self.0.lock(), |state| &mut state.stream)
    }

    /// Asks hyper to stop reading. `waker` is woken once [`Self::is_taken_over`] holds.
    pub(crate) fn request_takeover(&self, waker: &Waker) {
        let reader = &mut self.0.lock().reader;
        if matches!(reader, Reader::Hyper | Reader::Requested(_)) {
            *reader = Reader::Requested(waker.clone());
        }
    }

    pub(crate) fn is_taken_over(&self) -> bool {
        matches!(self.0.lock().reader, Reader::Handler)
    }

    /// Ends a takeover, or withdraws the request for one.
    pub(crate) fn end_takeover(&self) {
        let reader = &mut self.0.lock().reader;
        *reader = match reader {
            Reader::Hyper | Reader::Requested(_) => Reader::Hyper,
            Reader::Handler | Reader::Finished => Reader::Finished,
        };
    }

    /// Resolves if the peer closes the connection after a takeover, which hyper cannot notice.
    /// Poll it after each poll of the handler.
    pub(crate) async fn wait_for_disconnect(&self) {
        poll_fn(|context| {
            let state = &mut *self.0.lock();
            if !matches!(state.reader, Reader::Finished) {
                return Poll::Pending;
            }
            match ready!(state.stream.poll_consume(context, |_| 0)) {
                Ok(true) => Poll::Pending,
                Ok(false) | Err(_) => Poll::Ready(()),
            }
        })
        .await;
    }
}

impl AsyncRead for SharedStream {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let State { stream, reader } = &mut *self.0.lock();
        match reader {
            Reader::Hyper => return Pin::new(stream).poll_read(context, buffer),
            Reader::Requested(waker) => {
                waker.wake_by_ref();
                *reader = Reader::Handler;
            }
            Reader::Handler | Reader::Finished => {}
        }
        Poll::Pending
    }
}

impl AsyncWrite for SharedStream {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut *self.lock_stream()).poll_write(context, buffer)
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffers: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut *self.lock_stream()).poll_write_vectored(context, buffers)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.lock_stream()).poll_flush(context)
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.lock_stream()).poll_shutdown(context)
    }
}
