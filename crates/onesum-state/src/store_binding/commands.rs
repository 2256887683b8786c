//! The checks and changes of the bindings that an operator's commands make.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::join_all;
use onesum_storage::{CommitStatus, StoreAccess, StoreChanges, StoreHandle, StoreId, Transaction};

use super::binder::{Inspection, StoreBinder};
use crate::error::{AggregatorError, Result, StoreMismatch};
use crate::ledger::{Head, StoreIdentity, StoredIdentity, StoredToken};

/// What a restore does with a store of this task that is bound to another ledger, or is not the one
/// that the ledger has recorded under its id.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ForeignStores {
    /// It fails with [`AggregatorError::StoreMismatch`].
    Refuse,
    /// It binds the store. Aggregators on the other ledger or the other stores become unready.
    TakeOver,
}

impl StoreBinder {
    /// Gives each store the access that a node would have, and none if its binding is unreadable.
    pub async fn restrict_stores(&self) -> Result<()> {
        for (store, inspection) in self.inspect_stores().await? {
            // `onesum repair` must fill a replaced disk while no aggregator runs.
            let unchanged = inspection.as_ref().ok().filter(|one| !one.disk.is_changed);
            store.set_disk_marker(unchanged.and_then(Inspection::select_disk_marker));
            store.set_access(match inspection {
                Ok(inspection) => inspection.select_access(),
                Err(error) => StoreAccess::Denied(error.to_string()),
            });
        }
        let Some(head) = Head::read(&*self.ledger, &self.task).await? else {
            return Ok(());
        };
        self.stores.apply_changes(&head.get_store_changes())?;
        (self.check_count(&head).await?.map(drop)).map_err(AggregatorError::StoreSetMismatch)
    }

    /// Records the count of stores. Fails if the ledger has another, unless `foreign_stores` replaces that.
    /// A replacement stops the running aggregators, so it fails with `store_error`, if there is one.
    async fn record_count(
        &self,
        foreign_stores: ForeignStores,
        mut store_error: Option<AggregatorError>,
    ) -> Result<()> {
        while let Some(head) = Head::read(&*self.ledger, &self.task).await? {
            let changes = head.get_store_changes();
            self.stores.apply_changes(&changes)?;
            let count = match (self.check_count(&head).await?, foreign_stores) {
                (Ok(Some(count)), _) => count,
                (Ok(None), _) => break,
                (Err(_), ForeignStores::TakeOver) => match store_error.take() {
                    Some(error) => return Err(error),
                    None => self.count_stores(&changes),
                },
                (Err(mismatch), _) => return Err(AggregatorError::StoreSetMismatch(mismatch)),
            };
            let change = head.put_store_count(Transaction::new(), count);
            if self.ledger.commit(change).await? != CommitStatus::Conflict {
                break;
            }
        }
        Ok(())
    }

    /// Makes the directories of this process the ledger's.
    async fn take_over_directories(&self) -> Result<()> {
        for store in (self.stores.list_handles().iter()).filter(|store| self.needs_token(store)) {
            loop {
                let stored = StoredToken::read(&*self.ledger, store.id()).await?;
                if self.replace_token(store, "restore", &stored).await? != CommitStatus::Conflict {
                    break;
                }
            }
        }
        Ok(())
    }

    /// Records each configured store whose id in `ids` is not its index, unless the ledger has that id.
    /// A node could otherwise learn the id only while the store answers. Returns whether it wrote.
    pub async fn record_ids(&self, ids: &BTreeMap<String, StoreId>) -> Result<bool> {
        let (names, mut is_changed) = (self.stores.list_configured_names(), false);
        for (name, index_id) in names.into_iter().zip((0..).map(StoreId)) {
            // A directory's location is not its path.
            let id = ids
                .get(&name)
                .filter(|&&id| id != index_id && !name.starts_with('/'));
            let Some(&id) = id else { continue };
            let stored = StoredIdentity::read(&*self.ledger, id).await?;
            if stored.value().is_none() {
                let mut identity = StoreIdentity::new(String::new());
                identity.locations.insert(name);
                let _recorded_by_a_node =
                    self.ledger.commit(stored.build_change(&identity)).await?;
                is_changed = true;
            }
        }
        Ok(is_changed)
    }

