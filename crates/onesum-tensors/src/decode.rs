//! Turns a round's sum into the members' weighted mean.
//!
//! Any sum of the right length has a mean. Each result is projected onto the set in which every
//! honest mean lies, which bounds the effect of a hostile upload even if it cancels the weight.

use std::collections::BTreeMap;

use half::f16;
use onesum_crypto::MAX_CLIENTS;
use onesum_protocol::{ModelDigest, ValueType};

use crate::float::clamp_magnitude;
use crate::integer::{Digits, divide_rounding};
use crate::noise::{NoisePlan, ROUNDING_VARIANCE};
use crate::round_clip_norm::compute_clip_scale;
use crate::schema::{Encoding, Segment};
use crate::{DataType, DecodeError, Schema, Tensor, Values};

/// The weighted mean of a round's updates.
#[derive(Clone, Debug, PartialEq)]
pub struct WeightedMean {
    /// The tensors, with the schema's order, types and shapes. The mean of a `bfloat16` tensor is
    /// `float32`, since 8 bits would lose most of it.
    pub tensors: Vec<Tensor<'static>>,
    /// The sum of the members' weights. If it is 0, the round has no mean and the tensors are zero.
    /// With noise, it is an estimate, and 0 if noise alone could explain it.
    pub total_weight: u64,
    /// The weighted mean of each metric.
    pub metrics: BTreeMap<String, f64>,
    /// The standard error of each metric, from the sampling of the members and from any noise. It is an upper
    /// bound unless the schema also has the metric `NAME_squared`, and infinite if the round has no mean.
    pub metric_standard_errors: BTreeMap<String, f64>,
}

impl Schema {
    /// Chooses whether a version 1 schema decodes sums. By default it does not, since no proof
    /// limits its weight, so one device can rescale or void the mean.
    #[must_use]
    pub fn accept_unbounded_weight(mut self, is_accepted: bool) -> Self {
        self.accepts_unbounded_weight = is_accepted && self.budget.is_none();
        self
    }

    /// Fails if this schema decodes no sum.
    pub fn check_decoding(&self) -> Result<(), DecodeError> {
        if self.budget.is_none() && !self.accepts_unbounded_weight {
            return Err(DecodeError::UnboundedWeight);
        }
        Ok(())
    }

    /// Divides `sum` by the total weight that it contains, up to the most that `member_count`
    /// members can have; a version 1 sum beyond that has no mean. Integer means are exact, rounded
    /// to the nearest integer with ties to even.
    ///
    /// Without `member_count`, it is estimated from the total weight and from any noise. `model` is the one that the
    /// round's outcome names. It has no default, since its own clip norm scales the floats.
    pub fn decode_for_model(
        &self,
        sum: &[i64],
        member_count: Option<u32>,
        model: ModelDigest,
    ) -> Result<WeightedMean, DecodeError> {
        let clip_scale = compute_clip_scale(self.compute_float_scale(model));
        self.decode_with_clip_scale(sum, member_count, model, clip_scale, DataType::Float16)
    }

    /// Like [`Self::decode_for_model`], but the mean of a `float16` tensor is `float32`. The smallest `float16` can
    /// exceed [the rounding error](Self::estimate_rounding_deviation), which then no longer has a normal distribution.
    pub fn decode_without_float16(
        &self,
        sum: &[i64],
        member_count: u32,
        model: ModelDigest,
    ) -> Result<WeightedMean, DecodeError> {
        let clip_scale = compute_clip_scale(self.compute_float_scale(model));
        self.decode_with_clip_scale(
            sum,
            Some(member_count),
            model,
            clip_scale,
            DataType::Float32,
        )
    }

    /// Decodes as releases before 0.6.0 did, in which a model's smaller clip norm also reduced each clip.
    /// A replay of their lineages needs the same bits.
    pub fn decode_with_scaled_clips(
        &self,
        sum: &[i64],
        member_count: u32,
        model: ModelDigest,
    ) -> Result<WeightedMean, DecodeError> {
        self.decode_with_clip_scale(
            sum,
            Some(member_count),
            model,
            self.compute_float_scale(model),
            DataType::Float16,
        )
    }

