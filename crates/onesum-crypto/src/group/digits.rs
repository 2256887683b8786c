//! The signed digits of scalars and of integers.

use super::point::{IDENTITY, Point};
use super::scalars::{SCALAR_BITS, Words, add_wrapping, subtract_words};
use crate::buffer::Buffer;
use crate::simd::dispatch;

/// Like [`split_scalars`] in variable time, but the digits need to cover only [`SCALAR_BITS`].
///
/// A scalar from 2^251 on is the negation of one below `2^251 + 2^125`. So no carry reaches the last
/// digit if it is largest.
pub(super) fn split_public_scalars(
    scalars: &[Words],
    digit_bits: u32,
    digit_count: usize,
) -> Buffer<i16> {
    let split_sign = |scalar: &Words| match scalar[3] >> ((SCALAR_BITS - 1) % 64) {
        0 => (1, *scalar),
        _ => (-1, subtract_words([0; 4], *scalar)),
    };
    let (signs, magnitudes): (Vec<i16>, Vec<_>) = scalars.iter().map(split_sign).unzip();
    let mut digits = split_scalars(&magnitudes, digit_bits, digit_count);
    dispatch!(|_simd| for digits in digits.chunks_mut(signs.len()) {
        for (digit, sign) in digits.iter_mut().zip(&signs) {
            *digit *= sign;
        }
    });
    digits
}

/// Returns the signed digits of `scalars` in base `2^digit_bits`, by digit and then by scalar. The
/// last digit takes the remainder, and starts below bit [`SCALAR_BITS`] or at it.
///
/// A bias of half the base in every other digit replaces the carries.
pub(super) fn split_scalars(scalars: &[Words], digit_bits: u32, digit_count: usize) -> Buffer<i16> {
    let (length, width, mut bias) = (scalars.len(), digit_bits as usize, [0; 4]);
    for position in (1..digit_count).map(|index| index * width - 1) {
        bias[position / 64] |= 1 << (position % 64);
    }
    // By word and then by scalar. The fifth word is zero.
    let (mut words, mut digits) = (
        Buffer::<u64>::new(5 * length),
        Buffer::new(digit_count * length),
    );
    for (index, scalar) in scalars.iter().enumerate() {
        for (word_index, word) in add_wrapping(*scalar, bias).into_iter().enumerate() {
            words[word_index * length + index] = word;
        }
    }
    for digit_index in 0..digit_count {
        let (start, shift) = (digit_index * width / 64 * length, digit_index * width % 64);
        let (mask, half) = match digit_index + 1 < digit_count {
            true => ((1 << width) - 1, 1 << (width - 1)),
            false => (-1, 0),
        };
        let (lows, highs) = words[start..][..2 * length].split_at(length);
        let digits = &mut digits[digit_index * length..][..length];
        dispatch!(
            |_simd| for ((digit, low), high) in digits.iter_mut().zip(lows).zip(highs) {
                *digit = ((low >> shift | high << 1 << (63 - shift)) as i16 & mask) - half;
            }
        );
    }
    digits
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

/// Returns the sum of `2^(i * digit_bits) * windows[i]`.
pub(super) fn combine_windows(windows: &[Point], digit_bits: u32) -> Point {
    (windows.iter().rev()).fold(IDENTITY, |sum, window| {
        sum.multiply_by_power_of_two(digit_bits).add_point(*window)
    })
}
