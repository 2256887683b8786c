//! The records of which store has each id.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use onesum_protocol::{Document, RoundNumber};
use onesum_storage::{Ledger, StoreId, StoreSet, Transaction};

use super::head::require_unchanged;
use super::keys;
use super::stores::StoreCount;
use super::versioned::Versioned;
use crate::error::Result;

/// Which store has one id.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct StoreIdentity {
    /// Where the store was first bound. Its binding keeps this value when the store moves, so it
    /// distinguishes the store from any other that a node has configured at the same index. It is
    /// empty if only a backup has named the store.
    pub first_location: String,
    /// The paths and URLs at which a node has found the store.
    pub locations: BTreeSet<String>,
}

impl Document for StoreIdentity {
    const NAME: &'static str = "store identity";
    const MAGIC: [u8; 4] = *b"1SLI";
}

impl StoreIdentity {
    pub fn new(first_location: String) -> Self {
        Self {
            first_location,
            locations: BTreeSet::new(),
        }
    }
}

/// The blob by which nodes on several hosts recognize one directory, or a store that has moved.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct DirectoryToken {
    pub digest: [u8; 32],
    /// The nodes of an earlier build of 0.4.0 that may replace it. This build clears them.
    pub observers: BTreeSet<String>,
    /// Whether one of them is about to do that.
    is_contested: bool,
}

impl DirectoryToken {
    pub fn new(digest: [u8; 32]) -> Self {
        Self {
            digest,
            observers: BTreeSet::new(),
            is_contested: false,
        }
    }
}

impl Document for DirectoryToken {
    const NAME: &'static str = "directory token";
    const MAGIC: [u8; 4] = *b"1SLO";
}

/// The latest time at which a store came back with another disk.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct DiskChange {
    /// How many changes preceded it.
    pub index: u64,
    /// The round that was open when it was noticed.
    pub round: RoundNumber,
}

impl DiskChange {
    /// Computes the digest in the name of the store's copy of this record.
    pub fn compute_digest(&self) -> [u8; 32] {
        blake3::hash(&self.to_bytes()).into()
    }
}

impl Document for DiskChange {
    const NAME: &'static str = "disk change record";
    const MAGIC: [u8; 4] = *b"1SSD";
}

/// A record that the ledger has for each store.
pub trait PerStore: Document {
    const KEY_PREFIX: &'static str;
}

impl PerStore for StoreIdentity {
    const KEY_PREFIX: &'static str = keys::STORE_IDENTITY_PREFIX;
}

impl PerStore for DirectoryToken {
    const KEY_PREFIX: &'static str = keys::DIRECTORY_PREFIX;
}

impl PerStore for DiskChange {
    const KEY_PREFIX: &'static str = keys::DISK_CHANGE_PREFIX;
}

/// One read of a record of an id, which has none until a store is bound.
pub struct StoredRecord<T> {
    key: String,
    record: Option<Versioned<T>>,
}

pub type StoredIdentity = StoredRecord<StoreIdentity>;
pub type StoredToken = StoredRecord<DirectoryToken>;
pub type StoredDiskChange = StoredRecord<DiskChange>;

impl<T: PerStore> StoredRecord<T> {
    pub async fn read(ledger: &dyn Ledger, id: StoreId) -> Result<Self> {
        let key = format!("{}{}", T::KEY_PREFIX, id.0);
        let record = ledger.get(&key).await?;
        let record = record.as_ref().map(Versioned::decode).transpose()?;
        Ok(Self { key, record })
    }

    pub fn value(&self) -> Option<&T> {
        self.record.as_ref().map(|record| &record.value)
    }

    /// Builds the transaction that replaces the record, unless that has changed.
    pub fn build_change(&self, value: &T) -> Transaction {
        self.put_change(Transaction::new(), value)
    }

    /// Adds [`Self::build_change`] to `transaction`.
    pub fn put_change(&self, transaction: Transaction, value: &T) -> Transaction {
        require_unchanged(transaction, &self.key, &self.record).put(&self.key, value.to_bytes())
    }
}

/// Gives each recorded location its id in `stores`, so that the order of a node's list does not matter.
/// It also passes on the recorded count, by which `stores` identifies the other entries.
pub async fn assign_recorded_ids(ledger: &dyn Ledger, stores: &StoreSet) -> Result<()> {
    for (location, id) in read_store_locations(ledger).await? {
        stores.assign_id(&location, id);
    }
    if let Some(record) = ledger.get(keys::STORE_COUNT).await? {
        stores.set_initial_count(
            Versioned::<StoreCount>::decode(&record)?
                .value
                .initial_count,
        );
    }
    Ok(())
}

/// Reads the id of each recorded path or URL.
pub async fn read_store_locations(ledger: &dyn Ledger) -> Result<BTreeMap<String, StoreId>> {
    let mut ids = BTreeMap::new();
    for record in ledger.scan(keys::STORE_IDENTITY_PREFIX, "").await? {
        if let Ok(id) = record.key[keys::STORE_IDENTITY_PREFIX.len()..].parse::<StoreId>() {
            let locations = Versioned::<StoreIdentity>::decode(&record)?.value.locations;
            ids.extend(locations.into_iter().map(|location| (location, id)));
        }
    }
    Ok(ids)
}
