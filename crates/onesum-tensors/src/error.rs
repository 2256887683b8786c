//! Errors name the tensor and the index, but never a value, because an update is secret.

use onesum_crypto::{LayoutError, MAX_CLIENTS};
use onesum_protocol::{Digest, MIN_MEMBER_COUNT, ValueType};

use crate::DataType;
use crate::schema::{MAX_METRIC_COUNT, NOISE_MULTIPLIERS};

/// Why a schema is unusable.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum SchemaError {
    #[error("the schema is invalid: {0}")]
    Json(String),
    #[error("the schema has format version {0}, which this release cannot read; upgrade onesum")]
    UnsupportedVersion(u32),
    #[error(
        "the schema has format version 1, in which one device can rescale the mean; set \"version\" to 3 for a new task, a clip_norm, noise or metrics"
    )]
    ObsoleteVersion,
    #[error(
        "norm_bound is {0}, but a schema determines its task's norm_bound; omit it, and set the schema's clip_norm in the units of its floats"
    )]
    ConflictingNormBound(u64),
    #[error(
        "min_member_count is {requested}, but the schema's is {expected}, for which its noise is sized; omit it, and set min_member_count in the schema"
    )]
    ConflictingMinMemberCount { requested: u32, expected: u32 },
    #[error("min_member_count is {0}; expected {MIN_MEMBER_COUNT} to {MAX_CLIENTS}")]
    MinMemberCountOutOfRange(u32),
    #[error(
        "the schema has no noise_multiplier; set one for differential privacy, or 0 for exact sums, which can reveal what a single device trained on"
    )]
    NoNoiseMultiplier,
    #[error(
        "noise_multiplier is {0}; expected 0, or {min} to {max}",
        min = NOISE_MULTIPLIERS.start(), max = NOISE_MULTIPLIERS.end()
    )]
    NoiseMultiplierOutOfRange(f64),
    #[error("a noise_multiplier above 0 needs a clip_norm, and at least one float to apply it to")]
    NoiseWithoutClipNorm,
    #[error(
        "tensor {0:?} holds exact integers, which a schema with noise cannot have; omit it, or send it as a float or a metric"
    )]
    NoisyInteger(String),
    #[error("the noise does not fit 32-bit values; reduce max_weight or noise_multiplier")]
    NoiseOverflow,
    #[error("the schema has {0} metrics; expected at most {MAX_METRIC_COUNT}")]
    TooManyMetrics(usize),
    #[error("the schema has no tensors; one of version 3 may have only metrics")]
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
    #[error(
        "the schema's noise_multiplier is {actual} thousandths, but the task's spec states at least {expected}"
    )]
    Noise { actual: u32, expected: u32 },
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
        "the task was created with format version 2 of this schema; load the task's schema file with from_json, or create a new task"
    )]
    Version2,
    #[error(
        "the task has value_type {actual:?}, but its schema needs {expected:?}; create it with `onesum init --schema FILE`"
    )]
    ValueType {
        actual: ValueType,
        expected: ValueType,
    },
    #[error(
        "the task was created before schemas had a noise_multiplier; load the task's schema file, without that key, with from_json, or create a new task"
    )]
    NoNoiseMultiplier,
    #[error(
        "the task has norm_bound {}, but its schema needs {expected}; create it with `onesum init --schema FILE`",
        actual.map_or("none".into(), |bound| bound.to_string())
    )]
    NormBound { actual: Option<u64>, expected: u64 },
    #[error(
        "the task's norm_bound of {norm_bound} counts rounding steps, and would erase updates: it is {clip_fraction:.1e} of the clip; create a new task from a schema with clip_norm"
    )]
    ErasingNormBound { norm_bound: u64, clip_fraction: f64 },
    #[error("the task has min_member_count {actual}, but its schema needs {expected}")]
    MinMemberCount { actual: u32, expected: u32 },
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
    #[error("the metrics are {actual:?}; expected {expected:?}")]
    WrongMetrics {
        expected: Vec<String>,
        actual: Vec<String>,
    },
    #[error("metric {0:?} is NaN or infinite")]
    MetricNotFinite(String),
    #[error("rounding raised the norm above its bound, which has a probability below 2^-72")]
    RoundingExceedsNorm,
}

/// Why a guarantee cannot be computed.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum AccountingError {
    #[error("dishonest_share is {0}; expected at least 0, and less than 1")]
    DishonestShare(f64),
    #[error("delta is {0}; expected more than 0, and less than 1")]
    Delta(f64),
}

/// Why a sum has no mean. The sum's values never cause this.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum DecodeError {
    #[error("the sum has {actual} values, but the schema's dimension is {expected}")]
    WrongLength { expected: usize, actual: usize },
    #[error(
        "the schema has format version 1, with which one device can rescale or void the mean undetected; move to a new task with a version 3 schema, or take that risk with accept_unbounded_weight (--accept-unbounded-weight)"
    )]
    UnboundedWeight,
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
