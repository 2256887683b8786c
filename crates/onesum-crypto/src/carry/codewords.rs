//! Multiplies a public row of symbols by `A`, with a fast Fourier transform modulo 65,537.
//!
//! The values are integers in single precision, below 2^19 in magnitude. A fused multiply-add
//! recovers each residue exactly, so a butterfly takes six operations and no sum needs a reduction.

use once_cell::race::OnceBox;

use super::{CODE_LENGTH, CODE_PRIME, MODULUS};
use crate::buffer::Buffer;
use crate::simd::Simd;

/// The columns that one operation covers.
pub(super) const BLOCK_LENGTH: usize = 16;

pub(super) type Block = [f32; BLOCK_LENGTH];

/// The shortest transforms, which are evaluated directly.
const MIN_SPAN: usize = 32;

/// Adding this rounds a value below 2^22 to an integer, which is then in the low bits.
pub(super) const ROUNDING_BIAS: f32 = 1.5 * (1 << 23) as f32;

/// Returns `left * right + addend`. The portable form rounds twice, and is as exact for integers.
#[inline(always)]
pub(super) fn multiply_add<S: Simd>(left: f32, right: f32, addend: f32) -> f32 {
    match S::HAS_FMA {
        true => left.mul_add(right, addend),
        false => (f64::from(left) * f64::from(right) + f64::from(addend)) as f32,
    }
}

/// Writes integers that are congruent to the first columns of `symbols^T * A`, and below 2^16 in
/// magnitude. `codeword` has room for [`CODE_LENGTH`] columns.
///
/// Column `i` is `3^i` times the value at `9^i` of the polynomial of `symbols`. Its degree is low,
/// so the first layers of a decimation in time would only copy its coefficients.
#[inline(always)]
pub(super) fn write_codeword<S: Simd>(
    _simd: S,
    symbols: &[u32],
    column_count: usize,
    codeword: &mut [Block],
) {
    let (twiddles, block_count) = (get_twiddles(), column_count / BLOCK_LENGTH);
    let mut span = MIN_SPAN;
    while 4 * span * symbols.len() <= CODE_LENGTH {
        span *= 4;
    }
    let (span_count, mut length) = (CODE_LENGTH / span, span / BLOCK_LENGTH);
    for (index, blocks) in codeword.chunks_exact_mut(length).enumerate() {
        let start = index.reverse_bits() >> (usize::BITS - span_count.ilog2());
        let term_count = symbols.len().saturating_sub(start).div_ceil(span_count);
        let get_term = |index: usize| {
            symbols
                .get(start + index * span_count)
                .map_or(0.0, |symbol| *symbol as i32 as f32)
        };
        for (block, points) in blocks.iter_mut().zip(twiddles).take(block_count) {
            *block = [get_term(term_count.saturating_sub(1)); BLOCK_LENGTH];
            // Only the shortest span has several terms.
            for index in (0..term_count.saturating_sub(1)).rev() {
                let product = multiply_blocks::<S>(*block, *points);
                [*block, _] = combine_blocks(product, [get_term(index); BLOCK_LENGTH]);
            }
        }
    }
    while length < codeword.len() {
        let inner = &twiddles[length..][..length];
        let (even, odd) = twiddles[2 * length..][..2 * length].split_at(length);
        for group in codeword.chunks_exact_mut(4 * length) {
            let (first, rest) = group.split_at_mut(length);
            let (second, rest) = rest.split_at_mut(length);
            let (third, fourth) = rest.split_at_mut(length);
            // A later column of a group affects only later columns of the codeword.
            for index in 0..length.min(block_count) {
                let [a, b] = combine_blocks(
                    first[index],
                    multiply_blocks::<S>(second[index], inner[index]),
                );
                let [c, d] = combine_blocks(
                    third[index],
                    multiply_blocks::<S>(fourth[index], inner[index]),
                );
                [first[index], third[index]] =
                    combine_blocks(a, multiply_blocks::<S>(c, even[index]));
                [second[index], fourth[index]] =
                    combine_blocks(b, multiply_blocks::<S>(d, odd[index]));
            }
        }
        length *= 4;
    }
    let columns = codeword[..block_count].as_flattened_mut();
    for (value, power) in columns.iter_mut().zip(twiddles[length..].as_flattened()) {
        *value = multiply_symbols::<S>(*value, *power);
    }
}

/// Returns a residue of `value * twiddle`, below `2^15 + 2^12` in magnitude. `twiddle` is centered.
#[inline(always)]
fn multiply_symbols<S: Simd>(value: f32, twiddle: f32) -> f32 {
    const RADIX: f32 = (MODULUS - 1) as f32;
    const BIAS: f32 = RADIX * ROUNDING_BIAS;

    // It is `RADIX` times the quotient, and is exact.
    let multiple = multiply_add::<S>(value, twiddle * (RADIX / MODULUS as f32), BIAS) - BIAS;
    multiply_add::<S>(
        multiple,
        -1.0 / RADIX,
        multiply_add::<S>(value, twiddle, -multiple),
    )
}

#[inline(always)]
fn multiply_blocks<S: Simd>(mut values: Block, twiddles: Block) -> Block {
    for (value, twiddle) in values.iter_mut().zip(twiddles) {
        *value = multiply_symbols::<S>(*value, twiddle);
    }
    values
}

/// Returns the sums and the differences.
#[inline(always)]
fn combine_blocks(mut left: Block, mut right: Block) -> [Block; 2] {
    for (left, right) in left.iter_mut().zip(&mut right) {
        (*left, *right) = (*left + *right, *left - *right);
    }
    [left, right]
}

/// For each power of two `h` from [`MIN_SPAN`] to [`CODE_LENGTH`], entry `h + j` is the power `j` of the
/// root of order `2h`. The first entries are the powers of the root of order `MIN_SPAN`.
fn get_twiddles() -> &'static [Block] {
    static TWIDDLES: OnceBox<Buffer<f32>> = OnceBox::new();
    bytemuck::cast_slice(TWIDDLES.get_or_init(|| {
        let mut twiddles = Buffer::new(2 * CODE_LENGTH);
        let mut power = 1;
        for twiddle in &mut twiddles[CODE_LENGTH..] {
            *twiddle = power as f32
                - if power > MODULUS / 2 {
                    MODULUS as f32
                } else {
                    0.0
                };
            power = power * CODE_PRIME.root % MODULUS;
        }
        for index in (MIN_SPAN / 2..CODE_LENGTH).rev() {
            twiddles[index] = twiddles[2 * index];
        }
        for index in 0..MIN_SPAN / 2 {
            let power = twiddles[MIN_SPAN / 2 + index];
            (twiddles[index], twiddles[MIN_SPAN / 2 + index]) = (power, -power);
        }
        Box::new(twiddles)
    }))
}
