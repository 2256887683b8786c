//! Whether an upload that this node admits now can expect a receipt.

use std::sync::Arc;
use std::time::Duration;

use onesum_protocol::{QUORUM_SIZE, REPLICA_COUNT};
use onesum_quorum::{Refusal, ReplicaError};
use onesum_state::ledger::{Head, LedgerView};

use crate::announcements::Announcements;
use crate::commit::CommitProgress;
use crate::lifecycle::{Lifecycle, Unready};
use crate::probes::{ReplicaProbe, StoreProbe};
use crate::request_error::{RequestResult, StorageBudget};
use onesum_state::LedgerMismatch;

/// A view older than this turns uploads away. It outlasts an etcd election.
const MAX_VIEW_AGE: Duration = Duration::from_secs(4);

/// The same for a ledger that answers reads, but fails the writes of the round's clock.
const MAX_WRITE_OUTAGE: Duration = MAX_VIEW_AGE;

pub(crate) struct Readiness {
    pub lifecycle: Arc<Lifecycle>,
    pub view: Arc<LedgerView>,
    pub commit_progress: Arc<CommitProgress>,
    pub store_probe: Arc<StoreProbe>,
    pub replica_probe: Arc<ReplicaProbe>,
    pub announcements: Arc<Announcements>,
    pub is_staging_failing: Box<dyn Fn() -> bool + Send + Sync>,
}

impl Readiness {
    /// Fails until recovery has checked the ledger. A restored one would show members as absent.
    pub fn check_started(&self) -> Result<(), Unready> {
        if self.lifecycle.is_started() {
            Ok(())
        } else {
            self.check_readiness()
        }
    }

    /// Bounds an `operation` that waits for the replicas too. If they are the cause of a timeout, the
    /// error names them.
    pub async fn apply_timeout<T>(&self, operation: impl Future<Output = T>) -> RequestResult<T> {
        self.apply_budget(&mut StorageBudget::default(), operation)
            .await
    }

    /// Like [`Self::apply_timeout`], for one of several operations that share `budget`.
    pub async fn apply_budget<T>(
        &self,
        budget: &mut StorageBudget,
        operation: impl Future<Output = T>,
    ) -> RequestResult<T> {
        (budget.apply_timeout(operation).await).map_err(|error| match self.check_readiness() {
            Err(reason @ (Unready::ReplicasUnreachable | Unready::QuorumLost(_))) => reason.into(),
            _ => error,
        })
    }

    pub fn check_readiness(&self) -> Result<(), Unready> {
        self.check_clock_preconditions()?;
        if self.view.measure_write_outage() > MAX_WRITE_OUTAGE {
            return Err(Unready::StorageFailing);
        }
        Ok(())
    }

    /// Like [`Self::check_readiness`], but ignores failed writes of the clock, which only another one clears.
    pub fn check_clock_preconditions(&self) -> Result<(), Unready> {
        if self.lifecycle.draining.is_cancelled() {
            return Err(Unready::Draining);
        }
        if (self.view.head()).is_some_and(|head| head.rollback.is_some()) {
            return Err(Unready::RolledBack);
        }
        if let Some(absence) = self.view.explain_absence() {
            return Err(Unready::LedgerMismatch(absence));
        }
        let replicas = self.replica_probe.get_report().ok_or(Unready::Starting)?;
        if replicas.has_later_epoch() {
            return Err(Unready::LedgerMismatch(LedgerMismatch::LostEpoch));
        }
        let mut empty_count = replicas.count_replicas_with(&ReplicaError::Empty);
        let mut waiting_count = replicas.count_replicas_with(&ReplicaError::AwaitsGeneration);
        // A replica cannot tell a lost disk from a new one, but the ledger can.
        if self.announcements.has_announced_before(replicas.started_at) {
            empty_count += std::mem::take(&mut waiting_count);
        }
        if empty_count >= QUORUM_SIZE {
            return Err(Unready::QuorumLost(empty_count));
        }
        let is_forked =
            |error: &_| matches!(error, &ReplicaError::Refused(Refusal::InvalidEpoch(_)));
        if replicas.count_working_replicas() < QUORUM_SIZE && replicas.list_errors().any(is_forked)
        {
            return Err(Unready::EpochForked);
        }
        let is_blocking = |count| count > REPLICA_COUNT - QUORUM_SIZE;
        if is_blocking(replicas.count_replicas_with(&Refusal::OtherRatchet.into())) {
            return Err(Unready::OtherRatchet);
        }
        if replicas.count_working_replicas() < QUORUM_SIZE
            && replicas.count_replicas_with(&Refusal::NotPermitted.into()) > 0
        {
            return Err(Unready::EpochNotPermitted);
        }
        let replaced_count = replicas.count_replicas_with(&ReplicaError::Replaced);
        let unadmitted_count = replicas.count_replicas_with(&ReplicaError::NotAdmitted);
        if replaced_count > 0 && is_blocking(replaced_count + unadmitted_count) {
            return Err(Unready::ReplicasReplaced(replaced_count));
        }
        // While a replica is unreachable, its return may admit the others.
        let unregistered_count = replicas.count_replicas_with(&Refusal::NotRegistered.into());
        if is_blocking(unadmitted_count)
            && unadmitted_count + unregistered_count == replicas.list_errors().count()
        {
            return Err(Unready::ReplicasNotAdmitted(unadmitted_count));
        }
        if waiting_count > 0 && replicas.count_working_replicas() == 0 {
            // An aggregator starts the generation, which needs the ledger.
            self.get_current_head()?;
            return Err(Unready::AwaitingRatchet);
        }
        if replicas.count_working_replicas() < QUORUM_SIZE {
            return Err(Unready::ReplicasUnreachable);
        }
        if !self.lifecycle.is_started() {
            if let Some(mismatch) = self.lifecycle.ledger_mismatch.lock().clone() {
                return Err(Unready::LedgerMismatch(mismatch));
            }
            self.store_probe.check_stores()?;
            return Err(Unready::Starting);
        }
        let head = self.get_current_head()?;
        if head.pending_witness.is_some() {
            return Err(Unready::LedgerUnchecked);
        }
        self.store_probe.check_stores()?;
        if self.commit_progress.is_failing() {
            return Err(Unready::StorageFailing);
        }
        if (self.is_staging_failing)() {
            return Err(Unready::SpillFailing);
        }
        (self
            .announcements
            .get(head.find_presented_round())
            .map(drop))
        .ok_or(Unready::NotAnnounced)
    }

    fn get_current_head(&self) -> Result<Arc<Head>, Unready> {
        (self.view.head())
            .filter(|head| head.read_at.elapsed() <= MAX_VIEW_AGE)
            .ok_or(Unready::LedgerUnreachable)
    }
}
