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
        /// The products in a lane's sum stay below `2^11 * 20 * 2^15 < 2^31`.
        const STRIPES_PER_SUM: usize = 8;

        let mut words = [0; CHECK_WORD_COUNT];
        for (stripes, values) in self
            .0
            .chunks(STRIPES_PER_SUM)
            .zip(run.chunks(STRIPES_PER_SUM * TILE_LENGTH))
        {
            dispatch!(|simd| project_stripes(simd, stripes, values, &mut words));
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

/// Adds the product of `stripes` and `values` to `words`. It splits each value into `2^16 * high + low
/// + 2^15`, so that the products have 16-bit operands.
#[inline(always)]
fn project_stripes<S: Simd>(
    simd: S,
    stripes: &[[[i8; TILE_LENGTH]; CHECK_WORD_COUNT]],
    values: &[i32],
    words: &mut CheckWords,
) {
    const HALF_LENGTH: usize = TILE_LENGTH / 2;

    let mut sums = [[simd.splat(0); 3]; CHECK_WORD_COUNT];
    for (stripe, values) in stripes.iter().zip(values.chunks(TILE_LENGTH)) {
        let mut padded = [0_u32; TILE_LENGTH];
        padded[..values.len()].copy_from_slice(bytemuck::cast_slice(values));
        // A lane pairs a column of the stripe's first half with one of its second.
        let (mut lows, mut highs) = ([0; HALF_LENGTH], [0; HALF_LENGTH]);
        for index in 0..HALF_LENGTH {
            let (first, second) = (padded[index], padded[HALF_LENGTH + index]);
            lows[index] = (first & 0xffff | second << 16) ^ 0x8000_8000;
            highs[index] = first >> 16 | second & 0xffff_0000;
        }
        for (sums, digits) in sums.iter_mut().zip(stripe) {
            for start in (0..HALF_LENGTH).step_by(S::LANES) {
                let pairs = simd.load_byte_pairs(&digits[start..], &digits[HALF_LENGTH + start..]);
                let factors = [
                    simd.load(&lows[start..]),
                    simd.load(&highs[start..]),
                    simd.splat(0x1_0001),
                ];
                for (sum, factor) in sums.iter_mut().zip(factors) {
                    *sum = simd.add(*sum, simd.multiply_halves(pairs, factor));
                }
            }
        }
    }
    for (word, sums) in words.iter_mut().zip(&sums) {
        for (lanes, shift) in bytemuck::cast_slice::<_, i32>(sums)
            .chunks(S::LANES)
            .zip([0, 16, 15])
        {
            *word += lanes.iter().copied().map(i64::from).sum::<i64>() << shift;
        }
    }
}
