//! Sums of multiples of points: by buckets, whose addresses depend on the digits, or in constant time.

use std::hint::black_box;

#[cfg(target_arch = "x86_64")]
use super::avx2::Avx2;
use super::field::{Element, Field, HALF, ZERO};
#[cfg(target_arch = "x86_64")]
use super::ifma::Ifma;
use super::point::{Addend, IDENTITY, Point, normalize_points};
use super::saturated::Saturated;
use super::scalars::Words;
use crate::buffer::{Buffer, collect_buffer};
use crate::simd::dispatch;

/// The width of a digit in constant time, and the number of those digits in a scalar.
const SECRET_DIGIT_BITS: u32 = 4;
const SECRET_DIGIT_COUNT: usize = 64;
const MULTIPLE_COUNT: usize = 1 << (SECRET_DIGIT_BITS - 1);

/// 1 to 8 times a point, by element of an [`Addend`], then by limb, then by multiple.
pub(super) type Multiples = [[[u64; MULTIPLE_COUNT]; 5]; 3];

/// Returns `<scalars, table>` in variable time. `table` may be longer than `scalars`.
pub(crate) fn multiply_public_scalars(table: &[Addend], scalars: &[Words]) -> Point {
    // Each digit count fills whole vectors of eight lanes.
    let (digit_bits, digit_count) = match scalars.len() {
        0..288 => (4, 64),
        288..6600 => (8, 32),
        _ => (11, 24),
    };
    let digits = split_scalars(scalars, digit_bits, digit_count);
    let windows = sum_buckets(&table[..scalars.len()], &digits, 1 << (digit_bits - 1));
    combine_windows(&windows, digit_bits)
}

/// Returns `<row, table>` for each row of `table.len()` `digits`.
///
/// No digit's magnitude may exceed `max_digit`. The instruction sequence is independent of
/// `digits`, but **the bucket addresses are not**.
#[inline(never)]
pub(crate) fn sum_buckets(table: &[Addend], digits: &[i16], max_digit: usize) -> Buffer<Point> {
    let mut sums = Buffer::new(digits.len() / table.len());
    #[cfg(target_arch = "x86_64")]
    if let Some(ifma) = Ifma::detect() {
        ifma.sum_buckets(table, digits, max_digit, &mut sums);
        return sums;
    }
    #[cfg(target_arch = "x86_64")]
    if let Some(avx2) = Avx2::detect() {
        avx2.sum_buckets(table, digits, max_digit, &mut sums);
        return sums;
    }
    let table = Vec::from_iter(table.iter().map(saturate_elements));
    let mut buckets = Buffer::new(max_digit + 1);
    for (sum, digits) in sums.iter_mut().zip(digits.chunks_exact(table.len())) {
        *sum = sum_row_buckets(&table, digits, &mut buckets);
    }
    sums
}

fn sum_row_buckets(
    table: &[[Saturated; 4]],
    digits: &[i16],
    buckets: &mut [Point<Saturated>],
) -> Point {
    let identity = Point(saturate_elements(&IDENTITY.0));
    buckets.fill(identity);
    for (addend, digit) in table.iter().zip(digits) {
        let sign = usize::from(digit.cast_unsigned() >> 15);
        let bucket = &mut buckets[usize::from(digit.unsigned_abs())];
        *bucket = bucket.add_affine(addend[sign], addend[1 - sign], addend[2 + sign]);
    }
    let (mut suffix_sum, mut total) = (identity, identity);
    for bucket in buckets[1..].iter().rev() {
        suffix_sum = suffix_sum.add_point(*bucket);
        total = total.add_point(suffix_sum);
    }
    Point(total.0.map(Saturated::to_element))
}

/// Multiplies fixed points by secrets, in constant time.
pub(crate) struct SecretMultiplier(Vec<Multiples>);

impl SecretMultiplier {
    pub fn new(points: &[Point]) -> Self {
        let list_multiples = |point: &Point| {
            let point = *point;
            std::iter::successors(Some(point), move |sum| Some(sum.add_point(point)))
                .take(MULTIPLE_COUNT)
        };
        let addends = normalize_points(&Vec::from_iter(points.iter().flat_map(list_multiples)));
        let transpose = |addends: &[Addend; MULTIPLE_COUNT]| -> Multiples {
            std::array::from_fn(|part| {
                std::array::from_fn(|limb| addends.map(|addend| addend[part].0[limb]))
            })
        };
        Self(addends.as_chunks().0.iter().map(transpose).collect())
    }

