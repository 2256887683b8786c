//! The backends that hold one copy of each blob, and their configuration.

mod directory;
mod download;
mod remote;
mod s3;

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use onesum_transport::ClientTls;
use serde::{Deserialize, Serialize};
use url::Url;

use super::{BackendError, BlobError, BlobName};

pub(super) use directory::DirectoryBackend;
pub use s3::S3Config;

/// Storage for one copy of each blob. [`BlobStore`](super::BlobStore) validates names, checks
/// digests and applies timeouts.
#[async_trait]
pub trait Backend: Send + Sync + 'static {
    /// Returns the path or URL that identifies this backend in messages.
    fn get_name(&self) -> String;

    /// Returns the backend's directory, if that is on this host.
    fn get_path(&self) -> Option<&Path> {
        None
    }

    /// Returns whether this is a bucket, which is reachable from outside the deployment's network.
    fn is_bucket(&self) -> bool {
        false
    }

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

/// Selects one backend.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "type", rename_all = "snake_case", deny_unknown_fields)]
pub enum BackendConfig {
    /// A local directory, which several processes may share.
    Directory {
        /// The directory. It is created if absent.
        path: PathBuf,
    },
    /// An `onesum store` server.
    Store {
        /// The server's base URL.
        url: Url,
    },
    /// An S3 bucket.
    S3(S3Config),
}

impl BackendConfig {
    /// Opens the backend without contacting it. `tls` applies to an `https` store server.
    pub fn open(&self, tls: Option<&ClientTls>) -> Result<Arc<dyn Backend>, BlobError> {
        Ok(match self {
            Self::Directory { path } => Arc::new(DirectoryBackend::new(path)),
            Self::Store { url } => Arc::new(remote::RemoteBackend::new(url, tls)?),
            Self::S3(config) => Arc::new(s3::S3Backend::new(config)?),
        })
    }
}
