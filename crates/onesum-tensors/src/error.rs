//! Errors name the tensor and the index, but never a value, because an update is secret.

use onesum_crypto::LayoutError;
use onesum_protocol::Digest;

use crate::DataType;

/// Why a schema is unusable.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum SchemaError {
    #[error("the schema is invalid: {0}")]
    Json(String),
    #[error("the schema has format version {0}, which this release cannot read; upgrade onesum")]
    UnsupportedVersion(u32),
    #[error(
        "the schema has format version 1, in which one device can rescale the mean; set \"version\" to 2 for a new task or a clip_norm"
    )]
    ObsoleteVersion,
    #[error(
        "norm_bound is {0}, but a schema determines its task's norm_bound; omit it, and set the schema's clip_norm in the units of its floats"
    )]
    ConflictingNormBound(u64),
    #[error("the schema has no tensors")]
    NoTensors,
    #[error("max_weight is {max_weight}; expected 1 to {maximum}")]
    MaxWeightOutOfRange { max_weight: u32, maximum: u32 },
    #[error("the schema lists tensor {0:?} twice")]
    DuplicateName(String),
    #[error("{field} is {clip:e}; expected {minimum:e} to {maximum:e}")]
    ClipOutOfRange {
        field: String,
        clip: f64,
        minimum: f64,
        maximum: f64,
    },
    #[error(
        "the clip of tensor {name:?} is {clip:e}, less than one rounding step at this clip_norm; reduce clip_norm or raise the clip"
    )]
    ClipBelowStep { name: String, clip: f64 },
    #[error("tensor {name:?} has type {dtype}, to which {field} does not apply")]
    InapplicableField {
        name: String,
        dtype: DataType,
        field: &'static str,
    },
    #[error("tensor {0:?} takes the update past the largest dimension, {max}", max = onesum_crypto::MAX_DIMENSION)]
    TooLarge(String),
    #[error(transparent)]
    Layout(#[from] LayoutError),
}

/// Why a schema must not be used with a task.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum TaskMismatch {
    #[error("the task has no schema; expected {0}, so create it with `onesum init --schema FILE`")]
    NoSchema(Digest),
    #[error(
        "the schema has digest {actual}, but the task expects {expected}; use the task's model version"
    )]
    Digest { expected: Digest, actual: Digest },
    #[error("the task has {field} {task_value}, but its schema needs {schema_value}")]
    Parameter {
        field: &'static str,
        task_value: usize,
        schema_value: usize,
    },
    #[error(
        "the task was created with format version 1 of this schema; load the task's schema file with from_json, or create a new task"
    )]
    Version1,
    #[error(
        "the task has norm_bound {}, but its schema needs {expected}; create it with `onesum init --schema FILE`",
        actual.map_or("none".into(), |bound| bound.to_string())
    )]
    NormBound { actual: Option<u64>, expected: u64 },
    #[error(
        "the task's norm_bound of {norm_bound} counts rounding steps, and would erase updates: it is {clip_fraction:.1e} of the clip; create a new task from a schema with clip_norm"
    )]
    ErasingNormBound { norm_bound: u64, clip_fraction: f64 },
}

/// Why tensors cannot be encoded.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum EncodeError {
    #[error("the weight exceeds the schema's max_weight of {max_weight}; limit the weight to that")]
    WeightTooLarge { max_weight: u32 },
    #[error("tensor {0:?} is in the schema but was not given")]
    Missing(String),
    #[error("tensor {0:?} is not in the schema")]
    Unexpected(String),
    #[error("tensor {0:?} was given twice")]
    Duplicate(String),
    #[error("tensor {name:?} has type {actual}; expected {expected}")]
    WrongType {
        name: String,
        expected: DataType,
        actual: DataType,
    },
    #[error("tensor {name:?} has shape {actual:?}; expected {expected:?}")]
    WrongShape {
        name: String,
        expected: Vec<usize>,
        actual: Vec<usize>,
    },
    #[error("tensor {name:?} has {actual} values, but its shape holds {expected}")]
    WrongLength {
        name: String,
        expected: usize,
        actual: usize,
    },
    #[error("tensor {name:?} is NaN or infinite at flat index {index}")]
    NotFinite { name: String, index: usize },
    #[error("tensor {name:?} exceeds its max_magnitude of {max_magnitude} at flat index {index}")]
    Overflow {
        name: String,
        index: usize,
        max_magnitude: u64,
    },
}

/// Why an array is not a sum of the schema's task. No verified sum of that task is refused.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum DecodeError {
    #[error("the sum has {actual} values, but the schema's dimension is {expected}")]
    WrongLength { expected: usize, actual: usize },
}

/// Why tensors cannot be read from a safetensors file, or written to one.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum SafetensorsError {
    #[error("the safetensors format is violated: {0}")]
    Format(String),
    #[error("tensor {name:?} has the unsupported type {dtype}")]
    UnsupportedType { name: String, dtype: String },
    #[error("tensor {0:?} was given twice")]
    Duplicate(String),
}

impl From<safetensors::SafeTensorError> for SafetensorsError {
    fn from(error: safetensors::SafeTensorError) -> Self {
        Self::Format(error.to_string())
    }
}
