//! Spreads a range of seeds over worker processes, and adds up their reports.

use std::num::NonZeroUsize;
use std::ops::Range;
use std::process::{Command, Stdio};

use anyhow::{Result, ensure};
use parking_lot::Mutex;
use rayon::prelude::*;

use crate::plan::{Profile, split_into_groups};
use crate::report::{SeedReport, Summary};

/// Runs `seeds` in `job_count` processes. Prints each failure, and the trace outline of the first.
pub fn run_seeds(
    seeds: Range<u64>,
    profile: Option<Profile>,
    job_count: Option<NonZeroUsize>,
) -> Result<Summary> {
    let summary = Mutex::new(Summary::default());
    let pool = rayon::ThreadPoolBuilder::new()
        .num_threads(job_count.map_or(0, NonZeroUsize::get))
        .build()?;
    // The later groups have the longest scripts, so they start first.
    let groups = Vec::from_iter(split_into_groups(seeds)).into_iter().rev();
    let add_report = |report: SeedReport| {
        let mut summary = summary.lock();
        if !report.violations.is_empty() {
            let outline = if summary.has_passed() {
                &report.trace_outline
            } else {
                ""
            };
            eprintln!("{outline}{report}");
        }
        summary.merge(report.into())
    };
    pool.install(|| {
        (groups.par_bridge()).try_for_each(|group| {
            run_group(group, profile)?
                .into_iter()
                .try_for_each(add_report)
        })
    })?;
    Ok(summary.into_inner())
}

fn run_group(seeds: Range<u64>, profile: Option<Profile>) -> Result<Vec<SeedReport>> {
    // This path names the running binary even after a build has replaced its file.
    let output = Command::new("/proc/self/exe")
        .args(["worker", &format!("{seeds:?}")])
        .args(profile.map(|profile| profile.to_string()))
        .stderr(Stdio::inherit())
        .output()?;
    ensure!(
        output.status.success(),
        "the worker for the seeds {seeds:?} failed: {}",
        output.status
    );
    let reports = serde_json::Deserializer::from_slice(&output.stdout).into_iter();
    Ok(reports.collect::<Result<_, _>>()?)
}
