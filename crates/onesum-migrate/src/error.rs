//! Why the data of an earlier release cannot be converted.

use std::path::PathBuf;

use onesum_state::StateError;
use onesum_storage::{BackendError, BlobError, LedgerError, MapError, StoreId};

pub(crate) type Result<T, E = ConversionError> = std::result::Result<T, E>;

/// Why the data of an earlier release cannot be converted.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
#[allow(missing_docs, reason = "each message documents its variant")]
pub enum ConversionError {
    #[error("cannot convert {}: {reason}", path.display())]
    Config { path: PathBuf, reason: String },
    #[error(
        "nothing was changed: the aggregators disagree on {key}. Give it one value in each config.toml, and run this command again:\n  {}",
        .values.join("\n  ")
    )]
    Setting {
        key: &'static str,
        values: Vec<String>,
    },
    #[error(
        "nothing was changed: the stores are ambiguous.\n  {}\nThe candidates are:\n  {}\nCorrect `stores` in each aggregator's config.toml, or name the right volume with --store NAME=ADDRESS",
        .conflicts.join("\n  "),
        .candidates.join("\n  ")
    )]
    AmbiguousStores {
        conflicts: Vec<String>,
        candidates: Vec<String>,
    },
    #[error(
        "nothing was changed: most of the archive is unreachable or empty:\n  {}\nMount each directory, and run each store server with this release's `onesum store`. To go on without a store, name it with --store NAME=ADDRESS",
        .0.join("\n  ")
    )]
    ArchiveMissing(Vec<String>),
    #[error(
        "nothing was changed: the ledger is empty, but {0} has data. Mount the ledger's disk. If the ledger is lost, first restore it with the release that wrote it"
    )]
    LedgerLost(String),
    #[error(
        "nothing was changed: only the stores show whether a version 1 ledger has lost receipts, and most cannot be read. Run each with this release's `onesum store`, and let this machine reach it:\n  {}",
        .0.join("\n  ")
    )]
    WatermarksUnreadable(Vec<String>),
    #[error("nothing was changed: the stores do not form a valid cluster map: {0}")]
    Map(#[from] MapError),
    #[error("the volume cannot be {id}: {reason}")]
    WrongVolume { id: StoreId, reason: String },
    #[error(
        "an aggregator is writing to the ledger; stop every aggregator and enclave, and run this command again"
    )]
    LedgerInUse,
    #[error(transparent)]
    Backend(#[from] BackendError),
    #[error(transparent)]
    Blob(#[from] BlobError),
    #[error(transparent)]
    Ledger(#[from] LedgerError),
    #[error(transparent)]
    State(Box<StateError>),
}

impl From<StateError> for ConversionError {
    fn from(error: StateError) -> Self {
        Self::State(Box::new(error))
    }
}
