//! Runs the real state machine for the model, once per distinct replica state and request.
//!
//! The model names replica states by number and requests symbolically, so that the millions of
//! transitions that it explores share some thousands of runs of the real cryptography.

use std::collections::HashMap;

use onesum_enclave::message::{
    Ack, Refusal, Reply, Request, Role, Status, Subject, Value, VoteRequest,
};
use onesum_enclave::{HostEvidence, Replica};
use onesum_protocol::{AbortReason, Digest, Outcome, Release, RoundNumber, Signed, Verdict};

use crate::common::*;

/// An index into [`Replicas::states`].
pub type StateId = u32;

/// An index into [`Replicas::acks`].
pub type AckId = u8;

/// A symbolic [`Value`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub enum Choice {
    /// The release of a round's first members. Sets that differ in one member are the worst case.
    Set { round: u8, count: u16 },
    /// The release of 1,000 members of round 1, for another masked sum than `Set` has.
    OtherSum,
    /// No release in round 1.
    NoSet,
    /// Round 1 aborts with too few members.
    TooFew,
    /// Round 1 aborts with lost storage and this member count.
    Abort(u8),
    /// Round 1 aborts with lost storage, and names the release of 1,000 members.
    AbortAfterRelease,
    /// Round 2 aborts, chained to `Abort` of this count.
    SecondAbort(u8),
}

impl Choice {
    pub fn round(self) -> RoundNumber {
        match self {
            Self::Set { round, .. } => RoundNumber(round.into()),
            Self::SecondAbort(_) => ROUND.next(),
            _ => ROUND,
        }
    }

    pub fn is_outcome(self) -> bool {
        !matches!(self, Self::Set { .. } | Self::OtherSum | Self::NoSet)
    }

    /// The size of the set that the choice releases, or names as released.
    pub fn released_count(self) -> Option<u16> {
        match self {
            Self::Set { count, .. } => Some(count),
            Self::OtherSum | Self::AbortAfterRelease => Some(1_000),
            _ => None,
        }
    }

    fn to_outcome(self) -> Outcome {
        match self {
            Self::TooFew => build_abort(None, AbortReason::TooFewMembers, 0),
            Self::Abort(count) => build_abort(None, AbortReason::StorageLost, count.into()),
            Self::AbortAfterRelease => Outcome {
                verdict: Verdict::Aborted {
                    reason: AbortReason::StorageLost,
                    released: Some(RELEASE.members),
                },
                ..Self::Abort(0).to_outcome()
            },
            Self::SecondAbort(count) => build_abort(
                Some(&Self::Abort(count).to_outcome()),
                AbortReason::StorageLost,
                0,
            ),
            _ => panic!("{self:?} is not an outcome"),
        }
    }
}

/// A choice and a ballot number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct Proposal(pub Choice, pub u8);

/// The certificate that comes with a request for a vote.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub enum Evidence {
    /// The lock of the same choice in this ballot.
    Lock(u8),
    /// The confirmation of this release decision.
    Release(Choice),
}

/// A request. Certificates in it are signed with the fixture's keys, so the model sends it only
/// once it has collected real acknowledgements; this lets the model weaken what a proof requires.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub enum Message {
    Vote(Proposal, Option<Evidence>),
    Hold(Proposal),
    /// Asks for the key of a confirmed release, or the public vote on a confirmed outcome.
    Redeem(Proposal),
    Adopt(Choice),
    /// The claim of the candidate in this state.
    Register(StateId),
    /// By replica index, the states in which peers gave their statuses.
    CatchUp([Option<StateId>; 4]),
}

/// A replica state, with what the model needs to know about it.
pub struct ReplicaState {
    replica: Replica,
    pub index: u8,
    pub role: Role,
    pub outcome_lock: Option<Proposal>,
    boot_nonce: Digest,
}

#[derive(Default)]
pub struct Replicas {
    pub states: Vec<ReplicaState>,
    /// One acknowledgement for each signer and incarnation vector.
    pub acks: Vec<Ack>,
    ids_by_fingerprint: HashMap<u64, StateId>,
    starts: HashMap<(u8, u8, u8, Option<StateId>), StateId>,
    transitions: HashMap<(StateId, Message), Option<Transition>>,
    /// By peer state, the recipient's boot nonce and whether the recipient is empty.
    statuses: HashMap<(StateId, Digest, bool), Option<Signed<Status>>>,
    values: HashMap<Choice, Value>,
}

/// A replica's next state, and its acknowledgement if it gave one.
pub type Transition = (StateId, Option<AckId>);

impl Replicas {
    pub fn get_state(&self, id: StateId) -> &ReplicaState {
        &self.states[id as usize]
    }

    pub fn insert_state(&mut self, replica: Replica) -> StateId {
        let entry = self.ids_by_fingerprint.entry(compute_fingerprint(&replica));
        *entry.or_insert_with(|| {
            let reply = inspect_replica(&replica);
            let acceptors = reply.status.map(|status| status.statement.acceptors);
            let lock =
                acceptors.and_then(|mut acceptors| acceptors.remove(&Subject::Outcome)?.lock);
            let outcome_lock = lock.map(|lock| {
                let (choice, _) = (self
                    .values
                    .iter()
                    .find(|(_, value)| **value == lock.proposal.value))
                .expect("the model proposed the value");
                Proposal(*choice, lock.proposal.ballot_number as u8)
            });
            self.states.push(ReplicaState {
                replica,
                index: reply.identity.statement.replica_index,
                role: reply.role,
                outcome_lock,
                boot_nonce: reply.boot_nonce,
            });
            self.states.len() as StateId - 1
        })
    }

