//! Members whose seeds a replica lacks: after a join, or because a device dealt them inconsistently.

use std::sync::Arc;
use std::time::Duration;

use onesum_enclave::message::{Reply, Request};
use onesum_protocol::testing::Fault;
use onesum_protocol::{Digest, Hashable, Submission};
use onesum_quorum::Quorum;
use onesum_quorum::testing::{ReplicaFault, TestReplicas, add_members};

use crate::certification::certify_batch;
use crate::harness::*;

#[tokio::test(start_paused = true)]
async fn round_survives_the_replacement_of_every_disk_in_turn() {
    let (enclave, quorum, round) = start_round().await;
    let cohort = Cohort::new(&enclave, &round, 0..1_000);
    for index in 0..4 {
        // Another leader takes over, and no accumulator remains.
        (enclave.replicas.iter()).for_each(|replica| replica.restart());
        replace_disks(&enclave, &enclave.connect(), &[index], &cohort).await;
    }
    (enclave.replicas.iter()).for_each(|replica| replica.restart());
    cohort.publish(&quorum, Digest::default()).await;
}

#[tokio::test(start_paused = true)]
async fn three_replacements_without_a_repair_lose_the_seeds_and_no_replica_is_healthy() {
    let (enclave, quorum, round) = start_round().await;
    let cohort = Cohort::new(&enclave, &round, 0..1_000);
    for replica in &enclave.replicas[..3] {
        replica.wipe();
        assert_all_vote(&quorum).await;
    }
    cohort.feed_until_idle(&quorum).await;
    assert_eq!(list_unrepaired(&quorum).await, [0, 1, 2]);
    assert!(
        cohort
            .release_sums(&quorum)
            .await
            .err()
            .unwrap()
            .is_missing_input()
    );
}

#[tokio::test(start_paused = true)]
async fn failed_repair_is_repeated_ever_less_often() {
    let (enclave, _, round) = start_round().await;
    let cohort = Cohort::new(&enclave, &round, 0..1);
    let forwards = RequestCounter::new(|request| matches!(request, Request::ForwardSeeds { .. }));
    let quorum = forwards.connect(&enclave);
    enclave.replicas[0].wipe();
    assert_all_vote(&quorum).await;
    (enclave.replicas[2..].iter()).for_each(|replica| replica.stop());
    let wake_feeder = async {
        for _ in 0..200 {
            tokio::time::sleep(Duration::from_millis(100)).await;
            quorum.wake_feeder();
        }
    };
    tokio::select! {
        never = quorum.run_feeder(&*cohort.source) => match never {},
        () = wake_feeder => {}
    }
    // After 0, 0.5, 1.5, 3.5, 7.5 and 15.5 s.
    assert_eq!(forwards.take_count(), 6);
}

#[tokio::test(start_paused = true)]
async fn six_replicas_survive_the_loss_of_two_disks_at_once_three_times() {
    let (enclave, quorum, round) = start_round_with(6).await;
    let cohort = Cohort::new(&enclave, &round, 0..1_000);
    for indexes in [[0, 3], [1, 4], [2, 5]] {
        replace_disks(&enclave, &quorum, &indexes, &cohort).await;
    }
    enclave.replicas[0].stop();
    enclave.replicas[1].set_paused(true);
    cohort.publish(&quorum, Digest::default()).await;
}

#[tokio::test(start_paused = true)]
async fn rounds_that_have_no_accumulator_yet_are_repaired_too() {
    let (enclave, quorum, _) = start_round().await;
    let cohort = Cohort::new(
        &enclave,
        &fetch_round(&quorum, ROUND.advance_by(2)).await,
        0..1_000,
    );
    for index in 0..3 {
        replace_disks(&enclave, &quorum, &[index], &cohort).await;
    }
    abort_round(&quorum, &fetch_round(&quorum, ROUND).await).await;
    let abort = abort_round(&quorum, &fetch_round(&quorum, ROUND.next()).await).await;
    cohort.publish(&quorum, abort.digest()).await;
}

