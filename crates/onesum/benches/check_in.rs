//! The time to a receipt while a fleet checks in, at the aggregator and at a caching nginx.
//!
//! ```text
//! cargo bench -p onesum --bench check_in -- [--rate N] [--handshake-rate N] [--repeats N]
//! ```
//!
//! The cases alternate, so that a noisy machine affects them alike. Uploads are small, and commits are
//! frequent, so that a delay in the aggregator is not hidden by the transfer or the commit interval.

#[path = "../tests/support/nginx.rs"]
#[allow(dead_code, reason = "the tests use the rest")]
mod nginx;
#[path = "../tests/support/program.rs"]
mod program;

use std::net::Ipv4Addr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use clap::Parser;
use futures::future::try_join_all;
use onesum_client::{Client, MemoryDevice, ModelFile, prepare_upload};
use onesum_cluster::{Cluster, Deployment, Enroller, InitOptions};
use onesum_protocol::api::CHECK_IN_PATH;
use onesum_protocol::{Round, RoundNumber};
use onesum_sim::report::Distribution;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::runtime::{Builder, Runtime};
use tokio::time::{Instant, sleep_until};
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;

use nginx::Nginx;

const DIMENSION: usize = 1_000;
const CONNECTION_COUNT: u32 = 500;

#[derive(Parser)]
struct Arguments {
    /// Check-ins a second over open connections, as from a load balancer
    #[arg(long, default_value_t = 20_000)]
    rate: u32,
    /// Check-ins a second with a full TLS handshake each; the default is one of three nodes' share
    #[arg(long, default_value_t = 6_667)]
    handshake_rate: u32,
    /// Uploads a second; the default is one of three aggregators' share of 28,000 in 180 s
    #[arg(long, default_value_t = 52)]
    upload_rate: u32,
    /// The length of one case
    #[arg(long, default_value_t = 5)]
    seconds: u32,
    #[arg(long, default_value_t = 6)]
    repeats: u32,
    /// Passed by `cargo bench`
    #[arg(long, hide = true)]
    bench: bool,
}

/// One kind of check-in traffic.
#[derive(Clone)]
struct Fleet {
    connector: TlsConnector,
    request: Arc<str>,
    port: u16,
    rate: u32,
    reuses_connections: bool,
}

#[derive(Default)]
struct Measurement {
    receipt_times: Distribution,
    check_in_count: u32,
    aggregator_tick_count: u64,
}

fn main() -> anyhow::Result<()> {
    // The fleet has its own threads, so that it does not delay the devices that upload.
    let fleet_runtime = Builder::new_multi_thread()
        .worker_threads(3)
        .enable_all()
        .build()?;
    let runtime = Builder::new_current_thread().enable_all().build()?;
    runtime.block_on(compare_cases(&Arguments::parse(), &fleet_runtime))
}

async fn compare_cases(arguments: &Arguments, fleet_runtime: &Runtime) -> anyhow::Result<()> {
    let options = InitOptions {
        dimension: DIMENSION as u32,
        has_models: Some(true),
        tls: true,
        aggregator_count: 1,
        round_seconds: 3_600,
        commit_interval_ms: 10,
        ..InitOptions::default()
    };
    let directory = tempfile::tempdir()?;
    let mut cluster = Cluster::create(directory.path(), program::get_program().as_ref(), options)?;
    cluster.start_all()?;
    cluster.wait_until_ready(Duration::from_secs(60)).await?;
    let (trust, urls) = (cluster.get_trust(), cluster.get_aggregator_urls());
    let port = urls[0].port().context("the URL has a port")?;
    let cache = Nginx::start_cache(cluster.get_directory(), port, 2)?;
    let cache_port = cache.url.port().context("the URL has a port")?;
    let pid = cluster
        .get_pid("aggregator-0")
        .context("the aggregator runs")?;
    let process = procfs::process::Process::new(pid.cast_signed())?;
    let read_tick_count = || process.stat().map(|stat| stat.utime + stat.stime);

    let (client, model) = (
        Client::new(trust.clone(), urls)?,
        ModelFile::from_bytes("model")?,
    );
    let trainer_key = Deployment::open(cluster.get_directory())?.read_trainer_key()?;
    for round in 1..=3 {
        (client.publish_model(RoundNumber(round), &model, &trainer_key)).await?;
    }
    let round = (client.fetch_open_round().await?.round).with_model(model.digest());
    let enroller = Enroller::open(cluster.get_directory())?;

    let connector = build_connector(
        trust
            .tls_authority
            .as_ref()
            .context("the cluster has TLS")?,
    )?;
    let path = trust.build_base_path()? + CHECK_IN_PATH;
    let build_fleet = |port, rate, reuses_connections| Fleet {
        connector: connector.clone(),
        request: format!("GET {path} HTTP/1.1\r\nhost: bench\r\n\r\n").into(),
        port,
        rate,
        reuses_connections,
    };
    let (rate, handshake_rate) = (arguments.rate, arguments.handshake_rate);
    let mut cases = [
        ("no check-ins", build_fleet(port, 0, true)),
        (
            "aggregator, open connections",
            build_fleet(port, rate, true),
        ),
        (
            "aggregator, new connections",
            build_fleet(port, handshake_rate, false),
        ),
        (
            "cache, open connections",
            build_fleet(cache_port, rate, true),
        ),
        (
            "cache, new connections",
            build_fleet(cache_port, handshake_rate, false),
        ),
    ]
    .map(|(name, fleet)| (name, fleet, Measurement::default()));

    let duration = Duration::from_secs(arguments.seconds.into());
    for _ in 0..arguments.repeats {
        for (_, fleet, measurement) in &mut cases {
            let (first_tick_count, end) = (read_tick_count()?, Instant::now() + duration);
            let connections: Vec<_> = (0..CONNECTION_COUNT.min(fleet.rate))
                .map(|index| fleet_runtime.spawn(fleet.clone().send_check_ins(index, end)))
                .collect();
            for time in time_uploads(&client, &enroller, &round, arguments).await? {
                measurement.receipt_times.record(time);
            }
            for connection in connections {
                measurement.check_in_count += connection.await??;
            }
            measurement.aggregator_tick_count += read_tick_count()? - first_tick_count;
        }
    }

    let seconds = f64::from(arguments.seconds * arguments.repeats);
    println!(
        "{:30} check-ins/s  aggregator cores  receipt ms: p50    p90    p99",
        ""
    );
    for (name, _, measurement) in &cases {
        let [p50, p90, p99] = [0.5, 0.9, 0.99]
            .map(|quantile| measurement.receipt_times.compute_quantile_ms(quantile))
            .map(Option::unwrap_or_default);
        let rate = f64::from(measurement.check_in_count) / seconds;
        let cpu_seconds =
            measurement.aggregator_tick_count as f64 / procfs::ticks_per_second() as f64;
        let cores = cpu_seconds / seconds;
        println!("{name:30} {rate:11.0} {cores:17.3} {p50:16.1} {p90:6.1} {p99:6.1}");
    }
    Ok(())
}

