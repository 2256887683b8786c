//! What every value of an update means. Two schemas with one digest encode identically.

use std::ops::Range;

use half::f16;
use onesum_crypto::{Layout, MAX_DIMENSION};
use onesum_protocol::{Digest, MIN_MEMBER_COUNT, Task};
use serde::{Deserialize, Serialize};

use crate::integer::Digits;
use crate::{DataType, SchemaError, TaskMismatch};

const DIGEST_CONTEXT: &str = "onesum v1 tensor schema";
const VERSION: u32 = 1;

/// Limits on a clip that keep every scale factor a normal `f64`.
const MIN_CLIP: f64 = 1e-30;
const MAX_CLIP: f64 = 1e30;

/// A schema as its author writes it. [`Schema::new`] validates it.
#[derive(Clone, Debug, PartialEq)]
pub struct SchemaParameters {
    /// The task's `value_bits`.
    pub value_bits: u32,
    /// The largest weight of one update. The rounding step is proportional to it.
    pub max_weight: u32,
    /// Floats are clipped to `-clip..=clip`, unless their tensor has its own clip.
    pub clip: f64,
    /// The tensors, in the order that decoding returns them.
    pub tensors: Vec<TensorSpec>,
}

/// One tensor of a schema.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TensorSpec {
    /// The unique name.
    pub name: String,
    /// The element type.
    pub dtype: DataType,
    /// The length of each axis. A scalar has none.
    pub shape: Vec<usize>,
    /// For floats: replaces the schema's clip.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub clip: Option<f64>,
    /// For integers: the largest magnitude to accept. The default is the type's whole range; a
    /// smaller bound takes fewer values of the update.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub max_magnitude: Option<u64>,
}

impl TensorSpec {
    /// Describes a tensor with the default clip or magnitude.
    pub fn new(name: impl Into<String>, dtype: DataType, shape: impl Into<Vec<usize>>) -> Self {
        Self {
            name: name.into(),
            dtype,
            shape: shape.into(),
            clip: None,
            max_magnitude: None,
        }
    }
}

/// A validated schema. An update holds the weight, then the tensors in ascending order of name.
#[derive(Clone, Debug, PartialEq)]
pub struct Schema {
    parameters: SchemaParameters,
    pub(crate) weight_digits: Digits,
    /// In the order of `parameters.tensors`.
    pub(crate) segments: Vec<Segment>,
    dimension: usize,
    digest: Digest,
}

