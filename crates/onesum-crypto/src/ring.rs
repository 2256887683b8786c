//! The mask `y_b = a_b * k + m_b` and the hash of `sum(g_b * y_b)`, in `Z_Q[X] / (X^N + 1)`.
//!
//! Both run in constant time. Invariant: the hash of a sum of n terms exceeds the sum of their
//! hashes by between 0 and n in every coefficient, modulo 2^32.

use std::ops::Range;

use crate::buffer::Buffer;
use crate::key::KeySum;
use crate::message::{Encoder, Message};
use crate::modular::{Coefficient, add_products, multiply_residues, scale_residues};
use crate::ntt::{transform_forward, transform_inverse};
use crate::prime::{MAX_DEGREE, Prime};
use crate::round::RoundParameters;
use crate::sampling::sample_polynomial;
use crate::tile::Tile;

/// `N`.
pub(crate) const DEGREE: usize = MAX_DEGREE;

/// The width of a coefficient of the hash.
pub(crate) const HASH_BITS: u32 = 32;

/// Setting up and merging a job's buffers takes about as long as one block.
pub(crate) const MIN_BLOCKS_PER_JOB: usize = 4;

/// Coefficients or evaluations modulo one prime.
pub(crate) type Polynomial = [u32; DEGREE];

/// Writes the evaluations of `a_b`, below 4q.
pub(crate) fn sample_mask_polynomial(
    round: &RoundParameters,
    block_index: usize,
    prime: Prime,
    values: &mut [u32],
) {
    sample_polynomial(
        "onesum v2 mask polynomial",
        &round.digest,
        block_index,
        prime,
        values,
    );
}

/// Writes the evaluations of `g_b`, below 4q.
pub(crate) fn sample_hash_polynomial(
    round: &RoundParameters,
    block_index: usize,
    prime: Prime,
    values: &mut [u32],
) {
    sample_polynomial(
        "onesum v2 hash polynomial",
        &round.digest,
        block_index,
        prime,
        values,
    );
}

/// Writes the evaluations of `key`, scaled for [`multiply_by_key`].
pub(crate) fn transform_key(prime: Prime, key: &KeySum, factor: u32, values: &mut [u32]) {
    i32::write_residues(prime, &key.0, values);
    transform_forward(prime, values);
    scale_residues(
        prime,
        values,
        prime.multiply(factor, 1 << (32 - DEGREE.ilog2())),
    );
}

/// Replaces evaluations by the canonical coefficients of their product with `factor * key`.
pub(crate) fn multiply_by_key(prime: Prime, values: &mut [u32], transformed_key: &[u32]) {
    multiply_residues(prime, values, transformed_key);
    transform_inverse(prime, values);
}

/// Computes `a_b * k` for one key.
pub(crate) struct Mask<'a> {
    round: &'a RoundParameters,
    transformed_key: Buffer<Polynomial>,
}

impl<'a> Mask<'a> {
    pub fn new(round: &'a RoundParameters, key: &KeySum) -> Self {
        Self::with_factor(round, key, 1)
    }

    /// The mask of `-key`.
    pub fn new_negated(round: &'a RoundParameters, key: &KeySum) -> Self {
        Self::with_factor(round, key, -1)
    }

    fn with_factor(round: &'a RoundParameters, key: &KeySum, factor: i128) -> Self {
        let mut transformed_key = Buffer::<Polynomial>::new(round.layout.prime_count);
        for (&prime, values) in round.layout.primes().iter().zip(transformed_key.iter_mut()) {
            transform_key(prime, key, prime.reduce(factor), values);
        }
        Self {
            round,
            transformed_key,
        }
    }

    /// Writes all `N` canonical coefficients of a block's mask.
    pub fn write_block(&self, block_index: usize, prime: Prime, residues: &mut [u32]) {
        sample_mask_polynomial(self.round, block_index, prime, residues);
        multiply_by_key(prime, residues, &self.transformed_key[prime.index]);
    }

