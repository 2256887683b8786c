//! Failures of an aggregator. Most are retried; a few stop the process.

use std::sync::Arc;

use onesum_crypto::SumError;
use onesum_protocol::{
    AnnouncementError, DecodeError, MigrationRequired, RoundNumber, VerificationError,
};
use onesum_quorum::QuorumError;
use onesum_state::{LedgerMismatch, StateError, StepError};
use onesum_storage::{BlobError, LedgerError};
use onesum_transport::TransportError;

pub(crate) type Result<T, E = AggregatorError> = std::result::Result<T, E>;

/// A failure of an aggregator.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum AggregatorError {
    #[error(transparent)]
    State(#[from] StateError),
    #[error("{0}")]
    Config(String),
    #[error(
        "the trust file is from an earlier release and lacks has_models; stop the deployment and run `onesum migrate`"
    )]
    HasModelsMissing,
    #[error(
        "the ledger is behind the replicas' watermark of round {0}, and has no outcome for it yet"
    )]
    RoundRecovering(RoundNumber),
    #[error("fewer than three enclave replicas stored the final watermark of round {0}")]
    WatermarkTimeout(RoundNumber),
    #[error("the blob stores that answered hold no outcome certificate for round {0}")]
    OutcomeMissing(RoundNumber),
    #[error(
        "the outcome certificate of round {0} was lost with the stores; only a backup can hold it"
    )]
    OutcomeLost(RoundNumber),
    #[error(
        "the sum or member list of round {0} was lost with the stores; only a backup can hold it"
    )]
    ResultLost(RoundNumber),
    /// No store has a result, and the ledger may be too old to show that it has expired.
    #[error(
        "no store has the result of round {0}, and this node has not finished checking the ledger"
    )]
    ResultMissing(RoundNumber),
    #[error(
        "no store has the commitments of round {0}: they were lost, or the round began under an earlier release"
    )]
    CommitmentsLost(RoundNumber),
    #[error(
        "the running sum of round {0} does not have the checksum of its validated bodies; check this host's memory"
    )]
    ChecksumMismatch(RoundNumber),
    #[error("the sum and member list of round {0} have expired")]
    ResultExpired(RoundNumber),
    #[error("a store of the archive did not answer, and the others hold nothing under {0}")]
    ListingIncomplete(String),
    #[error("store {name} takes a test write, but failed another ({reason}); check its free space")]
    StoreWrite { name: String, reason: String },
    #[error(
        "round {round} is in the gap of a recovery and counts as aborted; rounds continue at {first_round}"
    )]
    RoundInGap {
        round: RoundNumber,
        first_round: RoundNumber,
    },
    #[error("a checkpoint or certified batch of round {round} is unreadable ({reason})")]
    CheckpointUnreadable { round: RoundNumber, reason: String },
    #[error(
        "{cause}; restore a store that holds it or, if it is lost for good, run `onesum abort {arguments}`"
    )]
    AwaitingAbort { cause: Box<Self>, arguments: String },
    #[error("too many files of old rounds are being downloaded")]
    TooManyOldDownloads,
    #[error("cannot hold the uploads in memory or in the spill file: {0}")]
    Staging(std::io::Error),
    #[error("a background task stopped: {0}")]
    Task(#[from] tokio::task::JoinError),
    #[error(transparent)]
    Announcement(#[from] AnnouncementError),
    #[error(transparent)]
    Sum(#[from] SumError),
    #[error(transparent)]
    MigrationRequired(#[from] MigrationRequired),
    /// One failure that several waiting requests received.
    #[error(transparent)]
    Shared(#[from] Arc<AggregatorError>),
}

impl AggregatorError {
    /// Whether this fatal error says nothing against the ledger or the disk that all tasks share.
    pub(crate) fn is_confined_to_task(&self) -> bool {
        matches!(
            self,
            Self::State(
                StateError::CorruptRecord { .. }
                    | StateError::Epoch(_)
                    | StateError::WrongTask { .. }
            )
        )
    }
}

onesum_state::convert_through_state_error!(AggregatorError:
    BlobError,
    DecodeError,
    LedgerError,
    LedgerMismatch,
    QuorumError,
    TransportError,
    VerificationError
);

impl StepError for AggregatorError {
    fn is_fatal(&self) -> bool {
        match self {
            Self::State(error) => error.is_fatal(),
            _ => matches!(self, Self::Task(_)),
        }
    }
}