/// Where and how an update holds one tensor.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Segment {
    pub(crate) range: Range<usize>,
    pub(crate) element_count: usize,
    pub(crate) encoding: Encoding,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Encoding {
    Float { clip: f64 },
    Integer { max_magnitude: u64, digits: Digits },
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct SchemaFile {
    version: u32,
    value_bits: u32,
    max_weight: u32,
    clip: f64,
    tensors: Vec<TensorSpec>,
}

impl Schema {
    /// Validates `parameters`.
    pub fn new(parameters: SchemaParameters) -> Result<Self, SchemaError> {
        let SchemaParameters {
            value_bits,
            max_weight,
            ref tensors,
            clip,
        } = parameters;
        Layout::new(1, value_bits, MIN_MEMBER_COUNT, None)?;
        check_clip(clip, MAX_CLIP, || "the schema".into())?;
        if max_weight == 0 {
            return Err(SchemaError::ZeroMaxWeight);
        }
        if tensors.is_empty() {
            return Err(SchemaError::NoTensors);
        }
        let mut sorted: Vec<_> = tensors.iter().enumerate().collect();
        sorted.sort_by_key(|(_, spec)| &spec.name);
        if let Some(pair) = sorted
            .windows(2)
            .find(|pair| pair[0].1.name == pair[1].1.name)
        {
            return Err(SchemaError::DuplicateName(pair[0].1.name.clone()));
        }

        let weight_digits = Digits::new(max_weight.into(), value_bits);
        let mut dimension = weight_digits.count;
        let (mut segments, mut canonical_tensors) = (Vec::new(), Vec::new());
        for (index, spec) in sorted {
            let segment = Segment::new(spec, choose_encoding(spec, &parameters)?, dimension)?;
            dimension = segment.range.end;
            let bound = match segment.encoding {
                Encoding::Float { clip } => clip.to_bits(),
                Encoding::Integer { max_magnitude, .. } => max_magnitude,
            };
            let shape: Vec<u64> = spec.shape.iter().map(|&length| length as u64).collect();
            canonical_tensors.push((&spec.name, spec.dtype.to_string(), shape, bound));
            segments.push((index, segment));
        }
        segments.sort_by_key(|&(index, _)| index);
        Ok(Self {
            digest: Digest::hash_in_context(
                DIGEST_CONTEXT,
                &(value_bits, max_weight, canonical_tensors),
            ),
            segments: segments.into_iter().map(|(_, segment)| segment).collect(),
            parameters,
            weight_digits,
            dimension,
        })
    }

    /// Parses the text of a schema file.
    pub fn from_json(text: &str) -> Result<Self, SchemaError> {
        #[derive(Deserialize)]
        struct Header {
            version: u32,
        }

        let text = text.trim_start_matches('\u{feff}');
        let reject = |error: serde_json::Error| SchemaError::Json(error.to_string());
        let Header { version } = serde_json::from_str(text).map_err(reject)?;
        if version != VERSION {
            return Err(SchemaError::UnsupportedVersion(version));
        }
        let SchemaFile {
            value_bits,
            max_weight,
            clip,
            tensors,
            ..
        } = serde_json::from_str(text).map_err(reject)?;
        Self::new(SchemaParameters {
            value_bits,
            max_weight,
            clip,
            tensors,
        })
    }

    /// Formats the text of a schema file.
    pub fn to_json(&self) -> String {
        let SchemaParameters {
            value_bits,
            max_weight,
            clip,
            tensors,
        } = self.parameters.clone();
        let file = SchemaFile {
            version: VERSION,
            value_bits,
            max_weight,
            clip,
            tensors,
        };
        serde_json::to_string_pretty(&file).expect("every field has a JSON representation") + "\n"
    }

    /// The parameters, as they were given.
    pub fn parameters(&self) -> &SchemaParameters {
        &self.parameters
    }

    /// The number of values in an update: the task's `dimension`.
    pub fn dimension(&self) -> usize {
        self.dimension
    }

    /// The task's `schema_digest`. It does not depend on the order of the tensors.
    pub fn digest(&self) -> Digest {
        self.digest
    }

    /// Checks that `task` was created for this schema. Call it before submitting or decoding: the
    /// server cannot tell that a masked update belongs to another model.
    pub fn check_task(&self, task: &Task) -> Result<(), TaskMismatch> {
        let expected = task
            .parameters()
            .schema_digest
            .ok_or(TaskMismatch::NoSchema(self.digest))?;
        if expected != self.digest {
            return Err(TaskMismatch::Digest {
                expected,
                actual: self.digest,
            });
        }
        let layout = task.layout();
        for (field, task_value, schema_value) in [
            ("dimension", layout.dimension(), self.dimension),
            (
                "value_bits",
                layout.value_bits() as usize,
                self.parameters.value_bits as usize,
            ),
        ] {
            if task_value != schema_value {
                return Err(TaskMismatch::Parameter {
                    field,
                    task_value,
                    schema_value,
                });
            }
        }
        Ok(())
    }

    /// The largest magnitude of a value in an update.
    pub(crate) fn max_level(&self) -> f64 {
        f64::from(i32::MAX >> (i32::BITS - self.parameters.value_bits))
    }

    /// The weighted float that one integer step stands for.
    pub(crate) fn compute_step(&self, clip: f64) -> f64 {
        clip * f64::from(self.parameters.max_weight) / self.max_level()
    }
}

impl Segment {
    fn new(spec: &TensorSpec, encoding: Encoding, start: usize) -> Result<Self, SchemaError> {
        let element_count = spec
            .shape
            .iter()
            .fold(1_usize, |count, &length| count.saturating_mul(length));
        let values_per_element = match encoding {
            Encoding::Float { .. } => 1,
            Encoding::Integer { digits, .. } => digits.count,
        };
        let end = element_count
            .saturating_mul(values_per_element)
            .saturating_add(start);
        if end > MAX_DIMENSION {
            return Err(SchemaError::TooLarge(spec.name.clone()));
        }
        Ok(Self {
            range: start..end,
            element_count,
            encoding,
        })
    }
}

fn choose_encoding(
    spec: &TensorSpec,
    parameters: &SchemaParameters,
) -> Result<Encoding, SchemaError> {
    let reject = |field| {
        Err(SchemaError::InapplicableField {
            name: spec.name.clone(),
            dtype: spec.dtype,
            field,
        })
    };
    let choose_float = |max_clip| {
        if spec.max_magnitude.is_some() {
            return reject("max_magnitude");
        }
        let clip = spec.clip.unwrap_or(parameters.clip);
        check_clip(clip, max_clip, || format!("tensor {:?}", spec.name))?;
        Ok(Encoding::Float { clip })
    };
    let choose_integer = |type_magnitude: u64| {
        if spec.clip.is_some() {
            return reject("clip");
        }
        let max_magnitude = spec.max_magnitude.unwrap_or(u64::MAX).min(type_magnitude);
        let max_product = u128::from(max_magnitude) * u128::from(parameters.max_weight);
        Ok(Encoding::Integer {
            max_magnitude,
            digits: Digits::new(max_product, parameters.value_bits),
        })
    };
    match spec.dtype {
        DataType::Float16 => choose_float(f16::MAX.into()),
        DataType::Float32 | DataType::Float64 => choose_float(MAX_CLIP),
        DataType::Int32 => choose_integer(i32::MIN.unsigned_abs().into()),
        DataType::Int64 => choose_integer(i64::MIN.unsigned_abs()),
    }
}

fn check_clip(
    clip: f64,
    maximum: f64,
    describe_owner: impl FnOnce() -> String,
) -> Result<(), SchemaError> {
    if !(MIN_CLIP..=maximum).contains(&clip) {
        return Err(SchemaError::ClipOutOfRange {
            owner: describe_owner(),
            clip,
            minimum: MIN_CLIP,
            maximum,
        });
    }
    Ok(())
}
