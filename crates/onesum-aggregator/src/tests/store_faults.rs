//! Blob stores and spill files that fail, hang, fill up, or lose or corrupt a copy.

use std::sync::Arc;

use onesum_protocol::api::{self, ErrorCode};
use onesum_protocol::{AbortReason, RoundNumber};
use onesum_storage::testing::{CallKind, Fault, MemoryBackend};
use onesum_storage::{Backend, BlobName};
use onesum_testing::wait_for_value;
use tokio::time::Instant;

use super::harness::{Cluster, crash, get_code};
use crate::{Admin, AggregatorError};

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
