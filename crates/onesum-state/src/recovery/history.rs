//! The rule that gives each round one history: every certificate that the deployment sees is a
//! witness, whether it is in the ledger, a store, a backup or a request.
//!
//! A certificate is served only after three replicas hold it. So if three replicas lack or contradict
//! one, their disks were reverted, or the deployment was started again from a copy. Nobody then knows
//! which later rounds have keys, receipts or outcomes, so the epoch is halted.
//!
//! A witness that is ahead of the ledger is first stored there as the *pending witness*, which stops
//! intake and finalization until the replicas have answered. A recovery supersedes it like a halt.

use std::sync::Arc;

use onesum_protocol::{
    Certificate, DESCRIPTOR_LOOKAHEAD, Descriptor, Document, Hashable, Outcome, RoundNumber,
    Statement, Task, Witness,
};
use onesum_quorum::Quorum;
use onesum_storage::{BlobStore, CommitStatus, Ledger};

use super::epoch::compute_first_round;
use crate::blobs::build_outcome_directory;
use crate::certificates::{find_latest_certificate, read_certificates};
use crate::error::{Result, StateError};
use crate::ledger::{Head, build_halt, run_transaction};

/// The caller has verified the signatures of every witness that it passes.
pub struct History {
    /// The task in this process's epoch.
    pub task: Task,
    /// The ledger that records a halt.
    pub ledger: Arc<dyn Ledger>,
    /// The replicas with which a witness is compared.
    pub quorum: Quorum,
    /// The stores that hold earlier certificates.
    pub blobs: BlobStore,
}

impl History {
    /// Makes `witness` pending if it is ahead of the ledger, and halts the epoch if it contradicts the
    /// ledger's rounds. Only the descriptor of an unfinished round needs the replicas.
    pub async fn record_witness(&self, witness: &Witness) -> Result<()> {
        loop {
            let head = self.read_head().await?;
            let last_outcome = head.last_certificate();
            if self.is_ahead_of(witness, last_outcome) {
                let recorded = head.merge_witnesses();
                if recorded.is_some_and(|recorded| recorded.merge(witness) == recorded) {
                    return Ok(());
                }
                let status = self
                    .ledger
                    .commit(head.build_pending_witness(witness))
                    .await?;
                if status != CommitStatus::Conflict {
                    return Ok(());
                }
            } else if self.contradicts_history(witness, last_outcome).await? {
                return self.halt_epoch(witness).await;
            } else {
                return Ok(());
            }
        }
    }

    /// Records the stores' latest certificate, of this epoch or of the one that would follow it.
    pub async fn record_stored_certificate(&self) -> Result<()> {
        let head = self.read_head().await?;
        let find_latest = |round| find_latest_certificate(&self.blobs, &self.task, round);
        let (of_this_epoch, of_next_epoch) = tokio::try_join!(
            biased;
            find_latest(head.pending_round()),
            find_latest(compute_first_round(head.open_round()))
        )?;
        let mut latest = of_next_epoch.or(of_this_epoch);
        while let Some(certificate) = latest {
            let next_epoch_start = compute_first_round(certificate.statement.round());
            self.record_witness(&build_witness(certificate)).await?;
            latest = find_latest(next_epoch_start).await?;
        }
        Ok(())
    }

    /// Halts the epoch if the replicas lack or contradict the ledger's certificate. This process must
    /// not have passed that to [`Quorum`] yet.
    pub async fn check_ledger_certificate(&self) -> Result<()> {
        if let Some(witness) = self
            .read_head()
            .await?
            .last_certificate()
            .cloned()
            .map(build_witness)
            && self.is_refuted_by_replicas(&witness).await?
        {
            self.halt_epoch(&witness).await?;
        }
        Ok(())
    }

    /// Returns a head without a pending witness, after halting the epoch if that demanded it.
    pub async fn resolve_pending_witness(&self) -> Result<Head> {
        let plan_step = |head: Arc<Head>| async move {
            let Some(witness) = head.pending_witness.as_ref().map(|record| &record.value) else {
                return Ok::<_, StateError>(None);
            };
            if head.rollback.is_some() || self.is_refuted_by_replicas(witness).await? {
                self.halt_epoch(witness).await?;
            } else if let Some(certificate) = &witness.outcome {
                self.archive_earlier_certificate(certificate, &head).await?;
            }
            Ok(Some(head.build_pending_witness_deletion()))
        };
        (run_transaction(&*self.ledger, &self.task, plan_step).await).map(Arc::unwrap_or_clone)
    }

    /// Whether the chain of `witness` is neither this epoch's nor superseded by it.
    pub fn has_unknown_epoch(&self, witness: &Witness) -> bool {
        (witness.epochs.0.last()).is_some_and(|link| {
            link.epoch.digest() != self.task.digest()
                && link.epoch.recovery_count >= self.task.recovery_count()
        })
    }

