//! Time per upload and peak memory of a real, capped enclave process.
//!
//! `cargo bench -p onesum-launcher --bench load -- int32 4 2000000 40000` names the value type (`int32`
//! or `floats`), the number of replicas, the dimension and `max_clients`. Without arguments it runs both
//! types with four and six replicas. With `ONESUM_BENCH_SWAP` set, the enclave runs as on a host with swap.

#[path = "../tests/common/mod.rs"]
mod common;

use std::time::{Duration, Instant};
use std::{fs, io};

use common::Cluster;
use common::load::Load;
use futures::future::join_all;
use onesum_enclave::{MAX_WORKER_COUNT, count_workers};
use onesum_protocol::ValueType;

/// Each measurement takes about this many uploads.
const UPLOAD_COUNT: usize = 1_024;

#[tokio::main]
async fn main() {
    let arguments = Vec::from_iter(std::env::args().skip(1).filter(|text| text != "--bench"));
    if let [value_type, numbers @ ..] = &arguments[..] {
        let parse_number = |index: usize| numbers[index].parse().expect("a number");
        return measure_task(value_type, [0, 1, 2].map(parse_number)).await;
    }
    for (value_type, replica_count) in [("int32", 4), ("int32", 6), ("floats", 4), ("floats", 6)] {
        measure_task(value_type, [replica_count, 2_000_000, 40_000]).await;
    }
}

async fn measure_task(value_type: &str, [replica_count, dimension, max_clients]: [u32; 3]) {
    let mut cluster = Cluster::start_with(replica_count as usize, |parameters| {
        (parameters.dimension, parameters.max_clients) = (dimension, max_clients);
        if value_type == "floats" {
            parameters.value_type = ValueType::Floats {
                level: 2,
                scalar_count: 2,
                scalar_bound: 300,
            };
        }
    })
    .await;
    if std::env::var_os("ONESUM_BENCH_SWAP").is_some() {
        cluster.restart_with_swap(0).await;
    }
    let load = Load::prepare(&cluster).await;
    load.release_first_round().await;
    let full_count = load.uploads.len();
    println!(
        "{dimension} {value_type}, {replica_count} replicas, max_clients {max_clients}, {} workers: {} bytes for {full_count} uploads",
        count_workers(),
        load.encode_batch(full_count, true).len()
    );
    for (role, verifies_proofs) in [("verifier", true), ("seed checker", false)] {
        for batch_size in [full_count, 1] {
            let (caller_count, repeat_count) = (
                2 * MAX_WORKER_COUNT,
                UPLOAD_COUNT / 2 / MAX_WORKER_COUNT / batch_size,
            );
            let sign_batches = async |_| {
                for _ in 0..repeat_count {
                    load.sign_batch(batch_size, verifies_proofs).await;
                }
            };
            let work = join_all((0..caller_count).map(sign_batches));
            let upload_count = caller_count * repeat_count * batch_size;
            report_time(
                &cluster,
                &format!("{role}, batches of {batch_size}"),
                upload_count,
                work,
            )
            .await;
        }
    }
    for batches in &load.batches {
        let (batch_size, repeat_count) = (batches[0].members.len(), 8);
        let work = async {
            for _ in 0..repeat_count {
                assert!(load.feed_batches(batches).await);
            }
        };
        let upload_count = repeat_count * batch_size * batches.len();
        report_time(
            &cluster,
            &format!("feed, batches of {batch_size}"),
            upload_count,
            work,
        )
        .await;
    }
    load.run_everything(8).await;
    let status = cluster.read_process_status(0);
    let [address_space, resident, locked] = [status.vmpeak, status.vmhwm, status.vmlck]
        .map(|kibibytes| (kibibytes.unwrap() << 10) as f64 / 1e6);
    println!(
        "  peak: {address_space:.1} MB of address space, {resident:.1} MB resident; {locked:.1} MB locked"
    );
}

async fn report_time(cluster: &Cluster, name: &str, upload_count: usize, work: impl Future) {
    let (start, start_cpu_time) = (Instant::now(), read_cpu_time(cluster));
    work.await;
    println!(
        "  {name}: {:.2?} of enclave CPU for each upload, {:.0} a second",
        (read_cpu_time(cluster) - start_cpu_time) / upload_count as u32,
        upload_count as f64 / start.elapsed().as_secs_f64()
    );
}

fn read_cpu_time(cluster: &Cluster) -> Duration {
    let threads = fs::read_dir(cluster.get_process_directory(0).join("task")).unwrap();
    let read_thread_time = |thread: io::Result<fs::DirEntry>| {
        let text = fs::read_to_string(thread.unwrap().path().join("schedstat")).unwrap();
        Duration::from_nanos(text.split_whitespace().next().unwrap().parse().unwrap())
    };
    threads.map(read_thread_time).sum()
}
