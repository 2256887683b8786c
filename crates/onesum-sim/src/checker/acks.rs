//! Checks the replicas' acknowledgements in one round against the rules of a decision.
//!
//! A second decision needs several replicas to break a rule at once, and a proposer that exploits
//! it. These checks fail at the first replica, and count every quorum that anyone could assemble.

use onesum_enclave::message::{Ack, Incarnation, Proof, Reply, Request, Subject, Value};
use onesum_protocol::QUORUM_SIZE;

#[derive(Default)]
pub(super) struct AckEvidence {
    /// Acknowledgements toward a lock.
    votes: Vec<ValueAck>,
    /// Acknowledgements toward a confirmation.
    holds: Vec<ValueAck>,
    /// Each subject in which a replica accepted a proof with a superseded signer.
    unfenced_subjects: Vec<Subject>,
}

#[derive(Clone, Copy, PartialEq)]
struct ValueAck {
    ballot_number: u64,
    value: Value,
    ack: Ack,
}

impl AckEvidence {
    pub fn add_exchange(&mut self, request: &Request, reply: &Reply) {
        match (request, reply) {
            (Request::CastVote(request), &Reply::Ack(ack)) => {
                insert_ack(&mut self.votes, request.ballot.number(), request.value, ack);
            }
            (Request::HoldLock(lock), &Reply::Ack(ack)) => {
                let proposal = lock.proposal;
                insert_ack(&mut self.holds, proposal.ballot_number, proposal.value, ack);
                self.check_fencing(lock);
            }
            (Request::ReleaseKey(confirmation), Reply::Key(_))
            | (Request::SignOutcome(confirmation), Reply::Vote(_)) => {
                self.check_fencing(confirmation);
            }
            _ => {}
        }
    }

    /// A member of a quorum is bound by its acknowledgement, and so is each later process of that
    /// replica, whatever disk it starts from.
    pub fn list_violations(&self) -> Vec<(Subject, String)> {
        let mut violations = Vec::new();
        for vote in &self.votes {
            let (subject, index) = (vote.value.subject(), vote.ack.vote.replica_index);
            let is_bound_by = |acks: &[ValueAck], own: &ValueAck| {
                own.ack.vote.replica_index == index
                    && own.value.subject() == subject
                    && own.value != vote.value
                    && get_incarnation(&own.ack) <= get_incarnation(&vote.ack)
                    && is_in_quorum(own, acks)
            };
            if (self.votes.iter())
                .any(|own| own.ballot_number == vote.ballot_number && is_bound_by(&self.votes, own))
            {
                let detail = format!("replica {index} voted for two values in one ballot");
                violations.push((subject, detail));
            }
            if (self.holds.iter())
                .any(|own| own.ballot_number < vote.ballot_number && is_bound_by(&self.holds, own))
            {
                let detail = format!("replica {index} voted against a lock that a quorum held");
                violations.push((subject, detail));
            }
        }
        violations.extend(self.unfenced_subjects.iter().map(|&subject| {
            let detail = "a replica accepted a quorum that includes a superseded process";
            (subject, detail.to_owned())
        }));
        violations
    }

    fn check_fencing<const PHASE: u8>(&mut self, proof: &Proof<PHASE>) {
        if !are_consistent(&proof.acks) {
            self.unfenced_subjects.push(proof.proposal.value.subject());
        }
    }
}

fn insert_ack(acks: &mut Vec<ValueAck>, ballot_number: u64, value: Value, ack: Ack) {
    let ack = ValueAck {
        ballot_number,
        value,
        ack,
    };
    if !acks.contains(&ack) {
        acks.push(ack);
    }
}

/// Whether `member` and two of `acks` form a proof.
fn is_in_quorum(member: &ValueAck, acks: &[ValueAck]) -> bool {
    let matching = (acks.iter())
        .filter(|other| (other.ballot_number, other.value) == (member.ballot_number, member.value));
    matching.clone().any(|second| {
        (matching.clone()).any(|third| are_consistent(&[member.ack, second.ack, third.ack]))
    })
}

