//! Confines a [`StoreSet`](super::StoreSet) to one directory of each store.

use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;

use super::name::is_internal_directory;
use super::{Backend, BackendError, BlobName};

/// Keeps every blob below `prefix`, except those of the cluster map and of health checks.
pub(super) struct PrefixedBackend {
    pub inner: Arc<dyn Backend>,
    /// A directory, followed by `/`.
    pub prefix: String,
}

impl PrefixedBackend {
    fn select_prefix(&self, directory: &str) -> &str {
        match is_internal_directory(directory) {
            true => "",
            false => &self.prefix,
        }
    }

    fn add_prefix(&self, name: &BlobName) -> BlobName {
        BlobName {
            directory: [self.select_prefix(&name.directory), &name.directory].concat(),
            digest: name.digest,
        }
    }
}

#[async_trait]
#[deny(
    clippy::missing_trait_methods,
    reason = "a default would bypass the backend's own method"
)]
impl Backend for PrefixedBackend {
    fn get_name(&self) -> String {
        self.inner.get_name()
    }

    async fn put(&self, name: &BlobName, content: Bytes) -> Result<(), BackendError> {
        self.inner.put(&self.add_prefix(name), content).await
    }

    async fn get(&self, name: &BlobName) -> Result<Bytes, BackendError> {
        self.inner.get(&self.add_prefix(name)).await
    }

    async fn get_range(&self, name: &BlobName, range: Range<usize>) -> Result<Bytes, BackendError> {
        self.inner.get_range(&self.add_prefix(name), range).await
    }

    async fn list(&self, directory: &str) -> Result<Vec<BlobName>, BackendError> {
        let prefix = self.select_prefix(directory);
        let directory = [prefix, directory].concat();
        let remove_prefix = |name: BlobName| {
            let directory = name.directory.strip_prefix(prefix)?.to_owned();
            Some(BlobName { directory, ..name })
        };
        let names = self.inner.list(directory.trim_end_matches('/')).await?;
        Ok(names.into_iter().filter_map(remove_prefix).collect())
    }

    async fn delete(&self, name: &BlobName) -> Result<(), BackendError> {
        self.inner.delete(&self.add_prefix(name)).await
    }
}
