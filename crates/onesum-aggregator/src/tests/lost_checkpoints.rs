//! An open round whose checkpoint the stores have lost.

use onesum_protocol::{AbortReason, RoundNumber};
use onesum_storage::Backend;
use onesum_testing::wait_until_async;

use super::harness::{Cluster, crash};
use super::tasks::{connect_task, create_later_task, wait_for_task};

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
