//! What a proposer sends to a replica, and what it gets back. Each request can be repeated.

use borsh::{BorshDeserialize, BorshSerialize};
use onesum_protocol::{
    Digest, Document, PublicKey, RoundNumber, Signed, TaskId, TaskRequest, Vote, VoteError,
};

use crate::{
    Acceptor, Ballot, CertifiedState, Command, CommandError, Confirmation, Lock, Offer,
    RecoveryError, RecoveryRequest, StateError, StateVote,
};

/// A request to one replica.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[expect(
    clippy::large_enum_variant,
    reason = "a replica holds one request at a time"
)]
pub enum Request {
    /// Returns [`Reply::State`].
    GetState,
    /// Replaces the held state with a later one, and returns [`Reply::Adopted`].
    AdoptState(Box<CertifiedState>),
    /// Returns a [`Reply::Vote`] on the number after that of `previous`.
    EndorseBallot {
        /// The held state's digest.
        state_digest: Digest,
        /// A ballot on that state.
        previous: Ballot,
    },
    /// Returns a [`Reply::Vote`] towards a [`Lock`].
    CastVote {
        /// The held state's digest.
        state_digest: Digest,
        /// The ballot of the vote.
        ballot: Ballot,
        /// The proposed command.
        command: Command,
        /// The latest lock that the proposer knows.
        lock: Option<Lock>,
    },
    /// Returns a [`Reply::Vote`] towards a [`Confirmation`].
    HoldLock(Lock),
    /// Returns the [`Reply::StateVote`] on the result of a decided command. It changes nothing.
    SignState(Confirmation),
    /// Returns a [`Reply::Vote`] on the seed share of a round that has a release decision.
    GetSeedShare {
        /// The task.
        task_id: TaskId,
        /// The task's `next_round`.
        round: RoundNumber,
    },
    /// Returns a [`Reply::Offer`].
    OfferKey {
        /// The held state's digest, or that of the genesis or recovery that the host permits.
        target_digest: Digest,
    },
    /// Returns the [`Reply::StateVote`] on a genesis or recovery.
    SignLink(Box<RecoveryRequest>),
    /// Returns a [`Reply::Vote`] on the seed share of the task that a valid request would create.
    GetCreationShare(Box<Signed<TaskRequest>>),
}

impl Document for Request {
    const NAME: &'static str = "log request";
    const MAGIC: [u8; 4] = *b"1LRQ";
    const VERSION: u8 = 3;
}

/// The answer to a [`Request`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Response(pub Result<Reply, Refusal>);

impl Document for Response {
    const NAME: &'static str = "log response";
    const MAGIC: [u8; 4] = *b"1LRP";
    const VERSION: u8 = 3;
}

/// The result of a request that succeeded.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Reply {
    /// The held state.
    State(Option<Box<CertifiedState>>),
    /// The replica holds the request's state.
    Adopted {
        /// Its ballot key, which shows whether it is a member.
        ballot_key: PublicKey,
        /// Its progress in the decision on that state.
        acceptor: Box<Acceptor>,
    },
    /// A signature by the ballot key.
    Vote(Vote),
    /// Signatures by the voting key.
    StateVote(StateVote),
    /// The replica's ballot key, for a join, roster change, genesis or recovery.
    Offer(Box<Offer>),
}

/// Why a replica refused a request. A refusal changes nothing.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum Refusal {
    #[error("the replica does not hold the state that the request names")]
    OtherState,
    #[error("the replica holds a later state, with log_index {}", .0.state.log_index)]
    LaterState(Box<CertifiedState>),
    #[error("the certified state is invalid: {0}")]
    InvalidState(#[from] StateError),
    #[error("the replica's ballot key is not that of a member")]
    NotMember,
    #[error("the replica's ballot key was replaced; it gets a new one at its next start")]
    KeyReplaced,
    #[error("a ballot, lock or confirmation is invalid: {0}")]
    InvalidCertificate(#[from] VoteError),
    #[error("the replica has a conflicting vote or lock, and is in ballot {}", .0.ballot.number)]
    Conflict(Box<Acceptor>),
    #[error("the command is invalid: {0}")]
    InvalidCommand(#[from] CommandError),
    #[error("the release or outcome is invalid: {0}")]
    InvalidPayload(String),
    #[error("the replica's index is not below the round's seed_count of {seed_count}")]
    IndexWithoutSeeds { seed_count: u8 },
    #[error("the host has no permit for the proposal {proposal_digest}")]
    NotPermitted { proposal_digest: Digest },
    #[error("the genesis or recovery is invalid: {0}")]
    InvalidRecovery(#[from] RecoveryError),
    #[error("the genesis does not continue the replica's state of an earlier release: {0}")]
    EarlierState(String),
    #[error("the replica has signed another link with recovery_count {recovery_count}")]
    RecoveryCountUsed { recovery_count: u32 },
}