    /// Returns the inner product of `scalars` and the first points.
    pub fn multiply_scalars(&self, scalars: &[Words]) -> Point {
        let digits = split_scalars(scalars, SECRET_DIGIT_BITS, SECRET_DIGIT_COUNT);
        combine_windows(
            &sum_multiples(&self.0[..scalars.len()], &digits),
            SECRET_DIGIT_BITS,
        )
    }

    /// Returns the inner product of each row of `values` and the points. A magnitude above
    /// `2 * bound` gives an unspecified point.
    pub fn multiply_integer_rows(&self, values: &[i64], bound: u128) -> Buffer<Point> {
        let (row_length, digit_count) = (
            self.0.len(),
            (bound.ilog2() + 3).div_ceil(SECRET_DIGIT_BITS) as usize,
        );
        let mut digits = Buffer::new(digit_count * values.len());
        let mut quotients = collect_buffer(values.iter().copied());
        for (row, digits) in quotients
            .chunks_mut(row_length)
            .zip(digits.chunks_mut(digit_count * row_length))
        {
            dispatch!(|_simd| write_signed_digits(row, SECRET_DIGIT_BITS, digits));
        }
        let windows = sum_multiples(&self.0, &digits);
        collect_buffer(
            windows
                .chunks(digit_count)
                .map(|windows| combine_windows(windows, SECRET_DIGIT_BITS)),
        )
    }
}

/// Multiplies one point by secrets, in constant time and without doublings.
pub(crate) struct FixedBase(SecretMultiplier);

impl FixedBase {
    pub fn new(base: Point) -> Self {
        let powers = std::iter::successors(Some(base), |point| {
            Some(point.multiply_by_power_of_two(SECRET_DIGIT_BITS))
        });
        Self(SecretMultiplier::new(&Vec::from_iter(
            powers.take(SECRET_DIGIT_COUNT),
        )))
    }

    /// Adds `factors[i] * base` to each `points[i]`.
    pub fn add_products(&self, points: &mut [Point], factors: &[Words]) {
        let mut digits = Buffer::<[i16; SECRET_DIGIT_COUNT]>::new(factors.len());
        for (digits, factor) in digits.iter_mut().zip(factors) {
            for (digit, value) in digits
                .iter_mut()
                .zip(list_signed_digits(factor, SECRET_DIGIT_BITS))
            {
                *digit = value;
            }
        }
        for (point, product) in points
            .iter_mut()
            .zip(sum_multiples(&self.0.0, digits.as_flattened()).iter())
        {
            *point = point.add_point(*product);
        }
    }
}

/// Returns `<row, table>` for each row of `table.len()` `digits` from -8 to 8, in constant time.
fn sum_multiples(table: &[Multiples], digits: &[i16]) -> Buffer<Point> {
    let mut sums = Buffer::new(digits.len() / table.len());
    #[cfg(target_arch = "x86_64")]
    if let Some(ifma) = Ifma::detect() {
        ifma.sum_multiples(table, digits, &mut sums);
        return sums;
    }
    #[cfg(target_arch = "x86_64")]
    if let Some(avx2) = Avx2::detect() {
        avx2.sum_multiples(table, digits, &mut sums);
        return sums;
    }
    for (sum, digits) in sums.iter_mut().zip(digits.chunks_exact(table.len())) {
        *sum = sum_row_multiples(table, digits);
    }
    sums
}

fn sum_row_multiples(table: &[Multiples], digits: &[i16]) -> Point {
    let mut sum = Point(saturate_elements(&IDENTITY.0));
    for (multiples, digit) in table.iter().zip(digits) {
        let sign = i64::from(*digit) >> 63;
        let magnitude = (i64::from(*digit) ^ sign) - sign;
        let mut masks = [0; MULTIPLE_COUNT + 1];
        for (mask, multiple) in masks.iter_mut().zip(0..) {
            *mask = (((magnitude ^ multiple) - 1) >> 63).cast_unsigned();
        }
        // The barrier keeps the compiler from turning the masks into branches.
        let ([zero_mask, masks @ ..], sign_mask) = black_box((masks, sign.cast_unsigned()));
        let mut addend = [HALF, HALF, ZERO];
        for (element, limbs) in addend.iter_mut().zip(multiples) {
            for (limb, candidates) in element.0.iter_mut().zip(limbs) {
                *limb &= zero_mask;
                for (candidate, mask) in candidates.iter().zip(&masks) {
                    *limb |= candidate & mask;
                }
            }
        }
        let [plus, minus, cross] = &addend;
        let (plus, minus, cross) = (
            Saturated::splat(plus),
            Saturated::splat(minus),
            Saturated::splat(cross),
        );
        sum = sum.add_affine(
            select_words(sign_mask, plus, minus),
            select_words(sign_mask, minus, plus),
            select_words(sign_mask, cross, Saturated([0; 4]).subtract(cross)),
        );
    }
    Point(sum.0.map(Saturated::to_element))
}

