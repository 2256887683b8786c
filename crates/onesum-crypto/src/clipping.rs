//! Scales an update down to the task's norm bound, with unbiased rounding and in constant time.
//!
//! Rounding at random lengthens a vector, by an amount that depends on its values. So a bisection finds the
//! largest scale whose rounded vector fits. See `journal/unbiased-clipping.md`.

use std::ops::Range;

use subtle::{Choice, ConditionallySelectable};
use zeroize::Zeroizing;

use crate::buffer::Buffer;
use crate::constant_time::{compute_square_root, declassify_choice, find_largest, is_less};
use crate::errors::UpdateError;
use crate::keystream::Keystream;
use crate::pivotal_rounding::{FRACTION_BITS, Magnitude, PivotalRounder, compute_max_squared_norm};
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
    // The scale depends on no dither, or one that rounds a value up would also lower it.
    let scale = clipper.search_scale(|scale| {
        let ranges = &clipper.scaled_ranges;
        let slices = ranges.iter().map(|range| &values[range.clone()]);
        dispatch!(|_simd| compute_max_squared_norm(
            slices.flatten().map(|value| scale_exactly(*value, scale))
        ))
    });
    // Each element holds its dither, then its decision, and then its scaled value.
    let mut output = draw_dithers(rounding_key, values.len() + 1);
    let mut rounder = PivotalRounder::default();
    for (index, value) in clipper.iterate_scaled_values() {
        output[index] = rounder.add_magnitude(scale_exactly(value, scale), output[index]);
    }
    let mut reader = rounder.finalize(output[values.len()]);
    for (index, value) in clipper.iterate_scaled_values().rev() {
        let magnitude = reader.round_magnitude(scale_exactly(value, scale), output[index]);
        output[index] = copy_sign(magnitude, value);
    }
    let is_clipped = clipper.is_clipped();
    for range in clipper.scaled_ranges {
        values[range.clone()].copy_from_slice(&output[range]);
    }
    Ok(is_clipped.into())
}

/// Like [`clip_update`], for a run of rotated floats. It rounds each value independently, which vectorizes, and lets the
/// scale depend on the dithers. That biases a value by its share of the squared norm, in steps, which a rotation makes tiny.
pub(crate) fn clip_run(values: &mut [i32], run_bound: u64, rounding_key: &[u8; 32]) {
    let clipper = Clipper::new(values, &[], run_bound).expect("no value is exact");
    // Each element holds its dither until it is replaced by the scaled value.
    let mut output = draw_dithers(rounding_key, values.len());
    let scale = clipper.search_scale(|scale| sum_scaled_squares(values, &output, scale));
    dispatch!(|_simd| scale_values(values, scale, &mut output));
    values.copy_from_slice(&output[..values.len()]);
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
    /// The complement of the exact ranges.
    scaled_ranges: Vec<Range<usize>>,
    /// The squared norm of the values in `scaled_ranges`.
    squared_norm: Zeroizing<u128>,
    /// The part of the squared bound that the exact values leave to those.
    squared_bound: Zeroizing<u128>,
}

impl<'a> Clipper<'a> {
    fn new(
        values: &'a [i32],
        exact_ranges: &[Range<usize>],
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
            squared_norm: sum_ranges(&scaled_ranges).into(),
            squared_bound: (squared_bound - exact_sum).into(),
            scaled_ranges,
        })
    }

    fn is_clipped(&self) -> Choice {
        is_less(*self.squared_bound, *self.squared_norm)
    }

    /// Returns 1 if the update fits. Otherwise it returns a lower scale, at which the result of
    /// `compute_squared_norm` fits.
    fn search_scale(&self, compute_squared_norm: impl Fn(u64) -> u128) -> u64 {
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
            compute_squared_norm(interpolate_scale(step))
        });
        let scale = interpolate_scale(step.into());
        u64::conditional_select(&(1 << SCALE_BITS), &scale, self.is_clipped())
    }

    fn iterate_scaled_values(&self) -> impl DoubleEndedIterator<Item = (usize, i32)> {
        (self.scaled_ranges.iter().cloned().flatten()).map(|index| (index, self.values[index]))
    }
}

/// Returns at least `count` dithers.
fn draw_dithers(rounding_key: &[u8; 32], count: usize) -> Buffer<i32> {
    let mut dithers = Buffer::new(count.next_multiple_of(64 / size_of::<i32>()));
    Keystream::new("onesum v2 clipping dither", rounding_key, 0).fill(&mut dithers);
    dithers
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
        *output = copy_sign(scale_magnitude(*value, scale, *output), *value);
    }
}

#[inline(always)]
fn copy_sign(magnitude: u32, value: i32) -> i32 {
    let sign = value >> 31;
    (magnitude.cast_signed() ^ sign).wrapping_sub(sign)
}

#[inline(always)]
fn scale_exactly(value: i32, scale: u64) -> Magnitude {
    multiply_magnitude(value, scale) >> (DITHER_BITS - FRACTION_BITS)
}

/// Rounds up with a probability equal to the fractional part, if `dither` is uniform.
#[inline(always)]
fn scale_magnitude(value: i32, scale: u64, dither: i32) -> u32 {
    ((multiply_magnitude(value, scale) + u64::from(dither.cast_unsigned())) >> DITHER_BITS) as u32
}

/// Returns the scaled magnitude of `value`, with [`DITHER_BITS`] fractional bits.
#[inline(always)]
fn multiply_magnitude(value: i32, scale: u64) -> u64 {
    const LOW_BITS: u32 = SCALE_BITS - DITHER_BITS;
    // Unlike one product of 128 bits, two of 64 vectorize.
    let (high, low) = (scale >> LOW_BITS, scale % (1 << LOW_BITS));
    let magnitude = u64::from(value.unsigned_abs());
    magnitude * high + ((magnitude * low) >> LOW_BITS)
}
