//! Records when a store comes back with another disk.
//!
//! An empty store is used at once, but it may be a missing mount, whose disk still has checkpoints. So
//! it is no evidence that one from before the change is lost. The store holds a copy of the ledger's
//! record, by which the return of any earlier disk is noticed too.

use onesum_protocol::{Document, RoundNumber};
use onesum_storage::{StoreHandle, StoreId};

use super::binder::{DISK_CHANGE_DIRECTORY, DiskInspection, StoreBinder};
use crate::error::{AggregatorError, Result};
use crate::ledger::{DiskChange, Head, StoredDiskChange};

impl StoreBinder {
    pub async fn inspect_disk(
        &self,
        store: &StoreHandle,
        has_lost_binding: bool,
    ) -> Result<DiskInspection> {
        let last_change = StoredDiskChange::read(&*self.ledger, store.id()).await?;
        let (names, is_changed) = match last_change.value() {
            Some(change) => {
                let names = store.list(DISK_CHANGE_DIRECTORY).await?;
                let digest = change.compute_digest();
                let is_listed = names.iter().any(|name| digest == name.digest);
                (Some(names), !is_listed)
            }
            None => (None, has_lost_binding),
        };
        Ok(DiskInspection {
            names,
            is_changed,
            last_change,
        })
    }

    /// Records that the disk of `store` has changed in the open round, unless another process has
    /// recorded a change since `disk` was read.
    pub async fn record_disk_change(
        &self,
        store: &StoreHandle,
        disk: &DiskInspection,
    ) -> Result<()> {
        let head = Head::read(&*self.ledger, &self.task).await?;
        let change = DiskChange {
            index: (disk.last_change.value()).map_or(0, |last| last.index.wrapping_add(1)),
            round: head.ok_or(AggregatorError::EmptyLedger)?.open_round(),
        };
        (store.put(DISK_CHANGE_DIRECTORY, change.to_bytes().into())).await?;
        let _read_back = (self.ledger.commit(disk.last_change.build_change(&change))).await?;
        Ok(())
    }

    /// Whether store `id` is known to have changed its disk since `round` opened.
    pub async fn has_changed_disk(
        &self,
        head: &Head,
        id: StoreId,
        round: RoundNumber,
    ) -> Result<bool> {
        for store in (self.stores.list_handles().iter()).filter(|store| store.id() == id) {
            match (self.inspect_store(store, head.get_lineage().generation)).await {
                Ok(inspection) if inspection.disk.is_changed => return Ok(true),
                Ok(_) | Err(AggregatorError::Blob(_)) => {}
                Err(error) => return Err(error),
            }
        }
        let last_change = StoredDiskChange::read(&*self.ledger, id).await?;
        Ok((last_change.value()).is_some_and(|change| change.round >= round))
    }

    /// Whether every store is the ledger's, and has the disk that it had before `round` opened.
    pub async fn has_kept_disks(&self, head: &Head, round: RoundNumber) -> Result<bool> {
        for store in self.stores.list_handles() {
            let inspection = (self.inspect_store(&store, head.get_lineage().generation)).await?;
            let last_change = inspection.disk.last_change.value();
            if !inspection.is_bound() || last_change.is_some_and(|change| change.round >= round) {
                return Ok(false);
            }
        }
        Ok(true)
    }
}
