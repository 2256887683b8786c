//! Stores that run on an empty disk, on another store's or task's disk, or on an earlier copy of their own.

use onesum_admin::StoreChange;
use onesum_protocol::api::{Status, StoreStatus};
use onesum_protocol::{AbortReason, RoundNumber};
use onesum_state::blobs::locate_checkpoint;
use onesum_state::ledger::RoundLog;
use onesum_storage::testing::{CallKind, Fault, FaultInjector, MemoryBackend};
use onesum_storage::{Backend, BlobName, StoreAddress, StoreId};
use onesum_testing::{wait_for_value, wait_until_async};

use super::harness::{Cluster, TestNode, crash};
use super::store_faults::{assert_round_stays_pending, count_step_failures, finish_first_round};

pub async fn fetch_status(node: &TestNode) -> Status {
    serde_json::from_slice(&node.get("/v1/status").await.unwrap()).unwrap()
}

/// Waits until `node` reports a wrong label for exactly the stores with `indexes`, and returns all stores.
async fn wait_for_mismatches(node: &TestNode, indexes: &[usize]) -> Vec<StoreStatus> {
    wait_for_value(async || {
        let stores = fetch_status(node).await.stores;
        let mismatches = (0..stores.len()).filter(|&index| stores[index].has_label_mismatch);
        mismatches.eq(indexes.iter().copied()).then_some(stores)
    })
    .await
}

pub async fn wait_for_unready_reason(node: &TestNode, expected: &str) {
    wait_until_async(expected, async || {
        (node.get("/readyz").await).is_err_and(|problem| problem.detail.contains(expected))
    })
    .await;
}

fn create_empty_disks() -> [MemoryBackend; 3] {
    ["d", "e", "f"].map(MemoryBackend::new)
}

fn swap_disks(cluster: &Cluster, disks: &[MemoryBackend]) {
    (cluster.stores.iter().zip(disks)).for_each(|(store, disk)| store.swap_contents(disk));
}