#[tokio::test(start_paused = true)]
async fn stored_repairs_are_reused_after_a_restart() {
    let (enclave, quorum, round) = start_round().await;
    let cohort = Cohort::new(&enclave, &round, 0..100);
    replace_disks(&enclave, &quorum, &[0], &cohort).await;
    enclave.replicas[0].restart();
    let forwards = RequestCounter::new(|request| matches!(request, Request::ForwardSeeds { .. }));
    cohort.feed_until_idle(&forwards.connect(&enclave)).await;
    assert_eq!(
        (list_counts(&enclave, 0..1), forwards.take_count()),
        (vec![100], 0)
    );
}

#[tokio::test(start_paused = true)]
async fn misplaced_or_damaged_repair_is_replaced() {
    let (enclave, quorum, round) = start_round().await;
    let cohort = Cohort::new(&enclave, &round, 0..1_000);
    replace_disks(&enclave, &quorum, &[0], &cohort).await;
    let stored = cohort.source.repairs.lock().clone();
    {
        // Each has envelopes that two members sealed to the replica, but for other uploads.
        let mut repairs = cohort.source.repairs.lock();
        let mut values = Vec::from_iter(repairs.values().cloned());
        values.rotate_left(1);
        values[0].truncate(100);
        (repairs.values_mut().zip(values)).for_each(|(stored, value)| *stored = value);
    }
    enclave.replicas[0].restart();
    enclave.replicas[1].stop();
    cohort.publish(&quorum, Digest::default()).await;
    assert!(cohort.source.repairs.lock().keys().eq(stored.keys()));
    assert!(
        (cohort.source.repairs.lock().iter()).all(|(id, value)| value.len() == stored[id].len())
    );
}

#[tokio::test(start_paused = true)]
async fn repair_with_other_seeds_of_the_same_devices_is_never_summed() {
    let (enclave, quorum, round) = start_round().await;
    // Each set of round keys gives the devices other seeds, and the aggregator knows the second ones.
    let [cohort, known] = [None, Some(1)].map(|foreign_index| {
        let mut keys = round.round_keys().to_vec();
        keys[0] = None;
        if let Some(index) = foreign_index {
            keys[index] = enclave.fixture.derive_round(ROUND).round_keys()[index].clone();
        }
        Cohort::new(&enclave, &round.clone().with_round_keys(keys), 0..32)
    });
    known
        .feed_until_idle(&connect_without(&enclave, &enclave.replicas, 1))
        .await;
    cohort.feed_until_idle(&quorum).await;
    let substitute = known.source.repairs.lock().pop_first().unwrap().1;
    (cohort.source.repairs.lock().values_mut()).for_each(|stored| *stored = substitute.clone());

    enclave.replicas[0].restart();
    (enclave.replicas[1..].iter()).for_each(|replica| replica.stop());
    cohort.feed_until_idle(&enclave.connect()).await;
    assert_eq!(list_counts(&enclave, 0..1), [0]);
    (enclave.replicas[1..].iter()).for_each(|replica| replica.restart());
    cohort.feed_until_idle(&enclave.connect()).await;
    assert_eq!(list_counts(&enclave, 0..1), [32]);
}

#[tokio::test(start_paused = true)]
async fn false_forwarded_seeds_are_never_stored() {
    for liar_index in 1..4 {
        let (enclave, _, round) = start_round().await;
        let cohort = Cohort::new(&enclave, &round, 0..100);
        enclave.replicas[liar_index].set_fault(Some(ReplicaFault::ForwardsFalseSeeds));
        let mut links = enclave.to_links();
        // The liar is one of the first two to answer.
        let slow_index = 1 + liar_index % 3;
        links[slow_index] =
            delay_link(Arc::clone(&links[slow_index]), |_| Duration::from_millis(1));
        let quorum = connect_links(&enclave, links);
        enclave.replicas[0].wipe();
        assert_all_vote(&quorum).await;
        let feeder =
            tokio::time::timeout(Duration::from_secs(1), quorum.run_feeder(&*cohort.source));
        feeder.await.unwrap_err();
        let blamed = (0..4).filter(|&index| quorum.count_false_replies(index) > 0);
        assert!(blamed.eq([liar_index as u8]));

        enclave.replicas[0].restart();
        (enclave.replicas[1..].iter()).for_each(|replica| replica.stop());
        cohort.feed_until_idle(&enclave.connect()).await;
        assert_eq!(list_counts(&enclave, 0..1), [100]);
    }
}

