//! Sums the same full-range 32-bit updates with each scheme, checks the sum and prints its cost.
//!
//! A client of these schemes sends one message, so a dropout costs the server nothing and only the
//! survivors are run. Times are CPU time on one thread, without a network.

mod pedersen;
mod prio3;
mod textbook;
mod validated;

use std::time::Duration;

use anyhow::{Context, ensure};
use cpu_time::ThreadTime;
use onesum_crypto::{Layout, LayoutOptions, TaskShape, ValueRange};
use rand::prelude::*;

use crate::pedersen::{MAX_SLOT_COUNT, Pedersen};

const MAX_CLIENTS: u32 = 40_000;
/// The survivors of 30% dropouts. Work that is done once a round is divided among them.
const MEMBER_COUNT: u32 = 28_000;
/// Prio3 and plain Pedersen take most of a minute for each update.
const SAMPLE_COUNT: usize = 2;
/// The uploads that an onesum replica verifies at once, which share a fixed cost.
const BATCH_LENGTH: usize = 18;

/// The cost of all the updates of one run.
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
    let shape = TaskShape {
        dimension,
        max_clients: MAX_CLIENTS,
        value_range: ValueRange::Integers {
            value_bits: 32,
            norm_bound: None,
        },
    };
    let layout = Layout::new(&shape, &LayoutOptions::default())?;
    let batch: Vec<Vec<i32>> = (0..BATCH_LENGTH)
        .map(|_| rand::rng().random_iter().take(dimension).collect())
        .collect();
    let samples = &batch[..SAMPLE_COUNT];

    let print_row = |name: &str, updates: &[Vec<i32>], (sum, cost): (Vec<i64>, Cost)| {
        let update_count = u32::try_from(updates.len())?;
        let expected_sum: Vec<i64> = (0..dimension)
            .map(|index| updates.iter().map(|update| i64::from(update[index])).sum())
            .collect();
        ensure!(sum == expected_sum, "{name} computed a wrong sum");
        let convert_to_ms = |time: Duration| time.as_secs_f64() * 1e3;
        println!(
            "| {name} | {:.0} | {:.2} | {:.1} | {:.3} |",
            convert_to_ms(cost.client / update_count),
            cost.upload_bytes as f64 / f64::from(update_count) / 1e6,
            convert_to_ms((cost.server + cost.trusted) / update_count + cost.round / MEMBER_COUNT),
            convert_to_ms(cost.trusted / update_count),
        );
        Ok(())
    };
    // The first round fills the tables that a process computes once.
    validated::run_round(&layout, samples)?;
    print_row("onesum", &batch, validated::run_round(&layout, &batch)?)?;
    print_row(
        "AES masks, no commitment",
        samples,
        textbook::run_round(&layout, None, samples)?,
    )?;
    for (name, slot_count) in [
        ("AES masks with packed Pedersen", MAX_SLOT_COUNT),
        ("AES masks with plain Pedersen", 1),
    ] {
        print_row(
            name,
            samples,
            textbook::run_round(&layout, Some(Pedersen::new(dimension, slot_count)), samples)?,
        )?;
    }
    print_row(
        "Prio3SumVec",
        samples,
        prio3::run_round(dimension, samples)?,
    )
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
