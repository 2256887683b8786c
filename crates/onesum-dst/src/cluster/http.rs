//! Hands a client's request to the router of the aggregator that its URL names.

use std::sync::{Arc, OnceLock};

use async_trait::async_trait;
use axum::body::{Body, to_bytes};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use http::header::CONTENT_LENGTH;
use http::{Request, Response, StatusCode, Uri};
use onesum_client::{BodyStream, RequestError, Transport};
use onesum_protocol::api::{ENTRY_HEADER, ErrorCode, Problem};
use tokio::time::Instant;
use tower::ServiceExt;

use super::Cluster;
use crate::network::{ConnectionError, Host};
use crate::processor::Work;
use crate::trace;

/// A transport without latency or link faults. It fails if the aggregator is down or exits.
pub struct DirectTransport(pub Arc<Cluster>);

#[async_trait]
impl Transport for DirectTransport {
    async fn send(
        &self,
        request: Request<Option<BodyStream>>,
    ) -> Result<Response<BodyStream>, RequestError> {
        let listener = self.0.listeners[parse_aggregator_index(request.uri())]
            .lock()
            .clone();
        let listener = listener.ok_or(ConnectionError)?;
        let _open_request = listener.requests.token();
        let (method, uri) = (request.method().clone(), request.uri().clone());
        let last_byte_at = Arc::default();
        let request = self.charge_upload(request, listener.process.host, Arc::clone(&last_byte_at));
        let request = request.map(|body| body.map_or_else(Body::empty, Body::from_stream));
        let exchange = async {
            let Ok(response) = listener.router.oneshot(request).await;
            let (head, body) = response.into_parts();
            Some((head, to_bytes(body, usize::MAX).await.ok()?))
        };
        let (head, body) = (listener.process.run_future(exchange).await)
            .flatten()
            .ok_or(ConnectionError)?;
        if let Some(&start) = last_byte_at.get().filter(|_| head.status.is_success()) {
            self.0.receipt_waits.lock().push(start..Instant::now());
            self.0.receipt_sent.notify_waiters();
        }
        if head.status == StatusCode::SERVICE_UNAVAILABLE
            && serde_json::from_slice(&body)
                .is_ok_and(|problem: Problem| problem.code == ErrorCode::Overloaded)
        {
            trace::add_count("requests refused as overloaded", 1);
        }
        let problem = if head.status.is_success() {
            &[][..]
        } else {
            &body
        };
        trace::record_request(format_args!(
            "{:?} answers {method} {}: {} {}",
            listener.process.host,
            uri.path(),
            head.status.as_u16(),
            String::from_utf8_lossy(problem)
        ));
        Ok(Response::from_parts(head, stream::iter([Ok(body)]).boxed()))
    }
}

impl DirectTransport {
    /// Makes the last chunk of an upload wait for the processor of `host`, and sets `last_byte_at`.
    fn charge_upload(
        &self,
        request: Request<Option<BodyStream>>,
        host: Host,
        last_byte_at: Arc<OnceLock<Instant>>,
    ) -> Request<Option<BodyStream>> {
        let headers = request.headers();
        let length = (headers
            .get(CONTENT_LENGTH)
            .filter(|_| headers.contains_key(ENTRY_HEADER)))
        .and_then(|value| value.to_str().ok()?.parse::<usize>().ok());
        let Some(mut remaining_bytes) = length else {
            return request;
        };
        let network = self.0.network.clone();
        let charge_chunk = move |chunk: Bytes| {
            remaining_bytes = remaining_bytes.saturating_sub(chunk.len());
            let is_last = remaining_bytes == 0 && last_byte_at.set(Instant::now()).is_ok();
            let network = network.clone();
            async move {
                if is_last {
                    network.run_work(host, Work::Upload).await;
                }
                Ok(chunk)
            }
        };
        request.map(|body| Some(body?.and_then(charge_chunk).boxed()))
    }
}

/// Returns the index in [`Cluster::urls`] of the base of `uri`.
pub fn parse_aggregator_index(uri: &Uri) -> usize {
    let index = uri
        .host()
        .and_then(|host| host.split('.').next()?.parse().ok());
    index.expect("clients use only the cluster's URLs")
}

impl From<ConnectionError> for RequestError {
    fn from(error: ConnectionError) -> Self {
        Self::Connection(error.to_string())
    }
}
