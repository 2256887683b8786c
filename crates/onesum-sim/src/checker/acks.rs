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
