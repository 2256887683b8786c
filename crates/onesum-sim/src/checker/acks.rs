//! Checks the replicas' acknowledgements against the rules of a decision.
//!
//! A second decision needs several replicas to break a rule at once, and a proposer that exploits
//! it. These checks fail at the first replica. A state fixes each index's ballot key, so a replica
//! that has lost its votes can acknowledge nothing more on that state.

use std::collections::{BTreeMap, BTreeSet};

use onesum_log::{Command, Proposal, Reply, Request};
use onesum_protocol::{Digest, Hashable, RoundNumber, TaskId};

use super::{Promise, Violation};
use crate::history::{ReplicaExchange, Revert, Timestamp};

#[derive(Default)]
pub(super) struct AckEvidence {
    /// By the digest of the state to which the commands apply.
    states: BTreeMap<Digest, StateAcks>,
    pub reverts: Vec<Revert>,
}

/// Each acknowledgement, with the first time that it was seen.
type Acks = BTreeMap<Ack, Timestamp>;

#[derive(Default)]
struct StateAcks {
    /// The round of a release or outcome that was acknowledged, and the promise that protects it.
    subject: Option<(Promise, RoundNumber)>,
    /// Acknowledgements toward a lock.
    votes: Acks,
    /// Acknowledgements toward a confirmation.
    holds: Acks,
    /// The commands whose next state a replica signed.
    decided: BTreeSet<Digest>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Ack {
    replica_index: u8,
    ballot_number: u64,
    command_digest: Digest,
}

impl AckEvidence {
    pub fn add_exchange(
        &mut self,
        exchange: &ReplicaExchange,
        request: &Request,
        reply: &Reply,
        task_id: TaskId,
    ) {
        let Some(proposal) = find_proposal(request) else {
            return;
        };
        let ack = Ack {
            replica_index: exchange.replica_index,
            ballot_number: proposal.ballot_number,
            command_digest: proposal.command.digest(),
        };
        let state = self.states.entry(proposal.state_digest).or_default();
        state.subject = state
            .subject
            .or(find_subject(find_task_part(&proposal.command, task_id)));
        let acks = match (request, reply) {
            (Request::CastVote { .. }, Reply::Vote(_)) => &mut state.votes,
            (Request::HoldLock(_), Reply::Vote(_)) => &mut state.holds,
            (Request::SignState(_), Reply::StateVote(_)) => {
                return state.decided.extend([ack.command_digest]);
            }
            _ => return,
        };
        let time = acks.entry(ack).or_insert(exchange.end);
        *time = exchange.end.min(*time);
    }

    pub fn list_violations(&self, quorum_size: usize) -> Vec<Violation> {
        let mut violations = Vec::new();
        for state in self.states.values() {
            let mut report = |detail: String| {
                let (promise, round) = state.subject.unzip();
                violations.push(Violation::new(
                    promise.unwrap_or(Promise::P6),
                    round,
                    detail,
                ));
            };
            for (vote, &time) in &state.votes {
                let index = vote.replica_index;
                let conflicts = |&(own, &own_time): &(&Ack, &Timestamp)| {
                    own.replica_index == index
                        && own.command_digest != vote.command_digest
                        && !self.has_revert_between(index, time.min(own_time), time.max(own_time))
                };
                if (state.votes.range(..vote).filter(conflicts))
                    .any(|(own, _)| own.ballot_number == vote.ballot_number)
                {
                    report(format!(
                        "replica {index} voted for two commands in one ballot"
                    ));
                }
                let is_binding = |(own, _): (&Ack, _)| {
                    own.ballot_number < vote.ballot_number
                        && count_signers(own, &state.holds) >= quorum_size
                };
                if state.holds.iter().filter(conflicts).any(is_binding) {
                    report(format!(
                        "replica {index} voted against a lock that a quorum held"
                    ));
                }
            }
            if state.decided.len() > 1 {
                report(format!(
                    "{} commands were decided on one state",
                    state.decided.len()
                ));
            }
        }
        violations
    }

