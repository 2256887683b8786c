//! Where a node finds a round's announcement: in the ledger, or else at the enclave.

use std::sync::Arc;

use onesum_protocol::api::CURRENT_ROUND_PATH;
use onesum_protocol::{DESCRIPTOR_LOOKAHEAD, RoundNumber};
use onesum_quorum::testing::TestReplicas;
use onesum_state::ledger::keys;
use onesum_storage::testing::{CallKind, Fault, FaultInjector};
use onesum_testing::wait_for_value;

use super::harness::{Cluster, TestNode, crash};
use crate::announcements::Announcements;

#[tokio::test(flavor = "multi_thread")]
async fn a_new_leader_reads_announcements_from_the_ledger() {
    let cluster = Cluster::new(2);
    let node = cluster.start_node().await;
    cluster.close_round().await;
    cluster.fetch_outcome(&node, RoundNumber::FIRST).await;
    cluster.fetch_open_round(&node).await;
    cluster.wait_for_announcement(RoundNumber(2)).await;
    crash(node).await;

    let old_leader = cluster.read_head().await.clock.value.leader;
    let node = cluster.spawn_node().await;
    let reads = node.faults.inject_always(Fault::BlockBefore, |call| {
        call.matches(CallKind::Get, "/announcement")
    });
    wait_for_value(async || {
        (cluster.read_head().await.clock.value.leader != old_leader).then_some(())
    })
    .await;
    let leader_clock = cluster.read_head().await.clock.value;
    wait_for_value(async || (cluster.read_head().await.clock.value != leader_clock).then_some(()))
        .await;
    reads.release().await;
    cluster.fill_round(&node, 1).await;
    let (calls, key) = (
        node.faults.take_calls(),
        keys::build_announcement_key(RoundNumber(2)),
    );
    assert!(!(calls.iter()).any(|call| call.matches(CallKind::Commit, &key)));
}

#[tokio::test(flavor = "multi_thread")]
async fn the_leader_looks_for_a_new_announcement_in_the_ledger_once() {
    let cluster = Cluster::new(2);
    let node = cluster.start_node().await;
    cluster.close_round().await;
    let round = RoundNumber(1 + DESCRIPTOR_LOOKAHEAD);
    cluster.wait_for_announcement(round).await;
    let key = keys::build_announcement_key(round);
    let calls = node.faults.take_calls();
    let reads = calls
        .iter()
        .filter(|call| call.matches(CallKind::Get, &key));
    assert_eq!(reads.count(), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn replicas_generate_a_ratchet_only_before_the_first_announcement() {
    let cluster = Cluster::with_enclave(TestReplicas::without_ratchet(|_| {}));
    let replicas = &cluster.enclave.replicas;
    replicas[3].stop();
    let node = cluster.spawn_node().await;
    wait_for_unready_reason(&node, "have yet to generate their ratchet").await;
    replicas[3].restart();
    cluster.wait_for_announcement(RoundNumber::FIRST).await;
    crash(node).await;

    // Requests that the node has sent outlive it.
    replicas.iter().for_each(|replica| replica.stop());
    replicas.iter().for_each(|replica| replica.wipe());
    let (ledger, quorum) = (Arc::new(cluster.ledger.clone()), cluster.enclave.connect());
    let successor = Announcements::new(cluster.trust().clone(), ledger, quorum);
    let head = cluster.read_head().await;
    successor.generate_ratchet(&head).await.unwrap();
    let node = cluster.spawn_node().await;
    wait_for_unready_reason(&node, "the task is halted").await;
    assert!(!(replicas.iter()).any(|replica| replica.has_ratchet_or_candidate()));
}

#[tokio::test(flavor = "multi_thread")]
async fn replicas_generate_a_ratchet_after_every_round_of_the_lookahead_has_closed() {
    let cluster = Cluster::with_enclave(TestReplicas::without_ratchet(|_| {}));
    cluster.enclave.replicas[3].stop();
    let node = cluster.spawn_node().await;
    wait_for_unready_reason(&node, "have yet to generate their ratchet").await;
    for _ in 0..=DESCRIPTOR_LOOKAHEAD {
        cluster.close_round().await;
    }
    crash(node).await;
    cluster.enclave.replicas[3].restart();
    let node = cluster.start_node().await;
    let round = cluster.fetch_open_round(&node).await;
    assert_eq!(round.number(), RoundNumber(DESCRIPTOR_LOOKAHEAD + 2));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_first_start_without_the_ledger_names_the_ledger() {
    let cluster = Cluster::with_enclave(TestReplicas::without_ratchet(|_| {}));
    let faults = FaultInjector::new();
    let _outage = faults.inject_always(Fault::FailBefore, |_| true);
    let node = cluster
        .spawn_node_with(|parts| parts.ledger = faults.wrap_ledger(Arc::clone(&parts.ledger)))
        .await;
    wait_for_unready_reason(&node, "cannot read the ledger").await;
}

async fn wait_for_unready_reason(node: &TestNode, expected: &str) {
    wait_for_value(async || {
        let problem = node.get(CURRENT_ROUND_PATH).await.err()?;
        problem.to_string().contains(expected).then_some(())
    })
    .await;
}
