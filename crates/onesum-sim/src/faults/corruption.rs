//! Corrupts one enclave replica's batch votes, forwarded seeds and released sums, in a TLS proxy for
//! each aggregator.
//!
//! A proxy holds the launcher's and the aggregator's TLS keys, so neither can tell it from the
//! other. All other calls pass unchanged.

use std::net::Ipv4Addr;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::{fs, io};

use axum::Router;
use axum::extract::State;
use axum::response::{AppendHeaders, IntoResponse};
use axum::routing::post;
use bytes::Bytes;
use http::StatusCode;
use onesum_aggregator::AggregatorConfig;
use onesum_client::HttpTransport;
use onesum_cluster::{Role, read_toml};
use onesum_enclave::message::{CALL_PATH, PEAK_MEMORY_HEADER, Reply};
use onesum_launcher::LauncherConfig;
use onesum_protocol::{BatchReply, Document, UploadRejection};
use onesum_quorum::{HttpLink, ReplicaLink};
use onesum_transport::{NodeClient, Server, ServerConfig, ServerTls};
use rand::RngExt;
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;

use super::recovery::fetch_text;
use crate::SimulationError;
use crate::observer::resolve_tls;
use crate::phone::Fleet;
use crate::report::CorruptionReport;
use crate::seed::derive_rng;
use crate::target::{ClusterHandle, format_replica_name};

type ProxyError = Box<dyn std::error::Error + Send + Sync>;

/// The proxies in front of one replica. Dropping it closes them.
pub(crate) struct ReplyCorruptor {
    replica_index: usize,
    corrupted_count: Arc<AtomicU64>,
    proxies: JoinSet<()>,
}

struct Proxy {
    link: HttpLink,
    corrupted_count: Arc<AtomicU64>,
}

impl ReplyCorruptor {
    /// Starts the proxies, and points the config files of the aggregators, which have not started, at them.
    pub async fn start(
        cluster: &ClusterHandle,
        replica_index: usize,
    ) -> Result<Self, SimulationError> {
        let (launcher_path, aggregator_paths): (_, Vec<_>) = cluster.use_cluster(|cluster| {
            let aggregators =
                (cluster.get_nodes().iter()).filter(|node| node.role == Role::Aggregator);
            let paths = aggregators.map(|node| cluster.get_config_path(&node.name));
            (
                cluster.get_config_path(&format_replica_name(replica_index)),
                paths.collect(),
            )
        });
        let resolve_path = |path| launcher_path.with_file_name(path);
        let tls = (read_toml::<LauncherConfig>(&launcher_path)?.server.tls).map(|tls| ServerTls {
            certificate: resolve_path(tls.certificate),
            private_key: resolve_path(tls.private_key),
            client_authority: tls.client_authority.map(resolve_path),
        });
        let server_config = ServerConfig::new((Ipv4Addr::LOCALHOST, 0).into(), tls);
        let mut corruptor = Self {
            replica_index,
            corrupted_count: Arc::default(),
            proxies: JoinSet::new(),
        };
        for path in aggregator_paths {
            (corruptor.add_proxy(&server_config, &path).await)
                .map_err(|error| SimulationError::Proxy(io::Error::other(error)))?;
        }
        Ok(corruptor)
    }

    /// Compares the proxies' count with the metrics of the aggregators that answer.
    pub async fn build_report(&self, fleet: &Fleet) -> Result<CorruptionReport, SimulationError> {
        let transport = HttpTransport::new(fleet.trust.tls_authority.as_deref(), &fleet.urls)?;
        let replica_index = self.replica_index;
        let prefix =
            format!("onesum_faulty_validation_replies_total{{replica=\"{replica_index}\"}} ");
        let mut detected_count = 0;
        for url in fleet.urls.iter() {
            let metrics = fetch_text(&transport, url, "/metrics")
                .await
                .unwrap_or_default();
            let parse_count = |line: &str| line.strip_prefix(&prefix)?.parse::<u64>().ok();
            detected_count += metrics.lines().find_map(parse_count).unwrap_or(0);
        }
        Ok(CorruptionReport {
            replica_index,
            corrupted_count: self.corrupted_count.load(Ordering::Relaxed),
            detected_count,
        })
    }

    async fn add_proxy(
        &mut self,
        server_config: &ServerConfig,
        config_path: &Path,
    ) -> Result<(), ProxyError> {
        let mut config: AggregatorConfig = read_toml(config_path)?;
        let client = NodeClient::new(Some(&resolve_tls(&config, config_path)))?;
        let url = &mut config.enclave_urls[self.replica_index];
        let proxy = Proxy {
            link: HttpLink::new(client, url)?,
            corrupted_count: self.corrupted_count.clone(),
        };
        let server = Server::bind(server_config).await?;
        *url = format!("https://{}", server.local_address()).parse()?;
        fs::write(config_path, toml::to_string(&config)?)?;
        let router = Router::new()
            .route(CALL_PATH, post(relay_call))
            .with_state(Arc::new(proxy));
        self.proxies
            .spawn(server.serve(router, CancellationToken::new()));
        Ok(())
    }
}

async fn relay_call(
    State(proxy): State<Arc<Proxy>>,
    request: Bytes,
) -> Result<impl IntoResponse, StatusCode> {
    let mut reply =
        (proxy.link.send_request(request).await).map_err(|_| StatusCode::BAD_GATEWAY)?;
    let reply_index = proxy.corrupted_count.load(Ordering::Relaxed);
    if let Some(corrupted) =
        (Reply::from_bytes(&reply.frame).ok()).and_then(|reply| corrupt_reply(reply, reply_index))
    {
        proxy.corrupted_count.fetch_add(1, Ordering::Relaxed);
        reply.frame = corrupted.to_bytes().into();
    }
    let header = (reply.peak_memory_bytes).map(|bytes| (PEAK_MEMORY_HEADER, bytes));
    Ok((AppendHeaders(header), reply.frame))
}

/// Returns `None` for a reply of another kind.
fn corrupt_reply(mut reply: Reply, reply_index: u64) -> Option<Reply> {
    let mut rng = derive_rng(0, "corruption", &[reply_index]);
    let mut flip_bit = |bytes: &mut [u8]| {
        bytes[rng.random_range(0..bytes.len())] ^= 1 << rng.random_range(0..8);
    };
    match &mut reply {
        Reply::Batch(reply) => corrupt_vote(reply, reply_index, flip_bit),
        Reply::Envelopes(envelopes) => {
            (envelopes.iter_mut().flatten()).for_each(|bytes| flip_bit(bytes))
        }
        Reply::Key { replica_sum, .. } => flip_bit(&mut replica_sum.0),
        _ => return None,
    }
    Some(reply)
}

/// Three of four replies blame the first upload for its proof, its seeds or its envelope. The others
/// have a flipped bit in their summed rows, or a vote under another link.
fn corrupt_vote(reply: &mut BatchReply, reply_index: u64, mut flip_bit: impl FnMut(&mut [u8])) {
    use UploadRejection::{Envelope, Proof, Seeds};
    match [Proof, Seeds, Envelope].get(reply_index as usize % 4) {
        Some(&rejection) => {
            reply.rejections.retain(|&(index, _)| index != 0);
            reply.rejections.insert(0, (0, rejection));
        }
        None => flip_bit(
            reply
                .row_sums
                .as_deref_mut()
                .unwrap_or(&mut reply.link_digest.0),
        ),
    }
}
