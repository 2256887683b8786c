//! Lends a large request body to its handler straight from the connection's stream.
//!
//! hyper copies each TLS record into a buffer of the connection, which is seldom in cache, and polls
//! the whole connection twice to hand it over. See `journal/direct-body.md`.

use std::convert::Infallible;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use axum::extract::{FromRequest, Request};
use bytes::{Buf, Bytes};
use futures::stream::BoxStream;
use futures::{Stream, StreamExt};

use crate::activity::Activity;
use crate::guarded_io::StallTimer;
use crate::shared_stream::SharedStream;

/// A shorter rest of a body saves less than the handshake of the peer's next request costs.
const MIN_TAKEOVER_BYTES: u64 = 1 << 20;

/// The request extension with which a [`BodyReader`] reaches its connection.
#[derive(Clone)]
pub(crate) struct BodySource {
    pub(crate) stream: SharedStream,
    pub(crate) activity: Arc<Activity>,
}

/// A request body, as an extractor or from any stream of frames.
///
/// Its first read exempts the connection from eviction, so check the request's credential before.
/// After a body of over 1 MiB with a `Content-Length`, the connection closes with the response.
pub struct BodyReader<'a> {
    phase: Phase<'a>,
    source: Option<BodySource>,
    has_started: bool,
}

enum Phase<'a> {
    Frames {
        /// `None` stands for an error.
        frames: BoxStream<'a, Option<Bytes>>,
        /// The rest of the last frame.
        frame: Bytes,
    },
    /// The rest of the body is in the stream, and its size in the connection's expected bytes.
    Direct(StallTimer),
}

impl BodyReader<'_> {
    /// Lends the next bytes to `consume`, in one or more pieces. `consume` returns the length of the
    /// prefix that it took. A shorter prefix ends the call, and the next call offers the rest.
    ///
    /// Returns `false`, without a call of `consume`, if the body has ended or failed.
    pub fn poll_consume(
        &mut self,
        context: &mut Context<'_>,
        mut consume: impl FnMut(&[u8]) -> usize,
    ) -> Poll<bool> {
        if !std::mem::replace(&mut self.has_started, true)
            && let Some(source) = &self.source
        {
            source.activity.record_upload();
        }
        loop {
            match (&mut self.phase, &self.source) {
                (Phase::Frames { frame, .. }, _) if !frame.is_empty() => {
                    frame.advance(consume(frame));
                    if frame.is_empty() {
                        // hyper reuses its buffer only if no frame refers to it.
                        *frame = Bytes::new();
                    }
                    return Poll::Ready(true);
                }
                (Phase::Frames { frames, frame }, source) => {
                    // Read first: only frames that end after the takeover are all of hyper's.
                    let taken_source = source.as_ref().filter(|source| source.is_taken_over());
                    match (frames.poll_next_unpin(context), taken_source) {
                        (Poll::Ready(Some(Some(next_frame))), _) => *frame = next_frame,
                        (Poll::Ready(_), _) => return Poll::Ready(false),
                        (Poll::Pending, Some(source)) => {
                            let evictor = source.activity.evictor.clone();
                            self.phase = Phase::Direct(StallTimer::new(evictor));
                        }
                        (Poll::Pending, None) => {
                            (source.iter()).for_each(|source| source.request_takeover(context));
                            return Poll::Pending;
                        }
                    }
                }
                (Phase::Direct(stall_timer), Some(source)) if source.count_unread_bytes() > 0 => {
                    let progress = source.poll_consume(context, consume);
                    let result = ready!(stall_timer.observe(progress, context));
                    return Poll::Ready(matches!(result, Ok(Ok(true))));
                }
                (Phase::Direct(_), _) => return Poll::Ready(false),
            }
        }
    }
}

impl BodySource {
    /// Exact after each poll of hyper's frames, and 0 for a body without a `Content-Length`.
    fn count_unread_bytes(&self) -> u64 {
        self.activity.expected_bytes.get()
    }

    fn is_taken_over(&self) -> bool {
        self.stream.is_taken_over()
    }

    fn request_takeover(&self, context: &Context<'_>) {
        if self.count_unread_bytes() >= MIN_TAKEOVER_BYTES {
            self.stream.request_takeover(context.waker());
        }
    }

    fn poll_consume(
        &self,
        context: &mut Context<'_>,
        mut consume: impl FnMut(&[u8]) -> usize,
    ) -> Poll<std::io::Result<bool>> {
        self.stream.lock_stream().poll_consume(context, |bytes| {
            let unread_bytes = self.count_unread_bytes();
            let size = match &bytes[..unread_bytes.min(bytes.len() as u64) as usize] {
                [] => 0,
                piece => consume(piece),
            };
            (self.activity.expected_bytes).set(unread_bytes - size as u64);
            size
        })
    }
}

impl Drop for BodyReader<'_> {
    fn drop(&mut self) {
        if let Some(source) = &self.source {
            source.stream.end_takeover();
        }
    }
}

impl<'a, E, S: Stream<Item = Result<Bytes, E>> + Send + 'a> From<S> for BodyReader<'a> {
    fn from(frames: S) -> Self {
        let phase = Phase::Frames {
            frames: frames.map(|frame| frame.ok()).boxed(),
            frame: Bytes::new(),
        };
        Self {
            phase,
            source: None,
            has_started: false,
        }
    }
}

impl<S: Sync> FromRequest<S> for BodyReader<'static> {
    type Rejection = Infallible;

    /// A request has no connection if the router is called without a server.
    async fn from_request(mut request: Request, _state: &S) -> Result<Self, Infallible> {
        let source = request.extensions_mut().remove();
        let mut reader = Self::from(request.into_body().into_data_stream());
        reader.source = source;
        Ok(reader)
    }
}
