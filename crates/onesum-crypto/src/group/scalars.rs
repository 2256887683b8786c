//! Branch-free vector arithmetic modulo the group order, on four 64-bit words.

use curve25519_dalek::Scalar;

use crate::buffer::{Buffer, collect_buffer};
use crate::keystream::Keystream;

/// The group order is above 2^252, so no nonzero integer of this width is zero as a scalar.
pub(crate) const SCALAR_BITS: u32 = 252;

/// A canonical scalar, least significant word first.
pub(crate) type Words = [u64; 4];

/// Scalars that are erased on drop.
pub(crate) type Row = Buffer<Words>;

const ORDER: Words = [0x5812_631a_5cf5_d3ed, 0x14de_f9de_a2f7_9cd6, 0, 1 << 60];

/// `-1 / ORDER` modulo 2^64, by Newton's iteration.
const NEGATED_INVERSE: u64 = {
    let mut inverse = 1_u64;
    while inverse.wrapping_mul(ORDER[0]) != 1 {
        inverse = inverse.wrapping_mul(2_u64.wrapping_sub(inverse.wrapping_mul(ORDER[0])));
    }
    inverse.wrapping_neg()
};

pub(crate) fn to_words(scalar: Scalar) -> Words {
    bytemuck::cast(scalar.to_bytes())
}

pub(crate) fn to_scalar(words: Words) -> Scalar {
    Scalar::from_bytes_mod_order(bytemuck::cast(words))
}

/// Returns `2^exponent`, for `exponent < 256`.
pub(crate) fn compute_power_of_two(exponent: u32) -> Scalar {
    let mut words = [0; 4];
    words[exponent as usize / 64] = 1 << (exponent % 64);
    to_scalar(words)
}

#[inline(always)]
pub(crate) fn add_wrapping<const COUNT: usize>(
    mut left: [u64; COUNT],
    right: [u64; COUNT],
) -> [u64; COUNT] {
    let mut carry = false;
    for (left, right) in left.iter_mut().zip(right) {
        (*left, carry) = left.carrying_add(right, carry);
    }
    left
}

#[inline(always)]
fn subtract_with_borrow(mut left: Words, right: Words) -> (Words, bool) {
    let mut borrow = false;
    for (left, right) in left.iter_mut().zip(right) {
        (*left, borrow) = left.borrowing_sub(right, borrow);
    }
    (left, borrow)
}

pub(crate) fn is_canonical(words: &Words) -> bool {
    subtract_with_borrow(*words, ORDER).1
}

#[inline(always)]
pub(crate) fn subtract_words(left: Words, right: Words) -> Words {
    let (difference, borrow) = subtract_with_borrow(left, right);
    let mask = std::hint::black_box(u64::from(borrow).wrapping_neg());
    add_wrapping(difference, ORDER.map(|word| word & mask))
}

#[inline(always)]
pub(crate) fn add_words(left: Words, right: Words) -> Words {
    subtract_words(add_wrapping(left, right), ORDER)
}

/// A signed integer plus 2^191.
pub(crate) type BiasedInteger = [u64; 3];

/// Returns the biased form of `low + 2^64 * high`.
#[inline(always)]
pub(crate) fn bias_integer(low: i128, high: i128) -> BiasedInteger {
    let [middle, top] = bytemuck::cast((high + (low >> 64)) ^ i128::MIN);
    [low as u64, middle, top]
}

#[inline(always)]
pub(crate) fn convert_biased_integer([low, middle, top]: BiasedInteger) -> Words {
    subtract_words([low, middle, top, 0], [0, 0, 1 << 63, 0])
}

#[inline(always)]
pub(crate) fn convert_integer(value: i128) -> Words {
    convert_biased_integer(bias_integer(value, 0))
}

pub(crate) fn widen_weight(weight: u128) -> Words {
    bytemuck::cast([weight, 0])
}

/// Samples `length` integers below 2^252, each within statistical distance 2^-127 of a uniform scalar.
pub(crate) fn sample_row(keystream: &mut Keystream, length: usize) -> Row {
    let mut row = Row::new(length);
    keystream.fill(&mut row);
    for [.., high] in row.iter_mut() {
        *high &= (1 << (SCALAR_BITS % 64)) - 1;
    }
    row
}

