//! Compares what a device has seen with the replicas, and halts a deployment that was rolled back.
//!
//! A certificate is served only after three replicas hold it. So if three replicas lack one that a
//! device holds, their disks were reverted, or the deployment was started again from a copy. Nobody
//! then knows which later rounds have keys, receipts or outcomes, so none may go on in this epoch.

use std::sync::Arc;

use onesum_protocol::api::ErrorCode;
use onesum_protocol::{
    DESCRIPTOR_LOOKAHEAD, Digest, EpochChain, Hashable, Outcome, RoundNumber, Trust, Witness,
};
use onesum_quorum::Quorum;
use onesum_runtime::run_blocking;
use onesum_storage::{CommitStatus, Ledger};
use tokio::sync::Mutex;

use crate::announcements::Announcements;
use crate::error::Result;
use crate::ledger::{Head, LedgerView, build_halt};
use crate::request_error::{RequestError, RequestResult};

pub(crate) struct WitnessChecker {
    pub trust: Trust,
    pub ledger: Arc<dyn Ledger>,
    pub quorum: Quorum,
    pub view: Arc<LedgerView>,
    pub announcements: Arc<Announcements>,
    /// Witnesses thus take at most one core, and one call to each replica.
    pub check_lock: Mutex<()>,
}

impl WitnessChecker {
    /// Returns the chain, once the ledger has confirmed that it is the latest.
    pub async fn get_epochs(&self) -> Result<EpochChain> {
        self.view.refresh().await?;
        Ok(self.trust.task.to_chain())
    }

    /// Returns once the deployment is known to include `witness`, or is durably halted.
    pub async fn check_witness(&self, witness: Witness) -> RequestResult<()> {
        // Most witnesses come from a device that met a node whose view was a moment behind.
        if !self.is_unexplained(&witness, &*self.view.refresh().await?) {
            return Ok(());
        }
        let _guard = self.check_lock.lock().await;
        let head = self.view.wait_for(|_| true).await;
        if !self.is_unexplained(&witness, &head) {
            return Ok(());
        }
        let trust = self.trust.clone();
        let witness = run_blocking(move || witness.verify(&trust).map(|_| witness))
            .await
            .map_err(|error| RequestError::new(ErrorCode::InvalidSignature, error))?;
        if self.is_ahead_of_replicas(&witness).await? {
            self.halt_epoch(&witness).await?;
        }
        Ok(())
    }

    /// Whether `witness`, if it is authentic, shows something that `head` does not.
    fn is_unexplained(&self, witness: &Witness, head: &Head) -> bool {
        match &head.rollback {
            // A recovery must supersede the furthest evidence.
            Some(evidence) => measure_progress(witness) > measure_progress(&evidence.value),
            None => {
                let last_outcome = head.last_certificate().map(|last| &last.statement);
                self.is_ahead_of(witness, last_outcome)
            }
        }
    }

    async fn is_ahead_of_replicas(&self, witness: &Witness) -> Result<bool> {
        let last_outcome = self.quorum.fetch_last_outcome().await?;
        Ok(self.is_ahead_of(witness, last_outcome.as_ref().map(|last| &last.statement)))
    }

    /// Whether `witness` contradicts a deployment whose latest outcome is `last_outcome`.
    fn is_ahead_of(&self, witness: &Witness, last_outcome: Option<&Outcome>) -> bool {
        let task = &self.trust.task;
        if get_task_digest(witness).unwrap_or(task.root().digest()) != task.digest() {
            return measure_progress(witness).0 >= task.recovery_count();
        }
        let first_round = task.parameters().first_round;
        let next_round =
            last_outcome.map_or(first_round, |last| last.round().next().max(first_round));
        let has_unknown_outcome = witness.outcome.as_ref().is_some_and(|certificate| {
            let outcome = &certificate.statement;
            outcome.round() >= next_round
                || last_outcome.is_some_and(|last| {
                    last.round() == outcome.round()
                        && last != outcome
                        && last.round() >= first_round
                })
        });
        let has_unknown_descriptor = witness.descriptor.as_ref().is_some_and(|certificate| {
            let descriptor = &certificate.statement;
            // A replica describes a round only within the lookahead of an outcome that it holds.
            descriptor.round > next_round.advance_by(DESCRIPTOR_LOOKAHEAD)
                || (self.announcements.get(descriptor.round))
                    .is_some_and(|announced| announced.round.descriptor() != descriptor)
        });
        has_unknown_outcome || has_unknown_descriptor
    }

    async fn halt_epoch(&self, witness: &Witness) -> Result<()> {
        loop {
            let head = self.view.refresh().await?;
            let evidence = head.rollback.as_ref().map(|evidence| &evidence.value);
            if evidence.map(measure_progress) >= Some(measure_progress(witness)) {
                return Ok(());
            }
            if self.ledger.commit(build_halt(&head, witness)).await? != CommitStatus::Conflict {
                tracing::error!(
                    open_round = %head.open_round(),
                    witnessed_round = witness.find_last_round().map(|round| round.0),
                    "a device holds a certificate that the replicas lack; the task is halted until `onesum recover`"
                );
            }
        }
    }
}

/// The digest of the witness's epoch, unless that is epoch 0.
fn get_task_digest(witness: &Witness) -> Option<Digest> {
    witness.epochs.0.last().map(|link| link.epoch.digest())
}

/// The recovery count and the last round, by which witnesses are ordered.
fn measure_progress(witness: &Witness) -> (u64, Option<RoundNumber>) {
    let recovery_count = (witness.epochs.0.last()).map_or(0, |link| link.epoch.recovery_count);
    (recovery_count, witness.find_last_round())
}