    /// Returns the standard deviation that the members' rounding gives each float of the tensor `name` in a mean,
    /// also a float that no member has changed. Updates far below the clips give less. It is `None` unless the
    /// tensor's floats are rotated.
    pub fn estimate_rounding_deviation(
        &self,
        name: &str,
        member_count: u32,
        total_weight: u64,
        model: ModelDigest,
    ) -> Option<f64> {
        let index = (self.parameters().tensors.iter()).position(|spec| spec.name == name)?;
        match (self.value_type(), self.segments[index].encoding) {
            (ValueType::Floats { .. }, Encoding::Float { step, .. }) => {
                let sum_deviation = (ROUNDING_VARIANCE * f64::from(member_count)).sqrt();
                Some(sum_deviation * step * self.compute_float_scale(model) / total_weight as f64)
            }
            _ => None,
        }
    }

    fn decode_with_clip_scale(
        &self,
        sum: &[i64],
        member_count: Option<u32>,
        model: ModelDigest,
        clip_scale: f64,
        float16_mean_type: DataType,
    ) -> Result<WeightedMean, DecodeError> {
        self.check_decoding()?;
        if sum.len() != self.dimension() {
            return Err(DecodeError::WrongLength {
                expected: self.dimension(),
                actual: sum.len(),
            });
        }
        let max_weight = f64::from(self.parameters().max_weight);
        let estimated_count = member_count.unwrap_or_else(|| self.estimate_member_count(sum));
        let min_total = (self.get_noise_plan()).map_or(0.0, |plan| {
            plan.compute_weight_threshold(estimated_count) * max_weight
        });
        let member_count = member_count.unwrap_or(MAX_CLIENTS);
        let max_total = f64::from(member_count) * max_weight;
        let weight = match self.decode_weight(sum) {
            // Nothing limits a version 1 weight, so `max_total` may be any multiple of the true total.
            weight if weight > max_total && self.budget.is_none() => 0.0,
            weight if weight < min_total => 0.0,
            weight => weight.min(max_total),
        };
        let total_weight = weight.round() as u64;
        let divisor = match total_weight {
            0 => f64::INFINITY,
            _ => weight,
        };
        let float_divisor = divisor.max(self.compute_min_weight(sum, member_count));

        let step_ratio = self.compute_step_ratio();
        let restored = self.create_rotation().map(|(rotation, float_count)| {
            let mut floats = Vec::from_iter(sum[..float_count].iter().map(|&value| value as f64));
            rotation.restore_sum(&mut floats);
            floats
        });

        let float_scale = self.compute_float_scale(model);
        let specs = self.parameters().tensors.iter();
        let tensors = specs.zip(&self.segments).map(|(spec, segment)| {
            let sums = &sum[segment.range.clone()];
            let values = match segment.encoding {
                Encoding::Float { clip, step } => {
                    let (clip, step) = (clip * clip_scale, step * float_scale);
                    let scale = step * step_ratio / float_divisor;
                    let dtype = match spec.dtype {
                        DataType::Float16 => float16_mean_type,
                        dtype => dtype,
                    };
                    match &restored {
                        Some(floats) => decode_floats(
                            floats[segment.range.clone()].iter().copied(),
                            dtype,
                            scale,
                            clip,
                        ),
                        None => {
                            decode_floats(sums.iter().map(|&sum| sum as f64), dtype, scale, clip)
                        }
                    }
                }
                Encoding::Integer {
                    max_magnitude,
                    digits,
                } => decode_integers(sums, spec.dtype, digits, total_weight, max_magnitude),
            };
            Tensor::new(&spec.name, &spec.shape[..], values)
        });
        let metrics = self.decode_metrics(sum, divisor);
        Ok(WeightedMean {
            tensors: tensors.collect(),
            metric_standard_errors: self.estimate_standard_errors(
                &metrics,
                total_weight,
                estimated_count,
            ),
            metrics,
            total_weight,
        })
    }

