//! Passes the certificates of devices, the ledger and the stores to the [`History`].

use std::sync::Arc;
use std::time::Duration;

use onesum_protocol::api::ErrorCode;
use onesum_protocol::{EpochChain, Hashable, Witness};
use onesum_runtime::run_blocking;
use onesum_state::ledger::{Head, LedgerView, ProcessId};
use onesum_state::recovery::LedgerMarks;
use onesum_state::recovery::{History, has_unknown_link, is_halted_by, select_certificates};
use onesum_state::retry::FailureLog;
use tokio::sync::Mutex;
use tokio::time::sleep;

use crate::announcements::Announcements;
use crate::error::Result;
use crate::lifecycle::{Lifecycle, Unready};
use crate::request_error::{RequestError, RequestResult};

/// A store that was down when the aggregators started may hold the only copy of a certificate.
const STORE_SCAN_INTERVAL: Duration = Duration::from_secs(20);

pub(crate) struct WitnessChecker {
    pub process: ProcessId,
    pub history: History,
    pub marks: Arc<LedgerMarks>,
    pub view: Arc<LedgerView>,
    pub announcements: Arc<Announcements>,
    pub lifecycle: Arc<Lifecycle>,
    pub failures: FailureLog,
    /// Witnesses thus take at most one core, and one call to each replica or store.
    pub check_lock: Mutex<()>,
}

impl WitnessChecker {
    /// Returns the chain, once the ledger has confirmed that it is the latest.
    pub async fn get_epochs(&self) -> RequestResult<EpochChain> {
        // Only the replicas can show that the ledger has lost an epoch.
        if !self.lifecycle.is_started() {
            return Err(Unready::LedgerUnchecked.into());
        }
        Ok(self.view.refresh().await?.trust.task.to_chain())
    }

    /// Returns once the deployment is known to include `witness`, or is durably halted.
    pub async fn check_witness(&self, witness: Witness) -> RequestResult<()> {
        // Most witnesses come from a device that met a node whose view was a moment behind.
        if self.is_explained(&witness, &*self.view.refresh().await?) {
            return Ok(());
        }
        let _guard = self.check_lock.lock().await;
        if self.is_explained(&witness, &*self.view.wait_for(|_| true).await) {
            return Ok(());
        }
        let trust = self.history.trust.get();
        let witness = run_blocking(move || witness.verify(&trust).map(|_| witness))
            .await
            .map_err(|error| RequestError::new(ErrorCode::InvalidSignature, error))?;
        self.history.record_witness(&witness).await?;
        let head = self.history.resolve_pending_witness().await;
        // This node takes no upload after its reply, also if the replicas did not answer.
        self.view.refresh().await?;
        let head = head?;
        if head.rollback.is_some() {
            self.marks.persist_head(&head).await?;
        }
        Ok(())
    }

    /// Compares the ledger's certificate with the replicas. The view then shows any halt.
    pub async fn check_ledger_at_start(&self) -> Result<()> {
        let check = async || {
            (self.view.wait_for(|head| head.links.has_epoch_link())).await;
            self.history.check_ledger_certificate().await?;
            self.view.refresh().await.map(drop)
        };
        Ok(self.failures.retry_step("history", check).await?)
    }

    /// Compares the stores with the ledger. The view then shows any pending witness.
    pub async fn check_stores(&self) -> Result<()> {
        let check = async || {
            self.history.record_stored_certificate().await?;
            self.view.refresh().await.map(drop)
        };
        Ok(self.failures.retry_step("history", check).await?)
    }

    /// Runs until a fatal error.
    pub async fn run(self) -> Result<()> {
        tokio::try_join!(biased; self.resolve_pending_witnesses(), self.scan_stores()).map(drop)
    }

    async fn resolve_pending_witnesses(&self) -> Result<()> {
        loop {
            let is_due =
                |head: &Head| head.pending_witness.is_some() && head.links.has_epoch_link();
            self.view.wait_for(is_due).await;
            let resolve = async || {
                self.history.resolve_pending_witness().await?;
                self.view.refresh().await
            };
            self.failures.retry_step("history", resolve).await?;
        }
    }

    /// A node that cannot start scans too, so that the recovery which it needs knows of the stores.
    async fn scan_stores(&self) -> Result<()> {
        loop {
            let head = self.view.wait_for(|_| true).await;
            if head.is_led_by(self.process) || !self.lifecycle.is_started() {
                self.check_stores().await?;
            }
            sleep(STORE_SCAN_INTERVAL).await;
        }
    }

    /// Whether this node's memory shows that `witness`, authentic or not, changes nothing.
    fn is_explained(&self, witness: &Witness, head: &Head) -> bool {
        let (outcome, descriptor) = select_certificates(witness, &head.trust.task);
        let outcome = outcome.map(|certificate| &certificate.statement);
        let descriptor = descriptor.map(|certificate| &certificate.statement);
        let last = head.last_certificate().map(|last| &last.statement);
        let has_known_outcome = outcome.is_none_or(|outcome| {
            last.is_some_and(|last| last == outcome || last.previous_digest == outcome.digest())
        });
        let has_known_descriptor = descriptor.is_none_or(|descriptor| {
            (outcome.iter().chain(&last)).any(|known| known.descriptor == *descriptor)
                || (self.announcements.get(descriptor.round))
                    .is_some_and(|announced| announced.round.descriptor() == descriptor)
        });
        (has_known_outcome && has_known_descriptor && !has_unknown_link(witness, &head.trust.task))
            || is_halted_by(witness, head)
    }
}
