//! The trainer's calls, which set the model of a round.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use futures::Stream;
use onesum_protocol::api::{ErrorCode, Problem};
use onesum_protocol::{ModelAssignment, ModelDigest, RoundNumber, RoundPlan, Signed, Trust};
use onesum_state::ledger::{Head, LedgerTrust, LedgerView};
use onesum_state::recovery::LedgerMarks;
use onesum_state::recovery::MAX_LEAD_ROUND_COUNT;
use onesum_storage::Ledger;
use onesum_transport::ConnectionHandle;
use tokio::time::Instant;

use crate::error::Result;
use crate::ledger_checks::{Absence, LedgerChecks};
use crate::model_files::ModelFiles;
use crate::readiness::Readiness;
use crate::request_error::{RequestError, RequestResult, apply_storage_timeout};
use crate::results::Archive;

pub(crate) struct Models {
    pub trust: LedgerTrust,
    pub ledger: Arc<dyn Ledger>,
    pub view: Arc<LedgerView>,
    pub ledger_checks: Arc<LedgerChecks>,
    pub marks: Arc<LedgerMarks>,
    pub readiness: Arc<Readiness>,
    pub archive: Arc<Archive>,
    pub files: ModelFiles,
}

impl Models {
    /// Returns once the ledger and a quorum of replicas hold the assignment. It can be repeated.
    pub async fn assign_model(&self, signed: &Signed<ModelAssignment>) -> RequestResult<()> {
        let assignment = async {
            self.check_assignment(signed).await?;
            self.commit_assignment(&signed.statement).await
        };
        self.readiness.apply_timeout(assignment).await?
    }

    /// Like [`Self::assign_model`], and first stores the model's file. So a check-in never names a
    /// published model that cannot be downloaded. A refused assignment leaves `frames` unread.
    pub async fn publish_model(
        &self,
        signed: &Signed<ModelAssignment>,
        size: usize,
        frames: impl Stream<Item = io::Result<Bytes>>,
    ) -> RequestResult<()> {
        let head = self.check_assignment(signed).await?;
        let (round, model) = (signed.statement.round, signed.statement.model_digest);
        let is_open = round >= head.open_round();
        let stored = head.find_model(round).or(is_open.then_some(model));
        self.check_model(round, model, stored).await?;
        check_plan(&head, &signed.statement)?;
        if !head.retention.is_expired(round) {
            self.files
                .store_file(
                    &head.trust.select_round_spec(round),
                    round,
                    model,
                    size,
                    frames,
                )
                .await?;
        }
        self.commit_assignment(&signed.statement).await
    }

    /// Reads a published file for a download on `connection`.
    pub async fn load_model_file(
        &self,
        round: RoundNumber,
        digest: ModelDigest,
        connection: Option<&ConnectionHandle>,
    ) -> RequestResult<Bytes> {
        let load = async {
            match self.files.load_file(round, digest, connection).await {
                Err(error) if error.problem.code == ErrorCode::ModelNotPublished => {
                    self.check_ledger().await?;
                    self.files.load_file(round, digest, connection).await
                }
                result => result,
            }
        };
        self.readiness.apply_timeout(load).await?
    }

    /// Compares the ledger with the replicas. A restored one can lack a round's outcome, or its model.
    async fn check_ledger(&self) -> RequestResult<()> {
        self.readiness.check_started()?;
        let check = (self.ledger_checks).wait_for_check(Absence::Record, Instant::now());
        self.readiness.apply_timeout(check).await
    }

    /// Returns a current head.
    async fn check_assignment(&self, signed: &Signed<ModelAssignment>) -> RequestResult<Arc<Head>> {
        // An assignment names no epoch, and one for a round in a gap gets its own error.
        let trust = Trust {
            task: self.trust.root().clone(),
            ..self.trust.file().clone()
        };
        let round = signed
            .verify_assignment(&trust)
            .map_err(Problem::from)?
            .round;
        self.check_ledger().await?;
        let head = apply_storage_timeout(self.view.refresh()).await??;
        let limits = head.trust.task.for_round(round).parameters();
        (signed
            .statement
            .plan
            .validate(limits.min_member_count, limits.max_clients))
        .map_err(|error| RequestError::new(ErrorCode::BadRequest, error))?;
        let open_round = head.open_round();
        if round > open_round.advance_by(MAX_LEAD_ROUND_COUNT) {
            let detail = format!(
                "round {round} is over {MAX_LEAD_ROUND_COUNT} rounds after the open round, {open_round}"
            );
            return Err(RequestError::new(ErrorCode::RoundNotOpen, detail));
        }
        Ok(head)
    }