    /// Returns the least member count that explains the total weight of `sum` and the noise in its tensors.
    fn estimate_member_count(&self, sum: &[i64]) -> u32 {
        let parameters = self.parameters();
        let weight_count = self.decode_weight(sum) / f64::from(parameters.max_weight);
        let noise_count = (self.get_noise_plan())
            .map_or(parameters.get_min_member_count(), |plan| {
                plan.estimate_member_count(self.compute_excess_norm(sum))
            });
        noise_count.max((weight_count as u32).min(MAX_CLIENTS))
    }

    /// Returns how many of the budget's steps one step of a sum stands for.
    pub(crate) fn compute_step_ratio(&self) -> f64 {
        self.get_noise_plan()
            .map_or(1.0, NoisePlan::compute_step_ratio)
    }

    fn decode_weight(&self, sum: &[i64]) -> f64 {
        self.weight_encoding.decode_total(&sum[self.weight_start..]) * self.compute_step_ratio()
    }

    /// Returns the smallest total weight at which the mean of `sum` is within `clip_norm`, apart from
    /// its noise.
    fn compute_min_weight(&self, sum: &[i64], member_count: u32) -> f64 {
        let Some(budget) = (self.budget.as_ref()).filter(|budget| budget.clip_norm.is_some())
        else {
            return 0.0;
        };
        let noise_plan = budget.noise_plan.as_ref();
        let noise_norm = noise_plan.map_or(0.0, |plan| plan.bound_tensor_noise(member_count));
        (self.compute_float_norm(sum) - noise_norm) / budget.unit_radius
    }

    /// Returns the part of the floats' norm that the weight in `sum` cannot explain.
    fn compute_excess_norm(&self, sum: &[i64]) -> f64 {
        let unit_radius = self
            .budget
            .as_ref()
            .map_or(0.0, |budget| budget.unit_radius);
        let weight = self.decode_weight(sum);
        (self.compute_float_norm(sum) - weight * unit_radius).max(0.0)
    }

    fn compute_float_norm(&self, sum: &[i64]) -> f64 {
        let is_float = |segment: &&Segment| matches!(segment.encoding, Encoding::Float { .. });
        let sums =
            (self.segments.iter().filter(is_float)).flat_map(|segment| &sum[segment.range.clone()]);
        let squared_norm: f64 = sums.map(|&sum| sum as f64 * sum as f64).sum();
        squared_norm.sqrt() * self.compute_step_ratio()
    }
}

fn decode_floats(
    sums: impl Iterator<Item = f64>,
    dtype: DataType,
    scale: f64,
    clip: f64,
) -> Values<'static> {
    // A model's clip norm can scale `clip` beyond the range of the type.
    let clip = match dtype {
        DataType::Float16 => clip.min(f16::MAX.into()),
        DataType::Float64 => clip,
        _ => clip.min(f32::MAX.into()),
    };
    let means = sums.map(|sum| clamp_magnitude(sum * scale, clip));
    match dtype {
        // `from_f64` rounds twice on some processors, and a replay of a lineage needs the same bits on all.
        DataType::Float16 => means.map(f16::from_f64_const).collect::<Vec<_>>().into(),
        DataType::BFloat16 | DataType::Float32 => {
            means.map(|mean| mean as f32).collect::<Vec<_>>().into()
        }
        _ => means.collect::<Vec<_>>().into(),
    }
}

fn decode_integers(
    sums: &[i64],
    dtype: DataType,
    digits: Digits,
    total_weight: u64,
    max_magnitude: u64,
) -> Values<'static> {
    let limit = i128::from(max_magnitude);
    let means = sums
        .chunks_exact(digits.count)
        .map(|digit_sums| match total_weight {
            0 => 0,
            _ => divide_rounding(digits.combine(digit_sums), total_weight).clamp(-limit, limit),
        });
    // `max_magnitude` is at most that of the type's minimum, which is 1 above its maximum.
    match dtype {
        DataType::Int32 => {
            let means = means.map(|mean| i32::try_from(mean).unwrap_or(i32::MAX));
            means.collect::<Vec<_>>().into()
        }
        _ => {
            let means = means.map(|mean| i64::try_from(mean).unwrap_or(i64::MAX));
            means.collect::<Vec<_>>().into()
        }
    }
}
