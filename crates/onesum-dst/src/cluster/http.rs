//! Hands a client's request to the router of the aggregator that its URL names.

use std::sync::Arc;

use async_trait::async_trait;
use axum::body::{Body, to_bytes};
use futures::{StreamExt, stream};
use http::{Request, Response, Uri};
use onesum_client::{BodyStream, RequestError, Transport};
use tower::ServiceExt;

use super::Cluster;
use crate::network::ConnectionError;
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
        let request = request.map(|body| body.map_or_else(Body::empty, Body::from_stream));
        let exchange = async {
            let Ok(response) = listener.router.oneshot(request).await;
            let (head, body) = response.into_parts();
            Some((head, to_bytes(body, usize::MAX).await.ok()?))
        };
        let (head, body) = (listener.process.run_future(exchange).await)
            .flatten()
            .ok_or(ConnectionError)?;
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
