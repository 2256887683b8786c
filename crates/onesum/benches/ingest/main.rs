//! One aggregator's CPU time per upload, beside a bare TLS server that only receives, hashes and adds.
//!
//! ```text
//! cargo bench -p onesum --bench ingest -- [--binary OTHER_ONESUM]... [--link-mbit-s N] [--write-bytes N]
//! ```
//!
//! All servers run at the same time under the same open-loop traffic, so that their ratios hold on a
//! noisy machine. A first pass warms each server's memory, and the second is measured. Every upload
//! has its own device and connection, but all share one random body: no round is finalized here.

#[path = "../../tests/support/program.rs"]
mod program;

mod bare;
#[path = "../support/mod.rs"]
mod support;
mod traffic;

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Context;
use bytes::Bytes;
use clap::Parser;
use futures::future::try_join_all;
use onesum_client::Client;
use onesum_cluster::{Cluster, Enroller, InitOptions};
use onesum_crypto::v1::Layout;
use onesum_protocol::{Digest, Entry, api, prepare_submission};
use program::get_program;

use bare::BareServer;
use support::Installation;
use traffic::{Target, Traffic};

#[derive(Parser)]
struct Arguments {
    /// Another `onesum` executable to measure beside this build, with its `onesum-enclave`
    #[arg(long)]
    binary: Vec<PathBuf>,
    #[arg(long, default_value_t = 2_000_000)]
    dimension: u32,
    #[command(flatten)]
    traffic: Traffic,
    /// Runs the bare server with the certificate in this directory
    #[arg(long, hide = true)]
    serve_bare: Option<PathBuf>,
    /// Passed by `cargo bench`
    #[arg(long, hide = true)]
    bench: bool,
}

fn main() -> anyhow::Result<()> {
    let arguments = Arguments::parse();
    let upload_size = Layout::new(
        arguments.dimension as usize,
        32,
        InitOptions::DEFAULT.max_clients,
    )?
    .upload_size();
    match &arguments.serve_bare {
        Some(directory) => bare::serve(directory, upload_size),
        None => tokio::runtime::Runtime::new()?.block_on(compare_servers(&arguments, upload_size)),
    }
}

async fn compare_servers(arguments: &Arguments, upload_size: usize) -> anyhow::Result<()> {
    let body: Bytes = rand::random_iter().take(upload_size).collect();
    let bare_server = BareServer::start(arguments.dimension)?;
    let this_binary = PathBuf::from(get_program());
    let binaries: Vec<_> = arguments.binary.iter().chain([&this_binary]).collect();
    let aggregators = try_join_all(
        binaries
            .iter()
            .map(|binary| Aggregator::start(binary, arguments.dimension, &body)),
    )
    .await?;

    let traffic = &arguments.traffic;
    let measure = |target| traffic.measure_uploads(target, &body);
    let (bare_ms, aggregator_ms) = tokio::try_join!(
        measure(&bare_server.target),
        try_join_all(
            aggregators
                .iter()
                .map(|aggregator| measure(&aggregator.target))
        ),
    )?;
    let send_ms = traffic
        .measure_downloads(&bare_server.target, upload_size)
        .await?;

    println!("{traffic:?}, {upload_size} bytes; server CPU in ms");
    println!("{send_ms:6.2}         bare TLS send");
    println!("{bare_ms:6.2}  1.00x  bare TLS receive, hash and add");
    for (binary, cpu_ms) in binaries.iter().zip(aggregator_ms) {
        println!(
            "{cpu_ms:6.2}  {:.2}x  {}",
            cpu_ms / bare_ms,
            binary.display()
        );
    }
    Ok(())
}

/// A cluster with one aggregator. All of its processes count towards the CPU time.
struct Aggregator {
    target: Target,
    _cluster: Cluster,
    _installation: Installation,
}

impl Aggregator {
    async fn start(binary: &Path, dimension: u32, body: &[u8]) -> anyhow::Result<Self> {
        let options = format!("--dimension {dimension} --staging-memory-mib 16384");
        let installation = Installation::create(binary, &options)?;
        let mut cluster = installation.open_cluster()?;
        cluster.start_all()?;
        cluster.wait_until_ready(Duration::from_secs(60)).await?;
        let (trust, urls) = (cluster.get_trust().clone(), cluster.get_aggregator_urls());
        let round = Client::new(trust.clone(), urls.clone())?
            .fetch_open_round()
            .await?
            .round;

        let enroller = Enroller::open(cluster.get_directory())?;
        let template = prepare_submission(
            &round,
            &enroller.enroll_device(),
            &vec![0; dimension as usize],
            &mut rand::rng(),
        )?
        .entry;
        let (body_digest, body_size) = (Digest::hash_bytes(body), body.len());
        let build_head = move || {
            let device = enroller.enroll_device();
            let entry = Entry::sign(
                &round,
                &device,
                template.encapsulation,
                template.commitment,
                body_digest,
            );
            let (path, entry) = (
                api::build_update_path(round.number(), device.id()),
                api::encode_base64(&entry),
            );
            format!(
                "PUT {path} HTTP/1.1\r\nhost: bench\r\n{}: {entry}\r\ncontent-length: {body_size}\r\n\r\n",
                api::ENTRY_HEADER
            )
        };
        let names = cluster.get_nodes().iter().map(|node| node.name.as_str());
        let mut pids: Vec<_> = names
            .flat_map(|name| [cluster.get_pid(name), cluster.get_child_pid(name)])
            .flatten()
            .collect();
        pids.dedup();
        let authority = trust.tls_authority.context("the cluster serves TLS")?;
        let target = Target::new(
            urls[0].port().context("the URL has a port")?,
            &authority,
            pids,
            build_head,
        )?;
        Ok(Self {
            target,
            _cluster: cluster,
            _installation: installation,
        })
    }
}
