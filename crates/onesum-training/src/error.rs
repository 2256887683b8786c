//! Why a step cannot be recorded, or a model does not follow from its archive.

use std::path::PathBuf;

use onesum_client::FileError;
use onesum_protocol::{Digest, EpochError, ModelDigest, RoundNumber, VerificationError};
use onesum_tensors::{DecodeError, ModelFileError, SafetensorsError, TaskMismatch};

use crate::Optimizer;

/// Each message includes its cause.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum LineageError {
    /// An argument of the privacy accounting is out of range.
    #[error(transparent)]
    Accounting(#[from] onesum_tensors::AccountingError),
    #[error(transparent)]
    File(#[from] FileError),
    #[error(transparent)]
    ModelFile(#[from] ModelFileError),
    #[error(transparent)]
    Safetensors(#[from] SafetensorsError),
    #[error(transparent)]
    Schema(#[from] TaskMismatch),
    #[error(transparent)]
    Decode(#[from] DecodeError),
    #[error("the archive's chain is invalid: {0}")]
    Chain(EpochError),
    #[error(
        "{0} is invalid; expected a learning_rate and an epsilon from 1e-30 to 1e30, and a momentum and betas from 0 to below 1"
    )]
    InvalidOptimizer(Optimizer),
    #[error(
        "adaptive clipping has quantile {quantile} and learning_rate {learning_rate}; expected a quantile between 0 and 1, and a learning_rate from 0 to 1"
    )]
    InvalidClipping { quantile: f64, learning_rate: f64 },
    #[error(
        "adaptive clipping needs a schema of version 3 with a clip_norm and the metric is_clipped"
    )]
    FixedClipNorm,
    #[error(transparent)]
    ClipNorm(#[from] onesum_tensors::ClipNormError),
    #[error("the model's tensor {name:?} {defect}")]
    UnusableTensor { name: String, defect: &'static str },
    #[error(
        "a reshape cannot change the tensor {name:?} from {previous} to {next}; keep its type and its number of axes, or give it another name"
    )]
    IncompatibleTensor {
        name: String,
        previous: String,
        next: String,
    },
    #[error("the lineage has a reshape to the schema {0}, which its model already has")]
    RedundantReshape(Digest),
    #[error("{} has no lineage yet, so it needs an initial model", .0.display())]
    NoInitialModel(PathBuf),
    #[error("{} has other files than a lineage's; choose an empty directory", .0.display())]
    Occupied(PathBuf),
    #[error("{} has the lineage of another task, schema or simulation; choose an empty directory", .0.display())]
    OtherTask(PathBuf),
    #[error("another trainer or a failed write has changed {}; open it again", .0.display())]
    Changed(PathBuf),
    #[error("the archive is that of a simulation, whose sums have no certificate")]
    Simulated,
    #[error("round {round}: {cause}")]
    InvalidRound {
        round: RoundNumber,
        cause: VerificationError,
    },
    #[error("the lineage skips round {expected}: its next step is for round {actual}")]
    MissingRound {
        expected: RoundNumber,
        actual: RoundNumber,
    },
    #[error("the lineage must name its first round once, before any round's step")]
    InvalidStart,
    #[error("the lineage skips the sum of round {round}: {reason}")]
    SkippedSum { round: RoundNumber, reason: String },
    #[error("round {round} was trained on model {model_digest}, which is not in the lineage")]
    ForeignModel {
        round: RoundNumber,
        model_digest: ModelDigest,
    },
    #[error(
        "the recorded model of round {round} does not follow from that round's sum under {optimizer}; the trainer used another optimizer, or altered the model"
    )]
    Diverged {
        round: RoundNumber,
        optimizer: Optimizer,
    },
    #[error(
        "step {0} of the lineage names another model than the earlier steps give; the initial model or the settings were altered"
    )]
    AlteredStep(usize),
    #[error(
        "the model's tensor {0:?} is missing, is extra, or has another type or shape than in the lineage"
    )]
    OtherTensor(String),
    #[error(
        "the model is not in the lineage: it differs from the nearest one, after {sum_count} sums, in {differing_count} of its values, first in tensor {name:?} at flat index {index}"
    )]
    AlteredWeights {
        sum_count: u64,
        differing_count: usize,
        name: String,
        index: usize,
    },
}
