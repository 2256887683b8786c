//! One aggregator's receipt latency and memory while other traffic competes with its uploads.
//!
//! ```text
//! cargo bench -p onesum --bench overload -- SCENARIO [--binary OTHER_ONESUM]... [--connection-count N]
//! ```
//!
//! Each executable creates a deployment with its own defaults and TLS, and runs it on `--core-count`
//! cores. The load runs on the other cores. The executables take turns, `--run-count` times.

mod deployment;
mod load;
#[path = "../../tests/support/program.rs"]
mod program;
#[path = "../support/mod.rs"]
mod support;

use std::path::PathBuf;
use std::time::Duration;

use clap::Parser;
use onesum_transport::raise_open_file_limit;
use tokio::time::{Instant, sleep};

use deployment::{Cores, Deployment};
use load::{Load, LoadKind, WorkerSettings};

/// How long a load runs before the measurement starts.
const RAMP_DURATION: Duration = Duration::from_secs(20);
const PROBE_UPLOAD_COUNT: usize = 100;

/// The member count of each round of [`Scenario::Cohorts`].
const COHORT_SIZES: [usize; 10] = [
    1_000, 1_000, 2_000, 5_000, 5_000, 2_000, 1_000, 1_000, 1_000, 1_000,
];
/// Longer than the interval at which a node trims its heap.
const SETTLING_DURATION: Duration = Duration::from_secs(11);

#[derive(Parser)]
struct Arguments {
    #[arg(default_value = "waiting")]
    scenario: Scenario,
    /// Another `onesum` executable to measure beside this build, with its `onesum-enclave`
    #[arg(long)]
    binary: Vec<PathBuf>,
    /// Waiting devices, idle connections or flooding connections
    #[arg(long, default_value_t = 40_000)]
    connection_count: usize,
    /// The paths that a flood requests in turn
    #[arg(long, default_values = ["/metrics", "/v1/status"])]
    path: Vec<String>,
    #[arg(long, default_value_t = 100_000)]
    dimension: usize,
    #[arg(long, default_value_t = 2)]
    core_count: usize,
    #[arg(long, default_value_t = 3)]
    run_count: usize,
    /// Runs one process of a load with these JSON settings
    #[arg(long, hide = true)]
    worker: Option<String>,
    /// Passed by `cargo bench`
    #[arg(long, hide = true)]
    bench: bool,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Scenario {
    /// Only the uploads
    Quiet,
    /// Devices wait for an outcome, and then all get it at once
    Waiting,
    /// Connections send nothing, and reopen when they are closed
    Idle,
    /// Connections repeat requests as fast as they are answered
    Flood,
    /// Cohorts that upload all at once rise and fall
    Cohorts,
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let arguments = Arguments::parse();
    raise_open_file_limit();
    if let Some(settings) = &arguments.worker {
        return serde_json::from_str::<WorkerSettings>(settings)?
            .run_worker()
            .await;
    }
    let cores = Cores::split(arguments.core_count)?;
    let this_binary = PathBuf::from(program::get_program());
    for _ in 0..arguments.run_count {
        for binary in arguments.binary.iter().chain([&this_binary]) {
            println!("{}", binary.display());
            let deployment = Deployment::start(binary, arguments.dimension, &cores).await?;
            let kind = match arguments.scenario {
                Scenario::Quiet => {
                    println!(
                        "  {}",
                        deployment.upload_cohort(1, PROBE_UPLOAD_COUNT).await?
                    );
                    continue;
                }
                Scenario::Cohorts => {
                    measure_cohorts(&deployment).await?;
                    continue;
                }
                Scenario::Waiting => LoadKind::Waiting,
                Scenario::Idle => LoadKind::Idle,
                Scenario::Flood => LoadKind::Flood(arguments.path.clone()),
            };
            measure_load(&deployment, kind, arguments.connection_count).await?;
        }
    }
    Ok(())
}

async fn measure_load(
    deployment: &Deployment,
    kind: LoadKind,
    connection_count: usize,
) -> anyhow::Result<()> {
    let before = deployment.measure_resources()?;
    let load = Load::start(deployment, &kind, connection_count)?;
    sleep(RAMP_DURATION).await;
    let loaded = deployment.measure_resources()?;
    let open_count = loaded.file_count.saturating_sub(before.file_count);
    println!(
        "  {open_count} of {connection_count} connections open, {:.1} KB each",
        (loaded.resident_mb - before.resident_mb) * 1e3 / open_count as f64
    );
    println!(
        "  {}",
        deployment.upload_cohort(1, PROBE_UPLOAD_COUNT).await?
    );
    if kind == LoadKind::Waiting {
        deployment.close_round(1)?;
        let closed_at = Instant::now();
        let wait_for_devices =
            async { anyhow::Ok((load.count_outcomes().await?, closed_at.elapsed())) };
        let (latencies, (outcome_count, elapsed)) = tokio::try_join!(
            deployment.upload_cohort(2, PROBE_UPLOAD_COUNT),
            wait_for_devices
        )?;
        println!("  {latencies}, while {outcome_count} devices got the outcome in {elapsed:.1?}");
    }
    println!("  peak {:.0} MB", deployment.measure_resources()?.peak_mb);
    Ok(())
}

async fn measure_cohorts(deployment: &Deployment) -> anyhow::Result<()> {
    let mut resident_mb = Vec::new();
    for (round, cohort_size) in (1..).zip(COHORT_SIZES) {
        deployment.upload_cohort(round, cohort_size).await?;
        deployment.close_round(round)?;
        deployment.check_sum(round, cohort_size).await?;
        sleep(SETTLING_DURATION).await;
        resident_mb.push(deployment.measure_resources()?.resident_mb);
    }
    let peak_mb = deployment.measure_resources()?.peak_mb;
    println!("  MB after each round: {resident_mb:.0?}; peak {peak_mb:.0}");
    Ok(())
}