async fn assert_empty(disks: &[MemoryBackend]) {
    for disk in disks {
        assert_eq!(disk.list("").await.unwrap(), []);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn maintenance_deletes_nothing_from_the_disk_of_another_task() {
    let (cluster, younger) = (finish_first_round().await, Cluster::new(3));
    let node = younger.start_node().await;
    younger.fill_round(&node, 1).await;
    crash(node).await;
    let mut index = 0;
    while (younger.stores[index].list("checkpoints/1").await.unwrap()).is_empty() {
        index += 1;
    }
    let disk = younger.stores[index].create_snapshot();

    let node = cluster.start_node().await;
    cluster.stores[index].restore_snapshot(&disk);
    let own_store = &cluster.stores[(index + 1) % 3];
    let name = BlobName {
        directory: "checkpoints/1/obsolete".into(),
        digest: [0; 32],
    };
    own_store.put(&name, "sum".into()).await.unwrap();
    cluster.close_round().await;
    cluster.fetch_outcome(&node, RoundNumber(2)).await;
    wait_for_value(async || own_store.get(&name).await.err()).await;
    wait_for_mismatches(&node, &[index]).await;
    assert_eq!(cluster.stores[index].list("").await, disk.list("").await);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_empty_disk_is_named_and_takes_nothing_until_it_is_formatted() {
    let cluster = finish_first_round().await;
    let node = cluster.start_node().await;
    cluster.stores[1].clear();
    let stores = wait_for_mismatches(&node, &[1]).await;
    let error = stores[1].error.as_ref().unwrap();
    assert!(
        error.contains("onesum set-store store-1") && !error.contains("blobs/"),
        "{error}"
    );
    cluster.assert_next_round_publishes(&node).await;
    assert_empty(&cluster.stores[1..2]).await;

    cluster.format_store(1).await;
    wait_for_mismatches(&node, &[]).await;
    cluster.assert_next_round_publishes(&node).await;
    wait_for_value(async || (cluster.count_blobs("results/1").await == 3).then_some(())).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_does_not_use_two_stores_whose_disks_are_exchanged() {
    let cluster = Cluster::new(2);
    let node = cluster.start_node().await;
    let phones = cluster.fill_round(&node, 1_000).await;
    cluster.stores[0].swap_contents(&cluster.stores[2]);
    wait_for_mismatches(&node, &[0, 2]).await;
    wait_for_unready_reason(&node, "onesum set-store store-0").await;

    cluster.stores[0].swap_contents(&cluster.stores[2]);
    cluster.close_round().await;
    cluster.assert_published(&node, &phones).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_round_is_not_aborted_while_its_checkpoints_are_on_unmounted_disks() {
    let (cluster, disks) = (Cluster::new(2), create_empty_disks());
    cluster.set_round_seconds(1).await;
    let node = cluster.start_node().await;
    let phones = cluster.fill_round(&node, 1_000).await;
    swap_disks(&cluster, &disks);
    cluster.close_round().await;
    wait_until_async("the finalizer has failed repeatedly", async || {
        count_step_failures(&node, "finalize").await >= 10
    })
    .await;
    crash(node).await;

    let node = cluster.spawn_node().await;
    wait_for_unready_reason(&node, "onesum set-store store-0").await;
    assert_empty(&cluster.stores).await;
    assert_eq!(cluster.read_head().await.pending_round(), RoundNumber(1));
    swap_disks(&cluster, &disks);
    cluster.assert_published(&node, &phones).await;
}

/// The copies have the right labels and the last outcome, so nothing distinguishes them from a loss.
#[tokio::test(flavor = "multi_thread")]
async fn a_round_is_not_aborted_while_the_stores_run_on_earlier_copies_of_their_disks() {
    let cluster = finish_first_round().await;
    cluster.set_round_seconds(1).await;
    let copies = Vec::from_iter(cluster.stores.iter().map(MemoryBackend::create_snapshot));
    let node = cluster.start_node().await;
    let phones = cluster.fill_round(&node, 1_000).await;
    crash(node).await;
    cluster.close_round().await;
    swap_disks(&cluster, &copies);

    let node = cluster.start_node().await;
    assert_round_stays_pending(&cluster, &node, RoundNumber(2)).await;
    swap_disks(&cluster, &copies);
    cluster.assert_published(&node, &phones).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_round_whose_checkpoint_every_store_lacks_ends_only_at_the_operators_request() {
    let cluster = Cluster::new(2);
    cluster.set_round_seconds(1).await;
    let node = cluster.start_node().await;
    cluster.fill_round(&node, 1_000).await;
    crash(node).await;
    cluster.delete_round_blobs().await;

    let node = cluster.start_node().await;
    cluster.close_round().await;
    assert_round_stays_pending(&cluster, &node, RoundNumber(1)).await;
    cluster.abort_round(1).await.unwrap();
    cluster
        .assert_aborted(&node, 1, AbortReason::StorageLost)
        .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn no_checkpoint_counts_on_a_disk_that_appears_during_its_write() {
    let (cluster, disks) = (Cluster::new(2), create_empty_disks());
    let node = cluster.start_node().await;
    let phones = cluster.fill_round(&node, 1_000).await;
    let late_phones = cluster.prepare_phones(&cluster.fetch_open_round(&node).await, 1);
    let writes = node.faults.inject_always(Fault::BlockBefore, |call| {
        call.matches(CallKind::PutBlob, "checkpoints/")
    });
    let _upload = node.spawn_upload(&late_phones[0]);
    writes.wait_until_triggered().await;
    swap_disks(&cluster, &disks);
    writes.release().await;
    wait_until_async("the write has failed", async || {
        count_step_failures(&node, "checkpoint").await > 0
    })
    .await;
    crash(node).await;
    assert_empty(&cluster.stores).await;

    swap_disks(&cluster, &disks);
    cluster.close_round().await;
    // The request would end the round at once if a checkpoint were absent.
    cluster.abort_round(1).await.unwrap();
    cluster
        .assert_published(&cluster.start_node().await, &phones)
        .await;
}

/// Copies the disk of each store from `source` to `target`, and runs `onesum set-store`.
async fn move_stores(cluster: &Cluster, source: &str, target: &str) {
    for index in 0..3 {
        let [from, to]: [StoreAddress; 2] =
            [source, target].map(|parent| format!("{parent}/{index}").parse().unwrap());
        cluster
            .volumes
            .get(&to)
            .restore_snapshot(&cluster.volumes.get(&from));
        let change = StoreChange {
            address: Some(to),
            zone: None,
            is_formatted: false,
        };
        (cluster
            .verify_ledger()
            .await
            .set_store(StoreId(index), change)
            .await)
            .unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn every_node_follows_stores_that_move_and_move_back() {
    let cluster = Cluster::new(2);
    let (first, second) = (cluster.start_node().await, cluster.start_node().await);
    let mut phones = cluster.fill_round(&first, 1_000).await;
    let list_checkpoints = async || {
        let lists = cluster.stores.iter().map(|store| store.list("checkpoints"));
        futures::future::try_join_all(lists).await.unwrap().concat()
    };
    wait_until_async("only the log's checkpoints remain", async || {
        let log = RoundLog::read(&cluster.ledger, RoundNumber::FIRST, u32::MAX)
            .await
            .unwrap();
        let checkpoints = log.list_checkpoints().into_iter();
        let names = Vec::from_iter(checkpoints.map(|one| locate_checkpoint(log.round(), one).name));
        list_checkpoints()
            .await
            .iter()
            .all(|name| names.contains(name))
    })
    .await;
    let originals = Vec::from_iter(cluster.stores.iter().map(MemoryBackend::create_snapshot));
    move_stores(&cluster, "blobs", "moved").await;
    let old_names = list_checkpoints().await;
    phones.extend(cluster.fill_round(&second, 1).await);
    assert_eq!(list_checkpoints().await, old_names);

    move_stores(&cluster, "moved", "blobs").await;
    swap_disks(&cluster, &originals);
    wait_for_mismatches(&first, &[0, 1, 2]).await;
    swap_disks(&cluster, &originals);
    phones.extend(cluster.fill_round(&first, 1).await);
    cluster.close_round().await;
    cluster.assert_published(&second, &phones).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_originals_of_moved_stores_do_not_displace_them_after_the_loss_of_the_ledger() {
    let cluster = Cluster::new(2);
    crash(cluster.start_node().await).await;
    let snapshot = cluster.ledger.create_snapshot();
    move_stores(&cluster, "blobs", "moved").await;
    let node = cluster.start_node().await;
    let phones = cluster.fill_round(&node, 1_000).await;
    cluster.close_round().await;
    cluster.assert_published(&node, &phones).await;
    crash(node).await;

    // Only the originals are at the addresses of the old map, and none has the latest one.
    cluster.ledger.restore_snapshot(&snapshot);
    let node = cluster.spawn_node().await;
    wait_for_unready_reason(&node, "has lost version 4 of the cluster map").await;
    let mut options = cluster.build_restore_options(None);
    options.store_addresses.push("moved/0".parse().unwrap());
    cluster.connect_admin().restore(options).await.unwrap();
    cluster.assert_published(&node, &phones).await;
    cluster.assert_next_round_publishes(&node).await;
    assert_eq!(cluster.count_blobs("results").await, 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_move_to_a_store_that_takes_no_write_changes_nothing() {
    let (cluster, faults) = (Cluster::new(2), FaultInjector::new());
    let node = cluster.start_node().await;
    let outage = faults.inject_always(Fault::FailBefore, |call| call.kind == CallKind::WriteLabel);
    let admin = cluster.connect_admin_on(cluster.open_dependencies(&faults));
    let change = StoreChange {
        address: Some("new".parse().unwrap()),
        zone: None,
        is_formatted: true,
    };
    let result = admin
        .verify_ledger()
        .await
        .unwrap()
        .set_store(StoreId(2), change)
        .await;
    let error = result.unwrap_err().to_string();
    assert!(
        error.contains("store-2") && outage.get_trigger_count() > 0,
        "{error}"
    );
    assert_eq!(cluster.read_head().await.map.value.version, 1);
    cluster.assert_next_round_publishes(&node).await;
}
