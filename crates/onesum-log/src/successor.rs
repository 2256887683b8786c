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
    pub(crate) statements: Vec<NewStatement>,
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
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StateVote {
    /// The vote on the state.
    pub state_vote: Vote,
    /// The signature on the new link, or on each new outcome in the command's order.
    pub statement_signatures: Vec<Signature>,
}

impl StateVote {
    fn to_statement_vote(&self, index: usize) -> Option<Vote> {
        Some(Vote {
            signer_index: self.state_vote.signer_index,
            signature: *self.statement_signatures.get(index)?,
        })
    }
}

impl Successor {
    /// The next state.
    pub fn state(&self) -> &LogState {
        &self.state
    }

    /// Signs the state and each new outcome or link as `replica_index`.
    pub fn sign(&self, replica_index: u8, voting_key: &SigningKey) -> StateVote {
        StateVote {
            state_vote: Vote::sign(&self.state, replica_index, voting_key),
            statement_signatures: Vec::from_iter(self.statements.iter().map(|statement| {
                match statement {
                    NewStatement::Outcome(outcome) => voting_key.sign(&self.link_outcome(outcome)),
                    NewStatement::Link { link, .. } => voting_key.sign(link),
                }
            })),
        }
    }

    /// Whether `vote` has every signature that [`Self::sign`] makes, by a key that counts.
    pub fn is_valid_vote(&self, vote: &StateVote) -> bool {
        let keys = &self.signers.keys;
        let is_signed = |(index, statement): (usize, &NewStatement)| {
            vote.to_statement_vote(index)
                .is_some_and(|vote| match statement {
                    NewStatement::Outcome(outcome) => {
                        vote.verify(&self.link_outcome(outcome), keys).is_ok()
                    }
                    NewStatement::Link { link, .. } => vote.verify(link, keys).is_ok(),
                })
        };
        vote.statement_signatures.len() == self.statements.len()
            && vote.state_vote.verify(&self.state, keys).is_ok()
            && self.statements.iter().enumerate().all(is_signed)
    }

    /// Builds the certified state from valid `votes`, if enough distinct replicas cast them.
    pub fn assemble(&self, votes: &[StateVote]) -> Option<CertifiedState> {
        let mut votes = votes.to_vec();
        votes.sort_by_key(|vote| vote.state_vote.signer_index);
        votes.dedup_by_key(|vote| vote.state_vote.signer_index);
        let votes = votes.get(..self.signers.count)?;
        let (mut outcomes, mut links) = (self.outcomes.clone(), self.links.clone());
        for (index, statement) in self.statements.iter().cloned().enumerate() {
            let statement_votes = (votes.iter()).filter_map(|vote| vote.to_statement_vote(index));
            match statement {
                NewStatement::Outcome(statement) => {
                    let certificate = Certificate {
                        statement,
                        link_digest: self.state.link_digest,
                        votes: statement_votes.collect(),
                    };
                    outcomes.insert(statement.descriptor.task_id(), certificate);
                }
                NewStatement::Link { link, owner_votes } => links.push(SignedLink {
                    link,
                    owner_votes,
                    replica_votes: statement_votes.collect(),
                }),
            }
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
