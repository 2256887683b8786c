//! Blobs as files under a directory that several processes may share.

mod direct_io;
mod durable;
mod files;
mod label;
mod root;
mod shortage;
mod streaming;

use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use onesum_runtime::run_blocking;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use self::direct_io::{read_content, write_content};
use self::durable::DurableDirectories;
use self::files::BlobFiles;
use self::root::Root;
use super::Backend;
use crate::blob::buffer::BLOCK_SIZE;
use crate::blob::{BackendError, BlobName};
use crate::{LabelCondition, Volume, VolumeLabel};

/// Bounds the threads, and the content, that a hung disk can retain.
const MAX_CONCURRENT_CALLS: usize = 8;
/// A listing can take seconds, and every task repeats its own, so no other call queues behind them.
const MAX_CONCURRENT_LISTINGS: usize = 8;
/// Each streaming transfer holds a thread and up to 6 MiB, for as long as its peer takes.
const MAX_LARGE_STREAMS: usize = 128;
/// Receipts and readiness wait for small blobs, so those never queue behind large ones.
const MAX_SMALL_STREAMS: usize = 128;
/// The largest blob that counts as small, in bytes.
const MAX_SMALL_BLOB_SIZE: usize = 64 << 10;

/// Clones, and the backends that they open, share the limits on concurrent calls.
#[derive(Clone)]
pub(in crate::blob) struct DirectoryVolume {
    path: Arc<Path>,
    durable_directories: Arc<DurableDirectories>,
    call_permits: Arc<Semaphore>,
    listing_permits: Arc<Semaphore>,
    large_stream_permits: Arc<Semaphore>,
    small_stream_permits: Arc<Semaphore>,
}

pub(in crate::blob) struct DirectoryBackend {
    volume: DirectoryVolume,
    files: BlobFiles,
}

impl DirectoryVolume {
    pub fn new(path: &Path) -> Self {
        // The process may change its working directory.
        let path = std::path::absolute(path).unwrap_or_else(|_| path.to_owned());
        Self {
            path: path.into(),
            durable_directories: Arc::default(),
            call_permits: Arc::new(Semaphore::new(MAX_CONCURRENT_CALLS)),
            listing_permits: Arc::new(Semaphore::new(MAX_CONCURRENT_LISTINGS)),
            large_stream_permits: Arc::new(Semaphore::new(MAX_LARGE_STREAMS)),
            small_stream_permits: Arc::new(Semaphore::new(MAX_SMALL_STREAMS)),
        }
    }

    /// Like [`Volume::open_backend`], with the streaming calls.
    pub fn open_directory_backend(&self, label: Option<VolumeLabel>) -> DirectoryBackend {
        let (volume, path) = (self.clone(), self.path.clone());
        let files = BlobFiles {
            path,
            label,
            durable_directories: self.durable_directories.clone(),
        };
        DirectoryBackend { volume, files }
    }

    /// Fails if the directory has a label, and its disk is full or read-only.
    pub async fn check_disk(&self) -> Result<(), BackendError> {
        self.run_call(label::check_disk).await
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
        call: impl FnOnce(&Path) -> Result<T, BackendError> + Send + 'static,
    ) -> Result<T, BackendError> {
        let path = self.path.clone();
        run_with_permit(&self.call_permits, move || call(&path)).await
    }
}

async fn run_with_permit<T: Send + 'static>(
    permits: &Arc<Semaphore>,
    call: impl FnOnce() -> T + Send + 'static,
) -> T {
    let permit = permits.clone().acquire_owned().await;
    run_blocking(move || {
        // The thread holds the permit, because cancelling the caller does not stop the thread.
        let _permit = permit;
        call()
    })
    .await
}

#[async_trait]
impl Volume for DirectoryVolume {
    async fn read_label(&self) -> Result<Option<VolumeLabel>, BackendError> {
        (self.run_call(|path| label::read_label(Root::open(path)?.as_ref()))).await
    }

    async fn write_label(
        &self,
        label: VolumeLabel,
        condition: LabelCondition,
    ) -> Result<(), BackendError> {
        (self.run_call(move |path| label::write_label(path, label, condition))).await
    }

    fn open_backend(&self, expected: Option<VolumeLabel>) -> Arc<dyn Backend> {
        Arc::new(self.open_directory_backend(expected))
    }
}

impl DirectoryBackend {
    async fn run_call<T: Send + 'static>(
        &self,
        call: impl FnOnce(&BlobFiles) -> Result<T, BackendError> + Send + 'static,
    ) -> Result<T, BackendError> {
        let files = self.files.clone();
        self.volume.run_call(move |_| call(&files)).await
    }
}

#[async_trait]
impl Backend for DirectoryBackend {
    fn get_name(&self) -> String {
        self.files.path.display().to_string()
    }

    async fn put(&self, name: &BlobName, content: Bytes) -> Result<(), BackendError> {
        let name = name.clone();
        self.run_call(move |files| {
            files.write_blob(&name, content.len(), |file| {
                Ok(write_content(file, &content)?)
            })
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
        let (files, directory) = (self.files.clone(), directory.to_owned());
        let list_blobs = move || files.list_blobs(&directory);
        run_with_permit(&self.volume.listing_permits, list_blobs).await
    }

    async fn delete(&self, name: &BlobName) -> Result<(), BackendError> {
        let name = name.clone();
        self.run_call(move |files| files.delete_blob(&name)).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn listings_take_no_permit_of_other_calls() {
        let directory = tempfile::tempdir().unwrap();
        let backend = DirectoryVolume::new(directory.path()).open_directory_backend(None);
        let call_permits = &backend.volume.call_permits;
        let _permits = call_permits.acquire_many(MAX_CONCURRENT_CALLS as u32).await;
        let timeout = std::time::Duration::from_secs(30);
        let names = tokio::time::timeout(timeout, backend.list("batches")).await;
        assert!(names.unwrap().unwrap().is_empty());
    }
}
