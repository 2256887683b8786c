//! A public random rotation that spreads the norm of a float update evenly over the runs, unless the
//! update depends on the key. [`Layout::clip_runs`] covers that case.
//!
//! It is linear and orthogonal, so the inverse of a sum of rotated updates is the sum of the updates,
//! and rounding errors keep their norm. No branch or address depends on a value.

use std::ops::{Add, Mul, Range, Sub};

use zeroize::Zeroizing;

use crate::keystream::Keystream;
use crate::layout::Layout;

/// The first pass can leave most values of a sparse update zero, so the runs are still uneven after the second.
const PASS_COUNT: usize = 3;
const MIN_CHUNK_LENGTH: usize = 16_384;

/// Each run receives at least this many values of a chunk, unless the dimension limits the chunk.
const MIN_VALUES_PER_RUN: usize = 200;

/// Three times: random signs and a normalized Hadamard transform of each chunk, and then a fixed permutation.
pub struct Rotation {
    dimension: usize,
    values_per_run: usize,
    chunk_length: usize,
    key: [u8; 32],
}

impl Rotation {
    /// `key` is public, such as the digest of the schema. It must be the same for every member of a sum.
    pub fn new(layout: &Layout, key: &[u8; 32]) -> Self {
        let chunk_length = (MIN_VALUES_PER_RUN * layout.run_count())
            .next_power_of_two()
            .max(MIN_CHUNK_LENGTH);
        Self {
            dimension: layout.dimension(),
            values_per_run: layout.values_per_run,
            chunk_length: chunk_length.min(1 << layout.dimension().ilog2()),
            key: *key,
        }
    }

    /// Returns the rotated `update`, in the order of the runs. The caller rounds it to integers,
    /// and passes those to [`Layout::clip_runs`].
    ///
    /// # Panics
    ///
    /// If `update` does not have the layout's dimension.
    pub fn rotate_update(&self, update: &[f32]) -> Zeroizing<Vec<f32>> {
        assert_eq!(
            update.len(),
            self.dimension,
            "the length of update is not dimension"
        );
        let (mut values, scale) = (
            Zeroizing::new(update.to_vec()),
            (self.chunk_length as f32).sqrt().recip(),
        );
        let mut permuted = Zeroizing::new(vec![0.0; self.dimension]);
        for pass_index in 0..PASS_COUNT {
            for (step_index, range) in self.list_steps(pass_index) {
                self.apply_signs(step_index, scale, &mut values[range.clone()]);
                transform_hadamard(&mut values[range]);
            }
            self.list_destinations()
                .zip(values.iter())
                .for_each(|(index, value)| permuted[index] = *value);
            std::mem::swap(&mut values, &mut permuted);
        }
        values
    }

    /// The inverse of [`Self::rotate_update`], for a sum or a mean.
    ///
    /// # Panics
    ///
    /// If `sum` does not have the layout's dimension.
    pub fn restore_sum(&self, sum: &[f64]) -> Vec<f64> {
        assert_eq!(
            sum.len(),
            self.dimension,
            "the length of sum is not dimension"
        );
        let (mut values, scale) = (sum.to_vec(), (self.chunk_length as f64).sqrt().recip());
        for pass_index in (0..PASS_COUNT).rev() {
            values = self
                .list_destinations()
                .map(|index| values[index])
                .collect();
            for (step_index, range) in self.list_steps(pass_index).rev() {
                transform_hadamard(&mut values[range.clone()]);
                self.apply_signs(step_index, scale, &mut values[range]);
            }
        }
        values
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

    /// Lists the indexes of an update by column and then by run, so that neighbours go to different runs.
    fn list_destinations(&self) -> impl Iterator<Item = usize> {
        (0..self.values_per_run)
            .flat_map(|column| (column..self.dimension).step_by(self.values_per_run))
    }

    fn apply_signs<T: Copy + From<i8> + Mul<Output = T>>(
        &self,
        step_index: usize,
        scale: T,
        chunk: &mut [T],
    ) {
        let mut bytes = vec![0_i8; chunk.len()];
        Keystream::new("onesum v3 rotation", &self.key, step_index as u64).fill(&mut bytes);
        for (value, byte) in chunk.iter_mut().zip(bytes) {
            *value = *value * (T::from(byte >> 7 | 1) * scale);
        }
    }
}

/// The length of `values` is a power of two. The transform multiplies their norm by its square root.
fn transform_hadamard<T: Copy + Add<Output = T> + Sub<Output = T>>(values: &mut [T]) {
    for stride in (0..values.len().ilog2()).map(|level| 1 << level) {
        for group in values.chunks_exact_mut(2 * stride) {
            let (lows, highs) = group.split_at_mut(stride);
            for (low, high) in lows.iter_mut().zip(highs) {
                (*low, *high) = (*low + *high, *low - *high);
            }
        }
    }
}
