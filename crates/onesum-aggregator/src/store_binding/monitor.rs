//! Keeps this process's stores equal to those in the ledger, and bound to it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::select_all;
use onesum_storage::{BlobName, StoreAccess, StoreHandle, StoreId};
use parking_lot::Mutex;
use tokio::time::sleep;

use super::binder::{BINDING_DIRECTORY, StoreBinder};
use crate::error::{AggregatorError, Result, StoreMismatch};
use crate::ledger::{Head, LedgerView, assign_recorded_ids};
use crate::lifecycle::Lifecycle;
use crate::retry::FailureLog;

/// The time between two listings of the binding of a store in the archive.
const ARCHIVE_CHECK_INTERVAL: Duration = Duration::from_secs(2);

/// The same for any other store. Every node checks each of them, and there can be many.
const OTHER_CHECK_INTERVAL: Duration = Duration::from_secs(20);

const START_POLL_INTERVAL: Duration = Duration::from_millis(20);

const STEP: &str = "check stores";

pub(crate) struct StoreMonitor {
    binder: StoreBinder,
    view: Arc<LedgerView>,
    lifecycle: Arc<Lifecycle>,
    failures: FailureLog,
    /// The stores that the ledger has recorded, and those that do not match it.
    verdicts: Mutex<BTreeMap<StoreId, Result<(), StoreMismatch>>>,
}

/// What follows one check of a store.
enum NextStep {
    Recheck,
    /// The store has another id.
    Renumber,
    /// Nothing changes while the store's bindings have these names.
    WaitForChange(Vec<BlobName>),
}

impl StoreMonitor {
    /// From now on, a call to a store waits until [`Self::run`] has checked that store.
    pub fn new(
        binder: StoreBinder,
        view: Arc<LedgerView>,
        lifecycle: Arc<Lifecycle>,
        failures: FailureLog,
    ) -> Self {
        binder.stores.require_access_checks();
        Self {
            binder,
            view,
            lifecycle,
            failures,
            verdicts: Mutex::default(),
        }
    }

    /// Starts again after each change that `onesum add-store`, `onesum remove-store` and
    /// `onesum restore` make. Runs until a fatal error.
    pub async fn run(self) -> Result<()> {
        let get_state = |head: &Head| {
            let version = head.stores.as_ref().map(|record| record.version);
            (version, head.get_lineage().generation)
        };
        loop {
            let head = self.view.wait_for(|_| true).await;
            tokio::select! {
                biased;
                _ = self.view.wait_for(|later| get_state(later) != get_state(&head)) => {}
                result = self.follow_stores(&head) => result?,
            }
        }
    }

    /// Returns only after an error.
    async fn follow_stores(&self, head: &Head) -> Result<()> {
        let StoreBinder { ledger, stores, .. } = &self.binder;
        // A drain must not wait for a read of the ledger. The attempt below reports any error.
        let _retried = stores.apply_changes(&head.get_store_changes());
        let apply_changes = || async {
            assign_recorded_ids(&**ledger, stores).await?;
            // Only a change of this node's `stores` can make the ledger's changes invalid.
            Ok(stores.apply_changes(&head.get_store_changes())?)
        };
        self.failures
            .retry_step("change stores", apply_changes)
            .await?;
        loop {
            let handles = stores.list_handles();
            let checks = (handles.iter())
                .map(|store| Box::pin(self.follow_store(store, head.get_lineage().generation)));
            select_all(checks).await.0?;
            if let Err(error) = stores.apply_changes(&head.get_store_changes()) {
                return self.failures.back_off("change stores", error.into()).await;
            }
        }
    }

    /// Returns when `store` has another id.
    async fn follow_store(&self, store: &StoreHandle, generation: u64) -> Result<()> {
        loop {
            match self.check_store(store, generation).await {
                Ok(NextStep::Recheck) => {}
                Ok(NextStep::Renumber) => return Ok(()),
                Ok(NextStep::WaitForChange(names)) => self.wait_for_change(store, &names).await,
                Err(error) => {
                    // A store that has been checked keeps its access through an outage.
                    if store.access().is_none() {
                        store.set_access(StoreAccess::Denied(error.to_string()));
                    }
                    self.failures.back_off(STEP, error).await?;
                }
            }
        }
    }

    async fn check_store(&self, store: &StoreHandle, generation: u64) -> Result<NextStep> {
        let inspection = self.binder.inspect_store(store, generation).await?;
        if self.binder.adopt_bound_id(store, &inspection) {
            return Ok(NextStep::Renumber);
        }
        store.set_access(inspection.select_access());
        let verdict = inspection.check_match();
        let is_decided = verdict.is_err() || inspection.is_recorded();
        self.publish_verdict(store.id(), is_decided.then_some(verdict));
        if let Err(mismatch) = verdict {
            let name = store.name().to_owned();
            (self.failures)
                .report_failure(STEP, &AggregatorError::StoreMismatch { name, mismatch });
            sleep(ARCHIVE_CHECK_INTERVAL).await;
        } else if inspection.is_bound() {
            return Ok(NextStep::WaitForChange(inspection.names));
        } else if self.lifecycle.is_started() {
            self.binder.bind_store(store, &inspection).await?;
            sleep(START_POLL_INTERVAL).await;
        } else {
            // Only a ledger that the replicas accept may bind a store.
            while !self.lifecycle.is_started() {
                sleep(START_POLL_INTERVAL).await;
            }
        }
        Ok(NextStep::Recheck)
    }

    /// The health probe reports a store whose listing fails.
    async fn wait_for_change(&self, store: &StoreHandle, names: &[BlobName]) {
        let (ids, archive_length) = self.binder.stores.list_ids();
        let interval = match ids[..archive_length].contains(&store.id()) {
            true => ARCHIVE_CHECK_INTERVAL,
            false => OTHER_CHECK_INTERVAL,
        };
        loop {
            sleep(interval).await;
            if (store.list(BINDING_DIRECTORY).await).is_ok_and(|current| current != names) {
                return;
            }
        }
    }

    /// Tells readiness whether a majority of the archive is the ledger's, or else why it is not.
    fn publish_verdict(&self, id: StoreId, verdict: Option<Result<(), StoreMismatch>>) {
        let mut verdicts = self.verdicts.lock();
        verdicts.remove(&id);
        verdicts.extend(verdict.map(|verdict| (id, verdict)));
        let (ids, archive_length) = self.binder.stores.list_ids();
        let mut archive = ids[..archive_length]
            .iter()
            .filter_map(|id| verdicts.get(id).copied());
        let has_majority = 2 * archive.clone().flatten().count() > archive_length;
        *self.lifecycle.store_match.lock() = match has_majority {
            true => Some(Ok(())),
            false => archive.find(Result::is_err),
        };
    }
}
