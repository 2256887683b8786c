//! What every value of an update means. Two schemas with one digest encode identically.

use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};

use half::f16;
use onesum_crypto::{LayoutError, MAX_CLIENTS, MAX_DIMENSION, Rotation};
use onesum_protocol::{Digest, MIN_MEMBER_COUNT, ValueType};
use serde::{Deserialize, Serialize};

use crate::budget::{MAX_VALUE, NormBudget};
use crate::integer::Digits;
use crate::noise::NoisePlan;
use crate::weight::WeightEncoding;
use crate::{DataType, SchemaError};

/// Limits on a clip that keep every scale factor a normal `f64`.
const MIN_CLIP: f64 = 1e-30;
const MAX_CLIP: f64 = 1e30;

const V2_CONTEXT: &str = "onesum v2 tensor schema";
const V3_CONTEXT: &str = "onesum v3 tensor schema";

const INFALLIBLE: &str = "every field has a JSON representation";

/// About 5,000 tensors. A trust file has at most 1 MiB, and escapes can double the text.
const MAX_TRUST_ENTRY_BYTES: usize = 480 << 10;

pub(crate) const NOISE_MULTIPLIERS: RangeInclusive<f64> = 0.001..=1000.0;
pub(crate) const MAX_METRIC_COUNT: usize = 64;

/// A schema as its author writes it. [`Schema::new`] validates it.
#[derive(Clone, Debug, PartialEq)]
pub struct SchemaParameters {
    /// The precision of a float within its clip, at `max_weight`, including the sign. More than 29
    /// bits add none to a float that has the root mean square of the largest update.
    pub value_bits: u32,
    /// The largest weight of one update. The rounding step is proportional to it.
    pub max_weight: u32,
    /// Floats are clipped to `-clip..=clip`, unless their tensor has its own clip.
    pub clip: f64,
    /// An update whose floats, together and before weighting, have a larger Euclidean norm is
    /// scaled down to this one. With `None`, only the clips bound an update.
    pub clip_norm: Option<f64>,
    /// The standard deviation of the noise in a sum of `min_member_count` updates, as a multiple of
    /// `clip_norm * max_weight`. With 0 the sum is exact, and has no differential privacy.
    pub noise_multiplier: f64,
    /// The task's `min_member_count`, for which the noise is sized. With `None`, it is 1,000 for a
    /// schema with noise, and any for one without.
    pub min_member_count: Option<u32>,
    /// The tensors, in the order that decoding returns them.
    pub tensors: Vec<TensorSpec>,
    /// The name and the clip of each training metric, such as a loss. Metrics are averaged like the
    /// tensors, but `clip_norm` does not scale them.
    pub metrics: BTreeMap<String, f64>,
}

impl SchemaParameters {
    pub(crate) fn get_min_member_count(&self) -> u32 {
        self.min_member_count.unwrap_or(MIN_MEMBER_COUNT)
    }

    /// The largest magnitude of a signed integer of `value_bits` bits.
    pub(crate) fn max_level(&self) -> f64 {
        f64::from(i32::MAX >> (i32::BITS - self.value_bits))
    }

    /// Returns `magnitude` at `max_weight`.
    pub(crate) fn weigh_magnitude(&self, magnitude: u64) -> u128 {
        u128::from(magnitude) * u128::from(self.max_weight)
    }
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

/// A validated schema. An update holds the float tensors, the integer tensors, the weight and the
/// metrics, each in ascending order of name. In an integer task, the weight precedes all tensors.
#[derive(Clone, Debug, PartialEq)]
pub struct Schema {
    parameters: SchemaParameters,
    pub(crate) version: Version,
    /// Version 1 has none.
    pub(crate) budget: Option<NormBudget>,
    pub(crate) weight_encoding: WeightEncoding,
    /// The index of the weight in an update.
    pub(crate) weight_start: usize,
    /// In the order of `parameters.tensors`.
    pub(crate) segments: Vec<Segment>,
    /// The weighted value of one integer step, in the order of `parameters.metrics`.
    pub(crate) metric_steps: Vec<f64>,
    /// The caller's choice, which neither the file nor the digest holds.
    pub(crate) accepts_unbounded_weight: bool,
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
    /// `step` is the weighted float that one integer step stands for.
    Float {
        clip: f64,
        step: f64,
    },
    Integer {
        max_magnitude: u64,
        digits: Digits,
    },
}

/// The largest magnitude of one tensor's elements.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Limit {
    Clip(f64),
    Magnitude(u64),
}

