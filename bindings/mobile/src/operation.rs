//! What the request of a transfer asks for. These types are part of the request's id.

use std::time::Duration;

use onesum_protocol::api::MAX_CHAIN_BYTES;
use onesum_protocol::{Digest, ModelDigest, RoundNumber};
use serde::{Deserialize, Serialize};

use crate::http::{MAX_SMALL_REPLY_BYTES, MAX_TASK_REPLY_BYTES};

/// What a request asks for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Operation {
    /// One task if the cursor has a `task_name`, and otherwise all.
    FindTask,
    Enroll,
    InstallCredential,
    FindRound,
    CheckIn {
        training_time: Duration,
        uplink_bytes_per_second: u64,
    },
    Model {
        round: RoundNumber,
        digest: ModelDigest,
    },
    Upload {
        round: RoundNumber,
        is_lookup: bool,
    },
    Download {
        round: RoundNumber,
        file: ResultFile,
        #[serde(flatten)]
        scope: DownloadScope,
    },
}

impl Operation {
    /// Whether the request is the same for every device.
    pub(crate) fn is_cacheable(self) -> bool {
        match self {
            Self::FindTask | Self::CheckIn { .. } | Self::Model { .. } => true,
            Self::Download { file, .. } => file != ResultFile::Proof,
            Self::Enroll | Self::InstallCredential | Self::FindRound | Self::Upload { .. } => false,
        }
    }

    /// Whether the app may encode or decode tensors after the transfer.
    pub(crate) fn needs_schemas(self) -> bool {
        matches!(
            self,
            Self::FindRound | Self::CheckIn { .. } | Self::Download { .. }
        )
    }
}

/// Which files a transfer needs besides the certificates.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct DownloadScope {
    pub(crate) needs_members: bool,
    /// Whether sampled rows stand in for the sum.
    #[serde(default)]
    pub(crate) is_sampled: bool,
}

/// One of a result's files.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum ResultFile {
    Outcome,
    PreviousOutcome,
    Sum,
    Proof,
    Members,
    /// The range of the sum at this offset.
    Sample(usize),
}

impl ResultFile {
    /// The files that are stored whole.
    pub(crate) const ALL: [Self; 5] = [
        Self::Outcome,
        Self::PreviousOutcome,
        Self::Sum,
        Self::Proof,
        Self::Members,
    ];

    pub(crate) fn get_kind(self) -> &'static str {
        match self {
            Self::Outcome => "outcome",
            Self::PreviousOutcome => "previous-outcome",
            Self::Sum => "sum",
            Self::Proof => "proof",
            Self::Members => "members",
            Self::Sample(_) => "sample",
        }
    }
}

/// A request that interrupts a transfer.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum ExtraRequest {
    Epochs,
    /// The task's catalogue entry.
    Specs,
    Schema(Digest),
    Witness,
    /// The outcome of the witnessed round, before a later one replaces it in the witness.
    WitnessedOutcome(RoundNumber),
    /// The open round, before the upload to `round` is resent from `offset`.
    OpenRound {
        round: RoundNumber,
        offset: u64,
    },
    /// The open round, whose reply has the nonce of a confirmation.
    RoundToConfirm,
    Confirmation,
    /// The reservation without which a check-in does not report this selection.
    Reservation(onesum_client::Selection),
    /// The outcome of a round with an attempt.
    #[serde(alias = "refused_outcome")]
    AttemptOutcome(RoundNumber),
    /// The member list of such a round, with its certified digest and its size.
    AttemptMembers(RoundNumber, Digest, usize),
}

impl ExtraRequest {
    /// At least the size of an error's body.
    pub(crate) fn get_size_limit(self) -> usize {
        match self {
            Self::AttemptMembers(.., size) => size.max(MAX_SMALL_REPLY_BYTES),
            Self::Epochs => MAX_CHAIN_BYTES,
            Self::Specs | Self::Schema(_) => MAX_TASK_REPLY_BYTES,
            _ => MAX_SMALL_REPLY_BYTES,
        }
    }
}
