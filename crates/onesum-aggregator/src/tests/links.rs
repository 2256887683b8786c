//! A genesis, a recovery and a roster change, beside concurrent aggregators and across their crashes.

use std::future::pending;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use async_trait::async_trait;
use bytes::Bytes;
use onesum_protocol::api::{self, ErrorCode};
use onesum_protocol::{
    AbortReason, DESCRIPTOR_LOOKAHEAD, Digest, Document, EpochChain, RoundNumber,
};
use onesum_quorum::testing::TestReplicas;
use onesum_quorum::{LinkError, LinkReply, Quorum, ReplicaLink};
use onesum_state::ledger::keys;
use onesum_state::recovery::read_archived_states;
use onesum_storage::testing::{CallKind, Fault, FaultInjector};
use onesum_testing::{wait_for_value, wait_until_async};
use tokio::sync::Notify;

use super::halts::wait_for_reason;
use super::harness::{Cluster, TestNode, crash, get_code, send};
use super::joins::fetch_status;

const FIRST_RECOVERED_ROUND: RoundNumber = RoundNumber(1_000_000_001);

fn create_cluster_without_genesis(replica_count: usize) -> Cluster {
    Cluster::with_enclave(TestReplicas::without_genesis(replica_count, |parameters| {
        parameters.dimension = 2
    }))
}

async fn fetch_chain(node: &TestNode) -> EpochChain {
    let body = wait_for_value(async || node.get(api::EPOCHS_PATH).await.ok()).await;
    EpochChain::from_bytes(&body).unwrap()
}

/// Asserts that `nodes` serve one chain of `link_count` links, and give `round` a receipt and an outcome.
async fn assert_nodes_work(
    cluster: &Cluster,
    nodes: &[TestNode],
    link_count: usize,
    round: RoundNumber,
) {
    for node in nodes {
        let chain = fetch_chain(node).await;
        assert_eq!(chain.links().len(), link_count);
        assert_eq!(chain, cluster.read_head().await.trust.task.to_chain());
        assert_eq!(cluster.fill_round(node, 1).await[0].round, round);
    }
    assert!(cluster.read_head().await.links.pending.is_none());
    cluster.close_round().await;
    (cluster.assert_aborted(&nodes[0], round.0, AbortReason::TooFewMembers)).await;
}

/// Delivers a limited number of calls to all replicas together. Every later call hangs.
struct LimitedLink {
    inner: Arc<dyn ReplicaLink>,
    remaining_count: Arc<AtomicUsize>,
    exhausted: Arc<Notify>,
}

#[async_trait]
impl ReplicaLink for LimitedLink {
    async fn send_request(&self, request: Bytes) -> Result<LinkReply, LinkError> {
        let take_one = |count: usize| count.checked_sub(1);
        if (self
            .remaining_count
            .fetch_update(Ordering::Relaxed, Ordering::Relaxed, take_one))
        .is_err()
        {
            self.exhausted.notify_one();
            return pending().await;
        }
        self.inner.send_request(request).await
    }
}

/// Starts a node that crashes after `call_count` calls to replicas, or else before it records the link.
/// Returns whether it reached that write.
async fn crash_during_link(cluster: &Cluster, call_count: usize) -> bool {
    let (remaining_count, exhausted) = (
        Arc::new(AtomicUsize::new(call_count)),
        Arc::new(Notify::new()),
    );
    let links = cluster.enclave.to_links().into_iter().map(|inner| {
        Arc::new(LimitedLink {
            inner,
            remaining_count: remaining_count.clone(),
            exhausted: exhausted.clone(),
        }) as _
    });
    let faults = FaultInjector::new();
    let write = faults.inject_always(Fault::FailBefore, |call| {
        call.matches(CallKind::Commit, keys::LINKS)
    });
    let mut dependencies = cluster.open_dependencies(&faults);
    dependencies.quorum = Quorum::with_links(cluster.trust().clone(), links);
    let node = cluster
        .spawn_node_with(|default| *default = dependencies)
        .await;
    let has_reached_write = tokio::select! {
        () = exhausted.notified() => false,
        () = write.wait_until_triggered() => true,
    };
    crash(node).await;
    assert!(cluster.read_head().await.links.pending.is_some());
    has_reached_write
}

