//! Keeps this process's stores equal to those in the ledger, and bound to it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::select_all;
use onesum_state::ledger::{Head, LedgerView, assign_recorded_ids};
use onesum_state::retry::FailureLog;
use onesum_state::store_binding::{BINDING_DIRECTORY, DISK_CHANGE_DIRECTORY, StoreBinder};
use onesum_storage::{BlobName, StoreAccess, StoreHandle, StoreId, Transaction};
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::error::{AggregatorError, Result, StoreMismatch};
use crate::lifecycle::Lifecycle;

/// The time between two listings of the binding of a store in the archive.
const ARCHIVE_CHECK_INTERVAL: Duration = Duration::from_secs(2);

/// The same for any other store. Every node checks each of them, and there can be many.
const OTHER_CHECK_INTERVAL: Duration = Duration::from_secs(20);

const START_POLL_INTERVAL: Duration = Duration::from_millis(20);

const STEP: &str = "check stores";

pub(crate) struct StoreMonitor {
    binder: StoreBinder,
    node_name: String,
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
    /// Nothing changes while the store's directories have these names.
    WaitForChange(Vec<(&'static str, Vec<BlobName>)>),
}

impl StoreMonitor {
    /// From now on, a call to a store waits until [`Self::run`] has checked that store.
    pub fn new(
        binder: StoreBinder,
        node_name: String,
        view: Arc<LedgerView>,
        lifecycle: Arc<Lifecycle>,
        failures: FailureLog,
    ) -> Self {
        binder.stores.require_access_checks();
        Self {
            binder,
            node_name,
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
            let count_version = head.store_count.as_ref().map(|record| record.version);
            (version, count_version, head.get_lineage().generation)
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
            let checks = (handles.iter()).map(|store| Box::pin(self.follow_store(store, head)));
            select_all(checks).await.0?;
            if let Err(error) = stores.apply_changes(&head.get_store_changes()) {
                return self.failures.back_off("change stores", error.into()).await;
            }
        }
    }

    /// Returns when `store` has another id.
    async fn follow_store(&self, store: &StoreHandle, head: &Head) -> Result<()> {
        loop {
            match self.check_store(store, head).await {
                Ok(NextStep::Recheck) => {}
                Ok(NextStep::Renumber) => return Ok(()),
                Ok(NextStep::WaitForChange(listings)) => {
                    self.wait_for_change(store, &listings).await
                }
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

    async fn check_store(&self, store: &StoreHandle, head: &Head) -> Result<NextStep> {
        let (binder, is_started) = (&self.binder, self.lifecycle.is_started());
        let inspection = (binder.inspect_store(store, head.get_lineage().generation)).await?;
        if binder.adopt_bound_id(store, &inspection).await? {
            return Ok(NextStep::Renumber);
        }
        if let Err(mismatch) = inspection.check_match() {
            let was_written = is_started && store.access() == Some(StoreAccess::Full);
            self.refuse_store(store, inspection.select_access(), mismatch);
            if was_written
                && matches!(
                    mismatch,
                    StoreMismatch::OtherDirectory | StoreMismatch::Moved
                )
            {
                // Since the last check, checkpoints may have gone where no other node finds them.
                let record_change = || binder.record_disk_change(store, &inspection.disk);
                self.failures.retry_step(STEP, record_change).await?;
            }
            sleep(ARCHIVE_CHECK_INTERVAL).await;
            return Ok(NextStep::Recheck);
        }
        let new_count = match binder.check_count(head).await? {
            Ok(new_count) => new_count,
            Err(mismatch) => {
                self.refuse_store(store, StoreAccess::ReadOnly(mismatch.to_string()), mismatch);
                sleep(ARCHIVE_CHECK_INTERVAL).await;
                return Ok(NextStep::Recheck);
            }
        };
        store.set_disk_marker(inspection.select_disk_marker());
        store.set_access(StoreAccess::Full);
        let is_recorded =
            inspection.is_recorded() && new_count.is_none() && inspection.missing_token.is_none();
        self.publish_verdict(store.id(), is_recorded.then_some(Ok(())));
        if is_recorded && inspection.is_bound() && binder.needs_token(store) {
            sleep(ARCHIVE_CHECK_INTERVAL).await;
            return Ok(NextStep::Recheck);
        } else if is_recorded && inspection.is_bound() {
            // A disk that another node has bound has the same binding, but also its first change.
            let listings = vec![
                (BINDING_DIRECTORY, inspection.names),
                (
                    DISK_CHANGE_DIRECTORY,
                    inspection.disk.names.unwrap_or_default(),
                ),
            ];
            return Ok(NextStep::WaitForChange(listings));
        }
        if !is_started {
            // Only a ledger that the replicas accept may bind a store.
            while !self.lifecycle.is_started() {
                sleep(START_POLL_INTERVAL).await;
            }
        } else if let Some(count) = new_count {
            let change = head.put_store_count(Transaction::new(), count);
            let _read_back = binder.ledger.commit(change).await?;
            self.view.refresh().await?;
        } else if let Some(stored) = &inspection.missing_token {
            let _read_back = (binder.replace_token(store, &self.node_name, stored)).await?;
        } else {
            binder.bind_store(store, &inspection).await?;
        }
        sleep(START_POLL_INTERVAL).await;
        Ok(NextStep::Recheck)
    }

    fn refuse_store(&self, store: &StoreHandle, access: StoreAccess, mismatch: StoreMismatch) {
        store.set_access(access);
        self.publish_verdict(store.id(), Some(Err(mismatch)));
        let name = store.name().to_owned();
        (self.failures).report_failure(STEP, &AggregatorError::StoreMismatch { name, mismatch });
    }

    /// The health probe reports a store whose listing fails.
    async fn wait_for_change(&self, store: &StoreHandle, listings: &[(&str, Vec<BlobName>)]) {
        let (ids, archive_length) = self.binder.stores.list_ids();
        let interval = match ids[..archive_length].contains(&store.id()) {
            true => ARCHIVE_CHECK_INTERVAL,
            false => OTHER_CHECK_INTERVAL,
        };
        loop {
            sleep(interval).await;
            for (directory, names) in listings {
                if (store.list(directory).await).is_ok_and(|current| current != *names) {
                    return;
                }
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
