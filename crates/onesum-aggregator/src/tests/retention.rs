//! Results expire by the map's `retained_rounds`, at a boundary that never moves back.

use std::sync::Arc;

use onesum_admin::{BackupManifest, RepairMode, ResultRetention};
use onesum_protocol::RoundNumber;
use onesum_protocol::api::{self, ErrorCode};
use onesum_state::ledger::{Duty, ProcessId, keys};
use onesum_storage::testing::{Call, CallKind, Fault, FaultInjector};
use onesum_storage::{BlobStore, Ledger, Transaction};
use onesum_testing::wait_for_value;

use super::halts::wait_for_reason;
use super::harness::*;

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
async fn a_node_keeps_exactly_the_retained_rounds() {
    let cluster = Cluster::new(1);
    let node = cluster.start_node().await;
    cluster.set_retained_rounds(4).await;
    finish_rounds(&cluster, &node, 5).await;
    wait_for_deletion(&cluster, "results/1").await;
    assert_eq!(cluster.count_blobs("results/2").await, 3);
    (node.get(&api::build_members_path(RoundNumber(2))).await).unwrap();
}

async fn raise_retention_after_expiry(cluster: &Cluster) -> TestNode {
    cluster.set_retained_rounds(1).await;
    let node = cluster.start_node().await;
    finish_rounds(cluster, &node, 2).await;
    wait_for_deletion(cluster, "results/1").await;
    crash(node).await;

    cluster.set_retained_rounds(100).await;
    cluster.start_node().await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_deleted_result_stays_expired_after_retained_rounds_is_raised() {
    let cluster = Cluster::new(1);
    let node = raise_retention_after_expiry(&cluster).await;
    let reply = node.get(&api::build_members_path(RoundNumber(1))).await;
    assert_eq!(get_code(reply), Some(ErrorCode::ResultExpired));
}

#[tokio::test(flavor = "multi_thread")]
async fn nothing_is_deleted_before_three_replicas_hold_the_boundary() {
    let cluster = Cluster::new(1);
    let node = cluster.start_node().await;
    finish_rounds(&cluster, &node, 3).await;
    wait_for_value(async || (cluster.count_blobs("outcomes").await == 9).then_some(())).await;
    crash(node).await;
    let node = cluster.start_node().await;
    let replicas = &cluster.enclave.replicas[..2];
    replicas.iter().for_each(|replica| replica.stop());
    cluster.set_retained_rounds(1).await;
    // The next holder of the duty begins with a pass.
    let lease = cluster
        .read_head()
        .await
        .build_lease(Duty::Maintain, ProcessId(0));
    let _any_holder_suffices = cluster.ledger.commit(lease).await.unwrap();
    node.faults.take_calls();
    wait_for_value(async || {
        let mut calls = node.faults.take_calls().into_iter();
        calls.find(|call| call.matches(CallKind::ListBlobs, "results"))
    })
    .await;
    tokio::time::sleep(std::time::Duration::from_secs(1)).await;
    assert_eq!(cluster.count_blobs("results/1").await, 3);

    replicas.iter().for_each(|replica| replica.restart());
    cluster.close_round().await;
    wait_for_deletion(&cluster, "results/1").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn results_expire_while_the_ledger_takes_no_write() {
    let cluster = Cluster::new(1);
    let node = cluster.start_node().await;
    finish_rounds(&cluster, &node, 1).await;
    cluster.set_retained_rounds(1).await;
    (node.faults).inject_always(Fault::FailBefore, |call| {
        call.matches(CallKind::Commit, keys::RETENTION)
            || call.matches(CallKind::Commit, "refusals/")
    });
    cluster.close_round().await;
    wait_for_deletion(&cluster, "results/1").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_raised_setting_outlasts_a_rollback_or_the_loss_of_the_ledger() {
    let cluster = Cluster::new(1);
    cluster.set_retained_rounds(1).await;
    crash(cluster.start_node().await).await;
    let snapshot = cluster.ledger.create_snapshot();
    cluster.set_retained_rounds(100).await;
    let node = cluster.start_node().await;
    finish_rounds(&cluster, &node, 3).await;
    crash(node).await;

    for is_lost in [false, true] {
        match is_lost {
            true => cluster.replace_ledger().await,
            false => cluster.ledger.restore_snapshot(&snapshot),
        }
        let node = cluster.start_node().await;
        assert_eq!(
            cluster.read_head().await.map.value.task.retained_rounds,
            100
        );
        (node.get(&api::build_members_path(RoundNumber::FIRST)).await).unwrap();
        crash(node).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_deleted_result_stays_expired_after_a_raise_and_the_loss_of_the_ledger() {
    let cluster = Cluster::new(1);
    let snapshot = cluster.ledger.create_snapshot();
    crash(raise_retention_after_expiry(&cluster).await).await;
    for is_lost in [false, true] {
        match is_lost {
            true => cluster.replace_ledger().await,
            false => cluster.ledger.restore_snapshot(&snapshot),
        }
        let node = cluster.start_node().await;
        let code = get_code(node.get(&api::build_members_path(RoundNumber(1))).await);
        assert_eq!(code, Some(ErrorCode::ResultExpired));
        crash(node).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_on_an_inactive_snapshot_calls_no_expired_result_lost() {
    let mut cluster = Cluster::new(1);
    cluster.set_retained_rounds(1).await;
    let node = cluster.start_node().await;
    finish_rounds(&cluster, &node, 1).await;
    let snapshot = cluster.ledger.create_snapshot();
    cluster.close_round().await;
    wait_for_deletion(&cluster, "results/1").await;
    crash(node).await;

    cluster.ledger = snapshot;
    let node = cluster.spawn_node().await;
    wait_for_reason(&node, "onesum activate").await;
    let reply = node.get(&api::build_members_path(RoundNumber(1))).await;
    assert_eq!(get_code(reply), Some(ErrorCode::Unavailable));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_drops_the_boundary_of_a_forked_epoch() {
    let (mut cluster, directory) = (Cluster::new(1), tempfile::tempdir().unwrap());
    crash(cluster.start_node().await).await;
    let original = &cluster.enclave.fixture;
    let fork = original.recover(None, 1);
    let mut manifest = BackupManifest {
        epochs: fork.trust.task.to_chain(),
        ..BackupManifest::new(original.trust.task.digest())
    };
    manifest.retention.first_retained_round = Some(RoundNumber(1_000_000_500));
    let path = directory.path().join("backup.bin");
    std::fs::write(&path, manifest.encode_file()).unwrap();
    cluster.recover_task().await;
    cluster.recover_task().await;

    let admin = cluster.verify_ledger().await;
    (admin
        .write_backup(directory.path(), ResultRetention::All)
        .await)
        .unwrap();
    let manifest = BackupManifest::decode_file(&std::fs::read(path).unwrap()).unwrap();
    assert!(manifest.retention.first_retained_round <= Some(RoundNumber(1_000_001)));
}

/// Returns a stopped cluster whose ledger has no record that round 1 has expired.
async fn lose_retention_boundary() -> Cluster {
    let cluster = Cluster::new(1);
    cluster.set_retained_rounds(1).await;
    let node = cluster.start_node().await;
    finish_rounds(&cluster, &node, 2).await;
    wait_for_deletion(&cluster, "results/1").await;
    crash(node).await;
    let deletion = Transaction::new().delete(keys::RETENTION);
    let _unconditional = cluster.ledger.commit(deletion).await.unwrap();
    crash(cluster.start_node().await).await;
    cluster
}

async fn list_lost_rounds(cluster: &Cluster, faults: &FaultInjector) -> Vec<u64> {
    let directory = tempfile::tempdir().unwrap();
    let admin = cluster
        .verify_ledger_on(cluster.open_dependencies(faults))
        .await;
    let report = admin.write_backup(directory.path(), ResultRetention::All);
    let ranges = report.await.unwrap().lost_rounds.into_iter();
    ranges.flat_map(|one| one.start.0..one.end.0).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_does_not_report_as_lost_what_an_earlier_release_has_expired() {
    let cluster = lose_retention_boundary().await;
    assert!(
        list_lost_rounds(&cluster, &FaultInjector::new())
            .await
            .is_empty()
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_skips_a_result_that_expires_during_its_copy() {
    for is_read_failing in [false, true] {
        let (cluster, faults) = (Cluster::new(1), FaultInjector::new());
        cluster.set_retained_rounds(1).await;
        let node = cluster.start_node().await;
        finish_rounds(&cluster, &node, 1).await;
        // The results are listed first.
        let listing = faults.inject_always(Fault::BlockBefore, |call| {
            call.matches(CallKind::ListBlobs, "outcomes/")
        });
        let _read = faults.inject_always(Fault::FailBefore, move |call| {
            is_read_failing && call.matches(CallKind::GetBlob, "results/1/")
        });
        let expiry = async {
            listing.wait_until_triggered().await;
            cluster.close_round().await;
            wait_for_deletion(&cluster, "results/1").await;
            listing.release().await;
        };
        let (lost_rounds, ()) = tokio::join!(list_lost_rounds(&cluster, &faults), expiry);
        assert!(lost_rounds.is_empty(), "{lost_rounds:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restored_result_does_not_make_a_backup_report_expired_ones_as_lost() {
    let cluster = lose_retention_boundary().await;
    put_single_copies(&cluster, "results/1", 1).await;
    let blobs = cluster.open_dependencies(&FaultInjector::new()).blobs;
    for name in blobs.list("results/2").await.unwrap() {
        blobs.delete(&name).await.unwrap();
    }
    wait_for_deletion(&cluster, "results/2").await;
    assert_eq!(list_lost_rounds(&cluster, &FaultInjector::new()).await, [2]);
}

#[tokio::test(flavor = "multi_thread")]
async fn no_expired_result_is_repaired_from_a_store_that_cannot_delete() {
    let (cluster, faults) = (Cluster::new(1), FaultInjector::new());
    cluster.set_retained_rounds(1).await;
    let is_deletion = |call: &Call| call.matches(CallKind::DeleteBlob, "results/1/");
    let deletion = faults.inject_always(Fault::FailBefore, is_deletion);
    let healthy = FaultInjector::new();
    let node = cluster
        .start_node_on(cluster.open_with_faulty_store(2, &faults, &healthy))
        .await;
    finish_rounds(&cluster, &node, 2).await;
    deletion.wait_until_triggered().await;

    let is_write = |call: &Call| call.matches(CallKind::PutBlob, "results/1/");
    let write = healthy.inject_always(Fault::FailAfter, is_write);
    // A repair copies in the order of the names.
    put_single_copies(&cluster, "results/9", 1).await;
    cluster.close_round().await;
    wait_for_value(async || (cluster.count_blobs("results/9").await == 3).then_some(())).await;
    assert_eq!(write.get_trigger_count(), 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_scrub_copies_no_expired_result() {
    let cluster = Cluster::new(1);
    cluster.set_retained_rounds(1).await;
    let node = cluster.start_node().await;
    finish_rounds(&cluster, &node, 2).await;
    wait_for_deletion(&cluster, "results/1").await;
    crash(node).await;
    for directory in ["results/1", "results/9"] {
        put_single_copies(&cluster, directory, 1).await;
    }
    let admin = cluster.verify_ledger().await;
    assert!((admin.repair_stores(RepairMode::Scrub).await.unwrap()).is_complete());
    assert_eq!(cluster.count_blobs("results/9").await, 3);
    assert_eq!(cluster.count_blobs("results/1").await, 1);
}

async fn put_single_copies(cluster: &Cluster, directory: &str, count: u8) {
    let store = BlobStore::from_backends(vec![Arc::new(cluster.stores[0].clone())]).unwrap();
    for index in 0..count {
        store.put(directory, vec![index].into()).await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn results_expire_while_a_repair_runs() {
    let cluster = Cluster::new(1);
    cluster.set_retained_rounds(1).await;
    let node = cluster.start_node().await;
    let is_copy = |call: &Call| call.matches(CallKind::PutBlob, "results/9");
    let repair = node.faults.inject_always(Fault::BlockBefore, is_copy);
    put_single_copies(&cluster, "results/9", 200).await;
    finish_rounds(&cluster, &node, 1).await;
    repair.wait_until_triggered().await;
    cluster.close_round().await;
    wait_for_deletion(&cluster, "results/1").await;
}
