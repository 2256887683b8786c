//! The signed digits of scalars and of integers.

use super::point::{IDENTITY, Point};
use super::scalars::{SCALAR_BITS, Words, subtract_words};
use crate::buffer::Buffer;

/// Like [`split_scalars`] in variable time, but the digits need to cover only [`SCALAR_BITS`].
///
/// A scalar from 2^251 on is the negation of one below `2^251 + 2^125`. So no carry reaches the last
/// digit if it is largest.
pub(super) fn split_public_scalars(
    scalars: &[Words],
    digit_bits: u32,
    digit_count: usize,
) -> Vec<i16> {
    let mut digits = vec![0; digit_count * scalars.len()];
    for (index, scalar) in scalars.iter().enumerate() {
        let (sign, magnitude) = match scalar[3] >> ((SCALAR_BITS - 1) % 64) {
            0 => (1, *scalar),
            _ => (-1, subtract_words([0; 4], *scalar)),
        };
        let mut values = list_signed_digits(&magnitude, digit_bits);
        for (window, digit) in (0..digit_count).zip(&mut values) {
            digits[window * scalars.len() + index] = sign * digit;
        }
        let carry = values.next().expect("the digits do not end");
        digits[(digit_count - 1) * scalars.len() + index] += sign * (carry << digit_bits);
    }
    digits
}

/// Returns the signed digits of `scalars`, by digit and then by scalar.
pub(super) fn split_scalars(scalars: &[Words], digit_bits: u32, digit_count: usize) -> Buffer<i16> {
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
pub(super) fn list_signed_digits(words: &Words, digit_bits: u32) -> impl Iterator<Item = i16> {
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

/// Returns the sum of `2^(i * digit_bits) * windows[i]`.
pub(super) fn combine_windows(windows: &[Point], digit_bits: u32) -> Point {
    (windows.iter().rev()).fold(IDENTITY, |sum, window| {
        sum.multiply_by_power_of_two(digit_bits).add_point(*window)
    })
}
