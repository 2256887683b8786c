//! Failures of an aggregator. Most are retried; a few stop the process.

use std::path::PathBuf;
use std::sync::Arc;

use onesum_crypto::{BatchError, SumError};
use onesum_protocol::{
    AnnouncementError, DecodeError, Digest, EpochChain, EpochError, MigrationRequired, PublicKey,
    RoundNumber, VerificationError,
};
use onesum_quorum::{QuorumError, ReplicaError};
use onesum_storage::{BlobError, LedgerError, StoreId};
use onesum_transport::TransportError;

pub type Result<T, E = AggregatorError> = std::result::Result<T, E>;

/// A failure of an aggregator or of an operator's command.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum AggregatorError {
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
    #[error("the ledger is now in epoch {}; restart the process so that it joins that", .0.0.len())]
    EpochChanged(EpochChain),
    #[error("the epoch chain is invalid: {0}")]
    Epoch(#[from] EpochError),
    #[error(
        "the trust file is from an earlier release and lacks has_models; stop the deployment and run `onesum migrate`"
    )]
    HasModelsMissing,
    #[error(
        "an earlier release wrote the ledger; stop every node and run `onesum migrate` on the directory that `onesum init` created, or run that release again"
    )]
    UnmigratedLedger,
    #[error(transparent)]
    LedgerMismatch(#[from] LedgerMismatch),
    #[error(
        "the ledger lacks the last {0} acknowledged revoke command(s); restore a later backup, or repeat them and then run this command with --accept-lost-revocations"
    )]
    RevocationsLost(u64),
    #[error("the ledger has the change, but the enclave replicas have not recorded it: {0}")]
    RevocationUnconfirmed(Box<AggregatorError>),
    #[error("other writers kept replacing the ledger mark of enclave replica {0}")]
    MarkContended(u8),
    #[error("enclave replicas kept losing or replacing the ledger mark that they had stored")]
    MarkUnconfirmed,
    #[error(
        "the enclave replicas serve another ledger, on which aggregators are running; if this is a drill, give it its own `enclave_urls`; to move the task to this ledger, stop those aggregators and repeat this command"
    )]
    OtherLedgerInUse,
    #[error(
        "the task is halted: the enclave replicas lack or contradict a certificate from a backup, a store, the ledger or a device; run `onesum recover`, and then repeat this command"
    )]
    Halted,
    #[error("the ledger is restored but not adopted; {remedy}; then repeat this command ({0})", remedy = select_quorum_remedy(.0))]
    RestoreUnfinished(QuorumError),
    #[error("the ledger record {key} is unusable: {reason}")]
    CorruptRecord { key: String, reason: String },
    #[error("this node has not read round {0} from the ledger")]
    RoundNotLoaded(RoundNumber),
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
    #[error("the sum and member list of round {0} have expired")]
    ResultExpired(RoundNumber),
    #[error("a store of the archive did not answer, and the others hold nothing under {0}")]
    ListingIncomplete(String),
    #[error("store {name} takes a test write, but failed another ({reason}); check its free space")]
    StoreWrite { name: String, reason: String },
    #[error("cannot use the stores: {0}")]
    StoreSetMismatch(StoreMismatch),
    #[error("cannot use store {name}: {mismatch}")]
    StoreMismatch {
        name: String,
        mismatch: StoreMismatch,
    },
    #[error(
        "round {round} is in the gap of a recovery and counts as aborted; rounds continue at {first_round}"
    )]
    RoundInGap {
        round: RoundNumber,
        first_round: RoundNumber,
    },
    #[error(
        "a checkpoint of round {round} is unreadable ({reason}); restore a store that holds it or, if it is lost for good, run `onesum abort {round}`"
    )]
    CheckpointUnreadable { round: RoundNumber, reason: String },
    #[error("round {0} cannot be aborted: only a closed round without an outcome can")]
    NotAbortable(RoundNumber),
    #[error("the deployment has no {0}; `onesum status` lists its stores")]
    UnknownStore(StoreId),
    #[error(
        "the ledger has given the name {0} to another store, so the authority's deployment.toml is from before an `onesum add-store`; put its latest version back"
    )]
    StoreIdUsed(StoreId),
    #[error("the removal of {0} is unfinished; run `onesum remove-store {0}` first")]
    RemovalUnfinished(StoreId),
    #[error(
        "fewer than two enclave replicas answer, so none can show whether the ledger has lost a change of the stores; start them, and repeat `onesum remove-store`"
    )]
    LedgerUnchecked,
    #[error(
        "{failed} takes no write ({reason}), and the removal of {removed} needs it for the archive; start or replace it first"
    )]
    ArchiveIncomplete {
        removed: StoreId,
        failed: StoreId,
        reason: String,
    },
    #[error(
        "{0} may have had another disk, and no store of the archive has all files of round {1}; mount the disk that has them or restore a backup, or pass --accept-lost-results"
    )]
    DiskMissing(StoreId, RoundNumber),
    #[error("the ledger is empty; start an aggregator first")]
    EmptyLedger,
    #[error("cannot use the backup at {path}: {reason}")]
    Backup { path: PathBuf, reason: String },
    #[error("too many files of old rounds are being downloaded")]
    TooManyOldDownloads,
    #[error("cannot hold the uploads in memory or in the spill file: {0}")]
    Staging(std::io::Error),
    #[error("a background task stopped: {0}")]
    Task(#[from] tokio::task::JoinError),
    #[error(transparent)]
    Announcement(#[from] AnnouncementError),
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
    Sum(#[from] SumError),
    #[error(transparent)]
    Batch(#[from] BatchError),
    #[error(transparent)]
    MigrationRequired(#[from] MigrationRequired),
    #[error(transparent)]
    Verification(#[from] VerificationError),
    /// One failure that several waiting requests received.
    #[error(transparent)]
    Shared(#[from] Arc<AggregatorError>),
}

/// A difference between the ledger and the replicas' mark of it that only an operator can resolve.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum LedgerMismatch {
    #[error(
        "the ledger's file is missing; mount its disk, or run `onesum restore` after copying any snapshot there"
    )]
    MissingFile,
    #[error(
        "the enclave replicas name another ledger, so this one is new, a copy, or superseded; correct the `ledger` setting or mount its disk, or run `onesum restore` to adopt this ledger"
    )]
    OtherLedger,
    #[error(
        "the enclave replicas are in a later epoch, so this ledger is new, or from before a recovery; correct the `ledger` setting or mount its disk, or run `onesum restore` to adopt this ledger"
    )]
    LostEpoch,
    #[error(
        "the task has used none of the ledger's `endpoints`, and no running aggregator shares this ledger, so it may be a copy; correct them or, if etcd has moved or was restored, run `onesum restore` to adopt this ledger; after `onesum migrate`, start an aggregator first"
    )]
    OtherEndpoints,
    #[error(
        "the ledger was restored, and has lost {0} revoke command(s); run `onesum restore` with the latest backup"
    )]
    LostRevocations(u64),
    #[error(
        "the ledger was restored, and has lost an `add-store` or `remove-store`; run `onesum restore` with the latest backup"
    )]
    LostStoreChanges,
    #[error(
        "the ledger was restored, and has another model for round {0} than the enclave replicas recorded; run `onesum restore` to keep the ledger's"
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