    async fn commit_assignment(&self, assignment: &ModelAssignment) -> RequestResult<()> {
        let (round, model) = (assignment.round, assignment.model_digest);
        let stored = apply_storage_timeout(self.get_or_set_model(assignment)).await??;
        self.check_model(round, model, stored).await?;
        // The view never goes back, so its head has the model or the round's outcome.
        let head = self.view.wait_for(|_| true).await;
        check_plan(&head, assignment)?;
        Ok((self.readiness.apply_timeout(self.marks.persist_head(&head))).await??)
    }

    /// Fails unless `round` has `model`. `stored` is its model in the ledger. The outcome deletes that
    /// record and certifies the model instead.
    async fn check_model(
        &self,
        round: RoundNumber,
        model: ModelDigest,
        mut stored: Option<ModelDigest>,
    ) -> RequestResult<()> {
        let head = self.view.wait_for(|_| true).await;
        if stored.is_none() && round < head.pending_round() {
            let outcome = apply_storage_timeout(self.archive.load_outcome(&head, round)).await?;
            stored = match outcome.map_err(RequestError::from) {
                Ok(outcome) => (outcome.outcome().model_digest == model).then_some(model),
                // The trainer's only way forward from a round without a certificate is a later round.
                Err(error) if error.problem.code == ErrorCode::RoundInGap => return Err(error),
                Err(error) if !error.problem.retry => None,
                Err(error) => return Err(error),
            };
        }
        check_stored_model(round, model, stored)
    }

    /// Returns the model of `round`, which becomes `model` if it has none. Returns `None` if the
    /// round closed without one, or has its outcome.
    ///
    /// A round with members keeps their model, also if they joined before the task had models.
    async fn get_or_set_model(&self, assignment: &ModelAssignment) -> Result<Option<ModelDigest>> {
        let (round, model, plan) = (assignment.round, assignment.model_digest, assignment.plan);
        if (self.view.get_log(round)).is_ok_and(|log| log.count_members() > 0) {
            // The log can be newer than the head.
            let head = self.view.refresh().await?;
            return Ok((round >= head.pending_round()).then(|| head.get_model(round)));
        }
        let mut head = self.view.wait_for(|_| true).await;
        while round >= head.open_round() && !head.models.contains_key(&round) {
            let mut put = Head::put_model(head.require_open_round(), round, model);
            if plan != RoundPlan::default() && head.find_plan(round).is_none() {
                put = Head::put_plan(put, round, plan);
            }
            let _read_back = self.ledger.commit(put).await?;
            head = self.view.refresh().await?;
        }
        Ok(head.find_model(round))
    }
}

/// Fails if `assignment` would change the plan of an unfinished round that has its model.
fn check_plan(head: &Head, assignment: &ModelAssignment) -> RequestResult<()> {
    let (round, plan) = (assignment.round, assignment.plan);
    let stored = head.find_plan(round).unwrap_or_default();
    if head.find_model(round).is_none() || [stored, RoundPlan::default()].contains(&plan) {
        return Ok(());
    }
    let detail = format!(
        "round {round} already has its model, and another target_member_count, duration_seconds or max_duration_seconds; assign these to a later round"
    );
    Err(RequestError::new(ErrorCode::ModelConflict, detail))
}

/// `stored` is the model of `round`, or `None` if the round closed without one.
fn check_stored_model(
    round: RoundNumber,
    model: ModelDigest,
    stored: Option<ModelDigest>,
) -> RequestResult<()> {
    match stored {
        Some(stored) if stored == model => Ok(()),
        Some(stored) => Err(RequestError::new(
            ErrorCode::ModelConflict,
            format!("round {round} already has model {stored}; assign this one to a later round"),
        )),
        None => Err(RequestError::new(
            ErrorCode::RoundClosed,
            format!("round {round} has closed"),
        )),
    }
}
