//! The traffic that competes with uploads. It comes from several processes, each with a loopback
//! address of its own, so that neither one open-file limit nor one port range bounds it.

use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;
use std::process::Stdio;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use async_trait::async_trait;
use axum::http::{Request, Response};
use futures::{StreamExt, TryStreamExt};
use onesum_client::{
    BodyStream, Client, ClientOptions, RequestError, Transport, Wait, read_trust_file,
};
use onesum_cluster::layout::TRUST_FILE;
use onesum_protocol::{RoundNumber, Trust};
use rustls::crypto::aws_lc_rs::default_provider;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use serde::{Deserialize, Serialize};
use tokio::io::AsyncReadExt;
use tokio::net::TcpSocket;
use tokio::process::{Child, Command};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use url::Url;

use crate::RAMP_DURATION;
use crate::deployment::Deployment;

const CONNECTIONS_PER_WORKER: usize = 5_000;
const RECONNECT_DELAY: Duration = Duration::from_secs(1);
/// A worker exits after this long, even if the benchmark was killed.
const WORKER_TIMEOUT: Duration = Duration::from_secs(120);

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub enum LoadKind {
    Waiting,
    Idle,
    Flood(Vec<String>),
}

/// Worker processes, which are killed on drop.
pub struct Load(Vec<Child>);

impl Load {
    pub fn start(
        deployment: &Deployment,
        kind: &LoadKind,
        connection_count: usize,
    ) -> anyhow::Result<Self> {
        let start_worker = |(host_number, first_index): (u8, usize)| {
            let settings = WorkerSettings {
                kind: kind.clone(),
                trust_path: deployment.cluster.get_directory().join(TRUST_FILE),
                url: deployment.cluster.get_aggregator_urls().swap_remove(0),
                source_address: Ipv4Addr::new(127, 0, 0, host_number),
                connection_count: CONNECTIONS_PER_WORKER.min(connection_count - first_index),
            };
            Ok(Command::new(std::env::current_exe()?)
                .args(["--worker", &serde_json::to_string(&settings)?])
                .stdout(Stdio::piped())
                .kill_on_drop(true)
                .spawn()?)
        };
        let first_indexes = (0..connection_count).step_by(CONNECTIONS_PER_WORKER);
        let workers: anyhow::Result<_> = (2..).zip(first_indexes).map(start_worker).collect();
        workers.map(Self)
    }

    /// Waits for the workers, and returns how many of their devices verified the outcome.
    pub async fn count_outcomes(self) -> anyhow::Result<usize> {
        let mut outcome_count = 0;
        for worker in self.0 {
            let output = String::from_utf8(worker.wait_with_output().await?.stdout)?;
            outcome_count += output.trim().parse::<usize>()?;
        }
        Ok(outcome_count)
    }
}

#[derive(Serialize, Deserialize)]
pub struct WorkerSettings {
    kind: LoadKind,
    trust_path: PathBuf,
    url: Url,
    source_address: Ipv4Addr,
    connection_count: usize,
}

impl WorkerSettings {
    /// Opens the connections over the first half of the ramp, and prints how many succeeded.
    pub async fn run_worker(self) -> anyhow::Result<()> {
        let trust = read_trust_file(&self.trust_path)?;
        let tls = build_tls_config(&trust)?;
        let (settings, trust, mut tasks) = (Arc::new(self), Arc::new(trust), JoinSet::new());
        for _ in 0..settings.connection_count {
            let http = reqwest::Client::builder()
                .no_proxy()
                .local_address(Some(settings.source_address.into()))
                .tls_backend_preconfigured(tls.clone())
                .build()?;
            let (settings, trust) = (Arc::clone(&settings), Arc::clone(&trust));
            tasks.spawn(async move {
                sleep(rand::random_range(Duration::ZERO..RAMP_DURATION / 2)).await;
                let result = timeout(WORKER_TIMEOUT, settings.run_connection(http, trust)).await;
                usize::from(matches!(result, Ok(Ok(()))))
            });
        }
        println!("{}", tasks.join_all().await.iter().sum::<usize>());
        Ok(())
    }

    async fn run_connection(&self, http: reqwest::Client, trust: Arc<Trust>) -> anyhow::Result<()> {
        match &self.kind {
            LoadKind::Waiting => {
                let (urls, transport) = (vec![self.url.clone()], Arc::new(GetTransport(http)));
                Client::with_transport(trust, urls, transport, ClientOptions::default())?
                    .fetch_outcome(RoundNumber::FIRST, Wait::UntilFinal)
                    .await?;
            }
            LoadKind::Idle => loop {
                let _closed = self.hold_idle_connection().await;
                sleep(RECONNECT_DELAY).await;
            },
            LoadKind::Flood(paths) => {
                for path in paths.iter().cycle() {
                    let request = http.get(self.url.join(path)?);
                    if async { request.send().await?.bytes().await }.await.is_err() {
                        sleep(RECONNECT_DELAY).await;
                    }
                }
            }
        }
        Ok(())
    }

    async fn hold_idle_connection(&self) -> anyhow::Result<u8> {
        let port = self.url.port().context("the URL has no port")?;
        let socket = TcpSocket::new_v4()?;
        socket.bind((self.source_address, 0).into())?;
        let address = SocketAddr::from((Ipv4Addr::LOCALHOST, port));
        Ok(socket.connect(address).await?.read_u8().await?)
    }
}

/// Sends a waiting device's requests, none of which has a body.
struct GetTransport(reqwest::Client);

#[async_trait]
impl Transport for GetTransport {
    async fn send(
        &self,
        request: Request<Option<BodyStream>>,
    ) -> Result<Response<BodyStream>, RequestError> {
        let reply = (self.0.get(request.uri().to_string()).send().await)
            .map_err(|error| RequestError::Connection(error.to_string()))?;
        let (status, headers) = (reply.status(), reply.headers().clone());
        let mut response = Response::new(reply.bytes_stream().map_err(io::Error::other).boxed());
        (*response.status_mut(), *response.headers_mut()) = (status, headers);
        Ok(response)
    }
}

/// Resumption is off, because separate devices share no session.
fn build_tls_config(trust: &Trust) -> anyhow::Result<rustls::ClientConfig> {
    let authority = trust
        .tls_authority
        .as_ref()
        .context("the deployment has no TLS")?;
    let mut roots = rustls::RootCertStore::empty();
    roots.add(CertificateDer::from_pem_slice(authority.as_bytes())?)?;
    let mut config = rustls::ClientConfig::builder_with_provider(default_provider().into())
        .with_safe_default_protocol_versions()?
        .with_root_certificates(roots)
        .with_no_client_auth();
    config.resumption = rustls::client::Resumption::disabled();
    Ok(config)
}
