//! Compares the ledger with each probe of the replicas, and applies the resulting plan.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use onesum_protocol::{Certificate, Outcome, Trust};
use onesum_quorum::{SharedMembers, Watermark};
use onesum_storage::{BlobStore, CommitStatus, Ledger};

use super::plan::{Progress, plan_recovery};
use super::stored_watermarks::read_stored_watermarks;
use crate::commit::{RECEIPT_REPLICA_COUNT, is_authentic};
use crate::error::Result;
use crate::ledger::{Clock, Head, LedgerView, keys};
use crate::probes::{ReplicaProbe, ReplicaReport};
use crate::results::Archive;
use crate::retry::FailureLog;

pub(crate) struct Reconciler {
    pub trust: Trust,
    pub round_duration: Duration,
    pub ledger: Arc<dyn Ledger>,
    pub blobs: BlobStore,
    pub view: Arc<LedgerView>,
    pub archive: Arc<Archive>,
    pub replica_probe: Arc<ReplicaProbe>,
    pub failures: FailureLog,
}

/// What was durable outside the ledger.
struct Evidence {
    last_outcome: Option<Certificate<Outcome>>,
    watermarks: Vec<Watermark>,
}

impl Reconciler {
    /// Returns once the ledger agrees with the stores and with enough replicas for a receipt.
    pub async fn reconcile_at_start(&self) -> Result<()> {
        let read_watermarks = || read_stored_watermarks(&self.blobs, self.trust.task.digest());
        let evidence = Evidence {
            last_outcome: None,
            watermarks: self
                .failures
                .retry_step("reconcile", read_watermarks)
                .await?,
        };
        self.reconcile_ledger(&evidence).await?;
        self.follow_probes(|report| report.count_working_replicas() >= RECEIPT_REPLICA_COUNT)
            .await
    }

    /// Runs until a fatal error.
    pub async fn run(&self) -> Result<()> {
        self.follow_probes(|_| false).await
    }

    async fn follow_probes(&self, is_last: impl Fn(&ReplicaReport) -> bool) -> Result<()> {
        let mut report = self.replica_probe.wait_for_report(None).await;
        loop {
            self.reconcile_ledger(&self.collect_evidence(&report))
                .await?;
            if report.count_working_replicas() >= RECEIPT_REPLICA_COUNT {
                self.view.mark_reconciled(report.started_at);
            }
            if is_last(&report) {
                return Ok(());
            }
            report = self.replica_probe.wait_for_report(Some(&report)).await;
        }
    }

    fn collect_evidence(&self, report: &ReplicaReport) -> Evidence {
        let watermarks = (report.states.iter().flatten())
            .flat_map(|state| &state.watermarks)
            .filter(|signed| is_authentic(signed, &self.trust));
        Evidence {
            last_outcome: report.last_outcome.clone(),
            watermarks: watermarks.map(|signed| signed.statement).collect(),
        }
    }

    async fn reconcile_ledger(&self, evidence: &Evidence) -> Result<()> {
        // The view may be older than the evidence, so it can show that nothing is lost, but only a
        // new read can show a loss.
        if (self.view.head()).is_some_and(|head| self.find_plan(&head, evidence).is_none()) {
            return Ok(());
        }
        let apply_plans = || async {
            loop {
                let head = self.view.refresh().await?;
                let Some(plan) = self.find_plan(&head, evidence) else {
                    return Ok(());
                };
                self.apply_plan(&head, &plan, evidence).await?;
            }
        };
        self.failures.retry_step("reconcile", apply_plans).await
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
            certified_round,
            &evidence.watermarks,
        );
        (plan != progress).then_some(plan)
    }

    /// The transaction fails if a round has closed or ended since `head`. That also covers a log
    /// which the view dropped while the plan was made.
    async fn apply_plan(&self, head: &Head, plan: &Progress, evidence: &Evidence) -> Result<()> {
        let mut transaction = if plan.open_round > head.open_round() {
            head.build_close(plan.open_round, Clock::start(self.round_duration))
        } else {
            head.require_open_round()
        };
        for &round in plan.lost_rounds.difference(&head.lost_rounds) {
            transaction = transaction.put(keys::build_lost_key(round), Bytes::new());
        }
        transaction = match &evidence.last_outcome {
            Some(certificate) if plan.pending_round > head.pending_round() => {
                if let Some(replaced) = head.last_certificate() {
                    self.archive.store_certificate(replaced).await?;
                }
                // Another three replicas may have signed the copy that has been served.
                let archived = self
                    .archive
                    .find_certificate(certificate.statement.round())
                    .await?;
                head.record_outcome(transaction, archived.as_ref().unwrap_or(certificate))
            }
            _ => head.require_same_outcome(transaction),
        };
        // An intact ledger can lack the pending round's outcome, which the replicas get first.
        let was_restored = plan.open_round > head.open_round()
            || plan.lost_rounds != head.lost_rounds
            || plan.pending_round > head.pending_round().next();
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
