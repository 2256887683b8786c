//! Receipts per second and their latency, with one resource limited and overloaded.
//!
//! ```text
//! cargo bench -p onesum --bench saturation -- [CASE]... [--binary OTHER_ONESUM]
//! ```
//!
//! Each case measures its capacity with a fixed number of concurrent phones. It then offers a round
//! twice that, restarts the aggregator, offers a round five times that, and ends with a normal
//! round. A cluster with a slow node is offered a load that exceeds only that node's capacity, and a far
//! aggregator the rate of a whole full-size round.
//! Each round's timeline goes to standard error.
//! A wrong sum ends the run. It needs `etcd` and `haproxy` on `PATH`, and 8 cores, or 16 for `cpu`.

mod case;
#[path = "../../tests/support/delay.rs"]
mod delay;
mod deployment;
#[path = "../../tests/support/haproxy.rs"]
mod haproxy;
mod load;
mod phone;
#[path = "../../tests/support/program.rs"]
mod program;
mod stock;
#[path = "../support/mod.rs"]
#[allow(dead_code, reason = "the other benchmarks use the rest")]
mod support;
mod throttle;

use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;

use clap::{Parser, ValueEnum};
use onesum_transport::raise_open_file_limit;

use case::Case;
use deployment::Deployment;
use load::Arrivals;

const MIN_CAPACITY_SHARE: f64 = 0.9;
const MAX_P99_SECONDS: f64 = 3.0;

/// The receipts a second of 28,000 members in 180 s, and the p99 that a far aggregator must keep at that rate.
const FULL_RATE: f64 = 156.0;
const MAX_FAR_P99_SECONDS: f64 = 2.5;

#[derive(Parser)]
struct Arguments {
    /// The default is all of them
    cases: Vec<Case>,
    /// Another `onesum` executable to measure in place of this build, with its `onesum-enclave`
    #[arg(long)]
    binary: Option<PathBuf>,
    /// The least time for which each round is offered phones
    #[arg(long, default_value_t = 30)]
    seconds: u64,
    /// Passed by `cargo bench`
    #[arg(long, hide = true)]
    bench: bool,
}

/// One round of a case.
#[derive(Clone, Copy, PartialEq)]
enum Load {
    Double,
    Fivefold,
    /// No phone may be refused.
    Normal,
    /// The capacity is the slow node's, and its cluster has five times that. A third of this load is
    /// 1.25 times the slow node's capacity, so the other nodes must take the excess.
    Carried,
    /// The capacity is not measured, but taken to be `FULL_RATE`.
    Full,
}

impl Load {
    fn get_capacity_factor(self) -> f64 {
        match self {
            Self::Double => 2.0,
            Self::Fivefold => 5.0,
            Self::Normal => 0.6,
            Self::Carried => 3.75,
            Self::Full => 1.0,
        }
    }
}

#[tokio::main]
async fn main() -> anyhow::Result<ExitCode> {
    let arguments = Arguments::parse();
    raise_open_file_limit();
    let binary = (arguments.binary).unwrap_or_else(|| program::get_program().into());
    let (binary, min_duration) = (
        std::path::absolute(binary)?,
        Duration::from_secs(arguments.seconds),
    );
    let cases = match arguments.cases.is_empty() {
        true => Case::value_variants(),
        false => &arguments.cases,
    };
    println!(
        "| Case | Capacity, 1/s | Load | Phones | Members | Receipts a second, of capacity \
         | Last byte to receipt, p99, s | Excess wait, p99, s | Refusals | Bodies per member | Target |"
    );
    println!("{}|", "|---".repeat(11));
    let mut has_passed = true;
    for &case in cases {
        has_passed &= measure_case(&binary, case, min_duration).await?;
    }
    Ok(ExitCode::from(u8::from(!has_passed)))
}

/// Prints the rows of `case`, and returns whether all meet their target.
async fn measure_case(binary: &Path, case: Case, min_duration: Duration) -> anyhow::Result<bool> {
    let mut deployment = Deployment::start(binary, case).await?;
    let arrivals = Arrivals::Concurrent(case.get_settings().saturating_phone_count);
    let (mut capacity, mut has_calibration_lagged) = (FULL_RATE, false);
    if !case.is_far() {
        let report = deployment.run_round(arrivals, min_duration, false).await?;
        (capacity, has_calibration_lagged) = (report.receipt_rate, report.has_generator_lagged);
    }
    let loads: &[_] = match case {
        _ if case.is_far() => &[Load::Full],
        _ if case.has_slow_node() => &[Load::Carried],
        _ => &[Load::Double, Load::Fivefold, Load::Normal],
    };
    let mut has_passed = true;
    for &load in loads {
        if load == Load::Fivefold {
            deployment.restart_aggregator().await?;
        }
        let factor = load.get_capacity_factor();
        let is_carried = matches!(load, Load::Normal | Load::Carried | Load::Full);
        let arrivals = Arrivals::Open(capacity * factor);
        let report = (deployment.run_round(arrivals, min_duration, is_carried)).await?;
        eprintln!("{case} at {factor}x: {}", report.format_timeline());
        let capacity_share = report.receipt_rate / capacity;
        let receipt_seconds = report.compute_p99_seconds(|member| member.receipt_latency);
        let excess_seconds = report.compute_p99_seconds(|member| member.excess_wait);
        let has_lagged = has_calibration_lagged || report.has_generator_lagged;
        let is_met = receipt_seconds <= MAX_P99_SECONDS
            && match load {
                Load::Double | Load::Fivefold => capacity_share >= MIN_CAPACITY_SHARE,
                Load::Normal => report.refusal_count == 0,
                Load::Full => excess_seconds.max(receipt_seconds) <= MAX_FAR_P99_SECONDS,
                Load::Carried => excess_seconds <= MAX_P99_SECONDS,
            };
        println!(
            "| {case} | {capacity:.0} | {factor}x | {} | {} | {:.0}% | {receipt_seconds:.1} \
             | {excess_seconds:.1} | {} | {:.2} | {} |",
            report.phone_count,
            report.members.len(),
            capacity_share * 100.0,
            report.refusal_count,
            report.body_ratio,
            match (is_met, has_lagged) {
                (true, false) => "met",
                (false, false) => "MISSED",
                (_, true) => "INVALID: the generator lagged",
            },
        );
        has_passed &= is_met && !has_lagged;
        // A higher rate shows that the earlier rounds underestimated the capacity.
        capacity = capacity.max(report.receipt_rate);
    }
    Ok(has_passed)
}
