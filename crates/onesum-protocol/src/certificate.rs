//! Decisions of the enclave: a statement with the votes of a quorum of replicas.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Digest, Hashable, QUORUM_SIZE, Signature, SigningKey, Task};

/// Something that replicas vote on.
pub trait Statement: Hashable {
    /// The task that the statement belongs to.
    fn task_digest(&self) -> Digest;

    /// Whether the statement is about `task`. One with a descriptor must name the task of the
    /// descriptor's round: see [`Task::for_round`].
    fn belongs_to(&self, task: &Task) -> bool {
        self.task_digest() == task.digest()
    }
}

/// One replica's signature on a statement.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Vote {
    /// The voter's index in the task's `voting_keys`.
    pub replica_index: u8,
    /// The signature on the statement's digest.
    pub signature: Signature,
}

impl Vote {
    /// Signs `statement` as replica `replica_index`.
    pub fn sign(statement: &impl Statement, replica_index: u8, voting_key: &SigningKey) -> Self {
        Self {
            replica_index,
            signature: voting_key.sign(statement),
        }
    }

    /// Checks that this is a vote for `statement` by a replica of the statement's epoch of `task`.
    pub fn verify(&self, statement: &impl Statement, task: &Task) -> Result<(), CertificateError> {
        let voting_key = (task.find_task(statement.task_digest()))
            .filter(|_| statement.belongs_to(task))
            .ok_or(CertificateError::WrongTask)?
            .parameters()
            .voting_keys
            .get(usize::from(self.replica_index));
        voting_key
            .and_then(|key| key.verify(statement, &self.signature).ok())
            .ok_or(CertificateError::InvalidVote {
                replica_index: self.replica_index,
            })
    }
}

/// A statement with the votes of [`QUORUM_SIZE`] distinct replicas.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Certificate<T> {
    /// What was decided. It is unverified until [`Certificate::verify`] returns it.
    pub statement: T,
    /// The votes, by strictly ascending replica index.
    pub votes: [Vote; QUORUM_SIZE],
}

impl<T: Statement> Certificate<T> {
    /// Builds a certificate from votes for `statement`, if enough distinct replicas cast them.
    pub fn assemble(statement: T, votes: impl IntoIterator<Item = Vote>) -> Option<Self> {
        let mut votes: Vec<Vote> = votes.into_iter().collect();
        votes.sort_by_key(|vote| vote.replica_index);
        votes.dedup_by_key(|vote| vote.replica_index);
        Some(Self {
            statement,
            votes: *votes.first_chunk()?,
        })
    }

    /// Returns the statement if a quorum of the replicas of `task` voted for it.
    pub fn verify(&self, task: &Task) -> Result<&T, CertificateError> {
        if !self.has_distinct_voters() {
            return Err(CertificateError::RepeatedVoter);
        }
        for vote in &self.votes {
            vote.verify(&self.statement, task)?;
        }
        Ok(&self.statement)
    }

    /// Whether a quorum of the replicas of `task` voted for the statement, possibly in an epoch that
    /// the chain of `task` lacks. It shows that such an epoch exists; only [`Self::verify`] shows that
    /// the statement counts.
    pub fn has_votes_of(&self, task: &Task) -> bool {
        let is_valid = |vote: &Vote| {
            (task.parameters().voting_keys)
                .get(usize::from(vote.replica_index))
                .is_some_and(|key| key.verify(&self.statement, &vote.signature).is_ok())
        };
        self.verify(task).is_ok() || (self.has_distinct_voters() && self.votes.iter().all(is_valid))
    }

    fn has_distinct_voters(&self) -> bool {
        (self.votes).is_sorted_by(|left, right| left.replica_index < right.replica_index)
    }
}

/// Why a vote or certificate was rejected.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum CertificateError {
    #[error("it belongs to a different task than the trust file")]
    WrongTask,
    #[error("its votes are not from distinct replicas in ascending order")]
    RepeatedVoter,
    #[error("the vote of replica {replica_index} has an invalid signature")]
    InvalidVote { replica_index: u8 },
}
