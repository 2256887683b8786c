//! A public random rotation that spreads the norm of a float update evenly over its indexes, and so
//! over the runs of any layout, unless the update depends on the key. [`crate::Layout::clip_runs`]
//! covers that case.
//!
//! It is linear and orthogonal, so the inverse of a sum of rotated updates is the sum of the updates,
//! and rounding errors keep their norm. No branch or address depends on a value.

use std::ops::Range;

use zeroize::Zeroizing;

use crate::keystream::Keystream;
use crate::simd::dispatch;

/// The first pass can leave most values of a sparse update zero, so the runs are still uneven after the second.
const PASS_COUNT: usize = 3;

/// A chunk fits the second-level cache, and is 8 times longer than the most chunks that there can be.
const MAX_CHUNK_LENGTH: usize = 16_384;

/// Columns that a transposition moves together: four cache lines.
const BAND_LENGTH: usize = 32;

/// Three times: random signs and a normalized Hadamard transform of each chunk, and then a transposition.
pub struct Rotation {
    dimension: usize,
    chunk_length: usize,
    key: [u8; 32],
}

impl Rotation {
    /// `key` is public, such as the digest of the schema. It must be the same for every member of a sum.
    ///
    /// # Panics
    ///
    /// If `dimension` is 0.
    pub fn new(dimension: usize, key: &[u8; 32]) -> Self {
        Self {
            dimension,
            chunk_length: MAX_CHUNK_LENGTH.min(1 << dimension.ilog2()),
            key: *key,
        }
    }

    /// Rotates `values`. The caller rounds them to integers, and passes those to [`crate::Layout::clip_runs`].
    ///
    /// # Panics
    ///
    /// If the length of `values` is not `dimension`.
    pub fn rotate_update(&self, values: &mut Vec<f64>) {
        let mut spare = self.allocate_spare(values);
        for pass_index in 0..PASS_COUNT {
            for (step_index, range) in self.list_steps(pass_index) {
                self.apply_signs(step_index, &mut values[range.clone()]);
                dispatch!(|_simd| transform_hadamard(&mut values[range]));
            }
            self.visit_transposition(|source, target| spare[target] = values[source]);
            std::mem::swap(values, &mut spare);
        }
    }

    /// The inverse of [`Self::rotate_update`], for a sum or a mean.
    ///
    /// # Panics
    ///
    /// If the length of `values` is not `dimension`.
    pub fn restore_sum(&self, values: &mut Vec<f64>) {
        let mut spare = self.allocate_spare(values);
        for pass_index in (0..PASS_COUNT).rev() {
            self.visit_transposition(|source, target| spare[source] = values[target]);
            std::mem::swap(values, &mut spare);
            for (step_index, range) in self.list_steps(pass_index).rev() {
                dispatch!(|_simd| transform_hadamard(&mut values[range.clone()]));
                self.apply_signs(step_index, &mut values[range]);
            }
        }
    }

    fn allocate_spare(&self, values: &[f64]) -> Zeroizing<Vec<f64>> {
        assert_eq!(
            values.len(),
            self.dimension,
            "the length of values is not dimension"
        );
        Zeroizing::new(vec![0.0; self.dimension])
    }

    /// Lists each chunk of a pass after the index of its step. The last chunk overlaps its predecessor.
    fn list_steps(
        &self,
        pass_index: usize,
    ) -> impl DoubleEndedIterator<Item = (usize, Range<usize>)> {
        let chunk_count = self.dimension.div_ceil(self.chunk_length);
        (0..chunk_count).map(move |chunk_index| {
            let start = (chunk_index * self.chunk_length).min(self.dimension - self.chunk_length);
            (
                pass_index * chunk_count + chunk_index,
                start..start + self.chunk_length,
            )
        })
    }

    /// Passes each index and its rank in the order of the index modulo `chunk_length`, and then of the
    /// index. So consecutive ranks come from all chunks alike.
    fn visit_transposition(&self, mut move_value: impl FnMut(usize, usize)) {
        let (length, dimension) = (self.chunk_length, self.dimension);
        let (full_count, remainder) = (dimension / length, dimension % length);
        for first_column in (0..length).step_by(BAND_LENGTH) {
            for (row, start) in (0..dimension).step_by(length).enumerate() {
                for column in first_column
                    ..(first_column + BAND_LENGTH)
                        .min(length)
                        .min(dimension - start)
                {
                    move_value(
                        start + column,
                        column * full_count + column.min(remainder) + row,
                    );
                }
            }
        }
    }

    /// Also divides by the factor of [`transform_hadamard`].
    fn apply_signs(&self, step_index: usize, chunk: &mut [f64]) {
        let (mut bytes, scale) = (vec![0_i8; chunk.len()], (chunk.len() as f64).sqrt().recip());
        Keystream::new("onesum v3 rotation", &self.key, step_index as u64).fill(&mut bytes);
        dispatch!(|_simd| for (value, byte) in chunk.iter_mut().zip(bytes) {
            *value *= f64::from(byte >> 7 | 1) * scale;
        });
    }
}

/// The length of `values` is a power of two. The transform multiplies their norm by its square root.
#[inline(always)]
fn transform_hadamard(values: &mut [f64]) {
    // Strides below a vector's length vectorize only when they are constants.
    let short_level_count = if values.len() < 8 { 0 } else { 3 };
    for group in values.as_chunks_mut::<8>().0 {
        run_level(group, 1);
        run_level(group, 2);
        run_level(group, 4);
    }
    let mut stride = 1 << short_level_count;
    while 4 * stride <= values.len() {
        run_two_levels(values, stride);
        stride *= 4;
    }
    if stride < values.len() {
        run_level(values, stride);
    }
}

/// Runs the levels of `stride` and of twice that in one pass.
#[inline(always)]
fn run_two_levels(values: &mut [f64], stride: usize) {
    for group in values.chunks_exact_mut(4 * stride) {
        let (lows, highs) = group.split_at_mut(2 * stride);
        let ((first, second), (third, fourth)) =
            (lows.split_at_mut(stride), highs.split_at_mut(stride));
        for ((a, b), (c, d)) in (first.iter_mut().zip(second)).zip(third.iter_mut().zip(fourth)) {
            let (low_sum, low_difference, high_sum, high_difference) =
                (*a + *b, *a - *b, *c + *d, *c - *d);
            (*a, *c) = (low_sum + high_sum, low_sum - high_sum);
            (*b, *d) = (
                low_difference + high_difference,
                low_difference - high_difference,
            );
        }
    }
}

#[inline(always)]
fn run_level(values: &mut [f64], stride: usize) {
    for group in values.chunks_exact_mut(2 * stride) {
        let (lows, highs) = group.split_at_mut(stride);
        for (low, high) in lows.iter_mut().zip(highs) {
            (*low, *high) = (*low + *high, *low - *high);
        }
    }
}
