//! Branch-free vector arithmetic modulo the group order, on four 64-bit words.

use curve25519_dalek::Scalar;

use crate::buffer::{Buffer, collect_buffer};
use crate::keystream::Keystream;
use crate::simd::dispatch;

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

/// 2^256, 2^512 and 2^768, modulo the group order.
const RADIX_POWERS: [Words; 3] = [
    [
        0xd6ec_3174_8d98_951d,
        0xc6ef_5bf4_737d_cf70,
        0xffff_ffff_ffff_fffe,
        0x0fff_ffff_ffff_ffff,
    ],
    [
        0xa406_11e3_449c_0f01,
        0xd00e_1ba7_6885_9347,
        0xceec_73d2_17f5_be65,
        0x0399_411b_7c30_9a3d,
    ],
    [
        0x2a9e_4968_7b83_a2db,
        0x2783_24e6_aef7_f3ec,
        0x8065_dc6c_04ec_5b65,
        0x0e53_0b77_3599_cec7,
    ],
];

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

#[inline(always)]
pub(crate) fn convert_integer(value: i128) -> Words {
    subtract_words(
        widen_weight(value.cast_unsigned() ^ 1 << 127),
        widen_weight(1 << 127),
    )
}

#[inline(always)]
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
    dispatch!(|_simd| for (sum, value) in sums.iter_mut().zip(row) {
        *sum = add_words(*sum, reduce_montgomery(multiply_wide(value, &factor)));
    });
}

/// An unreduced sum of products, which must stay below `2^256 * ORDER`.
pub(crate) type WideWords = [u64; 8];

#[inline(always)]
pub(crate) fn multiply_wide<const COUNT: usize>(left: &Words, right: &[u64; COUNT]) -> WideWords {
    let mut product = [0; 8];
    for (offset, right) in right.iter().enumerate() {
        add_word_product(&mut product[offset..], left, *right);
    }
    product
}

/// Adds `left * right` to the first four of `sums`, and overwrites the fifth. Separate chains for the
/// low and the high halves keep each carry in the processor's flag.
#[inline(always)]
pub(super) fn add_word_product(sums: &mut [u64], left: &Words, right: u64) {
    let (products, mut carry) = (left.map(|word| word.carrying_mul(right, 0)), false);
    for (sum, (low, _)) in sums.iter_mut().zip(products) {
        (*sum, carry) = sum.carrying_add(low, carry);
    }
    sums[4] = std::mem::take(&mut carry).into();
    for (sum, (_, high)) in sums[1..].iter_mut().zip(products) {
        (*sum, carry) = sum.carrying_add(high, carry);
    }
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
    reduce_montgomery(multiply_wide(&to_words(factor), &RADIX_POWERS[1]))
}

/// Returns each of `sums` modulo the group order.
pub(crate) fn reduce_sums(sums: &[WideWords]) -> Row {
    let factor = RADIX_POWERS[1];
    let reduce_sum =
        |sum: &WideWords| reduce_montgomery(multiply_wide(&reduce_montgomery(*sum), &factor));
    collect_buffer(sums.iter().map(reduce_sum))
}

/// Adds `weight * row` to `sums`.
pub(crate) fn add_scaled_row(sums: &mut [WideWords], row: &[Words], weight: u128) {
    let weight: [u64; 2] = bytemuck::cast(weight);
    dispatch!(|_simd| for (sum, value) in sums.iter_mut().zip(row) {
        *sum = add_wrapping(*sum, multiply_wide(value, &weight));
    });
}

/// Returns the inner product of the common prefix of `left` and `right`, with one reduction.
pub(crate) fn multiply_rows<const COUNT: usize>(left: &[Words], right: &[[u64; COUNT]]) -> Scalar {
    let mut total = [0_u64; 9];
    // A pass has two 192-bit sums, because more do not stay in the registers of x86-64.
    for (offset, start) in (0..2 * COUNT).map(|pass_index| (pass_index / 2, pass_index % 2 * 2)) {
        let columns = dispatch!(|_simd| sum_columns(left, right, start, offset));
        for (index, (sum, carry_count)) in (start..).zip(columns) {
            let mut addend = [0; 9];
            addend[offset + index..][..3].copy_from_slice(&[
                sum as u64,
                (sum >> 64) as u64,
                carry_count,
            ]);
            total = add_wrapping(total, addend);
        }
    }
    // `RADIX_POWERS[1]` is below a quarter of the order, so the sum of two products can be reduced.
    let [a, b, c, d, e, f, g, h, highest] = total;
    let high = add_wrapping(
        multiply_wide(&[e, f, g, h], &RADIX_POWERS[1]),
        multiply_wide(&RADIX_POWERS[2], &[highest]),
    );
    let low = multiply_wide(&[a, b, c, d], &RADIX_POWERS[0]);
    to_scalar(add_words(reduce_montgomery(low), reduce_montgomery(high)))
}

/// Returns the inner product of word `offset` of `right` with each of two words of `left` from
/// `start`, and its carries.
#[inline(always)]
fn sum_columns<const COUNT: usize>(
    left: &[Words],
    right: &[[u64; COUNT]],
    start: usize,
    offset: usize,
) -> [(u128, u64); 2] {
    let mut columns = [(0_u128, 0_u64); 2];
    for (left, right) in left.iter().zip(right) {
        for ((sum, carry_count), word) in columns.iter_mut().zip(&left[start..start + 2]) {
            let carry;
            (*sum, carry) = sum.overflowing_add(u128::from(*word) * u128::from(right[offset]));
            *carry_count += u64::from(carry);
        }
    }
    columns
}

/// Returns the product of each of `weights` with each of `row`, in that order.
pub(crate) fn multiply_outer(weights: &[u128], row: &[Scalar]) -> Vec<Words> {
    let factors = Vec::from_iter(row.iter().copied().map(to_montgomery));
    let mut products = Vec::with_capacity(weights.len() * row.len());
    for weight in weights {
        let weight: [u64; 2] = bytemuck::cast(*weight);
        products.extend(
            factors
                .iter()
                .map(|factor| reduce_montgomery(multiply_wide(factor, &weight))),
        );
    }
    products
}
