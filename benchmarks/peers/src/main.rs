//! Sums the same full-range 32-bit updates with each scheme, checks the sum and prints its cost.
//!
//! A client of these schemes sends one message, so a dropout costs the server nothing and only the
//! survivors are run. Times are CPU time on one thread, without a network.

mod prio3;
mod textbook;
mod validated;

use std::time::Duration;

use anyhow::{Context, ensure};
use cpu_time::ThreadTime;
use onesum_crypto::Layout;
use onesum_crypto::baseline::PlainPedersen;
use rand::prelude::*;

const MAX_CLIENTS: u32 = 40_000;
/// The survivors of 30% dropouts. Work that is done once a round is divided among them.
const MEMBER_COUNT: u32 = 28_000;
/// Prio3 and plain Pedersen take most of a minute for each update.
const SAMPLE_COUNT: u32 = 2;

/// The cost of `SAMPLE_COUNT` updates.
#[derive(Default)]
struct Cost {
    client: Duration,
    upload_bytes: usize,
    /// The untrusted server's work on each update.
    server: Duration,
    /// The work on each update of the party that must not collude with the server.
    trusted: Duration,
    /// The server's work that does not grow with the number of updates.
    round: Duration,
}

fn main() -> anyhow::Result<()> {
    let dimension = std::env::args()
        .nth(1)
        .and_then(|text| text.parse().ok())
        .context("usage: onesum-peers DIMENSION")?;
    let layout = Layout::new(dimension, 32, MAX_CLIENTS, None)?;
    let updates: Vec<Vec<i32>> = (0..SAMPLE_COUNT)
        .map(|_| rand::rng().random_iter().take(dimension).collect())
        .collect();
    let expected_sum: Vec<i64> = (0..dimension)
        .map(|index| updates.iter().map(|update| i64::from(update[index])).sum())
        .collect();

    let print_row = |name: &str, (sum, cost): (Vec<i64>, Cost)| {
        ensure!(sum == expected_sum, "{name} computed a wrong sum");
        let convert_to_ms = |time: Duration| time.as_secs_f64() * 1e3;
        println!(
            "| {name} | {:.0} | {:.2} | {:.1} | {:.3} |",
            convert_to_ms(cost.client / SAMPLE_COUNT),
            cost.upload_bytes as f64 / f64::from(SAMPLE_COUNT) / 1e6,
            convert_to_ms((cost.server + cost.trusted) / SAMPLE_COUNT + cost.round / MEMBER_COUNT),
            convert_to_ms(cost.trusted / SAMPLE_COUNT),
        );
        Ok(())
    };
    // The first round fills the tables that a process computes once.
    validated::run_round(&layout, &updates)?;
    print_row("onesum", validated::run_round(&layout, &updates)?)?;
    print_row(
        "AES masks, no commitment",
        textbook::run_round(&layout, None, &updates)?,
    )?;
    for (name, create_scheme) in [
        (
            "AES masks with packed Pedersen",
            PlainPedersen::new_packed as fn(&_) -> _,
        ),
        ("AES masks with plain Pedersen", PlainPedersen::new),
    ] {
        print_row(
            name,
            textbook::run_round(&layout, Some(create_scheme(&layout)), &updates)?,
        )?;
    }
    print_row("Prio3SumVec", prio3::run_round(dimension, &updates)?)
}

/// Runs `operation` and adds its CPU time to `total`.
fn measure_cpu<T>(total: &mut Duration, operation: impl FnOnce() -> T) -> T {
    let start_time = ThreadTime::now();
    let output = operation();
    *total += start_time.elapsed();
    output
}

/// Returns zeros whose pages are already mapped, as a long-running process has them.
fn allocate_resident<T: Copy + Default>(length: usize) -> Vec<T> {
    (0..length)
        .map(|_| std::hint::black_box(T::default()))
        .collect()
}
