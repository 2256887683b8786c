//! A ledger that was restored from a backup, emptied, or written by another task.

use onesum_protocol::api::{self, ErrorCode};
use onesum_protocol::{AbortReason, MemberSet, RoundNumber, Signed};
use onesum_quorum::Watermark;
use onesum_storage::testing::{CallKind, Fault};
use onesum_storage::{CommitStatus, Ledger, Transaction};
use onesum_testing::{wait_for_value, wait_until_async};

use super::harness::{Cluster, TestNode, crash, get_code, is_append, is_outcome_write};
use super::store_faults::assert_round_stays_pending;
use crate::{AggregatorError, StateError};

#[tokio::test(flavor = "multi_thread")]
async fn a_restored_ledger_that_lost_a_receipt_aborts_that_round() {
    let cluster = Cluster::new(2);
    let (first, second) = (cluster.start_node().await, cluster.start_node().await);
    cluster.fill_round(&first, 1_000).await;
    let backup = cluster.ledger.create_snapshot();
    // This is the second node's first batch, so no checkpoint of the backup is deleted.
    cluster.fill_round(&second, 1).await;
    tokio::join!(crash(first), crash(second));

    cluster.ledger.restore_snapshot(&backup);
    let node = cluster.start_node().await;
    cluster
        .assert_aborted(&node, 1, AbortReason::StorageLost)
        .await;
    cluster.assert_next_round_publishes(&node).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restored_ledger_that_lost_nothing_publishes() {
    let cluster = Cluster::new(2);
    let node = cluster.start_node().await;
    let phones = cluster.fill_round(&node, 1_000).await;
    let backup = cluster.ledger.create_snapshot();
    crash(node).await;

    cluster.ledger.restore_snapshot(&backup);
    let node = cluster.start_node().await;
    cluster.close_round().await;
    cluster.assert_published(&node, &phones).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_empty_ledger_adopts_certified_outcomes_and_aborts_the_open_round() {
    let cluster = Cluster::new(2);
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

    cluster.replace_ledger().await;
    let node = cluster.start_node().await;
    cluster
        .assert_aborted(&node, 13, AbortReason::StorageLost)
        .await;
    assert_eq!(
        cluster.assert_published(&node, &phones).await.certificate(),
        outcome.certificate()
    );
    cluster.assert_next_round_publishes(&node).await;
}

/// Returns a cluster whose stores are empty, and whose ledger shows the certified round 1 as open.
async fn lose_ledger_and_stores() -> Cluster {
    let cluster = Cluster::new(2);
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

    cluster.ledger.restore_snapshot(&backup);
    cluster.delete_round_blobs().await;
    cluster
}

async fn assert_lost_rounds_are_aborted(cluster: &Cluster, node: &TestNode) {
    cluster
        .assert_aborted(node, 2, AbortReason::StorageLost)
        .await;
    cluster.assert_next_round_publishes(node).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_enclave_reveals_an_old_ledger_before_the_first_upload() {
    let cluster = lose_ledger_and_stores().await;
    let node = cluster.spawn_node().await;
    let current = wait_for_value(async || node.get(api::CURRENT_ROUND_PATH).await.ok()).await;
    let current: api::CurrentRound = serde_json::from_slice(&current).unwrap();
    assert_eq!(current.round, RoundNumber(3));
    assert_lost_rounds_are_aborted(&cluster, &node).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_old_ledger_takes_no_upload_while_the_enclave_hangs() {
    let cluster = lose_ledger_and_stores().await;
    let set_paused = |is_paused| {
        (cluster.enclave.replicas.iter()).for_each(|replica| replica.set_paused(is_paused))
    };
    set_paused(true);
    let node = cluster.spawn_node().await;
    wait_for_value(async || {
        let problem = node.get(api::CURRENT_ROUND_PATH).await.unwrap_err();
        problem.detail.contains("no quorum").then_some(())
    })
    .await;
    set_paused(false);
    assert_lost_rounds_are_aborted(&cluster, &node).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_decided_outcome_is_completed_after_the_ledger_is_lost() {
    let cluster = Cluster::new(2);
    let node = cluster.start_node().await;
    let phones = cluster.fill_round(&node, 1_000).await;
    let record = node
        .faults
        .inject_always(Fault::FailBefore, is_outcome_write);
    cluster.close_round().await;
    record.wait_until_triggered().await;
    crash(node).await;
    cluster
        .enclave
        .replicas
        .iter()
        .for_each(|replica| replica.restart());

    cluster.replace_ledger().await;
    let node = cluster.start_node().await;
    cluster.assert_published(&node, &phones).await;
    cluster.assert_next_round_publishes(&node).await;
}

async fn wait_for_release(cluster: &Cluster) {
    let quorum = cluster.enclave.connect();
    wait_until_async("every replica holds the release", async || {
        (quorum.probe_replicas().await.iter())
            .all(|state| matches!(state, Ok(state) if state.holds_release))
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_round_with_two_published_votes_ends_after_the_ledger_is_lost() {
    let cluster = Cluster::new(2);
    let node = cluster.start_node().await;
    cluster.fill_round(&node, 1_000).await;
    // The outcome is proposed only once the result's files are stored.
    let result_write = node.faults.inject_always(Fault::BlockBefore, |call| {
        call.matches(CallKind::PutBlob, "results/")
    });
    cluster.close_round().await;
    wait_for_release(&cluster).await;

    let (voters, others) = cluster.enclave.replicas.split_at(2);
    let old_disks: Vec<_> = voters.iter().map(|voter| voter.take_snapshot().0).collect();
    others.iter().for_each(|other| other.set_disk_full(true));
    result_write.release().await;
    wait_until_async("two replicas have stored a vote", async || {
        (voters.iter()).all(|voter| !old_disks.contains(&voter.take_snapshot().0))
    })
    .await;
    crash(node).await;
    for replica in others {
        replica.restart();
        replica.set_disk_full(false);
    }

    cluster.replace_ledger().await;
    let node = cluster.start_node().await;
    cluster
        .assert_aborted(&node, 1, AbortReason::StorageLost)
        .await;
    cluster.assert_next_round_publishes(&node).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_running_node_stops_when_its_ledger_is_emptied() {
    let cluster = Cluster::new(2);
    let node = cluster.start_node().await;
    let wipe = Transaction::new().delete_prefix("head/");
    let _ = cluster.ledger.commit(wipe).await.unwrap();
    assert!(matches!(
        node.task.await.unwrap(),
        Err(AggregatorError::State(StateError::LedgerRewound))
    ));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_ledger_of_another_task_is_refused() {
    let (cluster, mut other) = (Cluster::new(2), Cluster::new(3));
    let _node = cluster.start_node().await;
    other.ledger = cluster.ledger.clone();
    assert!(matches!(
        other.spawn_node().await.task.await.unwrap(),
        Err(AggregatorError::State(StateError::WrongTask { .. }))
    ));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_released_round_that_lost_an_unreceipted_batch_is_aborted() {
    let cluster = Cluster::new(2);
    let (first, second) = (cluster.start_node().await, cluster.start_node().await);
    cluster.fill_round(&first, 1_000).await;
    let backup = cluster.ledger.create_snapshot();

    let append = second.faults.inject_always(Fault::BlockAfter, is_append);
    let phones = cluster.prepare_phones(&cluster.fetch_open_round(&second).await, 1);
    let _upload = second.spawn_upload(&phones[0]);
    append.wait_until_triggered().await;
    crash(second).await;
    let result = first.faults.inject_always(Fault::BlockBefore, |call| {
        call.matches(CallKind::PutBlob, "results/")
    });
    cluster.close_round().await;
    result.wait_until_triggered().await;
    wait_for_release(&cluster).await;
    crash(first).await;

    // The replicas have released 1,001 members, and so never vote for the backup's 1,000.
    cluster.ledger.restore_snapshot(&backup);
    let node = cluster.start_node().await;
    cluster
        .assert_aborted(&node, 1, AbortReason::StorageLost)
        .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_member_that_the_ledger_lost_gets_no_final_refusal() {
    let cluster = Cluster::new(2);
    let node = cluster.start_node().await;
    let backup = cluster.ledger.create_snapshot();
    let phones = cluster.fill_round(&node, 1_000).await;
    cluster.close_round().await;
    cluster.assert_published(&node, &phones).await;
    crash(node).await;

    (0..4).for_each(|index| cluster.enclave.replicas[index].stop());
    cluster.ledger.restore_snapshot(&backup);
    cluster.close_round().await;
    let node = cluster.spawn_node().await;
    let path = phones[0].build_path();
    for reply in [node.get(&path).await, node.upload(&phones[0]).await] {
        assert_eq!(get_code(reply), Some(ErrorCode::Unavailable));
    }

    (0..3).for_each(|index| cluster.enclave.replicas[index].restart());
    cluster.assert_receipt(
        &phones[0],
        &wait_for_value(async || node.get(&path).await.ok()).await,
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_running_node_stops_when_old_records_return_with_higher_versions() {
    let cluster = Cluster::new(2);
    let node = cluster.start_node().await;
    let old_clock = cluster.read_head().await.clock.value;
    cluster.close_round().await;
    cluster.fetch_open_round(&node).await;

    let rewind = cluster
        .read_head()
        .await
        .build_close(RoundNumber::FIRST, old_clock);
    assert_ne!(
        cluster.ledger.commit(rewind).await.unwrap(),
        CommitStatus::Conflict
    );
    wait_for_value(async || node.task.is_finished().then_some(())).await;
    assert!(matches!(
        node.task.await.unwrap(),
        Err(AggregatorError::State(StateError::LedgerRewound))
    ));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_ledger_and_stores_that_are_emptied_in_the_first_round_abort_it() {
    let cluster = Cluster::new(2);
    let node = cluster.start_node().await;
    cluster.fill_round(&node, 5).await;
    crash(node).await;

    cluster.replace_ledger().await;
    cluster.delete_round_blobs().await;
    cluster
        .enclave
        .replicas
        .iter()
        .for_each(|replica| replica.restart());
    let node = cluster.start_node().await;
    cluster
        .assert_aborted(&node, 1, AbortReason::StorageLost)
        .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_batch_without_a_watermark_has_no_receipt_and_spares_the_previous_checkpoint() {
    let cluster = Cluster::new(2);
    let node = cluster.start_node().await;
    let phones = cluster.fill_round(&node, 1_000).await;
    let backup = cluster.ledger.create_snapshot();
    let late_phone = cluster.prepare_phones(&cluster.fetch_open_round(&node).await, 1);
    let append = node.faults.inject_once(Fault::BlockBefore, is_append);
    let upload = node.spawn_upload(&late_phone[0]);
    append.wait_until_triggered().await;
    cluster
        .enclave
        .replicas
        .iter()
        .for_each(|replica| replica.stop());
    append.release().await;
    assert_eq!(
        get_code(upload.await.unwrap()),
        Some(ErrorCode::Unavailable)
    );
    crash(node).await;

    cluster.ledger.restore_snapshot(&backup);
    cluster
        .enclave
        .replicas
        .iter()
        .for_each(|replica| replica.restart());
    let node = cluster.start_node().await;
    cluster.close_round().await;
    cluster.assert_published(&node, &phones).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_watermark_that_no_aggregator_signed_aborts_nothing() {
    let cluster = Cluster::new(2);
    let forged = Watermark {
        task_id: cluster.trust().task.id(),
        round: RoundNumber::FIRST,
        members: MemberSet {
            count: 5_000,
            ..MemberSet::default()
        },
        generation: 0,
        exclusion: onesum_quorum::Exclusion::All,
    };
    let forged = Signed::sign(forged, &cluster.enclave.fixture.voting_keys[0]);
    cluster
        .enclave
        .connect()
        .swap_watermark(0, None, forged, |_| true)
        .await
        .unwrap();
    let node = cluster.start_node().await;
    cluster.enclave.replicas[3].stop();
    cluster.assert_next_round_publishes(&node).await;
    assert_eq!(cluster.read_head().await.open_round(), RoundNumber(2));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_final_refusal_stands_when_the_upload_reaches_the_restored_ledger() {
    let cluster = Cluster::new(2);
    let (first, second) = (cluster.start_node().await, cluster.start_node().await);
    cluster.fill_round(&first, 1).await;
    let backup = cluster.ledger.create_snapshot();
    let append = second.faults.inject_always(Fault::ApplyLate, is_append);
    let phones = cluster.prepare_phones(&cluster.fetch_open_round(&second).await, 1);
    let _upload = second.spawn_upload(&phones[0]);
    append.wait_until_triggered().await;
    crash(second).await;
    let result = (first.faults).inject_always(Fault::BlockBefore, |call| {
        call.matches(CallKind::PutBlob, "results/")
    });
    cluster.close_round().await;
    result.wait_until_triggered().await;
    let path = phones[0].build_path();
    assert_eq!(
        get_code(first.get(&path).await),
        Some(ErrorCode::RoundClosed)
    );
    crash(first).await;

    cluster.ledger.restore_snapshot(&backup);
    append.release().await;
    let node = cluster.start_node().await;
    cluster
        .assert_aborted(&node, 1, AbortReason::StorageLost)
        .await;
    assert_eq!(
        get_code(node.get(&path).await),
        Some(ErrorCode::RoundClosed)
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_checkpoint_that_a_restore_removes_before_its_append_is_written_again() {
    let cluster = Cluster::new(2);
    let node = cluster.start_node().await;
    let mut phones = cluster.fill_round(&node, 999).await;
    // The restore also removes these members' batch files, so only the replicas can keep their seeds.
    let quorum = node.state.upgrade().unwrap().task.quorum.clone();
    wait_until_async("every replica has been fed", async || {
        (0..4).all(|index| {
            quorum
                .get_progress(index, RoundNumber(1))
                .is_some_and(|set| set.count == 999)
        })
    })
    .await;
    let last_phone = cluster.prepare_phones(&cluster.fetch_open_round(&node).await, 1);
    let append = node.faults.inject_once(Fault::BlockBefore, is_append);
    tokio::join!(cluster.upload_all(&node, &last_phone), async {
        append.wait_until_triggered().await;
        cluster.delete_round_blobs().await;
        append.release().await;
    });
    phones.extend(last_phone);
    cluster.close_round().await;
    cluster.assert_published(&node, &phones).await;
}

/// The watermarks miss such a loss if a duplicate upload has brought the same entry back. It looks like
/// stores that run on copies of their disks, so only the operator can tell that it is final.
#[tokio::test(flavor = "multi_thread")]
async fn a_round_whose_checkpoint_a_lost_batch_superseded_waits_for_the_operator() {
    let cluster = Cluster::new(2);
    let node = cluster.start_node().await;
    cluster.fill_round(&node, 1_000).await;
    let (backup, disks) = (
        cluster.ledger.create_snapshot(),
        cluster.take_replica_snapshots(),
    );
    cluster.fill_round(&node, 1).await;
    let checkpoints = node.state.upgrade().unwrap().checkpoints.clone();
    wait_until_async("the stores hold only the last checkpoint", async || {
        checkpoints.list("checkpoints").await.unwrap().len() == 1
    })
    .await;
    crash(node).await;

    cluster.ledger.restore_snapshot(&backup);
    cluster.roll_back_replicas(&disks).await;
    let node = cluster.start_node().await;
    cluster.close_round().await;
    assert_round_stays_pending(&cluster, &node, RoundNumber(1)).await;
    cluster.abort_round(1).await.unwrap();
    cluster
        .assert_aborted(&node, 1, AbortReason::StorageLost)
        .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_late_outcome_does_not_reach_a_restored_ledger_in_which_its_round_is_open() {
    let cluster = Cluster::new(2);
    let node = cluster.start_node().await;
    cluster.fill_round(&node, 1).await;
    let backup = cluster.ledger.create_snapshot();
    let write = (node.faults).inject_always(Fault::ApplyLate, is_outcome_write);
    cluster.close_round().await;
    write.wait_until_triggered().await;
    crash(node).await;

    cluster.ledger.restore_snapshot(&backup);
    write.release().await;
    let head = cluster.read_head().await;
    assert_eq!(head.pending_round(), head.open_round());
}
