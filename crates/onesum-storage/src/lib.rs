//! Durable state of the aggregators: a linearizable [`Ledger`] of small records, and immutable,
//! digest-checked blobs in a [`StoreSet`]: results in a [`BlobStore`], and running sums in a
//! [`CheckpointStore`]. A [`ClusterMap`] declares the stores, and each store's [`Volume`] has a label.
//!
//! All are trusted for availability only. Every call has a bounded timeout, and none blocks a
//! tokio worker thread. `spec/storage.md` describes the backends and their operation.

mod blob;
mod cluster_map;
mod ledger;
mod names;
mod placement;
#[cfg(feature = "testing")]
pub mod testing;
mod volume;

pub use blob::{
    Backend, BackendError, BackendFailure, BackendHealth, BlobBuffer, BlobError, BlobName,
    BlobStore, BucketConfig, CheckpointLocation, CheckpointStore, CopyCheck, Holders, Listing,
    MAX_BLOB_SIZE, RepairReport, StoreConfig, StoreOptions, StoreServer, StoreSet, VolumeOpener,
    WrapBackend, WrittenCheckpoint, read_maps, run_store, write_volume_map,
};
pub use cluster_map::{ClusterMap, MapError, StoreRecord, StoreState, TaskSettings};
pub use ledger::{
    Change, Commit, CommitId, CommitStatus, CommitStream, Ledger, LedgerConfig, LedgerError,
    LedgerId, MAX_TRANSACTION_OPERATIONS, MAX_TRANSACTION_SIZE, MIN_LEDGER_RATE, MemberHealth,
    Position, Record, Snapshot, Transaction, Version, create_ledger, has_etcd_member, open_ledger,
    replace_etcd_member, set_etcd_peer_url,
};
pub use names::{ParseError, StoreAddress, StoreId, Zone};
pub use placement::{ZoneLoss, assess_store_loss, assess_zone_losses, select_archive};
pub use volume::{ClusterId, LabelCondition, LabelMismatch, Volume, VolumeId, VolumeLabel};
