//! Blob stores and spill files that fail, hang, fill up, or lose or corrupt a copy.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use onesum_admin::{Admin, LostRevocations, StorageAdmin};
use onesum_protocol::api::{self, ErrorCode};
use onesum_protocol::{AbortReason, RoundNumber};
use onesum_state::ledger::keys;
use onesum_state::store_binding::{ForeignStores, StoreBinder};
use onesum_storage::testing::{Call, CallKind, Fault, FaultInjector, MemoryBackend};
use onesum_storage::{
    Backend, BackendConfig, BlobName, BlobStore, Ledger, StoreId, StoreSet, Transaction,
};
use onesum_testing::wait_for_value;
use tokio::time::Instant;

use super::halts::wait_for_reason;
use super::harness::{Cluster, TestNode, crash, get_code};
use crate::AggregatorError;

#[tokio::test(flavor = "multi_thread")]
async fn retries_of_a_checkpoint_take_no_further_space() {
    let cluster = Cluster::new(2);
    let node = cluster.start_node().await;
    let phones = cluster.prepare_phones(&cluster.fetch_open_round(&node).await, 1);
    let outage = node.faults.inject_always(Fault::FailAfter, |call| {
        call.matches(CallKind::PutBlob, "checkpoints/")
    });
    let _upload = node.spawn_upload(&phones[0]);
    wait_for_value(async || (outage.get_trigger_count() >= 12).then_some(())).await;
    assert!(cluster.count_blobs("checkpoints").await <= cluster.stores.len());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_round_under_the_floor_is_extended_after_the_stores_hang() {
    let cluster = Cluster::new(2);
    let node = cluster.start_node().await;
    cluster.fill_round(&node, 1).await;
    let phones = cluster.prepare_phones(&cluster.fetch_open_round(&node).await, 1);
    let hang = node.faults.inject_always(Fault::BlockBefore, |call| {
        call.matches(CallKind::PutBlob, "checkpoints/")
    });
    let _upload = node.spawn_upload(&phones[0]);
    hang.wait_until_triggered().await;
    let progress = node.state.upgrade().unwrap().commit_progress.clone();
    wait_for_value(async || progress.is_stalled().then_some(())).await;
    // The scheduler's next poll observes the stall.
    for _ in 0..3 {
        let (view, time) = (node.state.upgrade().unwrap().view.clone(), Instant::now());
        view.wait_for(|head| head.read_at > time).await;
    }
    cluster.pass_deadline().await;
    hang.release().await;
    cluster.wait_for_extension().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_ledger_is_compacted_while_a_repair_runs() {
    let cluster = Cluster::new(2);
    let node = cluster.start_node().await;
    let repair = node.faults.inject_always(Fault::BlockBefore, |call| {
        call.matches(CallKind::ListBlobs, "checkpoints")
    });
    cluster.close_round().await;
    repair.wait_until_triggered().await;

    let compaction =
        (node.faults).inject_always(Fault::FailAfter, |call| call.kind == CallKind::Maintain);
    cluster.close_round().await;
    cluster.fetch_outcome(&node, RoundNumber(2)).await;
    cluster.close_round().await;
    wait_for_value(async || (compaction.get_trigger_count() >= 2).then_some(())).await;
    // The same pass still waits for its listing of each store.
    assert!(repair.get_trigger_count() <= cluster.stores.len());
}

#[tokio::test(flavor = "multi_thread")]
async fn lost_checkpoints_stall_a_round_until_the_operator_aborts_it() {
    let cluster = Cluster::new(2);
    let node = cluster.start_node().await;
    let admin = Admin::new(Arc::new(cluster.ledger.clone()), cluster.trust().clone());
    cluster.fill_round(&node, 1_000).await;
    assert!(matches!(
        admin.abort_round(RoundNumber(1)).await,
        Err(AggregatorError::NotAbortable(_))
    ));
    crash(node).await;
    cluster.stores.iter().for_each(MemoryBackend::clear);

    let node = cluster.start_node().await;
    let attempts = node.faults.inject_always(Fault::FailAfter, |call| {
        call.matches(CallKind::Get, "/abort")
    });
    cluster.close_round().await;
    wait_for_value(async || (attempts.get_trigger_count() >= 3).then_some(())).await;
    attempts.release().await;
    assert_eq!(
        get_code(node.get(&api::build_outcome_path(RoundNumber(1))).await),
        Some(ErrorCode::OutcomePending)
    );
    admin.abort_round(RoundNumber(1)).await.unwrap();
    cluster
        .assert_aborted(&node, 1, AbortReason::StorageLost)
        .await;
    cluster.assert_next_round_publishes(&node).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_brief_read_failure_aborts_no_round_whose_abort_is_permitted() {
    let cluster = Cluster::new(2);
    let node = cluster.start_node().await;
    let phones = cluster.fill_round(&node, 1_000).await;
    crash(node).await;
    cluster.close_round().await;
    (cluster.connect_admin().abort_round(RoundNumber(1)).await).unwrap();

    let faults = FaultInjector::new();
    let reads = faults.inject_always(Fault::FailAfter, |call| {
        call.matches(CallKind::GetBlob, "checkpoints/")
    });
    let request_read = faults.inject_once(Fault::BlockAfter, |call| {
        call.matches(CallKind::Get, "/abort")
    });
    let node = cluster
        .spawn_node_with(|dependencies| *dependencies = cluster.open_dependencies(&faults))
        .await;
    request_read.wait_until_triggered().await;
    reads.release().await;
    request_read.release().await;
    cluster.assert_published(&node, &phones).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn results_survive_the_replacement_of_each_store_in_turn() {
    let cluster = Cluster::new(2);
    let node = cluster.start_node().await;
    let phones = cluster.fill_round(&node, 1_000).await;
    for store in &cluster.stores {
        cluster.close_round().await;
        for directory in ["results/1", "outcomes/0/1"] {
            let expected_count = if directory == "results/1" { 6 } else { 3 };
            wait_for_value(async || {
                (cluster.count_blobs(directory).await == expected_count).then_some(())
            })
            .await;
        }
        store.clear();
    }
    crash(node).await;
    cluster
        .assert_published(&cluster.start_node().await, &phones)
        .await;
}

/// Returns a cluster without nodes whose first round has an outcome with all its copies.
async fn finish_first_round() -> Cluster {
    let cluster = Cluster::new(2);
    let node = cluster.start_node().await;
    cluster.close_round().await;
    for directory in ["outcomes", "results"] {
        wait_for_value(async || (cluster.count_blobs(directory).await == 3).then_some(())).await;
    }
    crash(node).await;
    cluster
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_starts_on_full_stores_deletes_obsolete_blobs() {
    let cluster = finish_first_round().await;
    for index in 0..100 {
        let name = BlobName {
            directory: "checkpoints/1/obsolete".into(),
            digest: [index; 32],
        };
        cluster.stores[0].put(&name, "sum".into()).await.unwrap();
    }
    let node = cluster.spawn_node().await;
    node.faults
        .inject_always(Fault::FailBefore, |call| call.kind == CallKind::PutBlob);
    wait_for_value(async || (cluster.count_blobs("checkpoints").await == 0).then_some(())).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn corrupt_copies_of_a_finished_round_are_rewritten_without_a_download() {
    let cluster = finish_first_round().await;
    let store = &cluster.stores[0];
    let mut originals = Vec::new();
    for directory in ["outcomes", "results"] {
        let name = store.list(directory).await.unwrap().remove(0);
        originals.push((store.get(&name).await, name.clone()));
        store.put(&name, "corrupt".into()).await.unwrap();
    }
    let node = cluster.spawn_node().await;
    for (content, name) in originals {
        wait_for_value(async || (store.get(&name).await == content).then_some(())).await;
    }
    crash(node).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_upload_lost_in_staging_extends_an_underfilled_round() {
    let cluster = Cluster::new(2);
    let node = cluster.start_node().await;
    node.state.upgrade().unwrap().losses.record_loss();
    cluster.pass_deadline().await;
    cluster.wait_for_extension().await;
}

/// Removes the blobs under `directory` from `store`, and returns them.
async fn take_blobs(store: &MemoryBackend, directory: &str) -> Vec<(BlobName, Bytes)> {
    let mut blobs = Vec::new();
    for name in store.list(directory).await.unwrap() {
        blobs.push((name.clone(), store.get(&name).await.unwrap()));
        store.delete(&name).await.unwrap();
    }
    blobs
}

/// Exchanges the content of each store with its entry in `disks`. No node may be deleting a blob.
async fn swap_disks(cluster: &Cluster, disks: &mut [Vec<(BlobName, Bytes)>; 3]) {
    for (store, disk) in cluster.stores.iter().zip(disks) {
        for (name, content) in std::mem::replace(disk, take_blobs(store, "").await) {
            store.put(&name, content).await.unwrap();
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_round_whose_checkpoint_every_store_lacks_ends_without_an_operator() {
    let mut cluster = Cluster::new(2);
    crash(cluster.start_node().await).await;
    // A change of the disks in an earlier round does not count.
    cluster.stores.iter().for_each(MemoryBackend::clear);
    let node = cluster.start_node().await;
    wait_for_value(async || (cluster.count_blobs("binding").await == 3).then_some(())).await;
    cluster.close_round().await;
    cluster.fetch_outcome(&node, RoundNumber(1)).await;
    cluster.fill_round(&node, 1_000).await;
    crash(node).await;
    for store in &cluster.stores {
        take_blobs(store, "checkpoints").await;
    }

    cluster.settings.round_duration = Duration::from_secs(2);
    let node = cluster.start_node().await;
    let closed_at = Instant::now();
    cluster.close_round().await;
    (cluster.assert_aborted(&node, 2, AbortReason::StorageLost)).await;
    assert!(closed_at.elapsed() >= cluster.settings.round_duration);
}

/// Fills `round`, and requires it to wait while the stores have the content of `disks`.
async fn assert_round_waits_for_disks(
    cluster: &mut Cluster,
    disks: &mut [Vec<(BlobName, Bytes)>; 3],
    round: RoundNumber,
) {
    let round_duration = cluster.settings.round_duration;
    let node = cluster.start_node().await;
    let phones = cluster.fill_round(&node, 1_000).await;
    crash(node).await;
    cluster.close_round().await;
    swap_disks(cluster, disks).await;

    cluster.settings.round_duration = Duration::from_secs(1);
    let node = cluster.start_node().await;
    // Each failed attempt reads the abort request.
    let attempt_count = Arc::new(AtomicUsize::new(0));
    let counter = attempt_count.clone();
    node.faults.inject_always(Fault::FailBefore, move |call| {
        counter.fetch_add(call.matches(CallKind::Get, "/abort").into(), Relaxed);
        false
    });
    let wait_for_attempts = async || {
        let expected_count = attempt_count.load(Relaxed) + 2;
        wait_for_value(async || {
            assert_eq!(cluster.read_head().await.pending_round(), round);
            (attempt_count.load(Relaxed) >= expected_count).then_some(())
        })
        .await;
    };
    wait_for_attempts().await;
    tokio::time::sleep(cluster.settings.round_duration).await;
    wait_for_attempts().await;
    crash(node).await;

    swap_disks(cluster, disks).await;
    cluster.settings.round_duration = round_duration;
    let node = cluster.start_node().await;
    cluster.assert_published(&node, &phones).await;
    crash(node).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_round_is_not_aborted_while_its_checkpoints_are_on_unmounted_disks() {
    let (mut cluster, mut disks) = (Cluster::new(2), Default::default());
    // The second time, the mount points have the bindings from the first.
    for round in (1..=2).map(RoundNumber) {
        assert_round_waits_for_disks(&mut cluster, &mut disks, round).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_round_is_not_aborted_while_the_stores_run_on_earlier_copies_of_their_disks() {
    let (mut cluster, mut disks) = (Cluster::new(2), Default::default());
    let node = cluster.start_node().await;
    wait_for_store_records(&cluster, keys::STORE_IDENTITY_PREFIX).await;
    crash(node).await;
    swap_disks(&cluster, &mut disks).await;
    swap_disks(&cluster, &mut disks.clone()).await;
    let node = cluster.start_node().await;
    cluster.close_round().await;
    cluster.fetch_outcome(&node, RoundNumber(1)).await;
    crash(node).await;
    assert_round_waits_for_disks(&mut cluster, &mut disks, RoundNumber(2)).await;
}

/// Returns how often `step` has failed on `node`.
async fn count_step_failures(node: &TestNode, step: &str) -> u64 {
    let text = String::from_utf8(node.get("/metrics").await.unwrap().into()).unwrap();
    let label = format!("step=\"{step}\"}} ");
    (text.lines().find_map(|line| line.split_once(&label)))
        .map_or(0, |(_, count)| count.parse().unwrap())
}

/// Each inspection of a store begins with this call.
fn is_identity_read(call: &Call) -> bool {
    call.matches(CallKind::Get, keys::STORE_IDENTITY_PREFIX)
}

#[tokio::test(flavor = "multi_thread")]
async fn no_checkpoint_counts_on_a_disk_that_the_ledger_has_not_recorded() {
    for has_bound_mount_points in [false, true] {
        let (cluster, mut disks) = (Cluster::new(2), Default::default());
        for _ in 0..=usize::from(has_bound_mount_points) {
            swap_disks(&cluster, &mut disks).await;
            let node = cluster.start_node().await;
            wait_for_value(async || (cluster.count_blobs("binding").await == 3).then_some(()))
                .await;
            crash(node).await;
        }
        let node = cluster.start_node().await;
        let phones = cluster.fill_round(&node, 1_000).await;
        crash(node).await;

        // The mounts disappear during a write, and no inspection notices that.
        let node = cluster.start_node().await;
        let late_phones = cluster.prepare_phones(&cluster.fetch_open_round(&node).await, 1);
        node.faults
            .inject_always(Fault::FailBefore, is_identity_read);
        let writes = node.faults.inject_always(Fault::BlockBefore, |call| {
            call.matches(CallKind::PutBlob, "checkpoints/")
        });
        let upload = node.spawn_upload(&late_phones[0]);
        writes.wait_until_triggered().await;
        swap_disks(&cluster, &mut disks).await;
        writes.release().await;
        wait_for_value(async || {
            let has_failed = count_step_failures(&node, "checkpoint").await > 0;
            (has_failed || upload.is_finished()).then_some(())
        })
        .await;
        crash(node).await;

        swap_disks(&cluster, &mut disks).await;
        cluster.close_round().await;
        // Without this request, an absent checkpoint would abort the round only after its duration.
        (cluster.connect_admin().abort_round(RoundNumber(1)).await).unwrap();
        (cluster.assert_published(&cluster.start_node().await, &phones)).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_round_is_not_aborted_if_the_mounts_return_after_a_read_of_its_checkpoint() {
    let (mut cluster, mut disks) = (Cluster::new(2), Default::default());
    let node = cluster.start_node().await;
    let phones = cluster.fill_round(&node, 1_000).await;
    crash(node).await;

    cluster.settings.round_duration = Duration::from_secs(1);
    let node = cluster.start_node().await;
    // The monitor inspects a store again only after a listing that succeeds.
    let listings = node.faults.inject_always(Fault::FailBefore, |call| {
        call.matches(CallKind::ListBlobs, "binding")
    });
    swap_disks(&cluster, &mut disks).await;
    let inspections = node
        .faults
        .inject_always(Fault::BlockBefore, is_identity_read);
    cluster.close_round().await;
    inspections.wait_until_triggered().await;
    swap_disks(&cluster, &mut disks).await;
    listings.release().await;
    inspections.release().await;
    cluster.assert_published(&node, &phones).await;
}

/// Spawns a node on `stores`, whose last one has `faults`.
async fn spawn_on_stores(
    cluster: &Cluster,
    stores: &[MemoryBackend],
    archive_count: usize,
    faults: &FaultInjector,
) -> TestNode {
    let mut backends = Vec::from_iter(stores.iter().map(|one| Arc::new(one.clone()) as _));
    let last = faults.wrap_backend(backends.pop().unwrap());
    backends.push(last);
    let stores = StoreSet::from_backends(backends, archive_count, |_, _| unreachable!()).unwrap();
    (cluster.spawn_node_with(|dependencies| dependencies.blobs = BlobStore::new(stores))).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_with_fewer_or_more_stores_or_a_smaller_archive_stays_unready() {
    let (cluster, faults) = (Cluster::new(2), FaultInjector::new());
    let _node = cluster.start_node().await;
    let stores = [&cluster.stores[..], &["d", "e"].map(MemoryBackend::new)].concat();
    for (store_count, archive_count) in [(1, 1), (3, 1), (5, 3), (5, 5)] {
        let node = spawn_on_stores(&cluster, &stores[..store_count], archive_count, &faults).await;
        wait_for_reason(&node, "the number of stores").await;
    }
    assert_eq!(stores[3].list("").await.unwrap(), []);
}

async fn wait_for_store_records(cluster: &Cluster, key_prefix: &str) {
    wait_for_value(async || {
        let records = cluster.ledger.scan(key_prefix, "").await;
        (records.unwrap().len() == cluster.stores.len()).then_some(())
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_empty_store_in_a_reordered_list_replaces_no_recorded_one() {
    let cluster = Cluster::new(2);
    let _node = cluster.start_node().await;
    wait_for_store_records(&cluster, keys::STORE_IDENTITY_PREFIX).await;
    let [_, second, third] = cluster.stores.clone();
    let stores = [second, MemoryBackend::new("new"), third];
    let node = spawn_on_stores(&cluster, &stores, 3, &FaultInjector::new()).await;
    wait_for_value(async || node.get("/readyz").await.ok()).await;
    let failure_count = count_step_failures(&node, "check stores").await;
    wait_for_value(async || {
        assert_eq!(stores[1].list("").await.unwrap(), []);
        (count_step_failures(&node, "check stores").await > failure_count).then_some(())
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn stores_that_have_moved_are_not_used_at_their_former_locations() {
    let cluster = Cluster::new(2);
    let former = cluster.start_node().await;
    wait_for_store_records(&cluster, keys::STORE_IDENTITY_PREFIX).await;
    let copies = ["d", "e", "f"].map(MemoryBackend::new);
    for (store, copy) in cluster.stores.iter().zip(&copies) {
        for name in store.list("").await.unwrap() {
            copy.put(&name, store.get(&name).await.unwrap())
                .await
                .unwrap();
        }
    }
    let start_on_copies = async || {
        let node = spawn_on_stores(&cluster, &copies, 3, &FaultInjector::new()).await;
        wait_for_value(async || node.get("/readyz").await.ok()).await;
        node
    };
    let wait_for_refusal = async |node: &TestNode| {
        wait_for_value(async || {
            (node.get("/readyz").await.err()).filter(|problem| problem.detail.contains("has moved"))
        })
        .await;
    };
    let moved = start_on_copies().await;
    wait_for_refusal(&former).await;
    wait_for_store_records(&cluster, keys::DIRECTORY_PREFIX).await;
    crash(former).await;
    crash(moved).await;

    // Only at the latest location is an empty store a replaced disk.
    (cluster.stores.iter().chain(&copies)).for_each(MemoryBackend::clear);
    let former = cluster.spawn_node().await;
    wait_for_refusal(&former).await;
    crash(start_on_copies().await).await;

    let binder = StoreBinder {
        task: cluster.trust().task.clone(),
        ledger: Arc::new(cluster.ledger.clone()),
        stores: cluster
            .open_dependencies(&FaultInjector::new())
            .blobs
            .stores()
            .clone(),
    };
    binder.bind_stores(ForeignStores::TakeOver).await.unwrap();
    wait_for_value(async || former.get("/readyz").await.ok()).await;
    wait_for_refusal(&spawn_on_stores(&cluster, &copies, 3, &FaultInjector::new()).await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_notices_the_first_disk_change_that_another_has_recorded() {
    let (cluster, mut disks) = (Cluster::new(2), Default::default());
    let node = cluster.start_node().await;
    wait_for_store_records(&cluster, keys::STORE_IDENTITY_PREFIX).await;
    crash(node).await;
    let node = cluster.start_node().await;
    let listings =
        (node.faults).inject_always(Fault::FailBefore, |call| call.kind == CallKind::ListBlobs);
    swap_disks(&cluster, &mut disks).await;
    let _other = cluster.start_node().await;
    wait_for_value(async || (cluster.count_blobs("binding").await == 3).then_some(())).await;

    let read = node.faults.inject_once(Fault::FailAfter, |call| {
        call.matches(CallKind::Get, keys::DISK_CHANGE_PREFIX)
    });
    listings.release().await;
    wait_for_value(async || (read.get_trigger_count() > 0).then_some(())).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_take_over_binds_no_store_if_a_new_one_takes_no_write() {
    let (cluster, faults) = (Cluster::new(2), FaultInjector::new());
    crash(cluster.start_node().await).await;
    faults.inject_always(Fault::FailBefore, |call| call.kind == CallKind::PutBlob);
    let [first, second, third] = ["d", "e", "f"].map(|name| Arc::new(MemoryBackend::new(name)));
    let mut dependencies = cluster.open_dependencies(&FaultInjector::new());
    dependencies.blobs =
        BlobStore::from_backends(vec![first.clone(), second, faults.wrap_backend(third)]).unwrap();
    let settings = cluster.settings.clone();
    let (trust, key) = (settings.trust, settings.receipt_key);
    let admin = StorageAdmin::new(dependencies, trust, key, settings.round_duration, 100);
    let restore = admin.restore_storage(None, LostRevocations::Refuse, ForeignStores::TakeOver);
    assert!(restore.await.is_err());
    assert_eq!(first.list("binding").await.unwrap(), []);
    cluster.start_node().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_ledger_without_a_token_gives_none_to_a_missing_mount() {
    let (cluster, parent) = (Cluster::new(2), tempfile::tempdir().unwrap());
    let [path, disk, mount_point] = ["store", "disk", "empty"].map(|name| parent.path().join(name));
    let spawn_node = async |target: &Path| {
        std::fs::create_dir(target).unwrap();
        let link = parent.path().join("link");
        std::os::unix::fs::symlink(target, &link).unwrap();
        std::fs::rename(link, &path).unwrap();
        let blobs = BlobStore::open(&[BackendConfig::Directory { path: path.clone() }], None);
        (cluster.spawn_node_with(|dependencies| dependencies.blobs = blobs.unwrap())).await
    };
    let node = spawn_node(&disk).await;
    wait_for_value(async || node.get("/readyz").await.ok()).await;
    crash(node).await;
    // The first build of 0.4.0 bound a directory without a token.
    let key = format!("{}0", keys::DIRECTORY_PREFIX);
    let _unconditional = (cluster.ledger.commit(Transaction::new().delete(&key)).await).unwrap();

    wait_for_reason(
        &spawn_node(&mount_point).await,
        "does not name the directory",
    )
    .await;
    assert!(cluster.ledger.get(&key).await.unwrap().is_none());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_ledger_without_a_count_needs_only_a_majority_of_bound_stores() {
    let cluster = Cluster::new(2);
    let node = cluster.start_node().await;
    let key = format!("{}2", keys::STORE_IDENTITY_PREFIX);
    wait_for_value(async || cluster.ledger.get(&key).await.unwrap()).await;
    crash(node).await;
    let deletion = Transaction::new().delete(keys::STORE_COUNT).delete(key);
    let _unconditional = cluster.ledger.commit(deletion).await.unwrap();
    cluster.start_node().await;
    assert_eq!(
        cluster
            .read_head()
            .await
            .store_count
            .unwrap()
            .value
            .initial_count,
        3
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_store_that_takes_only_the_test_write_counts_as_failing() {
    let (cluster, faults) = (Cluster::new(2), FaultInjector::new());
    faults.inject_always(Fault::FailBefore, |call| {
        call.matches(CallKind::PutBlob, "results/")
    });
    let node = spawn_on_stores(&cluster, &cluster.stores, 3, &faults).await;
    wait_for_value(async || node.get("/readyz").await.ok()).await;
    let mut failure_count = 0;
    // An alert needs a count that keeps rising.
    for _ in 0..2 {
        cluster.close_round().await;
        failure_count = wait_for_value(async || {
            Some(count_step_failures(&node, "store").await).filter(|&count| count > failure_count)
        })
        .await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_second_store_that_is_down_stops_no_receipt_of_a_task_with_one() {
    let (cluster, faults) = (Cluster::new(2), FaultInjector::new());
    faults.inject_always(Fault::FailBefore, |_| true);
    let added = faults.wrap_backend(Arc::new(cluster.stores[1].clone()));
    let first = Arc::new(cluster.stores[0].clone());
    let stores = StoreSet::from_backends(vec![first], 1, move |_, _| Ok(added.clone())).unwrap();
    let blobs = BlobStore::new(stores.clone());
    let node = (cluster.spawn_node_with(|dependencies| dependencies.blobs = blobs)).await;
    cluster.wait_for_announcement(RoundNumber::FIRST).await;
    cluster.fill_round(&node, 30).await;
    let url = "https://store-1.invalid".parse().unwrap();
    (cluster.connect_admin().add_store(StoreId(1), &url).await).unwrap();
    wait_for_value(async || (stores.list_ids().0.len() == 2).then_some(())).await;
    cluster.fill_round(&node, 30).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn maintenance_deletes_finished_checkpoints_from_a_slow_store() {
    let (cluster, faults) = (finish_first_round().await, FaultInjector::new());
    let name = BlobName {
        directory: "checkpoints/1/obsolete".into(),
        digest: [0; 32],
    };
    cluster.stores[2].put(&name, "sum".into()).await.unwrap();
    let block_listings = || {
        faults.inject_always(Fault::BlockBefore, |call| {
            call.matches(CallKind::ListBlobs, "checkpoints")
        })
    };
    let mut listings = block_listings();
    let _node = spawn_on_stores(&cluster, &cluster.stores, 3, &faults).await;
    listings.wait_until_triggered().await;
    // This exceeds the longest hedge delay, and no later listing returns.
    tokio::time::sleep(Duration::from_secs(2)).await;
    std::mem::replace(&mut listings, block_listings())
        .release()
        .await;
    wait_for_value(async || (cluster.count_blobs("checkpoints").await == 0).then_some(())).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn another_node_repairs_a_store_that_the_leader_cannot_reach() {
    let (mut cluster, faults) = (Cluster::new(2), FaultInjector::new());
    let leader = spawn_on_stores(&cluster, &cluster.stores, 3, &faults).await;
    wait_for_value(async || leader.get("/readyz").await.ok()).await;
    wait_for_value(async || cluster.read_head().await.clock.value.leader).await;
    cluster.settings.name = "follower".into();
    // The store misses the results on both links, so only a repair can write them.
    let follower_faults = FaultInjector::new();
    let follower = spawn_on_stores(&cluster, &cluster.stores, 3, &follower_faults).await;
    wait_for_value(async || follower.get("/readyz").await.ok()).await;
    let outage = follower_faults.inject_always(Fault::FailBefore, |_| true);
    faults.inject_always(Fault::FailBefore, |_| true);
    for round in 1..=2 {
        // An operator's close would clear the leader, so the other node could hold the duty at once.
        cluster.pass_deadline().await;
        cluster.fetch_outcome(&leader, RoundNumber(round)).await;
    }
    outage.release().await;
    wait_for_value(async || (cluster.count_blobs("results").await == 6).then_some(())).await;
}
