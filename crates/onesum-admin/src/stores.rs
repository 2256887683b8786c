//! `onesum add-store` and `onesum set-store`: label a volume, and then name it in the map.
//!
//! A new volume id is a hash of random ids that the map already has. So a command that is repeated
//! after a crash recognizes the label that it has written, and needs no record of its progress.

use std::sync::Arc;
use std::time::Duration;

use borsh::BorshSerialize;
use onesum_protocol::Digest;
use onesum_storage::{
    BackendError, BlobStore, ClusterMap, LabelCondition, StoreAddress, StoreId, StoreRecord,
    StoreState, Volume, VolumeId, VolumeLabel, Zone, write_volume_map,
};
use tokio::time::timeout;

use crate::error::{AdminError, Result};
use crate::{Admin, VerifiedLedger};

/// Bounds a call to a volume on a hung disk.
const LABEL_TIMEOUT: Duration = Duration::from_secs(30);

/// The arguments of [`VerifiedLedger::add_store`].
#[derive(Clone)]
pub struct NewStore {
    /// Where the aggregators reach the store.
    pub address: StoreAddress,
    /// By default the store is a zone of its own.
    pub zone: Option<Zone>,
    /// The id that the caller has given to the store's node, if any.
    pub expected_id: Option<StoreId>,
    /// The disk of a store server that does not run yet. It is labelled instead of the address.
    pub local_volume: Option<Arc<dyn Volume>>,
}

/// The arguments of [`VerifiedLedger::set_store`].
#[derive(Clone, Debug, Default)]
pub struct StoreChange {
    /// By default the store keeps its address.
    pub address: Option<StoreAddress>,
    /// By default the store keeps its zone.
    pub zone: Option<Zone>,
    /// Whether the address has an empty volume, which replaces the store's. Otherwise it has the store's label.
    pub is_formatted: bool,
}

impl VerifiedLedger<'_> {
    /// Formats an empty volume, and has every aggregator write checkpoints to it.
    pub async fn add_store(&self, store: NewStore) -> Result<StoreId> {
        let add_to = |map: &mut ClusterMap| {
            let volume_id = derive_added_id(map, &store.address, count_removed_stores(map));
            let known = (map.stores.iter()).find(|(_, known)| known.volume_id == volume_id);
            let id = match known {
                Some((&id, _)) => id,
                None => map.add_store(StoreRecord {
                    volume_id,
                    address: store.address.clone(),
                    zone: (store.zone.clone()).unwrap_or(map.next_store_id.into()),
                    is_archive: false,
                    state: StoreState::Active,
                })?,
            };
            match store.expected_id.filter(|&expected| expected != id) {
                Some(expected) => Err(AdminError::OtherStoreId {
                    expected,
                    actual: id,
                }),
                None => Ok(id),
            }
        };
        let mut planned = self.fetch_map().await?;
        let is_listed = (planned.stores.values()).any(|known| known.address == store.address);
        let id = add_to(&mut planned)?;
        let label = planned.get_label(planned.get_store(id)?);
        // A repetition must not label a disk that was emptied after the store had joined.
        if !is_listed {
            let target =
                self.admin
                    .select_target(id, &store.address, store.local_volume.clone())?;
            let is_earlier_attempt = |found: &VolumeLabel| {
                (0..count_removed_stores(&planned)).any(|count| {
                    found.volume_id == derive_added_id(&planned, &store.address, count)
                })
            };
            // A removal since an unfinished attempt has changed the id. A removed store itself has blobs.
            let condition = match target.read_label().await?.filter(is_earlier_attempt) {
                Some(found) if !target.has_blobs(found).await? => LabelCondition::Labelled(found),
                _ => LabelCondition::Empty,
            };
            target.write_label(label, condition).await?;
        }
        let has_label = |map: &ClusterMap, id| {
            map.stores
                .get(&id)
                .is_some_and(|store| map.get_label(store) == label)
        };
        let mut map = self
            .change_map(|map| {
                let id = add_to(map)?;
                has_label(map, id)
                    .then_some(())
                    .ok_or(AdminError::StoreChanged(id))
            })
            .await?;
        add_to(&mut map)
    }

    /// Gives store `id` a new volume id, so that any other disk with its label fails every request.
    /// Returns the map. A formatted store has no blobs until a repair.
    pub async fn set_store(&self, id: StoreId, change: StoreChange) -> Result<ClusterMap> {
        let map = self.fetch_map().await?;
        let old = map.get_store(id)?;
        let address = change.address.as_ref().unwrap_or(&old.address);
        let target = self.admin.open_target(id, address)?;
        let found = target.read_label().await?;
        let new_label = VolumeLabel {
            cluster_id: map.cluster_id,
            volume_id: VolumeId(derive_id(&("next volume", old.volume_id))),
        };
        let is_repetition =
            change.is_formatted && *address == old.address && found == Some(map.get_label(old));
        let volume_id = if is_repetition {
            old.volume_id
        } else {
            new_label.volume_id
        };
        let apply_change = |map: &mut ClusterMap| {
            let mut store = map.get_store(id)?.clone();
            let is_applied = (store.volume_id, &store.address) == (volume_id, address);
            if !is_applied && store.volume_id != old.volume_id {
                return Err(AdminError::StoreChanged(id));
            }
            (store.volume_id, store.address) = (volume_id, address.clone());
            store.zone = change.zone.clone().unwrap_or(store.zone);
            map.stores.insert(id, store);
            Ok(map.validate()?)
        };
        apply_change(&mut map.clone())?;
        if change.is_formatted && *address != old.address && map.list_archive_ids() == [id] {
            let has_blobs = async {
                let source = self.admin.open_target(id, &old.address)?;
                source.has_blobs(map.get_label(old)).await
            };
            // A disk that does not answer with its label is lost.
            if has_blobs.await.unwrap_or(false) {
                return Err(AdminError::OnlyArchiveStore(id));
            }
        }
        if !is_repetition {
            let address = address.to_string();
            let condition = match found {
                None if change.is_formatted => LabelCondition::Empty,
                None => return Err(AdminError::VolumeUnlabelled { id, address }),
                // It has this label after a crash of this command, and may be of the cluster before a recovery.
                Some(found) if found.volume_id == volume_id => LabelCondition::Labelled(found),
                Some(found) if change.is_formatted => {
                    return Err(AdminError::VolumeInUse { id, address, found });
                }
                Some(found) if found.volume_id == old.volume_id => LabelCondition::Labelled(found),
                Some(found) => return Err(AdminError::OtherVolume { id, address, found }),
            };
            target.write_label(new_label, condition).await?;
        }
        let record_format = async || match change.is_formatted && old.is_archive {
            true => self.admin.record_unrepaired_store().await,
            false => Ok(()),
        };
        // The first record outlasts a crash. The second outlasts a repair that used the earlier map.
        record_format().await?;
        let map = self.change_map(apply_change).await?;
        record_format().await?;
        Ok(map)
    }
}

