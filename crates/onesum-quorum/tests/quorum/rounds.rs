//! Whole rounds, with replicas that are slow, down, restarted or fed other lists.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use onesum_enclave::message::{Ack, Reply, Request, Subject, Value};
use onesum_protocol::testing::sum_submissions_with;
use onesum_protocol::{Digest, Hashable, MemberList, RoundNumber, encode_sum};
use onesum_quorum::testing::{build_entries, build_outcome, share_members};
use onesum_quorum::{Quorum, ReplicaError};
use tokio::time::Instant;

use crate::harness::*;

#[tokio::test(start_paused = true)]
async fn cold_replicas_release_a_key_that_unmasks_the_sum() {
    let (enclave, quorum, round) = start_round().await;
    let prepare_submission = |index| enclave.fixture.prepare(&round, index, &[index as i32]);
    let submissions: Vec<_> = (0..1_000).map(prepare_submission).collect();
    let entries: Vec<_> = submissions
        .iter()
        .map(|submission| submission.entry)
        .collect();
    let answer_query =
        |query| match enclave.replicas[0].handle_request(&Request::ValidateUpload(query)) {
            Reply::Validation(reply) => reply,
            reply => panic!("expected a validation reply, got {reply:?}"),
        };
    let masked_sum = sum_submissions_with(&round, &submissions, answer_query).unwrap();
    let error = quorum
        .release_key(&round, &share_members(&entries[..999]), Digest::default())
        .await;
    assert!(
        error
            .err()
            .unwrap()
            .to_string()
            .contains("the set has 999 members")
    );
    let members = share_members(&entries);
    let released = quorum.release_key(&round, &members, masked_sum.compute_digest());
    let (release, key) = released.await.unwrap();
    let opened = masked_sum.open_sum(&release, &key).unwrap();
    assert!(opened.result.starts_with(&encode_sum(&[499_500])));
}

