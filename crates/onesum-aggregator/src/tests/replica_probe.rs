//! The replicas' status that a node reports.

use std::time::Duration;

use onesum_protocol::{Document, MemberList, RoundNumber};
use onesum_state::ledger::keys;
use onesum_storage::testing::FaultInjector;
use onesum_storage::{CommitStatus, Ledger};
use tokio_util::task::AbortOnDropHandle;

use super::harness::Cluster;
use crate::task_runtime::TaskRuntime;

#[tokio::test(start_paused = true)]
async fn status_follows_an_outcome_that_no_leader_has_relayed() {
    let cluster = Cluster::new(2);
    let dependencies = cluster.open_dependencies(&FaultInjector::new());
    let node = TaskRuntime::create_first(cluster.settings.clone(), dependencies).unwrap();
    let _follower = AbortOnDropHandle::new(tokio::spawn(node.build_follower().run()));
    node.view.refresh().await.unwrap();
    node.lifecycle.mark_started();
    let _probe = AbortOnDropHandle::new(tokio::spawn(node.clone().run_monitors()));
    assert_next_round(&node, RoundNumber::FIRST).await;

    record_empty_round(&cluster).await;
    node.view.refresh().await.unwrap();
    assert_next_round(&node, RoundNumber(2)).await;
}

/// Closes round 1 and records its outcome in the ledger, as another node's finalizer does.
async fn record_empty_round(cluster: &Cluster) {
    cluster.close_round().await;
    let (head, quorum) = (cluster.read_head().await, cluster.enclave.connect());
    let announcement = quorum.fetch_announcement(RoundNumber::FIRST).await.unwrap();
    let round = announcement.verify(cluster.trust()).unwrap();
    let outcome = (cluster.enclave.fixture).build_aborted_outcome(
        &round,
        head.compute_chain_digest(),
        &MemberList::default(),
    );
    let certificate = quorum.decide_outcome(&outcome).await.unwrap();
    let transaction = head
        .require_pending_round()
        .put(keys::OUTCOME, certificate.to_bytes());
    let status = cluster.ledger.commit(transaction).await.unwrap();
    assert_ne!(status, CommitStatus::Conflict);
}

async fn assert_next_round(node: &TaskRuntime, expected: RoundNumber) {
    // The paused clock reaches the end of this sleep only when no task can run, and it stays far
    // below the probe interval.
    tokio::time::sleep(Duration::from_millis(1)).await;
    let replicas = node.replica_probe.get_report().unwrap().list_statuses();
    let next_rounds: Vec<_> = replicas.iter().map(|replica| replica.next_round).collect();
    assert_eq!(next_rounds, [Some(expected); 4]);
}