/// A difference between a store's binding and the ledger that only an operator can resolve.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum StoreMismatch {
    #[error(
        "a store is bound to another task; in `stores`, give each task its own directory, store server or key_prefix"
    )]
    OtherTask,
    #[error(
        "a store is bound to another ledger of this task, which may be in use; correct `stores` or, if that deployment is gone for good, run `onesum restore --take-over-stores`"
    )]
    OtherLedger,
    #[error(
        "a store is not the one that the ledger has recorded; copy `stores` from another aggregator or, if the recorded store is gone for good, run `onesum restore --take-over-stores`"
    )]
    OtherStore,
    #[error(
        "the number of stores differs from the ledger's, or the archive is smaller; copy `stores` and `archive_store_count` from another aggregator or, if all have the new values, run `onesum restore --take-over-stores`"
    )]
    OtherCount,
    #[error(
        "a store's path does not name the directory that the task has used; mount that, or correct `stores`; if it was emptied or is gone for good, run `onesum restore --take-over-stores`"
    )]
    OtherDirectory,
    #[error(
        "a store has moved, and `stores` names its former location; copy `stores` from another aggregator or, to return to this location, run `onesum restore --take-over-stores`"
    )]
    Moved,
    #[error(
        "`onesum remove-store` removed it, which the ledger has lost; restore a later backup, or list the current stores in `stores`, or use it again with --take-over-stores"
    )]
    Removed,
    #[error(
        "it does not answer, so it may be one that `onesum remove-store` removed, which the ledger has lost; restore a later backup, or list the current stores in `stores` and start each, with an empty disk if its own is lost"
    )]
    Unidentified,
}

impl AggregatorError {
    /// Whether retrying in this process is useless or unsafe.
    pub fn is_fatal(&self) -> bool {
        matches!(
            self,
            Self::WrongTask { .. }
                | Self::UnmigratedLedger
                | Self::LedgerRewound
                | Self::LedgerMismatch(_)
                | Self::Ledger(LedgerError::Replaced(_))
                | Self::EpochChanged(_)
                | Self::Epoch(_)
                | Self::CorruptRecord { .. }
                | Self::Task(_)
        )
    }
}

fn select_quorum_remedy(error: &QuorumError) -> &'static str {
    let awaits_generation = |(_, error): &(u8, _)| *error == ReplicaError::AwaitsGeneration;
    match error {
        QuorumError::NoQuorum { failures } if failures.iter().any(awaits_generation) => {
            "if `onesum recover` has just run, start the enclave replicas and an aggregator, which has them generate their keys; otherwise run `onesum recover`"
        }
        _ => "start three enclave replicas or, if they have lost their state, run `onesum recover`",
    }
}
