//! The seam below the retry logic: one HTTP exchange.

use std::error::Error;
use std::sync::Arc;
use std::time::Duration;
use std::{io, iter};

use async_trait::async_trait;
use bytes::Bytes;
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt, TryStreamExt};
use http::header::{ACCEPT_ENCODING, CONTENT_LENGTH, EXPECT, USER_AGENT};
use http::uri::Scheme;
use http::{HeaderValue, Method, Request, Response, StatusCode};
use http_body_util::combinators::UnsyncBoxBody;
use http_body_util::{BodyExt, StreamBody};
use hyper::body::Frame;
use hyper_util::client::legacy::Client;
use hyper_util::client::proxy::matcher::Matcher;
use hyper_util::rt::{TokioExecutor, TokioTimer};
use onesum_protocol::Policy;
use onesum_protocol::api::OFFSET_HEADER;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::timeout;
use url::{Host, Url};

use super::connector::{Connector, Roots, build_connector};
use crate::{ClientError, RequestError};

/// hyper takes the next chunk of a body only while it holds fewer bytes than this. It also bounds a
/// reply's headers, and each read of its body.
const MAX_BUFFER_BYTES: usize = 32 << 10;

/// The wait for `100 Continue`, after which a body is sent anyway. A proxy may not forward it.
const CONTINUE_TIMEOUT: Duration = Duration::from_secs(1);

/// An unused connection is closed after one to two times this. It outlasts a short `Retry-After`, but the devices
/// that wait longer would fill the aggregators' connection limits.
const IDLE_TIMEOUT: Duration = Duration::from_secs(8);

type RequestBody = UnsyncBoxBody<Bytes, io::Error>;

/// A request or reply body. The chunks of an upload share the body's memory.
pub type BodyStream = BoxStream<'static, io::Result<Bytes>>;

/// Sends one request, without retries or timeouts. Dropping the future abandons the request.
///
/// A decorator around [`HttpTransport`] can throttle, stall, cut or record a client's traffic.
#[async_trait]
pub trait Transport: Send + Sync + 'static {
    /// Returns once the reply's headers have arrived. The URI is absolute, and a request with a
    /// body has a `Content-Length`. Taking a chunk from that body counts as the upload's progress.
    async fn send(
        &self,
        request: Request<Option<BodyStream>>,
    ) -> Result<Response<BodyStream>, RequestError>;

    /// Gets each verified policy that the client adopts, whose TLS authorities and revocations then apply.
    fn apply_policy(&self, _policy: &Policy) {}
}

/// HTTP/1.1 with rustls. Clones share one connection pool.
///
/// A body waits for `100 Continue`, so a refused upload sends only its headers. That refusal costs the
/// connection, so an upload's last byte alone is sent at once, as is the body of a `POST`.
#[derive(Clone, Debug)]
pub struct HttpTransport(Arc<Mutex<ConnectionPool>>);

#[derive(Debug)]
struct ConnectionPool {
    client: Client<Connector, RequestBody>,
    settings: PoolSettings,
}

#[derive(Clone, Debug, PartialEq, Eq)]
struct PoolSettings {
    roots: Roots,
    revoked: Vec<[u8; 20]>,
    uses_proxies: bool,
}

impl HttpTransport {
    /// Trusts only the PEM `tls_authority` if there is one, and otherwise the platform's roots.
    /// Uses the environment's proxy settings, unless all `urls` are loopback addresses.
    pub fn new(tls_authority: Option<&str>, urls: &[Url]) -> Result<Self, ClientError> {
        Self::with_roots(tls_authority.map(|pem| Roots::Pem(pem.into())), urls)
    }

    /// Like [`Self::new`], but trusts the platform's roots too, since a CDN has a public certificate.
    pub(crate) fn for_downloads(
        tls_authority: Option<&str>,
        urls: &[Url],
    ) -> Result<Self, ClientError> {
        Self::with_roots(
            tls_authority.map(|pem| Roots::PlatformAndPem(pem.into())),
            urls,
        )
    }

    /// Replaces the private authorities, if there are any, and refuses the serial numbers `revoked` from them.
    /// After a change, no later request uses a connection or a TLS session from before.
    pub fn update_trusted_certificates(&self, tls_authority: Option<&str>, revoked: &[[u8; 20]]) {
        let mut pool = self.0.lock();
        let mut settings = pool.settings.clone();
        let (Roots::Pem(pem) | Roots::PlatformAndPem(pem)) = &mut settings.roots else {
            return;
        };
        if let Some(rotated) = tls_authority {
            rotated.clone_into(pem);
        }
        revoked.clone_into(&mut settings.revoked);
        // With unusable authorities, the device could not fetch the policy that corrects them.
        if settings != pool.settings
            && let Ok(next) = ConnectionPool::new(settings)
        {
            *pool = next;
        }
    }

    fn with_roots(roots: Option<Roots>, urls: &[Url]) -> Result<Self, ClientError> {
        let roots = match roots {
            Some(roots) => roots,
            // Loading the platform's roots is slow, and fails on a host that has none.
            None if urls.iter().all(|url| url.scheme() == "http") => Roots::None,
            None => Roots::Platform,
        };
        let settings = PoolSettings {
            roots,
            revoked: Vec::new(),
            uses_proxies: !urls.iter().all(is_loopback),
        };
        Ok(Self(Arc::new(ConnectionPool::new(settings)?.into())))
    }
}

