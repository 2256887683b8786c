//! Finds wrong hashes in a batch that failed, with one inner product for each body.
//!
//! A sum of coefficients of `sum(g_b * y_b)` is linear in `y`. Its weights take one hash to compute
//! and serve every upload, whereas hashing one upload takes as long as adding about ten.

use std::io;

use super::StagedUpload;
use super::bodies::{PREFETCH_DISTANCE, TILES_PER_READ, read_tiles};
use crate::buffer::Buffer;
use crate::executor::Executor;
use crate::key::KeySum;
use crate::layout::Layout;
use crate::prime::{PRIME_COUNT, Prime};
use crate::ring::{
    DEGREE, Polynomial, compute_reciprocal, multiply_by_key, sample_hash_polynomial, transform_key,
    truncate_fraction,
};
use crate::round::RoundParameters;
use crate::simd::dispatch;
use crate::tile::{PackedTile, TILE_LENGTH, Tile, pack_tile, prefetch_tile, unpack_tile};

/// Uploads that share each read of the weights.
const UPLOADS_PER_JOB: usize = 4;

/// Tests whether an upload's `h` has the right sum over some of its coefficients.
///
/// Invariant: an upload that fails this test also fails the hash check by itself.
pub(super) struct HashScreen<'a> {
    layout: &'a Layout,
    coefficient_indices: &'a [usize],
    /// In the order of an upload. Their inner product with `y` is the CRT term of the sum.
    weights: &'a [PackedTile],
}

impl<'a> HashScreen<'a> {
    /// Overwrites `weights`, which has a tile for each of an upload.
    pub fn new(
        executor: Executor,
        round: &'a RoundParameters,
        coefficient_indices: &'a [usize],
        weights: &'a mut [PackedTile],
    ) -> Self {
        let layout = &round.layout;
        // A run of `block_count` tiles has one stripe modulo one prime.
        let mut stripes_by_prime = Vec::from_iter(layout.primes().iter().map(|_| Vec::new()));
        for (index, stripe) in weights.chunks_mut(layout.block_count).enumerate() {
            stripes_by_prime[index % layout.prime_count].push(stripe);
        }
        let jobs = layout.primes().iter().zip(stripes_by_prime);
        executor.run_jobs(jobs, |(&prime, mut stripes)| {
            write_weights(round, prime, coefficient_indices, &mut stripes)
        });
        Self {
            layout,
            coefficient_indices,
            weights,
        }
    }

    /// Returns whether each of `uploads` passes.
    pub fn test_uploads(
        &self,
        executor: Executor,
        uploads: &[&dyn StagedUpload],
    ) -> io::Result<Vec<bool>> {
        let mut verdicts = Vec::new();
        for job_verdicts in executor.run_jobs(uploads.chunks(UPLOADS_PER_JOB), |uploads| {
            let products = self.multiply_bodies(uploads)?;
            let pairs = uploads.iter().zip(&products);
            io::Result::Ok(Vec::from_iter(pairs.map(|(upload, products)| {
                self.matches_hash(&upload.proven_upload().hash, products)
            })))
        }) {
            verdicts.extend(job_verdicts?);
        }
        Ok(verdicts)
    }

    /// Returns the inner product of each body with the weights, for each prime.
    fn multiply_bodies(
        &self,
        uploads: &[&dyn StagedUpload],
    ) -> io::Result<Vec<[i128; PRIME_COUNT]>> {
        let mut products = vec![[0; PRIME_COUNT]; uploads.len()];
        let (mut weights, mut scratch) = (Buffer::<Tile>::new(TILES_PER_READ), Vec::new());
        let starts = (0..).step_by(TILES_PER_READ);
        for (packed_weights, start) in self.weights.chunks(TILES_PER_READ).zip(starts) {
            for (packed, tile) in packed_weights.iter().zip(weights.iter_mut()) {
                dispatch!(|_simd| unpack_tile(packed, tile));
            }
            for (upload, products) in uploads.iter().zip(&mut products) {
                let tiles = read_tiles(*upload, start..start + packed_weights.len(), &mut scratch)?;
                dispatch!(|_simd| add_inner_products(
                    self.layout,
                    start,
                    &weights,
                    tiles,
                    products
                ));
            }
        }
        Ok(products)
    }

