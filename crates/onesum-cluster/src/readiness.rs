//! Asks a node whether it is ready.

use std::time::Duration;

use onesum_protocol::{Trust, api};
use onesum_transport::{TransportError, format_error_chain};
use tokio::net::{TcpStream, ToSocketAddrs};
use tokio::time::timeout;

use crate::{Node, Role};

const PROBE_TIMEOUT: Duration = Duration::from_secs(2);

pub(crate) struct Prober {
    client: reqwest::Client,
    /// Contains the URL key, so it must stay out of error messages.
    current_round_path: String,
}

impl Prober {
    /// Builds a prober that verifies aggregators' certificates as a device does.
    pub fn new(trust: &Trust, base_path: &str, uses_tls: bool) -> Result<Self, TransportError> {
        let build_client = || {
            // Pooled connections would tie the prober to the runtime that opened them.
            let builder = reqwest::Client::builder()
                .no_proxy()
                .timeout(PROBE_TIMEOUT)
                .pool_max_idle_per_host(0);
            match &trust.tls_authority {
                Some(pem) => {
                    builder.tls_certs_only([reqwest::Certificate::from_pem(pem.as_bytes())?])
                }
                None if uses_tls => builder,
                None => builder.tls_certs_only([]),
            }
            .build()
        };
        Ok(Self {
            client: build_client().map_err(TransportError::Client)?,
            current_round_path: [base_path, api::CURRENT_ROUND_PATH].concat(),
        })
    }

    /// Succeeds if an aggregator offers an open round, or another node accepts connections.
    /// The error says why it does not.
    pub async fn probe_node(&self, node: &Node) -> Result<(), String> {
        for &address in &node.listen {
            if !is_listening(address).await {
                return Err(format!("it is not listening on {address}"));
            }
        }
        if node.role != Role::Aggregator {
            return Ok(());
        }
        self.probe_aggregator(node).await
    }

    /// Succeeds if the aggregator `node`, which may be on another host, offers an open round of the first task,
    /// or would if that task were not retired.
    pub async fn probe_aggregator(&self, node: &Node) -> Result<(), String> {
        let url = node
            .url
            .join(&self.current_round_path)
            .map_err(|error| error.to_string())?;
        let response = self
            .client
            .get(url)
            .send()
            .await
            .map_err(|error| format_error_chain(&error.without_url()))?;
        let status = response.status();
        if status.is_success() {
            return Ok(());
        }
        let problem = response.json::<api::Problem>().await;
        match problem.map_err(|_| format!("HTTP status {status}"))? {
            problem if problem.code == api::ErrorCode::TaskRetired => Ok(()),
            problem => Err(problem.detail),
        }
    }

    /// Returns the status of the aggregator `node`, if it answers.
    pub async fn fetch_status(&self, node: &Node) -> Option<api::Status> {
        let request = self.client.get(node.url.join(api::STATUS_PATH).ok()?);
        request.send().await.ok()?.json().await.ok()
    }
}

/// On Linux, a connection to the unspecified address reaches this host.
pub(crate) async fn is_listening(address: impl ToSocketAddrs) -> bool {
    let connection = timeout(PROBE_TIMEOUT, TcpStream::connect(address)).await;
    matches!(connection, Ok(Ok(_)))
}
