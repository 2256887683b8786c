//! Labels the stores of an earlier release, which have data but no label.
//!
//! A store that is unreachable or empty during the migration is in the map all the same. The ledger records
//! that it waits, and only that record lets `onesum set-store` label a volume with data later.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use onesum_protocol::{Document, Task};
use onesum_state::ClusterAccess;
use onesum_state::ledger::read_map;
use onesum_storage::{
    ClusterMap, LabelCondition, StoreAddress, StoreId, Transaction, VolumeLabel, VolumeOpener,
};

use crate::error::{ConversionError, Result};
use crate::formats::define_document;
use crate::store_contents::StoreContents;
use crate::store_records::read_record;

const WAITING_STORES_KEY: &str = "unlabelled-stores";

/// The labels that the migration did not write. Each has lapsed once its store has another volume id.
#[derive(BorshSerialize, BorshDeserialize)]
struct WaitingStores(Vec<VolumeLabel>);

define_document!(WaitingStores, "record of unlabelled stores", *b"1SMU", 1);

/// What [`label_store`] found at an address.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LabelStatus {
    /// The volume has the label.
    Labelled,
    /// No aggregator has used the volume, and nothing was written to it.
    Empty,
}

/// Writes `label` to the volume at `address`, if that holds the data of store `id` of `task`. It can be repeated.
pub async fn label_store(
    opener: &VolumeOpener,
    task: &Task,
    id: StoreId,
    address: &StoreAddress,
    label: VolumeLabel,
) -> Result<LabelStatus> {
    let volume = opener.open(address)?;
    let contents = StoreContents::read(&*volume, task).await?;
    if let Some(reason) = contents.find_mismatch(id) {
        return Err(ConversionError::WrongVolume { id, reason });
    }
    if !contents.is_used && contents.label.is_none() {
        return Ok(LabelStatus::Empty);
    }
    (volume.write_label(label, LabelCondition::Unlabelled)).await?;
    Ok(LabelStatus::Labelled)
}

/// Labels the volume at `address` if it has no label, and store `id` has waited for one since the migration.
/// The caller then moves the store there, which gives it a new volume id.
pub async fn label_waiting_store(
    access: &ClusterAccess,
    id: StoreId,
    address: &StoreAddress,
) -> Result<()> {
    let ledger = access.open_ledger().await?;
    let Some(WaitingStores(labels)) = read_record(&*ledger, WAITING_STORES_KEY).await? else {
        return Ok(());
    };
    let map = read_map(&*ledger).await?;
    let volume_id = map.and_then(|map| Some(map.stores.get(&id)?.volume_id));
    let opener = access.open_volumes()?;
    if let Some(&label) = labels.iter().find(|one| Some(one.volume_id) == volume_id)
        && opener.open(address)?.read_label().await?.is_none()
    {
        label_store(&opener, &access.load_trust()?.task, id, address, label).await?;
    }
    Ok(())
}

/// Extends `transaction` to record that the stores `ids` of `map` lack their labels.
pub(crate) fn put_waiting_stores(
    transaction: Transaction,
    map: &ClusterMap,
    ids: &BTreeSet<StoreId>,
) -> Transaction {
    let stores = ids.iter().filter_map(|id| map.stores.get(id));
    let record = WaitingStores(stores.map(|store| map.get_label(store)).collect());
    match record.0.is_empty() {
        true => transaction,
        false => transaction.put(WAITING_STORES_KEY, record.to_bytes()),
    }
}
