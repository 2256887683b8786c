//! The gRPC connections to one etcd member.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::stream;
use http::uri::PathAndQuery;
use hyper_rustls::HttpsConnector;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::client::legacy::connect::dns::Name;
use hyper_util::rt::TokioIo;
use onesum_transport::{RevokedCertificates, format_error_chain, read_body, resolve_name};
use parking_lot::Mutex;
use tokio::net::TcpStream;
use tokio::time::{Instant, timeout};
use tonic::client::Grpc;
use tonic::metadata::MetadataValue;
use tonic::transport::{Channel, Endpoint};
use tonic::{Response, Status, Streaming};
use tonic_prost::ProstCodec;
use tower::ServiceExt;
use url::Url;

use super::PAGE_RECORD_COUNT;
use super::messages::{RangeRequest, Request, ResponseHeader};
use super::probe_timeout::ProbeTimeout;
use super::round_trip::MinRoundTrip;
use super::traffic::{CountedStream, Traffic};
use crate::{LedgerError, MAX_TRANSACTION_SIZE};

const TCP_KEEPALIVE_INTERVAL: Duration = Duration::from_secs(5);
/// A page of the largest records, with room for their encoding.
const MAX_RESPONSE_SIZE: usize = (PAGE_RECORD_COUNT + 1) * MAX_TRANSACTION_SIZE;
/// etcd 3.4 has about 120 kB of them.
const MAX_METRICS_SIZE: usize = 4 << 20;

pub struct Member {
    pub url: Url,
    pub min_round_trip: MinRoundTrip,
    endpoint: Endpoint,
    /// Present if and only if the URL's scheme is `https`.
    tls: Option<Arc<rustls::ClientConfig>>,
    revoked: RevokedCertificates,
    request_channel: LazyChannel,
    /// Behind a large request or a watch's backlog, a probe would measure that transfer, not the member.
    probe_channel: LazyChannel,
    /// Shared by the members of a cluster.
    probe_timeout: Arc<ProbeTimeout>,
    /// Shared likewise.
    stream_traffic: StreamTraffic,
}

/// With the count of revocations at its creation.
type LazyChannel = Mutex<Option<((Channel, Arc<Traffic>), usize)>>;

/// The traffic of the connection on which a stream was last opened.
pub type StreamTraffic = Arc<Mutex<Arc<Traffic>>>;

impl Member {
    /// Checks `url`. The first request connects.
    pub fn new(
        url: &Url,
        tls: Option<&Arc<rustls::ClientConfig>>,
        revoked: RevokedCertificates,
        probe_timeout: Arc<ProbeTimeout>,
        stream_traffic: StreamTraffic,
    ) -> Result<Self, LedgerError> {
        let reject =
            |reason: &str| LedgerError::Configuration(format!("etcd endpoint {url} {reason}"));
        let tls = match url.scheme() {
            "http" => None,
            "https" => Some(
                tls.ok_or_else(|| reject("needs a client certificate"))?
                    .clone(),
            ),
            _ => return Err(reject("must begin with http:// or https://")),
        };
        let endpoint = Endpoint::from_shared(url.to_string()).map_err(|_| reject("is invalid"))?;
        Ok(Self {
            url: url.clone(),
            min_round_trip: MinRoundTrip::default(),
            endpoint,
            tls,
            revoked,
            request_channel: Mutex::default(),
            probe_channel: Mutex::default(),
            probe_timeout,
            stream_traffic,
        })
    }

    /// Sends `request` once, without a timeout.
    pub async fn send_request<R: Request>(&self, request: R) -> Result<R::Response, Status> {
        let (channel, traffic) = self.get_channel(&self.request_channel);
        let size = request.encoded_len() as u64;
        (traffic.track_request(size, self.send_on_channel(channel, request))).await
    }

    /// Like [`Self::send_request`], on the connection that carries no large message.
    pub async fn send_probe<R: Request>(&self, request: R) -> Result<R::Response, Status> {
        let (channel, _) = self.get_channel(&self.probe_channel);
        self.send_on_channel(channel, request).await
    }

    /// Returns the member's Prometheus metrics, which etcd serves on its client port.
    pub async fn fetch_metrics(&self) -> Option<Bytes> {
        let (channel, _) = self.get_channel(&self.request_channel);
        let request = http::Request::get("/metrics").body(tonic::body::Body::empty());
        let body = channel.oneshot(request.ok()?).await.ok()?.into_body();
        (read_body(axum::body::Body::new(body), MAX_METRICS_SIZE).await).ok()
    }

