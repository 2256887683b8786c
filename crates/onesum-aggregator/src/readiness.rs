//! Whether an upload that this node admits now can expect a receipt.

use std::sync::Arc;
use std::time::Duration;

use onesum_protocol::{PublicKey, ReceiptKey};
use onesum_quorum::ReplicaError;
use onesum_state::ledger::{Head, LedgerView};

use crate::announcements::Announcements;
use crate::checkpoint_health::CheckpointHealth;
use crate::commit::CommitProgress;
use crate::lifecycle::{Lifecycle, Unready};
use crate::probes::StoreProbe;
use crate::replica_probe::{ReplicaProbe, ReplicaReport};
use crate::request_error::{RequestResult, StorageBudget};
use onesum_state::LedgerMismatch;

/// A view older than this turns uploads away. It outlasts an etcd election.
const MAX_VIEW_AGE: Duration = Duration::from_secs(4);

/// The same for a ledger that answers reads, but fails the writes of the round's clock.
const MAX_WRITE_OUTAGE: Duration = MAX_VIEW_AGE;

pub(crate) struct Readiness {
    /// Whether the task has ended, so that no job but the follower runs.
    pub is_read_only: bool,
    pub receipt_key: PublicKey,
    pub lifecycle: Arc<Lifecycle>,
    pub view: Arc<LedgerView>,
    pub commit_progress: Arc<CommitProgress>,
    pub checkpoint_health: Arc<CheckpointHealth>,
    pub store_probe: Arc<StoreProbe>,
    pub replica_probe: Arc<ReplicaProbe>,
    pub announcements: Arc<Announcements>,
    pub check_staging: Box<dyn Fn() -> Result<(), Unready> + Send + Sync>,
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

    /// Like [`Self::check_readiness`], but a retired task counts as ready, since it serves its results.
    /// A retired receipt key fails only this check, so that a device that asks gets `untrusted_receipt_key`.
    pub fn check_health(&self) -> Result<(), Unready> {
        let is_retired =
            |one: &ReceiptKey| one.key == self.receipt_key && one.last_rounds.is_some();
        if let Some(head) = self.view.head()
            && let Some(policy) = head.trust.policy()
            && policy.receipt_keys.iter().any(is_retired)
        {
            return Err(Unready::ReceiptKeyRetired);
        }
        match self.check_readiness() {
            Err(Unready::Retired) => Ok(()),
            result => result,
        }
    }

    /// Like [`Self::check_readiness`], but ignores failed writes of the clock, which only another one clears.
    pub fn check_clock_preconditions(&self) -> Result<(), Unready> {
        if self.lifecycle.draining.is_cancelled() {
            return Err(Unready::Draining);
        }
        if self.lifecycle.has_failed() {
            return Err(Unready::Failed);
        }
        match (self.is_read_only, self.lifecycle.is_started()) {
            (true, true) => return Err(Unready::Retired),
            (true, false) => return Err(Unready::Starting),
            (false, _) => {}
        }
        let head = self.view.head();
        let awaits_recovery = head
            .as_ref()
            .is_some_and(|head| head.links.awaits_recovery());
        if !awaits_recovery && head.as_ref().is_some_and(|head| head.rollback.is_some()) {
            return Err(Unready::RolledBack);
        }
        if let Some(absence) = self.view.explain_absence() {
            return Err(Unready::LedgerMismatch(absence));
        }
        let replicas = self.replica_probe.get_report().ok_or(Unready::Starting)?;
        if replicas.has_later_epoch {
            return Err(Unready::LedgerMismatch(LedgerMismatch::LostEpoch));
        }
        if awaits_recovery {
            return Err(Unready::AwaitingRecovery);
        }
        let head = head.ok_or(Unready::LedgerUnreachable)?;
        if !head.links.has_epoch_link() && head.links.pending.is_some() {
            // An aggregator completes the genesis, which needs the ledger.
            self.get_current_head()?;
            return Err(Unready::AwaitingGenesis);
        }
        check_replicas(&replicas, &head)?;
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
        (self.check_staging)()?;
        if head.is_after_end(head.find_presented_round()) {
            return Err(Unready::Retired);
        }
        self.checkpoint_health.check_open_round(&self.view, &head)?;
        let round = head.find_presented_round();
        let announced = self.announcements.get(round).ok_or(Unready::NotAnnounced)?;
        // An earlier round is presented only for confirmations.
        if round == head.open_round() && !replicas.can_certify(&announced.round) {
            return Err(Unready::ReplicasUnreachable);
        }
        (announced.has_last_link(&head).then_some(())).ok_or(Unready::NotAnnounced)
    }

    fn get_current_head(&self) -> Result<Arc<Head>, Unready> {
        (self.view.head())
            .filter(|head| head.read_at.elapsed() <= MAX_VIEW_AGE)
            .ok_or(Unready::LedgerUnreachable)
    }
}

/// Fails unless a quorum of the replicas in `report` works, and says whether only an operator can change that.
fn check_replicas(report: &ReplicaReport, head: &Head) -> Result<(), Unready> {
    if report.has_quorum() {
        return Ok(());
    }
    // A probe follows the link that this one has missed.
    if !report.is_bound
        && (head.links.has_epoch_link() || report.count_working_replicas() >= report.quorum_size)
    {
        return Err(Unready::Starting);
    }
    let count = |error| report.count_replicas_with(&error);
    let outsider_count = count(ReplicaError::NotMember) + count(ReplicaError::AwaitsGenesis);
    let (replaced_count, forked_count) = (
        count(ReplicaError::Replaced),
        count(ReplicaError::OtherHistory),
    );
    let is_blocked = outsider_count + replaced_count + forked_count > report.count_spare_replicas();
    Err(match (forked_count, replaced_count) {
        _ if !is_blocked => Unready::ReplicasUnreachable,
        (1.., _) => Unready::OtherChain,
        (0, 1..) => Unready::ReplicasReplaced(replaced_count),
        (0, 0) => Unready::QuorumLost(outsider_count),
    })
}
