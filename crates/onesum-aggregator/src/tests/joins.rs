//! Replicas that lose their disks in service, and join again.

use onesum_protocol::RoundNumber;
use onesum_protocol::api::{self, Membership, Status};
use onesum_quorum::testing::TestReplicas;
use onesum_storage::testing::{CallKind, Fault};
use onesum_testing::{wait_for_value, wait_until_async};

use super::halts::wait_for_reason;
use super::harness::{Cluster, TestNode, crash};

pub async fn fetch_status(node: &TestNode) -> Status {
    serde_json::from_slice(&node.get(api::STATUS_PATH).await.unwrap()).unwrap()
}

/// Waits until `node` reports every replica as healthy in `log_epoch`.
pub async fn wait_until_healthy(node: &TestNode, log_epoch: u64) {
    wait_until_async("every replica is healthy", async || {
        let status = fetch_status(node).await;
        status.log_epoch == Some(log_epoch)
            && (status.replicas.iter()).all(|replica| replica.error.is_none())
    })
    .await;
}

/// Each replica loses its disk in turn, so that no envelope of the earlier members opens any longer.
#[tokio::test(flavor = "multi_thread")]
async fn a_round_with_receipts_is_published_after_every_replica_has_joined_again() {
    let cluster = Cluster::new(2);
    let nodes = [cluster.start_node().await, cluster.start_node().await];
    let mut phones = cluster.fill_round(&nodes[0], 996).await;
    for (replica, log_epoch) in cluster.enclave.replicas.iter().zip(1..) {
        replica.wipe();
        let node = &nodes[log_epoch as usize % 2];
        wait_until_healthy(node, log_epoch).await;
        phones.extend(cluster.fill_round(node, 1).await);
    }
    cluster.close_round().await;
    cluster.assert_published(&nodes[1], &phones).await;
    assert!(nodes.iter().all(|node| !node.task.is_finished()));
}

#[tokio::test(flavor = "multi_thread")]
async fn every_node_announces_the_key_of_a_replica_that_has_joined() {
    let cluster = Cluster::new(2);
    let nodes = [cluster.start_node().await, cluster.start_node().await];
    // An announcement lacks the key of a replica that answered late, until it is refreshed.
    let fetch_complete_round = async |node| {
        let round = cluster.fetch_open_round(node).await;
        (round.round_keys().iter().all(Option::is_some)).then_some(round)
    };
    let old_round = wait_for_value(async || fetch_complete_round(&nodes[0]).await).await;
    let prepared = cluster.prepare_phones(&old_round, 1);
    let encode_key = |round: &onesum_protocol::Round, index: usize| {
        round.round_keys()[index].as_ref().map(|key| key.to_bytes())
    };
    cluster.enclave.replicas[2].wipe();
    for node in &nodes {
        let round = wait_for_value(async || {
            let round = fetch_complete_round(node).await?;
            (encode_key(&round, 2) != encode_key(&old_round, 2)).then_some(round)
        });
        let round = round.await;
        assert_eq!(round.descriptor(), old_round.descriptor());
        assert_eq!(encode_key(&round, 0), encode_key(&old_round, 0));
    }
    cluster.upload_all(&nodes[1], &prepared).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_that_has_joined_is_healthy_only_once_it_is_fed() {
    let cluster = Cluster::new(2);
    let node = cluster.start_node().await;
    cluster.fill_round(&node, 3).await;
    let repair = (node.faults).inject_always(Fault::FailBefore, |call| {
        call.matches(CallKind::PutBlob, "batches/")
    });
    cluster.enclave.replicas[1].wipe();
    repair.wait_until_triggered().await;
    let replica = wait_for_value(async || {
        let replica = fetch_status(&node).await.replicas.swap_remove(1);
        (replica.membership == Some(Membership::Repairing)).then_some(replica)
    });
    assert!(replica.await.error.is_some());
    wait_until_async("the metrics show an unhealthy member", async || {
        let metrics = String::from_utf8(node.get("/metrics").await.unwrap().into()).unwrap();
        metrics.contains("onesum_replica_up{replica=\"1\"} 0")
            && metrics.contains("onesum_replica_member{replica=\"1\"} 1")
            && metrics.contains("onesum_log_epoch 1")
    })
    .await;
    repair.release().await;
    wait_until_healthy(&node, 1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn six_replicas_publish_a_round_after_two_lose_their_disks_at_once() {
    let enclave = TestReplicas::with_replica_count(6, |parameters| parameters.dimension = 2);
    let cluster = Cluster::with_enclave(enclave);
    let node = cluster.start_node().await;
    let mut phones = cluster.fill_round(&node, 998).await;
    let replicas = &cluster.enclave.replicas;
    replicas[..2].iter().for_each(|replica| replica.stop());
    phones.extend(cluster.fill_round(&node, 1).await);
    replicas[..2].iter().for_each(|replica| replica.wipe());
    wait_until_healthy(&node, 2).await;

    // The two that have joined are now in every quorum.
    replicas[4..].iter().for_each(|replica| replica.stop());
    phones.extend(cluster.fill_round(&node, 1).await);
    cluster.close_round().await;
    cluster.assert_published(&node, &phones).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_loss_of_more_disks_than_a_quorum_can_spare_halts_the_task_until_a_recovery() {
    for (replica_count, lost_count) in [(4, 2), (6, 3), (4, 4)] {
        let enclave = TestReplicas::with_replica_count(replica_count, |_| {});
        let mut cluster = Cluster::with_enclave(enclave);
        let node = cluster.start_node().await;
        cluster.close_round().await;
        let outcome = cluster.fetch_outcome(&node, RoundNumber::FIRST).await;
        crash(node).await;
        let lost = &cluster.enclave.replicas[..lost_count];
        lost.iter().for_each(|replica| replica.stop());
        lost.iter().for_each(|replica| replica.wipe());
        let reason = format!("the task is halted: {lost_count} enclave replicas are no members");
        wait_for_reason(&cluster.spawn_node().await, &reason).await;

        cluster.recover_task().await;
        let epoch = cluster.trust().task.epoch().unwrap();
        assert!(epoch.follows_outcome(outcome.outcome()));
        assert_eq!(epoch.gap(), RoundNumber(2)..RoundNumber(1_000_000_001));
        let node = cluster.start_node().await;
        let round = cluster.fill_round(&node, 1).await[0].round;
        cluster.close_round().await;
        let next = cluster.fetch_outcome(&node, round).await;
        next.verify_chain(Some(&outcome)).unwrap();
    }
}