    /// Starts a replica on the disk of state `disk`, or on an empty one.
    pub fn start_replica(
        &mut self,
        index: u8,
        boot_count: u8,
        host: u8,
        disk: Option<StateId>,
    ) -> StateId {
        if let Some(&id) = self.starts.get(&(index, boot_count, host, disk)) {
            return id;
        }
        let state = disk.and_then(|id| self.get_state(id).replica.durable_state().cloned());
        let id = self.insert_state(start_on_host(index, boot_count, host, state));
        self.starts.insert((index, boot_count, host, disk), id);
        id
    }

    /// Restarts a replacement with the operator's statement that its old process has ended.
    pub fn declare_predecessor_stopped(&mut self, id: StateId) -> StateId {
        const BOOT_COUNT: u8 = u8::MAX;
        let key = (self.get_state(id).index, BOOT_COUNT, 1, Some(id));
        if let Some(&restarted_id) = self.starts.get(&key) {
            return restarted_id;
        }
        let disk = self.get_state(id).replica.durable_state().cloned();
        let replica = start_on_host(key.0, key.1, key.2, disk).with_evidence(HostEvidence {
            is_predecessor_stopped: true,
            ..HostEvidence::default()
        });
        let restarted_id = self.insert_state(replica);
        self.starts.insert(key, restarted_id);
        restarted_id
    }

    /// Returns `None` if the replica refuses.
    pub fn deliver_message(&mut self, id: StateId, message: Message) -> Option<Transition> {
        if let Some(&transition) = self.transitions.get(&(id, message)) {
            return transition;
        }
        let transition = self.run_message(id, message);
        self.transitions.insert((id, message), transition);
        transition
    }

    fn run_message(&mut self, id: StateId, message: Message) -> Option<Transition> {
        let request = self.build_request(id, message)?;
        let mut replica = self.get_state(id).replica.clone();
        let mut reply = replica.handle_request(&request);
        // The aggregator can feed any list at any time, so accumulators are not part of the state.
        if let Reply::Refused(Refusal::NeedEntries(_)) = reply
            && let Message::Vote(proposal, _) | Message::Redeem(proposal) = message
            && let Some(count) = proposal.0.released_count()
        {
            let (round, count) = (proposal.0.round(), count.into());
            feed_prefix(&mut replica, round, count);
            reply = replica.handle_request(&request);
            let expected = get_prefix_set(round, count);
            replica.handle_request(&Request::ResetEntries { round, expected });
        }
        let ack_id = match reply {
            Reply::Refused(_) => return None,
            Reply::Ack(ack) => Some(self.insert_ack(ack)),
            _ => None,
        };
        Some((self.insert_state(replica), ack_id))
    }

    fn insert_ack(&mut self, ack: Ack) -> AckId {
        let get_key = |ack: &Ack| (ack.vote.replica_index, ack.incarnations);
        let position = self
            .acks
            .iter()
            .position(|known| get_key(known) == get_key(&ack));
        position.unwrap_or_else(|| {
            self.acks.push(ack);
            self.acks.len() - 1
        }) as AckId
    }

    fn build_request(&mut self, id: StateId, message: Message) -> Option<Request> {
        Some(match message {
            Message::Vote(Proposal(choice, ballot), evidence) => {
                let value = self.build_value(choice);
                let mut request = VoteRequest {
                    ballot: build_ballot(ballot.into()),
                    ..VoteRequest::new(choice.round(), value)
                };
                match evidence {
                    Some(Evidence::Lock(ballot)) => {
                        request.lock = Some(build_proof(value, ballot.into()))
                    }
                    Some(Evidence::Release(Choice::NoSet)) => {
                        request.release = Some(confirm_no_release(choice.round()))
                    }
                    Some(Evidence::Release(release)) => {
                        request.release = Some(build_proof(self.build_value(release), 0))
                    }
                    None => {}
                }
                Request::CastVote(Box::new(request))
            }
            Message::Hold(Proposal(choice, ballot)) => {
                build_hold(self.build_value(choice), ballot.into())
            }
            Message::Redeem(Proposal(choice, ballot)) => {
                let confirmation = Box::new(build_proof(self.build_value(choice), ballot.into()));
                match choice.is_outcome() {
                    true => Request::SignOutcome(confirmation),
                    false => Request::ReleaseKey(confirmation),
                }
            }
            Message::Adopt(choice) => Request::AdoptOutcome(FIXTURE.certify(choice.to_outcome())),
            Message::Register(candidate_id) => match &self.get_state(candidate_id).role {
                Role::Candidate(claim) => Request::Register((**claim).clone()),
                _ => return None,
            },
            Message::CatchUp(peer_ids) => {
                let own = &self.states[id as usize];
                let is_empty = own.replica.durable_state().is_none();
                let fetch_status = |peer_id: StateId| {
                    let peer = &self.states[peer_id as usize].replica;
                    let entry = self.statuses.entry((peer_id, own.boot_nonce, is_empty));
                    entry
                        .or_insert_with(|| fetch_peer_status(&own.replica, peer))
                        .clone()
                };
                let statuses = peer_ids.into_iter().flatten().map(fetch_status);
                Request::CatchUp(statuses.collect::<Option<_>>()?)
            }
        })
    }

    fn build_value(&mut self, choice: Choice) -> Value {
        *self.values.entry(choice).or_insert_with(|| match choice {
            Choice::Set { count, .. } => {
                Value::Release(Some(build_release(choice.round(), count.into())))
            }
            Choice::OtherSum => Value::Release(Some(Release {
                masked_sum_digest: Digest::default(),
                ..*RELEASE
            })),
            Choice::NoSet => Value::Release(None),
            _ => Value::Outcome(choice.to_outcome()),
        })
    }
}
