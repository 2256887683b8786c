//! Where a node finds a round's announcement: in the ledger, or else at the enclave.

use onesum_protocol::{DESCRIPTOR_LOOKAHEAD, RoundNumber};
use onesum_state::ledger::keys;
use onesum_storage::testing::{CallKind, Fault};
use onesum_testing::wait_for_value;

use super::harness::{Cluster, crash};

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

/// A device that gets the same outdated keys three times gives up.
#[tokio::test(flavor = "multi_thread")]
async fn a_node_announces_the_key_of_a_joined_replica_while_the_ledger_refuses_the_announcement() {
    let cluster = Cluster::new(2);
    let node = cluster.start_node().await;
    let fetch_key = async || {
        let round = cluster.fetch_open_round(&node).await;
        round.round_keys()[2].as_ref().map(|key| key.to_bytes())
    };
    let old_key = wait_for_value(&fetch_key).await;
    let writes = node.faults.inject_always(Fault::FailBefore, |call| {
        call.matches(CallKind::Commit, "/announcement")
    });
    cluster.enclave.replicas[2].wipe();
    wait_for_value(async || fetch_key().await.filter(|key| *key != old_key)).await;
    writes.wait_until_triggered().await;
}
