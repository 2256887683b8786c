//! Scales the weight, the floats, the integers and the metrics of an update to its task's bounds.
//!
//! The upload's proof bounds only Euclidean norms. So the weight and the floats are both scaled to
//! nearly fill their bounds, which then limit what an upload can do to either. `spec/quantization.md`
//! derives the constants.

use onesum_protocol::ValueType;

use crate::SchemaError;
use crate::integer::Digits;
use crate::noise::NoisePlan;
use crate::schema::{Limit, SchemaParameters, Version};
use crate::weight::WeightEncoding;

/// The largest magnitude of a value in an update.
pub(crate) const MAX_VALUE: u32 = i32::MAX.unsigned_abs();

/// The weight takes `(radius / MAX_VALUE)^2` values. This limits them to 1,024.
const MAX_RADIUS_RATIO: f64 = 32.0;

/// A radius of at least this, and of `RADIUS_PER_ROOT * sqrt(float_count)`, lets rounding add less
/// than `radius^2 / 32` to the squared norm, except with probability 2^-72.
const MIN_RADIUS: f64 = 1024.0;
const RADIUS_PER_ROOT: f64 = 4.0;

/// The digits of all integers have a norm of at most the radius divided by this, and so do all metrics.
const INTEGER_DIVISOR: f64 = 4.0;

/// The norm bound in hundredths of the radius: above `sqrt(2 + 1/32 + 1/16)`.
const BOUND_HUNDREDTHS: u64 = 145;

/// The same with metrics, which add at most `(1/4 + 1/128)^2` under the root.
const METRICS_BOUND_HUNDREDTHS: u64 = 148;

/// Rotated floats have a root mean square of this many steps at most: an eighth of [`MAX_VALUE`].
const MAX_LEVEL: f64 = (1 << 28) as f64;

/// Rounding adds a sixteenth at most to the squared norm of this level.
pub(crate) const MIN_LEVEL: f64 = 2.0;

/// The radius of rotated floats, and that of the weight, are at least this.
const MIN_ROTATED_RADIUS: f64 = 256.0;

/// With this radius, the weight still fits one value when it is rounded up to a multiple of `max_weight`.
const MAX_SCALAR_RADIUS: f64 = (1 << 30) as f64;

/// The `scalar_bound` in hundredths of the weight's radius: above `sqrt(1 + 1/16 + (1/4 + 1/32)^2)`.
const SCALAR_BOUND_HUNDREDTHS: u64 = 107;

/// The most digits of integers in a run of scalars.
const MAX_DIGIT_COUNT: f64 = 8192.0;

/// The name, the element count and the limit of a tensor.
type TensorLimit<'a> = (&'a str, usize, Limit);

/// The scales of a schema of version 2 or later.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct NormBudget {
    /// The largest encoded norm of the floats at a weight of 1.
    pub(crate) unit_radius: f64,
    /// The encoded value of a metric at its clip, and a weight of 1.
    unit_metric_level: f64,
    /// `Integers` unless the task has a run of scalars.
    pub(crate) value_type: ValueType,
    /// Bounds the norm of an honest update, in a task of integers.
    max_norm: u64,
    pub(crate) weight_encoding: WeightEncoding,
    pub(crate) noise_plan: Option<NoisePlan>,
    /// The schema's `clip_norm`, or the norm that the clips permit if that is smaller.
    pub(crate) clip_norm: Option<f64>,
    pub(crate) float_count: f64,
    /// The width of an integer's digit, without its sign.
    pub(crate) digit_bits: u32,
}