    /// Drops the certificates of rounds before this epoch, whose numbers it cannot use again.
    pub fn select_statements<'a>(
        &self,
        witness: &'a Witness,
    ) -> (Option<&'a Outcome>, Option<&'a Descriptor>) {
        let first_round = self.task.parameters().first_round;
        let outcome = witness.outcome.as_ref().map(|one| &one.statement);
        let descriptor = witness.descriptor.as_ref().map(|one| &one.statement);
        (
            outcome.filter(|outcome| outcome.round() >= first_round),
            descriptor.filter(|descriptor| descriptor.round >= first_round),
        )
    }

    async fn is_refuted_by_replicas(&self, witness: &Witness) -> Result<bool> {
        if !self.has_unknown_epoch(witness) && self.select_statements(witness) == (None, None) {
            return Ok(false);
        }
        let last_outcome = self.quorum.fetch_last_outcome().await?;
        Ok(self.is_ahead_of(witness, last_outcome.as_ref())
            || (self.contradicts_history(witness, last_outcome.as_ref())).await?)
    }

    /// Whether `witness` shows an epoch or a round that the history up to `last_outcome` lacks.
    fn is_ahead_of(&self, witness: &Witness, last_outcome: Option<&Certificate<Outcome>>) -> bool {
        let (outcome, descriptor) = self.select_statements(witness);
        let next_round = self.compute_next_round(last_outcome);
        let is_unknown = |descriptor: &Descriptor, end_round| {
            descriptor.task_digest != self.task.digest() || descriptor.round >= end_round
        };
        // A replica describes a round only within the lookahead of an outcome that it holds.
        let described_end = next_round.advance_by(DESCRIPTOR_LOOKAHEAD);
        self.has_unknown_epoch(witness)
            || outcome.is_some_and(|outcome| is_unknown(&outcome.descriptor, next_round))
            || descriptor.is_some_and(|descriptor| is_unknown(descriptor, described_end))
    }

    /// Whether `witness`, which is not ahead of the history up to `last_outcome`, is from another.
    async fn contradicts_history(
        &self,
        witness: &Witness,
        last_outcome: Option<&Certificate<Outcome>>,
    ) -> Result<bool> {
        let (outcome, descriptor) = self.select_statements(witness);
        if let Some(outcome) = outcome {
            // The next outcome's link also reveals a fork if this round's own certificate is lost.
            for round in [outcome.round(), outcome.round().next()] {
                let known = self.read_outcomes(round, last_outcome).await?;
                if known.iter().any(|known| known.contradicts(outcome)) {
                    return Ok(true);
                }
            }
        }
        let Some(descriptor) = descriptor else {
            return Ok(false);
        };
        if descriptor.round >= self.compute_next_round(last_outcome) {
            let announcement = self.quorum.fetch_announcement(descriptor.round).await?;
            return Ok(announcement.certificate.statement != *descriptor);
        }
        let known = self.read_outcomes(descriptor.round, last_outcome).await?;
        Ok(known.iter().any(|known| known.descriptor != *descriptor))
    }

    /// Returns what the history up to `last_outcome` holds for `round`.
    async fn read_outcomes(
        &self,
        round: RoundNumber,
        last_outcome: Option<&Certificate<Outcome>>,
    ) -> Result<Vec<Outcome>> {
        Ok(match last_outcome.map(|last| last.statement) {
            Some(last) if round == last.round() => vec![last],
            Some(last) if round < last.round() => {
                let certificates = read_certificates(&self.blobs, &self.task, round).await?;
                certificates.iter().map(|one| one.statement).collect()
            }
            _ => Vec::new(),
        })
    }

    /// A gap begins after the witness of its recovery, so the stores must hold that certificate.
    async fn archive_earlier_certificate(
        &self,
        certificate: &Certificate<Outcome>,
        head: &Head,
    ) -> Result<()> {
        let round = certificate.statement.round();
        let last_round = head.last_certificate().map(|last| last.statement.round());
        if round < self.task.parameters().first_round
            && Some(round) > last_round
            && certificate.statement.belongs_to(&self.task)
            && (read_certificates(&self.blobs, &self.task, round).await?).is_empty()
        {
            let content = certificate.to_bytes().into();
            (self.blobs.put(&build_outcome_directory(round), content)).await?;
        }
        Ok(())
    }

    /// Records `witness` as evidence of a rollback, which halts the task until `onesum recover`.
    pub async fn halt_epoch(&self, witness: &Witness) -> Result<()> {
        let plan_step = |head: Arc<Head>| async move {
            if is_halted_by(witness, &head) {
                return Ok(None);
            }
            tracing::error!(
                open_round = %head.open_round(),
                witnessed_round = witness.find_last_round().map(|round| round.0),
                "the replicas lack or contradict a certificate; the task is halted until `onesum recover`"
            );
            Ok(Some(build_halt(&head, witness)))
        };
        (run_transaction(&*self.ledger, &self.task, plan_step).await).map(drop)
    }

    fn compute_next_round(&self, last_outcome: Option<&Certificate<Outcome>>) -> RoundNumber {
        let first_round = self.task.parameters().first_round;
        last_outcome.map_or(first_round, |last| {
            last.statement.round().next().max(first_round)
        })
    }

    async fn read_head(&self) -> Result<Head> {
        Head::read_required(&*self.ledger, &self.task).await
    }
}

/// Whether `head` is halted, and `witness` would add nothing to the evidence.
pub fn is_halted_by(witness: &Witness, head: &Head) -> bool {
    (head.rollback.iter()).any(|record| record.value.merge(witness) == record.value)
}

/// Returns a witness of only `certificate`.
pub fn build_witness(certificate: Certificate<Outcome>) -> Witness {
    Witness {
        outcome: Some(certificate),
        ..Witness::default()
    }
}
