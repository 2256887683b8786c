//! When staging memory becomes resident, and when it is released.

use onesum_testing::wait_until_async;

use super::harness::{Cluster, TestNode, crash};
use super::partial_upload::{send_prefix, wait_for_prefix};

const SLAB_SIZE: usize = 16 << 20;

fn count_allocated_bytes(node: &TestNode) -> usize {
    let staging = &node.state.upgrade().unwrap().task.staging;
    staging.measure_usage().allocated_bytes
}

async fn wait_for_slabs(node: &TestNode, slab_count: usize) {
    wait_until_async("the slabs are prefaulted", async || {
        count_allocated_bytes(node) > (slab_count - 1) * SLAB_SIZE
    })
    .await;
}

async fn finish_rounds(cluster: &Cluster, node: &TestNode, round_count: usize) {
    for _ in 0..round_count {
        let round = cluster.read_head().await.open_round();
        cluster.close_round().await;
        cluster.fetch_outcome(node, round).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_idle_node_allocates_only_its_resident_bytes() {
    let mut cluster = Cluster::new(130_001);
    let default_node = cluster.start_node().await;
    cluster.settings.staging.resident_bytes = Some(2 * SLAB_SIZE as u64);
    wait_for_slabs(&cluster.start_node().await, 2).await;
    assert_eq!(count_allocated_bytes(&default_node), 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn memory_is_prefaulted_before_the_bytes_of_open_uploads_arrive() {
    let cluster = Cluster::new(130_001);
    let node = cluster.start_node().await;
    let mut streams = Vec::new();
    // Their first chunks take half of one slab.
    for phone in cluster.prepare_phones(&cluster.fetch_open_round(&node).await, 32) {
        streams.push(send_prefix(&node, &phone, 1).await);
        wait_for_prefix(&node, &phone, 1).await;
    }
    wait_for_slabs(&node, 2).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restarted_node_prefaults_for_the_load_of_the_last_round() {
    let mut cluster = Cluster::new(130_001);
    cluster.settings.staging.memory_bytes = Some(256 << 20);
    cluster.set_round_seconds(180).await;
    let node = cluster.start_node().await;
    // A twelfth of them fill a slab, even if the head still lists the crashed node.
    cluster.fill_round(&node, 400).await;
    finish_rounds(&cluster, &node, 1).await;
    crash(node).await;
    wait_for_slabs(&cluster.start_node().await, 1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn memory_outlasts_a_few_quiet_rounds_and_is_then_released() {
    let cluster = Cluster::new(10);
    let node = cluster.start_node().await;
    cluster.fill_round(&node, 20).await;
    finish_rounds(&cluster, &node, 4).await;
    assert!(count_allocated_bytes(&node) > 0);
    wait_until_async("the memory is released", async || {
        finish_rounds(&cluster, &node, 1).await;
        count_allocated_bytes(&node) == 0
    })
    .await;
}
