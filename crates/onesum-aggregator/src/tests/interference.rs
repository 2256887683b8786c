//! Slow work of one part, which must neither stall nor multiply that of another.

use std::sync::Arc;

use onesum_protocol::api::{self, ErrorCode};
use onesum_protocol::{DeviceId, RoundNumber};
use onesum_storage::testing::{CallKind, Fault};
use onesum_testing::wait_for_value;

use super::harness::{Cluster, TestNode, get_code};

/// Waits until the leader has written the clock `tick_count` more times, at least 0.5 s apart.
async fn wait_for_ticks(cluster: &Cluster, tick_count: u64) {
    let read_count = async || cluster.read_head().await.clock.value.tick_count;
    let target = read_count().await + tick_count;
    wait_for_value(async || (read_count().await >= target).then_some(())).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_slow_read_of_revocations_stalls_nothing_and_covers_only_the_changed_shard() {
    let cluster = Cluster::new(2);
    let node = cluster.start_node().await;
    let revoked = cluster
        .prepare_phones(&cluster.fetch_open_round(&node).await, 1)
        .remove(0);
    let scan = (node.faults).inject_always(Fault::BlockBefore, |call| {
        call.matches(CallKind::Scan, "revoked/")
    });
    node.faults.take_calls();
    let admin = cluster.connect_ledger_admin();
    admin.revoke_devices(&[revoked.device.id()]).await.unwrap();
    scan.wait_until_triggered().await;

    wait_for_ticks(&cluster, 10).await;
    cluster.fill_round(&node, 1).await;
    scan.release().await;
    wait_for_ticks(&cluster, 2).await;
    assert_eq!(
        get_code(node.upload(&revoked).await),
        Some(ErrorCode::Revoked)
    );
    let calls = node.faults.take_calls().into_iter();
    let scans = calls.filter(|call| call.matches(CallKind::Scan, "revoked/"));
    let prefixes: Vec<_> = scans.flat_map(|call| call.keys).collect();
    assert_eq!(
        prefixes,
        [format!("revoked/{:02x}", revoked.device.id().0[0])]
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_slow_finalization_attracts_no_other_node_until_it_stops() {
    let cluster = Cluster::new(2);
    let mut nodes = Vec::new();
    for _ in 0..4 {
        nodes.push(cluster.start_node().await);
    }
    let phones = cluster.fill_round(&nodes[0], 1_000).await;
    let block_reads = |node: &TestNode| {
        (node.faults).inject_always(Fault::BlockBefore, |call| {
            call.matches(CallKind::GetBlob, "checkpoints/")
        })
    };
    let reads: Vec<_> = nodes.iter().map(block_reads).collect();
    // Repair reads checkpoints too, but only a finalizer stores the member list.
    let mut has_finalized = [false; 4];
    let mut list_finalizers = || {
        for (node, has_finalized) in nodes.iter().zip(&mut has_finalized) {
            *has_finalized |= (node.faults.take_calls().iter())
                .any(|call| call.matches(CallKind::PutBlob, "results/"));
        }
        let indexes = (0..nodes.len()).filter(|&index| has_finalized[index]);
        indexes.collect::<Vec<_>>()
    };
    cluster.pass_deadline().await;
    wait_for_ticks(&cluster, 20).await;
    let finalizers = list_finalizers();
    assert_eq!(finalizers.len(), 1);

    // Any node may have become the leader while the round was filled.
    let stopped_index = finalizers[0];
    nodes[stopped_index].task.abort();
    wait_for_ticks(&cluster, 20).await;
    assert_eq!(list_finalizers().len(), 2);
    for index in (0..nodes.len()).filter(|&index| index != stopped_index) {
        reads[index].release().await;
    }
    let running_node = &nodes[(stopped_index + 1) % nodes.len()];
    cluster.assert_published(running_node, &phones).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn lookups_in_old_rounds_leave_the_latest_member_list_cached() {
    let cluster = Cluster::new(2);
    let node = cluster.start_node().await;
    let last_round = RoundNumber(12);
    for round in (1..=last_round.0).map(RoundNumber) {
        cluster.close_round().await;
        cluster.fetch_outcome(&node, round).await;
    }
    let (archive, head) = (
        node.state.upgrade().unwrap().archive.clone(),
        cluster.read_head().await,
    );
    let outcome = archive.load_outcome(&head, last_round).await.unwrap();
    let list = archive.load_members(&head, &outcome).await.unwrap();
    for round in (1..=10).map(RoundNumber).cycle().take(500) {
        let lookup = node
            .get(&api::build_update_path(round, DeviceId([0; 16])))
            .await;
        assert_eq!(get_code(lookup), Some(ErrorCode::RoundClosed));
    }
    assert!(Arc::ptr_eq(
        &list,
        &archive.load_members(&head, &outcome).await.unwrap()
    ));
}
