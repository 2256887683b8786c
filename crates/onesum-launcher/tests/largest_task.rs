//! The memory of a real, capped process at the limits of a task.

mod common;

use common::Cluster;
use common::load::Load;
use futures::future::join_all;
use onesum_crypto::{MAX_CLIENTS, MAX_DIMENSION};
use onesum_enclave::MAX_WORKER_COUNT;
use onesum_protocol::ENCLAVE_MEMORY_CAP_BYTES;

/// Its proofs take the most memory to verify.
const NORM_BOUND: u64 = 1 << 38;

/// Filling the device tables needs up to 1,000,000 members, so the test leaves memory for them
/// instead: 2.9 MB beside two rounds' sums, and 3.6 MB while a table grows.
const RESERVED_BYTES: u64 = 6_500_000;

#[tokio::test(flavor = "multi_thread")]
async fn largest_task_fits_the_cap_while_feeders_reset_each_other() {
    let cluster = Cluster::start_with(6, |parameters| {
        (parameters.dimension, parameters.max_clients) = (MAX_DIMENSION as u32, MAX_CLIENTS);
        parameters.norm_bound = Some(NORM_BOUND);
    })
    .await;
    let load = Load::prepare(&cluster).await;
    load.release_first_round().await;
    let run_feeder = async |_| {
        for _ in 0..4 {
            assert!(load.feed_batches(&load.batches[0]).await);
        }
    };
    let feeders = join_all((0..2 * MAX_WORKER_COUNT).map(run_feeder));
    tokio::join!(feeders, load.run_everything(3));
    let peak_bytes = cluster.read_process_status(0).vmpeak.unwrap() << 10;
    println!("{peak_bytes} bytes of address space");
    assert!(
        peak_bytes <= ENCLAVE_MEMORY_CAP_BYTES - RESERVED_BYTES,
        "{peak_bytes}"
    );
}
