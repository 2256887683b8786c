//! Checks the replicas' acknowledgements against the rules of a decision.
//!
//! A second decision needs several replicas to break a rule at once, and a proposer that exploits
//! it. These checks fail at the first replica. A state fixes each index's ballot key, so a replica
//! that has lost its votes can acknowledge nothing more on that state.

use std::collections::{BTreeMap, BTreeSet};

use onesum_log::{Command, Proposal, Reply, Request};
use onesum_protocol::{Digest, Hashable, RoundNumber};

use super::{Promise, Violation};

/// By the digest of the state to which the commands apply.
#[derive(Default)]
pub(super) struct AckEvidence(BTreeMap<Digest, StateAcks>);

#[derive(Default)]
struct StateAcks {
    /// The round of a release or outcome that was acknowledged, and the promise that protects it.
    subject: Option<(Promise, RoundNumber)>,
    /// Acknowledgements toward a lock.
    votes: BTreeSet<Ack>,
    /// Acknowledgements toward a confirmation.
    holds: BTreeSet<Ack>,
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
    pub fn add_exchange(&mut self, replica_index: u8, request: &Request, reply: &Reply) {
        let Some(proposal) = find_proposal(request) else {
            return;
        };
        let ack = Ack {
            replica_index,
            ballot_number: proposal.ballot_number,
            command_digest: proposal.command.digest(),
        };
        let state = self.0.entry(proposal.state_digest).or_default();
        state.subject = state.subject.or(find_subject(&proposal.command));
        match (request, reply) {
            (Request::CastVote { .. }, Reply::Vote(_)) => state.votes.insert(ack),
            (Request::HoldLock(_), Reply::Vote(_)) => state.holds.insert(ack),
            (Request::SignState(_), Reply::StateVote(_)) => {
                state.decided.insert(ack.command_digest)
            }
            _ => false,
        };
    }

    /// A replica in `reverted_indexes` may have forgotten its votes, and counts as the hostile one.
    pub fn list_violations(
        &self,
        quorum_size: usize,
        reverted_indexes: &BTreeSet<u8>,
    ) -> Vec<Violation> {
        let mut violations = Vec::new();
        for state in self.0.values() {
            let mut report = |detail: String| {
                let (promise, round) = state.subject.unzip();
                violations.push(Violation::new(
                    promise.unwrap_or(Promise::P6),
                    round,
                    detail,
                ));
            };
            for vote in &state.votes {
                let index = vote.replica_index;
                if reverted_indexes.contains(&index) {
                    continue;
                }
                let conflicts = |own: &&Ack| {
                    own.replica_index == index && own.command_digest != vote.command_digest
                };
                if (state.votes.range(..vote).filter(conflicts))
                    .any(|own| own.ballot_number == vote.ballot_number)
                {
                    report(format!(
                        "replica {index} voted for two commands in one ballot"
                    ));
                }
                let is_binding = |own: &Ack| {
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

/// Returns the round that `command` decides something of, and the promise that protects that.
pub(super) fn find_subject(command: &Command) -> Option<(Promise, RoundNumber)> {
    match command {
        Command::Release { round, .. } => Some((Promise::P3, *round)),
        Command::Outcome { outcome, .. } => Some((Promise::P6, outcome.round())),
        _ => None,
    }
}

fn count_signers(ack: &Ack, acks: &BTreeSet<Ack>) -> usize {
    let to_proposal = |ack: &Ack| (ack.ballot_number, ack.command_digest);
    (acks
        .iter()
        .filter(|other| to_proposal(other) == to_proposal(ack)))
    .count()
}

#[cfg(test)]
mod tests {
    use super::*;

    const QUORUM_SIZE: usize = 3;

    fn build_ack(replica_index: u8, ballot_number: u64, command: u8) -> Ack {
        Ack {
            replica_index,
            ballot_number,
            command_digest: Digest([command; 32]),
        }
    }

    fn list_details(state: StateAcks, reverted_indexes: &[u8]) -> Vec<String> {
        let evidence = AckEvidence([(Digest::default(), state)].into());
        let violations =
            evidence.list_violations(QUORUM_SIZE, &reverted_indexes.iter().copied().collect());
        (violations.into_iter().map(|violation| violation.detail)).collect()
    }

    #[test]
    fn a_second_vote_in_a_ballot_fails_unless_the_replica_was_reverted() {
        let build_state = || StateAcks {
            votes: [build_ack(0, 0, 1), build_ack(0, 0, 2), build_ack(1, 0, 2)].into(),
            ..StateAcks::default()
        };
        let expected = ["replica 0 voted for two commands in one ballot"];
        assert_eq!(list_details(build_state(), &[1]), expected);
        assert!(list_details(build_state(), &[0]).is_empty());
    }

    #[test]
    fn a_held_lock_binds_later_ballots_to_its_command() {
        let build_state = |holder_count, votes: &[Ack]| StateAcks {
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
            list_details(state, &[0, 1, 2, 3]),
            ["2 commands were decided on one state"]
        );
    }
}
