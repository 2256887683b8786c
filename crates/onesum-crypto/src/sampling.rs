//! Samples uniform public polynomials and binomial secrets from keystreams.

use crate::buffer::Buffer;
use crate::keystream::Keystream;
use crate::prime::Prime;
use crate::simd::{Simd, dispatch};
use crate::tile::TILE_LENGTH;

/// A secret coefficient is the population count of this many bits, minus half of them.
pub(crate) const BINOMIAL_BITS: u32 = 120;

/// Samples `values` uniformly below 4q, by rejection.
pub(crate) fn sample_residues(mut keystream: Keystream, prime: Prime, values: &mut [u32]) {
    keystream.fill(values);
    dispatch!(|_simd| resample_rejected(&mut keystream, 4 * prime.value, values));
}

/// Samples `length` centered binomial coefficients, a multiple of [`TILE_LENGTH`], in constant time.
pub(crate) fn sample_binomial(mut keystream: Keystream, length: usize) -> Buffer<i8> {
    let mut samples = Buffer::new(length);
    let mut words = Buffer::<u128>::new(length.min(4 * TILE_LENGTH));
    for samples in samples.chunks_mut(words.len()) {
        keystream.fill(&mut words);
        dispatch!(|simd| count_centered_bits(simd, &words, samples));
    }
    samples
}

#[inline(always)]
fn count_centered_bits<S: Simd>(simd: S, words: &[u128], samples: &mut [i8]) {
    for (samples, words) in (samples.as_chunks_mut().0.iter_mut()).zip(words.as_chunks().0) {
        let counts = simd.count_bits(words, (1 << BINOMIAL_BITS) - 1);
        *samples = counts.map(|count| count.wrapping_sub(BINOMIAL_BITS as u8 / 2).cast_signed());
    }
}

/// Under 1.3% of the values are rejected, so one vector comparison clears most chunks.
#[inline(always)]
fn resample_rejected(keystream: &mut Keystream, bound: u32, values: &mut [u32]) {
    for chunk in values.as_chunks_mut::<16>().0 {
        if chunk
            .iter()
            .fold(false, |is_rejected, value| is_rejected | (*value >= bound))
        {
            for value in chunk {
                while *value >= bound {
                    keystream.fill(std::slice::from_mut(value));
                }
            }
        }
    }
}
