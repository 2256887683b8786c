//! Aggregators with different `retained_rounds` share one boundary, which never moves back.

use onesum_protocol::RoundNumber;
use onesum_protocol::api::{self, ErrorCode};
use onesum_storage::{Ledger, Transaction};
use onesum_testing::wait_for_value;

use super::harness::*;
use crate::ledger::keys;

async fn finish_rounds(cluster: &Cluster, node: &TestNode, round_count: u64) {
    for round in (1..=round_count).map(RoundNumber) {
        cluster.close_round().await;
        cluster.fetch_outcome(node, round).await;
    }
}

async fn wait_for_deletion(cluster: &Cluster, directory: &str) {
    wait_for_value(async || (cluster.count_blobs(directory).await == 0).then_some(())).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_keeps_the_results_that_a_stopped_node_retains() {
    let mut cluster = Cluster::new(1);
    cluster.settings.retained_rounds = 4;
    drop(cluster.start_node().await);
    cluster.settings.name = "added".into();
    cluster.settings.retained_rounds = 1;
    let node = cluster.start_node().await;
    finish_rounds(&cluster, &node, 5).await;
    wait_for_deletion(&cluster, "results/1").await;
    assert_eq!(cluster.count_blobs("results/2").await, 3);
    (node.get(&api::build_members_path(RoundNumber(2))).await).unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_deleted_result_stays_expired_after_retained_rounds_is_raised() {
    let mut cluster = Cluster::new(1);
    cluster.settings.retained_rounds = 1;
    let node = cluster.start_node().await;
    finish_rounds(&cluster, &node, 2).await;
    wait_for_deletion(&cluster, "results/1").await;
    drop(node);

    cluster.settings.retained_rounds = 100;
    let node = cluster.start_node().await;
    let reply = node.get(&api::build_members_path(RoundNumber(1))).await;
    assert_eq!(get_code(reply), Some(ErrorCode::ResultExpired));
}

#[tokio::test(flavor = "multi_thread")]
async fn nothing_is_deleted_just_after_the_ledger_lost_the_largest_setting() {
    let mut cluster = Cluster::new(1);
    let node = cluster.start_node().await;
    finish_rounds(&cluster, &node, 3).await;
    crash(node).await;
    let deletion = Transaction::new().delete(keys::RETENTION);
    let _unconditional = cluster.ledger.commit(deletion).await.unwrap();
    cluster.stores[0].clear();

    cluster.settings.name = "added".into();
    cluster.settings.retained_rounds = 1;
    let _node = cluster.start_node().await;
    // Each pass of maintenance deletes before it repairs.
    let count_changed_copies =
        async || Some(cluster.count_blobs("results/1").await).filter(|&count| count != 2);
    assert_eq!(wait_for_value(count_changed_copies).await, 3);
    cluster.close_round().await;
    wait_for_deletion(&cluster, "results/1").await;
}
