//! The matrices that tie a masked syndrome to the committed run.
//!
//! `Gamma` has random symbols, and `C` holds the balanced base-41 digits of `Gamma * A`. So the
//! check words `C * x` are small enough for the proof, and recombine to `Gamma * A * x`.

use super::{CODE_LENGTH, MODULUS, combine_words, get_twiddles, reverse_index, sample_symbols};
use crate::buffer::Buffer;
use crate::keystream::Keystream;
use crate::simd::dispatch;
use crate::tile::TILE_LENGTH;

/// The rows of `Gamma`. A wrong syndrome passes all of them with probability below 2^-128.
pub(crate) const CODEWORD_COUNT: usize = 8;

const DIGIT_COUNT: usize = 3;
const DIGIT_BASE: u32 = 41;

/// The factors that recombine the check words of one codeword.
pub(crate) const DIGIT_FACTORS: [u32; DIGIT_COUNT] = [1, DIGIT_BASE, DIGIT_BASE * DIGIT_BASE];

/// The rows of `C`.
pub(crate) const CHECK_WORD_COUNT: usize = CODEWORD_COUNT * DIGIT_COUNT;

type CheckWords = [i64; CHECK_WORD_COUNT];

/// `Gamma`.
pub(crate) struct Combinations([Vec<u32>; CODEWORD_COUNT]);

impl Combinations {
    /// `keystream` must depend on the masked syndromes and on the digests of the seeds.
    pub fn sample(mut keystream: Keystream, syndrome_length: usize) -> Self {
        Self(std::array::from_fn(|_| {
            let mut symbols = vec![0; syndrome_length];
            sample_symbols(&mut keystream, &mut symbols);
            symbols
        }))
    }

    /// Returns `Gamma * symbols`, in constant time. The symbols need not be canonical.
    pub fn combine_symbols(&self, symbols: &[u32]) -> [u32; CODEWORD_COUNT] {
        // Four rows' sums fit the registers of AVX2.
        let halves = [0, 1].map(|index| {
            let rows = &self.0.as_chunks::<{ CODEWORD_COUNT / 2 }>().0[index];
            dispatch!(|simd| combine_words(simd, rows, symbols))
        });
        bytemuck::cast(halves)
    }
}

/// `C`, by stripe and then by row.
pub(crate) struct CheckMatrix(Vec<[[i8; TILE_LENGTH]; CHECK_WORD_COUNT]>);

impl CheckMatrix {
    pub fn new(combinations: &Combinations, stripe_count: usize) -> Self {
        let mut stripes = vec![[[0; TILE_LENGTH]; CHECK_WORD_COUNT]; stripe_count];
        let mut buffer = Buffer::<u32>::new(CODE_LENGTH);
        let codeword = &mut *buffer;
        for (codeword_index, combination) in combinations.0.iter().enumerate() {
            codeword.fill(0);
            // The inverse transform of reversed evaluations is the transpose of the forward one.
            for (index, symbol) in combination.iter().enumerate() {
                codeword[CODE_LENGTH - 1 - reverse_index(index)] = *symbol;
            }
            get_twiddles().transform_inverse(codeword);
            dispatch!(|_simd| for (stripe, symbols) in
                stripes.iter_mut().zip(codeword.as_chunks().0)
            {
                split_digits(symbols, &mut stripe.as_chunks_mut().0[codeword_index]);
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

    /// Adds one stripe of `weights^T * C` to `sums`. The weights are below 2^30.
    #[inline(always)]
    pub fn add_column_weights(
        &self,
        stripe_index: usize,
        weights: &[u32; CHECK_WORD_COUNT],
        sums: &mut [i64; TILE_LENGTH],
    ) {
        // Two limbs of 15 bits keep the sums within 32-bit lanes.
        let (mut low_sums, mut high_sums) = ([0; TILE_LENGTH], [0; TILE_LENGTH]);
        for (digits, weight) in self.0[stripe_index].iter().zip(weights) {
            let (low, high) = (
                i32::from(*weight as i16 & i16::MAX),
                i32::from((weight >> 15) as i16),
            );
            for index in 0..TILE_LENGTH {
                low_sums[index] += i32::from(digits[index]) * low;
                high_sums[index] += i32::from(digits[index]) * high;
            }
        }
        for index in 0..TILE_LENGTH {
            sums[index] += i64::from(low_sums[index]) + (i64::from(high_sums[index]) << 15);
        }
    }
}

#[inline(always)]
pub(super) fn split_digits(
    symbols: &[u32; TILE_LENGTH],
    rows: &mut [[i8; TILE_LENGTH]; DIGIT_COUNT],
) {
    let center_digit = |digit: u32| digit as i8 - (DIGIT_BASE / 2) as i8;
    // It can exceed the quotient by 1 for a dividend above 2^15. A test checks every symbol.
    let divide_by_base = |value: u32| (value * 51_151) >> 21;
    for (index, symbol) in symbols.iter().enumerate() {
        let biased =
            symbol + DIGIT_BASE.pow(3) / 2 - if *symbol > MODULUS / 2 { MODULUS } else { 0 };
        let middle = divide_by_base(biased);
        let middle = middle - u32::from(middle * DIGIT_BASE > biased);
        let high = divide_by_base(middle);
        rows[0][index] = center_digit(biased - DIGIT_BASE * middle);
        rows[1][index] = center_digit(middle - DIGIT_BASE * high);
        rows[2][index] = center_digit(high);
    }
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
