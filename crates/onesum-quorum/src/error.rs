//! Why one replica, or the quorum as a whole, gave no result.

use std::time::Duration;

use onesum_enclave::message::Refusal;
use onesum_protocol::{EpochChain, RoundNumber};
use onesum_transport::TransportError;

use crate::LinkError;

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
    #[error("the validation query had no reply within {0:?}; the enclave replicas are too slow")]
    QueryTimeout(Duration),
    #[error("the enclave URL {0} is not an https:// URL")]
    InvalidUrl(url::Url),
    #[error(transparent)]
    Transport(#[from] TransportError),
}

/// The errors of the replicas that prevented a quorum, each with its replica index.
pub(crate) struct Failures(pub Vec<(u8, ReplicaError)>);

impl From<Failures> for QuorumError {
    fn from(Failures(mut failures): Failures) -> Self {
        for (_, error) in &failures {
            if let &ReplicaError::Refused(Refusal::RoundFinished { next_round }) = error {
                return Self::RoundFinished { next_round };
            }
        }
        failures.sort_by_key(|(replica_index, _)| *replica_index);
        Self::NoQuorum { failures }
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
    #[error("the replica has no state, and fewer than two other replicas with state answered")]
    Empty,
    #[error("the replica has no state; in a new task it generates one once all replicas are up")]
    AwaitsGeneration,
    #[error(
        "the replica started without its state, and votes once two voting peers have registered it, or on a new host all three"
    )]
    NotAdmitted,
    #[error(
        "another host has replaced the replica's state, so it votes only once three current peers have registered it"
    )]
    Replaced,
    #[error("the replica is in a later epoch than the ledger, after {} recoveries", .0.0.len())]
    LaterEpoch(EpochChain),
    #[error("the reply is invalid: {0}")]
    InvalidReply(String),
    #[error("the member list does not contain the requested set")]
    MembersUnavailable,
    #[error("another aggregator is sending the replica a different member list")]
    CompetingFeeder,
}

impl ReplicaError {
    pub(crate) fn from_invalid(reason: impl ToString) -> Self {
        Self::InvalidReply(reason.to_string())
    }

    pub(crate) fn from_unexpected_reply() -> Self {
        Self::from_invalid("it does not answer the request")
    }
}

fn format_failures(failures: &[(u8, ReplicaError)]) -> String {
    let format_failure =
        |(index, error): &(u8, ReplicaError)| format!("; replica {index}: {error}");
    failures.iter().map(format_failure).collect()
}