    fn has_revert_between(&self, replica_index: u8, first: Timestamp, last: Timestamp) -> bool {
        (self.reverts.iter()).any(|revert| {
            revert.replica_index == replica_index && first <= revert.end && revert.start <= last
        })
    }
}

/// Returns the proposal that `request` asks a replica to acknowledge or to apply.
pub(super) fn find_proposal(request: &Request) -> Option<Proposal> {
    match request {
        Request::CastVote {
            state_digest,
            ballot,
            command,
            ..
        } => Some(Proposal {
            state_digest: *state_digest,
            ballot_number: ballot.number,
            command: command.clone(),
        }),
        Request::HoldLock(lock) => Some(lock.proposal.clone()),
        Request::SignState(confirmation) => Some(confirmation.proposal.clone()),
        _ => None,
    }
}

/// Returns the part of a group that concerns `task_id`, of which a valid group has at most one. Any other
/// `command` is returned as it is.
pub fn find_task_part(command: &Command, task_id: TaskId) -> &Command {
    (command.list_parts().iter())
        .find(|part| part.find_round_task() == Some(task_id))
        .unwrap_or(command)
}

/// Returns the round that `command` decides something of, and the promise that protects that.
pub(super) fn find_subject(command: &Command) -> Option<(Promise, RoundNumber)> {
    match command {
        Command::Release { round, .. } => Some((Promise::P3, *round)),
        Command::Outcome { outcome, .. } => Some((Promise::P6, outcome.round())),
        _ => None,
    }
}

fn count_signers(ack: &Ack, acks: &Acks) -> usize {
    let to_proposal = |ack: &Ack| (ack.ballot_number, ack.command_digest);
    (acks
        .keys()
        .filter(|other| to_proposal(other) == to_proposal(ack)))
    .count()
}

#[cfg(test)]
mod tests {
    use super::*;

    const QUORUM_SIZE: usize = 3;

    /// The command's number is also the time of the acknowledgement.
    fn build_ack(replica_index: u8, ballot_number: u64, command: u8) -> (Ack, Timestamp) {
        let ack = Ack {
            replica_index,
            ballot_number,
            command_digest: Digest([command; 32]),
        };
        (ack, Timestamp(command.into()))
    }

    /// Each of `reverts` is a replica's index and a time.
    fn list_details(state: StateAcks, reverts: &[(u8, u64)]) -> Vec<String> {
        let build_revert = |&(replica_index, time)| Revert {
            replica_index,
            start: Timestamp(time),
            end: Timestamp(time),
        };
        let evidence = AckEvidence {
            states: [(Digest::default(), state)].into(),
            reverts: reverts.iter().map(build_revert).collect(),
        };
        let violations = evidence.list_violations(QUORUM_SIZE).into_iter();
        violations.map(|violation| violation.detail).collect()
    }

    #[test]
    fn a_second_vote_in_a_ballot_fails_unless_the_replica_was_reverted_in_between() {
        let build_state = || StateAcks {
            votes: [build_ack(0, 0, 1), build_ack(0, 0, 2), build_ack(1, 0, 2)].into(),
            ..StateAcks::default()
        };
        let expected = ["replica 0 voted for two commands in one ballot"];
        assert_eq!(
            list_details(build_state(), &[(1, 1), (0, 0), (0, 3)]),
            expected
        );
        assert!(list_details(build_state(), &[(0, 1)]).is_empty());
    }

    #[test]
    fn a_held_lock_binds_later_ballots_to_its_command() {
        let build_state = |holder_count, votes: &[(Ack, Timestamp)]| StateAcks {
            holds: (0..holder_count)
                .map(|index| build_ack(index, 1, 1))
                .collect(),
            votes: votes.iter().copied().collect(),
            ..StateAcks::default()
        };
        let permitted = [build_ack(1, 0, 2), build_ack(1, 2, 1), build_ack(3, 3, 2)];
        assert!(list_details(build_state(3, &permitted), &[]).is_empty());
        let contrary = [build_ack(1, 3, 2)];
        assert!(list_details(build_state(2, &contrary), &[]).is_empty());
        let expected = ["replica 1 voted against a lock that a quorum held"];
        assert_eq!(list_details(build_state(3, &contrary), &[]), expected);
    }

    #[test]
    fn two_decisions_on_one_state_fail_whatever_was_reverted() {
        let state = StateAcks {
            decided: [Digest([1; 32]), Digest([2; 32])].into(),
            ..StateAcks::default()
        };
        assert_eq!(
            list_details(state, &[(0, 1), (1, 1), (2, 1), (3, 1)]),
            ["2 commands were decided on one state"]
        );
    }
}
