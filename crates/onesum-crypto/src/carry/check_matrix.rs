//! The matrices that tie a masked syndrome to the committed run.
//!
//! `Gamma` has random symbols, and `C` holds the balanced base-41 digits of `Gamma * A`. So the
//! check words `C * x` are small enough for the proof, and recombine to `Gamma * A * x`.

use super::codewords::{BLOCK_LENGTH, Block, ROUNDING_BIAS, multiply_add, write_codeword};
use super::{CODE_LENGTH, Combinations, MODULUS};
use crate::buffer::Buffer;
use crate::column_weights::{ColumnWeights, LIMB_BITS};
use crate::link::GAMMA_COUNT;
use crate::simd::{Simd, dispatch};
use crate::tile::{TILE_LENGTH, Tile};

/// The rows of `Gamma`. A wrong syndrome passes all of them with probability below 2^-128.
pub(crate) const CODEWORD_COUNT: usize = 8;

const DIGIT_COUNT: usize = 3;
const DIGIT_BASE: u32 = 41;

/// The factors that recombine the check words of one codeword.
pub(crate) const DIGIT_FACTORS: [u32; DIGIT_COUNT] = [1, DIGIT_BASE, DIGIT_BASE * DIGIT_BASE];

/// The rows of `C`.
pub(crate) const CHECK_WORD_COUNT: usize = CODEWORD_COUNT * DIGIT_COUNT;

type CheckWords = [i64; CHECK_WORD_COUNT];

/// `C`, by stripe and then by row.
pub(crate) struct CheckMatrix(Vec<[[i8; TILE_LENGTH]; CHECK_WORD_COUNT]>);

impl CheckMatrix {
    pub fn new(combinations: &Combinations, stripe_count: usize) -> Self {
        let mut stripes = vec![[[0; TILE_LENGTH]; CHECK_WORD_COUNT]; stripe_count];
        let mut buffer = Buffer::<Block>::new(CODE_LENGTH / BLOCK_LENGTH);
        let codeword = &mut *buffer;
        for (codeword_index, combination) in combinations.rows.iter().enumerate() {
            dispatch!(|simd| {
                write_codeword(simd, combination, stripe_count * TILE_LENGTH, codeword);
                for (stripe, symbols) in stripes
                    .iter_mut()
                    .zip(codeword.as_flattened().as_chunks().0)
                {
                    split_digits(simd, symbols, &mut stripe.as_chunks_mut().0[codeword_index]);
                }
            });
        }
        Self(stripes)
    }

    /// Returns `C * run`, in constant time.
    pub fn project_run(&self, run: &[i32]) -> CheckWords {
        let mut words = [0; CHECK_WORD_COUNT];
        for (stripe, values) in self.0.iter().zip(run.chunks(TILE_LENGTH)) {
            let mut padded = [0; TILE_LENGTH];
            padded[..values.len()].copy_from_slice(values);
            dispatch!(|_simd| project_stripe(stripe, &padded, &mut words));
        }
        words
    }

    /// Adds one stripe of each `delta_i^T * C` to `columns`. A limb grows by less than `24 * 20 * 2^15`.
    #[inline(always)]
    pub fn add_column_weights<S: Simd>(
        &self,
        simd: S,
        stripe_index: usize,
        weights: &CheckWeights,
        columns: &mut ColumnWeights,
    ) {
        let limbs: &mut [Tile; 2 * GAMMA_COUNT] = bytemuck::cast_mut(columns);
        for start in (0..TILE_LENGTH).step_by(S::LANES) {
            let mut sums = [simd.splat(0); 2 * GAMMA_COUNT];
            for (sum, limbs) in sums.iter_mut().zip(&*limbs) {
                *sum = simd.load(&limbs[start..]);
            }
            for ([low, high], weights) in self.0[stripe_index].as_chunks().0.iter().zip(&weights.0)
            {
                let digits = simd.load_byte_pairs(&low[start..], &high[start..]);
                for (sum, weight) in sums.iter_mut().zip(weights) {
                    *sum = simd.add(*sum, simd.multiply_halves(digits, simd.splat(*weight)));
                }
            }
            for (sum, limbs) in sums.into_iter().zip(&mut *limbs) {
                simd.store(&mut limbs[start..], sum);
            }
        }
    }
}

/// The limbs of the `delta_i`: for each pair of rows of `C`, then by `i` and limb, one row in each half.
pub(crate) struct CheckWeights([[u32; 2 * GAMMA_COUNT]; CHECK_WORD_COUNT / 2]);

impl CheckWeights {
    /// The weights are below 2^30.
    pub fn new(deltas: &[[u32; CHECK_WORD_COUNT]; GAMMA_COUNT]) -> Self {
        let get_limb = |row_index: usize, index: usize| {
            (deltas[index / 2][row_index] >> (index as u32 % 2 * LIMB_BITS)) % (1 << LIMB_BITS)
        };
        Self(std::array::from_fn(|pair_index| {
            std::array::from_fn(|index| {
                get_limb(2 * pair_index, index) | get_limb(2 * pair_index + 1, index) << 16
            })
        }))
    }
}

/// Writes the digits of the centered residue of each of `symbols`, which are below 2^16 in magnitude.
/// Each divisor is odd, so no quotient is near a tie.
#[inline(always)]
pub(super) fn split_digits<S: Simd>(
    _simd: S,
    symbols: &[f32; TILE_LENGTH],
    rows: &mut [[i8; TILE_LENGTH]; DIGIT_COUNT],
) {
    for (index, symbol) in symbols.iter().enumerate() {
        let (_, centered) = divide_rounded::<S>(*symbol, MODULUS);
        let (high, rest) = divide_rounded::<S>(centered, DIGIT_FACTORS[2]);
        let (middle, low) = divide_rounded::<S>(rest, DIGIT_BASE);
        rows[0][index] = (low + ROUNDING_BIAS).to_bits() as i8;
        rows[1][index] = middle;
        rows[2][index] = high;
    }
}

/// Returns the nearest quotient and its remainder.
#[inline(always)]
fn divide_rounded<S: Simd>(dividend: f32, divisor: u32) -> (i8, f32) {
    let biased = multiply_add::<S>(dividend, 1.0 / divisor as f32, ROUNDING_BIAS);
    let remainder = multiply_add::<S>(biased - ROUNDING_BIAS, -(divisor as f32), dividend);
    (biased.to_bits() as i8, remainder)
}

/// Splits each value into `2^16 * high + low + 2^15`, so that the products have 16-bit operands.
#[inline(always)]
fn project_stripe(
    stripe: &[[i8; TILE_LENGTH]; CHECK_WORD_COUNT],
    values: &[i32; TILE_LENGTH],
    words: &mut CheckWords,
) {
    let (mut lows, mut highs) = ([0_i16; TILE_LENGTH], [0_i16; TILE_LENGTH]);
    for (index, value) in values.iter().enumerate() {
        (lows[index], highs[index]) = (*value as i16 ^ i16::MIN, (value >> 16) as i16);
    }
    for (word, digits) in words.iter_mut().zip(stripe) {
        let (mut low_sum, mut high_sum, mut digit_sum) = (0, 0, 0_i16);
        for index in 0..TILE_LENGTH {
            low_sum += i32::from(digits[index]) * i32::from(lows[index]);
            high_sum += i32::from(digits[index]) * i32::from(highs[index]);
            digit_sum += i16::from(digits[index]);
        }
        *word += i64::from(low_sum) + (i64::from(high_sum) << 16) + (i64::from(digit_sum) << 15);
    }
}
