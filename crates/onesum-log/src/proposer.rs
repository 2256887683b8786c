//! An aggregator's side of the decision of one log index, without I/O or a clock.
//!
//! A proposer keeps only what it has verified, so a hostile replica can at most withhold its vote.

use std::collections::{BTreeMap, BTreeSet};

use onesum_protocol::{Hashable, Vote};

use crate::{
    Acceptor, Ballot, Command, Confirmation, Lock, Proposal, Refusal, Reply, Request, Response,
    StateVote, Successor, VerifiedState,
};

/// Decides the command after one state: that of any lock it finds, and otherwise its own.
///
/// The caller sends the calls of [`Self::take_calls`] and passes each response to
/// [`Self::handle_response`], in any order, until [`Self::get_result`] has a value. If no call is
/// answered for a while, it calls [`Self::handle_timeout`], with a random and growing delay.
#[derive(Debug)]
pub struct Proposer {
    state: VerifiedState,
    own_command: Command,
    /// The latest verified ballot and lock.
    known: Acceptor,
    phase: Phase,
    /// It changes with the phase's request, so that late responses are recognized.
    step: u64,
    /// The indexes that have been sent `state`.
    notified_indexes: BTreeSet<u8>,
    /// The members that hold `state`.
    adopted_indexes: BTreeSet<u8>,
    /// The members that have been sent the phase's request.
    asked_indexes: BTreeSet<u8>,
    votes: BTreeMap<u8, Vote>,
    refusals: BTreeMap<u8, Refusal>,
}

#[derive(Debug)]
enum Phase {
    Vote,
    Hold(Lock),
    Endorse,
    Sign(Confirmation, Box<Successor>, Vec<StateVote>),
    /// `state` is the later state, which a quorum has yet to adopt.
    Adopt(Option<Command>),
    Rejected(Refusal),
}

/// A request for one replica.
#[derive(Clone, Debug)]
pub struct Call {
    /// The recipient.
    pub replica_index: u8,
    /// The request.
    pub request: Request,
    step: u64,
}

/// A state after the proposer's first one, which a quorum of its members has adopted.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Decision {
    /// The state.
    pub state: VerifiedState,
    /// The command that led to it, or `None` if a replica supplied the state.
    pub command: Option<Command>,
}

impl Proposer {
    /// Starts a decision on `state`, the latest that the caller knows.
    pub fn new(state: VerifiedState, command: Command) -> Self {
        Self {
            state,
            own_command: command,
            known: Acceptor::default(),
            phase: Phase::Vote,
            step: 0,
            notified_indexes: BTreeSet::new(),
            adopted_indexes: BTreeSet::new(),
            asked_indexes: BTreeSet::new(),
            votes: BTreeMap::new(),
            refusals: BTreeMap::new(),
        }
    }

    /// Returns the decision, or one of the refusals that leave the own command without a quorum.
    /// A refused command can still be decided later, if some members have voted for it.
    pub fn get_result(&self) -> Option<Result<Decision, Refusal>> {
        match &self.phase {
            Phase::Adopt(command) if self.is_adopted() => Some(Ok(Decision {
                state: self.state.clone(),
                command: command.clone(),
            })),
            Phase::Rejected(refusal) => Some(Err(refusal.clone())),
            _ => None,
        }
    }

    /// Returns the calls that are due and have not been returned before.
    pub fn take_calls(&mut self) -> Vec<Call> {
        // The replies to `AdoptState` show the locks, so no vote is requested before a quorum's.
        let request = self.build_request().filter(|_| self.is_adopted());
        (0..self.state.replica_set().replica_count())
            .filter_map(|replica_index| {
                let request = if self.notified_indexes.insert(replica_index) {
                    Request::AdoptState(Box::new(self.state.certified().clone()))
                } else {
                    let request = request.as_ref()?;
                    let is_due = self.adopted_indexes.contains(&replica_index)
                        && self.asked_indexes.insert(replica_index);
                    is_due.then(|| request.clone())?
                };
                let step = self.step;
                Some(Call {
                    replica_index,
                    request,
                    step,
                })
            })
            .collect()
    }

