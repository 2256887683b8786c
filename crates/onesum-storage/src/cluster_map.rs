//! The cluster map, which declares the storage of a deployment and the settings that its nodes share.
//!
//! Only a command changes the map. It replaces the whole map, and raises its version by one.

use std::collections::{BTreeMap, HashMap};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::placement::{ZoneLoss, assess_zone_losses};
use crate::volume::{ClusterId, VolumeId, VolumeLabel};
use crate::{LedgerId, ParseError, StoreAddress, StoreId, Zone};

/// Begins an encoded map, and names its format.
const ENCODING_PREFIX: &[u8] = b"onesum cluster map, version 2\n";

/// All configuration that the nodes of a deployment share.
#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct ClusterMap {
    /// The id in the label of each store.
    pub cluster_id: ClusterId,
    /// 1 for the first map, and one more after each change.
    pub version: u64,
    /// The only ledger that nodes may use.
    pub ledger_id: LedgerId,
    /// The client URLs of that ledger. It is empty for SQLite.
    pub ledger_endpoints: Vec<String>,
    /// The stores, including one that is being removed.
    pub stores: BTreeMap<StoreId, StoreRecord>,
    /// The id of the next store that is added. Batch records name stores, so no id is reused.
    pub next_store_id: StoreId,
    /// The settings of the first task.
    pub task: TaskSettings,
    /// By task id, the settings that replace those with which a delegate created a task.
    pub created_tasks: BTreeMap<[u8; 32], TaskSettings>,
}

/// What the map declares about one store.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StoreRecord {
    /// The id in the store's label. A move or a replacement of the disk changes it.
    pub volume_id: VolumeId,
    /// Where the store is.
    pub address: StoreAddress,
    /// The stores of one zone may be lost together.
    pub zone: Zone,
    /// Whether the store holds results and certificates as well as checkpoints.
    pub is_archive: bool,
    /// Whether the store is being removed.
    pub state: StoreState,
}

/// Whether a store takes new checkpoints.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum StoreState {
    /// It is read and written.
    Active,
    /// It is being removed. It is still read, and takes no new checkpoint.
    Draining,
}

/// The settings of a task that can change in service.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TaskSettings {
    /// The duration of each round that opens from now on.
    pub round_seconds: u32,
    /// How many of the latest rounds keep their sum and member list.
    pub retained_rounds: u64,
    /// The members that a round selects devices for, and with which it closes early.
    pub target_member_count: Option<u32>,
    /// The longest duration of a round that is extended for too few members.
    pub max_round_seconds: Option<u32>,
}