    fn matches_hash(&self, hash: &[u32], products: &[i128; PRIME_COUNT]) -> bool {
        let fraction = (self.layout.primes().iter().zip(products))
            .map(|(&prime, &product)| compute_reciprocal(prime) * u128::from(prime.reduce(product)))
            .fold(0, u128::wrapping_add);
        let claimed_sum = (self.coefficient_indices.iter())
            .map(|&index| hash[index])
            .fold(0, u32::wrapping_add);
        // Each term adds at most 1 by its rounding, and 1 by the tolerance of a batch of one.
        let tolerance = 2 * self.coefficient_indices.len() as u32;
        truncate_fraction(fraction).wrapping_sub(claimed_sum) <= tolerance
    }
}

/// With `r` the sum of `X^-i` over `coefficient_indices`, the sum of those coefficients of
/// `g_b * y_b` is the constant coefficient of `r * g_b * y_b`. Since `X^-i = -X^(N - i)`, the weight
/// of `y_b[i]` is the coefficient of `X^-i` in `r * g_b`.
fn write_weights(
    round: &RoundParameters,
    prime: Prime,
    coefficient_indices: &[usize],
    stripes: &mut [&mut [PackedTile]],
) {
    let mut selector = KeySum::default();
    for &index in coefficient_indices {
        selector.0[(DEGREE - index) % DEGREE] = if index == 0 { 1 } else { -1 };
    }
    let mut polynomials = Buffer::<Polynomial>::new(2);
    let (transformed_selector, product) = polynomials.as_flattened_mut().split_at_mut(DEGREE);
    let crt_factor = prime.invert_cofactor(round.layout.primes(), 1);
    transform_key(prime, &selector, crt_factor, transformed_selector);
    for block_index in 0..round.layout.block_count {
        sample_hash_polynomial(round, block_index, prime, product);
        multiply_by_key(prime, product, transformed_selector);
        dispatch!(|_simd| invert_variable(prime, product));
        for (stripe, tile) in stripes.iter_mut().zip(product.as_chunks().0) {
            dispatch!(|_simd| pack_tile(tile, &mut stripe[block_index]));
        }
    }
}

/// Substitutes `1 / X` for `X`. The results are at most q.
#[inline(always)]
fn invert_variable(prime: Prime, coefficients: &mut [u32]) {
    coefficients[1..].reverse();
    for coefficient in &mut coefficients[1..] {
        *coefficient = prime.value - *coefficient;
    }
}

#[inline(always)]
fn add_inner_products(
    layout: &Layout,
    first_index: usize,
    weights: &[Tile],
    tiles: &[PackedTile],
    products: &mut [i128; PRIME_COUNT],
) {
    let mut tile = [0; TILE_LENGTH];
    for ((packed, weights), tile_index) in tiles.iter().zip(weights).zip(first_index..) {
        prefetch_tile(packed, PREFETCH_DISTANCE);
        unpack_tile(packed, &mut tile);
        // The sum is below 2^68, so its low word and its terms' high halves determine it.
        let (mut low_word, mut high_sum) = (0_u64, 0_u64);
        for (residue, weight) in tile.iter().zip(weights) {
            let product = u64::from(*residue) * u64::from(*weight);
            low_word = low_word.wrapping_add(product);
            high_sum += product >> 32;
        }
        let low_sum = low_word.wrapping_sub(high_sum << 32);
        products[layout.get_tile_prime(tile_index).index] +=
            (i128::from(high_sum) << 32) + i128::from(low_sum);
    }
}
