//! The trainer's one request: it assigns a model to a round.

use onesum_protocol::api::build_model_path;
use onesum_protocol::{Document, ModelAssignment, ModelDigest, RoundNumber, Signed, SigningKey};

use crate::{Client, ClientError};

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
        self.aggregators
            .put(&build_model_path(round), assignment.to_bytes().into())
            .await
    }
}
