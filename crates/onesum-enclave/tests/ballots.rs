//! The rules for ballots, locks and proofs, on one replica.

mod common;

use common::*;
use onesum_enclave::message::{Confirmation, Lock, Refusal, Reply, Request, Value, VoteRequest};
use onesum_protocol::{Digest, SigningKey};

#[test]
fn replica_votes_for_one_value_per_ballot_and_never_in_an_earlier_ballot() {
    let [first, second] = [0, 1].map(build_abort_value);
    let mut replica = start_caught_up(0);
    expect_ack(&mut replica, &build_vote(first, 0));
    for mut replica in [restart_replica(&replica), replica] {
        expect_conflict(&replica, &build_vote(second, 0));
        expect_ack(&mut replica, &build_vote(first, 0));
        expect_ack(&mut replica, &build_vote(second, 7));
        expect_conflict(&replica, &build_vote(second, 6));
        expect_conflict(&replica, &build_hold(first, 6));
    }
}

#[test]
fn lock_binds_every_ballot_until_a_later_lock_is_shown() {
    let [first, second] = [0, 1].map(build_abort_value);
    let mut replica = start_caught_up(0);
    expect_ack(&mut replica, &build_hold(first, 1));
    expect_conflict(&replica, &build_vote(second, 3));
    expect_conflict(&replica, &build_hold(second, 1));
    expect_conflict(&replica, &build_locked_vote(second, build_proof(second, 1)));
    expect_ack(&mut replica.clone(), &build_vote(first, 3));
    expect_ack(
        &mut replica,
        &build_locked_vote(second, build_proof(second, 2)),
    );
}

#[test]
fn locked_value_needs_no_entries_and_no_release() {
    for value in [Value::Release(Some(*RELEASE)), Value::Outcome(*PUBLISHED)] {
        let mut replica = start_caught_up(0);
        expect_refusal(&replica, &build_vote(value, 3));
        expect_ack(
            &mut replica,
            &build_locked_vote(value, build_proof(value, 0)),
        );
    }
}

#[test]
fn ballot_numbers_rise_by_one() {
    let mut replica = start_caught_up(0);
    let reply = replica.handle_request(&Request::EndorseBallot(build_ballot(4)));
    assert_eq!(reply, Reply::Vote(build_ballot(5).0.unwrap().votes[0]));

    let mut ballot = build_ballot(4);
    ballot.0.as_mut().unwrap().statement.number = u64::MAX;
    expect_invalid_certificate(&Request::EndorseBallot(ballot.clone()));
    let request = VoteRequest {
        ballot,
        ..VoteRequest::new(ROUND, build_abort_value(0))
    };
    expect_invalid_certificate(&Request::CastVote(Box::new(request)));
}

#[test]
fn proof_needs_three_authentic_signers_that_are_not_superseded() {
    let valid: Lock = build_proof(build_abort_value(0), 0);
    let mut incarnations = valid.acks[2].incarnations;
    let foreign = Lock::sign_ack(
        valid.proposal,
        incarnations,
        2,
        &SigningKey::from_seed(&[1; 32]),
    );
    incarnations[0].restart_count += 1;
    let superseding = Lock::sign_ack(valid.proposal, incarnations, 2, &FIXTURE.voting_keys[2]);
    for last_ack in [valid.acks[1], foreign, superseding] {
        let mut lock = valid.clone();
        lock.acks[2] = last_ack;
        expect_invalid_certificate(&Request::HoldLock(Box::new(lock.clone())));
        expect_invalid_certificate(&build_locked_vote(lock.proposal.value, lock));
    }
}

#[test]
fn proof_counts_only_for_its_own_phase_subject_and_round() {
    let (release, outcome) = (Value::Release(Some(*RELEASE)), Value::Outcome(*PUBLISHED));
    let relabel_lock = |value| {
        let Lock { proposal, acks } = build_proof(value, 0);
        Box::new(Confirmation { proposal, acks })
    };
    let later_release = Value::Release(Some(build_release(ROUND.next(), 1_000)));
    let mut altered_outcome = FIXTURE.certify(*PUBLISHED);
    altered_outcome.statement.list_digest = Digest([1; 32]);
    for request in [
        Request::ReleaseKey(relabel_lock(release)),
        Request::SignOutcome(relabel_lock(outcome)),
        Request::ReleaseKey(Box::new(build_proof(outcome, 0))),
        Request::SignOutcome(Box::new(build_proof(release, 0))),
        build_locked_vote(outcome, build_proof(release, 0)),
        build_locked_vote(later_release, build_proof(later_release, 0)),
        Request::AdoptOutcome(altered_outcome),
    ] {
        expect_invalid_certificate(&request);
    }
}

/// Proposes `value` in ballot 3 of round 1.
fn build_locked_vote(value: Value, lock: Lock) -> Request {
    Request::CastVote(Box::new(VoteRequest {
        ballot: build_ballot(3),
        lock: Some(lock),
        ..VoteRequest::new(ROUND, value)
    }))
}

#[track_caller]
fn expect_invalid_certificate(request: &Request) {
    let refusal = expect_refusal(&FED_REPLICA, request);
    assert!(
        matches!(refusal, Refusal::InvalidCertificate(_)),
        "{refusal}"
    );
}
