//! Compares the ledger with what the replicas report, and applies the resulting plan.

use std::sync::Arc;
use std::time::Duration;

use onesum_protocol::{Certificate, Outcome, PublicKey};
use onesum_quorum::{Quorum, ReplicaState, SharedMembers, VerifiedState, Watermark};
use onesum_state::ledger::{Head, LedgerTrust, LedgerView, RoundTimerRecord};
use onesum_state::recovery::{HeldMarks, LedgerMarks, record_log_state};
use onesum_state::retry::{FailureLog, RETRY_INTERVAL};
use onesum_state::{LedgerMismatch, StateError};
use onesum_storage::{CommitStatus, Ledger};
use tokio::time::{Instant, sleep, sleep_until};

use super::plan::{Progress, plan_recovery};
use crate::commit::is_authentic;
use crate::error::{AggregatorError, Result};
use crate::ledger_checks::{Absence, LedgerChecks};
use crate::lifecycle::Lifecycle;
use crate::replica_probe::{ReplicaProbe, ReplicaReport};
use crate::results::Archive;

/// The shortest time between two comparisons for one kind of request. It bounds the replicas' load.
const MIN_CHECK_INTERVAL: Duration = Duration::from_millis(50);

pub(crate) struct Reconciler {
    pub trust: LedgerTrust,
    pub ledger: Arc<dyn Ledger>,
    pub quorum: Quorum,
    pub view: Arc<LedgerView>,
    pub ledger_checks: Arc<LedgerChecks>,
    pub marks: Arc<LedgerMarks>,
    pub lifecycle: Arc<Lifecycle>,
    pub archive: Arc<Archive>,
    pub replica_probe: Arc<ReplicaProbe>,
    pub failures: FailureLog,
}

/// What was durable outside the ledger.
struct Evidence {
    last_outcome: Option<Certificate<Outcome>>,
    watermarks: Vec<Watermark>,
    /// The keys whose watermarks are authentic.
    receipt_keys: Vec<PublicKey>,
    marks: HeldMarks,
}

impl Reconciler {
    /// Returns once the ledger agrees with a quorum of replicas, and a quorum holds its mark.
    pub async fn reconcile_at_start(&self) -> Result<()> {
        let mut report = self.replica_probe.wait_for_report(None).await;
        loop {
            let attempt = async {
                let Some((_, head)) = self.reconcile_report(&report).await? else {
                    return Ok(false);
                };
                if !report.has_quorum() {
                    return Ok(false);
                }
                self.marks.persist_head(&head).await?;
                Ok(true)
            };
            match attempt.await {
                Ok(true) => {
                    *self.lifecycle.ledger_mismatch.lock() = None;
                    return Ok(());
                }
                Ok(false) => {}
                Err(error) => self.handle_failure(error).await?,
            }
            report = self.replica_probe.wait_for_report(Some(&report)).await;
        }
    }

    /// Follows the periodic probes, until a fatal error.
    pub async fn run(&self) -> Result<()> {
        let mut report = self.replica_probe.wait_for_report(None).await;
        loop {
            let attempt = async {
                if let Some((evidence, head)) = self.reconcile_report(&report).await? {
                    self.marks.repair_marks(&evidence.marks, &head).await?;
                }
                Ok(())
            };
            if let Err(error) = attempt.await {
                self.handle_failure(error).await?;
            }
            report = self.replica_probe.wait_for_report(Some(&report)).await;
        }
    }

    /// Makes the comparisons for which requests and `onesum activate` wait, until a fatal error.
    pub async fn serve_checks(self) -> Result<()> {
        let [outcomes, records] =
            [Absence::Outcome, Absence::Record].map(|kind| self.serve_kind(kind));
        tokio::try_join!(biased; outcomes, records, self.clear_contested_marks()).map(drop)
    }

