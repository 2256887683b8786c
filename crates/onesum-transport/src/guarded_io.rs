//! Wrappers that observe a connection's progress: whether its peer has stopped sending a request
//! body or reading a response.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use axum::BoxError;
use bytes::Bytes;
use hyper::body::{Body, Frame, Incoming, SizeHint};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::{Instant, Sleep, sleep};

use crate::activity::{Activity, RequestGuard};
use crate::eviction::{ClassGuard, ConnectionClass, Evictor};

/// How long a stalled transfer is safe from eviction.
const STALL_GRACE_PERIOD: Duration = Duration::from_secs(10);
/// How long a transfer may stall before it fails, however many slots are free.
pub(crate) const STALL_TIMEOUT: Duration = Duration::from_secs(60);

/// A stream whose writes fail once the peer has stopped reading.
pub(crate) struct GuardedStream<S> {
    stream: S,
    activity: Arc<Activity>,
    stall_timer: StallTimer,
}

impl<S: AsyncWrite + Unpin> GuardedStream<S> {
    pub(crate) fn new(stream: S, activity: Arc<Activity>) -> Self {
        Self {
            stream,
            stall_timer: StallTimer::new(activity.evictor.clone()),
            activity,
        }
    }

    fn poll_output<T>(
        &mut self,
        context: &mut Context<'_>,
        operation: impl FnOnce(Pin<&mut S>, &mut Context<'_>) -> Poll<io::Result<T>>,
    ) -> Poll<io::Result<T>> {
        let progress = operation(Pin::new(&mut self.stream), context);
        Poll::Ready(ready!(self.stall_timer.observe(progress, context))?)
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for GuardedStream<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_read(context, buffer)
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for GuardedStream<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_output(context, |stream, context| {
            stream.poll_write(context, buffer)
        })
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffers: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.poll_output(context, |stream, context| {
            stream.poll_write_vectored(context, buffers)
        })
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        // hyper flushes the stream only once its own write buffer is empty.
        ready!(self.poll_output(context, AsyncWrite::poll_flush))?;
        self.activity.record_flush();
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.poll_output(context, AsyncWrite::poll_shutdown)
    }
}

/// A request body that fails once the peer has stopped sending.
pub(crate) struct RequestBody {
    body: Incoming,
    stall_timer: StallTimer,
    is_consumed: Arc<AtomicBool>,
    activity: Arc<Activity>,
}

impl RequestBody {
    pub(crate) fn new(body: Incoming, activity: &Arc<Activity>) -> Self {
        Self {
            is_consumed: Arc::new(AtomicBool::new(body.is_end_stream())),
            stall_timer: StallTimer::new(activity.evictor.clone()),
            activity: Arc::clone(activity),
            body,
        }
    }

    /// Returns a flag that is set once the handler has read the whole body.
    pub(crate) fn get_consumed_flag(&self) -> Arc<AtomicBool> {
        Arc::clone(&self.is_consumed)
    }
}

impl Body for RequestBody {
    type Data = Bytes;
    type Error = BoxError;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, BoxError>>> {
        let progress = Pin::new(&mut self.body).poll_frame(context);
        // hyper reads from the socket only when it holds no frame, so the count is exact by then.
        let remaining_bytes = self.body.size_hint().lower();
        self.activity.expected_bytes.set(remaining_bytes);
        let frame = ready!(self.stall_timer.observe(progress, context))?;
        if frame.is_none() || self.body.is_end_stream() {
            self.is_consumed.store(true, Ordering::Relaxed);
        }
        Poll::Ready(frame).map_err(Into::into)
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}

/// A response body that holds its request's guard.
pub(crate) struct ResponseBody {
    pub(crate) body: axum::body::Body,
    pub(crate) _request: RequestGuard,
}

impl Body for ResponseBody {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, axum::Error>>> {
        Pin::new(&mut self.body).poll_frame(context)
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}

/// Measures how long one direction of a transfer has waited for the peer.
pub(crate) struct StallTimer {
    evictor: Evictor,
    timer: Pin<Box<Sleep>>,
    is_waiting: bool,
    eviction: Option<ClassGuard>,
}

impl StallTimer {
    pub(crate) fn new(evictor: Evictor) -> Self {
        let timer = Box::pin(sleep(STALL_GRACE_PERIOD));
        Self {
            evictor,
            timer,
            is_waiting: false,
            eviction: None,
        }
    }

    /// Passes `progress` on, or fails once it has been pending for [`STALL_TIMEOUT`]. The shared
    /// eviction queue is locked only after the grace period, so a healthy transfer never locks it.
    pub(crate) fn observe<T>(
        &mut self,
        progress: Poll<T>,
        context: &mut Context<'_>,
    ) -> Poll<io::Result<T>> {
        if progress.is_ready() {
            self.is_waiting = false;
            self.eviction = None;
            return progress.map(Ok);
        }
        if !self.is_waiting {
            self.is_waiting = true;
            self.timer
                .as_mut()
                .reset(Instant::now() + STALL_GRACE_PERIOD);
        }
        if self.eviction.is_none() {
            ready!(self.timer.as_mut().poll(context));
            self.eviction = Some(
                self.evictor
                    .join_class(ConnectionClass::WaitingForPeer, Duration::ZERO),
            );
            self.timer
                .as_mut()
                .reset(Instant::now() + (STALL_TIMEOUT - STALL_GRACE_PERIOD));
        }
        ready!(self.timer.as_mut().poll(context));
        let message = format!("the peer made no progress for {STALL_TIMEOUT:?}");
        Poll::Ready(Err(io::Error::new(io::ErrorKind::TimedOut, message)))
    }
}
