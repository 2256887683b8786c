//! Volumes in memory, which a test can copy, wipe, swap and move between addresses.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;

use crate::volume::check_label;
use crate::{
    Backend, BackendError, BlobName, ClusterId, ClusterMap, LabelCondition, LedgerId, StoreAddress,
    StoreId, StoreRecord, StoreState, TaskSettings, Volume, VolumeId, VolumeLabel, VolumeOpener,
    Zone, select_archive,
};

/// One [`MemoryBackend`] for each address. Clones share them.
#[derive(Clone, Default)]
pub struct MemoryVolumes(Arc<Mutex<BTreeMap<StoreAddress, MemoryBackend>>>);

/// The disk at one address. Clones share it.
///
/// As a [`Volume`] it checks labels like a directory. As a [`Backend`] it ignores the label, so that a
/// test can inspect or damage any disk.
#[derive(Clone)]
pub struct MemoryBackend {
    name: String,
    disk: Arc<Mutex<Disk>>,
    /// The label that each call requires, in a backend from [`Volume::open_backend`].
    required_label: Option<Option<VolumeLabel>>,
}

#[derive(Clone, Default)]
struct Disk {
    label: Option<VolumeLabel>,
    blobs: BTreeMap<BlobName, Bytes>,
}

impl MemoryVolumes {
    /// Returns volumes that are all empty and unlabelled.
    pub fn new() -> Self {
        Self::default()
    }

    /// Returns the disk at `address`.
    pub fn get(&self, address: &StoreAddress) -> MemoryBackend {
        let mut backends = self.0.lock();
        let entry = backends.entry(address.clone());
        (entry.or_insert_with(|| MemoryBackend::new(address.to_string()))).clone()
    }

    /// Returns an opener of these volumes.
    pub fn opener(&self) -> VolumeOpener {
        let volumes = self.clone();
        VolumeOpener::from_fn(move |address| Ok(Arc::new(volumes.get(address))))
    }

    /// Formats each store of `map` that lacks its label. Panics if that volume is not empty.
    pub async fn format(&self, map: &ClusterMap) {
        for (id, store) in &map.stores {
            let (volume, label) = (self.get(&store.address), map.get_label(store));
            let result = volume.write_label(label, LabelCondition::Empty).await;
            result.unwrap_or_else(|error| panic!("cannot format {id}: {error}"));
        }
    }
}

impl MemoryBackend {
    /// Returns an empty, unlabelled disk.
    pub fn new(name: impl Into<String>) -> Self {
        Self {
            name: name.into(),
            disk: Arc::default(),
            required_label: None,
        }
    }

    /// Returns an independent copy of the label and the blobs, like a backup.
    pub fn create_snapshot(&self) -> Self {
        let snapshot = Self::new(&self.name);
        snapshot.restore_snapshot(self);
        snapshot
    }

    /// Replaces the label and the blobs with copies of those of `snapshot`.
    pub fn restore_snapshot(&self, snapshot: &Self) {
        let disk = snapshot.disk.lock().clone();
        *self.disk.lock() = disk;
    }

    /// Deletes the label and every blob, like a replaced disk.
    pub fn clear(&self) {
        *self.disk.lock() = Disk::default();
    }

    /// Exchanges the disks of two addresses.
    pub fn swap_contents(&self, other: &Self) {
        let snapshot = self.create_snapshot();
        self.restore_snapshot(other);
        other.restore_snapshot(&snapshot);
    }

    /// Replaces the disk of `destination` with this one, and leaves this address empty.
    pub fn move_to(&self, destination: &Self) {
        let disk = std::mem::take(&mut *self.disk.lock());
        *destination.disk.lock() = disk;
    }

    fn access_blobs<T>(
        &self,
        access: impl FnOnce(&mut BTreeMap<BlobName, Bytes>) -> T,
    ) -> Result<T, BackendError> {
        let mut disk = self.disk.lock();
        if let Some(required_label) = self.required_label {
            check_label(disk.label, required_label)?;
        }
        Ok(access(&mut disk.blobs))
    }
}

#[async_trait]
impl Volume for MemoryBackend {
    async fn read_label(&self) -> Result<Option<VolumeLabel>, BackendError> {
        Ok(self.disk.lock().label)
    }

    async fn write_label(
        &self,
        label: VolumeLabel,
        condition: LabelCondition,
    ) -> Result<(), BackendError> {
        let mut disk = self.disk.lock();
        if condition.check_label(disk.label, label)?
            && let Some(name) = disk.blobs.keys().next()
        {
            return Err(BackendError::NotEmpty(name.to_string()));
        }
        disk.label = Some(label);
        Ok(())
    }

    fn open_backend(&self, expected: Option<VolumeLabel>) -> Arc<dyn Backend> {
        Arc::new(Self {
            required_label: Some(expected),
            ..self.clone()
        })
    }
}

#[async_trait]
impl Backend for MemoryBackend {
    fn get_name(&self) -> String {
        self.name.clone()
    }

    async fn put(&self, name: &BlobName, content: Bytes) -> Result<(), BackendError> {
        // Like a real backend, this does not retain the caller's buffer.
        let content = Bytes::copy_from_slice(&content);
        self.access_blobs(|blobs| drop(blobs.insert(name.clone(), content)))
    }

    async fn get(&self, name: &BlobName) -> Result<Bytes, BackendError> {
        (self.access_blobs(|blobs| blobs.get(name).cloned())?).ok_or(BackendError::Missing)
    }

    async fn list(&self, directory: &str) -> Result<Vec<BlobName>, BackendError> {
        let is_listed = |name: &&BlobName| Path::new(&name.directory).starts_with(directory);
        self.access_blobs(|blobs| blobs.keys().filter(is_listed).cloned().collect())
    }

    async fn delete(&self, name: &BlobName) -> Result<(), BackendError> {
        self.access_blobs(|blobs| drop(blobs.remove(name)))
    }
}

/// Returns version 1 of a map with one store in each of `zones`, at the addresses `blobs/0`, `blobs/1`
/// and so on. Its cluster and volume ids are the same in every call.
pub fn build_map(ledger_id: LedgerId, zones: &[&str], archive_count: usize) -> ClusterMap {
    let zones = Vec::from_iter(zones.iter().map(|&zone| Zone(zone.into())));
    let archive_flags = select_archive(&zones, archive_count);
    let stores = (0..).zip(zones).zip(archive_flags);
    let stores = BTreeMap::from_iter(stores.map(|((index, zone), is_archive)| {
        let path = format!("blobs/{index}");
        let store = StoreRecord {
            volume_id: VolumeId(u128::from(index).to_be_bytes()),
            address: StoreAddress::Directory { path },
            zone,
            is_archive,
            state: StoreState::Active,
        };
        (StoreId(index), store)
    }));
    ClusterMap {
        cluster_id: ClusterId([0xc1; 16]),
        version: 1,
        ledger_id,
        ledger_endpoints: Vec::new(),
        next_store_id: StoreId(stores.len() as u16),
        stores,
        created_tasks: Default::default(),
        task: TaskSettings {
            round_seconds: 180,
            retained_rounds: 480,
            target_member_count: None,
            max_round_seconds: None,
        },
    }
}
