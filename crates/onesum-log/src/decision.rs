//! The certificates with which a proposer drives the decision of one log index.
//!
//! All are signed by the ballot keys of one state, and name that state.

use borsh::{BorshDeserialize, BorshSerialize};
use onesum_protocol::{Digest, Hashable, Vote, VoteError};

use crate::{Command, VerifiedState};

/// One attempt at a decision: ballot 0, or a later one with a quorum's endorsements.
///
/// A member endorses a number only when shown the previous ballot, so numbers cannot be exhausted.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Ballot {
    /// The ballot's number.
    pub number: u64,
    /// Signatures on the [`BallotNumber`]. Ballot 0 has none.
    pub endorsements: Vec<Vote>,
}

impl Ballot {
    /// Checks that the members of `state` endorsed the number.
    pub fn verify(&self, state: &VerifiedState) -> Result<(), VoteError> {
        if self.number == 0 {
            let error = VoteError::WrongCount { expected_count: 0 };
            return self.endorsements.is_empty().then_some(()).ok_or(error);
        }
        let statement = BallotNumber {
            state_digest: state.digest(),
            number: self.number,
        };
        state.verify_member_votes(&self.endorsements, &statement)
    }

    /// Returns the statement whose endorsements make the next ballot.
    pub fn to_successor(&self, state_digest: Digest) -> BallotNumber {
        BallotNumber {
            state_digest,
            number: self.number.saturating_add(1),
        }
    }
}

/// The statement that a ballot number may be used on one state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize)]
pub struct BallotNumber {
    /// The state's digest.
    pub state_digest: Digest,
    /// The number.
    pub number: u64,
}

impl Hashable for BallotNumber {
    const CONTEXT: &'static str = "onesum v1 log ballot number";
}

/// A command in one ballot on one state.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Proposal {
    /// The digest of the state to which the command applies.
    pub state_digest: Digest,
    /// The ballot's number.
    pub ballot_number: u64,
    /// The command.
    pub command: Command,
}

/// Proof that a quorum voted for a proposal. A ballot has at most one locked command.
pub type Lock = Proof<0>;

/// Proof that a quorum held a [`Lock`] before voting in any later ballot: its command is decided.
pub type Confirmation = Proof<1>;

/// A proposal with a quorum's acknowledgements of one phase.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Proof<const PHASE: u8> {
    /// It is unverified until [`Proof::verify`] accepts it.
    pub proposal: Proposal,
    /// Signatures on [`Proof::to_ack`], by strictly ascending replica index.
    pub acks: Vec<Vote>,
}

impl<const PHASE: u8> Proof<PHASE> {
    /// Returns what a member signs to acknowledge this phase of `proposal`.
    pub fn to_ack(proposal: &Proposal) -> Ack {
        Ack {
            phase: PHASE,
            state_digest: proposal.state_digest,
            ballot_number: proposal.ballot_number,
            command_digest: proposal.command.digest(),
        }
    }

    /// Checks that the proposal is on `state`, and that a quorum of its members acknowledged it.
    pub fn verify(&self, state: &VerifiedState) -> Result<(), VoteError> {
        let ack = Self::to_ack(&self.proposal);
        if ack.state_digest != state.digest() {
            return Err(VoteError::OtherState);
        }
        state.verify_member_votes(&self.acks, &ack)
    }
}

/// The statement of an acknowledgement.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize)]
pub struct Ack {
    phase: u8,
    state_digest: Digest,
    ballot_number: u64,
    command_digest: Digest,
}

impl Hashable for Ack {
    const CONTEXT: &'static str = "onesum v1 log acknowledgement";
}