/// The format of a schema. An existing task keeps its format, which its digest pins.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Version {
    V1,
    /// Version 2 as the first build of release 0.3.0 had it: without `noise_multiplier`,
    /// `min_member_count` and `metrics`, in the file and in the digest.
    V2WithoutNoise,
    V2,
    /// Rotated or noisy floats in coarse steps, and a run of scalars.
    V3,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct SchemaFile {
    version: u32,
    value_bits: u32,
    max_weight: u32,
    clip: f64,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    clip_norm: Option<f64>,
    /// Required for a new task.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    noise_multiplier: Option<f64>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    min_member_count: Option<u32>,
    tensors: Vec<TensorSpec>,
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    metrics: BTreeMap<String, f64>,
}

impl Schema {
    /// Validates `parameters`. With the metric [`IS_CLIPPED_METRIC`](crate::IS_CLIPPED_METRIC), it lowers `clip_norm`
    /// and `value_bits` as far as [`Self::check_every_clip_norm`] needs.
    pub fn new(parameters: SchemaParameters) -> Result<Self, SchemaError> {
        Self::with_version(parameters, Version::V3).map(Self::fit_round_clip_norms)
    }

    pub(crate) fn with_version(
        parameters: SchemaParameters,
        version: Version,
    ) -> Result<Self, SchemaError> {
        check_parameters(&parameters, version)?;
        let mut sorted: Vec<_> = parameters.tensors.iter().enumerate().collect();
        sorted.sort_by_key(|(_, spec)| &spec.name);
        if let Some(pair) = sorted
            .windows(2)
            .find(|pair| pair[0].1.name == pair[1].1.name)
        {
            return Err(SchemaError::DuplicateName(pair[0].1.name.clone()));
        }
        let mut limits = Vec::with_capacity(sorted.len());
        for (_, spec) in &sorted {
            let limit = choose_limit(spec, &parameters)?;
            limits.push((spec.name.as_str(), count_elements(spec)?, limit));
        }
        let budget = (version != Version::V1)
            .then(|| NormBudget::new(&parameters, &limits, version))
            .transpose()?;

        let weight_encoding = match &budget {
            Some(budget) => budget.weight_encoding,
            None => WeightEncoding::Digits(Digits::new(
                parameters.max_weight.into(),
                parameters.value_bits - 1,
            )),
        };
        let has_scalar_run = (budget.as_ref()).is_some_and(NormBudget::has_scalar_run);
        let is_float = |limit| matches!(limit, Limit::Clip(_));
        // With a run of scalars, `dimension` counts only the floats at first, and the integers follow.
        let (mut dimension, mut integers_end) = match &budget {
            Some(budget) if has_scalar_run => (0, budget.float_count as usize),
            _ => (weight_encoding.value_count(), 0),
        };
        let (mut segments, mut canonical_tensors) = (Vec::new(), Vec::new());
        for ((index, spec), (name, element_count, limit)) in sorted.into_iter().zip(limits) {
            let encoding = choose_encoding(limit, &parameters, budget.as_ref());
            let end = if has_scalar_run && !is_float(limit) {
                &mut integers_end
            } else {
                &mut dimension
            };
            let segment = Segment::new(name, element_count, encoding, *end)?;
            *end = segment.range.end;
            let bound = match limit {
                Limit::Clip(clip) => clip.to_bits(),
                Limit::Magnitude(max_magnitude) => max_magnitude,
            };
            let shape: Vec<u64> = spec.shape.iter().map(|&length| length as u64).collect();
            canonical_tensors.push((name, spec.dtype.to_string(), shape, bound));
            segments.push((index, segment));
        }
        segments.sort_by_key(|&(index, _)| index);
        if has_scalar_run {
            dimension = integers_end + weight_encoding.value_count();
        }
        let metric_steps: Vec<_> = (budget.iter())
            .flat_map(|budget| {
                (parameters.metrics.values()).map(|&clip| budget.compute_metric_step(clip))
            })
            .collect();
        dimension += metric_steps.len();
        if dimension > MAX_DIMENSION {
            let last_name = parameters.metrics.keys().last().map(String::as_str);
            let name = last_name.unwrap_or(canonical_tensors[canonical_tensors.len() - 1].0);
            return Err(SchemaError::TooLarge(name.into()));
        }
        let fields = (
            parameters.value_bits,
            parameters.max_weight,
            canonical_tensors,
        );
        let clip_norm = parameters.clip_norm.map(f64::to_bits);
        Ok(Self {
            digest: match version {
                Version::V1 => Digest::hash_in_context("onesum v1 tensor schema", &fields),
                Version::V2WithoutNoise => {
                    Digest::hash_in_context(V2_CONTEXT, &(fields, clip_norm))
                }
                Version::V2 | Version::V3 => {
                    let noise = (parameters.noise_multiplier > 0.0).then(|| {
                        let multiplier = parameters.noise_multiplier.to_bits();
                        (multiplier, parameters.get_min_member_count())
                    });
                    let metrics: BTreeMap<_, _> = (parameters.metrics.iter())
                        .map(|(name, clip)| (name, clip.to_bits()))
                        .collect();
                    let fields = (fields, clip_norm, noise, metrics);
                    let context = if version == Version::V2 {
                        V2_CONTEXT
                    } else {
                        V3_CONTEXT
                    };
                    Digest::hash_in_context(context, &fields)
                }
            },
            segments: segments.into_iter().map(|(_, segment)| segment).collect(),
            parameters,
            version,
            budget,
            weight_encoding,
            weight_start: integers_end,
            metric_steps,
            accepts_unbounded_weight: false,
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
        if !(1..=3).contains(&version) {
            return Err(SchemaError::UnsupportedVersion(version));
        }
        let file: SchemaFile = serde_json::from_str(text).map_err(reject)?;
        let version = match (version, file.noise_multiplier) {
            (1, _) => Version::V1,
            (2, Some(_)) => Version::V2,
            (_, Some(_)) => Version::V3,
            (2, None) if file.min_member_count.is_none() && file.metrics.is_empty() => {
                Version::V2WithoutNoise
            }
            _ => return Err(SchemaError::NoNoiseMultiplier),
        };
        let parameters = SchemaParameters {
            value_bits: file.value_bits,
            max_weight: file.max_weight,
            clip: file.clip,
            clip_norm: file.clip_norm,
            noise_multiplier: file.noise_multiplier.unwrap_or(0.0),
            min_member_count: file.min_member_count,
            tensors: file.tensors,
            metrics: file.metrics,
        };
        Self::with_version(parameters, version)
    }

    /// Formats the text of a schema file.
    pub fn to_json(&self) -> String {
        serde_json::to_string_pretty(&self.to_file()).expect(INFALLIBLE) + "\n"
    }

    /// Formats [`Trust::schema`](onesum_protocol::Trust::schema), unless that would make the trust file too large.
    pub fn to_trust_entry(&self) -> Option<String> {
        Some(self.to_compact_json()).filter(|text| text.len() <= MAX_TRUST_ENTRY_BYTES)
    }

    /// Like [`Self::to_json`], without white space.
    pub fn to_compact_json(&self) -> String {
        serde_json::to_string(&self.to_file()).expect(INFALLIBLE)
    }

    /// The noise multiplier in thousandths, rounded down, as a task's spec states it.
    pub fn compute_noise_permille(&self) -> u32 {
        // The margin keeps a decimal such as 0.029 from losing a thousandth.
        (self.parameters.noise_multiplier * 1000.0 + 1e-9) as u32
    }

    fn to_file(&self) -> SchemaFile {
        let parameters = self.parameters.clone();
        SchemaFile {
            version: match self.version {
                Version::V1 => 1,
                Version::V2WithoutNoise | Version::V2 => 2,
                Version::V3 => 3,
            },
            value_bits: parameters.value_bits,
            max_weight: parameters.max_weight,
            clip: parameters.clip,
            clip_norm: parameters.clip_norm,
            noise_multiplier: matches!(self.version, Version::V2 | Version::V3)
                .then_some(parameters.noise_multiplier),
            min_member_count: parameters.min_member_count,
            tensors: parameters.tensors,
            metrics: parameters.metrics,
        }
    }

    /// The parameters, as the schema's file has them.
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

    pub(crate) fn get_noise_plan(&self) -> Option<&NoisePlan> {
        self.budget.as_ref()?.noise_plan.as_ref()
    }

    /// Returns the rotation of the floats, which start an update, and their number.
    pub(crate) fn create_rotation(&self) -> Option<(Rotation, usize)> {
        let budget = self.budget.as_ref()?;
        let float_count = budget.float_count as usize;
        matches!(budget.value_type, ValueType::Floats { .. })
            .then(|| (Rotation::new(float_count, &self.digest.0), float_count))
    }

    /// The values of all tensors.
    pub(crate) fn tensor_range(&self) -> Range<usize> {
        match self.weight_start {
            0 => self.weight_encoding.value_count()..self.metrics_start(),
            weight_start => 0..weight_start,
        }
    }

    pub(crate) fn metrics_start(&self) -> usize {
        self.dimension - self.metric_steps.len()
    }
}

impl Segment {
    fn new(
        name: &str,
        element_count: usize,
        encoding: Encoding,
        start: usize,
    ) -> Result<Self, SchemaError> {
        let values_per_element = match encoding {
            Encoding::Float { .. } => 1,
            Encoding::Integer { digits, .. } => digits.count,
        };
        let end = element_count
            .saturating_mul(values_per_element)
            .saturating_add(start);
        if end > MAX_DIMENSION {
            return Err(SchemaError::TooLarge(name.into()));
        }
        Ok(Self {
            range: start..end,
            element_count,
            encoding,
        })
    }
}

/// Checks what does not concern a single tensor.
fn check_parameters(parameters: &SchemaParameters, version: Version) -> Result<(), SchemaError> {
    if !(2..=i32::BITS).contains(&parameters.value_bits) {
        return Err(LayoutError::ValueBits(parameters.value_bits).into());
    }
    check_clip(parameters.clip, MAX_CLIP, || {
        "the clip of the schema".into()
    })?;
    let noise_multiplier = parameters.noise_multiplier;
    let needs_version_2 =
        parameters.clip_norm.is_some() || noise_multiplier != 0.0 || !parameters.metrics.is_empty();
    if needs_version_2 && version == Version::V1 {
        return Err(SchemaError::ObsoleteVersion);
    }
    if let Some(clip_norm) = parameters.clip_norm {
        check_clip(clip_norm, MAX_CLIP, || "clip_norm".into())?;
    }
    if noise_multiplier != 0.0 && !NOISE_MULTIPLIERS.contains(&noise_multiplier) {
        return Err(SchemaError::NoiseMultiplierOutOfRange(noise_multiplier));
    }
    let min_member_count = parameters.get_min_member_count();
    if !(MIN_MEMBER_COUNT..=MAX_CLIENTS).contains(&min_member_count) {
        return Err(SchemaError::MinMemberCountOutOfRange(min_member_count));
    }
    if parameters.metrics.len() > MAX_METRIC_COUNT {
        return Err(SchemaError::TooManyMetrics(parameters.metrics.len()));
    }
    for (name, &clip) in &parameters.metrics {
        check_clip(clip, MAX_CLIP, || format!("the clip of metric {name:?}"))?;
    }
    let maximum = match version {
        Version::V1 => u32::MAX,
        _ => MAX_VALUE,
    };
    let max_weight = parameters.max_weight;
    if !(1..=maximum).contains(&max_weight) {
        return Err(SchemaError::MaxWeightOutOfRange {
            max_weight,
            maximum,
        });
    }
    if parameters.tensors.is_empty() && (parameters.metrics.is_empty() || version != Version::V3) {
        return Err(SchemaError::NoTensors);
    }
    Ok(())
}

fn count_elements(spec: &TensorSpec) -> Result<usize, SchemaError> {
    let count = (spec.shape.iter()).fold(1_usize, |count, &length| count.saturating_mul(length));
    if count > MAX_DIMENSION {
        return Err(SchemaError::TooLarge(spec.name.clone()));
    }
    Ok(count)
}

fn choose_encoding(
    limit: Limit,
    parameters: &SchemaParameters,
    budget: Option<&NormBudget>,
) -> Encoding {
    match limit {
        Limit::Clip(clip) => Encoding::Float {
            clip,
            step: match budget {
                Some(budget) => budget.compute_step(clip),
                None => clip * f64::from(parameters.max_weight) / parameters.max_level(),
            },
        },
        Limit::Magnitude(max_magnitude) => {
            let max_product = parameters.weigh_magnitude(max_magnitude);
            Encoding::Integer {
                max_magnitude,
                digits: match budget {
                    Some(budget) => Digits::new_scaled(max_product, budget.digit_bits),
                    None => Digits::new(max_product, parameters.value_bits - 1),
                },
            }
        }
    }
}

fn choose_limit(spec: &TensorSpec, parameters: &SchemaParameters) -> Result<Limit, SchemaError> {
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
        check_clip(clip, max_clip, || {
            format!("the clip of tensor {:?}", spec.name)
        })?;
        Ok(Limit::Clip(clip))
    };
    let choose_integer = |type_magnitude: u64| {
        if spec.clip.is_some() {
            return reject("clip");
        }
        let max_magnitude = spec.max_magnitude.unwrap_or(u64::MAX).min(type_magnitude);
        Ok(Limit::Magnitude(max_magnitude))
    };
    match spec.dtype {
        DataType::Float16 => choose_float(f16::MAX.into()),
        DataType::BFloat16 | DataType::Float32 | DataType::Float64 => choose_float(MAX_CLIP),
        DataType::Int32 => choose_integer(i32::MIN.unsigned_abs().into()),
        DataType::Int64 => choose_integer(i64::MIN.unsigned_abs()),
    }
}

fn check_clip(
    clip: f64,
    maximum: f64,
    describe_field: impl FnOnce() -> String,
) -> Result<(), SchemaError> {
    if !(MIN_CLIP..=maximum).contains(&clip) {
        return Err(SchemaError::ClipOutOfRange {
            field: describe_field(),
            clip,
            minimum: MIN_CLIP,
            maximum,
        });
    }
    Ok(())
}
