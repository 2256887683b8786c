//! A next state that has yet to be certified, and the votes that certify it.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use onesum_protocol::{
    Certificate, Link, Linked, Outcome, RequiredSigners, Signature, SignedLink, SigningKey, TaskId,
    Vote,
};

use crate::{CertifiedState, LogState};

/// The result of a command, genesis or recovery.
#[derive(Clone, Debug)]
pub struct Successor {
    pub(crate) state: LogState,
    pub(crate) statement: Option<NewStatement>,
    pub(crate) signers: RequiredSigners,
    /// The certificates of the previous state.
    pub(crate) outcomes: BTreeMap<TaskId, Certificate<Outcome>>,
    pub(crate) links: Vec<SignedLink>,
}

/// What a successor certifies for devices.
#[derive(Clone, Debug)]
pub(crate) enum NewStatement {
    Outcome(Outcome),
    Link { link: Link, owner_votes: Vec<Vote> },
}

/// One replica's signatures on a [`Successor`], by its voting key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StateVote {
    /// The vote on the state.
    pub state_vote: Vote,
    /// The signature on the new outcome or link.
    pub statement_signature: Option<Signature>,
}

impl StateVote {
    fn to_statement_vote(self) -> Option<Vote> {
        Some(Vote {
            signer_index: self.state_vote.signer_index,
            signature: self.statement_signature?,
        })
    }
}

impl Successor {
    /// The next state.
    pub fn state(&self) -> &LogState {
        &self.state
    }

    /// Signs the state and any new outcome or link as `replica_index`.
    pub fn sign(&self, replica_index: u8, voting_key: &SigningKey) -> StateVote {
        StateVote {
            state_vote: Vote::sign(&self.state, replica_index, voting_key),
            statement_signature: self.statement.as_ref().map(|statement| match statement {
                NewStatement::Outcome(outcome) => voting_key.sign(&self.link_outcome(outcome)),
                NewStatement::Link { link, .. } => voting_key.sign(link),
            }),
        }
    }

    /// Whether `vote` has every signature that [`Self::sign`] makes, by a key that counts.
    pub fn is_valid_vote(&self, vote: &StateVote) -> bool {
        let keys = &self.signers.keys;
        vote.state_vote.verify(&self.state, keys).is_ok()
            && match (&self.statement, vote.to_statement_vote()) {
                (None, None) => true,
                (Some(NewStatement::Outcome(outcome)), Some(vote)) => {
                    vote.verify(&self.link_outcome(outcome), keys).is_ok()
                }
                (Some(NewStatement::Link { link, .. }), Some(vote)) => {
                    vote.verify(link, keys).is_ok()
                }
                _ => false,
            }
    }

    /// Builds the certified state from valid `votes`, if enough distinct replicas cast them.
    pub fn assemble(&self, votes: &[StateVote]) -> Option<CertifiedState> {
        let mut votes = votes.to_vec();
        votes.sort_by_key(|vote| vote.state_vote.signer_index);
        votes.dedup_by_key(|vote| vote.state_vote.signer_index);
        let votes = votes.get(..self.signers.count)?;
        let statement_votes = (votes.iter()).filter_map(|vote| vote.to_statement_vote());
        let (mut outcomes, mut links) = (self.outcomes.clone(), self.links.clone());
        match self.statement.clone() {
            None => {}
            Some(NewStatement::Outcome(statement)) => {
                let certificate = Certificate {
                    statement,
                    link_digest: self.state.link_digest,
                    votes: statement_votes.collect(),
                };
                outcomes.insert(statement.descriptor.task_id(), certificate);
            }
            Some(NewStatement::Link { link, owner_votes }) => links.push(SignedLink {
                link,
                owner_votes,
                replica_votes: statement_votes.collect(),
            }),
        }
        Some(CertifiedState {
            state: self.state.clone(),
            votes: votes.iter().map(|vote| vote.state_vote).collect(),
            outcomes,
            links,
        })
    }

    fn link_outcome(&self, outcome: &Outcome) -> Linked {
        Linked::new(self.state.link_digest, outcome)
    }
}