impl NormBudget {
    pub(crate) fn new(
        parameters: &SchemaParameters,
        tensors: &[TensorLimit],
        version: Version,
    ) -> Result<Self, SchemaError> {
        let floats = tensors
            .iter()
            .filter_map(|&(name, count, limit)| match limit {
                Limit::Clip(clip) if count > 0 => Some((name, count as f64, clip)),
                _ => None,
            });
        let float_count: f64 = floats.clone().map(|(_, count, _)| count).sum();
        let squares = floats.clone().map(|(_, count, clip)| count * clip * clip);
        let clip_norm = (parameters.clip_norm)
            .filter(|_| float_count > 0.0)
            .map(|clip_norm| clip_norm.min(squares.sum::<f64>().sqrt()));
        if parameters.noise_multiplier > 0.0 {
            return Self::with_noise(parameters, tensors, version, float_count, clip_norm);
        }
        // The largest norm of the floats, in units of one tensor's clip.
        let compute_ratio = |clip| compute_max_norm(clip_norm, float_count, clip) / clip;
        let ratios = floats.clone().map(|(_, _, clip)| compute_ratio(clip));
        let compute_digit_norm = |digit_bits| compute_digit_norm(parameters, tensors, digit_bits);
        let check_steps = |radius: f64| {
            let small_clip = floats
                .clone()
                .find(|&(.., clip)| compute_ratio(clip) > radius);
            small_clip.map_or(Ok(()), |(name, _, clip)| {
                Err(SchemaError::ClipBelowStep {
                    name: name.into(),
                    clip,
                })
            })
        };

        // Without tensors, `value_bits` is the precision of the metrics.
        let min_ratio = f64::from(tensors.is_empty());
        let precise_radius = parameters.max_level() * ratios.clone().fold(min_ratio, f64::max);
        if version == Version::V3
            && let Some(budget) =
                Self::with_rotation(parameters, tensors, float_count, clip_norm, precise_radius)
        {
            check_steps(budget.unit_radius * f64::from(parameters.max_weight))?;
            return Ok(budget);
        }
        let requested_radius = precise_radius
            .max(INTEGER_DIVISOR * compute_digit_norm(parameters.value_bits - 1))
            .max(RADIUS_PER_ROOT * float_count.sqrt())
            .max(MIN_RADIUS);
        // Beyond this, a float at its clip would not fit a value.
        let max_radius = f64::from(MAX_VALUE) * ratios.fold(MAX_RADIUS_RATIO, f64::min).max(1.0);
        let max_weight = f64::from(parameters.max_weight);
        let unit_radius = (requested_radius / max_weight)
            .ceil()
            .min((max_radius / max_weight).floor());
        let radius = unit_radius * max_weight;
        check_steps(radius)?;
        let is_within_budget = |&bits: &u32| INTEGER_DIVISOR * compute_digit_norm(bits) <= radius;
        let metric_count = parameters.metrics.len() as f64;
        let metric_level = (radius / INTEGER_DIVISOR / metric_count.sqrt()).min(MAX_VALUE.into());
        let hundredths = match parameters.metrics.is_empty() {
            true => BOUND_HUNDREDTHS,
            false => METRICS_BOUND_HUNDREDTHS,
        };
        // The weight takes the fewest values that can have a norm of `radius`.
        let root = (radius as u64).div_ceil(MAX_VALUE.into());
        Ok(Self {
            unit_radius,
            unit_metric_level: metric_level / max_weight,
            value_type: ValueType::Integers,
            max_norm: (radius as u64 * hundredths).div_ceil(100),
            weight_encoding: WeightEncoding::Spread {
                count: root.pow(2) as usize,
                scale: unit_radius as u64 * root,
            },
            noise_plan: None,
            clip_norm,
            float_count,
            // Only a schema that is too large has no such width.
            digit_bits: (1..i32::BITS).rfind(is_within_budget).unwrap_or(1),
        })
    }

    /// Returns `None` without floats, or if the integers do not fit a run of scalars.
    fn with_rotation(
        parameters: &SchemaParameters,
        tensors: &[TensorLimit],
        float_count: f64,
        clip_norm: Option<f64>,
        precise_radius: f64,
    ) -> Option<Self> {
        if float_count == 0.0 {
            return None;
        }
        let (root, max_weight) = (float_count.sqrt(), f64::from(parameters.max_weight));
        let level = (precise_radius.max(MIN_ROTATED_RADIUS) / root)
            .ceil()
            .clamp(MIN_LEVEL, MAX_LEVEL);
        // Most layouts have longer runs than this, so such scalars do not enlarge the upload.
        let run_length = (float_count / 64.0).clamp(float_count.min(256.0), 16_384.0);
        let free_radius = (level * run_length.sqrt()).clamp(MIN_ROTATED_RADIUS, MAX_SCALAR_RADIUS);
        let free_radius = (free_radius / max_weight).ceil() * max_weight;
        let compute_radius = |bits| INTEGER_DIVISOR * compute_digit_norm(parameters, tensors, bits);
        let mut widths = (1..i32::BITS)
            .filter(|&bits| count_digits(parameters, tensors, bits) <= MAX_DIGIT_COUNT);
        let digit_bits = (widths
            .clone()
            .rfind(|&bits| compute_radius(bits) <= free_radius))
        .or(widths.find(|&bits| compute_radius(bits) <= MAX_SCALAR_RADIUS))?;
        let weight_scale = (free_radius.max(compute_radius(digit_bits)) / max_weight).ceil();
        let metric_count = parameters.metrics.len() as f64;
        Some(Self {
            unit_radius: level * root / max_weight,
            unit_metric_level: weight_scale / INTEGER_DIVISOR / metric_count.sqrt(),
            value_type: ValueType::Floats {
                level: level as u32,
                scalar_count: (count_digits(parameters, tensors, digit_bits) + 1.0 + metric_count)
                    as u32,
                scalar_bound: ((weight_scale * max_weight) as u64 * SCALAR_BOUND_HUNDREDTHS)
                    .div_ceil(100),
            },
            max_norm: 0,
            weight_encoding: WeightEncoding::Spread {
                count: 1,
                scale: weight_scale as u64,
            },
            noise_plan: None,
            clip_norm,
            float_count,
            digit_bits,
        })
    }

