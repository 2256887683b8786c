//! Fifty full-size tasks on real, capped processes.

mod common;

use common::Cluster;
use common::load::{Load, MAX_PEAK_BYTES};
use futures::future::join_all;
use onesum_quorum::testing::create_task;

const TASK_COUNT: usize = 50;

/// These tasks have full batches, and close their first rounds together, when open rounds fill the memory.
const BUSY_TASK_COUNT: usize = 6;

#[tokio::test(flavor = "multi_thread")]
async fn fifty_full_size_tasks_share_one_replica_under_the_memory_target() {
    let cluster = Cluster::start_with(6, |parameters| {
        (parameters.dimension, parameters.max_clients) = (2_000_000, 40_000);
    })
    .await;
    let (quorum, mut loads) = (cluster.connect(), vec![Load::prepare(&cluster).await]);
    for task_index in 1..TASK_COUNT {
        let fixture = create_task(&quorum, &cluster.fixture, &task_index.to_string(), |_| {}).await;
        let max_count = if task_index < BUSY_TASK_COUNT {
            usize::MAX
        } else {
            1
        };
        loads.push(Load::prepare_task(&cluster, &quorum, &fixture, max_count).await);
    }
    let feed_results = join_all(loads.iter().map(|load| load.feed_batches(&load.batches[0]))).await;
    let fed_count = feed_results.iter().filter(|is_fed| **is_fed).count();
    assert!((20..TASK_COUNT).contains(&fed_count), "{fed_count}");

    let sign_batches = async |load: &Load| {
        let repeat_count = if load.uploads.len() > 1 { 8 } else { 1 };
        join_all((0..repeat_count).map(|_| load.sign_batch(load.uploads.len(), true))).await;
        load.feed_batches(&load.batches[1]).await;
    };
    let releases = join_all(
        loads[..BUSY_TASK_COUNT]
            .iter()
            .map(Load::release_first_round),
    );
    tokio::join!(releases, join_all(loads.iter().map(sign_batches)));
    for index in 0..6 {
        let status = cluster.read_process_status(index);
        let [address_space, resident] =
            [status.vmpeak, status.vmhwm].map(|size| size.unwrap() << 10);
        println!("replica {index}: {address_space} bytes of address space, {resident} resident");
        assert!(address_space <= MAX_PEAK_BYTES);
    }
}
