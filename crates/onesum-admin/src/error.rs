//! Failures of an operator's command. Each message says what to do next.

use std::path::PathBuf;

use onesum_protocol::{
    DecodeError, EpochError, MigrationRequired, PublicKey, RosterError, RoundNumber,
};
use onesum_quorum::{QuorumError, ReplicaError};
use onesum_state::{LedgerMismatch, StateError};
use onesum_storage::{
    BackendError, BlobError, LedgerError, LedgerId, MapError, StoreId, VolumeLabel,
};

pub(crate) type Result<T, E = AdminError> = std::result::Result<T, E>;

/// A failure of an operator's command.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum AdminError {
    /// The settings of a round contradict each other, or the task.
    #[error(transparent)]
    RoundPlan(#[from] onesum_protocol::PlanError),
    #[error("no task has the name or id {0:?}; `onesum task list` shows the tasks")]
    UnknownTask(String),
    #[error("the task {0:?} is retired, and has no round left")]
    TaskEnded(String),
    #[error(transparent)]
    State(#[from] StateError),
    #[error(transparent)]
    MigrationRequired(#[from] MigrationRequired),
    #[error(transparent)]
    Map(#[from] MapError),
    #[error("the ledger cannot be compared with a quorum of enclave replicas; {remedy}; then repeat this command ({0})", remedy = select_quorum_remedy(.0))]
    ReplicasUnavailable(QuorumError),
    #[error(
        "the ledger cannot be compared with the enclave replicas, which have yet to sign its genesis or recovery, or do not answer; if `onesum init`, `onesum migrate` or `onesum recover` has just run, start them and an aggregator, and run `onesum permit` where that command asked for it; otherwise run `onesum recover`"
    )]
    LinkPending,
    #[error("the key {0} is not one of the roster's owner_keys")]
    UnknownOwnerKey(PublicKey),
    #[error("the new roster is invalid: {0}")]
    InvalidRoster(RosterError),
    #[error(
        "nothing was changed: the chain's links have {size} bytes, and this link may follow at most {max_size}, since devices accept no longer chain. Create a new deployment with `onesum init NEW_DIR --from DIR`, and move the devices to it"
    )]
    ChainFull { size: usize, max_size: usize },
    #[error(
        "nothing was changed: the policy's delegates may have at most {} bytes, which leaves room for revocations; run `onesum remove-delegate` first",
        onesum_protocol::MAX_DELEGATE_BYTES
    )]
    TooManyDelegates,
    #[error(
        "the ledger has gained another link since this request was signed; repeat this command"
    )]
    OutdatedRequest,
    #[error(
        "absent_indexes must be at most {spare_count} distinct indexes below {replica_count}, and empty for a genesis, which needs every replica"
    )]
    InvalidAbsentIndexes {
        spare_count: usize,
        replica_count: u8,
    },
    #[error(
        "too few replicas have kept their ledger mark, and {id} may hold the only copy of a later cluster map or of the replicas' state, but does not answer ({reason}); start it, or declare it lost with --without-store {id}"
    )]
    StoreUnasked { id: StoreId, reason: String },
    #[error("cannot use the storage plan {path}: {reason}")]
    Plan { path: PathBuf, reason: String },
    #[error("the storage plan lists {0} twice")]
    RepeatedStore(StoreId),
    #[error(
        "the ledger is already formatted, with other stores than the plan's; `onesum configure` lists them"
    )]
    OtherMap,
    #[error("cannot label {id} at {address}: {error}")]
    Label {
        id: StoreId,
        address: String,
        error: BackendError,
    },
    #[error(
        "{0} is the only store of the archive, and still has its results; move it with all its files and without --format, or use `onesum add-store` and `onesum remove-store`"
    )]
    OnlyArchiveStore(StoreId),
    #[error(
        "{id} at {address} already has the label {found}, and only an empty volume can be formatted; if only the ledger is lost, run `onesum restore`"
    )]
    VolumeInUse {
        id: StoreId,
        address: String,
        found: VolumeLabel,
    },
    #[error(
        "{address} has no label, so it does not hold {id}; mount that store's disk there or, to replace the store with an empty volume, add --format"
    )]
    VolumeUnlabelled { id: StoreId, address: String },
    #[error(
        "{address} has the label {found}, so it is another store, or a copy from before {id} moved; name the current disk of {id}, or an empty volume with --format"
    )]
    OtherVolume {
        id: StoreId,
        address: String,
        found: VolumeLabel,
    },
    #[error("another command changed {0} meanwhile; check `onesum configure`, and repeat this one")]
    StoreChanged(StoreId),
    #[error(
        "the new store would be {actual} instead of {expected}, so the authority's deployment.toml lacks an `onesum add-store`; put its latest version back"
    )]
    OtherStoreId { expected: StoreId, actual: StoreId },
    #[error(
        "{failed} takes no write ({reason}), and the removal of {removed} needs it; start or replace it first"
    )]
    ArchiveIncomplete {
        removed: StoreId,
        failed: StoreId,
        reason: String,
    },
    #[error(
        "no store that answers has all files of round {round} of the task {task}, and a disk of {id} may; start {id} on that disk, or restore a backup, or pass --accept-lost-results"
    )]
    ResultsMissing {
        id: StoreId,
        round: RoundNumber,
        task: String,
    },
    #[error(
        "no store that answers has a schema of the task {task}, and a disk of {id} may; start {id} on that disk, or restore a backup, or pass --accept-lost-results"
    )]
    SchemaMissing { id: StoreId, task: String },
    #[error(
        "a store was formatted, and `onesum repair` has not completed since, so {0} may have the only copy of a model or of a result in a gap; start {0} on its disk, or pass --accept-lost-results"
    )]
    ArchiveUnrepaired(StoreId),
    #[error(
        "the new endpoints lack {0}, which this command uses; run it with a config that names only endpoints that remain"
    )]
    OwnEndpointDropped(String),
    #[error("a SQLite ledger has no endpoints")]
    NoEndpoints,
    #[error("round {round} has not opened; the open round is {open_round}")]
    NotOpened {
        round: RoundNumber,
        open_round: RoundNumber,
    },
    #[error("round {0} cannot be aborted: only a closed round without an outcome can")]
    NotAbortable(RoundNumber),
    #[error("the ledger has the change, but the enclave replicas have not recorded it: {0}")]
    RevocationUnconfirmed(Box<AdminError>),
    #[error("cannot use the backup at {path}: {reason}")]
    Backup { path: PathBuf, reason: String },
    #[error(
        "the ledger is empty, and no store has its cluster map{}; start the stores, or name one with --store; if the stores are lost too, run `onesum format`, and then this command",
        list_reasons(.0)
    )]
    MapMissing(Vec<String>),
    #[error(
        "{0} and {1} belong to different clusters; mount the task's disks, or name one of its stores with --store"
    )]
    MixedClusters(String, String),
    #[error(
        "the store at {0} holds the certificates of another task; mount this task's disk there"
    )]
    OtherTask(String),
    #[error("the ledger is restored, but the stores are not ({error}); {}repeat this command once the stores work", describe_activation(.replaced_ledger_id))]
    StoresNotRestored {
        error: BlobError,
        replaced_ledger_id: Option<LedgerId>,
    },
    #[error(
        "the task is halted: the enclave replicas lack or contradict a certificate from a backup, a store, the ledger or a device; run `onesum recover`, and then repeat this command"
    )]
    Halted,
    #[error(
        "the enclave replicas serve the ledger {actual}, not {expected}; if this is a restore test, give it its own `enclave_urls`"
    )]
    OtherReplacedLedger {
        expected: LedgerId,
        actual: LedgerId,
    },
    #[error(
        "the enclave replicas name version {0} of the cluster map, which no store that answers has; start the stores, or run `onesum restore` with a later backup or with --store; to return to this ledger's map, which `onesum configure` then prints, pass --accept-lost-map"
    )]
    MapLost(u64),
    #[error(
        "the ledger lacks the last {0} acknowledged revoke command(s); restore a later backup, or pass --accept-lost-revocations, with their devices in --revoke FILE"
    )]
    RevocationsLost(u64),
}

