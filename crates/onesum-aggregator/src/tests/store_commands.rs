//! The operator's commands, on stores that are silent or draining, and on an outdated ledger.

use onesum_admin::{
    AdminError, BackupManifest, LostResults, RepairMode, ResultRetention, StoreChange,
};
use onesum_protocol::{RoundNumber, Verdict};
use onesum_state::blobs::build_result_name;
use onesum_state::ledger::keys;
use onesum_storage::testing::{CallKind, Fault, FaultInjector};
use onesum_storage::{Backend, ClusterMap, Ledger, StoreId, Transaction};
use onesum_testing::wait_until_async;

use super::harness::{Cluster, crash};

#[tokio::test(start_paused = true)]
async fn a_repair_does_not_wait_for_a_silent_store_in_each_directory() {
    let (cluster, faults) = (Cluster::new(1), FaultInjector::new());
    let dependencies = cluster.open_with_faulty_store(0, &faults, &FaultInjector::new());
    // This round follows a thousand directories of certificates.
    (dependencies
        .blobs
        .put("results/1000001", "sum".into())
        .await)
        .unwrap();
    let ledger = cluster.verify_ledger_on(dependencies).await;
    let listing = faults.inject_always(Fault::BlockBefore, |call| {
        call.matches(CallKind::ListBlobs, "outcomes/")
    });
    let report = ledger.repair_stores(RepairMode::List).await.unwrap();
    assert_eq!(report.unreachable_backends.len(), 1);
    assert_eq!(listing.get_trigger_count(), 3);
}

#[tokio::test]
async fn a_copy_on_a_draining_store_does_not_satisfy_a_repair() {
    let cluster = Cluster::with_zones(&["a", "b"], 1);
    let blobs = cluster.open_dependencies(&FaultInjector::new()).blobs;
    let name = blobs.put("results/1", "sum".into()).await.unwrap();
    cluster
        .edit_map(|map| map.start_removal(StoreId(0)).unwrap())
        .await;
    let ledger = cluster.verify_ledger().await;
    let report = ledger.repair_stores(RepairMode::List).await.unwrap();
    assert!(report.is_complete());
    assert_eq!(cluster.stores[1].list("results").await.unwrap(), [name]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_expires_nothing_by_a_setting_that_a_lost_map_has_raised() {
    let cluster = Cluster::new(1);
    cluster.set_retained_rounds(1).await;
    let first_map = cluster.ledger.get(keys::MAP).await.unwrap().unwrap().value;
    cluster.set_retained_rounds(100).await;
    let node = cluster.start_node().await;
    for round in (1..=3).map(RoundNumber) {
        cluster.close_round().await;
        cluster.fetch_outcome(&node, round).await;
    }
    crash(node).await;
    let _unconditional = (cluster
        .ledger
        .commit(Transaction::new().put(keys::MAP, first_map))
        .await)
        .unwrap();

    let directory = tempfile::tempdir().unwrap();
    let ledger = cluster.verify_ledger().await;
    (ledger
        .write_backup(directory.path(), ResultRetention::All)
        .await)
        .unwrap();
    let bytes = std::fs::read(directory.path().join("backup.bin")).unwrap();
    let manifest = BackupManifest::decode_file(&bytes).unwrap();
    assert_eq!(manifest.retention.first_retained_round, None);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_unmounted_store_with_the_only_copy_of_one_file_of_a_round_is_not_removed() {
    let cluster = Cluster::with_zones(&["a", "b", "c", "d"], 3);
    let node = cluster.start_node().await;
    let phones = cluster.fill_round(&node, 1_000).await;
    cluster.close_round().await;
    let outcome = *cluster.assert_published(&node, &phones).await.outcome();
    let Verdict::Published { sum_digest, .. } = outcome.verdict else {
        panic!("the round has {:?}", outcome.verdict);
    };
    wait_until_async(
        "the archive has both files and the certificate",
        async || {
            (
                cluster.count_blobs("results/1").await,
                cluster.count_blobs("outcomes").await,
            ) == (6, 3)
        },
    )
    .await;
    crash(node).await;
    cluster.stores[0].clear();

    // The ledger has the certificate of the latest round, and only the stores have the earlier ones.
    for digest in [sum_digest, outcome.list_digest] {
        let name = build_result_name(RoundNumber::FIRST, digest);
        let content = cluster.stores[1].get(&name).await.unwrap();
        for store in &cluster.stores {
            store.delete(&name).await.unwrap();
        }
        let ledger = cluster.verify_ledger().await;
        let result = ledger.remove_store(StoreId(0), LostResults::Refuse).await;
        assert!(
            matches!(
                result,
                Err(AdminError::ResultsMissing {
                    round: RoundNumber::FIRST,
                    ..
                })
            ),
            "{result:?}"
        );
        for store in &cluster.stores[1..3] {
            store.put(&name, content.clone()).await.unwrap();
        }
        let (node, round) = (
            cluster.start_node().await,
            cluster.read_head().await.open_round(),
        );
        cluster.close_round().await;
        cluster.fetch_outcome(&node, round).await;
        crash(node).await;
    }
    let ledger = cluster.verify_ledger().await;
    let report = ledger.remove_store(StoreId(0), LostResults::Refuse).await;
    assert!(report.unwrap().is_complete());
}

#[tokio::test(start_paused = true)]
async fn the_last_working_store_of_a_second_zone_does_not_drain() {
    let cluster = Cluster::with_zones(&["a", "a", "a", "b", "c"], 3);
    let keep_archive_in_first_zone = |map: &mut ClusterMap| {
        (map.stores.iter_mut()).for_each(|(id, store)| store.is_archive = id.0 < 3);
    };
    cluster.edit_map(keep_archive_in_first_zone).await;
    cluster.stores[4].clear();
    let ledger = cluster.verify_ledger().await;
    let result = ledger.remove_store(StoreId(3), LostResults::Refuse).await;
    assert_eq!(
        ledger.fetch_map().await.unwrap().find_draining_store(),
        None
    );
    assert!(
        matches!(
            result,
            Err(AdminError::ArchiveIncomplete {
                failed: StoreId(4),
                ..
            })
        ),
        "{result:?}"
    );
    let report = ledger.remove_store(StoreId(4), LostResults::Refuse).await;
    assert!(report.unwrap().is_complete());
}

#[tokio::test(start_paused = true)]
async fn an_empty_disk_replaces_the_only_store_of_the_archive_only_once_that_is_lost() {
    let cluster = Cluster::with_zones(&["a", "b"], 1);
    let blobs = cluster.open_dependencies(&FaultInjector::new()).blobs;
    blobs.put("results/1", "sum".into()).await.unwrap();
    let change = StoreChange {
        address: Some("blobs/new".parse().unwrap()),
        zone: None,
        is_formatted: true,
    };
    let ledger = cluster.verify_ledger().await;
    let result = ledger.set_store(StoreId(0), change.clone()).await;
    assert!(
        matches!(result, Err(AdminError::OnlyArchiveStore(_))),
        "{result:?}"
    );
    cluster.stores[0].clear();
    ledger.set_store(StoreId(0), change).await.unwrap();
}
