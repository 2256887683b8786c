//! The bodies of the cluster map on the stores, which outlast the loss or rollback of the ledger.
//!
//! A body is written before the ledger has it. So a body alone proves nothing: a version can have
//! several, and only the digest that the replicas hold says which one is in service.

use std::cmp::Reverse;

use bytes::Bytes;
use futures::future::join_all;
use futures::stream::{FuturesUnordered, StreamExt};

use super::fan_out::FanOut;
use super::name::MAP_DIRECTORY;
use super::store_client::{BASE_TIMEOUT, apply_timeout};
use super::{BackendError, BackendFailure, BlobError, BlobName, StoreSet};
use crate::{ClusterMap, StoreId, StoreRecord, Volume, VolumeLabel};

impl StoreSet {
    /// Writes the body of `map` to every store of `map`, which need not be applied. Returns the
    /// failures, and fails only if no store took it: a command must work while most stores are lost.
    pub async fn write_map(&self, map: &ClusterMap) -> Result<Vec<BackendFailure>, BlobError> {
        let stores = self.build_list(map, self.get_list().ok().as_deref())?;
        let (name, content) = encode_body(map);
        let mut writes = FanOut::start_all(stores.clients, |client| {
            client.put(name.clone(), content.clone())
        });
        writes.wait_for_all().await;
        writes.wait_for_successes(1).await?;
        Ok(writes.list_failures())
    }

    /// Returns the map with `digest`. It reads the volume at each address of the current map whatever
    /// its label, because the map that it seeks may have changed the labels.
    pub async fn find_map(&self, digest: [u8; 32]) -> Result<ClusterMap, BlobError> {
        let current = self.get_map().ok_or(BlobError::NoMap)?;
        let reads = (current.stores.iter())
            .map(|(&id, store)| self.read_store_maps(id, store, |name| name.digest == digest));
        let (mut reads, mut failures) = (FuturesUnordered::from_iter(reads), Vec::new());
        while let Some(result) = reads.next().await {
            match result.map(|mut maps| maps.pop()) {
                Ok(Some(map)) => return Ok(map),
                Ok(None) => {}
                Err(failure) => failures.push(failure),
            }
        }
        Err(match failures.is_empty() {
            true => BlobError::MapNotFound(digest),
            false => BlobError::Unavailable(failures),
        })
    }

    /// Returns the distinct maps of this cluster that have the highest version on any store. It fails
    /// only if no store answers.
    pub async fn find_latest_maps(&self) -> Result<Vec<ClusterMap>, BlobError> {
        let current = self.get_map().ok_or(BlobError::NoMap)?;
        let reads =
            (current.stores.iter()).map(|(&id, one)| self.read_store_maps(id, one, |_| true));
        let (mut maps, mut failures) = (Vec::new(), Vec::new());
        for result in join_all(reads).await {
            match result {
                Ok(store_maps) => maps.extend(store_maps),
                Err(failure) => failures.push(failure),
            }
        }
        if failures.len() == current.stores.len() {
            return Err(BlobError::Unavailable(failures));
        }
        maps.retain(|map| map.cluster_id == current.cluster_id);
        let latest_version = maps.iter().map(|map| map.version).max();
        maps.retain(|map| Some(map.version) == latest_version);
        maps.sort_by_cached_key(ClusterMap::compute_digest);
        maps.dedup();
        Ok(maps)
    }

    async fn read_store_maps(
        &self,
        id: StoreId,
        store: &StoreRecord,
        is_selected: impl Fn(&BlobName) -> bool,
    ) -> Result<Vec<ClusterMap>, BackendFailure> {
        let result = match self.opener().open(&store.address) {
            Ok(volume) => read_selected_maps(&*volume, is_selected).await,
            Err(error) => Err(BackendError::from_cause(error)),
        };
        result.map_err(|error| BackendFailure::new(id, &store.address, error))
    }
}

/// Writes the body of `map` to `volume`, which must have `label`.
pub async fn write_volume_map(
    volume: &dyn Volume,
    label: VolumeLabel,
    map: &ClusterMap,
) -> Result<(), BackendError> {
    let ((name, content), backend) = (encode_body(map), volume.open_backend(Some(label)));
    apply_timeout(BASE_TIMEOUT, backend.put(&name, content)).await
}

fn encode_body(map: &ClusterMap) -> (BlobName, Bytes) {
    let name = BlobName {
        directory: format!("{MAP_DIRECTORY}/{}", map.version),
        digest: map.compute_digest(),
    };
    (name, map.encode().into())
}

/// Returns the intact maps on `volume`, from the highest version to the lowest. Any label will do, but
/// an unlabelled volume is an error.
pub async fn read_maps(volume: &dyn Volume) -> Result<Vec<ClusterMap>, BackendError> {
    read_selected_maps(volume, |_| true).await
}

async fn read_selected_maps(
    volume: &dyn Volume,
    is_selected: impl Fn(&BlobName) -> bool,
) -> Result<Vec<ClusterMap>, BackendError> {
    let label = apply_timeout(BASE_TIMEOUT, volume.read_label()).await?;
    // An unlabelled volume may be a missing mount, so it shows no absence.
    let label = label.ok_or(crate::LabelMismatch::Unlabelled)?;
    let (backend, mut maps) = (volume.open_backend(Some(label)), Vec::new());
    let mut names = apply_timeout(BASE_TIMEOUT, backend.list(MAP_DIRECTORY)).await?;
    names.retain(is_selected);
    for name in names {
        let content = apply_timeout(BASE_TIMEOUT, backend.get(&name)).await?;
        if blake3::hash(&content) == name.digest {
            maps.push(ClusterMap::decode(&content).map_err(BackendError::from_cause)?);
        }
    }
    maps.sort_by_key(|map| Reverse(map.version));
    Ok(maps)
}
