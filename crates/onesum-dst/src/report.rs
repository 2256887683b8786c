//! The result of one seed, and the sum of many.

use std::collections::BTreeMap;
use std::fmt::{self, Display, Formatter};
use std::ops::Range;
use std::time::Duration;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

/// The most violations of one seed that a summary prints.
const MAX_LISTED_VIOLATION_COUNT: usize = 5;

/// Counts of events, by name.
pub type Counters = BTreeMap<String, u64>;

/// The result of one seed.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct SeedReport {
    pub seed: u64,
    pub violations: Vec<String>,
    pub counters: Counters,
    pub trace_digest: String,
    /// The trace without single requests. It is empty if the seed passed.
    pub trace_outline: String,
    pub cpu_time: Duration,
}

/// The results of a set of seeds.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Summary {
    /// Ascending, and neither overlapping nor adjacent.
    seed_ranges: Vec<Range<u64>>,
    /// The violations of each failed seed.
    failures: BTreeMap<u64, Vec<String>>,
    counters: Counters,
    cpu_time: Duration,
}

impl Summary {
    pub fn has_passed(&self) -> bool {
        self.failures.is_empty()
    }

    /// Adds `other`. Fails if both hold the same seed.
    pub fn merge(&mut self, other: Self) -> Result<()> {
        let mut ranges = [std::mem::take(&mut self.seed_ranges), other.seed_ranges].concat();
        ranges.sort_by_key(|range| range.start);
        for range in ranges {
            match self.seed_ranges.last_mut() {
                Some(last) if last.end >= range.start => {
                    ensure!(last.end == range.start, "seed {} occurs twice", range.start);
                    last.end = range.end;
                }
                _ => self.seed_ranges.push(range),
            }
        }
        self.failures.extend(other.failures);
        for (name, count) in other.counters {
            *self.counters.entry(name).or_default() += count;
        }
        self.cpu_time += other.cpu_time;
        Ok(())
    }
}

impl From<SeedReport> for Summary {
    fn from(report: SeedReport) -> Self {
        let seeds = report.seed..report.seed + 1;
        let has_failed = !report.violations.is_empty();
        Self {
            seed_ranges: vec![seeds],
            failures: BTreeMap::from_iter(has_failed.then_some((report.seed, report.violations))),
            counters: report.counters,
            cpu_time: report.cpu_time,
        }
    }
}

impl Display for SeedReport {
    fn fmt(&self, output: &mut Formatter<'_>) -> fmt::Result {
        let seed = self.seed;
        writeln!(output, "Trace digest: {}", self.trace_digest)?;
        if self.violations.is_empty() {
            return writeln!(output, "Seed {seed} passed.");
        }
        writeln!(output, "Seed {seed} FAILED:")?;
        (self.violations.iter()).try_for_each(|violation| writeln!(output, "  {violation}"))?;
        writeln!(
            output,
            "Replay: cargo run --release --package onesum-dst -- replay {seed}"
        )
    }
}

impl Display for Summary {
    fn fmt(&self, output: &mut Formatter<'_>) -> fmt::Result {
        for (name, count) in &self.counters {
            writeln!(output, "{count:>12}  {name}")?;
        }
        for (seed, violations) in &self.failures {
            for violation in violations.iter().take(MAX_LISTED_VIOLATION_COUNT) {
                writeln!(output, "FAILED seed {seed}: {violation}")?;
            }
        }
        let seed_count: u64 = (self.seed_ranges.iter())
            .map(|range| range.end - range.start)
            .sum();
        let start = self.seed_ranges.first().map_or(0, |range| range.start);
        let end = self.seed_ranges.last().map_or(0, |range| range.end);
        writeln!(
            output,
            "{seed_count} seeds in {start}..{end}: {} failed, {:.3} CPU-seconds per seed",
            self.failures.len(),
            self.cpu_time.as_secs_f64() / seed_count as f64
        )
    }
}
