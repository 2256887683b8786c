//! Gives uploads priority over other responses, on a scheduler that has no priorities.
//!
//! Tokio runs ready tasks in order, so each of an upload's many wake-ups waits for every other
//! ready connection. Other responses therefore wait in a semaphore, which lets only a few into each
//! pass over the run queue. This limits no rate: a pass of an idle server takes microseconds.

use std::iter;
use std::sync::Arc;

use axum::body::Body;
use bytes::Bytes;
use futures::{TryStreamExt, stream};
use hyper::body::Body as _;
use tokio::sync::Semaphore;
use tokio::task::yield_now;

/// The responses, or chunks of a download, in one pass over the run queue.
const TURNS_PER_PASS: usize = 64;

/// The bytes that a download sends in one turn.
const DOWNLOAD_CHUNK_BYTES: usize = 256 << 10;

/// The responses of one server that wait for their turn.
#[derive(Clone)]
pub(crate) struct LowPriorityQueue(Arc<Semaphore>);

impl LowPriorityQueue {
    pub(crate) fn new() -> Self {
        Self(Arc::new(Semaphore::new(TURNS_PER_PASS)))
    }

    pub(crate) async fn wait_for_turn(&self) {
        let _permit = self.0.acquire().await;
        yield_now().await;
    }

    /// Counts the responses in the current pass.
    pub(crate) fn count_turns(&self) -> usize {
        TURNS_PER_PASS - self.0.available_permits()
    }

    /// Makes each chunk of a large `body` wait for its turn.
    pub(crate) fn queue_chunks(&self, body: Body) -> Body {
        if body.size_hint().lower() <= DOWNLOAD_CHUNK_BYTES as u64 {
            return body;
        }
        let queue = self.clone();
        let chunks = (body.into_data_stream())
            .map_ok(|data| stream::iter(split_into_chunks(data).map(Ok::<_, axum::Error>)))
            .try_flatten();
        Body::from_stream(chunks.and_then(move |chunk| {
            let queue = queue.clone();
            async move {
                queue.wait_for_turn().await;
                Ok(chunk)
            }
        }))
    }
}

fn split_into_chunks(mut data: Bytes) -> impl Iterator<Item = Bytes> {
    iter::from_fn(move || {
        (!data.is_empty()).then(|| data.split_to(data.len().min(DOWNLOAD_CHUNK_BYTES)))
    })
}