/// With `removed_count`, the disk of a removed store does not pass for a later store at its address.
fn derive_added_id(map: &ClusterMap, address: &StoreAddress, removed_count: usize) -> VolumeId {
    VolumeId(derive_id(&(
        "added store",
        map.cluster_id,
        address,
        removed_count,
    )))
}

fn count_removed_stores(map: &ClusterMap) -> usize {
    usize::from(map.next_store_id.0) - map.stores.len()
}

/// A volume that a command is about to label as store `id`.
pub(crate) struct LabelTarget {
    id: StoreId,
    address: StoreAddress,
    volume: Arc<dyn Volume>,
}

impl Admin {
    pub(crate) fn open_target(&self, id: StoreId, address: &StoreAddress) -> Result<LabelTarget> {
        self.select_target(id, address, None)
    }

    /// Uses `local_volume`, if there is one, instead of the volume at `address`.
    pub(crate) fn select_target(
        &self,
        id: StoreId,
        address: &StoreAddress,
        local_volume: Option<Arc<dyn Volume>>,
    ) -> Result<LabelTarget> {
        Ok(LabelTarget {
            id,
            address: address.clone(),
            volume: local_volume.map_or_else(|| self.get_stores().opener().open(address), Ok)?,
        })
    }
}

impl LabelTarget {
    pub async fn read_label(&self) -> Result<Option<VolumeLabel>> {
        self.run_call(self.volume.read_label()).await
    }

    pub async fn write_label(&self, label: VolumeLabel, condition: LabelCondition) -> Result<()> {
        self.run_call(self.volume.write_label(label, condition))
            .await
    }

    pub async fn write_map(&self, label: VolumeLabel, map: &ClusterMap) -> Result<()> {
        self.run_call(write_volume_map(&*self.volume, label, map))
            .await
    }

    async fn has_blobs(&self, label: VolumeLabel) -> Result<bool> {
        let blobs = BlobStore::from_backends(vec![self.volume.open_backend(Some(label))])?;
        Ok(!blobs.list("").await?.is_empty())
    }

    async fn run_call<T>(&self, call: impl Future<Output = Result<T, BackendError>>) -> Result<T> {
        run_volume_call(call).await.map_err(|error| {
            let (id, address) = (self.id, self.address.to_string());
            AdminError::Label { id, address, error }
        })
    }
}

pub(crate) async fn run_volume_call<T>(
    call: impl Future<Output = Result<T, BackendError>>,
) -> Result<T, BackendError> {
    (timeout(LABEL_TIMEOUT, call).await).unwrap_or(Err(BackendError::Timeout(LABEL_TIMEOUT)))
}

/// Returns the bytes of a cluster id or volume id. `seed` must include a random value.
pub(crate) fn derive_id(seed: &impl BorshSerialize) -> [u8; 16] {
    let digest = Digest::hash_in_context("onesum v5 storage id", seed);
    std::array::from_fn(|index| digest.0[index])
}
