//! Whole rounds through the quorum client, against in-process replicas with faults.
//!
//! Tokio's clock is paused, so it advances only when every task is waiting for a timeout.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use onesum_crypto::v1::{add_masked, unmask_sum};
use onesum_enclave::message::{Reply, Request};
use onesum_protocol::{
    Certificate, Digest, Document, Entry, Hashable, MemberList, MemberSet, Outcome, Round,
    RoundNumber, Signed, SigningKey,
};
use onesum_quorum::testing::{
    TestReplica, TestReplicas, build_entries, build_outcome, share_members,
};
use onesum_quorum::{
    LinkError, LinkReply, Quorum, QuorumError, Refusal, ReplicaError, ReplicaLink, SharedMembers,
    Watermark,
};
use tokio::time::{Instant, sleep};

const ROUND: RoundNumber = RoundNumber::FIRST;

#[tokio::test(start_paused = true)]
async fn cold_replicas_release_a_key_that_unmasks_the_sum() {
    let (enclave, quorum, round) = start_round().await;
    let layout = round.task().layout();
    let (mut masked_sum, mut entries) = (vec![0; layout.upload_size()], Vec::new());
    for index in 0..1_000 {
        let submission = enclave.fixture.prepare(&round, index, &[index as i32]);
        add_masked(&mut masked_sum, &submission.body);
        entries.push(submission.entry);
    }
    let error = quorum
        .certify_release(ROUND, &share_members(&entries[..999]))
        .await;
    assert!(
        error
            .unwrap_err()
            .to_string()
            .contains("the set has 999 members")
    );
    let members = share_members(&entries);
    let release = quorum.certify_release(ROUND, &members).await.unwrap();
    let key = quorum.fetch_key(&release, &members).await.unwrap();
    let sum = unmask_sum(
        layout,
        &round.descriptor_digest().0,
        &key.key_sum,
        1_000,
        &masked_sum,
    );
    assert_eq!(sum.unwrap(), [499_500]);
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
        quorum.feed_entries(number, &members);
        quorum.survey().await.unwrap();
        let outcome = finalize_round(&quorum, number, &members, previous_digest).await;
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
    let message = quorum.survey().await.unwrap_err().to_string();
    assert!(message.ends_with("replica 1: the replica is stopped; replica 2: no reply within 5s"));
    enclave.replicas[1].restart();
    quorum.survey().await.unwrap();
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
    let release = quorum.certify_release(ROUND, &members).await.unwrap();
    assert_eq!(release.statement.members, members.read().to_set());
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
        quorum.feed_entries(ROUND, members);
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
        quorum.feed_new_entries(ROUND, &members);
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
    let release = enclave
        .connect()
        .certify_release(ROUND, &members)
        .await
        .unwrap();
    assert_eq!(release.statement.members, members.read().to_set());
}

#[tokio::test(start_paused = true)]
async fn outcome_with_two_votes_is_completed_after_the_ledger_is_lost() {
    let (enclave, quorum, round) = start_round().await;
    let members = share_members(&build_entries(&enclave.fixture, &round, 0..1_000));
    let release = quorum.certify_release(ROUND, &members).await.unwrap();
    let key = quorum.fetch_key(&release, &members).await.unwrap();
    let outcome = build_outcome(&release, &key, Digest::default());
    for replica in &enclave.replicas[..2] {
        let release = Some(release.clone());
        replica.handle_request(&Request::VoteOutcome { outcome, release });
    }
    enclave
        .replicas
        .iter()
        .for_each(|replica| replica.restart());

    let quorum = enclave.connect();
    let survey = quorum.survey().await.unwrap();
    assert_eq!(
        (&survey.last_outcome, &survey.voted_outcomes),
        (&None, &vec![outcome])
    );
    let certificate = quorum
        .certify_outcome(&outcome, survey.release.as_ref())
        .await;
    quorum.relay_outcome(&certificate.unwrap()).await.unwrap();
    let second_round = fetch_round(&enclave, &quorum, ROUND.next()).await;
    let abort = enclave.fixture.build_aborted_outcome(
        &second_round,
        outcome.digest(),
        &MemberList::default(),
    );
    quorum.certify_outcome(&abort, None).await.unwrap();
    let error = quorum.fetch_key(&release, &members).await.err();
    assert!(matches!(error, Some(QuorumError::RoundFinished { .. })));
}

