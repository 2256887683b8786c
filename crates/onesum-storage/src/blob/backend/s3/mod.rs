//! Blobs as objects in an S3 bucket.
//!
//! Each blob is one single-part PUT, so a crash leaves no incomplete multipart upload. Whether an
//! acknowledged object is durable depends on the server; see `spec/storage.md`.
//!
//! The label is reread before each deletion, and before a listing or the absence of a blob is
//! reported. Other calls rely on a check that is at most [`LABEL_CHECK_INTERVAL`] old.

mod client;
mod label;
mod listing;
mod resolver;

use std::ops::Range;
use std::sync::Once;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::TryStreamExt;
use object_store::{GetOptions, ObjectStore, ObjectStoreExt};
use onesum_transport::format_error_chain;
use parking_lot::Mutex;
use tokio::time::Instant;

pub(super) use self::client::BucketClient;
pub use self::client::BucketConfig;
use self::label::S3Volume;
use super::Backend;
use super::download::{read_body, wait_for_progress};
use crate::blob::{BackendError, BlobName};
use crate::volume::check_label;
use crate::{Volume, VolumeLabel};

/// A check before every write would add a round trip to each receipt.
const LABEL_CHECK_INTERVAL: Duration = Duration::from_secs(2);

struct S3Backend {
    volume: S3Volume,
    label: Option<VolumeLabel>,
    /// When the latest check of the label started, unless it failed.
    check_time: Mutex<Option<Instant>>,
    versioning_warning: Once,
}

impl S3Backend {
    fn new(volume: S3Volume, label: Option<VolumeLabel>) -> Self {
        Self {
            volume,
            label,
            check_time: Mutex::default(),
            versioning_warning: Once::new(),
        }
    }

    async fn check_label(&self) -> Result<(), BackendError> {
        let start_time = Instant::now();
        let found = wait_for_progress(self.volume.read_label()).await?;
        let result = found.and_then(|found| Ok(check_label(found, self.label)?));
        *self.check_time.lock() = result.is_ok().then_some(start_time);
        result
    }

    async fn check_label_if_due(&self) -> Result<(), BackendError> {
        let check_time = *self.check_time.lock();
        match check_time {
            Some(time) if time.elapsed() < LABEL_CHECK_INTERVAL => Ok(()),
            _ => self.check_label().await,
        }
    }

    async fn download_object(
        &self,
        name: &BlobName,
        options: GetOptions,
    ) -> Result<Bytes, BackendError> {
        self.check_label_if_due().await?;
        let key = name.to_string().into();
        match wait_for_progress(self.volume.bucket.get_opts(&key, options)).await? {
            Ok(object) => {
                read_body(object.range.end - object.range.start, object.into_stream()).await
            }
            Err(error) if is_missing_key(&error) => {
                self.check_label().await?;
                Err(BackendError::Missing)
            }
            Err(error) => Err(BackendError::from_cause(error)),
        }
    }
}

#[async_trait]
impl Backend for S3Backend {
    fn get_name(&self) -> String {
        self.volume.name.clone()
    }

    async fn put(&self, name: &BlobName, content: Bytes) -> Result<(), BackendError> {
        self.check_label_if_due().await?;
        let key = name.to_string().into();
        let version = match self.volume.bucket.put(&key, content.clone().into()).await {
            Ok(result) => result.version,
            // Several nodes can store the same certificate at once, and some services take one write
            // per second and key. One of those writes suffices.
            Err(error)
                if has_status(&error, "429 Too Many Requests")
                    && self.get(name).await == Ok(content) =>
            {
                None
            }
            Err(error) => return Err(BackendError::from_cause(error)),
        };
        // An object that is written while versioning is suspended has the version "null".
        if version.is_some_and(|version| version != "null") {
            self.versioning_warning.call_once(|| {
                tracing::warn!(
                    backend = self.volume.name,
                    "the bucket has versioning, so it keeps every checkpoint and health probe; \
                     suspend versioning, or expire noncurrent versions with a lifecycle rule"
                );
            });
        }
        Ok(())
    }

    async fn get(&self, name: &BlobName) -> Result<Bytes, BackendError> {
        self.download_object(name, GetOptions::new()).await
    }

    async fn get_range(&self, name: &BlobName, range: Range<usize>) -> Result<Bytes, BackendError> {
        let range = range.start as u64..range.end as u64;
        (self.download_object(name, GetOptions::new().with_range(Some(range)))).await
    }

    async fn list(&self, directory: &str) -> Result<Vec<BlobName>, BackendError> {
        let mut objects = self.volume.bucket.list(Some(&directory.into()));
        let mut names = Vec::new();
        while let Some(object) = wait_for_progress(objects.try_next())
            .await?
            .map_err(BackendError::from_cause)?
        {
            names.extend(object.location.as_ref().parse::<BlobName>());
        }
        self.check_label().await?;
        Ok(names)
    }

    async fn delete(&self, name: &BlobName) -> Result<(), BackendError> {
        self.check_label().await?;
        match self.volume.bucket.delete(&name.to_string().into()).await {
            Err(error) if !is_missing_key(&error) => Err(BackendError::from_cause(error)),
            _ => Ok(()),
        }
    }
}

/// `object_store` shows most statuses only in its messages.
fn has_status(error: &object_store::Error, status: &str) -> bool {
    format_error_chain(error).contains(status)
}

/// A missing bucket or a wrong endpoint also gives status 404; only the error code tells them apart.
fn is_missing_key(error: &object_store::Error) -> bool {
    matches!(error, object_store::Error::NotFound { .. })
        && format_error_chain(error).contains("NoSuchKey")
}
