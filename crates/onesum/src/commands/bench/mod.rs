//! `onesum bench`: times the client, the verifier and the server's kernels on one core, and
//! the rooflines of the aggregator's.

mod operations;

use std::hint::black_box;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use onesum_cluster::InitOptions;
use onesum_crypto::{Backend, MAX_DIMENSION};
use onesum_protocol::MIN_MEMBER_COUNT;
use serde::Serialize;

use crate::output::print_line;

/// An operation is repeated for this long, within the bounds below.
const TARGET_DURATION: Duration = Duration::from_millis(500);
const MIN_RUN_COUNT: usize = 3;
const MAX_RUN_COUNT: usize = 1_000;

#[derive(clap::Args)]
pub struct Arguments {
    /// Values in each update
    #[arg(long, value_name = "N", default_value_t = InitOptions::DEFAULT.dimension)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..=MAX_DIMENSION as i64))]
    dimension: u32,
    /// Members of the verified round
    #[arg(long, value_name = "N", default_value_t = 28_000)]
    #[arg(value_parser = clap::value_parser!(u32).range(i64::from(MIN_MEMBER_COUNT)..=InitOptions::DEFAULT.max_clients.into()))]
    members: u32,
    /// Print one JSON object instead of a table
    #[arg(long)]
    json: bool,
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let mut report = Report {
        dimension: arguments.dimension,
        member_count: arguments.members,
        backend: Backend::get_current().name(),
        measurements: Vec::new(),
    };
    if !arguments.json {
        print_line(format_args!(
            "dimension {}, {} members, {}; median times on one core",
            report.dimension, report.member_count, report.backend
        ))?;
    }
    let workload = operations::Workload::generate(arguments.dimension, arguments.members)?;
    for measure in operations::OPERATIONS {
        let measurement = measure(&workload)?;
        if !arguments.json {
            print_line(measurement.format_row())?;
        }
        report.measurements.push(measurement);
    }
    if arguments.json {
        print_line(serde_json::to_string(&report)?)?;
    }
    Ok(ExitCode::SUCCESS)
}

#[derive(Serialize)]
struct Report {
    dimension: u32,
    member_count: u32,
    backend: &'static str,
    measurements: Vec<Measurement>,
}

#[derive(Serialize)]
struct Measurement {
    #[serde(flatten)]
    timing: Timing,
    baseline: Option<Timing>,
}

#[derive(Serialize)]
struct Timing {
    name: &'static str,
    median_ms: f64,
    max_ms: f64,
    run_count: usize,
}

impl Timing {
    fn divide_by(self, item_count: usize) -> Self {
        Self {
            median_ms: self.median_ms / item_count as f64,
            max_ms: self.max_ms / item_count as f64,
            ..self
        }
    }
}

impl From<Timing> for Measurement {
    fn from(timing: Timing) -> Self {
        Self {
            timing,
            baseline: None,
        }
    }
}

impl Measurement {
    fn format_row(&self) -> String {
        let Timing {
            name, median_ms, ..
        } = self.timing;
        let comparison = self.baseline.as_ref().map_or_else(String::new, |baseline| {
            let ratio = baseline.median_ms / median_ms;
            format!(
                "   {:<24}{:>10.3} ms {ratio:>7.1}x",
                baseline.name, baseline.median_ms
            )
        });
        format!("{name:<34}{median_ms:>10.3} ms{comparison}")
    }
}

/// Times `operation`. An error, such as a failed check of its result, ends the benchmark.
fn time_operation<T>(
    name: &'static str,
    mut operation: impl FnMut() -> anyhow::Result<T>,
) -> anyhow::Result<Timing> {
    let mut times = Vec::new();
    let start_time = Instant::now();
    while times.len() < MIN_RUN_COUNT
        || (times.len() < MAX_RUN_COUNT && start_time.elapsed() < TARGET_DURATION)
    {
        let run_start_time = Instant::now();
        black_box(operation()?);
        times.push(run_start_time.elapsed());
    }
    times.sort();
    let get_milliseconds = |index: usize| times[index].as_secs_f64() * 1e3;
    Ok(Timing {
        name,
        median_ms: get_milliseconds(times.len() / 2),
        max_ms: get_milliseconds(times.len() - 1),
        run_count: times.len(),
    })
}
