//! Makes all nodes use the same number of stores, and the same archive.
//!
//! A binding shows only that one store is the ledger's. A node with fewer stores would keep too few
//! copies, and one with more would write checkpoints that no other can read.

use std::collections::BTreeSet;

use onesum_storage::{StoreChanges, StoreId};

use super::binder::StoreBinder;
use crate::error::{Result, StoreMismatch};
use crate::ledger::{Head, StoreCount, read_store_locations};

impl StoreBinder {
    /// Counts this process's stores, to which `changes` must have been applied.
    pub fn count_stores(&self, changes: &StoreChanges) -> StoreCount {
        StoreCount {
            initial_count: changes.compute_initial_count(self.stores.list_ids().0.len()),
            archive_count: self.stores.archive_count() as u64,
        }
    }

    /// Counts the bound or added stores that are not removed. Returns `None` if none has been bound.
    async fn count_recorded_stores(&self, changes: &StoreChanges) -> Result<Option<usize>> {
        let bound_ids = read_store_locations(&*self.ledger).await?.into_values();
        let bound_ids = BTreeSet::from_iter(bound_ids);
        let ids = &bound_ids | &changes.added.keys().copied().collect();
        Ok((!bound_ids.is_empty()).then(|| (&ids - &changes.removed).len()))
    }

    /// Whether the ledger has as many stores as this process without `id`, which is thus listed
    /// instead of one of them.
    pub async fn would_replace_store(&self, id: StoreId) -> Result<bool> {
        let mut changes = self.stores.get_changes();
        changes.removed.insert(id);
        Ok(!changes.added.contains_key(&id)
            && self.count_recorded_stores(&changes).await? >= Some(self.stores.list_ids().0.len()))
    }

    /// Compares this process's stores with `head`. Returns the record that the ledger must get before
    /// a store is bound, if it has none or a smaller archive.
    pub async fn check_count(
        &self,
        head: &Head,
    ) -> Result<Result<Option<StoreCount>, StoreMismatch>> {
        let changes = head.get_store_changes();
        let own = self.count_stores(&changes);
        let recorded = head.store_count.as_ref().map(|record| record.value);
        let is_match = match recorded {
            Some(recorded) => {
                own.initial_count == recorded.initial_count
                    && own.archive_count >= recorded.archive_count
            }
            // The first build of 0.4.0 recorded only the stores that it bound, and a minority may have been down.
            None => {
                let own_count = self.stores.list_ids().0.len();
                (self.count_recorded_stores(&changes).await?).is_none_or(|bound_count| {
                    (own_count / 2 + 1..=own_count).contains(&bound_count)
                })
            }
        };
        Ok(match is_match {
            true => Ok(Some(own).filter(|_| recorded != Some(own))),
            false => Err(StoreMismatch::OtherCount),
        })
    }
}
