//! Recomputes the masked sum `y_b = a_b * K + m_b`, and the hash of `sum(g_b * y_b)`, in `Z_Q[X] / (X^N + 1)`.
//!
//! Invariant: the hash of a sum of n terms exceeds the sum of their hashes by between 0 and n in
//! every coefficient, modulo 2^32.

use super::result::RoundResult;
use super::round::RoundParameters;
use crate::buffer::Buffer;
use crate::keystream::{Keystream, derive_digest};
use crate::modular::{Modulus, add_products, scale_residues};
use crate::ntt::{transform_forward, transform_inverse};
use crate::packing::{Encoder, Field, Segment};
use crate::prime::{MAX_DEGREE, PRIME_COUNT, Prime};
use crate::ring::Degree;
use crate::sampling::sample_residues;
use crate::simd::dispatch;
use crate::tile::{TILE_LENGTH, Tile};

/// `N`.
pub(super) const DEGREE: usize = MAX_DEGREE;

/// The width of a coefficient of the hash.
pub(super) const HASH_BITS: u32 = 32;

/// Coefficients or evaluations modulo one prime.
type Polynomial = [u32; DEGREE];

impl RoundResult {
    /// Returns the hash and the digest of `M + a * K`. Each slot and noise value must fit its field.
    pub(super) fn hash_masked_sum(&self) -> (Vec<u32>, [u8; 32]) {
        let (round, layout) = (&self.round, &self.round.layout);
        let fields = Field::list_all(layout.slot_count, layout.slot_bits, layout.noise_bits());
        let encoder = Encoder::with_fields(layout.primes(), fields);
        let [mut keys, mut sums] = [(); 2].map(|()| Buffer::<Polynomial>::new(layout.prime_count));
        for (&prime, key) in layout.primes().iter().zip(keys.iter_mut()) {
            Degree::N16384.transform_key(prime, &self.key_sum.0, key);
        }
        let mut digits = Buffer::<Tile>::new(layout.stripe_count() * encoder.count_digits());
        let [mut block, mut multiplier] = [(); 2].map(|()| Buffer::<u32>::new(DEGREE));
        let mut digests = Vec::new();
        for block_index in 0..layout.block_count {
            for (stripe_index, digits) in digits.chunks_mut(encoder.count_digits()).enumerate() {
                let read_slot = |slot_index, segment: &mut Segment| {
                    let row = self.get_row(block_index, slot_index);
                    segment.copy_from_slice(&row[stripe_index * TILE_LENGTH..][..TILE_LENGTH]);
                };
                encoder.write_digits(read_slot, digits);
            }
            for &prime in layout.primes() {
                round.sample_polynomial(
                    "onesum v2 mask polynomial",
                    block_index,
                    prime,
                    &mut block,
                );
                Degree::N16384.multiply_polynomials(prime, &mut block, &keys[prime.index]);
                block[layout.block_length..].fill(0);
                for (tile, digits) in
                    (block.as_chunks_mut().0.iter_mut()).zip(digits.chunks(encoder.count_digits()))
                {
                    dispatch!(|simd| encoder.add_digits(Modulus::new(simd, prime), digits, tile));
                }
                digests.push(derive_digest(
                    "onesum v2 masked sum block",
                    &[bytemuck::cast_slice(&block)],
                ));
                transform_forward(prime, &mut block);
                round.sample_polynomial(
                    "onesum v2 hash polynomial",
                    block_index,
                    prime,
                    &mut multiplier,
                );
                add_products(prime, &mut sums[prime.index], &multiplier, &block);
            }
        }
        (
            round.truncate_hash(&mut sums),
            derive_digest(
                "onesum v2 masked sum",
                &[&round.digest, digests.as_flattened()],
            ),
        )
    }

    /// Returns the values in a slot of a block, and those that follow. Slot `L` is the noise.
    fn get_row(&self, block_index: usize, slot_index: usize) -> &[i64] {
        let layout = &self.round.layout;
        if slot_index == layout.slot_count {
            &self.noise[block_index * layout.block_length..]
        } else {
            &self.slots[(block_index * layout.slot_count + slot_index) * layout.block_length..]
        }
    }
}

impl RoundParameters {
    /// Writes the evaluations of a block's polynomial, below 4q.
    fn sample_polynomial(&self, label: &str, block_index: usize, prime: Prime, values: &mut [u32]) {
        let nonce = (block_index * PRIME_COUNT + prime.index) as u64;
        sample_residues(Keystream::new(label, &self.digest, nonce), prime, values);
    }

    /// Returns the top 32 bits of `sum(term * floor(2^128 / q))` for the first `H` coefficients.
    /// `sums` are evaluations divided by 2^32, for each prime.
    fn truncate_hash(&self, sums: &mut [Polynomial]) -> Vec<u32> {
        let (primes, mut fractions) = (
            self.layout.primes(),
            vec![0_u128; self.layout.hash_length()],
        );
        for (&prime, terms) in primes.iter().zip(sums) {
            scale_residues(prime, terms, prime.compute_crt_factor(primes, DEGREE, 0));
            transform_inverse(prime, terms);
            let reciprocal = u128::MAX / u128::from(prime.value);
            for (fraction, term) in fractions.iter_mut().zip(terms) {
                *fraction = fraction.wrapping_add(reciprocal * u128::from(*term));
            }
        }
        let truncate_fraction = |fraction| (fraction >> (u128::BITS - HASH_BITS)) as u32;
        fractions.into_iter().map(truncate_fraction).collect()
    }
}