#[tokio::test(start_paused = true)]
async fn stray_vote_does_not_spread_to_a_restarted_or_wiped_replica() {
    let (enclave, quorum, round) = start_round().await;
    let entries = build_entries(&enclave.fixture, &round, 0..1_001);
    let (stray_members, members) = (share_members(&entries[..1_000]), share_members(&entries));
    feed_until_idle(&quorum, &stray_members).await;
    let request = Request::VoteRelease {
        round: ROUND,
        members: stray_members.read().to_set(),
    };
    assert!(matches!(
        enclave.replicas[1].handle_request(&request),
        Reply::ReleaseVote(..)
    ));
    enclave.replicas[0].stop();
    for lose_memory in [TestReplica::restart, TestReplica::wipe] {
        lose_memory(&enclave.replicas[2]);
        assert!(quorum.probe_replicas().await[2].is_ok());
        quorum.certify_release(ROUND, &members).await.unwrap_err();
    }
    enclave.replicas[0].restart();
    finalize_round(&quorum, ROUND, &members, Digest::default()).await;
}

#[tokio::test(start_paused = true)]
async fn clones_of_a_quorum_learn_the_release_and_refuse_a_second_set() {
    let (enclave, quorum, round) = start_round().await;
    let entries = build_entries(&enclave.fixture, &round, 0..1_001);
    let old_disks = enclave
        .replicas
        .each_ref()
        .map(|replica| replica.take_snapshot());
    let members = share_members(&entries);
    let release = quorum.certify_release(ROUND, &members).await.unwrap();
    quorum.fetch_key(&release, &members).await.unwrap();

    // Three replicas are replaced in turn from old disks, while the old processes still run.
    let mut links = enclave.to_links();
    let connect = |links| Quorum::with_links(enclave.fixture.trust.clone(), links);
    for index in 0..3 {
        let replacement = enclave.replicas[index].start_clone();
        replacement.roll_back(&old_disks[index]);
        links[index] = replacement;
        assert!(connect(links.clone()).probe_replicas().await[index].is_ok());
    }
    let result = connect(links)
        .certify_release(ROUND, &share_members(&entries[1..]))
        .await;
    assert!(
        result
            .unwrap_err()
            .to_string()
            .contains("a different decision")
    );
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
        let error = quorum.certify_outcome(&outcome, None).await.unwrap_err();
        assert!(
            error.to_string().contains("cannot store its state"),
            "{error}"
        );
    }
    enclave.replicas[0].set_disk_full(false);
    quorum.certify_outcome(&outcome, None).await.unwrap();
    enclave.replicas[0].restart();
    let status = enclave.replicas[0].handle_request(&Request::GetStatus {
        challenge: Digest::default(),
        recipient: None,
    });
    assert!(
        matches!(status, Reply::Status(reply) if reply.status.as_ref().unwrap().statement.voted_outcome == Some(outcome))
    );
}

#[tokio::test(start_paused = true)]
async fn corrupted_replies_of_one_replica_are_outvoted() {
    let (enclave, honest_quorum, round) = start_round().await;
    let members = share_members(&build_entries(&enclave.fixture, &round, 0..1_000));
    feed_until_idle(&honest_quorum, &members).await;
    let mut links = enclave.to_links();
    links[0] = build_link(Arc::clone(&enclave.replicas[0]), |_, reply| match reply {
        Reply::Key { key_sum, .. } => key_sum[0] ^= 1,
        Reply::Vote(vote) | Reply::ReleaseVote(_, vote) => vote.signature.0[0] ^= 1,
        Reply::Descriptor { identity, .. } => identity.statement.transfer_key[0] ^= 1,
        _ => {}
    });
    let quorum = Quorum::with_links(enclave.fixture.trust.clone(), links);
    fetch_round(&enclave, &quorum, ROUND).await;
    let release = quorum.certify_release(ROUND, &members).await.unwrap();
    release.verify(round.task()).unwrap();
    let expected = honest_quorum.fetch_key(&release, &members).await.unwrap();
    let key = quorum.fetch_key(&release, &members).await.unwrap();
    assert!(key.key_sum.to_bytes() == expected.key_sum.to_bytes());
}

#[tokio::test(start_paused = true)]
async fn watermark_changes_only_by_a_matching_swap_and_survives_a_wipe() {
    let (enclave, quorum, _) = start_round().await;
    let [low, high] = [5, 9].map(|count| sign_watermark(ROUND, count));
    for (index, expected, new, held) in [
        (0, Some(low.statement), &high, None),
        (0, None, &low, Some(&low)),
        (0, None, &high, Some(&low)),
        (1, None, &low, Some(&low)),
        (1, Some(low.statement), &high, Some(&high)),
    ] {
        let result = quorum.swap_watermark(index, expected, new.clone()).await;
        assert_eq!(result.unwrap().as_ref(), held);
    }
    enclave.replicas[3].stop();
    enclave.replicas[2].wipe();
    quorum.probe_replicas().await;
    enclave.replicas[0].restart();
    let states = quorum.probe_replicas().await;
    for (state, expected) in states.into_iter().zip([low, high.clone(), high]) {
        assert_eq!(state.unwrap().watermarks, [expected]);
    }
}