    /// Compares the stores with `removed_ids`, which the adoption of the ledger erases from the replicas.
    /// Unless `foreign_stores` takes them over, it fails if this process might use one of those stores.
    /// The ledger gets the unused ids, so that no earlier backup adds their stores again.
    pub async fn restore_removals(
        &self,
        removed_ids: &BTreeSet<StoreId>,
        foreign_stores: ForeignStores,
    ) -> Result<()> {
        let names = self.stores.list_configured_names();
        while let Some(head) = Head::read(&*self.ledger, &self.task).await? {
            let mut changes = head.get_store_changes();
            let lost_ids = removed_ids - &changes.removed;
            if lost_ids.is_empty() {
                break;
            }
            // A lower id is an index of `stores`, which a store has until its binding has been read.
            let mut unused_ids = lost_ids.clone();
            unused_ids.retain(|id| usize::from(id.0) >= names.len());
            for (store, inspection) in self.inspect_stores().await? {
                unused_ids.remove(&store.id());
                let has_known_id = self.stores.has_assigned_id(store.name())
                    || !names.iter().any(|name| name == store.name())
                    || (inspection.as_ref())
                        .is_ok_and(|one| one.find_bound_id() == Some(store.id()));
                let mismatch = match has_known_id {
                    true if lost_ids.contains(&store.id()) => StoreMismatch::Removed,
                    false if inspection.is_err() => StoreMismatch::Unidentified,
                    _ => continue,
                };
                match foreign_stores {
                    ForeignStores::Refuse => return Err(describe_mismatch(&store, mismatch)),
                    ForeignStores::TakeOver if has_known_id => {}
                    ForeignStores::TakeOver => return Ok(()),
                }
            }
            if unused_ids.is_empty() {
                break;
            }
            changes.merge(&StoreChanges {
                removed: unused_ids.clone(),
                ..StoreChanges::default()
            });
            let mut transaction = head.build_store_changes(changes);
            if let Some(mut count) = head.store_count.as_ref().map(|record| record.value) {
                count.initial_count += unused_ids.len() as i64;
                transaction = head.put_store_count(transaction, count);
            }
            if self.ledger.commit(transaction).await? != CommitStatus::Conflict {
                break;
            }
        }
        Ok(())
    }

    /// Lists the added stores that are in use, and that `stores` does not list.
    fn list_unlisted_ids(&self) -> BTreeSet<StoreId> {
        let names = self.stores.list_configured_names();
        (self.stores.list_handles().iter())
            .filter(|store| !names.iter().any(|name| name == store.name()))
            .map(StoreHandle::id)
            .collect()
    }

    /// Lists the added stores that a take-over replaces: all of them, if `stores` lists only new ones.
    pub async fn list_replaced_stores(&self) -> Result<BTreeSet<StoreId>> {
        let inspections = self.inspect_stores().await?;
        let (ids, added) = (self.list_unlisted_ids(), self.stores.get_changes().added);
        let is_move = !self.stores.has_assigned_store()
            && (inspections
                .iter()
                .filter(|(store, _)| !ids.contains(&store.id())))
            .all(|(store, inspection)| inspection.is_ok() && !added.contains_key(&store.id()));
        Ok(if is_move { ids } else { BTreeSet::new() })
    }

    /// Stops this process from using the unlisted stores among `ids`, until it next applies the ledger's
    /// changes. Returns its changes, unless there is no such store or the archive needs one.
    pub fn exclude_stores(&self, ids: &BTreeSet<StoreId>) -> Option<StoreChanges> {
        let (mut changes, removed) = (self.stores.get_changes(), &self.list_unlisted_ids() & ids);
        removed.first()?;
        changes.merge(&StoreChanges {
            removed,
            ..StoreChanges::default()
        });
        self.stores
            .apply_changes(&changes)
            .is_ok()
            .then_some(changes)
    }

    /// Records [`Self::exclude_stores`] in the ledger, since no edit of `stores` drops an added store. That
    /// cannot be undone.
    pub async fn remove_unlisted_stores(&self, ids: &BTreeSet<StoreId>) -> Result<()> {
        while let Some(head) = Head::read(&*self.ledger, &self.task).await? {
            self.stores.apply_changes(&head.get_store_changes())?;
            let Some(changes) = self.exclude_stores(ids) else {
                break;
            };
            if self
                .ledger
                .commit(head.build_store_changes(changes))
                .await?
                != CommitStatus::Conflict
            {
                break;
            }
        }
        Ok(())
    }