/// Whether the signers are distinct, and none knew a later incarnation of another. It does not
/// call [`Ack::are_consistent`], which is under test.
fn are_consistent(acks: &[Ack; QUORUM_SIZE]) -> bool {
    acks.iter().all(|ack| {
        let index = ack.vote.replica_index;
        let signers = acks
            .iter()
            .filter(|other| other.vote.replica_index == index);
        let mut known = (acks.iter()).map(|other| other.incarnations.get(usize::from(index)));
        signers.count() == 1 && known.all(|known| known <= get_incarnation(ack))
    })
}

fn get_incarnation(ack: &Ack) -> Option<&Incarnation> {
    ack.incarnations.get(usize::from(ack.vote.replica_index))
}

#[cfg(test)]
mod tests {
    use onesum_enclave::message::{IncarnationVector, Lock, Proposal, VoteRequest};
    use onesum_protocol::testing::Fixture;
    use onesum_protocol::{Digest, MemberList, RoundNumber};

    use super::*;

    /// Returns two outcomes of round 1, and an acknowledgement of each replica but the last.
    fn build_inputs() -> ([Value; 2], [Ack; QUORUM_SIZE], Proposal) {
        let fixture = Fixture::new(1);
        let round = fixture.derive_round(RoundNumber::FIRST);
        let values = [0, 1].map(|byte| {
            let members = MemberList::default();
            Value::Outcome(fixture.build_aborted_outcome(&round, Digest([byte; 32]), &members))
        });
        let proposal = VoteRequest::new(round.number(), values[0]).to_proposal(round.task());
        let acks = std::array::from_fn(|index| {
            let key = &fixture.voting_keys[index];
            Lock::sign_ack(proposal, IncarnationVector::default(), index as u8, key)
        });
        (values, acks, proposal)
    }

    fn list_details(evidence: &AckEvidence) -> Vec<String> {
        let violations = evidence.list_violations().into_iter();
        violations.map(|(_, detail)| detail).collect()
    }

    #[test]
    fn a_second_vote_in_a_ballot_fails_only_if_the_first_is_in_a_quorum() {
        let ([first, second], acks, _) = build_inputs();
        let mut evidence = AckEvidence::default();
        let mut restarted = acks[0];
        restarted.incarnations[0].restart_count += 1;
        insert_ack(&mut evidence.votes, 0, second, restarted);
        for ack in acks {
            assert!(list_details(&evidence).is_empty());
            insert_ack(&mut evidence.votes, 0, first, ack);
        }
        let expected = ["replica 0 voted for two values in one ballot"];
        assert_eq!(list_details(&evidence), expected);
    }

    #[test]
    fn a_held_lock_binds_later_ballots_to_its_value() {
        let ([first, second], acks, _) = build_inputs();
        let mut evidence = AckEvidence::default();
        for ack in acks {
            insert_ack(&mut evidence.holds, 1, first, ack);
        }
        insert_ack(&mut evidence.votes, 0, second, acks[1]);
        insert_ack(&mut evidence.votes, 2, first, acks[1]);
        assert!(list_details(&evidence).is_empty());
        insert_ack(&mut evidence.votes, 3, second, acks[1]);
        let expected = ["replica 1 voted against a lock that a quorum held"];
        assert_eq!(list_details(&evidence), expected);
    }

    #[test]
    fn an_accepted_lock_with_a_superseded_signer_fails() {
        let (_, mut acks, proposal) = build_inputs();
        let count_violations = |acks| {
            let (mut evidence, lock) = (AckEvidence::default(), Lock { proposal, acks });
            let reply = Reply::Ack(lock.acks[0]);
            evidence.add_exchange(&Request::HoldLock(Box::new(lock)), &reply);
            evidence.list_violations().len()
        };
        assert_eq!(count_violations(acks), 0);
        acks[1].incarnations[0].generation += 1;
        assert_eq!(count_violations(acks), 1);
    }
}