#[tokio::test(flavor = "multi_thread")]
async fn concurrent_nodes_complete_one_genesis_once_every_replica_is_up() {
    for replica_count in [4, 6] {
        let cluster = create_cluster_without_genesis(replica_count);
        cluster.enclave.replicas[3].stop();
        let nodes = [
            cluster.spawn_node().await,
            cluster.spawn_node().await,
            cluster.spawn_node().await,
        ];
        for node in &nodes {
            wait_for_reason(node, "have yet to sign the genesis").await;
        }
        cluster.enclave.replicas[3].restart();
        assert_nodes_work(&cluster, &nodes, 1, RoundNumber::FIRST).await;
    }
}

/// Crashes a node at each call with which it completes the pending link of a cluster from `prepare`.
async fn check_every_crash(
    prepare: impl AsyncFn() -> Cluster,
    link_count: usize,
    round: RoundNumber,
) {
    for call_count in 0.. {
        let cluster = prepare().await;
        let has_reached_write = crash_during_link(&cluster, call_count).await;
        (cluster.enclave.replicas.iter()).for_each(|replica| replica.restart());
        assert_nodes_work(&cluster, &[cluster.start_node().await], link_count, round).await;
        if has_reached_write {
            assert!(call_count >= 12, "each replica offers, signs and adopts");
            return;
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_genesis_is_completed_after_a_crash_at_any_call() {
    check_every_crash(
        async || create_cluster_without_genesis(4),
        1,
        RoundNumber::FIRST,
    )
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_recovery_is_completed_after_a_crash_at_any_call() {
    let prepare = async || {
        let mut cluster = Cluster::new(2);
        (cluster.enclave.replicas[..2].iter()).for_each(|replica| replica.wipe());
        let request = cluster.begin_recovery(&[]).await;
        cluster.enclave.permit_link(&request);
        cluster
    };
    check_every_crash(prepare, 2, FIRST_RECOVERED_ROUND).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_recovery_continues_the_state_in_the_stores_after_the_loss_of_the_ledger_and_every_replica()
 {
    let mut cluster = Cluster::new(2);
    let node = cluster.start_node().await;
    cluster.close_round().await;
    let outcome = cluster.fetch_outcome(&node, RoundNumber::FIRST).await;
    let (blobs, anchor) = (
        cluster.open_dependencies(&FaultInjector::new()).blobs,
        cluster.trust().to_anchor().unwrap(),
    );
    wait_until_async("the stores hold only the latest state", async || {
        let states = read_archived_states(&blobs, &anchor).await.unwrap();
        matches!(&states[..], [state] if !state.certified().outcomes.is_empty())
    })
    .await;
    crash(node).await;
    cluster.wait_until_replicas_are_idle().await;

    (cluster.enclave.replicas.iter()).for_each(|replica| replica.wipe());
    cluster.replace_ledger().await;
    cluster.recover_task().await;
    let node = cluster.start_node().await;
    assert_eq!(
        cluster
            .fetch_outcome(&node, RoundNumber::FIRST)
            .await
            .outcome(),
        outcome.outcome()
    );
    assert!(
        cluster
            .trust()
            .task
            .epoch()
            .unwrap()
            .follows_outcome(outcome.outcome())
    );
    assert_nodes_work(&cluster, &[node], 2, FIRST_RECOVERED_ROUND).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_recovery_restarts_the_task_in_each_running_node_and_is_completed_after_the_permits() {
    let mut cluster = Cluster::new(2);
    let old_node = cluster.start_node().await;
    cluster.fill_round(&old_node, 1).await;
    let marks = cluster.list_ledger_marks().await;
    let path = api::build_outcome_path(RoundNumber::FIRST) + "?wait_ms=25000";
    let long_poll = tokio::spawn(send(old_node.http.get(old_node.url.clone() + &path)));
    let request = cluster.begin_recovery(&[]).await;
    assert_eq!(
        get_code(long_poll.await.unwrap()),
        Some(ErrorCode::Unavailable)
    );
    wait_until_async("the old runtime is freed", async || {
        old_node.state.strong_count() == 0
    })
    .await;

    // Without permits, this could be a copy's ledger beside the live replicas.
    let nodes = [
        old_node,
        cluster.spawn_node().await,
        cluster.spawn_node().await,
    ];
    for node in &nodes {
        wait_for_reason(node, "run `onesum permit`").await;
        assert!(fetch_status(node).await.has_pending_link);
    }
    let error = cluster.connect_admin().verify_ledger().await.err();
    assert!(
        matches!(error, Some(onesum_admin::AdminError::LinkPending)),
        "{error:?}"
    );
    assert_eq!(cluster.list_ledger_marks().await, marks);

    cluster.enclave.permit_link(&request);
    cluster.connect_admin().complete_link().await.unwrap();
    assert_nodes_work(&cluster, &nodes, 2, FIRST_RECOVERED_ROUND).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_replica_that_was_absent_from_a_recovery_joins_afterwards() {
    let mut cluster = Cluster::new(2);
    cluster.enclave.replicas[3].stop();
    let request = cluster.begin_recovery(&[3]).await;
    cluster.enclave.permit_link(&request);
    let node = cluster.start_node().await;
    cluster.enclave.replicas[3].wipe();
    let proposal_digest = onesum_protocol::Hashable::digest(&request.to_proposal());
    cluster.enclave.replicas[3].permit_link(proposal_digest);
    super::joins::wait_until_healthy(&node, 2).await;
    cluster.enclave.replicas[0].stop();
    assert_nodes_work(&cluster, &[node], 2, FIRST_RECOVERED_ROUND).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_genesis_that_a_lost_disk_has_interrupted_is_repeated_by_a_recovery() {
    let mut cluster = create_cluster_without_genesis(4);
    cluster.enclave.replicas[3].set_disk_full(true);
    let node = cluster.spawn_node().await;
    wait_for_reason(&node, "run `onesum recover`").await;
    crash(node).await;
    cluster.enclave.replicas[3].set_disk_full(false);
    cluster.enclave.replicas[0].wipe();
    cluster.recover_task().await;
    assert_nodes_work(
        &cluster,
        &[cluster.start_node().await],
        1,
        FIRST_RECOVERED_ROUND,
    )
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn replicas_that_lose_their_disks_sign_no_second_genesis_for_a_restored_ledger() {
    let cluster = create_cluster_without_genesis(4);
    let snapshot = cluster.ledger.create_snapshot();
    crash(cluster.start_node().await).await;
    let chain = cluster.read_head().await.trust.task.to_chain();
    cluster.ledger.restore_snapshot(&snapshot);
    let node = cluster.start_node().await;
    assert_eq!(fetch_chain(&node).await, chain);
    crash(node).await;
    cluster.wait_until_replicas_are_idle().await;

    cluster
        .enclave
        .replicas
        .iter()
        .for_each(|replica| replica.wipe());
    cluster.ledger.restore_snapshot(&snapshot);
    let node = cluster.spawn_node().await;
    let failures = node
        .state
        .upgrade()
        .unwrap()
        .task
        .metrics
        .step_failures
        .clone();
    wait_until_async("the genesis has failed twice", async || {
        failures.with_label_values(&["link"]).get() >= 2
    })
    .await;
    wait_for_reason(&node, "run `onesum recover`").await;
    let inspection = cluster.connect_admin().inspect_replicas().await.unwrap();
    assert!(inspection.find_latest_state().is_none());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_genesis_is_completed_after_every_round_of_the_lookahead_has_closed() {
    let cluster = create_cluster_without_genesis(4);
    for _ in 0..=DESCRIPTOR_LOOKAHEAD {
        cluster.close_round().await;
    }
    let round = cluster.fetch_open_round(&cluster.start_node().await).await;
    assert_eq!(round.number(), RoundNumber(DESCRIPTOR_LOOKAHEAD + 2));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_first_start_without_the_ledger_names_the_ledger() {
    let cluster = create_cluster_without_genesis(4);
    let faults = FaultInjector::new();
    let _outage = faults.inject_always(Fault::FailBefore, |_| true);
    let node = cluster
        .spawn_node_with(|parts| parts.ledger = faults.wrap_ledger(Arc::clone(&parts.ledger)))
        .await;
    wait_for_reason(&node, "cannot read the ledger").await;
}

/// Leaves a roster change that accepts another binary for the leader to complete.
async fn request_roster_change(cluster: &Cluster) -> onesum_quorum::LinkRequest {
    let admin = cluster.connect_admin();
    let ledger = admin.verify_ledger().await.unwrap();
    let signing = ledger.sign_roster_change(cluster.get_owner_keys(), |roster| {
        roster.measurements.push(Digest([7; 32]))
    });
    let request = signing.await.unwrap().unwrap();
    ledger.begin_roster_change(&request).await.unwrap();
    request
}

async fn wait_for_link_count(cluster: &Cluster, link_count: usize) {
    wait_until_async("the ledger has the link", async || {
        cluster.read_head().await.trust.task.links().len() == link_count
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_roster_change_during_a_round_loses_no_receipt_and_restarts_no_node() {
    let cluster = Cluster::new(2);
    let nodes = [cluster.start_node().await, cluster.start_node().await];
    let request = request_roster_change(&cluster).await;
    // Without permits, the pending change delays no round.
    cluster.close_round().await;
    let earlier = cluster.fetch_outcome(&nodes[0], RoundNumber::FIRST).await;
    let mut phones = cluster.fill_round(&nodes[0], 997).await;
    let prepared = cluster.prepare_phones(&cluster.fetch_open_round(&nodes[1]).await, 1);
    assert_eq!(fetch_chain(&nodes[1]).await.links().len(), 1);

    cluster.enclave.permit_link(&request);
    wait_for_link_count(&cluster, 2).await;
    cluster.upload_all(&nodes[1], &prepared).await;
    phones.extend(prepared);
    for node in &nodes {
        assert_eq!(fetch_chain(node).await.links().len(), 2);
        phones.extend(cluster.fill_round(node, 1).await);
    }
    cluster.close_round().await;
    for node in &nodes {
        let outcome = cluster.assert_published(node, &phones).await;
        let link_digest = cluster.read_head().await.trust.task.link_digest();
        assert_eq!(Some(outcome.certificate().link_digest), link_digest);
        outcome.verify_chain(Some(&earlier)).unwrap();
        cluster.fetch_outcome(node, RoundNumber::FIRST).await;
        assert!(!fetch_status(node).await.has_pending_link);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restored_ledger_takes_a_roster_change_and_its_outcome_from_the_replicas() {
    let cluster = Cluster::new(2);
    let node = cluster.start_node().await;
    let snapshot = cluster.ledger.create_snapshot();
    cluster
        .enclave
        .permit_link(&request_roster_change(&cluster).await);
    wait_for_link_count(&cluster, 2).await;
    assert_nodes_work(&cluster, &[node], 2, RoundNumber::FIRST).await;

    cluster.ledger.restore_snapshot(&snapshot);
    assert_nodes_work(&cluster, &[cluster.start_node().await], 2, RoundNumber(2)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn replicas_that_were_reverted_across_a_roster_change_halt_the_task_until_a_recovery() {
    let mut cluster = Cluster::new(2);
    let disks = cluster.take_replica_snapshots();
    cluster
        .enclave
        .permit_link(&request_roster_change(&cluster).await);
    cluster.connect_admin().complete_link().await.unwrap();
    cluster.roll_back_replicas(&disks).await;
    let node = cluster.spawn_node().await;
    wait_for_reason(&node, "onesum recover").await;
    crash(node).await;

    cluster.recover_task().await;
    assert_nodes_work(
        &cluster,
        &[cluster.start_node().await],
        3,
        FIRST_RECOVERED_ROUND,
    )
    .await;
}

/// Such a call leaves the replicas as if their snapshots had been taken just after the roster change.
#[tokio::test(flavor = "multi_thread")]
async fn a_delayed_roster_change_that_reaches_reverted_replicas_hides_no_outcome_and_no_receipt() {
    for has_outcome in [false, true] {
        let cluster = Cluster::new(2);
        let disks = cluster.take_replica_snapshots();
        cluster
            .enclave
            .permit_link(&request_roster_change(&cluster).await);
        cluster.connect_admin().complete_link().await.unwrap();
        let state = cluster.enclave.connect().fetch_state().await.unwrap();
        let node = cluster.start_node().await;
        let phones = cluster.fill_round(&node, 1_000).await;
        if has_outcome {
            cluster.close_round().await;
            cluster.assert_published(&node, &phones).await;
        }
        crash(node).await;

        cluster.roll_back_replicas(&disks).await;
        cluster.enclave.connect().relay_state(&state).await.unwrap();
        if has_outcome {
            wait_for_reason(&cluster.spawn_node().await, "onesum recover").await;
        } else {
            let node = cluster.start_node().await;
            assert_eq!(fetch_chain(&node).await.links().len(), 2);
            cluster.close_round().await;
            cluster.assert_published(&node, &phones).await;
        }
    }
}
