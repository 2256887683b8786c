//! The archive: blobs on a majority of the archive's stores.
//!
//! Invariant: a put returns only once its blob is durable on a majority, in two zones if the archive
//! spans two. A get returns only content that matches its digest.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::BoxFuture;

use super::backend::DirectoryVolume;
use super::fan_out::{FanOut, read_intact_copy};
use super::hedge::MAX_HEDGE_DELAY;
use super::name::{is_internal_blob, name_content, parse_list_directory, validate_directory};
use super::store_client::StoreClient;
use super::{Backend, BlobError, BlobName, StoreSet};
use crate::{ClusterMap, Volume};

/// A blob of this many bytes goes to a majority first. The other copies would share the writer's link,
/// and delay that majority by more than a slow store is likely to.
const MIN_STAGGERED_SIZE: usize = 32 << 20;

type MapReader = dyn Fn() -> BoxFuture<'static, Result<ClusterMap, String>> + Send + Sync;

/// Immutable blobs on a majority of the archive's stores. Clones share their connections.
///
/// Every call has a bounded timeout. A minority of slow or dead backends delays a call by at most
/// half a second, or by one second if its transfers are slow or large, and retains bounded memory.
#[derive(Clone)]
pub struct BlobStore {
    stores: StoreSet,
    reader_index: usize,
    read_map: Option<Arc<MapReader>>,
}

/// The result of [`BlobStore::read_listing`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Listing {
    /// What [`BlobStore::list`] returns.
    pub names: Vec<BlobName>,
    /// Whether every store of the archive answered. Otherwise a blob that has lost copies may exist
    /// although `names` lacks it.
    pub is_complete: bool,
    /// Those of `names` that fewer stores have listed than a put needs. Their put may have failed.
    pub underreplicated_names: Vec<BlobName>,
}

impl BlobStore {
    /// Uses the archive of `stores`.
    pub fn new(stores: StoreSet) -> Self {
        Self {
            stores,
            reader_index: 0,
            read_map: None,
        }
    }

    /// Opens an unlabelled directory, such as a backup, as an archive. The first put creates it.
    pub fn open_directory(path: &Path) -> Self {
        let backend = DirectoryVolume::new(path).open_backend(None);
        Self::from_backends(vec![backend]).expect("an archive may have one store")
    }

    /// Builds an archive of all `backends`. See [`StoreSet::from_backends`].
    pub fn from_backends(backends: Vec<Arc<dyn Backend>>) -> Result<Self, BlobError> {
        let archive_count = backends.len();
        StoreSet::from_backends(backends, archive_count).map(Self::new)
    }

    /// Selects the store at which reads start, among those of the local zone if it has any.
    /// Every node reads a new result at once, so each should
    /// have a random `reader_index`.
    pub fn with_reader_index(self, reader_index: usize) -> Self {
        Self {
            reader_index,
            ..self
        }
    }

    /// Makes each put end with `read_map`, a linearizable read of the map, which a command changes
    /// before it lists the blobs. The put fails unless that map keeps the stores with which it began.
    pub fn with_map_reader(
        self,
        read_map: impl Fn() -> BoxFuture<'static, Result<ClusterMap, String>> + Send + Sync + 'static,
    ) -> Self {
        Self {
            read_map: Some(Arc::new(read_map)),
            ..self
        }
    }

    /// Returns the archive of [`StoreSet::with_prefix`].
    pub fn with_prefix(&self, prefix: &str) -> Self {
        Self {
            stores: self.stores.with_prefix(prefix),
            ..self.clone()
        }
    }

    /// All stores, including those outside the archive.
    pub fn stores(&self) -> &StoreSet {
        &self.stores
    }

    /// Writes `content` to every store of the archive, and returns once it is durable on a majority,
    /// in two zones.
    pub async fn put(&self, directory: &str, content: Bytes) -> Result<BlobName, BlobError> {
        let name = name_content(directory, &content).await?;
        let stores = self.stores.get_list()?;
        let mut targets = stores.archive.clone();
        targets.sort_by_cached_key(|client| client.is_degraded());
        let mut writes = FanOut::new(targets, MAX_HEDGE_DELAY, |client| {
            client.put(name.clone(), content.clone())
        });
        if content.len() < MIN_STAGGERED_SIZE {
            writes.start_remaining();
        }
        writes.wait_until_met(stores.archive_requirement).await?;
        writes.start_remaining();
        writes.detach_remaining(content.len());
        if let (Some(read_map), Some(initial_map)) = (&self.read_map, &stores.map) {
            let map = read_map().await.map_err(BlobError::StoresChanged)?;
            if !map.keeps_stores_of(initial_map) {
                let reason = format!("the cluster map now has version {}", map.version);
                return Err(BlobError::StoresChanged(reason));
            }
        }
        Ok(name)
    }