#[tokio::test(start_paused = true)]
async fn paused_or_dead_replica_adds_no_delay_and_catches_up() {
    let (enclave, quorum, _) = start_round().await;
    let mut previous_digest = Digest::default();
    for (number, is_paused) in [(ROUND, true), (ROUND.next(), false)] {
        enclave.replicas[0].set_paused(is_paused);
        if !is_paused {
            enclave.replicas[0].stop();
        }
        let start = Instant::now();
        let round = fetch_round(&enclave, &quorum, number).await;
        let members = share_members(&build_entries(&enclave.fixture, &round, 0..1_000));
        quorum.feed_entries(number, MODEL, &members);
        quorum.fetch_last_outcome().await.unwrap();
        let outcome = finalize_round(&quorum, &round, &members, previous_digest).await;
        previous_digest = outcome.statement.digest();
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
    let entries = build_entries(&enclave.fixture, &round, 0..1_300);
    let members = share_members(&entries);
    enclave.replicas[3].stop();
    feed_until_idle(&quorum, &members).await;
    enclave.replicas[..2]
        .iter()
        .for_each(|replica| replica.restart());
    feed_until_idle(&enclave.connect(), &share_members(&entries[..1_000])).await;
    assert_eq!(list_counts(&enclave.replicas[..3]), [1_000, 1_000, 1_300]);
    let (release, _) = quorum
        .release_key(&round, &members, Digest::default())
        .await
        .unwrap();
    assert_eq!(release.members, members.read().to_set());
}

#[tokio::test(start_paused = true)]
async fn concurrent_feeders_never_reset_and_a_probe_resumes_feeding() {
    let (enclave, _, round) = start_round().await;
    let entries = build_entries(&enclave.fixture, &round, 0..700);
    let reset_count = Arc::new(AtomicUsize::new(0));
    let connect = || {
        let links = enclave.replicas.clone().map(|replica| {
            let reset_count = Arc::clone(&reset_count);
            build_link(replica, move |request, _| {
                let is_reset = matches!(request, Request::ResetEntries { .. });
                reset_count.fetch_add(is_reset.into(), Ordering::Relaxed);
            })
        });
        Quorum::with_links(enclave.fixture.trust.clone(), links)
    };
    let feeders = [100, 700, 450].map(|count| (connect(), share_members(&entries[..count])));
    for (quorum, members) in &feeders {
        quorum.feed_entries(ROUND, MODEL, members);
    }
    wait_until_idle().await;
    assert_eq!(list_counts(&enclave.replicas), [700; 4]);

    enclave.replicas[2].wipe();
    feeders[1].0.probe_replicas().await;
    wait_until_idle().await;
    assert_eq!(list_counts(&enclave.replicas), [700; 4]);
    assert_eq!(reset_count.load(Ordering::Relaxed), 0);
}

#[tokio::test(start_paused = true)]
async fn growing_list_is_fed_in_long_requests_and_a_probe_sends_the_remainder() {
    let (enclave, quorum, round) = start_round().await;
    quorum.probe_replicas().await;
    let members = share_members(&[]);
    let mut fed_counts = Vec::new();
    for entries in build_entries(&enclave.fixture, &round, 0..300).chunks(50) {
        for entry in entries {
            members.write().push(*entry).unwrap();
        }
        quorum.feed_new_entries(ROUND, MODEL, &members);
        wait_until_idle().await;
        fed_counts.push(list_counts(&enclave.replicas)[0]);
    }
    assert_eq!(fed_counts, [50, 50, 50, 50, 250, 250]);
    quorum.probe_replicas().await;
    wait_until_idle().await;
    assert_eq!(list_counts(&enclave.replicas), [300; 4]);
}

#[tokio::test(start_paused = true)]
async fn replicas_fed_a_different_or_longer_list_recover() {
    let (enclave, quorum, round) = start_round().await;
    let entries = build_entries(&enclave.fixture, &round, 0..1_001);
    feed_until_idle(&quorum, &share_members(&entries[5..10])).await;
    feed_until_idle(&quorum, &share_members(&entries)).await;
    assert_eq!(list_counts(&enclave.replicas), [1_001; 4]);
    let members = share_members(&entries[..1_000]);
    let (release, _) = enclave
        .connect()
        .release_key(&round, &members, Digest::default())
        .await
        .unwrap();
    assert_eq!(release.members, members.read().to_set());
}

#[tokio::test(start_paused = true)]
async fn two_empty_replicas_recover_but_three_never_invent_a_ratchet() {
    let (enclave, quorum, round) = start_round().await;
    enclave.replicas[..2]
        .iter()
        .for_each(|replica| replica.wipe());
    assert_eq!(
        fetch_round(&enclave, &quorum, ROUND).await.descriptor(),
        round.descriptor()
    );
    enclave.replicas[..3]
        .iter()
        .for_each(|replica| replica.wipe());
    quorum.fetch_announcement(ROUND).await.unwrap_err();
    assert!(enclave.replicas[0].take_snapshot().0.is_none());
    assert_eq!(quorum.probe_replicas().await[0], Err(ReplicaError::Empty));
}

#[tokio::test(start_paused = true)]
async fn vote_is_withheld_until_it_is_stored() {
    let (enclave, quorum, round) = start_round().await;
    let outcome =
        enclave
            .fixture
            .build_aborted_outcome(&round, Digest::default(), &MemberList::default());
    wait_until_idle().await;
    enclave.replicas[..2]
        .iter()
        .for_each(|replica| replica.set_disk_full(true));
    for _ in 0..2 {
        let error = quorum.decide_outcome(&outcome).await.unwrap_err();
        assert!(
            error.to_string().contains("cannot store its state"),
            "{error}"
        );
    }
    enclave.replicas[0].set_disk_full(false);
    quorum.decide_outcome(&outcome).await.unwrap();
    enclave.replicas[0].restart();
    let reply = enclave.replicas[0].handle_request(&Request::GetStatus {
        challenge: Digest::default(),
        recipient: None,
    });
    let Reply::Status(reply) = reply else {
        panic!("expected a status, got {reply:?}");
    };
    let acceptors = reply.status.unwrap().statement.acceptors;
    assert_eq!(
        acceptors[&Subject::Outcome].locked_value(),
        Some(Value::Outcome(outcome))
    );
}

#[tokio::test(start_paused = true)]
async fn corrupted_replies_of_one_replica_are_outvoted() {
    let (enclave, honest_quorum, round) = start_round().await;
    let members = share_members(&build_entries(&enclave.fixture, &round, 0..1_000));
    feed_until_idle(&honest_quorum, &members).await;
    let mut links = enclave.to_links();
    links[0] = build_link(Arc::clone(&enclave.replicas[0]), |_, reply| match reply {
        Reply::Key(key) => key.0[0] ^= 1,
        Reply::Release(release) => release.commitment_sum[0] ^= 1,
        Reply::Vote(vote) | Reply::Ack(Ack { vote, .. }) => vote.signature.0[0] ^= 1,
        Reply::Descriptor { identity, .. } => identity.statement.transfer_key[0] ^= 1,
        _ => {}
    });
    let quorum = Quorum::with_links(enclave.fixture.trust.clone(), links);
    fetch_round(&enclave, &quorum, ROUND).await;
    let (release, key) = quorum
        .release_key(&round, &members, Digest::default())
        .await
        .unwrap();
    let (_, expected) = honest_quorum
        .release_key(&round, &members, Digest::default())
        .await
        .unwrap();
    let outcome = build_outcome(&release, Digest::default());
    let certificate = quorum.decide_outcome(&outcome).await.unwrap();
    assert_eq!(certificate.verify(round.task()), Ok(&outcome));
    assert_eq!(key, expected);
}
