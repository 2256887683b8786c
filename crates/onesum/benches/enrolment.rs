//! Enrols a fleet through `onesum enrolment-server`, and kills the server on the way.
//!
//! ```text
//! cargo bench -p onesum --bench enrolment -- [--count N] [--connections N]
//! ```
//!
//! Every key then enrols again without a token, which succeeds only if the register has it, and must
//! get the same id. Connections use TLS and stay open, as those of an app's backend or a balancer do.

#[path = "../tests/support/program.rs"]
mod program;

use std::collections::HashSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use clap::Parser;
use futures::future::try_join_all;
use onesum_cluster::{Cluster, InitOptions, layout};
use onesum_protocol::{
    DeviceId, Digest, ENROLMENTS_PATH, EnrolmentReply, EnrolmentRequest, SigningKey,
};
use tokio::time::sleep;
use url::Url;

const SERVER: &str = "enrolment-0";

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 3_000_000)]
    count: usize,
    #[arg(long, default_value_t = 512)]
    connections: usize,
    /// Passed by `cargo bench`
    #[arg(long, hide = true)]
    bench: bool,
}

struct Fleet {
    arguments: Arguments,
    client: reqwest::Client,
    url: Url,
    deployment_id: Digest,
    next_index: AtomicUsize,
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let options = InitOptions {
        dimension: 1_000,
        tls: true,
        has_enrolment_server: true,
        ..InitOptions::default()
    };
    let directory = tempfile::tempdir()?;
    let mut cluster = Cluster::create(directory.path(), program::get_program().as_ref(), options)?;
    cluster.start(SERVER)?;
    let token_path =
        (directory.path().join(layout::AUTHORITY_DIRECTORY)).join(layout::BACKEND_TOKEN_FILE);
    let trust = cluster.get_trust();
    let authority = trust.tls_authority.as_ref().context("TLS is on")?;
    let roots = [reqwest::Certificate::from_pem(authority.as_bytes())?];
    let server = cluster.get_nodes().iter().find(|node| node.name == SERVER);
    let fleet = Arc::new(Fleet {
        arguments: Arguments::parse(),
        client: (reqwest::Client::builder().no_proxy().tls_certs_only(roots)).build()?,
        url: server.context("it is listed")?.url.join(ENROLMENTS_PATH)?,
        deployment_id: trust.task.deployment_id(),
        next_index: AtomicUsize::new(0),
    });
    let kill_server = async {
        while fleet.next_index.load(Ordering::Relaxed) < fleet.arguments.count / 2 {
            sleep(Duration::from_millis(10)).await;
        }
        cluster.kill(SERVER)?;
        anyhow::Ok(cluster.start(SERVER)?)
    };
    let enrolment = enrol_fleet(&fleet, Some(std::fs::read_to_string(token_path)?));
    let (ids, ()) = tokio::try_join!(enrolment, kill_server)?;
    ensure!(ids == enrol_fleet(&fleet, None).await?, "a key has two ids");
    let distinct_count = HashSet::<_>::from_iter(ids.iter().map(|(_, id)| id)).len();
    ensure!(
        distinct_count == fleet.arguments.count,
        "two keys have one id"
    );
    let process =
        procfs::process::Process::new(cluster.get_pid(SERVER).context("it runs")? as i32)?;
    let peak_kilobytes = process.status()?.vmhwm.unwrap_or_default();
    println!(
        "{distinct_count} keys kept their ids; the server's peak memory was {peak_kilobytes} kB"
    );
    Ok(())
}

/// Returns each device's index and id, in order.
async fn enrol_fleet(
    fleet: &Arc<Fleet>,
    token: Option<String>,
) -> anyhow::Result<Vec<(usize, DeviceId)>> {
    fleet.next_index.store(0, Ordering::Relaxed);
    let start_time = Instant::now();
    let connections = (0..fleet.arguments.connections)
        .map(|_| tokio::spawn(enrol_devices(fleet.clone(), token.clone())));
    let results = try_join_all(connections).await?.into_iter();
    let mut ids = results.collect::<anyhow::Result<Vec<_>>>()?.concat();
    let seconds = start_time.elapsed().as_secs_f64();
    let kind = if token.is_some() {
        "enrolments"
    } else {
        "renewals"
    };
    println!(
        "{} {kind} in {seconds:.1} s: {:.0} a second",
        ids.len(),
        ids.len() as f64 / seconds
    );
    ids.sort_unstable();
    Ok(ids)
}

async fn enrol_devices(
    fleet: Arc<Fleet>,
    token: Option<String>,
) -> anyhow::Result<Vec<(usize, DeviceId)>> {
    let mut ids = Vec::new();
    loop {
        let index = fleet.next_index.fetch_add(1, Ordering::Relaxed);
        if index >= fleet.arguments.count {
            return Ok(ids);
        }
        let mut seed = [0; 32];
        seed[..8].copy_from_slice(&(index as u64).to_le_bytes());
        let request = EnrolmentRequest::sign(
            fleet.deployment_id,
            &SigningKey::from_seed(&seed),
            token.clone(),
        );
        let deadline = Instant::now() + Duration::from_secs(60);
        let reply = loop {
            match send_request(&fleet, &request).await {
                Err(error) if !error.is_status() && Instant::now() < deadline => {
                    sleep(Duration::from_millis(100)).await
                }
                result => break result?,
            }
        };
        ids.push((index, reply.device_id));
    }
}

async fn send_request(
    fleet: &Fleet,
    request: &EnrolmentRequest,
) -> reqwest::Result<EnrolmentReply> {
    let response = fleet.client.put(fleet.url.clone()).json(request).send();
    response.await?.error_for_status()?.json().await
}