    /// The noise determines every scale, since a step is a small fraction of it.
    fn with_noise(
        parameters: &SchemaParameters,
        tensors: &[TensorLimit],
        version: Version,
        float_count: f64,
        clip_norm: Option<f64>,
    ) -> Result<Self, SchemaError> {
        let is_integer = |&&(.., limit): &&(_, _, Limit)| matches!(limit, Limit::Magnitude(_));
        if let Some(&(name, ..)) = tensors.iter().find(is_integer) {
            return Err(SchemaError::NoisyInteger(name.into()));
        }
        if clip_norm.is_none() && !tensors.is_empty() {
            return Err(SchemaError::NoiseWithoutClipNorm);
        }
        let plan = NoisePlan::new(parameters, float_count, version)?;
        let max_weight = f64::from(parameters.max_weight);
        // The margin keeps a floating-point error from rounding a metric above its level.
        let unit_scalar_level = (plan.scalar_level - 0.5) / max_weight;
        Ok(Self {
            unit_radius: plan.radius / max_weight,
            unit_metric_level: unit_scalar_level,
            value_type: plan.to_value_type(),
            max_norm: plan.compute_max_norm().ceil() as u64,
            weight_encoding: WeightEncoding::Spread {
                count: 1,
                scale: unit_scalar_level as u64,
            },
            noise_plan: Some(plan),
            clip_norm,
            float_count,
            digit_bits: 0,
        })
    }

    pub(crate) fn has_scalar_run(&self) -> bool {
        self.value_type != ValueType::Integers
    }

    /// Returns the `norm_bound` of a task of integers. None exceeds the norm of `dimension` largest values.
    pub(crate) fn compute_norm_bound(&self, dimension: usize) -> Option<u64> {
        let max_norm = (dimension as u128 * u128::from(MAX_VALUE).pow(2)).isqrt() as u64 + 1;
        (!self.has_scalar_run()).then_some(self.max_norm.min(max_norm))
    }

    /// Returns the weighted value that one integer step stands for, in a metric with `clip`.
    pub(crate) fn compute_metric_step(&self, clip: f64) -> f64 {
        clip / self.unit_metric_level
    }

    /// Returns the weighted float that one integer step stands for, in a tensor with `clip`.
    pub(crate) fn compute_step(&self, clip: f64) -> f64 {
        compute_max_norm(self.clip_norm, self.float_count, clip) / self.unit_radius
    }
}

/// Without a `clip_norm`, each tensor is measured in units of its own `clip`.
fn compute_max_norm(clip_norm: Option<f64>, float_count: f64, clip: f64) -> f64 {
    clip_norm.unwrap_or(clip * float_count.max(1.0).sqrt())
}

fn count_digits(parameters: &SchemaParameters, tensors: &[TensorLimit], digit_bits: u32) -> f64 {
    let counts = tensors.iter().map(|&(_, count, limit)| match limit {
        Limit::Clip(_) => 0.0,
        Limit::Magnitude(magnitude) => {
            let digits = Digits::new(parameters.weigh_magnitude(magnitude), digit_bits);
            count as f64 * digits.count as f64
        }
    });
    counts.sum()
}

/// Bounds the norm of the digits of all integers.
fn compute_digit_norm(
    parameters: &SchemaParameters,
    tensors: &[TensorLimit],
    digit_bits: u32,
) -> f64 {
    f64::from(1_u32 << digit_bits) * count_digits(parameters, tensors, digit_bits).sqrt()
}
