//! Errors from setting up a server, a client or a certificate.

use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;

/// A server, client or certificate could not be set up. Each message includes its cause.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
#[allow(missing_docs, reason = "each message documents its variant")]
pub enum TransportError {
    #[error("cannot listen on {address}: {cause}; free the port or change `listen`")]
    Bind {
        address: SocketAddr,
        cause: io::Error,
    },
    #[error("max_connections is 0; set it to at least 1")]
    ZeroConnections,
    #[error("cannot read PEM file {path}: {cause}")]
    Pem {
        path: PathBuf,
        cause: rustls::pki_types::pem::Error,
    },
    #[error("cannot use {path} for TLS: {cause}")]
    Tls { path: PathBuf, cause: rustls::Error },
    #[error("cannot build the HTTP client: {0}")]
    Client(reqwest::Error),
    #[error("cannot issue a certificate: {0}")]
    Certificate(rcgen::Error),
    #[error("the text has no valid PEM certificate")]
    InvalidCertificate,
    #[error("{0:?} is neither a network such as 10.0.0.0/16 nor a DNS name")]
    InvalidNetwork(String),
    #[error("the address {0} is in none of the token's networks")]
    NameNotPermitted(String),
    #[error("the server's threads failed: {0}")]
    Runtime(std::io::Error),
}

impl From<rcgen::Error> for TransportError {
    fn from(cause: rcgen::Error) -> Self {
        Self::Certificate(cause)
    }
}
