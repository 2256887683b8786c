//! The addition of many checkpoints by ranges, and the copies that finalization needs.

use std::time::Duration;

use onesum_protocol::{RoundNumber, api};
use onesum_state::blobs::locate_checkpoint;
use onesum_state::ledger::Duty;
use onesum_storage::Backend;
use onesum_storage::testing::{CallKind, Fault, FaultInjector};
use onesum_testing::{apply_timeout, wait_for_value};
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;

use super::harness::{Cluster, Phone, TestNode, crash, is_outcome_write};
use crate::Aggregator;

/// Returns a leader without a checkpoint, five nodes with one each, and the members.
async fn fill_round_at_five_nodes(cluster: &Cluster) -> (TestNode, Vec<TestNode>, Vec<Phone>) {
    let leader = cluster.start_node().await;
    let phones = cluster.prepare_phones(&cluster.fetch_open_round(&leader).await, 1_000);
    let mut nodes = Vec::new();
    for phones in phones.chunks(200) {
        let node = cluster.start_node().await;
        cluster.upload_all(&node, phones).await;
        nodes.push(node);
    }
    (leader, nodes, phones)
}

#[tokio::test(flavor = "multi_thread")]
async fn the_finalizer_needs_only_the_range_sums_of_other_nodes() {
    let cluster = Cluster::new(2);
    let (leader, nodes, phones) = fill_round_at_five_nodes(&cluster).await;
    // Only the last two nodes, which add the ranges, can read a checkpoint.
    for node in nodes[..3].iter().chain([&leader]) {
        node.faults.inject_always(Fault::BlockBefore, |call| {
            call.matches(CallKind::GetBlob, "checkpoints/")
                && !call.matches(CallKind::GetBlob, "/range-")
        });
    }
    cluster.pass_deadline().await;
    cluster.assert_published(&leader, &phones).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_finalizer_adds_the_ranges_of_lost_nodes_and_survives_corrupt_ones() {
    let cluster = Cluster::new(2);
    let (leader, nodes, phones) = fill_round_at_five_nodes(&cluster).await;
    for node in nodes {
        crash(node).await;
    }
    let store = &cluster.stores[0];
    for name in store.list("checkpoints").await.unwrap() {
        let Ok(content) = store.get(&name).await else {
            continue;
        };
        // Each range then has a wrong residue that is still canonical.
        let mut content = content.to_vec();
        let length = content.len();
        content[length / 4..length / 4 + 64].fill(0);
        content[length - 64..].fill(0);
        store.put(&name, content.into()).await.unwrap();
    }
    cluster.close_round().await;
    cluster.assert_published(&leader, &phones).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_checkpoint_of_a_lost_node_survives_the_loss_of_each_store_in_turn() {
    let cluster = Cluster::new(2);
    let node = cluster.start_node().await;
    let phones = cluster.fill_round(&node, 1_000).await;
    let log = node
        .state
        .upgrade()
        .unwrap()
        .view
        .get_log(RoundNumber::FIRST);
    let checkpoint = log.unwrap().list_checkpoints()[0];
    let directory = locate_checkpoint(RoundNumber::FIRST, checkpoint)
        .name
        .directory;
    // A leader that misses this page reads the batch files, which these disks lose, and closes the round.
    wait_for_value(async || (cluster.count_blobs("commitments").await == 3).then_some(())).await;
    crash(node).await;
    let node = cluster.start_node().await;
    wait_for_value(async || {
        let mut calls = node.faults.take_calls().into_iter();
        calls.find(|call| call.matches(CallKind::ListBlobs, "commitments"))
    })
    .await;
    for index in 0..cluster.stores.len() {
        cluster.replace_disk(index).await;
        wait_for_value(async || (cluster.count_blobs(&directory).await >= 2).then_some(())).await;
    }
    cluster.close_round().await;
    cluster.assert_published(&node, &phones).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_proves_inclusion_without_reading_the_member_list() {
    let cluster = Cluster::new(2);
    let leader = cluster.start_node().await;
    let node = cluster.start_node().await;
    // The nodes share a name, so the second start is a restart, which extends a round under the floor.
    let phones = cluster.fill_round(&leader, 1_000).await;
    (node.faults).inject_always(Fault::FailBefore, |call| {
        call.matches(CallKind::GetBlob, "results/") || is_outcome_write(call)
    });
    // The outcome waits until the node has seen the close.
    let outcome_write = (leader.faults).inject_once(Fault::BlockBefore, is_outcome_write);
    cluster.pass_deadline().await;
    apply_timeout(outcome_write.wait_until_triggered()).await;
    cluster.fetch_open_round(&node).await;
    outcome_write.release().await;
    cluster.fetch_outcome(&node, RoundNumber::FIRST).await;
    let path = api::build_proof_path(RoundNumber::FIRST, phones[0].device.id());
    node.get(&path).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_stalled_finalizer_renews_its_lease_again_once_a_stage_ends() {
    let (cluster, faults) = (Cluster::new(2), FaultInjector::new());
    let node = Aggregator::new(cluster.settings.clone(), cluster.open_dependencies(&faults));
    let _jobs = AbortOnDropHandle::new(tokio::spawn(crate::run_jobs(node.unwrap().jobs)));
    let list_write = faults.inject_always(Fault::BlockBefore, |call| {
        call.matches(CallKind::PutBlob, "results/")
    });
    let _outcome_write = faults.inject_always(Fault::BlockBefore, is_outcome_write);
    cluster.wait_for_announcement(RoundNumber::FIRST).await;
    cluster.close_round().await;
    list_write.wait_until_triggered().await;

    let read_lease_version_after = async |delay_ms| {
        sleep(Duration::from_millis(delay_ms)).await;
        cluster.read_head().await.leases[&Duty::Finalize].version
    };
    // The close changed the holder, so the stall timeout is 6 s. The write times out after 10 s.
    let stalled_version = read_lease_version_after(7_000).await;
    assert_eq!(read_lease_version_after(1_200).await, stalled_version);
    list_write.release().await;
    assert!(read_lease_version_after(1_200).await > stalled_version);
}
