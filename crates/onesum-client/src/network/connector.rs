//! Opens the connections of [`HttpTransport`](super::HttpTransport): TCP, a proxy's tunnel, and TLS.

use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use http::Uri;
use hyper_rustls::{HttpsConnector, MaybeHttpsStream};
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::client::legacy::connect::proxy::Tunnel;
use hyper_util::client::proxy::matcher::Matcher;
use hyper_util::rt::TokioIo;
use rustls::client::WebPkiServerVerifier;
use rustls::client::danger::ServerCertVerifier;
use rustls::crypto::{CryptoProvider, aws_lc_rs};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use rustls::{ClientConfig, RootCertStore};
use rustls_platform_verifier::Verifier;
use tower::{BoxError, Service, ServiceExt};

use super::buffered_socket::BufferedSocket;
use super::resolver::resolve_name;
use super::revocation::RevocationVerifier;

/// A socket takes more of a body only while it holds fewer unsent bytes than this.
///
/// By default it takes up to 4 MiB, which an upload would report as progress, and which the link
/// would still carry after a refusal. Bytes in flight do not count, so throughput is not limited.
/// `journal/send-queue.md` has the measurements.
#[cfg(any(target_os = "android", target_os = "linux"))]
const MAX_UNSENT_BYTES: u32 = 16 << 10;

/// Ends an abandoned connection whose peer acknowledges nothing, and so frees its body.
#[cfg(any(target_os = "android", target_os = "linux"))]
const UNACKNOWLEDGED_TIMEOUT: Duration = Duration::from_secs(30);
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(15);
const KEEPALIVE_PROBE_COUNT: u32 = 3;

pub(super) type Connector = HttpsConnector<RouteConnector>;

/// The certificate authorities that a connection trusts.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum Roots {
    Pem(String),
    Platform,
    PlatformAndPem(String),
    None,
}

/// Its connections refuse the certificates with the serial numbers `revoked`.
pub(super) fn build_connector(
    roots: &Roots,
    revoked: &[[u8; 20]],
    proxies: Matcher,
) -> Result<Connector, BoxError> {
    let tls_config = Arc::new(build_tls_config(roots, revoked)?);
    let route_connector = RouteConnector {
        proxies: Arc::new(proxies),
        tls_config: Arc::clone(&tls_config),
    };
    Ok(HttpsConnector::from((route_connector, tls_config)))
}

fn build_tls_config(roots: &Roots, revoked: &[[u8; 20]]) -> Result<ClientConfig, BoxError> {
    let provider = Arc::new(CryptoProvider {
        cipher_suites: onesum_tls::list_fastest_suites().to_vec(),
        ..aws_lc_rs::default_provider()
    });
    let builder = ClientConfig::builder_with_provider(Arc::clone(&provider))
        .with_safe_default_protocol_versions()?;
    let verifier: Option<Arc<dyn ServerCertVerifier>> = match roots {
        Roots::Pem(pem) => Some(
            WebPkiServerVerifier::builder_with_provider(parse_roots(pem)?.into(), provider)
                .build()?,
        ),
        #[cfg(not(target_os = "android"))]
        Roots::PlatformAndPem(pem) => {
            let roots = CertificateDer::pem_slice_iter(pem.as_bytes());
            let roots = roots.collect::<Result<Vec<_>, _>>()?;
            Some(Arc::new(Verifier::new_with_extra_roots(roots, provider)?))
        }
        // Android's verifier takes further roots only from the app's network security configuration.
        #[cfg(target_os = "android")]
        Roots::PlatformAndPem(_) => Some(Arc::new(Verifier::new(provider)?)),
        Roots::Platform => Some(Arc::new(Verifier::new(provider)?)),
        Roots::None => None,
    };
    let builder = match verifier {
        Some(inner) => {
            let verifier = RevocationVerifier {
                inner,
                revoked: revoked.to_vec(),
            };
            (builder.dangerous()).with_custom_certificate_verifier(Arc::new(verifier))
        }
        None => builder.with_root_certificates(RootCertStore::empty()),
    };
    let mut config = builder.with_no_client_auth();
    config.alpn_protocols = vec![b"http/1.1".to_vec()];
    Ok(config)
}

