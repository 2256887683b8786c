//! The trainer's requests: it publishes a round's model, or assigns only its digest.

use bytes::Bytes;
use onesum_protocol::api::{
    ASSIGNMENT_HEADER, ErrorCode, build_model_file_path, build_model_path, build_stored_model_path,
    compute_max_model_size, encode_base64,
};
use onesum_protocol::{
    Document, ModelAssignment, ModelDigest, RoundNumber, RoundPlan, Signed, SigningKey,
};
use onesum_tensors::{ModelFile, RoundClipNorm, check_model_file};

use crate::{Client, ClientError, Gap, RequestError, check_round_status};

impl Client {
    /// Like [`Self::assign_model`], and first stores `model` durably for the devices to download. It refuses a
    /// tensor whose shape contradicts the round's schema.
    pub async fn publish_model(
        &self,
        round: RoundNumber,
        model: &ModelFile,
        trainer_key: &SigningKey,
    ) -> Result<(), ClientError> {
        (self.publish_model_with_plan(round, model, RoundPlan::default(), trainer_key)).await
    }

    /// Like [`Self::publish_model`], and sets the round's target member count and duration.
    pub async fn publish_model_with_plan(
        &self,
        round: RoundNumber,
        model: &ModelFile,
        plan: RoundPlan,
        trainer_key: &SigningKey,
    ) -> Result<(), ClientError> {
        let trust = self.fetch_round_trust(round).await?;
        let (file, max_size) = (model.as_bytes(), compute_max_model_size(&trust.task));
        if file.len() > max_size {
            let size = file.len();
            return Err(ClientError::ModelTooLarge { size, max_size });
        }
        check_model_file(&trust, &file[..])?;
        (self.assign_unless_in_gap(round, model.digest(), plan, Some(file), trainer_key)).await
    }

    /// Makes `round` admit only updates that were trained on `model_digest`, and lets its clock run. It
    /// is safe to repeat.
    ///
    /// `round` is the open round or one of the next 64. The code of the error is `model_conflict` if
    /// it has another model, and `round_closed` if it has closed. A clip norm that the round's schema
    /// cannot apply gives [`ClientError::ModelClipNorm`]. After
    /// [`ClientError::RoundInGap`], assign the model to the gap's `next_round`.
    pub async fn assign_model(
        &self,
        round: RoundNumber,
        model_digest: ModelDigest,
        trainer_key: &SigningKey,
    ) -> Result<(), ClientError> {
        (self.assign_model_with_plan(round, model_digest, RoundPlan::default(), trainer_key)).await
    }

    /// Like [`Self::assign_model`], and sets the round's target member count and duration. Those cannot
    /// change once the round has its model.
    pub async fn assign_model_with_plan(
        &self,
        round: RoundNumber,
        model_digest: ModelDigest,
        plan: RoundPlan,
        trainer_key: &SigningKey,
    ) -> Result<(), ClientError> {
        (self.assign_unless_in_gap(round, model_digest, plan, None, trainer_key)).await
    }

    /// Whether the stores have the file that was published for `round`. After the loss of every store, a
    /// round can keep its model without the file, until [`Self::publish_model`] is repeated.
    pub async fn is_model_stored(
        &self,
        round: RoundNumber,
        digest: ModelDigest,
    ) -> Result<bool, ClientError> {
        let parse = |status, body: &[u8]| match crate::reply::check_status(status, body) {
            _ if status == 204 => Ok(true),
            Err(error) if error.code() == Some(ErrorCode::ModelNotPublished) => Ok(false),
            Err(error) => Err(error),
            Ok(_) => Err(RequestError::UnexpectedStatus(status)),
        };
        let path = build_stored_model_path(round, digest);
        self.begin_operation().await?.fetch(&path, parse).await
    }

    async fn assign_unless_in_gap(
        &self,
        round: RoundNumber,
        model_digest: ModelDigest,
        plan: RoundPlan,
        file: Option<&Bytes>,
        trainer_key: &SigningKey,
    ) -> Result<(), ClientError> {
        self.check_clip_norm(round, model_digest).await?;
        let sending = self.send_assignment(round, model_digest, plan, file, trainer_key);
        self.record_gap(sending.await).await
    }

    /// Fails if the schema of `round` would not apply the clip norm that `model_digest` states.
    async fn check_clip_norm(
        &self,
        round: RoundNumber,
        model_digest: ModelDigest,
    ) -> Result<(), ClientError> {
        if RoundClipNorm::from_digest(model_digest).is_some() {
            let trust = self.fetch_round_trust(round).await?;
            if let Some(schema) = self.fetch_schema(&trust.task).await? {
                schema.check_model_clip_norm(model_digest)?;
            }
        }
        Ok(())
    }

    async fn send_assignment(
        &self,
        round: RoundNumber,
        model_digest: ModelDigest,
        plan: RoundPlan,
        file: Option<&Bytes>,
        trainer_key: &SigningKey,
    ) -> Result<(), ClientError> {
        if let Some(gap) = Gap::find(&self.get_latest_trust().task, round) {
            return Err(ClientError::RoundInGap(gap));
        }
        let statement = ModelAssignment {
            task_digest: self.trust.task.id().0,
            round,
            model_digest,
            plan,
        };
        let assignment = Signed::sign(statement, trainer_key);
        assignment
            .verify_assignment(&self.trust)
            .map_err(ClientError::Assignment)?;
        let parse = |status, body: &[u8]| match check_round_status(
            &self.get_latest_trust().task,
            round,
            status,
            body,
        ) {
            _ if status == 204 => Ok(Ok(())),
            // Only the end of a round changes this answer, and that outlasts the retry timeout.
            Err(RequestError::Problem(problem)) if problem.code == ErrorCode::RoundNotOpen => {
                Ok(Err(ClientError::Refused(problem)))
            }
            Err(error) => Err(error),
            Ok(_) => Err(RequestError::UnexpectedStatus(status)),
        };
        let aggregators = self.begin_operation().await?;
        let Some(file) = file else {
            let (path, body) = (build_model_path(round), assignment.to_bytes().into());
            return aggregators.put(&path, body, parse).await?;
        };
        let path = build_model_file_path(round, model_digest);
        let header = (ASSIGNMENT_HEADER, encode_base64(&assignment));
        aggregators.put_file(&path, header, file, parse).await?
    }
}