    /// Fails if a store belongs to another task. A restore may add blobs to any other store.
    pub async fn check_store_tasks(&self) -> Result<()> {
        for (store, inspection) in self.inspect_stores().await? {
            if let Ok(Err(mismatch @ StoreMismatch::OtherTask)) =
                inspection.map(|one| one.check_match())
            {
                return Err(describe_mismatch(&store, mismatch));
            }
        }
        Ok(())
    }

    /// Fails if a store may be a drill's, whose certificates would halt the task.
    pub async fn check_store_epochs(&self) -> Result<()> {
        for (store, inspection) in self.inspect_stores().await? {
            if inspection.is_ok_and(|one| one.may_belong_to_drill) {
                return Err(describe_mismatch(&store, StoreMismatch::OtherLedger));
            }
        }
        Ok(())
    }

    /// Binds the stores to a ledger that the replicas have adopted. The aggregators later bind a store
    /// that is down, unless it must be taken over.
    pub async fn bind_stores(&self, foreign_stores: ForeignStores) -> Result<()> {
        let should_take_over = foreign_stores == ForeignStores::TakeOver;
        // The stores must have their ids before they are counted, and be counted before they are bound.
        let inspections = self.inspect_stores().await?;
        let first_error = inspections.into_iter().find_map(|(_, result)| result.err());
        self.record_count(foreign_stores, first_error).await?;
        if should_take_over {
            self.take_over_directories().await?;
        }
        loop {
            let mut is_changed = false;
            let mut store_error = None;
            for (store, inspection) in self.inspect_stores().await? {
                let attempt = async {
                    let mut inspection = inspection?;
                    match inspection.check_match() {
                        Ok(()) if inspection.is_bound() => return Ok(false),
                        Ok(()) => {}
                        Err(mismatch)
                            if mismatch == StoreMismatch::OtherTask || !should_take_over =>
                        {
                            return Err(describe_mismatch(&store, mismatch));
                        }
                        Err(mismatch)
                            if !self
                                .stores
                                .list_configured_names()
                                .iter()
                                .any(|name| name == store.name()) =>
                        {
                            return Err(AggregatorError::Config(format!(
                                "{} at {} was added by `onesum add-store`, and is taken over only if `stores` lists it: {mismatch}",
                                store.id(),
                                store.name()
                            )));
                        }
                        Err(_) => inspection.replace_recorded_store(),
                    }
                    self.bind_store(&store, &inspection).await.map(|()| true)
                };
                match attempt.await {
                    Err(error @ AggregatorError::Blob(_)) => store_error = Some(error),
                    result => is_changed |= result?,
                }
            }
            match store_error {
                _ if is_changed => {}
                Some(error) if should_take_over => return Err(error),
                _ => return Ok(()),
            }
        }
    }

    /// Inspects every store under the id in its binding. Only a store's own failure is an inner error.
    async fn inspect_stores(&self) -> Result<Vec<(StoreHandle, Result<Inspection>)>> {
        let head = Head::read(&*self.ledger, &self.task).await?;
        let generation = (head.as_ref()).map_or(0, |head| head.get_lineage().generation);
        let changes = head
            .as_ref()
            .map(Head::get_store_changes)
            .unwrap_or_default();
        loop {
            self.stores.apply_changes(&changes)?;
            let stores = self.stores.list_handles();
            let reads = join_all(
                stores
                    .iter()
                    .map(|store| self.inspect_store(store, generation)),
            )
            .await;
            let (mut inspections, mut is_renumbered) = (Vec::new(), false);
            for (store, result) in stores.into_iter().zip(reads) {
                match result {
                    Ok(ref inspection) => {
                        is_renumbered |= self.adopt_bound_id(&store, inspection).await?
                    }
                    Err(AggregatorError::Blob(_)) => {}
                    Err(error) => return Err(error),
                }
                inspections.push((store, result));
            }
            if !is_renumbered {
                return Ok(inspections);
            }
        }
    }
}

fn describe_mismatch(store: &StoreHandle, mismatch: StoreMismatch) -> AggregatorError {
    let name = store.name().to_owned();
    AggregatorError::StoreMismatch { name, mismatch }
}
