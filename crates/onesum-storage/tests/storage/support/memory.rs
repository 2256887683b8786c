//! Formatted stores in memory, each with its own fault injector.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use onesum_storage::testing::{FaultInjector, MemoryBackend, MemoryVolumes, build_map};
use onesum_storage::{
    Backend, BlobName, CheckpointLocation, CheckpointStore, ClusterMap, LedgerId, StoreId,
    StoreOptions, StoreRecord, StoreSet, StoreState, VolumeId,
};
use tokio::time::sleep;

pub const CONTENT: Bytes = Bytes::from_static(b"content");
const BACKEND_COUNT: usize = 10;

/// `store-N` has index N in `backends` and `faults`.
pub struct Fixture {
    pub stores: StoreSet,
    pub checkpoints: CheckpointStore,
    pub volumes: MemoryVolumes,
    pub backends: [MemoryBackend; BACKEND_COUNT],
    pub faults: [FaultInjector; BACKEND_COUNT],
}

impl Fixture {
    /// Each store is its own zone, and the first three are the archive.
    pub async fn new(store_count: usize) -> Self {
        Self::with_archive(store_count, 3).await
    }

    pub async fn with_archive(store_count: usize, archive_count: usize) -> Self {
        let zones = ["a", "b", "c", "d", "e", "f", "g", "h", "i"];
        Self::with_zones(&zones[..store_count], archive_count, None).await
    }

    pub async fn with_zones(
        zones: &[&str],
        archive_count: usize,
        local_zone: Option<&str>,
    ) -> Self {
        let (map, volumes) = (
            build_map(LedgerId::Memory(0), zones, archive_count),
            MemoryVolumes::new(),
        );
        volumes.format(&map).await;
        let faults: [_; BACKEND_COUNT] = std::array::from_fn(|_| FaultInjector::new());
        let injectors = faults.clone();
        let options = StoreOptions {
            zone: local_zone.map(|zone| zone.parse().unwrap()),
            wrap_backend: Some(Arc::new(move |id: StoreId, backend| {
                injectors[usize::from(id.0)].wrap_backend(backend)
            })),
            ..StoreOptions::default()
        };
        let stores = StoreSet::open(&map, volumes.opener(), options).unwrap();
        Self {
            checkpoints: CheckpointStore::new(stores.clone()),
            stores,
            backends: std::array::from_fn(|index| {
                volumes.get(&format!("blobs/{index}").parse().unwrap())
            }),
            volumes,
            faults,
        }
    }

    pub fn get_map(&self) -> ClusterMap {
        (*self.stores.get_map().unwrap()).clone()
    }

    /// Adds a formatted store to `map`, outside the archive.
    pub async fn add_store(&self, map: &mut ClusterMap, zone: &str) {
        let index = map.next_store_id.0;
        let store = StoreRecord {
            volume_id: VolumeId([index as u8; 16]),
            address: format!("blobs/{index}").parse().unwrap(),
            zone: zone.parse().unwrap(),
            is_archive: false,
            state: StoreState::Active,
        };
        map.add_store(store).unwrap();
        self.volumes.format(map).await;
    }

    /// Gives a store an empty volume, as `onesum set-store --format` does.
    pub async fn replace_disk(&self, index: usize) {
        self.backends[index].clear();
        let mut map = self.get_map();
        map.version += 1;
        let store = map.stores.get_mut(&StoreId(index as u16)).unwrap();
        store.volume_id.0[0] += 1;
        self.volumes.format(&map).await;
        self.stores.apply_map(&map).unwrap();
    }

    pub async fn put_checkpoint(&self) -> CheckpointLocation {
        let written = self.checkpoints.put("checkpoints", CONTENT).await;
        written.unwrap().location
    }

    /// Lets background calls finish, and lists the backends with an intact copy of `name`.
    pub async fn list_holders(&self, name: &BlobName) -> Vec<usize> {
        sleep(Duration::from_millis(1)).await;
        let reads = join_all(self.backends.iter().map(|backend| backend.get(name))).await;
        let is_intact = |index: &usize| {
            (reads[*index].as_ref()).is_ok_and(|content| blake3::hash(content) == name.digest)
        };
        Vec::from_iter((0..BACKEND_COUNT).filter(is_intact))
    }

    pub fn count_calls(&self) -> usize {
        let calls = self.faults.iter().flat_map(FaultInjector::take_calls);
        calls.count()
    }
}
