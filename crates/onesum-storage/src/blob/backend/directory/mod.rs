//! Blobs as files under a directory that several processes may share.

mod direct_io;
mod files;
mod streaming;

use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use onesum_runtime::run_blocking;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use self::direct_io::{read_content, write_content};
use self::files::BlobFiles;
use super::Backend;
use crate::blob::buffer::BLOCK_SIZE;
use crate::blob::{BackendError, BlobName};

/// Bounds the threads, and the content, that a hung disk can retain.
const MAX_CONCURRENT_CALLS: usize = 8;
/// Each streaming transfer holds a thread and up to 6 MiB, for as long as its peer takes.
const MAX_LARGE_STREAMS: usize = 128;
/// Receipts and readiness wait for small blobs, so those never queue behind large ones.
const MAX_SMALL_STREAMS: usize = 128;
/// The largest blob that counts as small, in bytes.
const MAX_SMALL_BLOB_SIZE: usize = 64 << 10;

pub(in crate::blob) struct DirectoryBackend {
    files: Arc<BlobFiles>,
    call_permits: Arc<Semaphore>,
    large_stream_permits: Arc<Semaphore>,
    small_stream_permits: Arc<Semaphore>,
}

impl DirectoryBackend {
    pub fn new(root: &Path) -> Self {
        Self {
            files: Arc::new(BlobFiles::new(root)),
            call_permits: Arc::new(Semaphore::new(MAX_CONCURRENT_CALLS)),
            large_stream_permits: Arc::new(Semaphore::new(MAX_LARGE_STREAMS)),
            small_stream_permits: Arc::new(Semaphore::new(MAX_SMALL_STREAMS)),
        }
    }

    async fn acquire_stream_permit(&self, size: usize) -> OwnedSemaphorePermit {
        let permits = match size {
            ..=MAX_SMALL_BLOB_SIZE => &self.small_stream_permits,
            _ => &self.large_stream_permits,
        };
        let permit = permits.clone().acquire_owned().await;
        permit.expect("the semaphore is never closed")
    }

    async fn run_call<T: Send + 'static>(
        &self,
        call: impl FnOnce(&BlobFiles) -> Result<T, BackendError> + Send + 'static,
    ) -> Result<T, BackendError> {
        let permit = self.call_permits.clone().acquire_owned().await;
        let files = self.files.clone();
        run_blocking(move || {
            // The thread holds the permit, because cancelling the caller does not stop the thread.
            let _permit = permit;
            call(&files)
        })
        .await
    }
}

#[async_trait]
impl Backend for DirectoryBackend {
    fn get_name(&self) -> String {
        self.files.root.display().to_string()
    }

    fn get_path(&self) -> Option<&Path> {
        Some(&self.files.root)
    }

    async fn put(&self, name: &BlobName, content: Bytes) -> Result<(), BackendError> {
        let name = name.clone();
        self.run_call(move |files| {
            files.write_blob(&name, |file| Ok(write_content(file, &content)?))
        })
        .await
    }

    async fn get(&self, name: &BlobName) -> Result<Bytes, BackendError> {
        let name = name.clone();
        self.run_call(move |files| {
            let (file, size) = files.open_blob(&name)?;
            Ok(read_content(&file, size)?)
        })
        .await
    }

    async fn get_range(&self, name: &BlobName, range: Range<usize>) -> Result<Bytes, BackendError> {
        let name = name.clone();
        self.run_call(move |files| {
            let (file, size) = files.open_range(&name, range.clone())?;
            Ok(read_content(&file, size)?.slice(range.start % BLOCK_SIZE..))
        })
        .await
    }

    async fn list(&self, directory: &str) -> Result<Vec<BlobName>, BackendError> {
        let directory = directory.to_owned();
        self.run_call(move |files| Ok(files.list_blobs(&directory)?))
            .await
    }

    async fn delete(&self, name: &BlobName) -> Result<(), BackendError> {
        let name = name.clone();
        self.run_call(move |files| Ok(files.delete_blob(&name)?))
            .await
    }
}
