//! Turns one device's tensors and weight into an update.

use std::collections::{BTreeMap, HashMap};
use std::iter;
use std::ops::Range;

use onesum_protocol::{Digest, SigningKey, hash_update};
use rand::SeedableRng;
use rand::rngs::Xoshiro256PlusPlus;
use zeroize::Zeroizing;

use crate::float::{NotFinite, Quantizer, scale_clipped, sum_clipped_squares};
use crate::integer::Digits;
use crate::noise::add_update_noise;
use crate::round_clip_norm::compute_clip_scale;
use crate::schema::Encoding;
use crate::tensor_hash::hash_tensors;
use crate::{EncodeError, EncodedUpdate, EncodedValues, Model, Schema, Tensor, Values};

const ROUNDING_CONTEXT: &str = "onesum v1 rounding seed";

/// A metric of this name is 1 if the update was scaled down to `clip_norm`. `encode` supplies it.
pub const IS_CLIPPED_METRIC: &str = "is_clipped";

/// What [`Schema::quantize_update`] reports to the local caller.
#[derive(Default)]
struct Clipping {
    counts: Vec<(String, usize)>,
    is_norm_clipped: bool,
}

impl Schema {
    /// Like [`Self::encode_with_metrics`], for a schema that needs no metric from the caller.
    pub fn encode(
        &self,
        tensors: &[Tensor<'_>],
        weight: u32,
        device_key: &SigningKey,
        model: Model<'_>,
    ) -> Result<EncodedUpdate, EncodeError> {
        self.encode_with_metrics(tensors, &BTreeMap::new(), weight, device_key, model)
    }

    /// Matches `tensors` and `metrics` by name, then clips, weights, flattens, rotates and rounds them,
    /// and adds the schema's noise. The update is bound to `model`, on which its values depend only through a
    /// [`RoundClipNorm`](crate::RoundClipNorm).
    ///
    /// The rounding is pseudorandom, keyed by `device_key` and by each tensor's contents. The same
    /// tensors therefore give the same update before noise, which the client refuses to put into a
    /// second round. The key is private because rounding errors that others could predict would mark
    /// each device's tensors in the sum.
    ///
    /// With noise, no error depends on the training data, since taking part must reveal nothing. A
    /// weight above `max_weight` counts as that, and an invalid result is encoded as zero.
    pub fn encode_with_metrics(
        &self,
        tensors: &[Tensor<'_>],
        metrics: &BTreeMap<String, f64>,
        weight: u32,
        device_key: &SigningKey,
        model: Model<'_>,
    ) -> Result<EncodedUpdate, EncodeError> {
        let (max_weight, noise_plan) = (self.parameters().max_weight, self.get_noise_plan());
        if weight > max_weight && noise_plan.is_none() {
            return Err(EncodeError::WeightTooLarge { max_weight });
        }
        let tensors = self.match_tensors(tensors)?;
        self.check_metric_names(metrics)?;
        let model_digest = model.compute_digest()?;

        let (mut values, weight) = (vec![0; self.dimension()], weight.min(max_weight));
        let float_scale = self.compute_float_scale(model_digest);
        let result = self.quantize_update(
            &tensors,
            metrics,
            weight,
            float_scale,
            device_key,
            &mut values,
        );
        let (clipping, invalid_reason) = match result {
            Ok(clipping) => (clipping, None),
            Err(error) if noise_plan.is_some() => {
                values.fill(0);
                (Clipping::default(), Some(error))
            }
            Err(error) => return Err(error),
        };
        // Neither other metrics nor other noise make the same tensors a new update. Zero tensors are no
        // source, so the client hashes all values, and no noise joins two rounds.
        let source_hash = (noise_plan.is_some() || !self.metric_steps.is_empty())
            .then(|| hash_update(device_key, &values[self.tensor_range()]))
            .filter(|&hash| hash != Digest::default());
        let tensor_hash =
            hash_tensors(device_key, &tensors).filter(|_| weight > 0 && invalid_reason.is_none());
        let is_evaluation = noise_plan.is_none()
            && weight > 0
            && values[self.tensor_range()].iter().all(|&value| value == 0);
        let noise = noise_plan.map(|plan| {
            let norm_bound = self.compute_norm_bound();
            let noiseless_hash = hash_update(device_key, &values);
            let noise = plan.describe_noise(
                self.digest(),
                norm_bound,
                self.compute_noise_permille(),
                noiseless_hash,
            );
            add_update_noise(&noise, &mut values);
            noise
        });
        Ok(EncodedUpdate {
            values: EncodedValues {
                values,
                model_digest,
                schema_digest: self.digest(),
                exact_ranges: self.list_exact_ranges(),
                is_clipped: clipping.is_norm_clipped,
                source_hash,
                tensor_hash,
                is_evaluation,
                noise,
            },
            clipped_counts: clipping.counts,
            invalid_reason,
        })
    }

    /// Checks the names, types and shapes that [`Self::encode_with_metrics`] needs, and reads no value.
    pub fn check_inputs(
        &self,
        tensors: &[Tensor<'_>],
        metrics: &BTreeMap<String, f64>,
    ) -> Result<(), EncodeError> {
        self.match_tensors(tensors)?;
        self.check_metric_names(metrics)
    }

    /// Writes the update before noise to `values`. Every error depends on the training result.
    fn quantize_update(
        &self,
        tensors: &[&Tensor<'_>],
        metrics: &BTreeMap<String, f64>,
        weight: u32,
        float_scale: f64,
        device_key: &SigningKey,
        values: &mut [i32],
    ) -> Result<Clipping, EncodeError> {
        let rounding_key =
            Zeroizing::new(blake3::derive_key(ROUNDING_CONTEXT, &*device_key.to_seed()));
        let max_level = f64::from(i32::MAX >> (i32::BITS - self.task_value_bits()));
        let quantize_floats =
            |floats: &Values<'_>, start_index, clip, scale, output: &mut [i32]| {
                let quantizer = Quantizer {
                    clip,
                    scale,
                    max_level,
                    rng: &mut seed_rounding(floats, start_index, &rounding_key),
                };
                encode_floats(floats, quantizer, output)
            };
        (self.weight_encoding).encode_weight(weight, &mut values[self.weight_start..]);
        let rotation = self.create_rotation();
        let mut unrotated =
            Zeroizing::new(vec![0.0; rotation.as_ref().map_or(0, |(_, count)| *count)]);
        let norm_scale = self.compute_norm_scale(tensors, float_scale);
        let mut clipping = Clipping {
            counts: Vec::new(),
            is_norm_clipped: norm_scale < 1.0,
        };

        for (tensor, segment) in tensors.iter().zip(&self.segments) {
            let (name, output) = (|| tensor.name.clone(), &mut values[segment.range.clone()]);
            match segment.encoding {
                Encoding::Float { clip, step } => {
                    let scaled_clip = clip * float_scale;
                    let (clip, step) = (clip * compute_clip_scale(float_scale), step * float_scale);
                    let scale = norm_scale * f64::from(weight) / step;
                    let range = segment.range.clone();
                    let count = match rotation {
                        Some(_) => scale_floats(&tensor.values, clip, scale, &mut unrotated[range]),
                        None => {
                            // Only `scaled_clip` always fits `max_level`. A float beyond that level counts as clipped.
                            let clip = clip.min((max_level / scale).max(scaled_clip));
                            quantize_floats(&tensor.values, range.start, clip, scale, output)
                        }
                    };
                    let count = count.map_err(|NotFinite(index)| EncodeError::NotFinite {
                        name: name(),
                        index,
                    })?;
                    clipping.counts.extend((count > 0).then(|| (name(), count)));
                }
                Encoding::Integer {
                    max_magnitude,
                    digits,
                } => {
                    encode_integers(&tensor.values, weight, max_magnitude, digits, output)
                        .map_err(|index| EncodeError::Overflow {
                            name: name(),
                            index,
                            max_magnitude,
                        })?;
                }
            }
        }
        if let Some((rotation, float_count)) = rotation {
            let mut floats = unrotated;
            rotation.rotate_update(&mut floats);
            quantize_floats(
                &floats[..].into(),
                0,
                f64::MAX,
                1.0,
                &mut values[..float_count],
            )
            .unwrap_or_else(|_| unreachable!("a rotation of clipped floats is finite"));
        }
        let metric_specs = self.parameters().metrics.iter().zip(&self.metric_steps);
        for (((name, &clip), step), index) in metric_specs.zip(self.metrics_start()..) {
            let get_metric =
                |name| (metrics.get(name).copied()).unwrap_or(clipping.is_norm_clipped.into());
            let metric = match self.find_squared_metric(name) {
                Some((base, clip)) if !metrics.contains_key(name) => {
                    get_metric(base).clamp(-clip, clip).powi(2)
                }
                _ => get_metric(name),
            };
            let (scale, output) = (f64::from(weight) / step, &mut values[index..=index]);
            quantize_floats(&[metric][..].into(), index, clip, scale, output)
                .map_err(|_| EncodeError::MetricNotFinite(name.clone()))?;
        }
        if let Some(plan) = self.get_noise_plan() {
            let squared_norm: u128 = (values[self.tensor_range()].iter())
                .map(|&value| u128::from(u64::from(value.unsigned_abs()).pow(2)))
                .sum();
            if squared_norm > plan.compute_squared_sensitivity() as u128 {
                return Err(EncodeError::RoundingExceedsNorm);
            }
        }
        Ok(clipping)
    }

    /// Checks that `metrics` has exactly the schema's names, apart from [`IS_CLIPPED_METRIC`] and the
    /// squares that it leaves to the encoder.
    fn check_metric_names(&self, metrics: &BTreeMap<String, f64>) -> Result<(), EncodeError> {
        let names = self.parameters().metrics.keys();
        let expected: Vec<_> = names
            .filter(|name| *name != IS_CLIPPED_METRIC)
            .filter(|name| metrics.contains_key(*name) || self.find_squared_metric(name).is_none())
            .collect();
        if !metrics.keys().eq(expected.iter().copied()) {
            return Err(EncodeError::WrongMetrics {
                expected: expected.into_iter().cloned().collect(),
                actual: metrics.keys().cloned().collect(),
            });
        }
        Ok(())
    }

    /// Returns the factor, at most 1, that brings the clipped floats within `clip_norm`.
    fn compute_norm_scale(&self, tensors: &[&Tensor<'_>], float_scale: f64) -> f64 {
        let Some(clip_norm) = self.budget.as_ref().and_then(|budget| budget.clip_norm) else {
            return 1.0;
        };
        let mut floats: Vec<_> = (tensors.iter().zip(&self.segments))
            .filter_map(|(tensor, segment)| match segment.encoding {
                Encoding::Float { clip, .. } => Some((segment.range.start, tensor, clip)),
                Encoding::Integer { .. } => None,
            })
            .collect();
        // In the order of the update, so that the schema's order cannot change a rounding error.
        floats.sort_by_key(|&(start, ..)| start);
        let clip_scale = compute_clip_scale(float_scale);
        let squared_norm: f64 = (floats.into_iter())
            .map(|(_, tensor, clip)| compute_squared_norm(&tensor.values, clip * clip_scale))
            .sum();
        (clip_norm * float_scale / squared_norm.sqrt()).min(1.0)
    }

    /// Returns the coordinates that the client must not scale, in ascending order. In version 1
    /// they are those of the weight and of each integer tensor.
    fn list_exact_ranges(&self) -> Vec<Range<usize>> {
        if self.budget.is_some() {
            // The update is within the norm bound, so the client need not search for a scale.
            return iter::once(0..self.dimension()).collect();
        }
        let integer_ranges = (self.segments.iter())
            .filter(|segment| matches!(segment.encoding, Encoding::Integer { .. }))
            .map(|segment| segment.range.clone());
        let mut ranges: Vec<_> = iter::once(0..self.weight_encoding.value_count())
            .chain(integer_ranges)
            .collect();
        ranges.sort_by_key(|range| (range.start, range.end));
        ranges
    }

    /// Returns the tensors in the schema's order, if they are exactly the schema's.
    fn match_tensors<'a>(
        &self,
        tensors: &'a [Tensor<'a>],
    ) -> Result<Vec<&'a Tensor<'a>>, EncodeError> {
        let mut unmatched = HashMap::with_capacity(tensors.len());
        for tensor in tensors {
            if unmatched.insert(&tensor.name, tensor).is_some() {
                return Err(EncodeError::Duplicate(tensor.name.clone()));
            }
        }
        let mut matched = Vec::with_capacity(tensors.len());
        for (spec, segment) in self.parameters().tensors.iter().zip(&self.segments) {
            let name = || spec.name.clone();
            let tensor = unmatched
                .remove(&spec.name)
                .ok_or_else(|| EncodeError::Missing(name()))?;
            let (dtype, element_count) = (tensor.values.dtype(), tensor.values.element_count());
            if dtype != spec.dtype {
                return Err(EncodeError::WrongType {
                    name: name(),
                    expected: spec.dtype,
                    actual: dtype,
                });
            }
            if tensor.shape != spec.shape {
                return Err(EncodeError::WrongShape {
                    name: name(),
                    expected: spec.shape.clone(),
                    actual: tensor.shape.clone(),
                });
            }
            if element_count != segment.element_count {
                return Err(EncodeError::WrongLength {
                    name: name(),
                    expected: segment.element_count,
                    actual: element_count,
                });
            }
            matched.push(tensor);
        }
        match unmatched.into_keys().min() {
            Some(name) => Err(EncodeError::Unexpected(name.clone())),
            None => Ok(matched),
        }
    }
}

fn seed_rounding(values: &Values<'_>, start_index: usize, key: &[u8; 32]) -> Xoshiro256PlusPlus {
    // The contents come first, since BLAKE3 is fastest on input that starts at a chunk boundary.
    let mut hasher = Zeroizing::new(blake3::Hasher::new_keyed(key));
    hasher
        .update(values.as_bytes())
        .update(&(start_index as u64).to_le_bytes());
    Xoshiro256PlusPlus::from_seed(hasher.finalize().into())
}

fn compute_squared_norm(values: &Values<'_>, clip: f64) -> f64 {
    match values {
        Values::BFloat16(values) => sum_clipped_squares(values, clip),
        Values::Float16(values) => sum_clipped_squares(values, clip),
        Values::Float32(values) => sum_clipped_squares(values, clip),
        Values::Float64(values) => sum_clipped_squares(values, clip),
        Values::Int32(_) | Values::Int64(_) => {
            unreachable!("the type was checked against the schema")
        }
    }
}

fn scale_floats(
    values: &Values<'_>,
    clip: f64,
    scale: f64,
    output: &mut [f64],
) -> Result<usize, NotFinite> {
    match values {
        Values::BFloat16(values) => scale_clipped(values, clip, scale, output),
        Values::Float16(values) => scale_clipped(values, clip, scale, output),
        Values::Float32(values) => scale_clipped(values, clip, scale, output),
        Values::Float64(values) => scale_clipped(values, clip, scale, output),
        Values::Int32(_) | Values::Int64(_) => {
            unreachable!("the type was checked against the schema")
        }
    }
}

fn encode_floats(
    values: &Values<'_>,
    mut quantizer: Quantizer<'_>,
    output: &mut [i32],
) -> Result<usize, NotFinite> {
    match values {
        Values::BFloat16(values) => quantizer.quantize_halves(values, output),
        Values::Float16(values) => quantizer.quantize_halves(values, output),
        Values::Float32(values) => quantizer.quantize(values, output),
        Values::Float64(values) => quantizer.quantize(values, output),
        Values::Int32(_) | Values::Int64(_) => {
            unreachable!("the type was checked against the schema")
        }
    }
}

/// Fails with the index of the first value beyond `max_magnitude`.
fn encode_integers(
    values: &Values<'_>,
    weight: u32,
    max_magnitude: u64,
    digits: Digits,
    output: &mut [i32],
) -> Result<(), usize> {
    let get_value = |index: usize| match values {
        Values::Int32(values) => i64::from(values[index]),
        Values::Int64(values) => values[index],
        _ => unreachable!("the type was checked against the schema"),
    };
    for (index, output) in output.chunks_exact_mut(digits.count).enumerate() {
        let value = get_value(index);
        if value.unsigned_abs() > max_magnitude {
            return Err(index);
        }
        digits.split(i128::from(value) * i128::from(weight), output);
    }
    Ok(())
}
