//! The trainer's one request: it assigns a model to a round.

use onesum_protocol::api::{ErrorCode, build_model_path};
use onesum_protocol::{
    Document, ModelAssignment, ModelDigest, RoundNumber, Signed, SigningKey, Trust,
};

use crate::{Client, ClientError, Gap, RequestError, check_round_status};

impl Client {
    /// Makes `round` admit only updates that were trained on `model_digest`, and lets its clock run. It
    /// is safe to repeat.
    ///
    /// `round` is the open round or one of the next 64. The code of the error is `model_conflict` if
    /// it has another model, and `round_closed` if it has closed. After
    /// [`ClientError::RoundInGap`], assign the model to the gap's `next_round`.
    pub async fn assign_model(
        &self,
        round: RoundNumber,
        model_digest: ModelDigest,
        trainer_key: &SigningKey,
    ) -> Result<(), ClientError> {
        let trust = self.get_latest_trust();
        let result = (self.send_assignment(&trust, round, model_digest, trainer_key)).await;
        // An assignment signs the epoch, so that is how an aggregator refuses one of an earlier epoch.
        if (result.as_ref()).is_err_and(|error| error.code() == Some(ErrorCode::InvalidSignature))
            && let Ok(latest) = self.fetch_epochs().await
            && latest.task.digest() != trust.task.digest()
        {
            return (self.send_assignment(&latest, round, model_digest, trainer_key)).await;
        }
        result
    }

    async fn send_assignment(
        &self,
        trust: &Trust,
        round: RoundNumber,
        model_digest: ModelDigest,
        trainer_key: &SigningKey,
    ) -> Result<(), ClientError> {
        if let Some(gap) = Gap::find(&trust.task, round) {
            return Err(ClientError::RoundInGap(gap));
        }
        let statement = ModelAssignment {
            task_digest: trust.task.digest(),
            round,
            model_digest,
        };
        let assignment = Signed::sign(statement, trainer_key);
        assignment
            .verify_assignment(trust)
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
        let (path, body) = (build_model_path(round), assignment.to_bytes().into());
        self.begin_operation()
            .await?
            .put(&path, body, parse)
            .await?
    }
}
