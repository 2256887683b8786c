//! The model that a round's members trained on.
//!
//! A server that gave one device a different model could isolate that device's update in the sum.
//! So each device signs the digest that it computed itself, and a round admits only one digest.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::codec::define_byte_string;
use crate::{Digest, Document, Hashable, RoundNumber, RoundPlan, SignatureError, Signed, Trust};

const MODEL_CONTEXT: &str = "onesum v2 model";

define_byte_string!(
    /// Identifies a model with its training settings. The default is [`ModelDigest::NONE`].
    #[derive(Default)]
    ModelDigest,
    32
);

impl ModelDigest {
    /// The digest of a round that has no model. It differs from that of an empty file.
    pub const NONE: Self = Self([0; 32]);

    /// Computes the digest, as `b3sum --derive-key "onesum v2 model"` does.
    ///
    /// `model` must hold everything from the server that influenced the update.
    pub fn hash_model(model: &[u8]) -> Self {
        Self(blake3::derive_key(MODEL_CONTEXT, model))
    }

    /// [`Self::hash_model`] of everything that `reader` yields, in constant memory.
    pub fn hash_reader(reader: impl io::Read) -> io::Result<Self> {
        let mut hasher = blake3::Hasher::new_derive_key(MODEL_CONTEXT);
        Ok(Self(hasher.update_reader(reader)?.finalize().into()))
    }
}

/// The trainer's choice of a round's model.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ModelAssignment {
    /// The task.
    pub task_digest: Digest,
    /// The round.
    pub round: RoundNumber,
    /// The digest that every entry of the round must sign.
    pub model_digest: ModelDigest,
    /// The round's size and duration.
    pub plan: RoundPlan,
}

impl Hashable for ModelAssignment {
    const CONTEXT: &'static str = "onesum v3 model assignment";
}

impl Document for Signed<ModelAssignment> {
    const NAME: &'static str = "model assignment";
    const MAGIC: [u8; 4] = *b"1SMA";
    const VERSION: u8 = 2;
}

impl Signed<ModelAssignment> {
    /// Returns the assignment if a trainer key signed it for a round of the trusted task, and that
    /// task can take its model.
    pub fn verify_assignment(&self, trust: &Trust) -> Result<&ModelAssignment, AssignmentError> {
        if self.statement.task_digest != trust.task.digest()
            || self.statement.round < trust.task.parameters().first_round
        {
            return Err(AssignmentError::WrongTask);
        }
        let assignment = self.verify(&trust.trainer_keys)?;
        if trust.has_models == Some(false) {
            return Err(AssignmentError::TaskWithoutModels);
        }
        if assignment.model_digest == ModelDigest::NONE {
            return Err(AssignmentError::ZeroDigest);
        }
        Ok(assignment)
    }
}

/// Why a model assignment was rejected.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum AssignmentError {
    #[error("the model assignment is for another task, or for a round before first_round")]
    WrongTask,
    #[error("the model assignment is not signed by one of trainer_keys: {0}")]
    Signature(#[from] SignatureError),
    #[error(
        "the task has no models; create it with `onesum init --models` or has_models=True, or stop it and run `onesum migrate --models`"
    )]
    TaskWithoutModels,
    #[error("the zero digest means no model, and cannot be assigned")]
    ZeroDigest,
}