    /// Shows `onesum activate` that this ledger is in use, until [`Self::run`] takes that over.
    async fn clear_contested_marks(&self) -> Result<()> {
        let mut report = self.replica_probe.wait_for_report(None).await;
        while !self.lifecycle.is_started() {
            let marks = self.marks.collect_marks(report.list_bound_states());
            if self.marks.has_contested_mark(&marks)
                && let Some(head) = self.view.head()
                && let Err(error) = self.marks.repair_marks(&marks, &head).await
            {
                self.failures.report_failure("reconcile", &error);
            }
            report = self.replica_probe.wait_for_report(Some(&report)).await;
        }
        Ok(())
    }

    async fn serve_kind(&self, absence: Absence) -> Result<()> {
        loop {
            self.ledger_checks.wait_for_request(absence).await;
            let started_at = Instant::now();
            let attempt = async {
                self.trust.bind_quorum(&self.quorum)?;
                let replica_count = absence.get_replica_count(&self.quorum);
                let states = self.quorum.fetch_replica_states(replica_count).await?;
                let states = states.iter().map(|(index, state)| (*index, state));
                self.reconcile_ledger(&self.collect_evidence(states)).await
            };
            match attempt.await {
                Ok(_) => self.ledger_checks.complete_check(absence, started_at),
                Err(error) => self.handle_failure(error).await?,
            }
            sleep_until(started_at + MIN_CHECK_INTERVAL).await;
        }
    }

    /// A process that has started exits on a mismatch, which stops its finalizer and its watermarks.
    /// One that has not waits for the operator.
    async fn handle_failure(&self, error: AggregatorError) -> Result<()> {
        if let AggregatorError::State(StateError::LedgerMismatch(mismatch)) = &error
            && !self.lifecycle.is_started()
        {
            *self.lifecycle.ledger_mismatch.lock() = Some(mismatch.clone());
            self.failures.report_failure("reconcile", &error);
            sleep(RETRY_INTERVAL).await;
            return Ok(());
        }
        self.failures.back_off("reconcile", error).await
    }

    /// Returns `None` if `report` is no evidence about the ledger.
    async fn reconcile_report(
        &self,
        report: &ReplicaReport,
    ) -> Result<Option<(Evidence, Arc<Head>)>> {
        // A new epoch has no mark that names the task's ledger, so only an operator moves one to it.
        if report.has_later_epoch {
            // This ends the process if the ledger has begun that epoch too.
            self.view.refresh().await?;
            return Err(LedgerMismatch::LostEpoch.into());
        }
        if !report.is_bound {
            return Ok(None);
        }
        let evidence = self.collect_evidence(report.list_bound_states());
        let head = self.reconcile_ledger(&evidence).await?;
        if self.quorum.get_trust().task.chain_rank() != head.trust.task.chain_rank() {
            record_log_state(&*self.ledger, &self.trust, &self.quorum).await?;
        }
        Ok(Some((evidence, head)))
    }

    fn collect_evidence<'a>(
        &self,
        states: impl Iterator<Item = (u8, &'a ReplicaState)> + Clone,
    ) -> Evidence {
        let marks = self.marks.collect_marks(states.clone());
        let keys = [
            self.marks.list_used_keys(&marks),
            self.marks.list_known_keys(),
        ]
        .concat();
        // Most replicas hold the same watermark, and its signature is verified once.
        let mut watermarks = Vec::new();
        for signed in states.flat_map(|(_, state)| &state.watermarks) {
            if !watermarks.contains(&signed.statement)
                && is_authentic(signed, &keys, self.trust.root())
            {
                watermarks.push(signed.statement);
            }
        }
        Evidence {
            last_outcome: self.quorum.get_last_outcome(),
            watermarks,
            receipt_keys: keys,
            marks,
        }
    }

    /// Returns a head of the view that holds all of `evidence`.
    async fn reconcile_ledger(&self, evidence: &Evidence) -> Result<Arc<Head>> {
        // The view may be older than the evidence, so it can show that nothing is lost, but only a
        // new read can show a loss.
        if let Some(head) = self.view.head()
            && self.marks.is_included_in(&evidence.marks, &head).await?
            && self.find_plan(&head, evidence).is_none()
        {
            return Ok(head);
        }
        loop {
            let head = self.view.refresh().await?;
            // The marks come first, since no plan may be applied to another ledger.
            if !self.marks.is_included_in(&evidence.marks, &head).await? {
                self.marks.reconcile_ledger(&evidence.marks).await?;
            } else if let Some(plan) = self.find_plan(&head, evidence) {
                self.apply_plan(&head, &plan, evidence).await?;
            } else {
                return Ok(head);
            }
        }
    }

