//! Immutable blobs, named by their digest and replicated on several stores.

mod backend;
mod buffer;
mod checkpoints;
mod error;
mod fan_out;
mod handle;
mod hedge;
mod name;
mod repair;
mod replica;
mod server;
mod silence;
mod store;
mod store_set;

pub use backend::{Backend, BackendConfig, S3Config};
pub use buffer::BlobBuffer;
pub use checkpoints::{CheckpointLocation, CheckpointStore, CopyCheck, Holders, WrittenCheckpoint};
pub use error::{BackendError, BackendFailure, BlobError};
pub use handle::StoreHandle;
pub use name::BlobName;
pub use repair::RepairReport;
pub use replica::{DiskMarker, StoreAccess};
pub use server::{StoreConfig, StoreServer, run_store};
pub use store::{BlobStore, Listing};
pub use store_set::{BackendHealth, StoreChanges, StoreId, StoreSet};

/// The maximum size of a blob, in bytes.
pub const MAX_BLOB_SIZE: usize = 1 << 30;