#[tokio::test(start_paused = true)]
async fn two_replicas_swap_watermarks_after_missing_an_outcome() {
    let (enclave, quorum, round) = start_round().await;
    quorum.probe_replicas().await;
    enclave.replicas[2].stop();
    enclave.replicas[3].stop();
    let [first, second, ninth] = [1, 2, 9].map(|round| sign_watermark(RoundNumber(round), 1));
    let swap_watermark = |new: &Signed<Watermark>| quorum.swap_watermark(0, None, new.clone());
    swap_watermark(&first).await.unwrap();
    swap_watermark(&second).await.unwrap();
    swap_watermark(&ninth).await.unwrap_err();

    let fixture = &enclave.fixture;
    let abort = fixture.build_aborted_outcome(&round, Digest::default(), &MemberList::default());
    quorum.observe_outcome(&fixture.certify(abort));
    swap_watermark(&ninth).await.unwrap();
    let next_round = ROUND.next();
    let refusal = Refusal::RoundFinished { next_round };
    assert_eq!(swap_watermark(&first).await, Err(refusal.into()));
    let state = quorum.probe_replicas().await.swap_remove(0);
    assert_eq!(state.unwrap().watermarks, [second, ninth]);
}

fn sign_watermark(round: RoundNumber, count: u32) -> Signed<Watermark> {
    let watermark = Watermark {
        task_digest: Digest::default(),
        round,
        members: MemberSet {
            count,
            ..MemberSet::default()
        },
        is_final: false,
    };
    Signed::sign(watermark, &SigningKey::from_seed(&[1; 32]))
}

async fn start_round() -> (TestReplicas, Quorum, Round) {
    let enclave = TestReplicas::new(1);
    let quorum = enclave.connect();
    let round = fetch_round(&enclave, &quorum, ROUND).await;
    (enclave, quorum, round)
}

async fn fetch_round(enclave: &TestReplicas, quorum: &Quorum, number: RoundNumber) -> Round {
    let announcement = quorum.fetch_announcement(number).await.unwrap();
    announcement.verify(&enclave.fixture.trust).unwrap()
}

async fn finalize_round(
    quorum: &Quorum,
    round: RoundNumber,
    members: &SharedMembers,
    previous_digest: Digest,
) -> Certificate<Outcome> {
    let release = quorum.certify_release(round, members).await.unwrap();
    let key = quorum.fetch_key(&release, members).await.unwrap();
    let outcome = build_outcome(&release, &key, previous_digest);
    let certificate = quorum
        .certify_outcome(&outcome, Some(&release))
        .await
        .unwrap();
    quorum.relay_outcome(&certificate).await.unwrap();
    certificate
}

async fn feed_until_idle(quorum: &Quorum, members: &SharedMembers) {
    quorum.feed_entries(ROUND, members);
    wait_until_idle().await;
}

/// The paused clock reaches the end of this sleep only when no task can run.
async fn wait_until_idle() {
    sleep(Duration::from_millis(1)).await;
}

fn list_counts(replicas: &[Arc<TestReplica>]) -> Vec<u32> {
    let request = Request::AppendEntries {
        round: ROUND,
        prefix: MemberSet::default(),
        entries: Vec::<Entry>::new(),
    };
    let get_count = |replica: &Arc<TestReplica>| match replica.handle_request(&request) {
        Reply::Progress(members) => members.count,
        reply => panic!("expected the progress, got {reply:?}"),
    };
    replicas.iter().map(get_count).collect()
}

/// Builds a link on which `intercept` sees each request and may change its reply.
fn build_link(
    replica: Arc<TestReplica>,
    intercept: impl Fn(&Request, &mut Reply) + Send + Sync + 'static,
) -> Arc<dyn ReplicaLink> {
    struct Link<F>(Arc<TestReplica>, F);

    #[async_trait]
    impl<F: Fn(&Request, &mut Reply) + Send + Sync + 'static> ReplicaLink for Link<F> {
        async fn send_request(&self, request: Bytes) -> Result<LinkReply, LinkError> {
            let request = Request::from_bytes(&request).unwrap();
            let mut reply = self.0.handle_request(&request);
            self.1(&request, &mut reply);
            Ok(LinkReply {
                frame: reply.to_bytes().into(),
                peak_memory_bytes: None,
            })
        }
    }

    Arc::new(Link(replica, intercept))
}