/// A map that breaks a rule, or a change that would make it so.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum MapError {
    /// The bytes are not a map in this release's format.
    #[error("the cluster map is damaged, or was written by another release of onesum")]
    Encoding,
    /// This field is 0.
    #[error("{0} is 0; expected at least 1")]
    Zero(&'static str),
    /// An address or a zone is malformed.
    #[error(transparent)]
    Name(#[from] ParseError),
    /// The archive has this many stores that are not draining. With two, the loss of either would
    /// stop all writes.
    #[error("the archive has {0} stores; use 1, or at least 3")]
    ArchiveSize(usize),
    /// Two stores have one address or one volume id.
    #[error("{0} and {1} have the same address or volume id; each copy needs its own volume")]
    SharedVolume(StoreId, StoreId),
    /// A store's id is not below [`ClusterMap::next_store_id`], or no id is left.
    #[error("the id of {0} is out of range")]
    IdOutOfRange(StoreId),
    /// The map has no such store.
    #[error("the cluster map has no {0}; `onesum configure` lists the stores")]
    UnknownStore(StoreId),
    /// This store is draining, so no other may.
    #[error("the removal of {0} is unfinished; repeat `onesum remove-store {0}` first")]
    RemovalUnfinished(StoreId),
    /// This store's removal has not started.
    #[error("{0} is not draining; run `onesum remove-store {0}`")]
    NotDraining(StoreId),
    /// No store outside the archive can replace this one.
    #[error("the archive needs another store in order to lose {0}; add a store first")]
    NoSuccessor(StoreId),
}

impl ClusterMap {
    /// Checks the rules that every map in service follows.
    pub fn validate(&self) -> Result<(), MapError> {
        let list_counts = |task: &TaskSettings| {
            [
                ("round_seconds", task.round_seconds.into()),
                ("retained_rounds", task.retained_rounds),
            ]
        };
        let tasks = [&self.task].into_iter().chain(self.created_tasks.values());
        let mut counts = [("the map's version", self.version)]
            .into_iter()
            .chain(tasks.flat_map(list_counts));
        if let Some((field, _)) = counts.find(|&(_, count)| count == 0) {
            return Err(MapError::Zero(field));
        }
        let (mut addresses, mut volume_ids) = (BTreeMap::new(), HashMap::new());
        let mut draining_id = None;
        for (&id, store) in &self.stores {
            if id >= self.next_store_id {
                return Err(MapError::IdOutOfRange(id));
            }
            store.zone.0.parse::<Zone>()?;
            let address: StoreAddress = store.address.to_string().parse()?;
            let twin = (addresses.insert(address, id)).or(volume_ids.insert(store.volume_id, id));
            if let Some(twin) = twin {
                return Err(MapError::SharedVolume(twin, id));
            }
            if store.state == StoreState::Draining
                && let Some(other) = draining_id.replace(id)
            {
                return Err(MapError::RemovalUnfinished(other));
            }
        }
        match self.list_active_archive().count() {
            count @ (0 | 2) => Err(MapError::ArchiveSize(count)),
            _ => Ok(()),
        }
    }

    /// Returns the body that the ledger, the stores and each backup hold.
    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = ENCODING_PREFIX.to_vec();
        self.serialize(&mut bytes)
            .expect("a vector takes all bytes");
        bytes
    }

    /// Reverses [`Self::encode`], and validates the result.
    pub fn decode(bytes: &[u8]) -> Result<Self, MapError> {
        let body = bytes.strip_prefix(ENCODING_PREFIX);
        let map = body.and_then(|body| Self::try_from_slice(body).ok());
        let map = map.ok_or(MapError::Encoding)?;
        map.validate().map(|()| map)
    }

    /// Returns the BLAKE3 hash of the body, which is also the digest of its blob.
    pub fn compute_digest(&self) -> [u8; 32] {
        blake3::hash(&self.encode()).into()
    }

    /// Returns the label that `store` must have.
    pub fn get_label(&self, store: &StoreRecord) -> VolumeLabel {
        VolumeLabel {
            cluster_id: self.cluster_id,
            volume_id: store.volume_id,
        }
    }

    /// Returns the record of store `id`.
    pub fn get_store(&self, id: StoreId) -> Result<&StoreRecord, MapError> {
        self.stores.get(&id).ok_or(MapError::UnknownStore(id))
    }

    /// Returns the store that is being removed, if any.
    pub fn find_draining_store(&self) -> Option<StoreId> {
        let mut stores = self.stores.iter();
        stores.find_map(|(&id, store)| (store.state == StoreState::Draining).then_some(id))
    }

    /// Lists the stores of the archive, including a draining one.
    pub fn list_archive_ids(&self) -> Vec<StoreId> {
        let archive = self.stores.iter().filter(|(_, store)| store.is_archive);
        archive.map(|(&id, _)| id).collect()
    }

    /// Returns whether a copy that was placed under `earlier` is as durable under this map: no store
    /// has since been drained, removed, moved, formatted or put in another zone.
    pub fn keeps_stores_of(&self, earlier: &Self) -> bool {
        self.cluster_id == earlier.cluster_id
            && (earlier.stores.iter()).all(|(id, store)| self.stores.get(id) == Some(store))
    }

    /// Says for each zone what its loss does to the stores that are not draining.
    pub fn assess_zone_losses(&self) -> Vec<ZoneLoss> {
        let stores = self.list_active_stores();
        assess_zone_losses(stores.map(|(_, store)| (&store.zone, store.is_archive)))
    }

    /// Adds `store` under the next id, and returns that. Like each edit, this leaves `version` to
    /// the caller, and changes nothing if it fails.
    pub fn add_store(&mut self, store: StoreRecord) -> Result<StoreId, MapError> {
        let id = self.next_store_id;
        self.apply_edit(|map| {
            map.next_store_id.0 = id.0.saturating_add(1);
            map.stores.insert(id, store);
            Ok(())
        })?;
        Ok(id)
    }

    /// Makes store `id` drain, unless it does. A store of the archive gets a successor, from the zone
    /// with the fewest remaining stores of the archive.
    ///
    /// The draining store stays in the archive beside its successor. So each change adds or removes
    /// one store, and any majority before a change intersects any majority after it.
    pub fn start_removal(&mut self, id: StoreId) -> Result<(), MapError> {
        let mut store = self.get_store(id)?.clone();
        match self.find_draining_store() {
            Some(draining_id) if draining_id == id => return Ok(()),
            Some(draining_id) => return Err(MapError::RemovalUnfinished(draining_id)),
            None => store.state = StoreState::Draining,
        }
        self.apply_edit(|map| {
            let needs_successor = store.is_archive;
            map.stores.insert(id, store);
            if needs_successor {
                let successor = map.select_successor().ok_or(MapError::NoSuccessor(id))?;
                (map.stores.entry(successor)).and_modify(|store| store.is_archive = true);
            }
            Ok(())
        })
    }

    /// Drops the draining store `id`.
    pub fn finish_removal(&mut self, id: StoreId) -> Result<(), MapError> {
        if self.get_store(id)?.state != StoreState::Draining {
            return Err(MapError::NotDraining(id));
        }
        self.stores.remove(&id);
        Ok(())
    }

    fn apply_edit(
        &mut self,
        edit: impl FnOnce(&mut Self) -> Result<(), MapError>,
    ) -> Result<(), MapError> {
        let mut edited = self.clone();
        edit(&mut edited)?;
        edited.validate()?;
        *self = edited;
        Ok(())
    }

    fn select_successor(&self) -> Option<StoreId> {
        let count_archive_stores = |zone: &Zone| {
            (self
                .list_active_archive()
                .filter(|store| store.zone == *zone))
            .count()
        };
        (self
            .list_active_stores()
            .filter(|(_, store)| !store.is_archive))
        .min_by_key(|(_, store)| count_archive_stores(&store.zone))
        .map(|(&id, _)| id)
    }

    fn list_active_stores(&self) -> impl Iterator<Item = (&StoreId, &StoreRecord)> {
        (self.stores.iter()).filter(|(_, store)| store.state == StoreState::Active)
    }

    fn list_active_archive(&self) -> impl Iterator<Item = &StoreRecord> {
        (self.list_active_stores().map(|(_, store)| store)).filter(|store| store.is_archive)
    }
}