    /// Whether a member has reported a competing vote. Only [`Self::handle_timeout`] opens the next
    /// ballot, so that competitors back off, and the caller should then use a short delay.
    pub fn has_conflict(&self) -> bool {
        matches!(self.phase, Phase::Vote | Phase::Hold(_))
            && (self.refusals.values()).any(|refusal| matches!(refusal, Refusal::Conflict(_)))
    }

    /// Repeats the unanswered calls. If a member reported a conflict, it opens the next ballot.
    pub fn handle_timeout(&mut self) {
        self.notified_indexes.clone_from(&self.adopted_indexes);
        if self.has_conflict() {
            self.enter_phase(Phase::Endorse);
        } else {
            self.asked_indexes = self.votes.keys().copied().collect();
            self.refusals.clear();
        }
    }

    /// Processes the response to `call`. It ignores whatever does not verify.
    pub fn handle_response(&mut self, call: &Call, response: Response) {
        let index = call.replica_index;
        match (&call.request, response.0) {
            (_, Err(Refusal::LaterState(certified))) => {
                // A decision stands once a quorum adopts it, or any state after it.
                if let Ok(later) = self.state.verify_later(&certified) {
                    self.enter_state(later, None);
                }
            }
            (
                Request::AdoptState(sent),
                Ok(Reply::Adopted {
                    ballot_key,
                    acceptor,
                }),
            ) => {
                if sent.state == *self.state.state() && sent.state.has_member(index, ballot_key) {
                    self.adopted_indexes.insert(index);
                    self.merge_acceptor(&acceptor);
                }
            }
            (Request::AdoptState(_), _) => {}
            _ if call.step != self.step => {}
            (_, Ok(Reply::Vote(vote))) if vote.signer_index == index => self.record_vote(vote),
            (_, Ok(Reply::StateVote(vote))) => self.record_state_vote(index, vote),
            (_, Ok(_)) => {}
            (_, Err(Refusal::OtherState)) => {
                self.adopted_indexes.remove(&index);
                self.notified_indexes.remove(&index);
            }
            (_, Err(refusal)) => self.record_refusal(index, refusal),
        }
    }

    fn is_adopted(&self) -> bool {
        self.adopted_indexes.len() >= self.state.replica_set().quorum_size()
    }

    fn build_proposal(&self) -> Proposal {
        let locked_command = self.known.lock.as_ref().map(|lock| &lock.proposal.command);
        Proposal {
            state_digest: self.state.digest(),
            ballot_number: self.known.ballot.number,
            command: locked_command.unwrap_or(&self.own_command).clone(),
        }
    }

    fn build_request(&self) -> Option<Request> {
        let (state_digest, ballot) = (self.state.digest(), self.known.ballot.clone());
        Some(match &self.phase {
            Phase::Vote => Request::CastVote {
                state_digest,
                ballot,
                command: self.build_proposal().command,
                lock: self.known.lock.clone(),
            },
            Phase::Hold(lock) => Request::HoldLock(lock.clone()),
            Phase::Endorse => Request::EndorseBallot {
                state_digest,
                previous: ballot,
            },
            Phase::Sign(confirmation, ..) => Request::SignState(confirmation.clone()),
            Phase::Adopt(_) | Phase::Rejected(_) => return None,
        })
    }

    fn enter_phase(&mut self, phase: Phase) {
        (self.phase, self.step) = (phase, self.step + 1);
        self.asked_indexes.clear();
        self.votes.clear();
        self.refusals.clear();
    }

    fn enter_state(&mut self, state: VerifiedState, command: Option<Command>) {
        self.state = state;
        self.notified_indexes.clear();
        self.adopted_indexes.clear();
        self.enter_phase(Phase::Adopt(command));
    }

    /// Continues with the known lock, unless a later ballot has begun.
    fn resume_voting(&mut self) {
        self.enter_phase(match &self.known.lock {
            Some(lock) if lock.proposal.ballot_number >= self.known.ballot.number => {
                Phase::Hold(lock.clone())
            }
            _ => Phase::Vote,
        });
    }