#[tokio::test(start_paused = true)]
async fn replica_that_asks_for_seeds_without_end_delays_no_round() {
    let (enclave, _, round) = start_round().await;
    let cohort = Cohort::new(&enclave, &round, 0..1_000);
    let mut links = enclave.to_links();
    links[0] = build_link(Arc::clone(&links[0]), |request, reply| match request {
        Request::AppendEntries { batches, .. } if !batches.is_empty() => {
            *reply = Reply::Refused(onesum_quorum::Refusal::NeedSeeds(vec![u32::MAX]));
        }
        Request::CheckSeeds { .. } => *reply = Reply::UnusableSeeds(vec![0, 0, u32::MAX]),
        _ => {}
    });
    cohort
        .publish(&connect_links(&enclave, links), Digest::default())
        .await;
}

#[tokio::test(start_paused = true)]
async fn inconsistent_dealing_to_any_replica_leaves_the_sum_exact_without_any_other() {
    for absent_index in 0..4 {
        let (enclave, quorum, round) = start_round().await;
        let mut cohort = Cohort::new(&enclave, &round, 8..1_000);
        for replica_index in 0..4 {
            let faults = [
                Fault::WrongSeed { replica_index },
                Fault::UnreadableEnvelope { replica_index },
            ];
            let submissions = Vec::from_iter((2 * replica_index as u64..).zip(faults).map(
                |(device, fault)| enclave.fixture.prepare_faulty(&round, device, &[1], fault),
            ));
            add_submissions(&enclave, &quorum, &submissions, &mut cohort).await;
        }
        enclave.replicas[absent_index].stop();
        cohort.publish(&quorum, Digest::default()).await;
    }
}

#[tokio::test(start_paused = true)]
async fn upload_that_was_prepared_before_two_joins_is_certified_and_survives_a_third() {
    let (enclave, quorum, round) = start_round().await;
    let submission = enclave.fixture.prepare(&round, 0, &[7]);
    for replica in &enclave.replicas[..2] {
        replica.wipe();
        assert_all_vote(&quorum).await;
    }
    let mut cohort = Cohort::new(&enclave, &round, 0..0);
    add_submissions(&enclave, &quorum, &[submission], &mut cohort).await;
    // No feeder has run, so only the batch holds the seeds of its repaired signer.
    enclave.replicas[2].wipe();
    assert_all_vote(&quorum).await;

    let refreshed = fetch_round(&quorum, ROUND).await;
    let others = add_members(&enclave.fixture, &refreshed, 1..1_000, &cohort.source);
    cohort.masked_sum.add_sum(&others).unwrap();
    cohort.publish(&quorum, Digest::default()).await;
}

/// Has the replicas certify `submissions`, and makes them members.
pub async fn add_submissions(
    enclave: &TestReplicas,
    quorum: &Quorum,
    submissions: &[Submission],
    cohort: &mut Cohort,
) {
    let (fixture, round) = (&enclave.fixture, &cohort.round);
    let uploads = Vec::from_iter(
        submissions
            .iter()
            .map(|one| fixture.parse_prefix(round, one)),
    );
    let batch = certify_batch(quorum, round, &uploads, &[]).await.unwrap();
    cohort.source.push_batch(round.number(), batch);
    (cohort
        .masked_sum
        .add_sum(&fixture.sum_submissions(round, submissions)))
    .unwrap();
}

/// Wipes the replicas at `indexes`. They must need a repair after their joins, and none after the feed.
async fn replace_disks(
    enclave: &TestReplicas,
    quorum: &Quorum,
    indexes: &[usize],
    cohort: &Cohort,
) {
    indexes
        .iter()
        .for_each(|&index| enclave.replicas[index].wipe());
    assert_all_vote(quorum).await;
    assert_eq!(list_unrepaired(quorum).await, indexes);
    cohort.feed_until_idle(quorum).await;
    assert_eq!(list_unrepaired(&enclave.connect()).await, [0; 0]);
}

async fn list_unrepaired(quorum: &Quorum) -> Vec<usize> {
    let states = quorum.probe_replicas().await.into_iter().enumerate();
    (states.filter_map(|(index, state)| state.unwrap().needs_repair.then_some(index))).collect()
}
