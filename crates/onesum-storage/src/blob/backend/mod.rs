//! The volumes and backends that hold one copy of each blob.

mod directory;
mod download;
mod opener;
mod remote;
mod s3;

use std::ops::Range;

use async_trait::async_trait;
use bytes::Bytes;

use super::{BackendError, BlobName};

pub(super) use directory::{DirectoryBackend, DirectoryVolume};
pub use opener::VolumeOpener;
pub use s3::BucketConfig;

/// The blobs of a [`Volume`](crate::Volume) with one label. [`BlobStore`](super::BlobStore)
/// validates names, checks digests and applies timeouts.
#[async_trait]
pub trait Backend: Send + Sync + 'static {
    /// Returns the path or URL that identifies this backend in messages.
    fn get_name(&self) -> String;

    /// Atomically creates or replaces the copy of `name`. It is durable on return.
    async fn put(&self, name: &BlobName, content: Bytes) -> Result<(), BackendError>;

    /// Returns the copy of `name` as stored, or [`BackendError::Missing`].
    async fn get(&self, name: &BlobName) -> Result<Bytes, BackendError>;

    /// Like [`Self::get`], for the bytes in `range`. It returns fewer, or fails, if the copy is shorter.
    async fn get_range(&self, name: &BlobName, range: Range<usize>) -> Result<Bytes, BackendError> {
        let content = self.get(name).await?;
        let is_present = content.get(range.clone()).is_some();
        (is_present.then(|| content.slice(range))).ok_or(BackendError::Corrupt)
    }

    /// Returns the names in `directory` and below it, in any order. `""` is the root.
    async fn list(&self, directory: &str) -> Result<Vec<BlobName>, BackendError>;

    /// Deletes the copy of `name`, if any.
    async fn delete(&self, name: &BlobName) -> Result<(), BackendError>;
}