impl AdminError {
    /// Whether a server did not answer, so that the command may succeed once that has started.
    pub fn is_transient(&self) -> bool {
        match self {
            Self::State(StateError::Ledger(error)) => !matches!(error, LedgerError::Missing(_)),
            Self::State(StateError::Blob(BlobError::Unavailable(_)) | StateError::Quorum(_))
            | Self::LinkPending
            | Self::ReplicasUnavailable(_) => true,
            Self::Label { error, .. } => {
                matches!(error, BackendError::Failed(_) | BackendError::Timeout(_))
            }
            _ => false,
        }
    }
}

onesum_state::convert_through_state_error!(AdminError:
    BlobError,
    DecodeError,
    EpochError,
    LedgerError,
    LedgerMismatch,
    QuorumError
);

fn list_reasons(reasons: &[String]) -> String {
    match reasons.is_empty() {
        true => String::new(),
        false => format!(" ({})", reasons.join("; ")),
    }
}

fn describe_activation(replaced_ledger_id: &Option<LedgerId>) -> String {
    (replaced_ledger_id.iter())
        .map(|id| format!("run `onesum activate --replace {id}` before any `set-store`, and "))
        .collect()
}

fn select_quorum_remedy(error: &QuorumError) -> &'static str {
    let has_failure = |expected: ReplicaError| matches!(error, QuorumError::NoQuorum { failures } if failures.iter().any(|(_, error)| *error == expected));
    if has_failure(ReplicaError::OtherHistory) {
        "they hold another chain of links, so they serve another ledger; correct `ledger` and `enclave_urls`, or run `onesum recover`"
    } else {
        "start a quorum of them or, if they have lost their state, run `onesum recover`"
    }
}
