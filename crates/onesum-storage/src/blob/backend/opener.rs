//! Turns an address of the cluster map into a volume, with what only this node knows.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use onesum_transport::ClientTls;

use super::remote::RemoteVolume;
use super::s3::BucketClient;
use super::{Backend, BucketConfig, DirectoryVolume};
use crate::blob::store_client::apply_timeout;
use crate::{BackendError, BlobError, BlobName, LabelCondition, StoreAddress, Volume, VolumeLabel};

/// Bounds a read or write of a label, which takes a few small requests.
const LABEL_TIMEOUT: Duration = Duration::from_secs(20);

type OpenVolume = dyn Fn(&StoreAddress) -> Result<Arc<dyn Volume>, BlobError> + Send + Sync;

/// Opens the volume at an address. It holds a node's storage root and credentials.
#[derive(Clone)]
pub struct VolumeOpener(Arc<OpenVolume>);

/// Gives the label calls of a volume their timeout. A store's client does that for its blobs.
struct BoundedVolume(Arc<dyn Volume>);

/// Stands for a store that this node cannot open, so that the other stores stay usable.
struct UnusableBackend {
    name: String,
    error: BackendError,
}

impl VolumeOpener {
    /// Reads the secrets of `buckets`, and contacts nothing. `storage_root` is the base of relative
    /// paths, and `tls` applies to `https` store servers.
    pub fn new(
        storage_root: Option<&Path>,
        buckets: &[BucketConfig],
        tls: Option<&ClientTls>,
    ) -> Result<Self, BlobError> {
        let buckets: Result<Vec<_>, _> = buckets.iter().map(BucketClient::new).collect();
        let (buckets, tls) = (buckets?, tls.cloned());
        let storage_root = storage_root.map(Path::to_owned);
        Ok(Self::from_fn(move |address| {
            let reject = |reason: &str| BlobError::Configuration(format!("{address}: {reason}"));
            match address {
                StoreAddress::Directory { path } => {
                    let path = match &storage_root {
                        Some(storage_root) => storage_root.join(path),
                        None if Path::new(path).is_absolute() => PathBuf::from(path),
                        None => return Err(reject("a relative path needs `storage_root`")),
                    };
                    Ok(Arc::new(DirectoryVolume::new(&path)))
                }
                StoreAddress::Server { url } => Ok(Arc::new(RemoteVolume::new(url, tls.as_ref())?)),
                StoreAddress::Bucket { .. } => {
                    let volume = (buckets.iter()).find_map(|bucket| bucket.open_volume(address));
                    let reason = "no [[buckets]] table has this endpoint and bucket";
                    Ok(Arc::new(volume.ok_or_else(|| reject(reason))??))
                }
            }
        }))
    }

    /// Opens each address with `open_volume`.
    pub fn from_fn(
        open_volume: impl Fn(&StoreAddress) -> Result<Arc<dyn Volume>, BlobError>
        + Send
        + Sync
        + 'static,
    ) -> Self {
        Self(Arc::new(open_volume))
    }

    /// Opens the volume at `address` without contacting it. Its label calls have a bounded timeout.
    pub fn open(&self, address: &StoreAddress) -> Result<Arc<dyn Volume>, BlobError> {
        Ok(Arc::new(BoundedVolume((self.0)(address)?)))
    }

    /// Returns the blobs at `address`, or a backend that fails each call with the reason.
    pub(in crate::blob) fn open_backend(
        &self,
        address: &StoreAddress,
        label: VolumeLabel,
    ) -> Arc<dyn Backend> {
        match (self.0)(address) {
            Ok(volume) => volume.open_backend(Some(label)),
            Err(error) => Arc::new(UnusableBackend {
                name: address.to_string(),
                error: BackendError::from_cause(error),
            }),
        }
    }
}

#[async_trait]
impl Volume for BoundedVolume {
    async fn read_label(&self) -> Result<Option<VolumeLabel>, BackendError> {
        apply_timeout(LABEL_TIMEOUT, self.0.read_label()).await
    }

    async fn write_label(
        &self,
        label: VolumeLabel,
        condition: LabelCondition,
    ) -> Result<(), BackendError> {
        apply_timeout(LABEL_TIMEOUT, self.0.write_label(label, condition)).await
    }

    fn open_backend(&self, expected: Option<VolumeLabel>) -> Arc<dyn Backend> {
        self.0.open_backend(expected)
    }
}

#[async_trait]
impl Backend for UnusableBackend {
    fn get_name(&self) -> String {
        self.name.clone()
    }

    async fn put(&self, _: &BlobName, _: Bytes) -> Result<(), BackendError> {
        Err(self.error.clone())
    }

    async fn get(&self, _: &BlobName) -> Result<Bytes, BackendError> {
        Err(self.error.clone())
    }

    async fn list(&self, _: &str) -> Result<Vec<BlobName>, BackendError> {
        Err(self.error.clone())
    }

    async fn delete(&self, _: &BlobName) -> Result<(), BackendError> {
        Err(self.error.clone())
    }
}
