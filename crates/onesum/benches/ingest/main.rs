//! One aggregator's CPU time per upload, beside a bare TLS server that only receives, hashes,
//! validates and adds.
//!
//! ```text
//! cargo bench -p onesum --bench ingest -- [--binary OTHER_ONESUM]... [--link-mbit-s N] [--write-bytes N]
//! ```
//!
//! All servers run at the same time under the same open-loop traffic, so that their ratios hold on a
//! noisy machine. A first pass warms each server's memory, and the second is measured. Every upload
//! to an aggregator has its own device, body and connection. A pass's bodies are prepared before it
//! starts, which takes 7 GB for each executable at the defaults.

#[path = "../../tests/support/program.rs"]
mod program;

mod bare;
#[path = "../support/mod.rs"]
mod support;
mod traffic;

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Context;
use clap::Parser;
use futures::future::try_join_all;
use onesum_client::Client;
use onesum_cluster::{Cluster, Enroller, Role};
use onesum_protocol::{api, prepare_submission};
use program::get_program;

use bare::BareServer;
use support::Installation;
use traffic::{Target, Traffic};

#[derive(Parser)]
struct Arguments {
    /// Another `onesum` executable of this upload format to measure beside this build, with its `onesum-enclave`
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
    match &arguments.serve_bare {
        Some(directory) => bare::serve(directory, arguments.dimension),
        None => tokio::runtime::Runtime::new()?.block_on(compare_servers(&arguments)),
    }
}

async fn compare_servers(arguments: &Arguments) -> anyhow::Result<()> {
    let bare_server = BareServer::start(arguments.dimension)?;
    let upload_size = bare_server.upload_size;
    let this_binary = PathBuf::from(get_program());
    let binaries: Vec<_> = arguments.binary.iter().chain([&this_binary]).collect();
    let aggregators = try_join_all(
        binaries
            .iter()
            .map(|binary| Aggregator::start(binary, arguments.dimension)),
    )
    .await?;

    let traffic = &arguments.traffic;
    let mut targets = vec![&bare_server.target];
    targets.extend(aggregators.iter().map(|aggregator| &aggregator.target));
    let run_pass = async || {
        let mut measurements = Vec::new();
        for target in &targets {
            measurements.push(traffic.measure_uploads(target, traffic.prepare_uploads(target)?));
        }
        try_join_all(measurements).await
    };
    run_pass().await?;
    let cpu_times = run_pass().await?;
    let (bare_ms, aggregator_times) = (cpu_times[0].server_ms, &cpu_times[1..]);
    let send_ms = traffic
        .measure_downloads(&bare_server.target, upload_size)
        .await?
        .server_ms;

    println!("{traffic:?}, {upload_size} bytes; server CPU in ms");
    println!("{send_ms:6.2}         bare TLS send");
    println!("{bare_ms:6.2}  1.00x  bare TLS receive, hash, validate and add");
    for (binary, time) in binaries.iter().zip(aggregator_times) {
        println!(
            "{:6.2}  {:.2}x  {} ({:.2} with the replicas and their launchers)",
            time.server_ms,
            time.server_ms / bare_ms,
            binary.display(),
            time.total_ms
        );
    }
    Ok(())
}

/// A cluster with one aggregator. Its process also runs the ledger and the stores.
struct Aggregator {
    target: Target,
    _cluster: Cluster,
    _installation: Installation,
}

impl Aggregator {
    async fn start(binary: &Path, dimension: u32) -> anyhow::Result<Self> {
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
        let base_path = trust.build_base_path()?;
        let update: Vec<i32> = rand::random_iter().take(dimension as usize).collect();
        let build_request = move || {
            let device = enroller.enroll_device();
            let submission = prepare_submission(&round, &device, &update, &mut rand::rng())?;
            let head = format!(
                "PUT {base_path}{} HTTP/1.1\r\nhost: bench\r\n{}: {}\r\ncontent-length: {}\r\n\r\n",
                api::build_update_path(round.number(), device.id()),
                api::ENTRY_HEADER,
                api::encode_base64(&submission.entry),
                submission.body.len()
            );
            Ok((head, submission.body.into()))
        };
        let mut nodes = Vec::from_iter(cluster.get_nodes());
        nodes.sort_by_key(|node| node.role != Role::Aggregator);
        let names = nodes.iter().map(|node| node.name.as_str());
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
            build_request,
        )?;
        Ok(Self {
            target,
            _cluster: cluster,
            _installation: installation,
        })
    }
}
