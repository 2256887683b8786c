//! The trainer's one request: it assigns a model to a round.

use onesum_protocol::api::{ErrorCode, build_model_path};
use onesum_protocol::{Document, ModelAssignment, ModelDigest, RoundNumber, Signed, SigningKey};

use crate::reply::parse_error;
use crate::{Client, ClientError, RequestError};

impl Client {
    /// Makes `round` admit only updates that were trained on `model_digest`. It is safe to repeat.
    ///
    /// `round` is the open round or one of the next 64. The code of the error is `model_conflict` if
    /// it has another model or a member, and `round_closed` if it has closed.
    pub async fn assign_model(
        &self,
        round: RoundNumber,
        model_digest: ModelDigest,
        trainer_key: &SigningKey,
    ) -> Result<(), ClientError> {
        let statement = ModelAssignment {
            task_digest: self.trust.task.digest(),
            round,
            model_digest,
        };
        let assignment = Signed::sign(statement, trainer_key);
        assignment
            .verify_assignment(&self.trust)
            .map_err(ClientError::Assignment)?;
        let parse = |status, body: &[u8]| match (status, parse_error(status, body)) {
            (204, _) => Ok(Ok(())),
            // Only the end of a round changes this answer, and that outlasts the retry timeout.
            (_, RequestError::Problem(problem)) if problem.code == ErrorCode::RoundNotOpen => {
                Ok(Err(ClientError::Refused(problem)))
            }
            (_, error) => Err(error),
        };
        let (path, body) = (build_model_path(round), assignment.to_bytes().into());
        self.aggregators.put(&path, body, parse).await?
    }
}
