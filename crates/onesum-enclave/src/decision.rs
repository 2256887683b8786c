//! What replicas decide, and the certificates with which an aggregator drives a decision.
//!
//! Three votes in one [`Ballot`] make a [`Lock`]. Three replicas that hold the lock make a
//! [`Confirmation`], which is the decision. Nothing secret or public is given out before that.

use borsh::{BorshDeserialize, BorshSerialize};
use onesum_protocol::{
    Certificate, CertificateError, Digest, Hashable, Outcome, QUORUM_SIZE, Release, RoundNumber,
    SigningKey, Statement, Task, Vote,
};

use crate::incarnation::IncarnationVector;

/// A question that each round decides once.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Subject {
    /// Which set's key is released.
    Release,
    /// How the round ends.
    Outcome,
}

/// An answer to a [`Subject`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Value {
    /// The released set, or `None` if the round releases no key.
    Release(Option<Release>),
    /// The round's outcome.
    Outcome(Outcome),
}

impl Value {
    /// The subject that the value answers.
    pub fn subject(&self) -> Subject {
        match self {
            Self::Release(_) => Subject::Release,
            Self::Outcome(_) => Subject::Outcome,
        }
    }

    /// Whether this is a release decision after which the round can end with `outcome`.
    pub fn permits_outcome(&self, outcome: &Outcome) -> bool {
        let Self::Release(release) = *self else {
            return false;
        };
        let same_set = release.filter(|release| release.members == outcome.members);
        outcome.is_consistent_with(release.as_ref())
            && same_set.is_none_or(|release| release.model_digest == outcome.model_digest)
    }
}

impl Hashable for Value {
    const CONTEXT: &'static str = "onesum v1 decision value";
}

/// One attempt at a decision: ballot 0, or a later one with the certificate of its number.
///
/// A replica endorses a number only when shown the previous ballot. So numbers rise by one and
/// cannot be exhausted, yet a replica that missed many ballots joins the latest in one step.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Ballot(pub Option<Certificate<BallotNumber>>);

impl Ballot {
    /// The ballot's number.
    pub fn number(&self) -> u64 {
        (self.0.as_ref()).map_or(0, |certificate| certificate.statement.number)
    }

    /// Checks that a quorum of `task` endorsed the number.
    pub fn verify(&self, task: &Task) -> Result<(), CertificateError> {
        (self.0.iter()).try_for_each(|certificate| certificate.verify(task).map(drop))
    }

    /// Returns the statement whose certificate is the next ballot.
    pub fn to_successor(&self, task: &Task) -> BallotNumber {
        BallotNumber {
            task_digest: task.digest(),
            number: self.number().saturating_add(1),
        }
    }
}

/// The statement that a ballot number may be used, in any round and for any subject.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BallotNumber {
    /// The task.
    pub task_digest: Digest,
    /// The number.
    pub number: u64,
}

impl Hashable for BallotNumber {
    const CONTEXT: &'static str = "onesum v1 ballot number";
}

impl Statement for BallotNumber {
    fn task_digest(&self) -> Digest {
        self.task_digest
    }
}

/// A value in one ballot of one round.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Proposal {
    /// The task.
    pub task_digest: Digest,
    /// The round.
    pub round: RoundNumber,
    /// The ballot's number.
    pub ballot_number: u64,
    /// The proposed value.
    pub value: Value,
}

/// Proof that a quorum voted for a proposal. A ballot has at most one locked value per subject.
pub type Lock = Proof<0>;

/// Proof that a quorum held a [`Lock`] before voting in any later ballot: its value is decided.
pub type Confirmation = Proof<1>;

/// A proposal with a quorum's acknowledgements of one phase, none from a superseded process.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Proof<const PHASE: u8> {
    /// What was acknowledged. It is unverified until [`Proof::verify`] returns it.
    pub proposal: Proposal,
    /// The acknowledgements, by strictly ascending replica index.
    pub acks: [Ack; QUORUM_SIZE],
}

impl<const PHASE: u8> Proof<PHASE> {
    /// Acknowledges this phase of `proposal` as replica `replica_index`.
    pub fn sign_ack(
        proposal: Proposal,
        incarnations: IncarnationVector,
        replica_index: u8,
        voting_key: &SigningKey,
    ) -> Ack {
        let statement = AckStatement(PHASE, proposal, incarnations);
        let vote = Vote::sign(&statement, replica_index, voting_key);
        Ack { incarnations, vote }
    }

    /// Checks that a replica of `task` signed `ack` for this phase of `proposal`.
    pub fn verify_ack(proposal: Proposal, ack: &Ack, task: &Task) -> Result<(), CertificateError> {
        (ack.vote).verify(&AckStatement(PHASE, proposal, ack.incarnations), task)
    }

    /// Builds a proof from the verified `acks` of distinct replicas, if three are consistent.
    pub fn assemble(proposal: Proposal, acks: &[Ack]) -> Option<Self> {
        // Of at most four acknowledgements, every three are consecutive in some rotation.
        (0..acks.len()).find_map(|offset| {
            let mut acks = *[&acks[offset..], &acks[..offset]].concat().first_chunk()?;
            acks.sort_by_key(|ack| ack.vote.replica_index);
            Ack::are_consistent(&acks).then_some(Self { proposal, acks })
        })
    }

    /// Returns the proposal if a consistent quorum of the replicas of `task` acknowledged it.
    pub fn verify(&self, task: &Task) -> Result<&Proposal, ProofError> {
        if !(self.acks)
            .is_sorted_by(|left, right| left.vote.replica_index < right.vote.replica_index)
        {
            return Err(CertificateError::RepeatedVoter.into());
        }
        for ack in &self.acks {
            Self::verify_ack(self.proposal, ack, task)?;
        }
        if !Ack::are_consistent(&self.acks) {
            return Err(ProofError::SupersededSigner);
        }
        Ok(&self.proposal)
    }
}

/// One replica's signature on one phase of a proposal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Ack {
    /// The signer's own incarnation, and the latest that it had registered of each peer.
    pub incarnations: IncarnationVector,
    /// The signature, which also covers `incarnations`.
    pub vote: Vote,
}

impl Ack {
    /// Whether no signer knew of a process that supersedes another signer.
    pub fn are_consistent(acks: &[Self]) -> bool {
        !acks.iter().any(|ack| ack.is_superseded(acks))
    }

    /// Whether the signer of one of `acks` knew a later incarnation of this one's signer.
    pub fn is_superseded(&self, acks: &[Self]) -> bool {
        let index = usize::from(self.vote.replica_index);
        (acks.iter()).any(|ack| ack.incarnations.get(index) > self.incarnations.get(index))
    }
}

/// Why a [`Proof`] was rejected.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum ProofError {
    #[error(transparent)]
    Certificate(#[from] CertificateError),
    #[error("one of its signers had registered a later incarnation of another")]
    SupersededSigner,
}

/// The phase, the proposal and the signer's incarnation vector.
#[derive(BorshSerialize)]
struct AckStatement(u8, Proposal, IncarnationVector);

impl Hashable for AckStatement {
    const CONTEXT: &'static str = "onesum v1 proposal acknowledgement";
}

impl Statement for AckStatement {
    fn task_digest(&self) -> Digest {
        self.1.task_digest
    }
}
