//! Samples uniform public polynomials and binomial secrets from keystreams.

use bytemuck::{cast_slice, cast_slice_mut};

use crate::buffer::Buffer;
use crate::keystream::{Keystream, MAX_PART_LENGTH, read_streams};
use crate::prime::Prime;
use crate::simd::{Simd, dispatch};

/// A secret coefficient is the population count of this many bits, minus half of them.
pub(crate) const BINOMIAL_BITS: u32 = 120;

/// With weights whose magnitudes total at most this, the weighted bit counts of two bytes fit one.
const MAX_TOTAL_WEIGHT: u8 = 15;

/// Samples `values` uniformly below 4q, by rejection.
pub(crate) fn sample_residues(mut keystream: Keystream, prime: Prime, values: &mut [u32]) {
    keystream.fill(values);
    dispatch!(|_simd| resample_rejected(&mut keystream, 4 * prime.value, values));
}

/// Samples `length` centered binomial coefficients, a multiple of 256, in constant time.
pub(crate) fn sample_binomial(keystream: Keystream, length: usize) -> Buffer<i8> {
    let (mut samples, mut part) = (Buffer::new(length), Buffer::new(MAX_PART_LENGTH));
    count_weighted_bits(&[&keystream], &[1], length, |start, counts, mean| {
        dispatch!(|simd| {
            write_centered_sums(simd, counts, mean, &mut part);
            for (sample, sum) in samples[start..].iter_mut().zip(part.iter()) {
                *sample = *sum as i8;
            }
        });
    });
    samples
}

/// Returns the sum of each weight times the [`sample_binomial`] of its stream, in constant time. The weights
/// are public, and their magnitudes total at most 15.
pub(crate) fn sum_binomials(streams: &[&Keystream], weights: &[i8], length: usize) -> Buffer<i16> {
    let mut sums = Buffer::new(length);
    count_weighted_bits(streams, weights, length, |start, counts, mean| {
        dispatch!(|simd| write_centered_sums(simd, counts, mean, &mut sums[start..]));
    });
    sums
}

/// Calls `consume` with the start of each part, the weighted bit counts of its bytes, and the mean of a word's sum.
/// A negative weight counts the zero bits, which negates a centered binomial.
fn count_weighted_bits(
    streams: &[&Keystream],
    weights: &[i8],
    length: usize,
    mut consume: impl FnMut(usize, &[u128], i16),
) {
    let total_weight: u8 = weights.iter().map(|weight| weight.unsigned_abs()).sum();
    assert!(
        total_weight <= MAX_TOTAL_WEIGHT,
        "total_weight exceeds MAX_TOTAL_WEIGHT"
    );
    let mean = i16::from(total_weight) * (BINOMIAL_BITS / 2) as i16;
    let mut counts = Buffer::<u128>::new(MAX_PART_LENGTH);
    read_streams(streams, length, |start, index, words| {
        let (counts, weight) = (&mut counts[..words.len()], weights[index]);
        match index {
            0 => dispatch!(|simd| add_bit_counts::<_, true>(simd, words, weight, counts)),
            _ => dispatch!(|simd| add_bit_counts::<_, false>(simd, words, weight, counts)),
        }
        if index + 1 == streams.len() {
            consume(start, counts, mean);
        }
    });
}

#[inline(always)]
fn add_bit_counts<S: Simd, const IS_FIRST: bool>(
    simd: S,
    words: &[u128],
    weight: i8,
    counts: &mut [u128],
) {
    let words = cast_slice::<_, u32>(words).chunks_exact(S::LANES);
    for (counts, words) in cast_slice_mut(counts).chunks_exact_mut(S::LANES).zip(words) {
        let earlier = if IS_FIRST {
            simd.splat(0)
        } else {
            simd.load(counts)
        };
        let addend = simd.count_byte_bits(simd.load(words), weight);
        simd.store(counts, simd.add(earlier, addend));
    }
}

#[inline(always)]
fn write_centered_sums<S: Simd>(simd: S, counts: &[u128], mean: i16, sums: &mut [i16]) {
    for (sums, counts) in (sums.as_chunks_mut().0.iter_mut()).zip(counts.as_chunks().0) {
        let totals = simd.sum_bytes(counts, (1 << BINOMIAL_BITS) - 1);
        *sums = totals.map(|total| total.cast_signed().wrapping_sub(mean));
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Backend;

    fn open_stream(index: usize) -> Keystream {
        Keystream::new("test", &[index as u8], 0)
    }

    #[test]
    fn weighted_sums_match_the_bit_counts_on_every_backend() {
        const LENGTH: usize = 2 * MAX_PART_LENGTH + 256;

        for weights in [
            &[1][..],
            &[1, 2, 3, 4, 5],
            &[-5, -4, -3, -2, -1],
            &[-1, 1, 2],
        ] {
            let mut expected = [0; LENGTH];
            for (index, weight) in weights.iter().enumerate() {
                let mut words = [0_u128; LENGTH];
                open_stream(index).fill(&mut words);
                for (sum, word) in expected.iter_mut().zip(words) {
                    *sum += i16::from(*weight) * ((word << 8).count_ones() as i16 - 60);
                }
            }
            let streams = Vec::from_iter((0..weights.len()).map(open_stream));
            let streams = Vec::from_iter(&streams);
            for backend in Backend::list_supported() {
                let sums = backend.run_scoped(|| sum_binomials(&streams, weights, LENGTH));
                assert_eq!(*sums, expected, "{weights:?} on {}", backend.name());
                if let [1] = weights {
                    let samples = backend.run_scoped(|| sample_binomial(open_stream(0), LENGTH));
                    assert!(samples.iter().map(|sample| i16::from(*sample)).eq(expected));
                }
            }
        }
    }

    #[test]
    fn the_largest_bit_counts_do_not_overflow_on_any_backend() {
        for backend in Backend::list_supported() {
            for (word, sign) in [(u128::MAX, 1), (0, -1)] {
                let (mut counts, mut sums) = ([0; 16], [0; 16]);
                backend.run_scoped(|| {
                    dispatch!(|simd| {
                        for weight in 1..=5 {
                            add_bit_counts::<_, false>(
                                simd,
                                &[word; 16],
                                sign * weight,
                                &mut counts,
                            );
                        }
                        write_centered_sums(simd, &counts, 900, &mut sums);
                    })
                });
                assert_eq!(sums, [900; 16], "{}", backend.name());
            }
        }
    }
}
