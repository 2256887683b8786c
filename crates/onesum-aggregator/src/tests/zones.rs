//! Receipts and repairs keep a copy of each checkpoint and batch file outside any one zone.

use std::collections::BTreeSet;

use onesum_admin::{LostResults, RepairMode, StoreChange};
use onesum_protocol::RoundNumber;
use onesum_state::blobs::{locate_batch_file, locate_checkpoint};
use onesum_state::ledger::RoundLog;
use onesum_storage::testing::{CallKind, Fault, FaultInjector};
use onesum_storage::{Backend, StoreId};
use onesum_testing::wait_until_async;

use super::batches::restart_replicas;
use super::harness::{Cluster, crash, is_append};
use super::store_faults::count_step_failures;
use super::volume_labels::{fetch_status, wait_for_unready_reason};

const ZONES: [&str; 6] = ["a", "a", "b", "b", "c", "c"];

/// Returns the fewest zones that hold a checkpoint or batch file of the first round. `zones` has that of each store.
async fn count_blob_zones(cluster: &Cluster, zones: &[&str]) -> usize {
    let log = RoundLog::read(&cluster.ledger, RoundNumber::FIRST, u32::MAX)
        .await
        .unwrap();
    let mut counts = Vec::new();
    let checkpoints =
        (log.list_checkpoints().into_iter()).map(|one| locate_checkpoint(log.round(), one));
    let batch_files =
        (log.list_commits().into_iter()).map(|one| locate_batch_file(log.round(), &one));
    for location in checkpoints.chain(batch_files) {
        let (name, mut holders) = (location.name, BTreeSet::new());
        for (store, zone) in cluster.stores.iter().zip(zones) {
            if store.get(&name).await.is_ok() {
                holders.insert(zone);
            }
        }
        counts.push(holders.len());
    }
    counts.into_iter().min().unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn every_receipt_survives_the_loss_of_a_zone() {
    let cluster = Cluster::with_zones(&ZONES, 3);
    let node = cluster.start_node().await;
    let mut phones = cluster.fill_round(&node, 1_000).await;
    // One placement in five would have both copies in one zone if it ignored them.
    for _ in 0..30 {
        phones.extend(cluster.fill_round(&node, 1).await);
        assert!(count_blob_zones(&cluster, &ZONES).await >= 2);
    }
    let zones = fetch_status(&node)
        .await
        .stores
        .into_iter()
        .map(|store| store.zone.unwrap());
    assert_eq!(Vec::from_iter(zones), ZONES);
    crash(node).await;

    cluster.stores[..2].iter().for_each(|store| store.clear());
    restart_replicas(&cluster);
    let node = cluster.start_node().await;
    cluster.close_round().await;
    cluster.assert_published(&node, &phones).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn no_receipt_is_given_while_only_one_zone_takes_checkpoints() {
    assert_no_receipt_with_one_zone("checkpoints/").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn no_receipt_is_given_while_only_one_zone_takes_batch_files() {
    assert_no_receipt_with_one_zone("batches/").await;
}

async fn assert_no_receipt_with_one_zone(directory: &'static str) {
    let (cluster, faults) = (
        Cluster::with_zones(&["a", "a", "b"], 3),
        FaultInjector::new(),
    );
    let node =
        (cluster.start_node_on(cluster.open_with_faulty_store(2, &faults, &FaultInjector::new())))
            .await;
    let phones = cluster.prepare_phones(&cluster.fetch_open_round(&node).await, 1);
    let outage = faults.inject_always(Fault::FailBefore, move |call| {
        call.matches(CallKind::PutBlob, directory)
    });
    let _upload = node.spawn_upload(&phones[0]);
    wait_until_async("the write has failed repeatedly", async || {
        count_step_failures(&node, "checkpoint").await >= 3
    })
    .await;
    assert_eq!(
        fetch_status(&node).await.open_round.unwrap().member_count,
        0
    );
    outage.release().await;
    cluster.upload_all(&node, &phones).await;

    // A majority of the stores is not enough for readiness either.
    faults.inject_always(Fault::FailBefore, |_| true);
    wait_for_unready_reason(&node, "cannot write to its storage").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn maintenance_restores_the_second_zone_of_a_checkpoint() {
    assert_second_zone_is_restored(|log| log.list_checkpoints()[0].holder_ids).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn maintenance_restores_the_second_zone_of_a_batch_file() {
    assert_second_zone_is_restored(|log| log.list_commits()[0].batch_file.holder_ids).await;
}

async fn assert_second_zone_is_restored(get_holder_ids: fn(&RoundLog) -> [Option<u16>; 2]) {
    let mut zones = ["a", "a", "b", "b", "c", "c"];
    let cluster = Cluster::with_zones(&zones, 3);
    let node = cluster.start_node().await;
    cluster.fill_round(&node, 1).await;
    // The operator corrects the zone of one holder to that of the other.
    let log = RoundLog::read(&cluster.ledger, RoundNumber::FIRST, u32::MAX)
        .await
        .unwrap();
    let [first, second] = get_holder_ids(&log).map(Option::unwrap);
    zones[usize::from(second)] = zones[usize::from(first)];
    let edit = cluster.edit_map(|map| {
        for (store, zone) in map.stores.values_mut().zip(zones) {
            store.zone = zone.parse().unwrap();
        }
    });
    edit.await;
    wait_until_async("two zones hold each blob", async || {
        count_blob_zones(&cluster, &zones).await >= 2
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_receipt_waits_for_two_zones_if_a_holder_changes_before_the_append() {
    let cases = ["checkpoints", "batches"].map(|directory| [(directory, true), (directory, false)]);
    for (directory, is_formatted) in cases.concat() {
        let mut zones = ZONES;
        let cluster = Cluster::with_zones(&zones, 3);
        let node = cluster.start_node().await;
        let phones = cluster.prepare_phones(&cluster.fetch_open_round(&node).await, 1);
        let append = node.faults.inject_once(Fault::BlockBefore, is_append);
        let change_holder = async {
            append.wait_until_triggered().await;
            let mut holders = Vec::new();
            for (index, store) in cluster.stores.iter().enumerate() {
                if !store.list(directory).await.unwrap().is_empty() {
                    holders.push(index);
                }
            }
            if is_formatted {
                cluster.replace_disk(holders[1]).await;
            } else {
                zones[holders[1]] = zones[holders[0]];
                let change = StoreChange {
                    zone: Some(zones[holders[1]].parse().unwrap()),
                    ..StoreChange::default()
                };
                let (ledger, id) = (cluster.verify_ledger().await, StoreId(holders[1] as u16));
                ledger.set_store(id, change).await.unwrap();
            }
            append.release().await;
        };
        tokio::join!(cluster.upload_all(&node, &phones), change_holder);
        crash(node).await;
        let zone_count = count_blob_zones(&cluster, &zones).await;
        assert!(zone_count >= 2, "{directory}, is_formatted: {is_formatted}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_late_append_of_a_dead_node_names_no_checkpoint_on_a_removed_store() {
    let cluster = Cluster::with_zones(&["a"], 1);
    let node = cluster.start_node().await;
    let phones = cluster.fill_round(&node, 1_000).await;
    let late_phones = cluster.prepare_phones(&cluster.fetch_open_round(&node).await, 1);
    let append = node.faults.inject_always(Fault::ApplyLate, is_append);
    let _upload = node.spawn_upload(&late_phones[0]);
    append.wait_until_triggered().await;
    crash(node).await;

    cluster.add_store("blobs/1", "b").await;
    let ledger = cluster.verify_ledger().await;
    let removal = ledger.remove_store(StoreId(0), LostResults::Refuse).await;
    assert!(removal.unwrap().is_complete());
    append.release().await;
    let report = ledger.repair_stores(RepairMode::List).await.unwrap();
    assert_eq!(report.unrecoverable, []);
    restart_replicas(&cluster);
    cluster.close_round().await;
    (cluster.assert_published(&cluster.start_node().await, &phones)).await;
}
