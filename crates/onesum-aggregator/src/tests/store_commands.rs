//! The operator's commands, on stores that are silent, draining or reordered, and on an outdated ledger.

use std::collections::BTreeMap;
use std::sync::Arc;

use onesum_admin::BackupManifest;
use onesum_admin::{RepairMode, ResultRetention, StorageAdmin};
use onesum_protocol::RoundNumber;
use onesum_state::store_binding::ForeignStores;
use onesum_storage::testing::{CallKind, Fault, FaultInjector, MemoryBackend};
use onesum_storage::{Backend, BackendConfig, BlobStore, Ledger, StoreId, StoreSet, Transaction};

use super::harness::{Cluster, crash};
use crate::AggregatorError;

async fn connect_admin(
    cluster: &Cluster,
    backends: Vec<Arc<dyn Backend>>,
    archive_count: usize,
) -> StorageAdmin {
    let settings = cluster.settings.clone();
    let ledger_admin = cluster.connect_ledger_admin();
    let initialization = ledger_admin.initialize_ledger(settings.round_duration);
    initialization.await.unwrap();
    let mut dependencies = cluster.open_dependencies(&FaultInjector::new());
    let stores = StoreSet::from_backends(backends, archive_count, |_, _| unreachable!());
    dependencies.blobs = BlobStore::new(stores.unwrap());
    let (trust, key) = (settings.trust, settings.receipt_key);
    StorageAdmin::new(dependencies, trust, key, settings.round_duration, 100)
}

fn list_backends(cluster: &Cluster) -> Vec<Arc<dyn Backend>> {
    (cluster.stores.iter())
        .map(|store| Arc::new(store.clone()) as _)
        .collect()
}

#[tokio::test(start_paused = true)]
async fn a_repair_does_not_wait_for_a_silent_store_in_each_directory() {
    let (cluster, faults) = (Cluster::new(1), FaultInjector::new());
    let mut backends = list_backends(&cluster);
    backends[0] = faults.wrap_backend(backends[0].clone());
    let admin = connect_admin(&cluster, backends, 3).await;
    (admin.binder.bind_stores(ForeignStores::Refuse).await).unwrap();
    // A round after a recovery follows a thousand directories of certificates.
    (admin.blobs.put("results/1000001", "sum".into()).await).unwrap();
    let listing = faults.inject_always(Fault::BlockBefore, |call| {
        call.matches(CallKind::ListBlobs, "outcomes/")
    });
    let report = admin.repair_stores(RepairMode::List).await.unwrap();
    assert_eq!(report.unreachable_backends.len(), 1);
    assert_eq!(listing.get_trigger_count(), 3);
}

#[tokio::test]
async fn a_draining_store_does_not_count_as_a_second_copy() {
    let cluster = Cluster::new(1);
    let admin = connect_admin(&cluster, list_backends(&cluster)[..2].to_vec(), 1).await;
    let drain = admin.admin.change_stores(|changes| {
        changes.draining = Some(StoreId(0));
        Ok(())
    });
    drain.await.unwrap();
    let report = admin.repair_stores(RepairMode::List).await.unwrap();
    assert!(report.is_complete());
    assert_eq!(admin.count_stores(), (1, 1));
}

#[tokio::test]
async fn a_take_over_of_an_unreachable_store_leaves_the_task_its_stores() {
    let (cluster, faults) = (Cluster::new(1), FaultInjector::new());
    let live = connect_admin(&cluster, list_backends(&cluster), 3).await;
    (live.binder.bind_stores(ForeignStores::Refuse).await).unwrap();

    let _outage = faults.inject_always(Fault::FailBefore, |_| true);
    let bucket = faults.wrap_backend(Arc::new(MemoryBackend::new("bucket")));
    let other = connect_admin(&cluster, vec![bucket], 1).await;
    let result = other.binder.bind_stores(ForeignStores::TakeOver).await;
    assert!(
        matches!(result, Err(AggregatorError::Blob(_))),
        "{result:?}"
    );
    live.binder.restrict_stores().await.unwrap();
}

async fn write_manifest(admin: &StorageAdmin) -> BackupManifest {
    let directory = tempfile::tempdir().unwrap();
    (admin
        .write_backup(directory.path(), ResultRetention::All)
        .await)
        .unwrap();
    let bytes = std::fs::read(directory.path().join("backup.bin")).unwrap();
    BackupManifest::decode_file(&bytes).unwrap()
}

#[tokio::test]
async fn a_backup_saves_the_id_of_a_store_instead_of_its_index() {
    let cluster = Cluster::new(1);
    let admin = connect_admin(&cluster, list_backends(&cluster), 3).await;
    let stores = admin.blobs.stores();
    let names = stores.list_configured_names();
    let expected = Vec::from_iter(names.into_iter().zip([1, 2, 3].map(StoreId)));
    for (name, id) in &expected {
        stores.assign_id(name, *id);
    }
    stores.apply_changes(&stores.get_changes()).unwrap();
    let manifest = write_manifest(&admin).await;
    assert_eq!(Vec::from_iter(manifest.store_locations), expected);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_expires_nothing_by_a_setting_that_its_configuration_has_raised() {
    let cluster = Cluster::new(1);
    let node = cluster.start_node().await;
    for round in (1..=3).map(RoundNumber) {
        cluster.close_round().await;
        cluster.fetch_outcome(&node, round).await;
    }
    crash(node).await;
    let (head, settings) = (cluster.read_head().await, &cluster.settings);
    let mut earlier = head.get_recorded_retention();
    earlier.renew_setting(
        &settings.name,
        1,
        &settings.trust.task,
        head.pending_round(),
    );
    let restore = head.put_retention(Transaction::new(), &earlier);
    let _ = cluster.ledger.commit(restore).await.unwrap();

    let admin = connect_admin(&cluster, list_backends(&cluster), 3).await;
    let manifest = write_manifest(&admin).await;
    assert!(!manifest.retention.is_expired(RoundNumber::FIRST));
}

#[tokio::test]
async fn the_directories_of_another_node_match_a_backup_by_their_number() {
    let directory = tempfile::tempdir().unwrap();
    let configs = ["b", "c", "d"].map(|name| BackendConfig::Directory {
        path: directory.path().join(name),
    });
    let blobs = BlobStore::open(&configs, None).unwrap();
    let mut saved = BTreeMap::from([1, 2, 3].map(|id| (format!("/other/{id}"), StoreId(id))));
    assert!(blobs.stores().has_configured_stores(&saved));
    saved.pop_last();
    assert!(!blobs.stores().has_configured_stores(&saved));
}