/// Samples public weights of 128 bits.
pub(crate) fn sample_wide_weights(keystream: &mut Keystream, count: usize) -> Vec<u128> {
    let mut weights = vec![0; count];
    keystream.fill(&mut weights);
    weights
}

/// Adds `factor * row` to the canonical `sums`.
pub(crate) fn add_multiple(sums: &mut [Words], row: &[Words], factor: Scalar) {
    let factor = to_montgomery(factor);
    for (sum, value) in sums.iter_mut().zip(row) {
        *sum = add_words(*sum, reduce_montgomery(multiply_wide(value, &factor)));
    }
}

/// An unreduced sum of products, which must stay below `2^256 * ORDER`.
pub(crate) type WideWords = [u64; 8];

#[inline(always)]
pub(crate) fn multiply_wide<const COUNT: usize>(left: &Words, right: &[u64; COUNT]) -> WideWords {
    let mut product = [0; 8];
    for (offset, right) in right.iter().enumerate() {
        let mut carry = 0;
        for (index, left) in left.iter().enumerate() {
            (product[offset + index], carry) =
                left.carrying_mul_add(*right, product[offset + index], carry);
        }
        product[offset + 4] = carry;
    }
    product
}

/// Returns `wide / 2^256` modulo the group order.
#[inline(always)]
pub(crate) fn reduce_montgomery(mut wide: WideWords) -> Words {
    let mut overflow = false;
    for offset in 0..4 {
        let (multiple, mut carry) = (wide[offset].wrapping_mul(NEGATED_INVERSE), 0);
        for (index, word) in ORDER.iter().enumerate() {
            (wide[offset + index], carry) =
                multiple.carrying_mul_add(*word, wide[offset + index], carry);
        }
        (wide[offset + 4], overflow) = wide[offset + 4].carrying_add(carry, overflow);
    }
    subtract_words([wide[4], wide[5], wide[6], wide[7]], ORDER)
}

/// Returns `factor * 2^256`, which cancels the division in [`reduce_montgomery`].
pub(crate) fn to_montgomery(factor: Scalar) -> Words {
    to_words(Scalar::from_bytes_mod_order_wide(&bytemuck::cast([
        [0; 32],
        factor.to_bytes(),
    ])))
}

/// Returns each of `sums` modulo the group order.
pub(crate) fn reduce_sums(sums: &[WideWords]) -> Row {
    let factor = to_montgomery(to_scalar(to_montgomery(Scalar::ONE)));
    let reduce_sum =
        |sum: &WideWords| reduce_montgomery(multiply_wide(&reduce_montgomery(*sum), &factor));
    collect_buffer(sums.iter().map(reduce_sum))
}

/// Adds `weight * row` to `sums`.
pub(crate) fn add_scaled_row(sums: &mut [WideWords], row: &[Words], weight: u128) {
    let weight: [u64; 2] = bytemuck::cast(weight);
    for (sum, value) in sums.iter_mut().zip(row) {
        *sum = add_wrapping(*sum, multiply_wide(value, &weight));
    }
}

/// Returns the inner product of the common prefix of `left` and `right`, with one reduction.
pub(crate) fn multiply_rows<const COUNT: usize>(left: &[Words], right: &[[u64; COUNT]]) -> Scalar {
    let mut total = [0_u64; 9];
    // One pass for each word of `right` keeps the four 192-bit sums in registers.
    for offset in 0..COUNT {
        let mut columns = [(0_u128, 0_u64); 4];
        for (left, right) in left.iter().zip(right) {
            for ((sum, carry_count), word) in columns.iter_mut().zip(left) {
                let carry;
                (*sum, carry) = sum.overflowing_add(u128::from(*word) * u128::from(right[offset]));
                *carry_count += u64::from(carry);
            }
        }
        for (index, (sum, carry_count)) in columns.into_iter().enumerate() {
            let mut addend = [0; 9];
            addend[offset + index..][..3].copy_from_slice(&[
                sum as u64,
                (sum >> 64) as u64,
                carry_count,
            ]);
            total = add_wrapping(total, addend);
        }
    }
    let [lowest, high @ ..] = total;
    let [a, b, c, d] = to_words(Scalar::from_bytes_mod_order_wide(&bytemuck::cast(high)));
    Scalar::from_bytes_mod_order_wide(&bytemuck::cast([lowest, a, b, c, d, 0, 0, 0]))
}
