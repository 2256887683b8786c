//! The carry code: a negacyclic code modulo 65,537 in the Lee metric.
//!
//! A run's syndrome is `A * x`, with `A[k][i] = 3^(i * (2k + 1))` for `k < T`. It determines any
//! vector of carries whose magnitudes add up to at most `T`, so a slot may be narrower than a sum.
//! The functions of this file run in constant time in their symbols, except where they say so.

mod check_matrix;
mod codewords;
mod combinations;
mod decoder;
#[cfg(test)]
mod tests;

pub(crate) use check_matrix::{
    CHECK_WORD_COUNT, CODEWORD_COUNT, CheckMatrix, CheckWeights, DIGIT_FACTORS,
};
pub(crate) use combinations::Combinations;
pub(crate) use decoder::find_carries;

use once_cell::race::OnceBox;
use subtle::ConstantTimeEq;

use crate::buffer::{Buffer, collect_buffer};
use crate::constant_time::declassify_choice;
use crate::keystream::Keystream;
use crate::ntt::Twiddles;
use crate::prime::Prime;
use crate::simd::dispatch;

pub(crate) const MODULUS: u32 = 65_537;

/// 3 generates the units, so its order is `2 * CODE_LENGTH`.
const CODE_PRIME: Prime = Prime::new(0, MODULUS, 3);

/// The longest run.
const CODE_LENGTH: usize = 32_768;

/// Returns the `syndrome_length` canonical symbols of `A * run`.
pub(crate) fn compute_syndrome<T: Copy + Into<i64>>(
    run: &[T],
    syndrome_length: usize,
) -> Buffer<u32> {
    let mut residues = Buffer::<u32>::new(CODE_LENGTH);
    dispatch!(
        |_simd| for (residue, value) in residues.iter_mut().zip(run) {
            // 2^32 is 1 modulo 65,537, so the sign bit's weight of -2^64 is -1.
            let word = (*value).into().cast_unsigned();
            *residue = reduce_wide(word) + MODULUS - (word >> 63) as u32;
        }
    );
    get_twiddles().transform_forward(&mut residues);
    let residues = &*residues;
    collect_buffer((0..syndrome_length).map(|index| reduce_word(residues[reverse_index(index)])))
}

/// Samples a sequence of uniform symbols in parts. 65,537 divides 2^32 - 1, so only that word is rejected.
pub(crate) struct SymbolStream {
    words: Keystream,
    /// What follows the whole sequence's words.
    replacements: Keystream,
}

impl SymbolStream {
    /// `open_stream` must return the same stream each time.
    pub fn new(open_stream: impl Fn() -> Keystream, symbol_count: usize) -> Self {
        let (words, mut replacements) = (open_stream(), open_stream());
        replacements.skip_bytes(symbol_count * size_of::<u32>());
        Self {
            words,
            replacements,
        }
    }

    /// Writes words whose residues are the next symbols.
    pub fn fill_words(&mut self, words: &mut [u32]) {
        self.words.fill(words);
        replace_rejected(&mut self.replacements, words);
    }
}

/// Samples a whole sequence of uniform `symbols`.
fn sample_symbols(keystream: &mut Keystream, symbols: &mut [u32]) {
    keystream.fill(symbols);
    replace_rejected(keystream, symbols);
    dispatch!(|_simd| for word in symbols.iter_mut() {
        *word = reduce_word(*word);
    });
}

fn replace_rejected(keystream: &mut Keystream, words: &mut [u32]) {
    let largest_word = dispatch!(|_simd| words.iter().fold(0, |largest, word| largest.max(*word)));
    if declassify_choice(largest_word.ct_eq(&u32::MAX)) {
        for word in words {
            while *word == u32::MAX {
                keystream.fill(std::slice::from_mut(word));
            }
        }
    }
}

/// Adds `addends`, which need not be canonical, to the canonical `sums`, modulo 65,537.
pub(crate) fn add_symbols(sums: &mut [u32], addends: &[u32]) {
    dispatch!(|_simd| for (sum, addend) in sums.iter_mut().zip(addends) {
        *sum = reduce_word(*sum + (addend & 0xffff) + MODULUS - (addend >> 16));
    });
}

/// The size of [`encode_symbols`] of `symbol_count` symbols.
pub(crate) const fn compute_encoded_size(symbol_count: usize) -> usize {
    2 * symbol_count + symbol_count.div_ceil(8)
}

/// Writes the low 16 bits of each symbol, and then the 17th bit of each.
pub(crate) fn encode_symbols(symbols: &[u32], bytes: &mut [u8]) {
    let (low_parts, high_bits) = bytes.split_at_mut(2 * symbols.len());
    for (part, symbol) in low_parts.as_chunks_mut().0.iter_mut().zip(symbols) {
        *part = (*symbol as u16).to_le_bytes();
    }
    for (byte, symbols) in high_bits.iter_mut().zip(symbols.chunks(8)) {
        *byte = (symbols.iter().rev()).fold(0, |bits, symbol| bits << 1 | (symbol >> 16) as u8);
    }
}

/// The inverse of [`encode_symbols`], for public symbols. Returns whether `bytes` are canonical.
#[must_use]
pub(crate) fn decode_symbols(bytes: &[u8], symbols: &mut [u32]) -> bool {
    let (low_parts, high_bits) = bytes.split_at(2 * symbols.len());
    for (symbol, part) in symbols.iter_mut().zip(low_parts.as_chunks().0) {
        *symbol = u16::from_le_bytes(*part).into();
    }
    for (byte_index, byte) in high_bits.iter().enumerate().filter(|(_, byte)| **byte != 0) {
        for bit_index in (0..8).filter(|index| byte >> index & 1 == 1) {
            match symbols.get_mut(8 * byte_index + bit_index) {
                Some(symbol @ 0) => *symbol = MODULUS - 1,
                _ => return false,
            }
        }
    }
    true
}

/// Returns the inner product of the common prefix of `left` and `right`.
fn multiply_symbol_rows(left: &[u32], right: &[u32]) -> u32 {
    reduce_wide(dispatch!(|_simd| {
        let mut sum = 0;
        for (left, right) in left.iter().zip(right) {
            sum += u64::from(*left) * u64::from(*right);
        }
        sum
    }))
}

/// 2^16 is -1 modulo 65,537.
#[inline(always)]
pub(crate) fn reduce_word(word: u32) -> u32 {
    let difference = (word & 0xffff).wrapping_sub(word >> 16);
    difference.wrapping_add(MODULUS & (difference.cast_signed() >> 31).cast_unsigned())
}

#[inline(always)]
pub(crate) fn reduce_wide(word: u64) -> u32 {
    reduce_word(reduce_word(word as u32) + reduce_word((word >> 32) as u32))
}

fn get_twiddles() -> &'static Twiddles {
    static TWIDDLES: OnceBox<Twiddles> = OnceBox::new();
    TWIDDLES.get_or_init(|| Box::new(Twiddles::compute(CODE_PRIME, CODE_LENGTH)))
}

/// Returns the index in a transform of the value at `3^(2 * index + 1)`.
fn reverse_index(index: usize) -> usize {
    index.reverse_bits() >> (usize::BITS - CODE_LENGTH.ilog2())
}
