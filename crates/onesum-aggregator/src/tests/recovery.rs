//! Outages, and the loss of the ledger or the stores.

use std::sync::Arc;

use onesum_protocol::api::{self, ErrorCode};
use onesum_protocol::{AbortReason, DESCRIPTOR_LOOKAHEAD, RoundNumber, Verdict};
use onesum_storage::testing::{CallKind, Fault, MemoryBackend, MemoryLedger};

use super::harness::{Cluster, TestNode, crash, get_code, wait_until};
use crate::{Admin, AggregatorError};

async fn assert_aborted(cluster: &Cluster, node: &TestNode, round: u64, reason: AbortReason) {
    assert_eq!(
        cluster
            .fetch_outcome(node, RoundNumber(round))
            .await
            .outcome()
            .verdict,
        Verdict::Aborted(reason)
    );
}

async fn assert_next_round_publishes(cluster: &Cluster, node: &TestNode) {
    let phones = cluster.fill_round(node, 1_000).await;
    cluster.close_round().await;
    cluster.assert_published(node, &phones).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_round_under_the_floor_is_extended_after_an_outage() {
    let cluster = Cluster::new(2);
    let node = cluster.start_node().await;
    let mut phones = cluster.fill_round(&node, 600).await;
    crash(node).await;
    cluster.pass_deadline().await;

    let node = cluster.start_node().await;
    wait_for_extension(&cluster).await;
    phones.extend(cluster.fill_round(&node, 400).await);
    cluster.pass_deadline().await;
    cluster.assert_published(&node, &phones).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_follower_that_crashes_at_the_deadline_does_not_abort_the_round() {
    let mut cluster = Cluster::new(2);
    let leader = cluster.start_node().await;
    cluster.settings.name = "follower".into();
    let follower = cluster.start_node().await;
    let mut phones = cluster.fill_round(&leader, 999).await;
    wait_until(async || (cluster.read_head().await.confirmations.len() == 2).then_some(())).await;
    let last_phone = cluster.prepare_phones(&cluster.fetch_open_round(&follower).await, 1);
    crash(follower).await;
    cluster.pass_deadline().await;

    wait_for_extension(&cluster).await;
    cluster.upload_all(&leader, &last_phone).await;
    phones.extend(last_phone);
    cluster.pass_deadline().await;
    cluster.assert_published(&leader, &phones).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_commit_that_stalls_at_the_deadline_does_not_abort_the_round() {
    let cluster = Cluster::new(2);
    let node = cluster.start_node().await;
    let mut phones = cluster.fill_round(&node, 999).await;
    let last_phone = cluster.prepare_phones(&cluster.fetch_open_round(&node).await, 1);
    let stall = node.faults.inject_always(Fault::BlockBefore, |call| {
        call.matches(CallKind::PutBlob, "checkpoints/")
    });
    let _upload = node.spawn_upload(&last_phone[0]);
    wait_until(async || (stall.get_trigger_count() > 0).then_some(())).await;
    cluster.pass_deadline().await;

    wait_for_extension(&cluster).await;
    stall.release().await;
    cluster.upload_all(&node, &last_phone).await;
    phones.extend(last_phone);
    cluster.pass_deadline().await;
    cluster.assert_published(&node, &phones).await;
}

/// Fails if the first round closes instead.
pub(super) async fn wait_for_extension(cluster: &Cluster) {
    let original_ms = cluster.settings.round_duration.as_millis() as u64;
    wait_until(async || {
        let head = cluster.read_head().await;
        assert_eq!(head.open_round(), RoundNumber::FIRST);
        (head.clock.value.duration_ms > original_ms).then_some(())
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_store_outage_stops_the_clock_and_keeps_the_staged_upload() {
    let cluster = Cluster::new(2);
    let node = cluster.start_node().await;
    let phone = cluster
        .prepare_phones(&cluster.fetch_open_round(&node).await, 1)
        .remove(0);
    let outage = node.faults.inject_always(Fault::FailBefore, |call| {
        call.matches(CallKind::PutBlob, "checkpoints/")
    });
    let _upload = node.spawn_upload(&phone);
    assert_eq!(
        wait_until(async || node.get("/readyz").await.err())
            .await
            .code,
        ErrorCode::Unavailable
    );

    let wait_for_retries = async |count| {
        let target = outage.get_trigger_count() + count;
        wait_until(async || (outage.get_trigger_count() >= target).then_some(())).await;
    };
    wait_for_retries(6).await;
    let stopped_clock = cluster.read_head().await.clock.value;
    wait_for_retries(20).await;
    assert_eq!(cluster.read_head().await.clock.value, stopped_clock);
    outage.release().await;
    cluster.assert_receipt(
        &phone,
        &wait_until(async || node.get(&phone.build_path()).await.ok()).await,
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn rounds_take_uploads_while_the_enclave_is_down_and_finalize_in_order() {
    let cluster = Cluster::new(2);
    let node = cluster.start_node().await;
    let key = crate::ledger::keys::build_announcement_key(RoundNumber(3));
    wait_until(async || {
        onesum_storage::Ledger::get(&cluster.ledger, &key)
            .await
            .unwrap()
    })
    .await;
    (0..2).for_each(|index| cluster.enclave.replicas[index].stop());
    let mut rounds = Vec::new();
    for _ in 0..3 {
        rounds.push(cluster.fill_round(&node, 1_000).await);
        cluster.close_round().await;
    }
    assert_eq!(
        get_code(node.get(&api::build_outcome_path(RoundNumber::FIRST)).await),
        Some(ErrorCode::OutcomePending)
    );

    cluster.enclave.replicas[0].restart();
    let mut previous = None;
    for phones in &rounds {
        let outcome = cluster.assert_published(&node, phones).await;
        outcome.verify_chain(previous.as_ref()).unwrap();
        previous = Some(outcome);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restored_ledger_that_lost_a_receipt_aborts_that_round() {
    let mut cluster = Cluster::new(2);
    let (first, second) = (cluster.start_node().await, cluster.start_node().await);
    cluster.fill_round(&first, 1_000).await;
    let backup = cluster.ledger.create_snapshot();
    // This is the second node's first batch, so no checkpoint of the backup is deleted.
    cluster.fill_round(&second, 1).await;
    tokio::join!(crash(first), crash(second));

    cluster.ledger = backup;
    let node = cluster.start_node().await;
    assert_aborted(&cluster, &node, 1, AbortReason::StorageLost).await;
    assert_next_round_publishes(&cluster, &node).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restored_ledger_that_lost_nothing_publishes() {
    let mut cluster = Cluster::new(2);
    let node = cluster.start_node().await;
    let phones = cluster.fill_round(&node, 1_000).await;
    let backup = cluster.ledger.create_snapshot();
    crash(node).await;

    cluster.ledger = backup;
    let node = cluster.start_node().await;
    cluster.close_round().await;
    cluster.assert_published(&node, &phones).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_empty_ledger_adopts_certified_outcomes_and_aborts_the_open_round() {
    let mut cluster = Cluster::new(2);
    let node = cluster.start_node().await;
    let phones = cluster.fill_round(&node, 1_000).await;
    for _ in 0..12 {
        cluster.fetch_open_round(&node).await;
        cluster.close_round().await;
    }
    let outcome = cluster.assert_published(&node, &phones).await;
    cluster.fetch_outcome(&node, RoundNumber(12)).await;
    cluster.fill_round(&node, 1).await;
    crash(node).await;

    cluster.ledger = MemoryLedger::new();
    let node = cluster.start_node().await;
    assert_aborted(&cluster, &node, 13, AbortReason::StorageLost).await;
    assert_eq!(
        cluster.assert_published(&node, &phones).await.certificate(),
        outcome.certificate()
    );
    assert_next_round_publishes(&cluster, &node).await;
}

/// Returns a cluster whose stores are empty, and whose ledger shows the certified round 1 as open.
async fn lose_ledger_and_stores() -> Cluster {
    let mut cluster = Cluster::new(2);
    let node = cluster.start_node().await;
    let backup = cluster.ledger.create_snapshot();
    cluster.close_round().await;
    cluster.fetch_outcome(&node, RoundNumber(1)).await;
    let outcome = cluster.read_head().await.last_outcome.unwrap().value;
    cluster
        .enclave
        .connect()
        .relay_outcome(&outcome)
        .await
        .unwrap();
    cluster.fill_round(&node, 1).await;
    crash(node).await;

    cluster.ledger = backup;
    cluster.stores.iter().for_each(MemoryBackend::clear);
    cluster
}

async fn assert_lost_rounds_are_aborted(cluster: &Cluster, node: &TestNode) {
    for round in 2..2 + DESCRIPTOR_LOOKAHEAD {
        assert_aborted(cluster, node, round, AbortReason::StorageLost).await;
    }
    assert_next_round_publishes(cluster, node).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_enclave_reveals_an_old_ledger_before_the_first_upload() {
    let cluster = lose_ledger_and_stores().await;
    let node = cluster.spawn_node().await;
    let current = wait_until(async || node.get(api::CURRENT_ROUND_PATH).await.ok()).await;
    let current: api::CurrentRound = serde_json::from_slice(&current).unwrap();
    assert_eq!(current.round, RoundNumber(2 + DESCRIPTOR_LOOKAHEAD));
    assert_lost_rounds_are_aborted(&cluster, &node).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_enclave_that_hangs_at_start_up_reveals_an_old_ledger_later() {
    let cluster = lose_ledger_and_stores().await;
    let set_paused = |is_paused| {
        (cluster.enclave.replicas.iter()).for_each(|replica| replica.set_paused(is_paused))
    };
    set_paused(true);
    let node = cluster.start_node().await;
    set_paused(false);
    assert_lost_rounds_are_aborted(&cluster, &node).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_outcome_with_two_votes_is_completed_after_the_ledger_is_lost() {
    let mut cluster = Cluster::new(2);
    let node = cluster.start_node().await;
    let phones = cluster.fill_round(&node, 1_000).await;
    let proposal = node.faults.inject_once(Fault::BlockAfter, |call| {
        call.matches(CallKind::Commit, "/proposal")
    });
    cluster.close_round().await;
    proposal.wait_until_triggered().await;
    crash(node).await;

    (2..4).for_each(|index| cluster.enclave.replicas[index].stop());
    let record = onesum_storage::Ledger::get(&cluster.ledger, "rounds/1/proposal")
        .await
        .unwrap()
        .unwrap();
    let proposal = crate::ledger::Versioned::<crate::ledger::Proposal>::decode(&record)
        .unwrap()
        .value;
    assert!(
        cluster
            .enclave
            .connect()
            .certify_outcome(&proposal.outcome, proposal.release.as_ref())
            .await
            .is_err()
    );
    (2..4).for_each(|index| cluster.enclave.replicas[index].restart());

    cluster.ledger = MemoryLedger::new();
    let node = cluster.start_node().await;
    assert_eq!(
        cluster.assert_published(&node, &phones).await.outcome(),
        &proposal.outcome
    );
    assert_next_round_publishes(&cluster, &node).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_running_node_stops_when_its_ledger_is_emptied() {
    let cluster = Cluster::new(2);
    let node = cluster.start_node().await;
    let wipe = onesum_storage::Transaction::new().delete_prefix("head/");
    let _ = onesum_storage::Ledger::commit(&cluster.ledger, wipe)
        .await
        .unwrap();
    assert!(matches!(
        node.task.await.unwrap(),
        Err(AggregatorError::LedgerRewound)
    ));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_ledger_of_another_task_is_refused() {
    let (cluster, mut other) = (Cluster::new(2), Cluster::new(3));
    let _node = cluster.start_node().await;
    other.ledger = cluster.ledger.clone();
    assert!(matches!(
        other.spawn_node().await.task.await.unwrap(),
        Err(AggregatorError::WrongTask { .. })
    ));
}

#[tokio::test(flavor = "multi_thread")]
async fn lost_checkpoints_stall_a_round_until_the_operator_aborts_it() {
    let cluster = Cluster::new(2);
    let node = cluster.start_node().await;
    let admin = Admin::new(
        Arc::new(cluster.ledger.clone()),
        cluster.trust().task.digest(),
    );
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
    wait_until(async || (attempts.get_trigger_count() >= 3).then_some(())).await;
    attempts.release().await;
    assert_eq!(
        get_code(node.get(&api::build_outcome_path(RoundNumber(1))).await),
        Some(ErrorCode::OutcomePending)
    );
    admin.abort_round(RoundNumber(1)).await.unwrap();
    assert_aborted(&cluster, &node, 1, AbortReason::StorageLost).await;
    assert_next_round_publishes(&cluster, &node).await;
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
            wait_until(async || {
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

#[tokio::test(flavor = "multi_thread")]
async fn a_leader_without_the_enclave_reads_announcements_from_the_ledger() {
    let cluster = Cluster::new(2);
    let node = cluster.start_node().await;
    cluster.close_round().await;
    cluster.fetch_outcome(&node, RoundNumber::FIRST).await;
    cluster.fetch_open_round(&node).await;
    let key = crate::ledger::keys::build_announcement_key(RoundNumber(2));
    wait_until(async || {
        onesum_storage::Ledger::get(&cluster.ledger, &key)
            .await
            .unwrap()
    })
    .await;
    crash(node).await;
    (0..2).for_each(|index| cluster.enclave.replicas[index].stop());

    let old_leader = cluster.read_head().await.clock.value.leader;
    let node = cluster.spawn_node().await;
    let reads = node.faults.inject_always(Fault::BlockBefore, |call| {
        call.matches(CallKind::Get, "/announcement")
    });
    wait_until(async || (cluster.read_head().await.clock.value.leader != old_leader).then_some(()))
        .await;
    let leader_clock = cluster.read_head().await.clock.value;
    wait_until(async || (cluster.read_head().await.clock.value != leader_clock).then_some(()))
        .await;
    reads.release().await;
    cluster.fill_round(&node, 1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_leader_looks_for_a_new_announcement_in_the_ledger_once() {
    let cluster = Cluster::new(2);
    let node = cluster.start_node().await;
    cluster.close_round().await;
    let key = crate::ledger::keys::build_announcement_key(RoundNumber(1 + DESCRIPTOR_LOOKAHEAD));
    wait_until(async || {
        onesum_storage::Ledger::get(&cluster.ledger, &key)
            .await
            .unwrap()
    })
    .await;
    let calls = node.faults.take_calls();
    let reads = calls
        .iter()
        .filter(|call| call.matches(CallKind::Get, &key));
    assert_eq!(reads.count(), 1);
}