    /// Returns the content of `name`, checked against its digest, and rewrites any corrupt copy
    /// that it meets.
    ///
    /// Fails with [`BlobError::NotFound`] only if every backend answered that it has no intact copy.
    pub async fn get(&self, name: &BlobName) -> Result<Bytes, BlobError> {
        let hedge_delay = self.stores.hedge_delay().get_delay();
        read_intact_copy(self.list_sources(name)?, name, hedge_delay).await
    }

    /// Returns the bytes of `name` in `range`. No digest covers them, so the caller must check them.
    pub async fn get_range(
        &self,
        name: &BlobName,
        range: Range<usize>,
    ) -> Result<Bytes, BlobError> {
        let hedge_delay = self.stores.hedge_delay().get_delay();
        let mut reads = FanOut::new(self.list_sources(name)?, hedge_delay, |client| {
            client.get_range(name.clone(), range.clone())
        });
        reads.wait_for_copy(name).await
    }

    /// Orders the archive for a read of `name`.
    fn list_sources(&self, name: &BlobName) -> Result<Vec<Arc<StoreClient>>, BlobError> {
        validate_directory(&name.directory)?;
        let mut sources = self.stores.get_list()?.archive.clone();
        let first_index = self.reader_index % sources.len();
        sources.rotate_left(first_index);
        self.stores.sort_for_reading(&mut sources);
        Ok(sources)
    }

    /// Returns the sorted names in `directory` and below it; `""` is the root.
    ///
    /// The result is the union over at least a majority, so it includes every blob that was put
    /// and not deleted. It may include blobs whose put or delete reached only some backends.
    pub async fn list(&self, directory: &str) -> Result<Vec<BlobName>, BlobError> {
        Ok(self.read_listing(directory).await?.names)
    }

    /// Like [`Self::list`], for a caller that concludes something from the absence of a name.
    pub async fn read_listing(&self, directory: &str) -> Result<Listing, BlobError> {
        self.collect_listing(directory, false).await
    }

    /// Like [`Self::list`], but waits for a slow store until its call times out.
    pub async fn list_every_store(&self, directory: &str) -> Result<Vec<BlobName>, BlobError> {
        Ok(self.collect_listing(directory, true).await?.names)
    }

    /// Like [`Self::read_listing`]. With `waits_for_slow_stores`, it waits as [`Self::list_every_store`] does.
    pub async fn collect_listing(
        &self,
        directory: &str,
        waits_for_slow_stores: bool,
    ) -> Result<Listing, BlobError> {
        let directory = parse_list_directory(directory)?;
        let stores = self.stores.get_list()?;
        let mut listings = FanOut::start_all(stores.archive.clone(), |client| {
            client.list(directory.to_owned())
        });
        listings
            .wait_for_successes(stores.get_majority_count())
            .await?;
        match waits_for_slow_stores {
            true => listings.wait_for_all().await,
            false => listings.wait_for_remaining().await,
        }
        let is_complete = listings.successes.len() == stores.archive.len();
        let mut holder_zones = BTreeMap::<_, Vec<_>>::new();
        for (client, names) in &mut listings.successes {
            for name in names.drain(..).filter(|name| !is_internal_blob(name)) {
                holder_zones.entry(name).or_default().push(&client.zone);
            }
        }
        let underreplicated_names = (holder_zones.iter())
            .filter(|(_, zones)| !stores.archive_requirement.is_met(zones))
            .map(|(name, _)| name.clone())
            .collect();
        Ok(Listing {
            names: holder_zones.into_keys().collect(),
            is_complete,
            underreplicated_names,
        })
    }

    /// Deletes `name` from every reachable backend, and fails if those are not a majority.
    ///
    /// Deleting an absent blob succeeds. A backend that was unreachable keeps its copy, which
    /// [`list`](Self::list) returns later so that the caller can delete it again.
    pub async fn delete(&self, name: &BlobName) -> Result<(), BlobError> {
        validate_directory(&name.directory)?;
        let stores = self.stores.get_list()?;
        let mut deletes =
            FanOut::start_all(stores.archive.clone(), |client| client.delete(name.clone()));
        let result = deletes
            .wait_for_successes(stores.get_majority_count())
            .await;
        deletes.wait_for_remaining().await;
        deletes.detach_remaining(0);
        result
    }
}
