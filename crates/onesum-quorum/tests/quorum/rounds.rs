//! Whole rounds, with replicas that are slow, down, restarted, lying or fed other lists.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use onesum_enclave::message::{Reply, Request};
use onesum_log as log;
use onesum_protocol::{Digest, Hashable, RoundNumber, VerifiedOutcome, open_sum};
use onesum_quorum::testing::{MemoryBatches, ReplicaFault};
use onesum_quorum::{Refusal, ReplicaError};
use tokio::time::Instant;

use crate::harness::*;

#[tokio::test(start_paused = true)]
async fn cold_replicas_release_sums_that_unmask_the_certified_uploads() {
    for replica_count in [4, 6] {
        let (enclave, quorum, round) = start_round_with(replica_count).await;
        let mut cohort = Cohort::new(&enclave, &round, 0..968);
        let error = cohort.release_sums(&quorum).await.err().unwrap();
        assert!(
            error.to_string().contains("the set has 968 members"),
            "{error}"
        );

        let fixture = &enclave.fixture;
        let submissions = Vec::from_iter(
            (968..1_000).map(|index| fixture.prepare(&round, index, &[index as i32])),
        );
        let uploads = Vec::from_iter(
            submissions
                .iter()
                .map(|one| fixture.parse_prefix(&round, one)),
        );
        let certification = quorum.certify_batch(&round, &uploads).await.unwrap();
        cohort
            .source
            .push_batch(ROUND, certification.batch.unwrap());
        (cohort
            .masked_sum
            .add_sum(&fixture.sum_submissions(&round, &submissions)))
        .unwrap();

        let (outcome, result) = cohort.open_sum(&quorum, Digest::default()).await;
        let certificate = quorum.decide_outcome(&outcome).await.unwrap();
        let verified = VerifiedOutcome::new(certificate, &fixture.trust.task, ROUND).unwrap();
        assert_eq!(
            verified.verify_sum(&result).unwrap().values(),
            [(968..1_000).sum::<i64>()]
        );
    }
}

#[tokio::test(start_paused = true)]
async fn paused_or_dead_replica_adds_no_delay_and_catches_up() {
    let (enclave, quorum, _) = start_round().await;
    let mut previous_digest = Digest::default();
    for (number, is_paused) in [(ROUND, true), (ROUND.next(), false)] {
        let round = fetch_round(&quorum, number).await;
        enclave.replicas[0].set_paused(is_paused);
        if !is_paused {
            enclave.replicas[0].stop();
        }
        let cohort = Cohort::new(&enclave, &round, 0..1_000);
        let start = Instant::now();
        quorum.fetch_last_outcome().await.unwrap();
        previous_digest = tokio::select! {
            certificate = cohort.publish(&quorum, previous_digest) => certificate.statement.digest(),
            never = quorum.run_feeder(&*cohort.source) => match never {},
        };
        assert_eq!(start.elapsed(), Duration::ZERO);
        assert!(quorum.probe_replicas().await[0].is_err());
    }
    enclave.replicas[0].restart();
    for status in quorum.probe_replicas().await {
        assert_eq!(status.unwrap().next_round, RoundNumber(3));
    }
}

