//! Immutable blobs, named by their digest and replicated on several stores.

mod backend;
mod buffer;
mod checkpoints;
mod error;
mod fan_out;
mod health;
mod hedge;
mod map_blobs;
mod name;
mod prefix;
mod repair;
mod server;
mod silence;
mod store;
mod store_client;
mod store_list;
mod store_set;
mod wire;

pub use backend::{Backend, BucketConfig, VolumeOpener};
pub use buffer::BlobBuffer;
pub use checkpoints::{CheckpointLocation, CheckpointStore, CopyCheck, Holders, WrittenCheckpoint};
pub use error::{BackendError, BackendFailure, BlobError};
pub use health::BackendHealth;
pub use map_blobs::{read_maps, write_volume_map};
pub use name::BlobName;
pub use repair::RepairReport;
pub use server::{StoreConfig, StoreServer, run_store};
pub use store::{BlobStore, Listing};
pub use store_set::{StoreOptions, StoreSet, WrapBackend};

/// The maximum size of a blob, in bytes.
pub const MAX_BLOB_SIZE: usize = 1 << 30;
