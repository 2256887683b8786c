//! Aggregators with different `retained_rounds` share one boundary, which never moves back.

use std::sync::Arc;

use onesum_admin::BackupManifest;
use onesum_admin::{LostRevocations, RepairMode, ResultRetention, StorageAdmin};
use onesum_protocol::RoundNumber;
use onesum_protocol::api::{self, ErrorCode};
use onesum_state::ledger::{Retention, keys};
use onesum_storage::testing::{Call, CallKind, Fault, FaultInjector, MemoryLedger};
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

async fn raise_retention_after_expiry(cluster: &mut Cluster) -> TestNode {
    cluster.settings.retained_rounds = 1;
    let node = cluster.start_node().await;
    finish_rounds(cluster, &node, 2).await;
    wait_for_deletion(cluster, "results/1").await;
    crash(node).await;

    cluster.settings.retained_rounds = 100;
    cluster.start_node().await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_deleted_result_stays_expired_after_retained_rounds_is_raised() {
    let mut cluster = Cluster::new(1);
    let node = raise_retention_after_expiry(&mut cluster).await;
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

    cluster.settings.retained_rounds = 1;
    let _node = cluster.start_node().await;
    // Each pass of maintenance deletes before it repairs.
    let count_changed_copies =
        async || Some(cluster.count_blobs("results/1").await).filter(|&count| count != 2);
    assert_eq!(wait_for_value(count_changed_copies).await, 3);
    cluster.close_round().await;
    wait_for_deletion(&cluster, "results/1").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_largest_setting_outlasts_a_rollback_or_the_loss_of_the_ledger() {
    let mut cluster = Cluster::new(1);
    cluster.settings.retained_rounds = 1;
    let small_settings = cluster.settings.clone();
    crash(cluster.start_node().await).await;
    let snapshot = cluster.ledger.create_snapshot();
    cluster.settings.name = "added".into();
    cluster.settings.retained_rounds = 100;
    let node = cluster.start_node().await;
    finish_rounds(&cluster, &node, 3).await;
    crash(node).await;
    let admin = cluster.connect_ledger_admin();
    let adoption = admin.adopt_ledger(small_settings.round_duration, LostRevocations::Refuse);
    assert!(!adoption.await.unwrap());

    cluster.settings = small_settings;
    for ledger in [snapshot, MemoryLedger::new()] {
        cluster.ledger.restore_snapshot(&ledger);
        let node = cluster.start_node().await;
        assert!((cluster.read_head().await.retention).has_setting("added", 100));
        (node.get(&api::build_members_path(RoundNumber::FIRST)).await).unwrap();
        crash(node).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_largest_setting_does_not_lapse_because_the_ledger_lost_its_renewals() {
    let mut cluster = Cluster::new(1);
    cluster.settings.retained_rounds = 1;
    let small_settings = cluster.settings.clone();
    cluster.settings.name = "added".into();
    cluster.settings.retained_rounds = 3;
    let node = cluster.start_node().await;
    let snapshot = cluster.ledger.create_snapshot();
    finish_rounds(&cluster, &node, 9).await;
    crash(node).await;
    // A start renews the setting if that is due, and writes the marks.
    crash(cluster.start_node().await).await;

    cluster.settings = small_settings;
    for ledger in [snapshot, MemoryLedger::new()] {
        cluster.ledger.restore_snapshot(&ledger);
        let node = cluster.start_node().await;
        assert!((cluster.read_head().await.retention).has_setting("added", 3));
        (node.get(&api::build_members_path(RoundNumber(7))).await).unwrap();
        crash(node).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "known issue: an expired round is reported as lost")]
async fn a_deleted_result_stays_expired_after_a_raise_and_the_loss_of_the_ledger() {
    let mut cluster = Cluster::new(1);
    crash(raise_retention_after_expiry(&mut cluster).await).await;
    cluster.ledger.restore_snapshot(&MemoryLedger::new());
    let node = cluster.start_node().await;
    let code = get_code(node.get(&api::build_members_path(RoundNumber(1))).await);
    assert_ne!(
        code,
        Some(ErrorCode::OutcomeLost),
        "known issue: an expired round is reported as lost"
    );
    assert_eq!(code, Some(ErrorCode::ResultExpired));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_on_an_unadopted_snapshot_calls_no_expired_result_lost() {
    let mut cluster = Cluster::new(1);
    cluster.settings.retained_rounds = 1;
    let node = cluster.start_node().await;
    finish_rounds(&cluster, &node, 1).await;
    let snapshot = cluster.ledger.create_snapshot();
    cluster.close_round().await;
    wait_for_deletion(&cluster, "results/1").await;
    crash(node).await;

    cluster.ledger = snapshot;
    let node = cluster.spawn_node().await;
    wait_for_reason(&node, "onesum restore").await;
    let reply = node.get(&api::build_members_path(RoundNumber(1))).await;
    assert_eq!(get_code(reply), Some(ErrorCode::Unavailable));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_drops_the_boundary_of_a_forked_epoch() {
    let (cluster, directory) = (Cluster::new(1), tempfile::tempdir().unwrap());
    let (original, settings) = (&cluster.enclave.fixture, cluster.settings.clone());
    let fork = original.recover(None, RoundNumber(1_000_002));
    let own =
        (original.recover(None, RoundNumber(1_000_001))).recover(None, RoundNumber(2_000_001));
    let manifest = BackupManifest {
        epochs: fork.trust.task.to_chain(),
        retention: Retention::from_boundary(Some(RoundNumber(1_000_500))),
        ..BackupManifest::new(original.trust.task.digest())
    };
    let path = directory.path().join("backup.bin");
    std::fs::write(&path, manifest.encode_file()).unwrap();
    let (chain, duration) = (own.trust.task.to_chain(), settings.round_duration);
    (cluster.connect_admin().begin_epoch(&chain, duration).await).unwrap();

    let dependencies = cluster.open_dependencies(&FaultInjector::new());
    let admin = StorageAdmin::new(dependencies, own.trust, settings.receipt_key, duration, 100);
    (admin
        .write_backup(directory.path(), ResultRetention::All)
        .await)
        .unwrap();
    let manifest = BackupManifest::decode_file(&std::fs::read(path).unwrap()).unwrap();
    assert!(!manifest.retention.is_expired(RoundNumber(1_000_001)));
}

/// Returns a stopped cluster whose ledger has no record that round 1 has expired.
async fn lose_retention_boundary() -> Cluster {
    let mut cluster = Cluster::new(1);
    cluster.settings.retained_rounds = 1;
    let node = cluster.start_node().await;
    finish_rounds(&cluster, &node, 2).await;
    wait_for_deletion(&cluster, "results/1").await;
    crash(node).await;
    let deletion = Transaction::new().delete(keys::RETENTION);
    let _unconditional = cluster.ledger.commit(deletion).await.unwrap();
    crash(cluster.start_node().await).await;
    cluster
}

fn connect_storage_admin(cluster: &Cluster, faults: &FaultInjector) -> StorageAdmin {
    let dependencies = cluster.open_dependencies(faults);
    let settings = cluster.settings.clone();
    let (trust, key) = (settings.trust, settings.receipt_key);
    StorageAdmin::new(dependencies, trust, key, settings.round_duration, 1)
}

async fn list_lost_rounds(cluster: &Cluster, faults: &FaultInjector) -> Vec<u64> {
    let directory = tempfile::tempdir().unwrap();
    let admin = connect_storage_admin(cluster, faults);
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
        let (mut cluster, faults) = (Cluster::new(1), FaultInjector::new());
        cluster.settings.retained_rounds = 1;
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
    let (mut cluster, faults) = (Cluster::new(1), FaultInjector::new());
    cluster.settings.retained_rounds = 1;
    let is_deletion = |call: &Call| call.matches(CallKind::DeleteBlob, "results/1/");
    let deletion = faults.inject_always(Fault::FailBefore, is_deletion);
    let healthy = FaultInjector::new();
    let backends = (cluster.stores.iter().zip([&healthy, &healthy, &faults]))
        .map(|(store, faults)| faults.wrap_backend(Arc::new(store.clone())));
    let blobs = BlobStore::from_backends(backends.collect()).unwrap();
    let node = (cluster.spawn_node_with(|dependencies| dependencies.blobs = blobs)).await;
    wait_for_value(async || node.get("/readyz").await.ok()).await;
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
    let mut cluster = Cluster::new(1);
    cluster.settings.retained_rounds = 1;
    let node = cluster.start_node().await;
    finish_rounds(&cluster, &node, 2).await;
    wait_for_deletion(&cluster, "results/1").await;
    crash(node).await;
    for directory in ["results/1", "results/9"] {
        put_single_copies(&cluster, directory, 1).await;
    }
    let admin = connect_storage_admin(&cluster, &FaultInjector::new());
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
    let mut cluster = Cluster::new(1);
    cluster.settings.retained_rounds = 1;
    let node = cluster.start_node().await;
    let is_copy = |call: &Call| call.matches(CallKind::PutBlob, "results/9");
    let repair = node.faults.inject_always(Fault::BlockBefore, is_copy);
    put_single_copies(&cluster, "results/9", 200).await;
    finish_rounds(&cluster, &node, 1).await;
    repair.wait_until_triggered().await;
    cluster.close_round().await;
    wait_for_deletion(&cluster, "results/1").await;
}
