//! An open round whose checkpoint or batch file the stores have lost.

use onesum_protocol::{AbortReason, RoundNumber};
use onesum_storage::Backend;
use onesum_storage::testing::{CallKind, Fault, FaultInjector};
use onesum_testing::wait_until_async;

use super::batches::restart_replicas;
use super::harness::{Cluster, Phone, TestNode, crash, is_append};
use super::tasks::{connect_task, create_later_task, wait_for_task};

/// Starts a node with `faults`, and returns once every replica has added the 1,000 members of the first round.
pub(super) async fn start_with_added_members(
    cluster: &Cluster,
    faults: &FaultInjector,
) -> (TestNode, Vec<Phone>) {
    let dependencies = cluster.open_dependencies(faults);
    let quorum = dependencies.quorum.clone();
    let node = cluster.start_node_on(dependencies).await;
    let phones = cluster.fill_round(&node, 1_000).await;
    wait_until_async("every replica has added every member", async || {
        (0..4).all(|index| {
            (quorum.get_progress(index, RoundNumber::FIRST)).is_some_and(|set| set.count == 1_000)
        })
    })
    .await;
    (node, phones)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_round_whose_checkpoint_is_lost_with_every_store_gives_no_further_receipt() {
    let first = Cluster::new(2);
    let task = create_later_task(&first, "second", 2).await;
    let node = first.start_node().await;
    let handle = wait_for_task(&node, &task).await;
    task.fill_round(&handle, 3).await;
    let late_phones = task.prepare_phones(&task.fetch_open_round(&handle).await, 1);
    crash(node).await;
    first.stores.iter().for_each(|store| store.clear());
    first.format_store(0).await;
    first.format_store(1).await;

    // Two stores suffice for the idle task.
    let node = first.start_node().await;
    let handle = connect_task(&node, &task);
    wait_until_async("the node names the loss", async || {
        let problem = handle.upload(&late_phones[0]).await.unwrap_err();
        problem.detail.contains("lost a checkpoint")
    })
    .await;
    first.format_store(2).await;
    wait_until_async("the round closes", async || {
        handle.upload(&late_phones[0]).await.unwrap_err();
        task.read_head().await.open_round() == RoundNumber(2)
    })
    .await;
    (task.assert_aborted(&handle, 1, AbortReason::TooFewMembers)).await;
    task.assert_next_round_publishes(&handle).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_idle_process_writes_its_lost_checkpoint_again() {
    let cluster = Cluster::new(2);
    let node = cluster.start_node().await;
    let phones = cluster.fill_round(&node, 1_000).await;
    for store in &cluster.stores {
        for name in store.list("checkpoints").await.unwrap() {
            store.delete(&name).await.unwrap();
        }
    }
    wait_until_async("two stores have the checkpoint", async || {
        cluster.count_blobs("checkpoints").await >= 2
    })
    .await;
    assert_eq!(cluster.read_head().await.open_round(), RoundNumber::FIRST);
    crash(node).await;
    cluster.close_round().await;
    (cluster.assert_published(&cluster.start_node().await, &phones)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_round_whose_batch_files_are_lost_with_every_store_is_released_from_memory() {
    let cluster = Cluster::new(2);
    let faults = FaultInjector::new();
    let (node, phones) = start_with_added_members(&cluster, &faults).await;
    let outage = faults.inject_always(Fault::FailBefore, |call| {
        call.matches(CallKind::PutBlob, "checkpoints/")
    });
    cluster.stores.iter().for_each(|store| store.clear());
    cluster.format_store(0).await;
    cluster.format_store(1).await;
    wait_until_async("the node names the loss", async || {
        (node.get("/readyz").await).is_err_and(|problem| problem.detail.contains("have lost"))
    })
    .await;
    outage.release().await;
    wait_until_async("two stores have the checkpoint", async || {
        cluster.count_blobs("checkpoints").await >= 2
    })
    .await;
    cluster.format_store(2).await;
    // The test never closes the round.
    cluster.assert_published(&node, &phones).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_round_closes_once_restarted_replicas_need_a_lost_batch_file() {
    let cluster = Cluster::new(2);
    let node = cluster.start_node().await;
    cluster.fill_round(&node, 3).await;
    crash(node).await;
    for store in &cluster.stores {
        for name in store.list("batches").await.unwrap() {
            store.delete(&name).await.unwrap();
        }
    }
    cluster.replace_disk(0).await;
    restart_replicas(&cluster);

    let node = cluster.spawn_node().await;
    (cluster.assert_aborted(&node, 1, AbortReason::TooFewMembers)).await;
    cluster.assert_next_round_publishes(&node).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn no_node_signs_a_receipt_once_the_leader_has_missed_a_batch_file() {
    let cluster = Cluster::new(2);
    let leader = cluster.start_node().await;
    cluster.fill_round(&leader, 3).await;
    let faults = FaultInjector::new();
    let _lease_outage = faults.inject_always(Fault::FailBefore, |call| {
        call.matches(CallKind::Commit, "head/clock")
    });
    let follower = (cluster.start_node_on(cluster.open_dependencies(&faults))).await;
    cluster.fill_round(&follower, 1).await;
    let late_phones = cluster.prepare_phones(&cluster.fetch_open_round(&follower).await, 2);
    let append = faults.inject_once(Fault::BlockBefore, is_append);
    let upload_in_flight = follower.spawn_upload(&late_phones[1]);
    append.wait_until_triggered().await;
    for store in &cluster.stores {
        for name in store.list("batches").await.unwrap() {
            store.delete(&name).await.unwrap();
        }
    }
    // The leader reads the batch files again, since its cache ends with it.
    crash(leader).await;
    restart_replicas(&cluster);
    let leader = cluster.spawn_node().await;
    wait_until_async("the leader names the loss", async || {
        (leader.get("/readyz").await).is_err_and(|problem| problem.detail.contains("have lost"))
    })
    .await;
    append.release().await;
    assert!(
        upload_in_flight.await.unwrap().is_err(),
        "an upload in flight got a receipt"
    );
    wait_until_async("the other node answers", async || {
        let problem = follower.upload(&late_phones[0]).await.err();
        let problem = problem.expect("another node signed a receipt");
        problem.detail.contains("lost a checkpoint")
    })
    .await;
}
