//! The rule that gives each round one history: every certificate that the deployment sees is a
//! witness, whether it is in the ledger, a store, a backup or a request.
//!
//! A certificate is served only after a quorum holds it. So if a quorum lacks or contradicts
//! one, their disks were reverted, or the deployment was started again from a copy. Nobody then knows
//! which later rounds have keys, receipts or outcomes, so the epoch is halted.
//!
//! A witness that is ahead of the ledger is first stored there as the *pending witness*, which stops
//! intake and finalization until the replicas have answered. A recovery supersedes it like a halt.

use std::sync::Arc;

use onesum_protocol::{
    Certificate, DESCRIPTOR_LOOKAHEAD, Descriptor, Digest, Document, Hashable, LinkKind, Outcome,
    ROUNDS_PER_RECOVERY, RoundNumber, Task, Witness,
};
use onesum_quorum::Quorum;
use onesum_storage::{BlobStore, CommitStatus, Ledger};

use crate::blobs::build_outcome_directory;
use crate::certificates::{find_latest_certificate, read_certificates};
use crate::error::{Result, StateError};
use crate::ledger::{Head, LedgerTrust, build_halt, build_witness, run_transaction};

/// The caller has verified the signatures of every witness that it passes.
pub struct History {
    /// The trust file, and the ledger's links.
    pub trust: LedgerTrust,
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
            if is_ahead_of(witness, &head.trust.task, last_outcome) {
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
            } else if (self.contradicts_history(witness, &head.trust.task, last_outcome)).await? {
                return self.halt_epoch(witness).await;
            } else {
                return Ok(());
            }
        }
    }

    /// Records the stores' latest certificate, of this epoch or of the one that would follow it.
    pub async fn record_stored_certificate(&self) -> Result<()> {
        let head = self.read_head().await?;
        let find_latest = async |round| -> Result<_> {
            let search = find_latest_certificate(&self.blobs, &head.trust.task, round, false);
            Ok(search.await?.latest)
        };
        let (of_this_epoch, of_next_epoch) = tokio::try_join!(
            biased;
            find_latest(head.pending_round()),
            find_latest(compute_next_epoch_start(head.open_round()))
        )?;
        let mut latest = of_next_epoch.or(of_this_epoch);
        while let Some(certificate) = latest {
            let next_epoch_start = compute_next_epoch_start(certificate.statement.round());
            self.record_witness(&build_witness(certificate)).await?;
            latest = find_latest(next_epoch_start).await?;
        }
        Ok(())
    }

    /// Halts the epoch if the replicas lack or contradict the ledger's certificate or its last roster change.
    pub async fn check_ledger_certificate(&self) -> Result<()> {
        let head = self.read_head().await?;
        let witness = Witness {
            epochs: head.trust.task.to_chain(),
            outcome: head.last_certificate().cloned(),
            descriptor: None,
        };
        if self.is_refuted_by_replicas(&witness, &head).await? {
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
            head.links.bind_quorum(&self.quorum)?;
            if head.rollback.is_some() || self.is_refuted_by_replicas(witness, &head).await? {
                self.halt_epoch(witness).await?;
            } else if let Some(certificate) = &witness.outcome {
                self.archive_earlier_certificate(certificate, &head).await?;
            }
            Ok(Some(head.build_pending_witness_deletion()))
        };
        (run_transaction(&*self.ledger, &self.trust, plan_step).await).map(Arc::unwrap_or_clone)
    }

    async fn is_refuted_by_replicas(&self, witness: &Witness, head: &Head) -> Result<bool> {
        let task = &head.trust.task;
        // Every replica that counts has the link with which the ledger's epoch began.
        let changes_roster = (witness.epochs.links().last())
            .is_some_and(|last| last.link.proposal.kind == LinkKind::RosterChange);
        if !changes_roster
            && !has_unknown_link(witness, task)
            && select_certificates(witness, task) == (None, None)
        {
            return Ok(false);
        }
        head.links.bind_quorum(&self.quorum)?;
        let state = self.quorum.fetch_state().await?;
        let task = &task.with_chain(state.chain())?;
        let last_outcome = state.certified().outcomes.get(&task.id());
        Ok(is_ahead_of(witness, task, last_outcome)
            || (self.contradicts_history(witness, task, last_outcome)).await?)
    }

    /// Whether `witness`, which is not ahead of the history of `task` up to `last_outcome`, is from another.
    async fn contradicts_history(
        &self,
        witness: &Witness,
        task: &Task,
        last_outcome: Option<&Certificate<Outcome>>,
    ) -> Result<bool> {
        let (outcome, descriptor) = select_certificates(witness, task);
        let outcome = outcome.map(|certificate| &certificate.statement);
        let descriptor = descriptor.map(|certificate| &certificate.statement);
        if let Some(outcome) = outcome {
            // The next outcome's link also reveals a fork if this round's own certificate is lost.
            for round in [outcome.round(), outcome.round().next()] {
                let known = self.read_outcomes(round, task, last_outcome).await?;
                if known.iter().any(|known| known.contradicts(outcome)) {
                    return Ok(true);
                }
            }
        }
        let Some(descriptor) = descriptor else {
            return Ok(false);
        };
        if descriptor.round >= compute_next_round(task, last_outcome) {
            self.trust.bind_quorum(&self.quorum)?;
            let state = self.quorum.fetch_state().await?;
            if let Some(known) = state.state().find_descriptor(task.id(), descriptor.round) {
                return Ok(known != descriptor);
            }
            // The round has ended since `last_outcome`, unless the replicas were reverted.
            let Some(last) = state.certified().outcomes.get(&task.id()) else {
                return Ok(true);
            };
            let known = self
                .read_outcomes(descriptor.round, task, Some(last))
                .await?;
            return Ok(descriptor.round > last.statement.round()
                || known.iter().any(|known| known.descriptor != *descriptor));
        }
        let known = self
            .read_outcomes(descriptor.round, task, last_outcome)
            .await?;
        Ok(known.iter().any(|known| known.descriptor != *descriptor))
    }

    /// Returns what the history up to `last_outcome` holds for `round`.
    async fn read_outcomes(
        &self,
        round: RoundNumber,
        task: &Task,
        last_outcome: Option<&Certificate<Outcome>>,
    ) -> Result<Vec<Outcome>> {
        Ok(match last_outcome.map(|last| last.statement) {
            Some(last) if round == last.round() => vec![last],
            Some(last) if round < last.round() => {
                let certificates = read_certificates(&self.blobs, task, round).await?;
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
        if round < head.first_round()
            && Some(round) > last_round
            && certificate.verify(&head.trust.task).is_ok()
            && (read_certificates(&self.blobs, &head.trust.task, round).await?).is_empty()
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
        (run_transaction(&*self.ledger, &self.trust, plan_step).await).map(drop)
    }

    async fn read_head(&self) -> Result<Head> {
        Head::read_required(&*self.ledger, &self.trust).await
    }
}

/// Whether `head` is halted, and `witness` would add nothing to the evidence.
pub fn is_halted_by(witness: &Witness, head: &Head) -> bool {
    (head.rollback.iter()).any(|record| record.value.merge(witness) == record.value)
}

/// Whether the chain of `witness` has a link that the chain of `task` neither has nor supersedes.
pub fn has_unknown_link(witness: &Witness, task: &Task) -> bool {
    let (witnessed, own) = (&witness.epochs, task.to_chain());
    witnessed.check_successor(&own).is_err() && witnessed.epoch_rank() >= own.epoch_rank()
}

/// Drops the certificates of rounds before the last epoch of `task`, whose numbers it cannot use again.
/// It also drops a descriptor of an earlier release, since a genesis describes its round again.
pub fn select_certificates<'a>(
    witness: &'a Witness,
    task: &Task,
) -> (
    Option<&'a Certificate<Outcome>>,
    Option<&'a Certificate<Descriptor>>,
) {
    let first_round = task.parameters().first_round;
    (
        (witness.outcome.as_ref()).filter(|one| one.statement.round() >= first_round),
        (witness.descriptor.as_ref())
            .filter(|one| one.statement.round >= first_round && !one.statement.is_legacy()),
    )
}

/// Whether `witness` shows a link or a round that the history of `task` up to `last_outcome` lacks.
fn is_ahead_of(
    witness: &Witness,
    task: &Task,
    last_outcome: Option<&Certificate<Outcome>>,
) -> bool {
    let (outcome, descriptor) = select_certificates(witness, task);
    let next_round = compute_next_round(task, last_outcome);
    // A certificate of an earlier release has no link, and is known only to a chain that has none.
    let is_unknown = |link_digest: Digest| match task.links() {
        [] => link_digest != Digest::default(),
        links => (links.iter()).all(|signed| signed.link.digest() != link_digest),
    };
    // A replica describes a round only within the lookahead of an outcome that it holds.
    let described_end = next_round.advance_by(DESCRIPTOR_LOOKAHEAD);
    has_unknown_link(witness, task)
        || outcome
            .is_some_and(|one| is_unknown(one.link_digest) || one.statement.round() >= next_round)
        || descriptor
            .is_some_and(|one| is_unknown(one.link_digest) || one.statement.round >= described_end)
}

fn compute_next_round(task: &Task, last_outcome: Option<&Certificate<Outcome>>) -> RoundNumber {
    let first_round = task.parameters().first_round;
    last_outcome.map_or(first_round, |last| {
        last.statement.round().next().max(first_round)
    })
}

/// Returns the first round of the recovery that follows the epoch of `round`.
fn compute_next_epoch_start(round: RoundNumber) -> RoundNumber {
    let recovery_count = round.0.div_ceil(ROUNDS_PER_RECOVERY);
    RoundNumber(recovery_count.saturating_mul(ROUNDS_PER_RECOVERY)).next()
}
