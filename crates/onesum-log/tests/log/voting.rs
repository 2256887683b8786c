//! Ballots, locks, and the verification of certified states.

use onesum_log::*;
use onesum_protocol::*;

use crate::common::*;

fn get_conflict(result: Result<Reply, Refusal>) -> Acceptor {
    match result {
        Err(Refusal::Conflict(acceptor)) => *acceptor,
        result => panic!("expected a conflict, got {result:?}"),
    }
}

#[test]
fn two_quorums_share_two_replicas() {
    for (replica_count, quorum_size, spare_count) in [(4, 3, 1), (6, 4, 2)] {
        let set = ReplicaSet::from_count(replica_count).unwrap();
        assert_eq!(
            (set.quorum_size(), set.spare_count()),
            (quorum_size, spare_count)
        );
        assert_eq!(2 * set.quorum_size() - usize::from(set.replica_count()), 2);
    }
    let error = RosterError::UnsupportedReplicaCount { replica_count: 5 };
    assert_eq!(ReplicaSet::from_count(5), Err(error));
}

#[test]
fn a_member_votes_for_one_command_per_ballot_and_never_in_an_earlier_one() {
    let (mut cluster, state) = Cluster::start(4);
    let [first, second] = [0, 1].map(|set_id| build_release(&state, 0, set_id));
    let process = cluster.get_process(1);
    let mut vote =
        |ballot, command| process.send(&build_vote_request(&state, ballot, command, None));
    assert_eq!(vote(0, &first).unwrap(), vote(0, &first).unwrap());
    assert_eq!(get_conflict(vote(0, &second)).ballot.number, 0);
    vote(1, &second).unwrap();
    assert_eq!(get_conflict(vote(0, &second)).ballot.number, 1);
    let earlier_lock = Request::HoldLock(forge_proof(&state, 0, &first));
    assert_eq!(get_conflict(process.send(&earlier_lock)).lock, None);
}

#[test]
fn only_a_later_lock_replaces_a_held_one() {
    let (mut cluster, state) = Cluster::start(4);
    let [first, second] = [0, 1].map(|set_id| build_release(&state, 0, set_id));
    let (process, lock) = (cluster.get_process(1), forge_proof(&state, 1, &first));
    process.send(&Request::HoldLock(lock.clone())).unwrap();
    for shown_lock in [None, Some(forge_proof(&state, 0, &second))] {
        let request = build_vote_request(&state, 3, &second, shown_lock);
        assert_eq!(
            get_conflict(process.send(&request)).lock.as_ref(),
            Some(&lock)
        );
    }
    get_conflict(process.send(&Request::HoldLock(forge_proof(&state, 0, &second))));
    let later_lock = Some(forge_proof(&state, 2, &second));
    process
        .send(&build_vote_request(&state, 3, &second, later_lock))
        .unwrap();
}

#[test]
fn a_certificate_needs_a_quorum_of_distinct_members_in_its_own_phase() {
    let (mut cluster, state) = Cluster::start(6);
    let command = build_release(&state, 0, 0);
    let Lock { proposal, acks } = forge_proof(&state, 0, &command);
    let cases = [
        (
            acks[..3].to_vec(),
            VoteError::WrongCount { expected_count: 4 },
        ),
        (
            vec![acks[0], acks[1], acks[2], acks[2]],
            VoteError::RepeatedSigner,
        ),
        (acks, VoteError::InvalidSignature { signer_index: 0 }),
    ];
    for (acks, error) in cases {
        let request = Request::SignState(Confirmation {
            proposal: proposal.clone(),
            acks,
        });
        assert_eq!(cluster.get_process(1).send(&request), Err(error.into()));
    }
    let Confirmation { proposal, acks } = forge_proof(&state, 0, &command);
    let request = Request::HoldLock(Lock { proposal, acks });
    let error = VoteError::InvalidSignature { signer_index: 0 };
    assert_eq!(cluster.get_process(1).send(&request), Err(error.into()));
}

#[test]
fn ballots_and_locks_of_another_state_are_refused() {
    let (mut cluster, old) = Cluster::start(4);
    let state = cluster.decide(&old, build_release(&old, 1, 0));
    let (process, command) = (cluster.get_process(1), build_release(&state, 0, 0));
    let stale_vote = build_vote_request(&old, 0, &command, None);
    assert_eq!(process.send(&stale_vote), Err(Refusal::OtherState));
    let stale_lock = build_vote_request(&state, 0, &command, Some(forge_proof(&old, 0, &command)));
    assert_eq!(process.send(&stale_lock), Err(VoteError::OtherState.into()));
    let (state_digest, ballot) = (state.digest(), forge_ballot(&old, 7));
    for request in [
        Request::EndorseBallot {
            state_digest,
            previous: ballot.clone(),
        },
        Request::CastVote {
            state_digest,
            ballot,
            command,
            lock: None,
        },
    ] {
        let error = VoteError::InvalidSignature { signer_index: 0 };
        assert_eq!(process.send(&request), Err(error.into()));
    }
}

#[test]
fn a_replica_skips_to_any_later_state_and_never_returns() {
    let (mut cluster, genesis) = Cluster::start(4);
    let mut behind = cluster.processes[3].take().unwrap();
    let state = cluster.finish_round(&genesis, 0);
    let state = cluster.finish_round(&state, 0);
    behind.send(&build_adoption(&state)).unwrap();
    let refusal = Refusal::LaterState(state.certified().clone().into());
    assert_eq!(behind.send(&build_adoption(&genesis)), Err(refusal));
}

#[test]
fn a_state_is_adopted_only_with_its_votes_links_and_outcome_certificates() {
    let (mut cluster, genesis) = Cluster::start(4);
    let mut behind = cluster.processes[3].take().unwrap();
    let state = cluster.finish_round(&genesis, 0);
    let too_few = VoteError::WrongCount { expected_count: 3 };
    let cases: [(fn(&mut CertifiedState), _); 6] = [
        (|certified| certified.votes.truncate(2), too_few.into()),
        (
            |certified| certified.state.epoch += 1,
            VoteError::InvalidSignature { signer_index: 0 }.into(),
        ),
        (
            |certified| certified.state.recovery_count += 1,
            StateError::OtherLink,
        ),
        (
            |certified| certified.links.clear(),
            ChainError::Truncated.into(),
        ),
        (
            |certified| certified.outcomes.clear(),
            StateError::OtherOutcomes,
        ),
        (
            |certified| (certified.outcomes.values_mut()).for_each(|outcome| outcome.votes.clear()),
            StateError::InvalidOutcome(too_few),
        ),
    ];
    for (alter, error) in cases {
        let mut certified = state.certified().clone();
        alter(&mut certified);
        assert_eq!(
            behind.send(&Request::AdoptState(certified.into())),
            Err(error.into())
        );
    }
    assert_eq!(behind.replica.state(), Some(&genesis));
}

#[test]
fn an_aggregator_cannot_strip_the_signatures_of_a_held_link() {
    let (mut cluster, genesis) = Cluster::start(4);
    let mut behind = cluster.processes[3].take().unwrap();
    let state = cluster.finish_round(&genesis, 0);
    let mut stripped = state.certified().clone();
    stripped.links[0].replica_votes.clear();
    behind.send(&Request::AdoptState(stripped.into())).unwrap();
    behind.restart(9);
    assert_eq!(behind.replica.state(), Some(&state));
}