/// Runs `sum_rows` on `LANE_COUNT` rows of `digits` at a time. Spare lanes repeat a row. `sum_rows`
/// returns words by coordinate, limb and lane.
#[cfg(target_arch = "x86_64")]
pub(super) fn sum_in_lanes<const LANE_COUNT: usize>(
    digits: &[i16],
    sums: &mut [Point],
    mut sum_rows: impl FnMut([&[i16]; LANE_COUNT]) -> [[[u64; LANE_COUNT]; 5]; 4],
) {
    let row_length = digits.len() / sums.len();
    for (digits, sums) in digits
        .chunks(LANE_COUNT * row_length)
        .zip(sums.chunks_mut(LANE_COUNT))
    {
        let coordinates = sum_rows(std::array::from_fn(|lane| {
            &digits[lane % sums.len() * row_length..][..row_length]
        }));
        for (lane, sum) in sums.iter_mut().enumerate() {
            *sum = Point(coordinates.map(|limbs| Element(limbs.map(|lanes| lanes[lane]))));
        }
    }
}

/// `mask` is zero or all ones.
#[inline(always)]
fn select_words(mask: u64, mut unset: Saturated, set: Saturated) -> Saturated {
    for (word, other) in unset.0.iter_mut().zip(set.0) {
        *word ^= (*word ^ other) & mask;
    }
    unset
}

fn saturate_elements(elements: &[Element; 4]) -> [Saturated; 4] {
    elements.each_ref().map(Saturated::splat)
}

/// Returns the signed digits of `scalars`, by digit and then by scalar.
fn split_scalars(scalars: &[Words], digit_bits: u32, digit_count: usize) -> Buffer<i16> {
    let mut buffer = Buffer::new(digit_count * scalars.len());
    let digits = &mut *buffer;
    for (index, scalar) in scalars.iter().enumerate() {
        for (window, digit) in (0..digit_count).zip(list_signed_digits(scalar, digit_bits)) {
            digits[window * scalars.len() + index] = digit;
        }
    }
    buffer
}

/// Yields the signed digits of `words` in base `2^digit_bits`, least significant first.
fn list_signed_digits(words: &Words, digit_bits: u32) -> impl Iterator<Item = i16> {
    let (padded, mut carry) = ([words[0], words[1], words[2], words[3], 0, 0], 0);
    (0..)
        .step_by(digit_bits as usize)
        .map(move |position: usize| {
            let pair =
                u128::from(padded[position / 64]) | u128::from(padded[position / 64 + 1]) << 64;
            let digit = ((pair >> (position % 64)) as i16 & ((1 << digit_bits) - 1)) + carry;
            carry = (digit + (1 << (digit_bits - 1))) >> digit_bits;
            digit - (carry << digit_bits)
        })
}

/// Writes the signed digits of `values` in base `2^digit_bits`, by digit and then by value. The
/// last digit takes the remainder. It overwrites `values`.
#[inline(always)]
pub(crate) fn write_signed_digits(values: &mut [i64], digit_bits: u32, digits: &mut [i16]) {
    let (lower, last) = digits.split_at_mut(digits.len() - values.len());
    for digits in lower.chunks_exact_mut(values.len()) {
        for (digit, value) in digits.iter_mut().zip(values.iter_mut()) {
            let quotient = (*value + (1 << (digit_bits - 1))) >> digit_bits;
            (*digit, *value) = ((*value - (quotient << digit_bits)) as i16, quotient);
        }
    }
    for (digit, value) in last.iter_mut().zip(values) {
        *digit = *value as i16;
    }
}

fn combine_windows(windows: &[Point], digit_bits: u32) -> Point {
    (windows.iter().rev()).fold(IDENTITY, |sum, window| {
        sum.multiply_by_power_of_two(digit_bits).add_point(*window)
    })
}