#[tokio::test(start_paused = true)]
async fn two_unavailable_replicas_fail_the_attempt_and_only_delay_the_round() {
    let (enclave, quorum, _) = start_round().await;
    enclave.replicas[1].stop();
    enclave.replicas[2].set_paused(true);
    let message = quorum.fetch_last_outcome().await.unwrap_err().to_string();
    assert!(message.ends_with("replica 1: the replica is stopped; replica 2: no reply within 5s"));
    enclave.replicas[1].restart();
    quorum.fetch_last_outcome().await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn restarted_replicas_do_not_vote_for_a_replayed_prefix() {
    let (enclave, quorum, round) = start_round().await;
    let cohort = Cohort::new(&enclave, &round, 0..1_300);
    enclave.replicas[3].stop();
    cohort.feed_until_idle(&quorum).await;
    (enclave.replicas[..2].iter()).for_each(|replica| replica.restart());
    cohort
        .select_batches(0..32)
        .feed_until_idle(&enclave.connect())
        .await;
    assert_eq!(list_counts(&enclave, 0..3), [1_024, 1_024, 1_300]);
    let (outcome, _) = cohort.open_sum(&quorum, Digest::default()).await;
    assert_eq!(outcome.members, cohort.to_set());
}

#[tokio::test(start_paused = true)]
async fn concurrent_feeders_never_reset_and_a_probe_resumes_feeding() {
    let (enclave, _, round) = start_round().await;
    let cohort = Cohort::new(&enclave, &round, 0..704);
    let resets = RequestCounter::new(|request| matches!(request, Request::ResetEntries { .. }));
    let feeders =
        [3, 22, 14].map(|count| (resets.connect(&enclave), cohort.select_batches(0..count)));
    let run_feeders = join_all(
        feeders
            .iter()
            .map(|(quorum, cohort)| quorum.run_feeder(&*cohort.source)),
    );
    let check_counts = async {
        wait_until_idle().await;
        assert_eq!(list_counts(&enclave, 0..4), [704; 4]);
        enclave.replicas[1].restart();
        enclave.replicas[2].wipe();
        feeders[1].0.probe_replicas().await;
        wait_until_idle().await;
        assert_eq!(list_counts(&enclave, 0..4), [704; 4]);
    };
    tokio::select! {
        _ = run_feeders => unreachable!(),
        () = check_counts => {}
    }
    assert_eq!(resets.take_count(), 0);
}

#[tokio::test(start_paused = true)]
async fn growing_list_is_fed_at_each_wakeup_and_a_backlog_in_long_requests() {
    let (enclave, _, round) = start_round().await;
    let appends = RequestCounter::new(
        |request| matches!(request, Request::AppendEntries { batches, .. } if !batches.is_empty()),
    );
    let (quorum, source) = (appends.connect(&enclave), MemoryBatches::default());
    let add_members = |devices| {
        onesum_quorum::testing::add_members(&enclave.fixture, &round, devices, &source);
    };
    let check_counts = async {
        for (devices, request_count) in [(0..3, 1), (3..8, 1), (8..520, 2)] {
            add_members(devices.clone());
            quorum.wake_feeder();
            wait_until_idle().await;
            assert_eq!(list_counts(&enclave, 0..4), [devices.end as u32; 4]);
            assert_eq!(appends.take_count(), 4 * request_count);
        }
        (520..620).for_each(|index| add_members(index..index + 1));
        quorum.probe_replicas().await;
        wait_until_idle().await;
        assert_eq!(list_counts(&enclave, 0..4), [620; 4]);
        assert_eq!(appends.take_count(), 4 * 2);
    };
    tokio::select! {
        never = quorum.run_feeder(&source) => match never {},
        () = check_counts => {}
    }
}

#[tokio::test(start_paused = true)]
async fn replicas_fed_a_different_or_longer_list_recover() {
    let (enclave, quorum, round) = start_round().await;
    let cohort = Cohort::new(&enclave, &round, 0..1_025);
    cohort.select_batches(5..6).feed_until_idle(&quorum).await;
    // These members are a prefix of the list, but no batch of the list ends with them.
    Cohort::new(&enclave, &round, 0..40)
        .feed_until_idle(&quorum)
        .await;
    assert_eq!(list_counts(&enclave, 0..4), [40; 4]);
    cohort.feed_until_idle(&quorum).await;
    assert_eq!(list_counts(&enclave, 0..4), [1_025; 4]);
    let shorter = cohort.select_batches(0..32);
    let released = shorter.release_sums(&enclave.connect()).await.unwrap();
    assert_eq!(released.release.members, shorter.to_set());
}

#[tokio::test(start_paused = true)]
async fn vote_is_withheld_until_it_is_stored() {
    let (enclave, quorum, round) = start_round().await;
    let outcome = build_abort(&round, onesum_protocol::AbortReason::TooFewMembers, 0);
    wait_until_idle().await;
    (enclave.replicas[..2].iter()).for_each(|replica| replica.set_disk_full(true));
    for _ in 0..2 {
        for (_, error) in expect_failures(quorum.decide_outcome(&outcome).await) {
            assert!(
                matches!(error, ReplicaError::Refused(Refusal::StorageFailed(_))),
                "{error}"
            );
        }
    }
    enclave.replicas[0].set_disk_full(false);
    let certificate = quorum.decide_outcome(&outcome).await.unwrap();
    enclave.replicas[0].restart();
    assert!(
        enclave.replicas[0]
            .read_state()
            .unwrap()
            .outcomes
            .values()
            .eq([&certificate])
    );
}

#[tokio::test(start_paused = true)]
async fn corrupted_replies_of_one_replica_are_outvoted() {
    let (enclave, _, round) = start_round().await;
    let cohort = Cohort::new(&enclave, &round, 0..1_000);
    // The honest replicas are the slower ones.
    let links = enclave.to_links().into_iter();
    let mut links =
        Vec::from_iter(links.map(|link| delay_link(link, |_| Duration::from_millis(1))));
    links[0] = build_link(
        Arc::clone(&enclave.replicas[0]) as _,
        |_, reply| match reply {
            Reply::Key { row_sums, .. } => row_sums.fill(0),
            Reply::Release { release, .. } => release.row_sums_digest.0[0] ^= 1,
            Reply::Log(log::Response(Ok(log::Reply::Vote(vote)))) => vote.signature.0[0] ^= 1,
            Reply::Log(log::Response(Ok(log::Reply::StateVote(vote)))) => {
                vote.statement_signatures.clear()
            }
            Reply::Descriptor { round_key, .. } => {
                round_key.as_mut().unwrap().statement.public_key[0] ^= 1
            }
            _ => {}
        },
    );
    let quorum = connect_links(&enclave, links);
    assert!(fetch_round(&quorum, ROUND).await.round_keys()[0].is_none());
    cohort.publish(&quorum, Digest::default()).await;
}

#[tokio::test(start_paused = true)]
async fn false_sums_of_any_one_replica_cost_one_more_reply() {
    let (enclave, _, round) = start_round().await;
    let cohort = Cohort::new(&enclave, &round, 0..1_000);
    for liar_index in 0..4 {
        enclave.replicas[liar_index].set_fault(Some(ReplicaFault::ReleasesFalseSums));
        let delay_replica = |(index, link): (u64, _)| {
            let delay = Duration::from_millis(1 + (index + 4 - liar_index as u64) % 4);
            delay_link(link, move |_| delay)
        };
        let quorum = connect_links(&enclave, (0..).zip(enclave.to_links()).map(delay_replica));
        cohort.feed_until_idle(&enclave.connect()).await;
        let mut released = cohort.release_sums(&quorum).await.unwrap();
        for is_open in [false, true] {
            let (release, row_sums) = (&released.release, &released.row_sums);
            let opened = open_sum(&cohort.masked_sum, release, row_sums, &released.sums());
            assert_eq!(opened.is_ok(), is_open);
            assert_eq!(released.wait_for_next().await.unwrap(), !is_open);
        }
        enclave.replicas[liar_index].set_fault(None);
    }
}

#[tokio::test(start_paused = true)]
async fn two_sums_are_no_evidence_against_the_masked_sum() {
    let (enclave, quorum, round) = start_round().await;
    let cohort = Cohort::new(&enclave, &round, 0..1_000);
    cohort.release_sums(&quorum).await.unwrap();
    let mut links = enclave.to_links();
    for link in &mut links[2..] {
        *link = build_link(Arc::clone(link), |_, reply| {
            if let Reply::Key { replica_sum, .. } = reply {
                replica_sum.0.clear();
            }
        });
    }
    let mut released = cohort
        .release_sums(&connect_links(&enclave, links))
        .await
        .unwrap();
    assert_eq!(expect_failures(released.wait_for_next().await).len(), 2);
}
