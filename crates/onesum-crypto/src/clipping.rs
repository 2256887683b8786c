//! Scales an update down to the task's norm bound, with unbiased rounding and in constant time.
//!
//! Rounding at random lengthens a vector, by an amount that depends on its values. So each value's
//! dither is drawn once, and a bisection finds the largest scale whose rounded vector fits.

use std::ops::Range;

use subtle::{Choice, ConditionallySelectable};
use zeroize::Zeroizing;

use crate::buffer::Buffer;
use crate::constant_time::{compute_square_root, declassify_choice, find_largest, is_less};
use crate::errors::UpdateError;
use crate::keystream::Keystream;
use crate::simd::dispatch;

/// The fractional bits of a scale. A norm is below 2^44, so the scale of a bound of 1 keeps 19 bits.
const SCALE_BITS: u32 = 63;

/// The width of a dither, and the fractional bits of a scaled value before its rounding.
const DITHER_BITS: u32 = 32;

/// The steps of the bisection, each one pass over the update. It forgoes a norm of about
/// `sqrt(dimension) / 2^SEARCH_BITS` at most.
const SEARCH_BITS: u32 = 10;

/// Scales the `values` outside the disjoint `exact_ranges` down if the norm of all exceeds
/// `norm_bound`, and returns whether it did. Refusing them instead would reveal one bit, so report
/// the result only to the local caller. The time does not depend on valid values.
///
/// `rounding_key` must be secret: predictable rounding errors would mark the update in a sum.
pub fn clip_update(
    values: &mut [i32],
    exact_ranges: &[Range<usize>],
    norm_bound: u64,
    rounding_key: &[u8; 32],
) -> Result<bool, UpdateError> {
    let clipper = Clipper::new(values, exact_ranges, norm_bound)?;
    let (scaled, is_clipped) = (clipper.scale_update(rounding_key), clipper.is_clipped());
    values.copy_from_slice(&scaled[..values.len()]);
    Ok(is_clipped.into())
}

/// Returns what [`clip_update`] would, in one pass.
pub fn check_norm(
    values: &[i32],
    exact_ranges: &[Range<usize>],
    norm_bound: u64,
) -> Result<bool, UpdateError> {
    Ok(Clipper::new(values, exact_ranges, norm_bound)?
        .is_clipped()
        .into())
}

/// An update whose exact values fit the bound.
struct Clipper<'a> {
    values: &'a [i32],
    exact_ranges: &'a [Range<usize>],
    /// The complement of `exact_ranges`.
    scaled_ranges: Vec<Range<usize>>,
    /// The squared norm of the values in `scaled_ranges`.
    squared_norm: Zeroizing<u128>,
    /// The part of the squared bound that the exact values leave to those.
    squared_bound: Zeroizing<u128>,
}

impl<'a> Clipper<'a> {
    fn new(
        values: &'a [i32],
        exact_ranges: &'a [Range<usize>],
        norm_bound: u64,
    ) -> Result<Self, UpdateError> {
        let sum_ranges = |ranges: &[Range<usize>]| -> u128 {
            let slices = ranges.iter().map(|range| &values[range.clone()]);
            slices.map(sum_squares).sum()
        };
        let (squared_bound, exact_sum) = (u128::from(norm_bound).pow(2), sum_ranges(exact_ranges));
        if declassify_choice(is_less(squared_bound, exact_sum)) {
            return Err(UpdateError::ExactNorm { norm_bound });
        }
        let scaled_ranges = complement_ranges(exact_ranges, values.len());
        Ok(Self {
            values,
            exact_ranges,
            squared_norm: sum_ranges(&scaled_ranges).into(),
            squared_bound: (squared_bound - exact_sum).into(),
            scaled_ranges,
        })
    }

    fn is_clipped(&self) -> Choice {
        is_less(*self.squared_bound, *self.squared_norm)
    }

    fn scale_update(&self, rounding_key: &[u8; 32]) -> Buffer<i32> {
        // Each element holds its dither until it is replaced by the scaled value.
        let mut output = Buffer::new(self.values.len().next_multiple_of(64 / size_of::<i32>()));
        Keystream::new("onesum v2 clipping dither", rounding_key, 0).fill(&mut output);
        let scale = self.search_scale(&output);
        let scale = u64::conditional_select(&(1 << SCALE_BITS), &scale, self.is_clipped());
        for range in &self.scaled_ranges {
            let (values, output) = (&self.values[range.clone()], &mut output[range.clone()]);
            dispatch!(|_simd| scale_values(values, scale, output));
        }
        for range in self.exact_ranges {
            output[range.clone()].copy_from_slice(&self.values[range.clone()]);
        }
        output
    }

