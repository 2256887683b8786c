//! A certificate that the replicas lack or contradict halts the epoch, wherever it is found.

use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use onesum_enclave::message::{Call, Request};
use onesum_protocol::testing::Fixture;
use onesum_protocol::{Digest, Document, MemberList, RoundNumber, Witness, api};
use onesum_quorum::testing::TestReplica;
use onesum_quorum::{LinkError, LinkReply, Quorum, ReplicaLink};
use onesum_state::blobs::build_outcome_directory;
use onesum_storage::testing::FaultInjector;
use onesum_testing::{wait_for_value, wait_until_async};

use super::harness::{Cluster, TestNode, crash};
use super::witnesses::{post_witness, witness_other_descriptor, witness_outcome};

/// Waits until `node` is unready for `expected_reason`, and fails if it becomes ready.
pub async fn wait_for_reason(node: &TestNode, expected_reason: &str) {
    wait_until_async(expected_reason, async || {
        let reply = node.get(api::CURRENT_ROUND_PATH).await;
        let problem = reply.expect_err("the node is ready");
        problem.detail.contains(expected_reason)
    })
    .await;
}

/// Ends the open round without members, and returns its outcome as a witness.
async fn finish_round(cluster: &Cluster, node: &TestNode) -> Witness {
    let round = cluster.fetch_open_round(node).await.number();
    cluster.close_round().await;
    let outcome = cluster.fetch_outcome(node, round).await;
    Witness {
        epochs: cluster.trust().task.to_chain(),
        outcome: Some(outcome.certificate().clone()),
        descriptor: None,
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_halt_survives_a_restore_of_the_ledger() {
    let cluster = Cluster::new(1);
    let node = cluster.start_node().await;
    let snapshot = cluster.ledger.create_snapshot();
    let witness = witness_outcome(&cluster.enclave.fixture, 7);
    post_witness(&node, &witness).await.unwrap();
    crash(node).await;

    cluster.ledger.restore_snapshot(&snapshot);
    wait_for_reason(&cluster.spawn_node().await, "onesum recover").await;
    let evidence = cluster.read_head().await.rollback.unwrap().value;
    assert_eq!(evidence.outcome, witness.outcome);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_witness_of_an_archived_round_halts_only_if_it_differs() {
    for build_witness in [
        |fixture: &Fixture| witness_outcome(fixture, 1),
        witness_other_descriptor,
    ] {
        let cluster = Cluster::new(1);
        let witness = build_witness(&cluster.enclave.fixture);
        let node = cluster.start_node().await;
        let own_witness = finish_round(&cluster, &node).await;
        for _ in 0..3 {
            finish_round(&cluster, &node).await;
        }
        post_witness(&node, &own_witness).await.unwrap();
        assert!(cluster.read_head().await.rollback.is_none());
        post_witness(&node, &witness).await.unwrap();
        wait_for_reason(&node, "onesum recover").await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_witness_that_arrives_during_an_outage_of_the_replicas_halts_after_it() {
    let cluster = Cluster::new(1);
    let node = cluster.start_node().await;
    let replicas = &cluster.enclave.replicas;
    replicas.iter().for_each(|replica| replica.stop());
    let witness = witness_outcome(&cluster.enclave.fixture, 1);
    post_witness(&node, &witness).await.unwrap_err();
    replicas.iter().for_each(|replica| replica.restart());
    wait_for_reason(&node, "onesum recover").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn reverted_replicas_halt_if_only_the_ledger_or_only_a_store_has_a_later_outcome() {
    for is_ledger_reverted in [false, true] {
        let cluster = Cluster::new(1);
        let node = cluster.start_node().await;
        let (snapshot, disks) = (
            cluster.ledger.create_snapshot(),
            cluster.take_replica_snapshots(),
        );
        for _ in 0..2 {
            finish_round(&cluster, &node).await;
        }
        crash(node).await;

        cluster.roll_back_replicas(&disks).await;
        match is_ledger_reverted {
            true => cluster.ledger.restore_snapshot(&snapshot),
            false => cluster.delete_round_blobs().await,
        }
        wait_for_reason(&cluster.spawn_node().await, "onesum recover").await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stored_certificate_of_an_unknown_epoch_halts_only_if_the_replicas_signed_it() {
    for is_authentic in [false, true] {
        let cluster = Cluster::new(1);
        let round = RoundNumber(1_000_000_001);
        let recovered = cluster.enclave.fixture.recover(None, 1);
        let mut certificate = witness_outcome(&recovered, round.0).outcome.unwrap();
        certificate.statement.members.count += u32::from(!is_authentic);
        let blobs = cluster.open_dependencies(&FaultInjector::new()).blobs;
        let (directory, content) = (build_outcome_directory(round), certificate.to_bytes());
        blobs.put(&directory, content.into()).await.unwrap();
        match is_authentic {
            true => wait_for_reason(&cluster.spawn_node().await, "onesum recover").await,
            false => drop(cluster.start_node().await),
        }
    }
}

/// Fills the disks of `failing` before any replica adopts an outcome.
struct DiskFillingLink {
    inner: Arc<dyn ReplicaLink>,
    failing: Vec<Arc<TestReplica>>,
}

#[async_trait]
impl ReplicaLink for DiskFillingLink {
    async fn send_request(&self, request: Bytes) -> Result<LinkReply, LinkError> {
        if let Request::Log(onesum_log::Request::AdoptState(state)) =
            Call::from_bytes(&request).unwrap().request
            && !state.outcomes.is_empty()
        {
            (self.failing.iter()).for_each(|replica| replica.set_disk_full(true));
        }
        self.inner.send_request(request).await
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_outcome_is_not_served_until_three_replicas_hold_it() {
    let cluster = Cluster::new(1);
    let node = cluster.start_node().await;
    let round = cluster.fetch_open_round(&node).await;
    let (fixture, replicas) = (&cluster.enclave.fixture, &cluster.enclave.replicas);
    let outcome = fixture.build_aborted_outcome(&round, Digest::default(), &MemberList::default());
    let failing = replicas[2..].to_vec();
    let links = (cluster.enclave.to_links().into_iter()).map(|inner| {
        let failing = failing.clone();
        Arc::new(DiskFillingLink { inner, failing }) as _
    });
    let quorum = Quorum::with_links(cluster.trust().clone(), links);
    quorum.decide_outcome(&outcome).await.unwrap_err();
    drop(quorum);

    let probe = node.state.upgrade().unwrap().replica_probe.clone();
    for _ in 0..3 {
        probe.wait_for_report(probe.get_report().as_ref()).await;
    }
    assert!(cluster.read_head().await.last_outcome.is_none());
    assert!(
        probe
            .get_report()
            .unwrap()
            .states
            .iter()
            .flatten()
            .any(|state| state.next_round == RoundNumber(2))
    );
    failing
        .iter()
        .for_each(|replica| replica.set_disk_full(false));
    let served = wait_for_value(async || cluster.read_head().await.last_outcome).await;
    assert_eq!(served.value.statement, outcome);
}
