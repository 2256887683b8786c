//! A public linear combination of secret tiles of 32-bit words, modulo one prime, in constant time.
//!
//! Each factor is taken between `-q / 2` and `q / 2`. Terms share a 64-bit sum, and so one reduction,
//! while the magnitudes of their factors add up to under 2^32. That is at least 7 terms, and 16 on average.

use crate::modular::Modulus;
use crate::prime::Prime;
use crate::simd::{Simd, prefetch_line};
use crate::tile::{TILE_LENGTH, Tile};

/// Vectors that share each load of a factor.
const BATCH_LENGTH: usize = 4;

/// The words of a cache line.
const LINE_LENGTH: usize = 16;

/// `(constant + sum(terms[i] * factors[i])) / 2^32`.
pub(crate) struct LinearCombination(Vec<TermGroup>);

/// Terms whose products fit one 64-bit sum.
struct TermGroup {
    /// The index of each term and the magnitude of its factor: for the negative factors, and for the others.
    terms_by_sign: [Vec<(usize, u32)>; 2],
    /// The sum starts at `offset * 2^32 - 1 - subtrahend`, which exceeds the negative products.
    offset: u32,
    /// Below q.
    subtrahend: u32,
}

impl LinearCombination {
    /// `constant` and `factors` are below q.
    pub fn new(prime: Prime, mut constant: u32, factors: &[u32]) -> Self {
        let (mut groups, mut factors) = (Vec::new(), factors.iter().enumerate().peekable());
        while factors.peek().is_some() {
            let (mut terms_by_sign, mut magnitudes) = (<[Vec<_>; 2]>::default(), [1, 0]);
            while let Some(&(index, &factor)) = factors.peek() {
                let magnitude = factor.min(prime.value - factor);
                if magnitude > u32::MAX - magnitudes[0] - magnitudes[1] {
                    break;
                }
                let sign_index = usize::from(magnitude == factor);
                terms_by_sign[sign_index].push((index, magnitude));
                magnitudes[sign_index] += magnitude;
                factors.next();
            }
            let (offset, constant) = (magnitudes[0], std::mem::take(&mut constant));
            groups.push(TermGroup {
                terms_by_sign,
                offset,
                subtrahend: prime.reduce((i128::from(offset) << 32) - 1 - i128::from(constant)),
            });
        }
        Self(groups)
    }

    /// Adds the combination of `terms` to the canonical `sums`. It requests as many tiles after `terms`.
    #[inline(always)]
    pub fn add_to_tile<S: Simd>(&self, modulus: Modulus<S>, terms: &[Tile], sums: &mut Tile) {
        for group in &self.0 {
            for start in (0..TILE_LENGTH).step_by(BATCH_LENGTH * S::LANES) {
                group.add_to_columns(modulus, terms, start, sums);
            }
        }
    }
}

impl TermGroup {
    /// Takes the [`BATCH_LENGTH`] vectors from `start`.
    #[inline(always)]
    fn add_to_columns<S: Simd>(
        &self,
        modulus: Modulus<S>,
        terms: &[Tile],
        start: usize,
        sums: &mut Tile,
    ) {
        let (simd, [negative, positive]) = (modulus.simd, &self.terms_by_sign);
        let subtrahend = simd.splat(self.subtrahend);
        let initial = simd.multiply_add_wide([simd.splat(0); 2], subtrahend, simd.splat(1));
        let mut batch = [initial; BATCH_LENGTH];
        add_products(simd, terms, negative, start, &mut batch);
        // The complement of a 64-bit sum is its negation minus 1.
        for vector in batch.as_flattened_mut() {
            *vector = simd.subtract(simd.splat(u32::MAX), *vector);
        }
        add_products(simd, terms, positive, start, &mut batch);
        let sums = sums[start..][..BATCH_LENGTH * S::LANES].chunks_exact_mut(S::LANES);
        for (wide, sums) in batch.iter().zip(sums) {
            let [low, high] = simd.split_wide(*wide);
            let high = simd.add(high, simd.splat(self.offset));
            // It takes two steps to get below 2q, because 2^32 is a little above 4q.
            let high = modulus.reduce_partially(modulus.reduce_partially(high));
            let addend = modulus.divide_by_radix(low, simd.add(high, modulus.q));
            let sum = simd.add(simd.load(sums), addend);
            simd.store(sums, modulus.reduce_fully(sum));
        }
    }
}

#[inline(always)]
fn add_products<S: Simd>(
    simd: S,
    terms: &[Tile],
    factors: &[(usize, u32)],
    start: usize,
    batch: &mut [[S::Vector; 2]; BATCH_LENGTH],
) {
    for &(index, factor) in factors {
        let values = &terms[index][start..][..BATCH_LENGTH * S::LANES];
        for line in values.chunks_exact(LINE_LENGTH) {
            prefetch_line(line.as_ptr().wrapping_byte_add(size_of_val(terms)).cast());
        }
        for (wide, values) in batch.iter_mut().zip(values.chunks_exact(S::LANES)) {
            *wide = simd.multiply_add_wide(*wide, simd.load(values), simd.splat(factor));
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;
    use crate::Backend;
    use crate::ring::Degree;
    use crate::simd::dispatch;

    const TERM_COUNT: usize = 21;

    #[test]
    fn extreme_and_random_combinations_match_the_integers_on_every_backend() {
        let mut rng = StdRng::seed_from_u64(1);
        // Columns 0 to 3 have every extreme of the even terms against the odd terms.
        let terms: [Tile; TERM_COUNT] = std::array::from_fn(|term_index| {
            std::array::from_fn(|index| match index {
                0..4 => u32::MAX * (index as u32 >> (term_index % 2) & 1),
                _ => rng.random(),
            })
        });
        for prime in [Degree::N16384, Degree::N32768]
            .map(Degree::list_primes)
            .concat()
        {
            let half = prime.value / 2;
            // With the last two, the magnitudes of the first group reach their limit exactly.
            let rest = u32::MAX - 1 - 8 * half;
            let factor_lists: [[u32; TERM_COUNT]; 7] = [
                [0; TERM_COUNT],
                [half; TERM_COUNT],
                [half + 1; TERM_COUNT],
                std::array::from_fn(|index| half + index as u32 % 2),
                std::array::from_fn(|_| rng.random_range(..prime.value)),
                std::array::from_fn(|index| if index == 8 { rest } else { half }),
                std::array::from_fn(|index| prime.value - if index == 8 { rest } else { half }),
            ];
            for (factors, constant) in factor_lists
                .iter()
                .zip([0, half, prime.value - 1].repeat(3))
            {
                let combination = LinearCombination::new(prime, constant, factors);
                for backend in Backend::list_supported() {
                    let mut sums = [prime.value - 1; TILE_LENGTH];
                    backend.run_scoped(|| {
                        dispatch!(|simd| combination.add_to_tile(
                            Modulus::new(simd, prime),
                            &terms,
                            &mut sums
                        ))
                    });
                    for (index, sum) in sums.into_iter().enumerate() {
                        let products = (terms.iter().zip(factors))
                            .map(|(term, factor)| i128::from(term[index]) * i128::from(*factor));
                        let expected = products.sum::<i128>() + i128::from(constant);
                        assert!(sum < prime.value);
                        assert_eq!(
                            prime.reduce(i128::from(sum + 1) << 32),
                            prime.reduce(expected)
                        );
                    }
                }
            }
        }
    }
}