    /// Returns a scale below 1 at which the values, rounded with `dithers`, fit the bound.
    fn search_scale(&self, dithers: &[i32]) -> u64 {
        let bound = compute_square_root(*self.squared_bound);
        let norm = u128::from(compute_square_root(self.squared_norm.wrapping_sub(1))) + 1;
        let divide_by_norm = |dividend: u64| {
            let limit = u128::from(dividend) << SCALE_BITS;
            find_largest(SCALE_BITS, limit, |scale| scale * norm)
        };
        // Rounding moves each value by less than 1, so `min_scale` always fits.
        let margin = self.values.len().isqrt() as u64 + 1;
        let is_below_margin = is_less(bound.into(), margin.into());
        let min_norm = u64::conditional_select(&bound.wrapping_sub(margin), &0, is_below_margin);
        let (min_scale, max_scale) = (divide_by_norm(min_norm), divide_by_norm(bound));
        let interpolate_scale = |step: u128| {
            let offset = (u128::from(max_scale - min_scale) * step) >> SEARCH_BITS;
            min_scale + offset as u64
        };
        let step = find_largest(SEARCH_BITS, *self.squared_bound, |step| {
            let scale = interpolate_scale(step);
            let sum_range = |range: &Range<usize>| {
                let (values, dithers) = (&self.values[range.clone()], &dithers[range.clone()]);
                sum_scaled_squares(values, dithers, scale)
            };
            self.scaled_ranges.iter().map(sum_range).sum()
        });
        interpolate_scale(step.into())
    }
}

/// Returns the ranges of `0..length` that the disjoint `ranges` omit.
fn complement_ranges(ranges: &[Range<usize>], length: usize) -> Vec<Range<usize>> {
    let mut sorted: Vec<_> = ranges.iter().filter(|range| !range.is_empty()).collect();
    sorted.sort_by_key(|range| range.start);
    let starts = [0].into_iter().chain(sorted.iter().map(|range| range.end));
    let ends = sorted.iter().map(|range| range.start).chain([length]);
    starts.zip(ends).map(|(start, end)| start..end).collect()
}

#[inline(always)]
pub(crate) fn widen_values<T: Copy + Into<i64>>(values: &[T], output: &mut [i64]) {
    for (output, value) in output.iter_mut().zip(values) {
        *output = (*value).into();
    }
}

pub(crate) fn sum_squares(values: &[i32]) -> u128 {
    dispatch!(|_simd| sum_squared_magnitudes(values.iter().map(|value| value.unsigned_abs())))
}

fn sum_scaled_squares(values: &[i32], dithers: &[i32], scale: u64) -> u128 {
    let scale_pair = |(value, dither): (&i32, &i32)| scale_magnitude(*value, scale, *dither);
    dispatch!(|_simd| sum_squared_magnitudes(values.iter().zip(dithers).map(scale_pair)))
}

/// Adds the halves of the squares separately, which vectorizes.
#[inline(always)]
fn sum_squared_magnitudes(magnitudes: impl Iterator<Item = u32>) -> u128 {
    let (mut low, mut high) = (0_u64, 0_u64);
    for magnitude in magnitudes {
        let square = u64::from(magnitude).pow(2);
        low += square & u64::from(u32::MAX);
        high += square >> 32;
    }
    u128::from(low) + (u128::from(high) << 32)
}

/// Replaces each dither in `output` by its scaled value.
#[inline(always)]
fn scale_values(values: &[i32], scale: u64, output: &mut [i32]) {
    for (output, value) in output.iter_mut().zip(values) {
        let (magnitude, sign) = (scale_magnitude(*value, scale, *output), value >> 31);
        *output = (magnitude.cast_signed() ^ sign).wrapping_sub(sign);
    }
}

/// Rounds up with a probability equal to the fractional part, if `dither` is uniform.
#[inline(always)]
fn scale_magnitude(value: i32, scale: u64, dither: i32) -> u32 {
    const LOW_BITS: u32 = SCALE_BITS - DITHER_BITS;
    // Unlike one product of 128 bits, two of 64 vectorize.
    let (high, low) = (scale >> LOW_BITS, scale % (1 << LOW_BITS));
    let magnitude = u64::from(value.unsigned_abs());
    let product = magnitude * high + ((magnitude * low) >> LOW_BITS);
    ((product + u64::from(dither.cast_unsigned())) >> DITHER_BITS) as u32
}
