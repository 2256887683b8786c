//! Blob stores and spill files that fail, hang, fill up, or lose or corrupt a copy.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use onesum_admin::AdminError;
use onesum_protocol::api::{self, ErrorCode};
use onesum_protocol::{AbortReason, RoundNumber};
use onesum_storage::testing::{CallKind, Fault, FaultInjector};
use onesum_storage::{Backend, BlobName};
use onesum_testing::wait_for_value;
use tokio::time::Instant;

use super::harness::{Cluster, TestNode, crash, get_code};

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
    assert!(cluster.count_blobs("batches").await <= cluster.stores.len());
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
        view.wait_for_update(|head| head.read_at > time).await;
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
    cluster.fill_round(&node, 1_000).await;
    assert!(matches!(
        cluster.abort_round(1).await,
        Err(AdminError::NotAbortable(_))
    ));
    crash(node).await;
    for index in 0..cluster.stores.len() {
        cluster.replace_disk(index).await;
    }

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
    cluster.abort_round(1).await.unwrap();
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
    cluster.abort_round(1).await.unwrap();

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
    for index in 0..cluster.stores.len() {
        cluster.close_round().await;
        for directory in ["results/1", "outcomes/0/1"] {
            let expected_count = if directory == "results/1" { 6 } else { 3 };
            wait_for_value(async || {
                (cluster.count_blobs(directory).await == expected_count).then_some(())
            })
            .await;
        }
        cluster.replace_disk(index).await;
    }
    crash(node).await;
    cluster
        .assert_published(&cluster.start_node().await, &phones)
        .await;
}

/// Returns a cluster without nodes whose first round has an outcome with all its copies.
pub async fn finish_first_round() -> Cluster {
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

/// Returns how often `step` has failed on `node`.
pub async fn count_step_failures(node: &TestNode, step: &str) -> u64 {
    let text = String::from_utf8(node.get("/metrics").await.unwrap().into()).unwrap();
    let label = format!("step=\"{step}\"}} ");
    (text.lines().find_map(|line| line.split_once(&label)))
        .map_or(0, |(_, count)| count.parse().unwrap())
}

/// Spawns a node whose last store has `faults`.
async fn spawn_with_faulty_store(cluster: &Cluster, faults: &FaultInjector) -> TestNode {
    let dependencies =
        cluster.open_with_faulty_store(cluster.stores.len() - 1, faults, &FaultInjector::new());
    cluster
        .spawn_node_with(|default| *default = dependencies)
        .await
}

/// Requires `round` to have no outcome after several attempts of `node`, over more than a second.
pub async fn assert_round_stays_pending(cluster: &Cluster, node: &TestNode, round: RoundNumber) {
    // Each failed attempt reads the abort request.
    let attempt_count = Arc::new(AtomicUsize::new(0));
    let counter = attempt_count.clone();
    node.faults.inject_always(Fault::FailBefore, move |call| {
        counter.fetch_add(call.matches(CallKind::Get, "/abort").into(), Relaxed);
        false
    });
    wait_for_value(async || {
        assert_eq!(cluster.read_head().await.pending_round(), round);
        (attempt_count.load(Relaxed) >= 10).then_some(())
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_store_that_takes_only_the_test_write_counts_as_failing() {
    let (cluster, faults) = (Cluster::new(2), FaultInjector::new());
    faults.inject_always(Fault::FailBefore, |call| {
        call.matches(CallKind::PutBlob, "results/")
    });
    let node = spawn_with_faulty_store(&cluster, &faults).await;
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
    let (cluster, faults) = (Cluster::with_zones(&["a"], 1), FaultInjector::new());
    faults.inject_always(Fault::FailBefore, |_| true);
    let node =
        (cluster.start_node_on(cluster.open_with_faulty_store(0, &FaultInjector::new(), &faults)))
            .await;
    cluster.fill_round(&node, 30).await;
    cluster.add_store("blobs/1", "b").await;
    let stores = node.state.upgrade().unwrap().task.blobs.stores().clone();
    wait_for_value(async || (stores.list_store_ids().len() == 2).then_some(())).await;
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
    let _node = spawn_with_faulty_store(&cluster, &faults).await;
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
    let leader = spawn_with_faulty_store(&cluster, &faults).await;
    wait_for_value(async || leader.get("/readyz").await.ok()).await;
    wait_for_value(async || cluster.read_head().await.clock.value.leader).await;
    cluster.settings.name = "follower".into();
    // The store misses the results on both links, so only a repair can write them.
    let follower_faults = FaultInjector::new();
    let follower = spawn_with_faulty_store(&cluster, &follower_faults).await;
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
