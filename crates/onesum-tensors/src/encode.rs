//! Turns one device's tensors and weight into an update.

use std::collections::HashMap;
use std::ops::{Deref, Range};
use std::{iter, slice, vec};

use onesum_protocol::{ModelDigest, SigningKey, Update};
use rand::SeedableRng;
use rand::rngs::Xoshiro256PlusPlus;
use zeroize::Zeroizing;

use crate::float::{NotFinite, Quantizer, sum_clipped_squares};
use crate::integer::Digits;
use crate::schema::Encoding;
use crate::{EncodeError, Model, Schema, Tensor, Values};

const ROUNDING_CONTEXT: &str = "onesum v1 rounding seed";

/// An update that is ready to submit.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct EncodedUpdate {
    /// [`Schema::dimension`] values, within the task's `value_bits` and, from format version 2
    /// on, its `norm_bound`.
    pub values: EncodedValues,
    /// Each tensor that had values beyond its clip, with their number, in the schema's order.
    pub clipped_counts: Vec<(String, usize)>,
}

impl EncodedUpdate {
    /// The number of clipped values in all tensors.
    pub fn count_clipped(&self) -> usize {
        self.clipped_counts.iter().map(|(_, count)| count).sum()
    }

    /// The digest of the model that [`Schema::encode`] was given.
    pub fn model_digest(&self) -> ModelDigest {
        self.values.model_digest
    }
}

/// A slice of values that stays bound to its model, so that no submission can omit the digest.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct EncodedValues {
    values: Vec<i32>,
    model_digest: ModelDigest,
    exact_ranges: Vec<Range<usize>>,
    is_clipped: bool,
}

impl EncodedValues {
    /// Takes the values. As a plain vector they name no model, and clipping scales all of them.
    pub fn into_vec(self) -> Vec<i32> {
        self.values
    }
}

impl Deref for EncodedValues {
    type Target = [i32];

    fn deref(&self) -> &[i32] {
        &self.values
    }
}

impl IntoIterator for EncodedValues {
    type Item = i32;
    type IntoIter = vec::IntoIter<i32>;

    fn into_iter(self) -> Self::IntoIter {
        self.values.into_iter()
    }
}

impl<'a> IntoIterator for &'a EncodedValues {
    type Item = &'a i32;
    type IntoIter = slice::Iter<'a, i32>;

    fn into_iter(self) -> Self::IntoIter {
        self.values.iter()
    }
}

impl Update for EncodedValues {
    fn as_values(&self) -> &[i32] {
        &self.values
    }

    fn bound_model(&self) -> Option<ModelDigest> {
        Some(self.model_digest)
    }

    fn exact_ranges(&self) -> &[Range<usize>] {
        &self.exact_ranges
    }

    fn is_clipped(&self) -> bool {
        self.is_clipped
    }
}

impl Update for EncodedUpdate {
    fn as_values(&self) -> &[i32] {
        &self.values
    }

    fn bound_model(&self) -> Option<ModelDigest> {
        self.values.bound_model()
    }

    fn exact_ranges(&self) -> &[Range<usize>] {
        self.values.exact_ranges()
    }

    fn is_clipped(&self) -> bool {
        self.values.is_clipped()
    }
}

impl Schema {
    /// Matches `tensors` by name, then clips, weights, rounds and flattens them. The update is
    /// bound to `model`, on which its values do not depend.
    ///
    /// The rounding is pseudorandom, keyed by `device_key` and by each tensor's contents. The same
    /// tensors therefore give the same update, which the client refuses to put into a second round.
    /// The key is private because rounding errors that others could predict would mark each
    /// device's tensors in the sum.
    pub fn encode(
        &self,
        tensors: &[Tensor<'_>],
        weight: u32,
        device_key: &SigningKey,
        model: Model<'_>,
    ) -> Result<EncodedUpdate, EncodeError> {
        let max_weight = self.parameters().max_weight;
        if weight > max_weight {
            return Err(EncodeError::WeightTooLarge { max_weight });
        }
        let tensors = self.match_tensors(tensors)?;
        let rounding_key =
            Zeroizing::new(blake3::derive_key(ROUNDING_CONTEXT, &*device_key.to_seed()));
        let (mut values, mut clipped_counts) = (vec![0; self.dimension()], Vec::new());
        self.weight_encoding.encode_weight(weight, &mut values);
        let norm_scale = self.compute_norm_scale(&tensors);

        for (tensor, segment) in tensors.into_iter().zip(&self.segments) {
            let (name, output) = (|| tensor.name.clone(), &mut values[segment.range.clone()]);
            match segment.encoding {
                Encoding::Float { clip, step } => {
                    let quantizer = Quantizer {
                        clip,
                        scale: norm_scale * f64::from(weight) / step,
                        max_level: f64::from(i32::MAX >> (i32::BITS - self.task_value_bits())),
                        rng: &mut seed_rounding(tensor, segment.range.start, &rounding_key),
                    };
                    let clipped_count = encode_floats(&tensor.values, quantizer, output).map_err(
                        |NotFinite(index)| EncodeError::NotFinite {
                            name: name(),
                            index,
                        },
                    )?;
                    clipped_counts.extend((clipped_count > 0).then(|| (name(), clipped_count)));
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
        Ok(EncodedUpdate {
            values: EncodedValues {
                values,
                model_digest: model.compute_digest()?,
                exact_ranges: self.list_exact_ranges(),
                is_clipped: norm_scale < 1.0,
            },
            clipped_counts,
        })
    }

    /// Returns the factor, at most 1, that brings the clipped floats within `clip_norm`.
    fn compute_norm_scale(&self, tensors: &[&Tensor<'_>]) -> f64 {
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
        let squared_norm: f64 = (floats.into_iter())
            .map(|(_, tensor, clip)| compute_squared_norm(&tensor.values, clip))
            .sum();
        (clip_norm / squared_norm.sqrt()).min(1.0)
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

fn seed_rounding(tensor: &Tensor<'_>, start_index: usize, key: &[u8; 32]) -> Xoshiro256PlusPlus {
    // The contents come first, since BLAKE3 is fastest on input that starts at a chunk boundary.
    let mut hasher = Zeroizing::new(blake3::Hasher::new_keyed(key));
    hasher
        .update(tensor.values.as_bytes())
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