    /// Returns the progress that the ledger must reach, unless `head` has it.
    fn find_plan(&self, head: &Head, evidence: &Evidence) -> Option<Progress> {
        let progress = Progress {
            pending_round: head.pending_round(),
            open_round: head.open_round(),
            lost_rounds: head.lost_rounds.clone(),
        };
        let get_members = |round| match self.view.get_log(round) {
            Ok(log) => Arc::clone(log.members()),
            Err(_) => SharedMembers::default(),
        };
        let certified_round = evidence
            .last_outcome
            .as_ref()
            .map(|last| last.statement.round());
        let plan = plan_recovery(
            &progress,
            get_members,
            |watermark| {
                (self.view.get_log(watermark.round)).is_ok_and(|log| log.can_stay_open(watermark))
            },
            certified_round,
            &self.list_watermarks(head, evidence),
        );
        (plan != progress).then_some(plan)
    }

    /// Lists the authentic watermarks on which an answer may rest. Those of replaced ledgers come from `head`.
    fn list_watermarks(&self, head: &Head, evidence: &Evidence) -> Vec<Watermark> {
        let mut watermarks = evidence.watermarks.clone();
        watermarks.retain(|watermark| !head.excludes_watermark(watermark));
        for signed in (head.earlier_watermarks.iter()).flat_map(|record| &record.watermarks) {
            if signed.statement.round >= head.pending_round()
                && !watermarks.contains(&signed.statement)
                && is_authentic(signed, &evidence.receipt_keys, self.trust.root())
            {
                watermarks.push(signed.statement);
            }
        }
        watermarks
    }

    /// The transaction fails if a round has closed or ended since `head`. That also covers a log
    /// which the view dropped while the plan was made.
    async fn apply_plan(&self, head: &Head, plan: &Progress, evidence: &Evidence) -> Result<()> {
        let mut transaction = if plan.open_round > head.open_round() {
            head.build_close(
                plan.open_round,
                RoundTimerRecord::start(head.get_round_duration()),
            )
        } else {
            head.require_open_round()
        };
        for &round in plan.lost_rounds.difference(&head.lost_rounds) {
            transaction = Head::put_lost_round(transaction, round);
        }
        transaction = match &evidence.last_outcome {
            Some(certificate) if plan.pending_round > head.pending_round() => {
                // It may come from one replica, or from a relay of this node that has not finished.
                self.quorum.relay_outcome(certificate).await?;
                record_log_state(&*self.ledger, &self.trust, &self.quorum).await?;
                if let Some(replaced) = head.last_certificate() {
                    self.archive.store_certificate(replaced).await?;
                }
                // Another quorum may have signed the copy that has been served.
                let archived = self
                    .archive
                    .find_certificate(certificate.statement.round())
                    .await?
                    .filter(|archived| archived.statement == certificate.statement);
                let state = self.quorum.get_state();
                let transaction =
                    head.put_retirement(transaction, state.as_ref().map(VerifiedState::certified));
                head.record_outcome(transaction, archived.as_ref().unwrap_or(certificate))
            }
            _ => head.require_same_outcome(transaction),
        };
        let was_restored = shows_restore(head, plan);
        if self.ledger.commit(transaction).await? != CommitStatus::Conflict && was_restored {
            tracing::error!(
                ledger_open_round = %head.open_round(),
                open_round = %plan.open_round,
                lost_rounds = ?plan.lost_rounds.iter().map(|round| round.0).collect::<Vec<_>>(),
                "the ledger was behind the enclave replicas; the rounds that lost members will be aborted"
            );
        }
        Ok(())
    }
}

/// An intact ledger can lack the pending round's outcome, which the replicas get first.
fn shows_restore(head: &Head, plan: &Progress) -> bool {
    plan.open_round > head.open_round()
        || plan.lost_rounds != head.lost_rounds
        || plan.pending_round > head.pending_round().next()
}
