//! Time per entry and per validation reply, peak memory and decision latency of real, capped
//! enclave processes, at 2,000,000 values.
//!
//! `cargo bench -p onesum-launcher -- 28000 400000 500000` feeds two rounds of each size to four
//! replicas over TLS. The default size is 28,000.

#[path = "../tests/common/mod.rs"]
mod common;

use std::time::{Duration, Instant};
use std::{fs, io};

use common::Cluster;
use futures::TryFutureExt;
use futures::future::try_join_all;
use onesum_protocol::{Digest, Entry, Hashable, Round, RoundChallenge};
use onesum_quorum::Quorum;
use onesum_quorum::testing::{build_entries, build_outcome, build_query, share_members};
use rayon::prelude::*;

const DEFAULT_MEMBER_COUNT: u32 = 28_000;
const DIMENSION: u32 = 2_000_000;
const QUERY_COUNT: u32 = 4_000;
const ENTRIES_PER_JOB: u64 = 1_000;

#[tokio::main]
async fn main() {
    let mut member_counts: Vec<u32> = std::env::args().flat_map(|text| text.parse()).collect();
    if member_counts.is_empty() {
        member_counts.push(DEFAULT_MEMBER_COUNT);
    }
    for member_count in member_counts {
        measure_two_rounds(member_count).await;
    }
}

async fn measure_two_rounds(member_count: u32) {
    let cluster = Cluster::start_with(|parameters| {
        parameters.max_clients = member_count;
        parameters.dimension = DIMENSION;
    })
    .await;
    let rounds = [cluster.fetch_round(1).await, cluster.fetch_round(2).await];
    let lists = (rounds.each_ref())
        .map(|round| share_members(&generate_entries(&cluster, round, member_count)));
    let quorum = cluster.connect();
    println!("{member_count} members, in two rounds at once");

    // Both accumulators fill before the first round is decided, which is the peak.
    let (start, start_cpu_time) = (Instant::now(), read_cpu_time(&cluster));
    for (round, members) in rounds.iter().zip(&lists) {
        quorum.feed_entries(round.number(), round.model_digest(), members);
    }
    let finish = wait_until_idle(&cluster).await;
    let entry_count = 2 * member_count;
    let cpu_time = (read_cpu_time(&cluster) - start_cpu_time) / entry_count;
    println!(
        "  per entry: {cpu_time:.1?} enclave CPU, {:.1?} elapsed",
        (finish - start) / entry_count
    );
    for round in &rounds {
        measure_validation(&cluster, &quorum, round).await;
    }
    println!(
        "  peak memory: {:.1} MB resident, {:.1} MB of address space",
        read_peak_bytes(&quorum).await / 1e6,
        read_address_space_bytes(&cluster) / 1e6
    );

    let mut previous_digest = Digest::default();
    for (round, members) in rounds.iter().zip(&lists) {
        let start = Instant::now();
        let (release, _) = quorum
            .release_key(round, members, Digest::default())
            .await
            .unwrap();
        let release_time = start.elapsed();
        let outcome = build_outcome(&release, previous_digest);
        let certificate = quorum.decide_outcome(&outcome).await.unwrap();
        let outcome_time = start.elapsed() - release_time;
        println!(
            "  round {}: release and key {release_time:.1?}, outcome {outcome_time:.1?}",
            round.number()
        );
        quorum.relay_outcome(&certificate).await.unwrap();
        previous_digest = outcome.digest();
    }
}

/// Sends a burst of queries to replica 0 alone, and meanwhile asks it for its status.
async fn measure_validation(cluster: &Cluster, quorum: &Quorum, round: &Round) {
    let (fixture, challenge) = (&cluster.fixture, RoundChallenge::new(round, &[1; 32]));
    let queries: Vec<_> = (0..u64::from(QUERY_COUNT))
        .into_par_iter()
        .map(|device_index| build_query(fixture, round, &challenge, device_index))
        .collect();
    let fetch_reply = |query| quorum.fetch_validation_reply(move |_| query, &[1, 2, 3]);
    let start = Instant::now();
    fetch_reply(&queries[0]).await.unwrap();
    let first_time = start.elapsed();

    let mut probe_times = Vec::new();
    let probe_repeatedly = async {
        loop {
            let start = Instant::now();
            quorum.probe_replicas().await[0].as_ref().unwrap();
            probe_times.push(start.elapsed());
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    let (start, start_cpu_time) = (Instant::now(), read_cpu_time(cluster));
    tokio::select! {
        replies = try_join_all(queries.iter().map(|query| fetch_reply(query).map_ok(drop))) => drop(replies.unwrap()),
        () = probe_repeatedly => {}
    }
    probe_times.sort();
    println!(
        "  per reply: {:.2?} enclave CPU, {:.2?} elapsed, the first {first_time:.1?}; median probe meanwhile {:.1?}",
        (read_cpu_time(cluster) - start_cpu_time) / QUERY_COUNT,
        start.elapsed() / QUERY_COUNT,
        probe_times[probe_times.len() / 2]
    );
}

fn generate_entries(cluster: &Cluster, round: &Round, member_count: u32) -> Vec<Entry> {
    let (fixture, member_count) = (&cluster.fixture, u64::from(member_count));
    (0..member_count.div_ceil(ENTRIES_PER_JOB))
        .into_par_iter()
        .map(|job| job * ENTRIES_PER_JOB..member_count.min((job + 1) * ENTRIES_PER_JOB))
        .flat_map_iter(|devices| build_entries(fixture, round, devices))
        .collect()
}

/// Returns when replica 0 last worked, once it has been idle for a second.
async fn wait_until_idle(cluster: &Cluster) -> Instant {
    let (mut last_change, mut cpu_time) = (Instant::now(), read_cpu_time(cluster));
    while last_change.elapsed() < Duration::from_secs(1) {
        tokio::time::sleep(Duration::from_millis(10)).await;
        let previous_time = std::mem::replace(&mut cpu_time, read_cpu_time(cluster));
        if cpu_time != previous_time {
            last_change = Instant::now();
        }
    }
    last_change
}

fn read_cpu_time(cluster: &Cluster) -> Duration {
    let threads = fs::read_dir(cluster.get_process_directory(0).join("task")).unwrap();
    let read_thread_time = |thread: io::Result<fs::DirEntry>| {
        let file_name = format!("task/{}/schedstat", thread.unwrap().file_name().display());
        Duration::from_nanos(read_process_number(cluster, &file_name, ""))
    };
    threads.map(read_thread_time).sum()
}

fn read_address_space_bytes(cluster: &Cluster) -> f64 {
    (read_process_number(cluster, "status", "VmPeak:") << 10) as f64
}

/// Reads the number after `label` in one of replica 0's files under /proc.
fn read_process_number(cluster: &Cluster, file_name: &str, label: &str) -> u64 {
    let text = fs::read_to_string(cluster.get_process_directory(0).join(file_name)).unwrap();
    let (_, rest) = text.split_once(label).unwrap();
    rest.split_whitespace().next().unwrap().parse().unwrap()
}

async fn read_peak_bytes(quorum: &Quorum) -> f64 {
    let statuses = quorum.probe_replicas().await;
    let peaks = statuses.iter().map(|status| {
        status
            .as_ref()
            .expect("the replica is up")
            .peak_memory_bytes
            .unwrap()
    });
    peaks.max().unwrap() as f64
}
