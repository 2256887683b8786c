//! The HTTP client for links between nodes.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rustls::ClientConfig;

use crate::connection::HEADER_TIMEOUT;
use crate::resolver::ReqwestResolver;
use crate::{ClientTls, RevokedCertificates, TransportError, tls};

/// Bounds the TCP and TLS handshakes together.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
const TCP_KEEPALIVE_INTERVAL: Duration = Duration::from_secs(5);

/// Builds a client that uses no proxy, follows no redirect and never resends a request.
///
/// It trusts only the authority in `tls`; without `tls` it can reach only `http://` URLs. It has
/// no overall timeout, so every request must set its own.
pub fn build_client(tls: Option<&ClientTls>) -> Result<reqwest::Client, TransportError> {
    Ok(NodeClient::new(tls)?.get_client())
}

/// A [`build_client`] that drops its pooled connections after each revocation, since one may lead to the
/// holder of the revoked certificate. Clones share the pool.
#[derive(Clone, Debug)]
pub struct NodeClient {
    tls_config: ClientConfig,
    revoked: RevokedCertificates,
    /// With the count of revocations at its creation.
    current: Arc<Mutex<(reqwest::Client, usize)>>,
}

impl NodeClient {
    /// Reads the files of `tls`, and connects lazily.
    pub fn new(tls: Option<&ClientTls>) -> Result<Self, TransportError> {
        let (tls_config, revoked) = match tls {
            Some(tls) => (tls.load()?, tls.revoked.clone()),
            None => (
                tls::build_config_without_roots(),
                RevokedCertificates::default(),
            ),
        };
        let current = (
            create_pool(tls_config.clone())?,
            revoked.count_serial_numbers(),
        );
        Ok(Self {
            tls_config,
            revoked,
            current: Arc::new(current.into()),
        })
    }

    /// Returns the client for one request.
    pub fn get_client(&self) -> reqwest::Client {
        let (mut current, count) = (self.current.lock(), self.revoked.count_serial_numbers());
        if current.1 != count
            && let Ok(client) = create_pool(self.tls_config.clone())
        {
            *current = (client, count);
        }
        current.0.clone()
    }
}

/// Whether a request failed because the client refused the server's certificate.
pub fn is_certificate_error(error: &reqwest::Error) -> bool {
    let mut cause: Option<&(dyn std::error::Error + 'static)> = Some(error);
    while let Some(error) = cause {
        // `io::Error::source` skips the error that it wraps.
        cause = match error.downcast_ref::<std::io::Error>() {
            Some(error) => error.get_ref().map(|inner| inner as _),
            None => error.source(),
        };
        if let Some(rustls::Error::InvalidCertificate(_)) = error.downcast_ref() {
            return true;
        }
    }
    false
}

fn create_pool(tls_config: ClientConfig) -> Result<reqwest::Client, TransportError> {
    reqwest::Client::builder()
        .tls_backend_preconfigured(tls_config)
        .no_proxy()
        .dns_resolver(ReqwestResolver)
        .redirect(reqwest::redirect::Policy::none())
        .retry(reqwest::retry::never())
        .connect_timeout(CONNECT_TIMEOUT)
        .tcp_keepalive(TCP_KEEPALIVE_INTERVAL)
        .tcp_keepalive_interval(TCP_KEEPALIVE_INTERVAL)
        // The client closes an idle connection first, so that no request races the server's close.
        .pool_idle_timeout(HEADER_TIMEOUT / 2)
        .build()
        .map_err(TransportError::Client)
}
