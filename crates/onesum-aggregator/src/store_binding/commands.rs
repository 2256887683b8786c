//! The checks and changes of the bindings that an operator's commands make.

use futures::future::join_all;
use onesum_storage::{StoreAccess, StoreHandle};

use super::binder::{Inspection, StoreBinder};
use crate::error::{AggregatorError, Result, StoreMismatch};
use crate::ledger::Head;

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
            store.set_access(match inspection {
                Ok(inspection) => inspection.select_access(),
                Err(error) => StoreAccess::Denied(error.to_string()),
            });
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

    /// Binds the stores to a ledger that the replicas have adopted. The aggregators later bind a store
    /// that is down, unless it must be taken over.
    pub async fn bind_stores(&self, foreign_stores: ForeignStores) -> Result<()> {
        let should_take_over = foreign_stores == ForeignStores::TakeOver;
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
            if !is_changed {
                return store_error.filter(|_| should_take_over).map_or(Ok(()), Err);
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
                    Ok(ref inspection) => is_renumbered |= self.adopt_bound_id(&store, inspection),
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