    /// Sends `request` as the only message of a stream, which stays open until the result is dropped.
    pub async fn open_stream<R: Request>(
        &self,
        request: R,
    ) -> Result<Streaming<R::Response>, Status> {
        let requests = require_leader(stream::iter([request]));
        let method = PathAndQuery::from_static(R::METHOD);
        let (channel, traffic) = self.get_channel(&self.request_channel);
        *self.stream_traffic.lock() = traffic;
        let call = async {
            // A watch that is behind gets up to 1,000 commits in one response.
            let mut client = self.connect_client(channel, usize::MAX).await?;
            (client.streaming(requests, method, ProstCodec::default())).await
        };
        self.unwrap_response(call.await)
    }

    /// Makes a small linearizable read, which succeeds only if this member can reach a quorum.
    pub async fn probe_quorum(&self, key: &str) -> Result<ResponseHeader, Status> {
        let start_time = Instant::now();
        let (channel, _) = self.get_channel(&self.probe_channel);
        let read = self.send_on_channel(channel, RangeRequest::for_key(key));
        let Ok(response) = timeout(self.probe_timeout.get_timeout(), read).await else {
            self.probe_channel.lock().take();
            self.reset_connection();
            return Err(self.describe_failure(tonic::Code::Unavailable, "no response"));
        };
        let header = response?.header;
        self.probe_timeout.record_latency(start_time.elapsed());
        self.min_round_trip.record_latency(start_time.elapsed());
        Ok(header)
    }

    /// Makes later requests use a new connection. After a partition, that recovers sooner than TCP's
    /// retransmission backoff. Pending requests and streams keep theirs.
    pub fn reset_connection(&self) {
        self.request_channel.lock().take();
    }

    async fn send_on_channel<R: Request>(
        &self,
        channel: Channel,
        request: R,
    ) -> Result<R::Response, Status> {
        let (request, method) = (
            require_leader(request),
            PathAndQuery::from_static(R::METHOD),
        );
        let call = async {
            let mut client = self.connect_client(channel, MAX_RESPONSE_SIZE).await?;
            client.unary(request, method, ProstCodec::default()).await
        };
        self.unwrap_response(call.await)
    }

    async fn connect_client(
        &self,
        channel: Channel,
        max_response_size: usize,
    ) -> Result<Grpc<Channel>, Status> {
        let mut client = Grpc::new(channel).max_decoding_message_size(max_response_size);
        (client.ready().await).map_err(|error| Status::from_error(error.into()))?;
        Ok(client)
    }

    fn unwrap_response<T>(&self, response: Result<Response<T>, Status>) -> Result<T, Status> {
        response.map(Response::into_inner).map_err(|status| {
            let cause = std::error::Error::source(&status).map(format_error_chain);
            self.describe_failure(status.code(), cause.as_deref().unwrap_or(status.message()))
        })
    }

    fn describe_failure(&self, code: tonic::Code, message: &str) -> Status {
        Status::new(code, format!("{}: {message}", self.url))
    }

    fn get_channel(&self, channel: &LazyChannel) -> (Channel, Arc<Traffic>) {
        let (mut channel, count) = (channel.lock(), self.revoked.count_serial_numbers());
        // The member's own certificate may be among those revoked since.
        channel.take_if(|(_, old_count)| *old_count != count);
        let create_channel = || {
            let traffic = Arc::default();
            ((self.create_channel(Arc::clone(&traffic)), traffic), count)
        };
        channel.get_or_insert_with(create_channel).0.clone()
    }

    fn create_channel(&self, traffic: Arc<Traffic>) -> Channel {
        let mut tcp = HttpConnector::new_with_resolver(tower::service_fn(|name: Name| {
            resolve_name(name.as_str().to_owned())
        }));
        tcp.enforce_http(false);
        tcp.set_nodelay(true);
        tcp.set_keepalive(Some(TCP_KEEPALIVE_INTERVAL));
        tcp.set_keepalive_interval(Some(TCP_KEEPALIVE_INTERVAL));
        let tcp = tcp.map_response(move |stream: TokioIo<TcpStream>| {
            let stream = stream.into_inner();
            TokioIo::new(CountedStream { stream, traffic })
        });
        // This bounds the TCP and TLS handshakes together.
        let endpoint = (self.endpoint.clone()).connect_timeout(self.probe_timeout.get_timeout());
        match self.tls.clone() {
            Some(tls) => endpoint.connect_with_connector_lazy(HttpsConnector::from((tcp, tls))),
            None => endpoint.connect_with_connector_lazy(tcp),
        }
    }
}

/// Without this, a member that has no leader holds a request until its own timeout, and a watch forever.
fn require_leader<T>(message: T) -> tonic::Request<T> {
    let mut request = tonic::Request::new(message);
    (request.metadata_mut()).insert("hasleader", MetadataValue::from_static("true"));
    request
}