impl ConnectionPool {
    fn new(settings: PoolSettings) -> Result<Self, ClientError> {
        let proxies = match settings.uses_proxies {
            false => Matcher::builder().build_lossy(),
            true => Matcher::from_env(),
        };
        let connector = build_connector(&settings.roots, &settings.revoked, proxies)
            .map_err(|error| ClientError::HttpSetup(describe_root_cause(&*error)))?;
        let client = Client::builder(TokioExecutor::new())
            .pool_timer(TokioTimer::new())
            .pool_idle_timeout(IDLE_TIMEOUT)
            .http1_max_buf_size(MAX_BUFFER_BYTES)
            .build(connector);
        Ok(Self { client, settings })
    }
}

#[async_trait]
impl Transport for HttpTransport {
    async fn send(
        &self,
        mut request: Request<Option<BodyStream>>,
    ) -> Result<Response<BodyStream>, RequestError> {
        let is_last_byte = request.headers().contains_key(OFFSET_HEADER)
            && (request.headers().get(CONTENT_LENGTH)).is_some_and(|length| length == "1");
        if request.method() != Method::POST && !is_last_byte {
            defer_body(&mut request);
        }
        let mut request = request.map(|body| match body {
            Some(chunks) => StreamBody::new(chunks.map_ok(Frame::data)).boxed_unsync(),
            None => RequestBody::default(),
        });
        let agent = HeaderValue::from_static(concat!("onesum/", env!("CARGO_PKG_VERSION")));
        request.headers_mut().entry(USER_AGENT).or_insert(agent);
        // Without this header, a proxy may apply any content coding.
        (request.headers_mut().entry(ACCEPT_ENCODING))
            .or_insert(HeaderValue::from_static("identity"));
        let is_plaintext = request.uri().scheme() == Some(&Scheme::HTTP);
        // Another task returns the last reply's connection to the pool. A request that precedes it opens a second one.
        tokio::task::yield_now().await;
        let responding = self.0.lock().client.request(request);
        let response = (responding.await).map_err(|error| classify_error(&error, is_plaintext))?;
        Ok(response.map(|body| body.into_data_stream().map_err(io::Error::other).boxed()))
    }

    fn apply_policy(&self, policy: &Policy) {
        self.update_trusted_certificates(
            policy.tls_authority.as_deref(),
            &policy.revoked_certificates,
        );
    }
}

/// Makes the body of `request` wait until the server asks for it.
fn defer_body(request: &mut Request<Option<BodyStream>>) {
    let Some(body) = request.body_mut().take() else {
        return;
    };
    let continued = Arc::new(Notify::new());
    let notifier = Arc::clone(&continued);
    hyper::ext::on_informational(request, move |response| {
        if response.status() == StatusCode::CONTINUE {
            notifier.notify_one();
        }
    });
    (request.headers_mut()).insert(EXPECT, HeaderValue::from_static("100-continue"));
    let wait_for_continue = async move {
        let _ = timeout(CONTINUE_TIMEOUT, continued.notified()).await;
        body
    };
    *request.body_mut() = Some(wait_for_continue.flatten_stream().boxed());
}

/// The outer errors of an HTTP stack only repeat that the request failed.
pub(super) fn describe_root_cause(error: &(dyn Error + 'static)) -> String {
    list_causes(error).last().unwrap_or(error).to_string()
}

fn classify_error(error: &(dyn Error + 'static), is_plaintext: bool) -> RequestError {
    let description = describe_root_cause(error);
    let is_malformed_http = find_cause(error).is_some_and(hyper::Error::is_parse);
    match find_cause(error) {
        Some(rustls::Error::InvalidCertificate(_)) => {
            RequestError::UntrustedCertificate(description)
        }
        Some(rustls::Error::InvalidMessage(_)) => RequestError::Connection(format!(
            "the reply is not TLS ({description}); try an http:// URL"
        )),
        _ if is_malformed_http && is_plaintext => RequestError::Connection(format!(
            "the reply is not HTTP ({description}); try an https:// URL"
        )),
        _ => RequestError::Connection(description),
    }
}

fn find_cause<'a, T: Error + 'static>(error: &'a (dyn Error + 'static)) -> Option<&'a T> {
    list_causes(error).find_map(|cause| cause.downcast_ref())
}

/// `io::Error::source` skips the error that it wraps, so this steps into it.
fn list_causes<'a>(
    error: &'a (dyn Error + 'static),
) -> impl Iterator<Item = &'a (dyn Error + 'static)> {
    iter::successors(Some(error), |&error| {
        match error.downcast_ref::<io::Error>() {
            Some(error) => error.get_ref().map(|inner| inner as _),
            None => error.source(),
        }
    })
}

fn is_loopback(url: &Url) -> bool {
    match url.host() {
        Some(Host::Domain(name)) => name == "localhost",
        Some(Host::Ipv4(address)) => address.is_loopback(),
        Some(Host::Ipv6(address)) => address.is_loopback(),
        None => false,
    }
}