fn parse_roots(pem: &str) -> Result<RootCertStore, BoxError> {
    let mut roots = RootCertStore::empty();
    for certificate in CertificateDer::pem_slice_iter(pem.as_bytes()) {
        roots.add(certificate?)?;
    }
    if roots.is_empty() {
        return Err("tls_authority holds no PEM certificate".into());
    }
    Ok(roots)
}

/// Connects to a destination directly, or through the `CONNECT` tunnel of its proxy.
#[derive(Clone, Debug)]
pub(super) struct RouteConnector {
    proxies: Arc<Matcher>,
    /// For an `https` proxy.
    tls_config: Arc<ClientConfig>,
}

impl Service<Uri> for RouteConnector {
    type Response = MaybeHttpsStream<TokioIo<BufferedSocket>>;
    type Error = BoxError;
    type Future = BoxFuture<'static, Result<Self::Response, BoxError>>;

    fn poll_ready(&mut self, _: &mut Context<'_>) -> Poll<Result<(), BoxError>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, destination: Uri) -> Self::Future {
        let Some(proxy) = self.proxies.intercept(&destination) else {
            return async { Ok(MaybeHttpsStream::Http(open_socket(destination).await?)) }.boxed();
        };
        let proxy_connector =
            HttpsConnector::from((tower::service_fn(open_socket), Arc::clone(&self.tls_config)));
        let mut tunnel = Tunnel::new(proxy.uri().clone(), proxy_connector);
        if let Some(credentials) = proxy.basic_auth() {
            tunnel = tunnel.with_auth(credentials.clone());
        }
        async { Ok(tunnel.oneshot(destination).await?) }.boxed()
    }
}

async fn open_socket(address: Uri) -> Result<TokioIo<BufferedSocket>, BoxError> {
    let mut connector = HttpConnector::new_with_resolver(tower::service_fn(resolve_name));
    connector.enforce_http(false);
    connector.set_nodelay(true);
    connector.set_keepalive(Some(KEEPALIVE_INTERVAL));
    connector.set_keepalive_interval(Some(KEEPALIVE_INTERVAL));
    connector.set_keepalive_retries(Some(KEEPALIVE_PROBE_COUNT));
    let stream = connector.oneshot(address).await?;
    #[cfg(any(target_os = "android", target_os = "linux"))]
    {
        // An upload works without these options, which some sandboxes refuse.
        let socket = socket2::SockRef::from(stream.inner());
        let _ = socket.set_tcp_notsent_lowat(MAX_UNSENT_BYTES);
        let _ = socket.set_tcp_user_timeout(Some(UNACKNOWLEDGED_TIMEOUT));
    }
    Ok(TokioIo::new(BufferedSocket::new(stream.into_inner())))
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
    use tokio::net::TcpListener;

    use super::*;

    #[tokio::test]
    async fn a_proxy_gets_its_credentials_and_carries_the_connection() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let proxy_url = format!("http://user:secret@{}", listener.local_addr().unwrap());
        let proxies = Matcher::builder().all(proxy_url).build_strict().unwrap();
        let connecting = build_connector(&Roots::None, &[], proxies)
            .unwrap()
            .oneshot(Uri::from_static("http://aggregator.invalid:7400/v1/status"));
        let proxying = async {
            let mut stream = BufReader::new(listener.accept().await.unwrap().0);
            let mut head = String::new();
            while !head.ends_with("\r\n\r\n") {
                assert_ne!(stream.read_line(&mut head).await.unwrap(), 0);
            }
            stream.write_all(b"HTTP/1.1 200 OK\r\n\r\n").await.unwrap();
            (head, stream)
        };
        let (connection, (head, mut stream)) = tokio::join!(connecting, proxying);
        assert!(
            head.starts_with("CONNECT aggregator.invalid:7400 "),
            "{head}"
        );
        assert!(
            head.contains("Proxy-Authorization: Basic dXNlcjpzZWNyZXQ="),
            "{head}"
        );

        TokioIo::new(connection.unwrap()).write_u8(7).await.unwrap();
        assert_eq!(stream.read_u8().await.unwrap(), 7);
    }
}
