//! Runs real aggregators, enclave replicas and clients on one thread in virtual time, under faults
//! that a seed determines. `contributing/deterministic-simulation.md` is the guide.
//!
//! Each module uses only those listed before it:
//!
//! | Module | Job |
//! |---|---|
//! | `report`, `trace` | What a seed found, and what happened in it. |
//! | `processor` | The virtual cost of each host's computation. |
//! | `network` | Carries calls between hosts, under the active fault rules. |
//! | `plan` | The deployment, phones and faults of a seed. No I/O. |
//! | `timeline` | Checks how long each round stayed open. No I/O. |
//! | `cluster` | The product's nodes on that network. |
//! | `client` | The product's client on that network. |
//! | `phones`, `devices`, `trainer`, `delegate`, `observer`, `operator`, `faults` | The parties that act on the cluster. |
//! | `simulation` | One seed, from its plan to the checker's verdict. |
//! | `process` | The operating system processes that run seeds. |

mod client;
mod cluster;
mod delegate;
mod devices;
mod faults;
mod network;
mod observer;
mod operator;
mod phones;
mod plan;
mod process;
mod processor;
mod report;
mod simulation;
mod timeline;
mod trace;
mod trainer;

use std::fs;
use std::num::NonZeroUsize;
use std::ops::Range;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::{Parser, value_parser};

use crate::plan::{GroupPlan, Profile};
use crate::report::Summary;

/// Simulates a onesum deployment under seeded faults, and checks its promises.
#[derive(Parser)]
enum Command {
    /// Runs a range of seeds and prints a summary. Exits with 1 if any seed fails.
    Run {
        /// The seeds, as START..END. END is excluded.
        #[arg(value_parser = parse_seed_range)]
        seeds: Range<u64>,
        /// Skips the seeds of every other profile.
        #[arg(long)]
        profile: Option<Profile>,
        /// The number of processes. Default: one per core.
        #[arg(long)]
        jobs: Option<NonZeroUsize>,
        /// Also writes the summary to this JSON file, for `merge`.
        #[arg(long)]
        summary: Option<PathBuf>,
    },
    /// Runs one seed and prints its whole trace. Exits with 1 if it fails.
    Replay { seed: u64 },
    /// Runs one round without faults on many aggregators, and prints its costs. Exits with 1 if it fails.
    Scale {
        #[arg(long, default_value = "128")]
        aggregators: NonZeroUsize,
        #[arg(long, default_value_t = 400_000, value_parser = value_parser!(u32).range(1_000..=500_000))]
        phones: u32,
        #[arg(long, default_value_t = 180, value_parser = value_parser!(u64).range(1..=3_600))]
        round_seconds: u64,
    },
    /// Adds the summaries of disjoint ranges. Exits with 1 if any has a failure.
    Merge {
        #[arg(required = true)]
        summaries: Vec<PathBuf>,
    },
    /// Runs seeds of one group, and prints a JSON report for each.
    #[command(hide = true)]
    Worker {
        #[arg(value_parser = parse_seed_range)]
        seeds: Range<u64>,
        profile: Option<Profile>,
    },
}

fn main() -> Result<ExitCode> {
    let has_passed = match Command::parse() {
        Command::Run {
            seeds,
            profile,
            jobs,
            summary: summary_path,
        } => {
            let summary = process::run_seeds(seeds, profile, jobs)?;
            print!("{summary}");
            if let Some(path) = summary_path {
                fs::write(&path, serde_json::to_vec_pretty(&summary)?)
                    .with_context(|| format!("cannot write {}", path.display()))?;
            }
            summary.has_passed()
        }
        Command::Replay { seed } => process::replay_seed(seed)?,
        Command::Scale {
            aggregators,
            phones,
            round_seconds,
        } => {
            let plan = GroupPlan::for_large_round(
                aggregators.get(),
                phones,
                Duration::from_secs(round_seconds),
            );
            let summary = Summary::from(process::run_large_round(plan)?);
            print!("{summary}");
            summary.has_passed()
        }
        Command::Merge { summaries } => {
            let mut total = Summary::default();
            for path in summaries {
                let mut merge_file = || total.merge(serde_json::from_slice(&fs::read(&path)?)?);
                merge_file().with_context(|| format!("cannot merge {}", path.display()))?;
            }
            print!("{total}");
            total.has_passed()
        }
        Command::Worker { seeds, profile } => process::run_worker(seeds, profile).map(|()| true)?,
    };
    Ok(ExitCode::from(u8::from(!has_passed)))
}

fn parse_seed_range(text: &str) -> Result<Range<u64>> {
    let (start, end) = text.split_once("..").context("expected START..END")?;
    let seeds = start.parse()?..end.parse()?;
    ensure!(!seeds.is_empty(), "END must be greater than START");
    Ok(seeds)
}
