//! Finds a proxy's limit on the size of a body before an update is tied to its round.
//!
//! A refusal of the upload itself cannot release the update, since the server then has its entry. So the
//! request here has only the upload's path and `Content-Length`, and ends before its first byte.

use std::time::Duration;

use futures::{StreamExt, stream};
use http::header::CONTENT_LENGTH;
use http::{Method, StatusCode};
use tokio::sync::oneshot;

use super::Aggregators;
use super::aggregators::apply_timeout;
use crate::{ClientError, RequestError, UrlFailure};

/// No proxy's default limit is lower.
const MAX_UNCHECKED_BYTES: usize = 64 << 10;

const REPLY_TIMEOUT: Duration = Duration::from_secs(3);

impl Aggregators {
    /// Fails if a proxy refuses `upload_size` bytes at `path`, and no other URL admits them. A proxy need not
    /// add any header, so each URL is checked once.
    pub(crate) async fn check_body_limit(
        &self,
        path: &str,
        upload_size: usize,
    ) -> Result<(), ClientError> {
        let first_index = self.get_preferred_index();
        let is_checked = self
            .admitting_urls
            .lock()
            .contains(&self.urls()[first_index]);
        if upload_size <= MAX_UNCHECKED_BYTES || is_checked {
            return Ok(());
        }
        let mut failures = Vec::new();
        for url_index in (first_index..self.urls().len()).chain(0..first_index) {
            let offer = self.offer_body(url_index, path, upload_size);
            match apply_timeout(REPLY_TIMEOUT, offer).await {
                Ok(()) => {
                    (self.admitting_urls.lock()).insert(self.urls()[url_index].clone());
                    self.set_preferred_index(url_index);
                    return Ok(());
                }
                // A proxy may drop this unusual request, and still forward an upload.
                Err(error) if failures.is_empty() && error.is_retryable() => return Ok(()),
                Err(error) => failures.push(UrlFailure {
                    url: self.urls()[url_index].clone(),
                    error,
                }),
            }
        }
        Err(ClientError::RequestsFailed(failures))
    }

    /// Sends a lookup that announces a body, and abandons it once the body is due.
    async fn offer_body(
        &self,
        url_index: usize,
        path: &str,
        upload_size: usize,
    ) -> Result<(), RequestError> {
        let (due_sender, body_due) = oneshot::channel();
        // The body ends, and with it the connection, when this function drops the guard.
        let (_body_guard, guard_dropped) = oneshot::channel::<()>();
        let body = stream::pending().take_until(async {
            let _ = due_sender.send(());
            guard_dropped.await
        });
        let headers = [(CONTENT_LENGTH.as_str(), upload_size.to_string())];
        tokio::select! {
            biased;
            response = self.send(url_index, path, &headers, Some((Method::GET, body.boxed()))) => {
                match response?.status() {
                    StatusCode::PAYLOAD_TOO_LARGE => Err(RequestError::ProxyBodyLimit(upload_size)),
                    _ => Ok(()),
                }
            }
            Ok(()) = body_due => Ok(()),
        }
    }
}
