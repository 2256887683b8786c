//! The HTTP client for links between nodes.

use std::time::Duration;

use crate::connection::HEADER_TIMEOUT;
use crate::resolver::ReqwestResolver;
use crate::{ClientTls, TransportError, tls};

/// Bounds the TCP and TLS handshakes together.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
const TCP_KEEPALIVE_INTERVAL: Duration = Duration::from_secs(5);

/// Builds a client that uses no proxy, follows no redirect and never resends a request.
///
/// It trusts only the authority in `tls`; without `tls` it can reach only `http://` URLs. It has
/// no overall timeout, so every request must set its own.
pub fn build_client(tls: Option<&ClientTls>) -> Result<reqwest::Client, TransportError> {
    let tls_config = match tls {
        Some(tls) => tls.load()?,
        None => tls::build_config_without_roots(),
    };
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
