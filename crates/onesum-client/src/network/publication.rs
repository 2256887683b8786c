//! Sends a trainer's file. It has no resumption, since a trainer has a server's link.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, stream};
use http::Method;
use http::header::CONTENT_LENGTH;
use tokio::sync::Notify;
use tokio::time::timeout;

use super::Aggregators;
use crate::{ClientError, RequestError};

const CHUNK_BYTES: usize = 64 << 10;

/// How long an aggregator may take to store a file that it has received.
const STORAGE_WAIT: Duration = Duration::from_secs(10);

/// A second copy would share the link with the first, so only a timeout moves a file to another URL.
const HEDGE_DELAY: Duration = Duration::from_secs(3_600);

impl Aggregators {
    /// Like [`Self::put`], for a body of any size. The timeout restarts with each chunk that is sent.
    pub(crate) async fn put_file<T>(
        &self,
        path: &str,
        header: (&str, String),
        body: &Bytes,
        parse: impl Fn(u16, &[u8]) -> Result<T, RequestError>,
    ) -> Result<T, ClientError> {
        let headers = &[header, (CONTENT_LENGTH.as_str(), body.len().to_string())];
        let exchange = |url_index, reply_timeout: Duration| async move {
            let progress = Arc::new(Notify::new());
            let chunks: Vec<_> = (body.chunks(CHUNK_BYTES))
                .map(|chunk| Ok(body.slice_ref(chunk)))
                .collect();
            let notifier = Arc::clone(&progress);
            let chunks = stream::iter(chunks).inspect(move |_| notifier.notify_one());
            let idle_timeout = reply_timeout + STORAGE_WAIT;
            let silence =
                async { while timeout(idle_timeout, progress.notified()).await.is_ok() {} };
            let body = Some((Method::PUT, chunks.boxed()));
            tokio::select! {
                biased;
                reply = self.exchange(url_index, path, headers, body) => reply,
                () = silence => Err(RequestError::Timeout(idle_timeout)),
            }
        };
        (self.retry_exchange(HEDGE_DELAY, self.options.retry_timeout, exchange, parse)).await
    }
}
