//! Durable state of the aggregators: a linearizable [`Ledger`] of small records, and immutable,
//! digest-checked blobs in a [`StoreSet`]: results in a [`BlobStore`], and running sums in a
//! [`CheckpointStore`].
//!
//! All are trusted for availability only. Every call has a bounded timeout, and none blocks a
//! tokio worker thread. `docs/storage.md` describes the backends and their operation.

mod blob;
mod cluster_map;
mod ledger;
#[cfg(feature = "testing")]
pub mod testing;
mod volume;

pub use blob::{
    Backend, BackendConfig, BackendError, BackendFailure, BackendHealth, BlobBuffer, BlobError,
    BlobName, BlobStore, CheckpointLocation, CheckpointStore, CopyCheck, DiskMarker, Holders,
    Listing, MAX_BLOB_SIZE, RepairReport, S3Config, StoreAccess, StoreChanges, StoreConfig,
    StoreHandle, StoreId, StoreServer, StoreSet, WrittenCheckpoint, run_store,
};
pub use cluster_map::{ClusterMap, StoreAddress, StoreRecord, StoreState, TaskSettings, Zone};
pub use ledger::{
    Change, Commit, CommitId, CommitStatus, CommitStream, Ledger, LedgerConfig, LedgerError,
    LedgerId, MAX_TRANSACTION_OPERATIONS, MAX_TRANSACTION_SIZE, MIN_LEDGER_RATE, MemberHealth,
    Position, Record, Snapshot, Transaction, Version, open_existing_ledger, open_ledger,
};
pub use volume::{ClusterId, VolumeId, VolumeLabel};