/// Uploads at a fixed rate, and returns the time from each request to its verified receipt.
async fn time_uploads(
    client: &Client,
    enroller: &Enroller,
    round: &Round,
    arguments: &Arguments,
) -> anyhow::Result<Vec<Duration>> {
    let started_at = Instant::now();
    let time_upload = async |index| {
        sleep_until(started_at + Duration::from_secs(1) * index / arguments.upload_rate).await;
        let device = MemoryDevice::new(enroller.enroll_device());
        let upload = prepare_upload(&device, round, &[1; DIMENSION])?;
        let sent_at = Instant::now();
        client.upload(&upload).await?;
        Ok(sent_at.elapsed())
    };
    try_join_all((0..arguments.upload_rate * arguments.seconds).map(time_upload)).await
}

/// A phone checks in too rarely to resume a TLS session.
fn build_connector(authority_pem: &str) -> anyhow::Result<TlsConnector> {
    let mut roots = rustls::RootCertStore::empty();
    roots.add(CertificateDer::from_pem_slice(authority_pem.as_bytes())?)?;
    let provider = rustls::crypto::aws_lc_rs::default_provider();
    let mut config = rustls::ClientConfig::builder_with_provider(provider.into())
        .with_safe_default_protocol_versions()?
        .with_root_certificates(roots)
        .with_no_client_auth();
    config.resumption = rustls::client::Resumption::disabled();
    Ok(Arc::new(config).into())
}

impl Fleet {
    /// Sends one connection's share until `end`, and returns the count. A late one is sent at once.
    async fn send_check_ins(self, index: u32, end: Instant) -> anyhow::Result<u32> {
        let (interval, started_at) = (Duration::from_secs(1) / self.rate, Instant::now());
        let (mut connection, mut reply, mut count) = (None, Vec::with_capacity(4 << 10), 0);
        loop {
            sleep_until(end.min(started_at + interval * (index + count * CONNECTION_COUNT))).await;
            if Instant::now() >= end {
                return Ok(count);
            }
            let mut stream = match connection.take() {
                Some(stream) => stream,
                None => self.connect().await?,
            };
            stream.write_all(self.request.as_bytes()).await?;
            reply.clear();
            while !reply.ends_with(b"}]}") {
                let size = stream.read_buf(&mut reply).await?;
                ensure!(
                    size > 0 && reply.starts_with(b"HTTP/1.1 200"),
                    "{}",
                    reply.escape_ascii()
                );
            }
            connection = self.reuses_connections.then_some(stream);
            count += 1;
        }
    }

    async fn connect(&self) -> std::io::Result<TlsStream<TcpStream>> {
        let socket = TcpStream::connect((Ipv4Addr::LOCALHOST, self.port)).await?;
        socket.set_nodelay(true)?;
        // Connections in TIME_WAIT would use up this host's ports.
        socket.set_zero_linger()?;
        (self.connector.connect(Ipv4Addr::LOCALHOST.into(), socket)).await
    }
}