    /// Takes a later ballot or lock from `acceptor`, and returns whether there was one.
    fn merge_acceptor(&mut self, acceptor: &Acceptor) -> bool {
        if !matches!(self.phase, Phase::Vote | Phase::Hold(_) | Phase::Endorse) {
            return false;
        }
        let mut is_changed = acceptor.ballot.number > self.known.ballot.number
            && acceptor.ballot.verify(&self.state).is_ok()
            && self.known.enter_ballot(&acceptor.ballot);
        is_changed |= acceptor.get_lock_number() > self.known.get_lock_number()
            && (acceptor.lock.as_ref()).is_some_and(|lock| {
                lock.verify(&self.state).is_ok() && self.known.record_lock(lock)
            });
        if is_changed {
            self.resume_voting();
        }
        is_changed
    }

    /// Adds `vote` if it signs `statement`, and returns the votes once they are a quorum.
    fn collect_vote(&mut self, vote: Vote, statement: &impl Hashable) -> Option<Vec<Vote>> {
        vote.verify(statement, &self.state.state().ballot_keys)
            .ok()?;
        self.votes.insert(vote.signer_index, vote);
        let is_quorum = self.votes.len() == self.state.replica_set().quorum_size();
        is_quorum.then(|| self.votes.values().copied().collect())
    }

    fn record_vote(&mut self, vote: Vote) {
        match &self.phase {
            Phase::Vote => {
                let proposal = self.build_proposal();
                if let Some(acks) = self.collect_vote(vote, &Lock::to_ack(&proposal)) {
                    self.known.record_lock(&Lock { proposal, acks });
                    self.resume_voting();
                }
            }
            Phase::Hold(lock) => {
                let proposal = lock.proposal.clone();
                if let Some(acks) = self.collect_vote(vote, &Confirmation::to_ack(&proposal)) {
                    self.enter_phase(match self.state.apply_command(&proposal.command) {
                        Ok(next) => {
                            Phase::Sign(Confirmation { proposal, acks }, next.into(), Vec::new())
                        }
                        Err(error) => Phase::Rejected(error.into()),
                    });
                }
            }
            Phase::Endorse => {
                let statement = self.known.ballot.to_successor(self.state.digest());
                if let Some(endorsements) = self.collect_vote(vote, &statement) {
                    let number = statement.number;
                    self.known.enter_ballot(&Ballot {
                        number,
                        endorsements,
                    });
                    self.resume_voting();
                }
            }
            Phase::Sign(..) | Phase::Adopt(_) | Phase::Rejected(_) => {}
        }
    }

    fn record_state_vote(&mut self, index: u8, vote: StateVote) {
        let Phase::Sign(confirmation, successor, votes) = &mut self.phase else {
            return;
        };
        if self.votes.contains_key(&index)
            || vote.state_vote.signer_index != index
            || !successor.is_valid_vote(&vote)
        {
            return;
        }
        self.votes.insert(index, vote.state_vote);
        votes.push(vote);
        if let Some(certified) = successor.assemble(votes) {
            let command = confirmation.proposal.command.clone();
            match self.state.verify_later(&certified) {
                Ok(later) => self.enter_state(later, Some(command)),
                Err(error) => self.enter_phase(Phase::Rejected(error.into())),
            }
        }
    }

    fn record_refusal(&mut self, index: u8, refusal: Refusal) {
        if matches!(&refusal, Refusal::Conflict(acceptor) if self.merge_acceptor(acceptor)) {
            return;
        }
        self.refusals.insert(index, refusal);
        // Up to this many refusals leave a quorum, and may all be false.
        let spare_count = self.state.replica_set().spare_count();
        let is_conflict = |refusal: &&Refusal| matches!(refusal, Refusal::Conflict(_));
        let mut rejections = self
            .refusals
            .values()
            .filter(|refusal| !is_conflict(refusal));
        if let Some(rejection) = rejections.nth(spare_count) {
            self.enter_phase(Phase::Rejected(rejection.clone()));
        }
    }
}
