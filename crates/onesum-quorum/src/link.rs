//! Carries one encoded request to a replica and its encoded reply back.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use http_body_util::{BodyExt, Limited};
use onesum_enclave::message::{CALL_PATH, MAX_REPLY_BYTES, PEAK_MEMORY_HEADER, QUEUE_TIME_HEADER};
use onesum_transport::{ClientTls, NodeClient, format_error_chain};
use url::Url;

use crate::QuorumError;

/// The transport to one replica. The caller applies the timeout.
#[async_trait]
pub trait ReplicaLink: Send + Sync + 'static {
    /// Sends one request. After an error, the replica may or may not have carried it out.
    async fn send_request(&self, request: Bytes) -> Result<LinkReply, LinkError>;
}

/// What a replica's host returned.
#[derive(Clone, Debug)]
pub struct LinkReply {
    /// The encoded reply.
    pub frame: Bytes,
    /// The enclave process's peak resident memory, if the host reports it.
    pub peak_memory_bytes: Option<u64>,
    /// How long a job waited behind others before it entered the enclave, if the host reports it.
    pub queue_time: Option<Duration>,
}

/// A replica could not be reached.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct LinkError(pub String);

/// The link to a launcher.
pub struct HttpLink {
    client: NodeClient,
    call_url: Url,
}

impl HttpLink {
    /// Returns the links to the launchers at `urls`. It reads `tls` but connects lazily.
    pub fn connect_replicas(
        urls: &[Url],
        tls: &ClientTls,
    ) -> Result<Vec<Arc<dyn ReplicaLink>>, QuorumError> {
        let client = NodeClient::new(Some(tls))?;
        let connect_replica = |url| Ok(Arc::new(Self::new(client.clone(), url)?) as _);
        urls.iter().map(connect_replica).collect()
    }

    /// Addresses the launcher at the host and port of `url`. It does no I/O.
    pub fn new(client: NodeClient, url: &Url) -> Result<Self, QuorumError> {
        match url.join(CALL_PATH) {
            Ok(call_url) if url.scheme() == "https" => Ok(Self { client, call_url }),
            _ => Err(QuorumError::InvalidUrl(url.clone())),
        }
    }
}

#[async_trait]
impl ReplicaLink for HttpLink {
    async fn send_request(&self, request: Bytes) -> Result<LinkReply, LinkError> {
        let request = self
            .client
            .get_client()
            .post(self.call_url.clone())
            .body(request);
        let response = (request.send().await)
            .and_then(reqwest::Response::error_for_status)
            .map_err(|error| LinkError(format_error_chain(&error)))?;
        let [peak_memory_bytes, queue_micros] = [PEAK_MEMORY_HEADER, QUEUE_TIME_HEADER]
            .map(|name| response.headers().get(name)?.to_str().ok()?.parse().ok());
        let body = Limited::new(reqwest::Body::from(response), MAX_REPLY_BYTES);
        let body =
            (body.collect().await).map_err(|error| LinkError(format_error_chain(&*error)))?;
        Ok(LinkReply {
            frame: body.to_bytes(),
            peak_memory_bytes,
            queue_time: queue_micros.map(Duration::from_micros),
        })
    }
}
