//! Decisions that other aggregators began, split or compete for, and replicas that lie about them.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use futures::future::join_all;
use onesum_enclave::message::{
    Acceptor, AllowedVote, Ballot, BallotNumber, Confirmation, Lock, Reply, Request, Subject,
    Value, VoteRequest,
};
use onesum_protocol::AbortReason::{CommitmentMismatch, StorageLost, TooFewMembers};
use onesum_protocol::{
    Certificate, Digest, Hashable, ModelDigest, Outcome, Release, Signed, Verdict, Vote,
};
use onesum_quorum::testing::{
    TestReplica, TestReplicas, build_entries, build_outcome, share_members,
};
use onesum_quorum::{Quorum, Refusal};

use crate::harness::*;

#[tokio::test(start_paused = true)]
async fn three_different_votes_do_not_halt_the_round() {
    let (enclave, quorum, round) = start_round().await;
    for (count, replica) in (1..).zip(&enclave.replicas[..3]) {
        let request = VoteRequest {
            release: Some(confirm_release(&enclave, None)),
            ..VoteRequest::new(
                ROUND,
                Value::Outcome(build_abort(&round, StorageLost, count)),
            )
        };
        cast_vote(replica, request);
    }
    enclave.replicas[3].stop();
    let outcome = build_abort(&round, TooFewMembers, 0);
    assert_eq!(decide_outcome(&quorum, &outcome).await, outcome);
}

#[tokio::test(start_paused = true)]
async fn stray_release_vote_is_outvoted_with_one_replica_down_and_one_restarted() {
    for lose_memory in [TestReplica::restart, TestReplica::wipe] {
        let (enclave, quorum, round) = start_round().await;
        let members = share_members(&build_entries(&enclave.fixture, &round, 0..1_000));
        cast_vote(
            &enclave.replicas[1],
            VoteRequest::new(ROUND, Value::Release(None)),
        );
        enclave.replicas[0].stop();
        lose_memory(&enclave.replicas[2]);
        finalize_round(&quorum, &round, &members, Digest::default()).await;
    }
}

#[tokio::test(start_paused = true)]
async fn round_ends_after_the_ledger_is_lost_at_any_step_of_its_outcome() {
    for (vote_count, hold_count) in [(2, 0), (3, 0), (3, 2), (3, 3)] {
        let (enclave, quorum, round) = start_round().await;
        let members = share_members(&build_entries(&enclave.fixture, &round, 0..1_000));
        let (release, _) = quorum
            .release_key(&round, &members, Digest::default())
            .await
            .unwrap();
        let published = build_outcome(&release, Digest::default());
        let request = VoteRequest {
            release: Some(confirm_release(&enclave, Some(release))),
            ..VoteRequest::new(ROUND, Value::Outcome(published))
        };
        let voters = enclave.replicas[..vote_count].iter();
        let votes: Vec<_> = voters
            .map(|voter| cast_vote(voter, request.clone()))
            .collect();
        let lock = Lock::assemble(request.to_proposal(round.task()), &votes);
        for replica in &enclave.replicas[..hold_count] {
            replica.handle_request(&Request::HoldLock(Box::new(lock.clone().unwrap())));
        }
        enclave
            .replicas
            .iter()
            .for_each(|replica| replica.restart());

        let (quorum, abort) = (enclave.connect(), build_abort(&round, StorageLost, 0));
        let certificate = quorum.decide_outcome(&abort).await.unwrap();
        assert_eq!(
            certificate.statement,
            if hold_count > 0 {
                published
            } else {
                name_release(abort, release.members)
            }
        );
        quorum.relay_outcome(&certificate).await.unwrap();
        assert_eq!(
            decide_outcome(&enclave.connect(), &published).await,
            certificate.statement
        );
        let next_round = fetch_round(&enclave, &quorum, ROUND.next()).await;
        let next_abort = Outcome {
            previous_digest: certificate.statement.digest(),
            ..build_abort(&next_round, TooFewMembers, 0)
        };
        assert_eq!(decide_outcome(&quorum, &next_abort).await, next_abort);
    }
}

#[tokio::test(start_paused = true)]
async fn withheld_outcome_survives_a_wipe_of_each_replica_in_turn() {
    let (enclave, quorum, round) = start_round().await;
    let [first, second] = [0, 1].map(|count| build_abort(&round, StorageLost, count));
    decide_outcome(&connect_without(&enclave, &enclave.replicas, 3), &first).await;
    // Each catches up from the two peers that took the least part in the decision.
    for (wiped_index, absent_index) in [(0, 2), (1, 2), (2, 1)] {
        enclave.replicas[wiped_index].wipe();
        let quorum = connect_without(&enclave, &enclave.replicas, absent_index);
        assert!(quorum.probe_replicas().await[wiped_index].is_ok());
    }
    assert_eq!(decide_outcome(&quorum, &second).await, first);
}

#[tokio::test(start_paused = true)]
async fn new_client_finds_the_release_that_a_verdict_must_agree_with() {
    let (enclave, quorum, round) = start_round().await;
    let members = share_members(&build_entries(&enclave.fixture, &round, 0..1_000));
    let mismatch = Outcome {
        members: members.read().to_set(),
        ..build_abort(&round, CommitmentMismatch, 0)
    };
    assert_other_release(quorum.decide_outcome(&mismatch).await);

    enclave.replicas[0].stop();
    quorum
        .release_key(&round, &members, Digest::default())
        .await
        .unwrap();
    enclave
        .replicas
        .iter()
        .for_each(|replica| replica.restart());
    enclave.replicas[3].stop();
    for reason in [TooFewMembers, CommitmentMismatch] {
        assert_other_release(
            enclave
                .connect()
                .decide_outcome(&build_abort(&round, reason, 5))
                .await,
        );
    }
    assert_eq!(
        decide_outcome(&enclave.connect(), &mismatch).await,
        name_release(mismatch, mismatch.members)
    );
}

