//! Errors of the blob store and of its backends.

use std::fmt;
use std::time::Duration;

use onesum_transport::format_error_chain;

use super::{BlobName, MAX_BLOB_SIZE};
use crate::{LabelMismatch, MapError, StoreAddress, StoreId};

/// A failed blob store call.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BlobError {
    /// The configuration is unusable.
    #[error("cannot open the blob store: {0}")]
    Configuration(String),
    /// The cluster map breaks a rule.
    #[error(transparent)]
    InvalidMap(#[from] MapError),
    /// The [`StoreSet`](super::StoreSet) has not been given a map.
    #[error("the stores are unknown, because no cluster map has been read from the ledger")]
    NoMap,
    /// Every store answered that it has no map with this digest.
    #[error("no store has the cluster map with digest {}", hex::encode(.0))]
    MapNotFound([u8; 32]),
    /// The directory or name breaks the rules of [`BlobName`].
    #[error(
        "invalid blob path {0:?}: expected at most 8 segments of 1 to 63 letters, digits, '-', \
         '_' or '.', each beginning with a letter or digit"
    )]
    InvalidName(String),
    /// The content, of this many bytes, is too large.
    #[error("a blob of {0} bytes exceeds the limit of {MAX_BLOB_SIZE}")]
    TooLarge(usize),
    /// Every backend answered that it has no intact copy.
    #[error("no backend has an intact copy of blob {0}")]
    NotFound(BlobName),
    /// Too few backends succeeded. A failed put or delete may have taken effect on some.
    #[error("too few blob backends are available: {}", join_failures(.0))]
    Unavailable(Vec<BackendFailure>),
    /// The blob was written, but the removal of a store may miss it. A retry writes it to the current stores.
    #[error("the stores may have changed during a write ({0}); repeat it")]
    StoresChanged(String),
}

/// A failed call to one backend.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BackendError {
    /// The backend has no copy of the blob.
    #[error("no copy of the blob")]
    Missing,
    /// The content does not have the digest in its name.
    #[error("the content does not match its digest")]
    Corrupt,
    /// The volume is not the one that the call names. This says nothing about any blob.
    #[error(transparent)]
    WrongLabel(#[from] LabelMismatch),
    /// The volume to format has this entry.
    #[error("the volume is not empty (it has {0:?}); only an empty volume can be formatted")]
    NotEmpty(String),
    /// The call did not finish in time.
    #[error("no response within {0:?}")]
    Timeout(Duration),
    /// The disk, the network or the server failed.
    #[error("{0}")]
    Failed(String),
}

/// A [`BackendError`] with the store that returned it. Its text names the remedy for a wrong label.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BackendFailure {
    /// The store's id.
    pub id: StoreId,
    /// The store's address.
    pub name: String,
    /// The cause.
    pub error: BackendError,
}

impl BackendError {
    pub(super) fn from_cause(cause: impl std::error::Error + 'static) -> Self {
        Self::Failed(format_error_chain(&cause))
    }

    /// Returns whether the backend works, and answered that it has no intact copy.
    pub(super) fn is_absent_copy(&self) -> bool {
        matches!(self, Self::Missing | Self::Corrupt)
    }
}

impl From<std::io::Error> for BackendError {
    fn from(error: std::io::Error) -> Self {
        Self::Failed(error.to_string())
    }
}

impl From<rustix::io::Errno> for BackendError {
    fn from(error: rustix::io::Errno) -> Self {
        std::io::Error::from(error).into()
    }
}

impl BackendFailure {
    /// Attributes `error` to the store `id` at `address`.
    pub fn new(id: StoreId, address: &StoreAddress, error: BackendError) -> Self {
        let name = address.to_string();
        Self { id, name, error }
    }
}

impl fmt::Display for BackendFailure {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { id, name, error } = self;
        write!(formatter, "{id} at {name}: {error}")?;
        let BackendError::WrongLabel(mismatch) = error else {
            return Ok(());
        };
        let command = format!("onesum set-store {id} --address");
        write!(formatter, ". Mount the store's own disk there")?;
        match mismatch {
            LabelMismatch::Unlabelled | LabelMismatch::Corrupt => {}
            LabelMismatch::OtherCluster(_) => write!(
                formatter,
                ", or, if this is that disk after a recovery, run `{command} {name}`"
            )?,
            LabelMismatch::OtherVolume(_) => write!(
                formatter,
                ", or, if that disk has moved to ADDRESS, run `{command} ADDRESS`"
            )?,
        }
        write!(
            formatter,
            ". If that disk is lost, mount an empty one and run `{command} {name} --format`"
        )
    }
}

impl std::error::Error for BackendFailure {}

fn join_failures(failures: &[BackendFailure]) -> String {
    let messages: Vec<_> = failures.iter().map(ToString::to_string).collect();
    messages.join("; ")
}
