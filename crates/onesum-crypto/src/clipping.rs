//! Scales an update down to the task's norm bound, in constant time.

use std::ops::Range;

use subtle::{Choice, ConditionallySelectable};
use zeroize::Zeroizing;

use crate::constant_time::{compute_square_root, find_largest, is_less};
use crate::keystream::derive_digest;
use crate::layout::Layout;
use crate::shape::UpdateError;
use crate::simd::dispatch;

/// The fractional bits of the scale.
const SCALE_BITS: u32 = 32;

/// An update that fits a layout, and whose norm is within the layout's bound.
pub struct ClippedUpdate<'a> {
    pub(crate) layout: Layout,
    values: &'a [i32],
    /// A fixed-point factor of at most 1. Products are rounded toward zero.
    scale: Zeroizing<u64>,
}

impl<'a> ClippedUpdate<'a> {
    /// Checks `values`, and clips them if their norm exceeds the bound. Refusing them instead would
    /// reveal one bit. The time does not depend on valid values.
    pub fn new(layout: &Layout, values: &'a [i32]) -> Result<Self, UpdateError> {
        layout.check_update(values)?;
        let scale = layout
            .norm_bound()
            .map_or(1 << SCALE_BITS, |bound| compute_scale(values, bound.into()));
        Ok(Self {
            layout: *layout,
            values,
            scale: scale.into(),
        })
    }

    /// Whether the norm exceeded the bound. It is secret: report it only to the local caller.
    pub fn is_clipped(&self) -> bool {
        *self.scale >> SCALE_BITS == 0
    }

    /// The values that enter the sum.
    pub fn values(&self) -> impl Iterator<Item = i32> {
        self.values
            .iter()
            .map(|value| scale_value(*value, *self.scale) as i32)
    }

    /// Derives the key material of one attempt's encapsulation from fresh `randomness`.
    ///
    /// It hashes the update, so that two updates get different seeds even if `randomness` repeats.
    pub fn derive_key_material(
        &self,
        randomness: &[u8; 32],
        attempt_index: u32,
    ) -> Zeroizing<[u8; 32]> {
        let parts = [
            bytemuck::cast_slice(self.values),
            randomness.as_slice(),
            &attempt_index.to_le_bytes(),
        ];
        derive_digest("onesum v2 encapsulation key material", &parts).into()
    }

    /// Writes the values from index `start`, and zeros past the end.
    pub(crate) fn read_values(&self, start: usize, output: &mut [i64]) {
        let values = self.values.get(start..).unwrap_or_default();
        let (output, padding) = output.split_at_mut(values.len().min(output.len()));
        if self.layout.norm_bound().is_some() {
            dispatch!(|_simd| scale_values(values, *self.scale, output));
        } else {
            dispatch!(|_simd| widen_values(values, output));
        }
        padding.fill(0);
    }
}

/// Scales down the `values` outside the disjoint `exact_ranges` until the norm of all of them is at
/// most `norm_bound`, which is a layout's. Returns whether it was larger.
pub fn clip_outside_ranges(
    values: &mut [i32],
    exact_ranges: &[Range<usize>],
    norm_bound: u64,
) -> Result<bool, UpdateError> {
    let exact_indexes = || exact_ranges.iter().cloned().flatten();
    let mut exact_values = Zeroizing::new(Vec::with_capacity(exact_indexes().count()));
    exact_values.extend(exact_indexes().map(|index| std::mem::take(&mut values[index])));
    let remainder = (u128::from(norm_bound).pow(2))
        .checked_sub(sum_squares(&exact_values))
        .ok_or(UpdateError::ExactNorm { norm_bound })?;
    let scale = Zeroizing::new(compute_scale(values, compute_square_root(remainder).into()));
    for value in values.iter_mut() {
        *value = scale_value(*value, *scale) as i32;
    }
    for (index, value) in exact_indexes().zip(exact_values.iter()) {
        values[index] = *value;
    }
    Ok(*scale >> SCALE_BITS == 0)
}

#[inline(always)]
pub(crate) fn widen_values<T: Copy + Into<i64>>(values: &[T], output: &mut [i64]) {
    for (output, value) in output.iter_mut().zip(values) {
        *output = (*value).into();
    }
}

/// Returns 2^32 if the norm is at most `bound`, and otherwise `floor(2^32 * bound / ceil(norm))`.
fn compute_scale(values: &[i32], bound: u128) -> u64 {
    let squared_norm = dispatch!(|_simd| sum_squares(values));
    let is_clipped: Choice = is_less(bound * bound, squared_norm);
    let norm = u128::from(compute_square_root(squared_norm.wrapping_sub(1))) + 1;
    let scale = find_largest(SCALE_BITS, bound << SCALE_BITS, |scale| scale * norm);
    u64::conditional_select(&(1 << SCALE_BITS), &scale, is_clipped)
}

/// Adds the halves of the squares separately, which vectorizes.
#[inline(always)]
fn sum_squares(values: &[i32]) -> u128 {
    let (mut low, mut high) = (0_u64, 0_u64);
    for value in values {
        let square = u64::from(value.unsigned_abs()).pow(2);
        low += square & u64::from(u32::MAX);
        high += square >> 32;
    }
    u128::from(low) + (u128::from(high) << 32)
}

#[inline(always)]
fn scale_values(values: &[i32], scale: u64, output: &mut [i64]) {
    for (output, value) in output.iter_mut().zip(values) {
        *output = scale_value(*value, scale);
    }
}

#[inline(always)]
fn scale_value(value: i32, scale: u64) -> i64 {
    let rounding = i64::from((value >> 31).cast_unsigned());
    (i64::from(value) * scale.cast_signed() + rounding) >> SCALE_BITS
}