#[tokio::test(start_paused = true)]
async fn no_key_is_released_after_an_abort_that_names_no_release() {
    for reason in [TooFewMembers, StorageLost] {
        let (enclave, quorum, round) = start_round().await;
        let abort = build_abort(&round, reason, 999);
        let members = share_members(&build_entries(&enclave.fixture, &round, 0..1_000));
        let proposal = name_release(abort, members.read().to_set());
        assert_eq!(decide_outcome(&quorum, &proposal).await, abort);
        assert_other_release(
            enclave
                .connect()
                .release_key(&round, &members, Digest::default())
                .await,
        );
    }
}

#[tokio::test(start_paused = true)]
async fn release_fixes_the_masked_sum_and_a_later_abort_names_its_set_and_model() {
    let (enclave, quorum, round) = start_round().await;
    let members = share_members(&build_entries(&enclave.fixture, &round, 0..1_000));
    let (release, _) = (quorum.release_key(&round, &members, Digest([1; 32])).await).unwrap();
    assert_eq!(release.masked_sum_digest, Digest([1; 32]));
    assert_other_release(quorum.release_key(&round, &members, Digest([2; 32])).await);

    let abort = Outcome {
        members: release.members,
        ..build_abort(&round, StorageLost, 0)
    };
    let proposal = Outcome {
        model_digest: ModelDigest::NONE,
        ..abort
    };
    assert_eq!(
        decide_outcome(&enclave.connect(), &proposal).await,
        name_release(abort, release.members)
    );
}

#[tokio::test(start_paused = true)]
async fn concurrent_proposers_agree_and_equal_values_open_no_ballot() {
    let mut contended_count = 0;
    for seed in 0..60_u32 {
        let are_values_equal = seed % 3 == 0;
        let (enclave, _, round) = start_round().await;
        let endorsement_count = Arc::new(AtomicUsize::new(0));
        let run_proposer = async |proposer_index: u32| {
            let links = std::array::from_fn(|index| {
                let endorsement_count = Arc::clone(&endorsement_count);
                let link = build_link(Arc::clone(&enclave.replicas[index]), move |request, _| {
                    let is_endorsement = matches!(request, Request::EndorseBallot(_));
                    endorsement_count.fetch_add(is_endorsement.into(), Ordering::Relaxed);
                });
                delay_link(link, [seed, proposer_index, index as u32])
            });
            let quorum = Quorum::with_links(enclave.fixture.trust.clone(), links);
            let count = if are_values_equal { 0 } else { proposer_index };
            decide_outcome(&quorum, &build_abort(&round, StorageLost, count)).await
        };
        let outcomes = join_all((0..4).map(&run_proposer)).await;
        assert_eq!(outcomes, [outcomes[0]; 4], "seed {seed}");
        let is_contended = endorsement_count.load(Ordering::Relaxed) > 0;
        assert!(!(are_values_equal && is_contended), "seed {seed}");
        contended_count += u32::from(is_contended);
    }
    assert!(contended_count > 0);
}

#[tokio::test(start_paused = true)]
async fn false_statuses_and_conflicts_of_one_replica_force_no_value() {
    for forgery_index in 0..3 {
        let (enclave, quorum, round) = start_round().await;
        let members = share_members(&build_entries(&enclave.fixture, &round, 0..1_000));
        let (release, _) = quorum
            .release_key(&round, &members, Digest::default())
            .await
            .unwrap();
        let published = build_outcome(&release, Digest::default());
        let false_value = Value::Outcome(Outcome {
            verdict: Verdict::Aborted {
                reason: StorageLost,
                released: Some(release.members),
            },
            ..published
        });

        let voting_key = enclave.fixture.voting_keys[0].clone();
        let proposal = VoteRequest::new(ROUND, false_value).to_proposal(round.task());
        let acks = [Lock::sign_ack(proposal, Default::default(), 0, &voting_key); 3];
        let statement = BallotNumber {
            task_digest: proposal.task_digest,
            number: u64::MAX,
        };
        let votes = [Vote::sign(&statement, 0, &voting_key); 3];
        let claim = Acceptor {
            ballot: Ballot((forgery_index == 1).then_some(Certificate { statement, votes })),
            allowed_vote: AllowedVote::Only(false_value.digest()),
            lock: (forgery_index == 2).then_some(Lock { proposal, acks }),
        };
        let mut links = enclave.to_links();
        links[0] = build_link(Arc::clone(&enclave.replicas[0]), move |_, reply| {
            let Reply::Status(reply) = reply else {
                return *reply = Reply::Refused(Refusal::Conflict(Box::new(claim.clone())));
            };
            let mut status = reply.status.take().unwrap().statement;
            status.acceptors = [(Subject::Outcome, claim.clone())].into();
            reply.status = Some(Signed::sign(status, &voting_key));
        });
        // It catches up from the faulty replica's status too.
        enclave.replicas[1].wipe();
        let quorum = Quorum::with_links(enclave.fixture.trust.clone(), links);
        assert_eq!(decide_outcome(&quorum, &published).await, published);
    }
}

/// Signs the release decision of round 1 as replicas 0 to 2.
fn confirm_release(enclave: &TestReplicas, release: Option<Release>) -> Confirmation {
    let request = VoteRequest::new(ROUND, Value::Release(release));
    let proposal = request.to_proposal(&enclave.fixture.trust.task);
    let acks = [0, 1, 2].map(|index| {
        let voting_key = &enclave.fixture.voting_keys[usize::from(index)];
        Confirmation::sign_ack(proposal, Default::default(), index, voting_key)
    });
    Confirmation { proposal, acks }
}
