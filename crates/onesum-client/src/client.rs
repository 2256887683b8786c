//! The asynchronous client. `submit.rs`, `fetch.rs` and `trainer.rs` hold its operations.

use std::sync::Arc;

use onesum_protocol::Trust;
use url::Url;

use crate::{Aggregators, ClientError, ClientOptions, HttpTransport, Transport};

/// A client of one task, for any number of devices. It needs a tokio runtime and a version 2
/// trust file.
///
/// Clones share connections. CPU-heavy and disk work runs on tokio's blocking threads. Dropping an
/// operation's future cancels it, with the same effect as a crash: it is safe to run again.
#[derive(Clone)]
pub struct Client {
    pub(crate) trust: Arc<Trust>,
    pub(crate) aggregators: Aggregators,
}

impl Client {
    /// Creates a client with the default options. Sends nothing.
    pub fn new(trust: impl Into<Arc<Trust>>, urls: Vec<Url>) -> Result<Self, ClientError> {
        Self::with_options(trust, urls, ClientOptions::default())
    }

    /// Creates a client over an [`HttpTransport`]. Sends nothing.
    pub fn with_options(
        trust: impl Into<Arc<Trust>>,
        urls: Vec<Url>,
        options: ClientOptions,
    ) -> Result<Self, ClientError> {
        let trust = trust.into();
        let transport = HttpTransport::new(trust.tls_authority.as_deref(), &urls)?;
        Self::with_transport(trust, urls, Arc::new(transport), options)
    }

    /// Creates a client over `transport`. It is cheap and does no I/O.
    pub fn with_transport(
        trust: impl Into<Arc<Trust>>,
        urls: Vec<Url>,
        transport: Arc<dyn Transport>,
        options: ClientOptions,
    ) -> Result<Self, ClientError> {
        let trust = trust.into();
        let aggregators =
            Aggregators::new(urls, transport, options)?.with_base_path(&trust.build_base_path()?);
        Ok(Self { trust, aggregators })
    }

    /// The trust file that every reply is checked against.
    pub fn trust(&self) -> &Trust {
        &self.trust
    }

    /// The aggregators.
    pub fn aggregators(&self) -> &Aggregators {
        &self.aggregators
    }
}
