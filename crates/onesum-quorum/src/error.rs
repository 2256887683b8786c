//! Why one replica, or the quorum as a whole, gave no result.

use std::time::Duration;

use onesum_enclave::message::Refusal;
use onesum_log::{CommandError, RecoveryError};
use onesum_protocol::{RoundNumber, Trust};
use onesum_transport::TransportError;

use crate::{LinkError, SourceError};

/// Why an attempt failed. Votes may have been cast nonetheless.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum QuorumError {
    #[error("too few enclave replicas agreed{}", format_failures(failures))]
    NoQuorum {
        /// By replica index. Replicas that were not waited for are absent.
        failures: Vec<(u8, ReplicaError)>,
    },
    #[error("the round already has an outcome; the enclave's next round is {next_round}")]
    RoundFinished { next_round: RoundNumber },
    #[error("the enclave's release decision for the round differs from the requested one")]
    OtherRelease,
    #[error("the batch had no certificate within {0:?}; the enclave replicas are too slow")]
    BatchTimeout(Duration),
    #[error("the enclave's log cannot take the command: {0}")]
    InvalidCommand(#[from] CommandError),
    #[error("the genesis or recovery is invalid: {0}")]
    InvalidRecovery(#[from] RecoveryError),
    #[error("the enclave's log decided other commands first; the attempt can be repeated")]
    Contended,
    #[error(transparent)]
    Source(#[from] SourceError),
    #[error("the enclave URL {0} is not an https:// URL")]
    InvalidUrl(url::Url),
    #[error(transparent)]
    Transport(#[from] TransportError),
}

impl QuorumError {
    /// Whether the stored batches or the members' seeds were missing, instead of replicas.
    pub fn is_missing_input(&self) -> bool {
        use ReplicaError::{MembersUnavailable, SeedsUnavailable};
        match self {
            Self::NoQuorum { failures } => (failures.iter())
                .any(|(_, error)| matches!(error, MembersUnavailable | SeedsUnavailable)),
            _ => matches!(self, Self::Source(_)),
        }
    }

    /// Summarizes the errors of the replicas that prevented a quorum, each after its replica index.
    pub(crate) fn from_failures(failures: impl IntoIterator<Item = (u8, ReplicaError)>) -> Self {
        let mut failures = Vec::from_iter(failures);
        let find_cause = |(_, error): &(u8, ReplicaError)| match error {
            &ReplicaError::Refused(Refusal::RoundFinished { next_round }) => {
                Some(Self::RoundFinished { next_round })
            }
            ReplicaError::Source(error) => Some(error.clone().into()),
            _ => None,
        };
        failures.sort_by_key(|(replica_index, _)| *replica_index);
        (failures.iter().find_map(find_cause)).unwrap_or(Self::NoQuorum { failures })
    }
}

/// Why one replica gave no usable reply.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum ReplicaError {
    #[error(transparent)]
    Link(#[from] LinkError),
    #[error(transparent)]
    Refused(#[from] Refusal),
    #[error(transparent)]
    LogRefused(#[from] onesum_log::Refusal),
    #[error(
        "the replica has no state, and no other has shown one; a new task gets its first once all replicas are up"
    )]
    AwaitsGenesis,
    #[error("the replica started without its state, and joins once a quorum of the others answers")]
    NotMember,
    #[error(
        "another process has joined as this replica; stop this one, or restart it to take over"
    )]
    Replaced,
    #[error("the replica is in a later epoch than the ledger, with recovery_count {}", .0.task.recovery_count())]
    LaterEpoch(Box<Trust>),
    #[error(
        "the replica's log has another history than the ledger records; use the ledger with which it ran, or run `onesum recover`"
    )]
    OtherHistory,
    #[error("the reply is invalid: {0}")]
    InvalidReply(String),
    #[error("the stored batches do not contain the requested members")]
    MembersUnavailable,
    #[error("another aggregator is sending the replica a different member list")]
    CompetingFeeder,
    #[error("the replica lacks a member's seeds, and no two other replicas forwarded them")]
    SeedsUnavailable,
    #[error(transparent)]
    Source(#[from] SourceError),
}

impl ReplicaError {
    pub(crate) fn from_invalid(reason: impl ToString) -> Self {
        Self::InvalidReply(reason.to_string())
    }

    pub(crate) fn from_unexpected_reply() -> Self {
        Self::from_invalid("it does not answer the request")
    }

    pub(crate) fn from_timeout(timeout: Duration) -> Self {
        LinkError(format!("no reply within {timeout:?}")).into()
    }
}

fn format_failures(failures: &[(u8, ReplicaError)]) -> String {
    let format_failure =
        |(index, error): &(u8, ReplicaError)| format!("; replica {index}: {error}");
    failures.iter().map(format_failure).collect()
}