    /// Masks and hashes `blocks` of `message`. It passes each `y_b` modulo each prime, padded with
    /// zeros to `N` coefficients, to `consume_block`.
    pub fn mask_blocks(
        &self,
        message: &dyn Message,
        blocks: Range<usize>,
        mut consume_block: impl FnMut(usize, Prime, &[u32]),
    ) -> RingHasher<'a> {
        let layout = &self.round.layout;
        let encoder = Encoder::new(layout);
        let mut hasher = RingHasher::new(self.round);
        let mut digits = Buffer::<Tile>::new(layout.stripe_count() * layout.prime_count);
        let mut residues = Buffer::new(DEGREE);
        for block_index in blocks {
            encoder.write_digits(message, block_index, &mut digits);
            for &prime in layout.primes() {
                self.write_block(block_index, prime, &mut residues);
                residues[layout.block_length..].fill(0);
                encoder.add_digits(prime, &digits, residues.as_chunks_mut().0);
                consume_block(block_index, prime, &residues);
                hasher.add_block(block_index, prime, &mut residues);
            }
        }
        hasher
    }
}

/// Accumulates `sum(g_b * y_b)`.
pub(crate) struct RingHasher<'a> {
    round: &'a RoundParameters,
    /// Evaluations divided by 2^32, below 2q, for each prime.
    sums: Buffer<Polynomial>,
    multiplier: Buffer<u32>,
}

impl<'a> RingHasher<'a> {
    pub fn new(round: &'a RoundParameters) -> Self {
        Self {
            round,
            sums: Buffer::new(round.layout.prime_count),
            multiplier: Buffer::new(DEGREE),
        }
    }

    /// Adds the `N` coefficients of a padded block, and overwrites them.
    pub fn add_block(&mut self, block_index: usize, prime: Prime, residues: &mut [u32]) {
        transform_forward(prime, residues);
        sample_hash_polynomial(self.round, block_index, prime, &mut self.multiplier);
        add_products(
            prime,
            &mut self.sums[prime.index],
            &self.multiplier,
            residues,
        );
    }

    /// Returns the hash of the blocks of all `hashers`, of which there is at least one.
    pub fn finalize_all(hashers: impl IntoIterator<Item = Self>) -> Vec<u32> {
        hashers
            .into_iter()
            .reduce(Self::merge)
            .expect("a layout has at least one block")
            .finalize()
    }

    /// Returns the top 32 bits of `sum(term * floor(2^128 / q))` for the first `H` coefficients.
    pub fn finalize(mut self) -> Vec<u32> {
        let (primes, length) = (self.round.layout.primes(), self.round.layout.hash_length());
        let mut fractions = Buffer::<u128>::new(length.next_multiple_of(4));
        for (&prime, terms) in primes.iter().zip(self.sums.iter_mut()) {
            scale_residues(prime, terms, prime.compute_crt_factor(primes, DEGREE, 0));
            transform_inverse(prime, terms);
            let reciprocal = compute_reciprocal(prime);
            for (fraction, term) in fractions.iter_mut().zip(terms) {
                *fraction = fraction.wrapping_add(reciprocal * u128::from(*term));
            }
        }
        fractions[..length]
            .iter()
            .map(|fraction| truncate_fraction(*fraction))
            .collect()
    }

    fn merge(mut self, other: Self) -> Self {
        for prime in self.round.layout.primes() {
            for (sum, addend) in self.sums[prime.index]
                .iter_mut()
                .zip(&other.sums[prime.index])
            {
                *sum = (*sum + addend).min((*sum + addend).wrapping_sub(2 * prime.value));
            }
        }
        self
    }
}

/// Returns `floor(2^128 / q)`.
pub(crate) fn compute_reciprocal(prime: Prime) -> u128 {
    u128::MAX / u128::from(prime.value)
}

/// Returns a coefficient of a hash from its `sum(term * floor(2^128 / q))`.
pub(crate) fn truncate_fraction(fraction: u128) -> u32 {
    (fraction >> (u128::BITS - HASH_BITS)) as u32
}

/// Yields the indices at which `hash` exceeds `hash_sum` by more than `tolerance`, modulo 2^32.
pub(crate) fn list_mismatches(
    hash: &[u32],
    hash_sum: &[u64],
    tolerance: u32,
) -> impl Iterator<Item = usize> {
    (hash.iter().zip(hash_sum).enumerate())
        .filter(move |(_, (value, sum))| value.wrapping_sub(**sum as u32) > tolerance)
        .map(|(index, _)| index)
}

/// Whether [`list_mismatches`] finds none.
pub(crate) fn is_within_tolerance(hash: &[u32], hash_sum: &[u64], tolerance: u32) -> bool {
    list_mismatches(hash, hash_sum, tolerance).next().is_none()
}
