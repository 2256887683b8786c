//! Discards a small request body that its handler has not read, so that the connection stays usable.

use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use axum::BoxError;
use bytes::Bytes;
use http::Request;
use http::header::EXPECT;
use hyper::body::{Body, Frame, SizeHint};
use parking_lot::Mutex;
use tokio::time::timeout;

use crate::guarded_io::RequestBody;

/// The peer of a larger body should stop sending it, which only a close tells it.
const MAX_DISCARDED_BYTES: u64 = 64 << 10;

/// A response waits this long for the rest of the body. One that was sent with the headers has then arrived.
const DISCARD_TIMEOUT: Duration = Duration::from_millis(100);

/// A body that the handler and the connection both hold. They run in one task.
#[derive(Clone)]
pub(crate) struct SmallBody(Arc<Mutex<RequestBody>>);

impl SmallBody {
    /// Returns the handler's request, and its body if that can be discarded.
    ///
    /// With `Expect`, a peer may or may not send the body after a refusal, so the start of its next request is unknown.
    pub(crate) fn share_body(
        request: Request<RequestBody>,
    ) -> (Request<axum::body::Body>, Option<Self>) {
        let size = request.body().size_hint().exact();
        if request.headers().contains_key(EXPECT) || !matches!(size, Some(1..=MAX_DISCARDED_BYTES))
        {
            return (request.map(axum::body::Body::new), None);
        }
        let request = request.map(|body| Self(Arc::new(body.into())));
        let body = request.body().clone();
        (request.map(axum::body::Body::new), Some(body))
    }

    pub(crate) async fn discard_rest(mut self) {
        let discarding = async {
            while let Some(Ok(_)) = poll_fn(|context| Pin::new(&mut self).poll_frame(context)).await
            {
            }
        };
        let _elapsed = timeout(DISCARD_TIMEOUT, discarding).await;
    }
}

impl Body for SmallBody {
    type Data = Bytes;
    type Error = BoxError;

    fn poll_frame(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, BoxError>>> {
        Pin::new(&mut *self.0.lock()).poll_frame(context)
    }

    fn is_end_stream(&self) -> bool {
        self.0.lock().is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.0.lock().size_hint()
    }
}
