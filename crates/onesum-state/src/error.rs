//! Failures to read the shared state, or to compare it with the replicas.

use onesum_protocol::catalogue::TaskVersion;
use onesum_protocol::{DecodeError, Digest, EpochError, PublicKey, RoundNumber, VerificationError};
use onesum_quorum::QuorumError;
use onesum_storage::{BlobError, LedgerError, LedgerId};
use onesum_transport::TransportError;

/// A result whose error defaults to [`StateError`].
pub type Result<T, E = StateError> = std::result::Result<T, E>;

/// A failure of the ledger, the stores or the replicas, or a disagreement between them.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum StateError {
    #[error("{0}")]
    Config(String),
    #[error(
        "the ledger belongs to task {ledger}, but the trust file describes task {trust}; give each task its own ledger"
    )]
    WrongTask { ledger: Digest, trust: Digest },
    #[error(
        "the ledger lost records that this process had read; restart the process so that it recovers"
    )]
    LedgerRewound,
    #[error("the ledger has entered another epoch, since a recovery has begun")]
    EpochChanged,
    /// It holds the versions that the ledger has of the task.
    #[error("the task has a spec that its runtime was not built for")]
    Reshaped(Vec<TaskVersion>),
    #[error("the enclave replicas have yet to sign the genesis or recovery of the ledger's epoch")]
    LinkPending,
    #[error("the chain is invalid: {0}")]
    Epoch(#[from] EpochError),
    #[error(
        "an earlier release wrote the ledger; stop every node and run `onesum migrate` on the directory that `onesum init` created, or run that release again"
    )]
    UnmigratedLedger,
    #[error(
        "a build between releases 0.4.0 and 0.5.0 wrote the ledger, and its format has no migration; run that build again, or create a new deployment"
    )]
    UnreleasedLedger,
    #[error("{}", LedgerMismatch::Unformatted)]
    EmptyLedger,
    #[error(transparent)]
    LedgerMismatch(#[from] LedgerMismatch),
    #[error("other writers kept changing the ledger; try again")]
    LedgerContended,
    #[error("other writers kept replacing the ledger mark of enclave replica {0}")]
    MarkContended(u8),
    #[error("enclave replicas kept joining while the ledger mark was being stored")]
    MarkUnconfirmed,
    #[error(
        "the enclave replicas serve another ledger, on which aggregators are running; to test a restore, use other `enclave_urls`; to move the task to this ledger, stop those aggregators and repeat this command"
    )]
    OtherLedgerInUse,
    #[error("the ledger record {key} is unusable: {reason}")]
    CorruptRecord { key: String, reason: String },
    #[error("this node has not read round {0} from the ledger")]
    RoundNotLoaded(RoundNumber),
    #[error(transparent)]
    Blob(#[from] BlobError),
    #[error(transparent)]
    Decode(#[from] DecodeError),
    #[error(transparent)]
    Ledger(#[from] LedgerError),
    #[error(transparent)]
    Quorum(#[from] QuorumError),
    #[error(transparent)]
    Transport(#[from] TransportError),
    #[error(transparent)]
    Verification(#[from] VerificationError),
}

/// A reason not to use a ledger that only an operator can resolve.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum LedgerMismatch {
    #[error(
        "the ledger's file is missing; mount its disk or, if it is lost, run `onesum restore` after copying any snapshot there"
    )]
    MissingFile,
    #[error(
        "the ledger is empty; correct the `ledger` setting or mount its disk; run `onesum restore` if its data is lost, or `onesum format` if the deployment is new"
    )]
    Unformatted,
    /// It holds the id of the task's ledger.
    #[error(
        "the task uses another ledger, so this one is new, a copy, or superseded; correct the `ledger` setting or mount its disk, or, to use this ledger, run `onesum restore` and then `onesum activate --replace {0}`"
    )]
    OtherLedger(LedgerId),
    /// It holds the id of the task's ledger, which a file copy of etcd shares.
    #[error(
        "the cluster map lacks one of the ledger's `endpoints`, so it may be a copy's; correct them, or add a new member of the same etcd with `onesum configure`; if etcd has moved or was restored, run `onesum activate --replace {0}`"
    )]
    OtherEndpoints(LedgerId),
    #[error(
        "the enclave replicas are in a later epoch, so this ledger is new, or from before a recovery; correct the `ledger` setting or mount its disk, or run `onesum restore` and then `onesum activate`"
    )]
    LostEpoch,
    #[error(
        "the ledger was restored, and has lost {0} revoke command(s); run `onesum restore` with the latest backup"
    )]
    LostRevocations(u64),
    #[error(
        "the ledger was restored, and has lost version {0} of the cluster map, which it cannot take from a store; start the stores, or run `onesum restore` with the latest backup"
    )]
    LostMap(u64),
    #[error(
        "the ledger was restored, and has another cluster map of version {0} than the enclave replicas recorded; run `onesum restore` and then `onesum activate`"
    )]
    OtherMap(u64),
    #[error(
        "the ledger was restored, and has another model for round {0} than the enclave replicas recorded; run `onesum restore` and then `onesum activate` to keep the ledger's"
    )]
    OtherModel(RoundNumber),
    #[error(
        "the ledger lacks what the enclave replicas hold under the receipt key {0}, which is not in this trust file's receipt_keys; install the current trust file, or add that key, and restart"
    )]
    UnknownKey(PublicKey),
    #[error(
        "a later release wrote the enclave replicas' ledger mark; upgrade this program, and restart"
    )]
    UnknownFormat,
}

/// An error of a step that a process repeats.
pub trait StepError: std::fmt::Display {
    /// Whether retrying in this process is useless or unsafe.
    fn is_fatal(&self) -> bool;
}

impl StepError for StateError {
    fn is_fatal(&self) -> bool {
        match self {
            Self::Ledger(error) => error.is_fatal(),
            _ => matches!(
                self,
                Self::WrongTask { .. }
                    | Self::UnmigratedLedger
                    | Self::LedgerRewound
                    | Self::LedgerMismatch(_)
                    | Self::EpochChanged
                    | Self::Reshaped(_)
                    | Self::UnreleasedLedger
                    | Self::Epoch(_)
                    | Self::CorruptRecord { .. }
            ),
        }
    }
}

impl StepError for LedgerError {
    fn is_fatal(&self) -> bool {
        matches!(self, Self::Replaced(_))
    }
}

/// Converts each source to the `State` variant of `$target`, so that a failure has one representation.
#[macro_export]
macro_rules! convert_through_state_error {
    ($target:ty: $($source:ty),*) => {$(
        impl From<$source> for $target {
            fn from(error: $source) -> Self {
                Self::State(error.into())
            }
        }
    )*};
}
