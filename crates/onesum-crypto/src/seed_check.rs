//! A signer's check that its seeds give the proof's fingerprints, link shares and syndrome shares.
//!
//! Any two signers cover every seed. It runs in constant time, except through its verdict.

use subtle::{Choice, ConstantTimeEq};

use crate::buffer::{Buffer, collect_buffer};
use crate::constant_time::declassify_choice;
use crate::errors::{RandomnessError, Rejection};
use crate::keystream::{Keystream, draw_randomness};
use crate::link::{
    Columns, FOLD_COUNT, GAMMA_COUNT, LinkResidues, add_packed_integers, compute_syndrome_shares,
    write_biased_combination,
};
use crate::modular::{add_products, scale_residues};
use crate::prime::Prime;
use crate::ring::{Degree, sum_products};
use crate::round::RoundParameters;
use crate::seeds::CheckedSeeds;
use crate::shares::Share;
use crate::simd::dispatch;
use crate::tile::{RESIDUE_BITS, TILE_LENGTH, Tile};
use crate::verifier::ExpandedProof;

/// The primes that determine the integers of `c * k(1 / X)`. Their product is about 2^120. By the
/// Cauchy-Schwarz inequality, those integers are below 2^115 while `c` and `k` are within twice their
/// expected norms, which no choice of seeds changes.
const BASIS_LENGTH: usize = 4;

/// Makes a coefficient of one seed's key nonnegative.
const KEY_BIAS: u32 = 64;

/// One replica's private weights for link shares. They serve a whole round, and take
/// `8 * P * N` bytes: 4.7 MB for 2,000,000 int32 values.
///
/// A false link share passes with probability `(3 / q)^2`, below 2^-56.
pub struct SeedChecker {
    round: RoundParameters,
    folds: [Fold; FOLD_COUNT],
}

struct Fold {
    gamma_weights: Buffer<u32>,
    block_weights: Buffer<u32>,
    /// For each seed that the replica holds.
    seed_weights: Buffer<u32>,
    /// The canonical coefficients of `sum(block_weights[b] * a_b)`, by prime.
    polynomials: Buffer<u32>,
}

impl SeedChecker {
    /// Draws the weights, which never leave this value.
    pub fn new(round: &RoundParameters) -> Result<Self, RandomnessError> {
        Ok(Self::with_randomness(round, &*draw_randomness()?))
    }

    /// The memory of a checker of `round`, in bytes.
    pub fn get_memory_size(round: &RoundParameters) -> usize {
        let layout = &round.layout;
        FOLD_COUNT * layout.prime_count * layout.degree.coefficient_count() * size_of::<u32>()
    }

    pub(crate) fn with_randomness(round: &RoundParameters, randomness: &[u8; 32]) -> Self {
        let (layout, length) = (&round.layout, round.layout.degree.coefficient_count());
        let mut keystream = Keystream::new("onesum v3 replica challenge", randomness, 0);
        let mut folds = [(); FOLD_COUNT].map(|()| {
            let [gamma_weights, block_weights, seed_weights] =
                [GAMMA_COUNT, layout.block_count, round.seed_count - 1]
                    .map(|count| layout.degree.sample_weights(&mut keystream, count));
            Fold {
                gamma_weights,
                block_weights,
                seed_weights,
                polynomials: Buffer::new(layout.prime_count * length),
            }
        });
        let (mut block, mut factors) = (Buffer::new(length), Buffer::new(length));
        for &prime in layout.primes() {
            let range = prime.index * length..(prime.index + 1) * length;
            for block_index in 0..layout.block_count {
                round.sample_mask_polynomial(block_index, prime, &mut block);
                for fold in &mut folds {
                    factors.fill(
                        prime.reduce_secret(i128::from(fold.block_weights[block_index]) << 32),
                    );
                    add_products(
                        prime,
                        &mut fold.polynomials[range.clone()],
                        &block,
                        &factors,
                    );
                }
            }
            let inverse_length = prime.raise_to_power(length as u32, prime.value - 2);
            // The cached table of each prime would stay in a replica's memory, which needs only the basis's.
            let twiddles = layout.degree.compute_twiddles(prime);
            for fold in &mut folds {
                let polynomial = &mut fold.polynomials[range.clone()];
                scale_residues(prime, polynomial, inverse_length);
                twiddles.transform_inverse(polynomial);
            }
        }
        Self {
            round: *round,
            folds,
        }
    }

    /// Checks `seeds` against `proof`. It returns [`Rejection::Damaged`] if the two belong to
    /// different uploads, or to another round.
    pub fn check_seeds(
        &self,
        proof: &ExpandedProof,
        seeds: &CheckedSeeds,
    ) -> Result<(), Rejection> {
        let ExpandedProof {
            proof,
            challenges,
            weights,
            columns,
        } = proof;
        if proof.id.round != self.round || seeds.header != proof.to_header() {
            return Err(Rejection::Damaged);
        }
        let (layout, combinations) = (
            &self.round.layout,
            challenges.matrices.sample_combinations(),
        );
        let (link_length, held_count) = (layout.tiles_per_stripe(), self.round.seed_count - 1);
        let mut key_tiles =
            Buffer::<Tile>::new(held_count * layout.degree.coefficient_count() / TILE_LENGTH);
        let mut claims = Buffer::<LinkResidues>::new(held_count * link_length);
        for (position, ((seed_index, seed), claims)) in seeds
            .list_seeds()
            .zip(claims.chunks_mut(link_length))
            .enumerate()
        {
            let share = Share::new(&proof.id, seed_index, seed);
            if !declassify_choice(
                share
                    .compute_fingerprint(weights)
                    .ct_eq(&proof.fingerprints[seed_index]),
            ) {
                return Err(Rejection::Fingerprint(seed_index));
            }
            let syndrome_shares = compute_syndrome_shares(layout, &combinations, &share);
            let claimed_shares =
                proof.syndrome_shares[seed_index * syndrome_shares.len()..].as_flattened();
            let differences = syndrome_shares
                .as_flattened()
                .iter()
                .zip(claimed_shares)
                .fold(0, |bits, (left, right)| bits | (left ^ right));
            if !declassify_choice(differences.ct_eq(&0)) {
                return Err(Rejection::SyndromeShares(seed_index));
            }
            claims.copy_from_slice(&proof.link_shares[seed_index * link_length..][..link_length]);
            add_packed_integers(layout, &share.masks, 0, 1, claims);
            let tiles = key_tiles[position..].iter_mut().step_by(held_count);
            dispatch!(|_simd| for (tile, coefficients) in
                tiles.zip(share.released.key.as_chunks::<TILE_LENGTH>().0)
            {
                for (biased, coefficient) in tile.iter_mut().zip(coefficients) {
                    *biased = KEY_BIAS.wrapping_add_signed(*coefficient);
                }
            });
        }
        declassify_choice(self.are_projections_correct(columns, &key_tiles, &claims))
            .then_some(())
            .ok_or(Rejection::LinkShares)
    }

    /// Whether each of `claims` is `<c_i, a_b * k_j>`. `key_tiles` are by stripe and then by seed.
    ///
    /// The combined value equals `<c * k(1 / X), a>`. That product is the same for every prime, so it
    /// is computed once, over the integers.
    fn are_projections_correct(
        &self,
        columns: &Columns,
        key_tiles: &[Tile],
        claims: &[LinkResidues],
    ) -> Choice {
        let (layout, length) = (
            &self.round.layout,
            self.round.layout.degree.coefficient_count(),
        );
        let basis = &layout.degree.list_primes()[..BASIS_LENGTH];
        let modulus: i128 = basis.iter().map(|prime| i128::from(prime.value)).product();
        let factors = Vec::from_iter(
            basis
                .iter()
                .map(|prime| modulus / i128::from(prime.value))
                .chain([-modulus]),
        );
        let (mut terms, mut differences) = (Buffer::new(factors.len() * length), 0);
        for fold in &self.folds {
            fold.write_correlation(layout.degree, columns, key_tiles, &mut terms);
            let rows: [_; BASIS_LENGTH + 1] =
                std::array::from_fn(|index| &terms[index * length..][..length]);
            for (&prime, polynomial) in layout.primes().iter().zip(fold.polynomials.chunks(length))
            {
                let products = sum_products(rows, polynomial).into_iter().zip(&factors);
                let product: i128 = products
                    .map(|(product, factor)| product * i128::from(prime.reduce(*factor)))
                    .sum();
                differences |= prime.reduce_secret(product - fold.combine_claims(prime, claims));
            }
        }
        differences.ct_eq(&0)
    }
}

impl Fold {
    /// Writes a row of CRT terms `t` for each prime `q` of the basis, and then a row of quotients.
    /// With `Q` the basis's product, `c * k(1 / X)` is `sum(t * Q / q) - quotient * Q`.
    fn write_correlation(
        &self,
        degree: Degree,
        columns: &Columns,
        key_tiles: &[Tile],
        rows: &mut [u32],
    ) {
        let (basis, length) = (
            &degree.list_primes()[..BASIS_LENGTH],
            degree.coefficient_count(),
        );
        let seed_weights =
            collect_buffer(self.seed_weights.iter().map(|weight| i128::from(*weight)));
        let (terms, last_row) = rows.split_at_mut(BASIS_LENGTH * length);
        for (&prime, terms) in basis.iter().zip(terms.chunks_mut(length)) {
            let (key, twiddles) = (&mut *last_row, degree.get_twiddles(prime));
            write_biased_combination(prime, key_tiles, KEY_BIAS, &seed_weights, key);
            twiddles.transform_forward(key);
            // Reversing the evaluations replaces each point by its inverse.
            dispatch!(|_simd| key.reverse());
            scale_residues(prime, key, prime.compute_crt_factor(basis, length, 0));
            columns.write_residues(prime, &self.gamma_weights, terms);
            twiddles.transform_forward(terms);
            degree.multiply_polynomials(prime, terms, key);
        }
        // `sum(t / q)` is within 2^-5 of the quotient, and each `q` is within 0.3% of 2^30.
        dispatch!(|_simd| {
            last_row.fill(1 << (RESIDUE_BITS - 2));
            for terms in terms.chunks(length) {
                for (sum, term) in last_row.iter_mut().zip(terms) {
                    *sum += term >> 1;
                }
            }
            for sum in last_row.iter_mut() {
                *sum >>= RESIDUE_BITS - 1;
            }
        });
    }

    /// Returns the weighted sum of the `claims` modulo `prime`, which is below 2^63.
    fn combine_claims(&self, prime: Prime, claims: &[LinkResidues]) -> i128 {
        let weigh_block = |(residues, block_weight): (&LinkResidues, &u32)| {
            let terms = residues.iter().zip(self.gamma_weights.iter());
            i128::from(
                terms
                    .map(|(residue, weight)| u64::from(*residue) * u64::from(*weight))
                    .sum::<u64>(),
            ) * i128::from(*block_weight)
        };
        let weigh_seed = |(claims, seed_weight): (&[LinkResidues], &u32)| {
            let blocks = claims[prime.index * self.block_weights.len()..]
                .iter()
                .zip(self.block_weights.iter());
            i128::from(prime.reduce_secret(blocks.map(weigh_block).sum()))
                * i128::from(*seed_weight)
        };
        claims
            .chunks(claims.len() / self.seed_weights.len())
            .zip(self.seed_weights.iter())
            .map(weigh_seed)
            .sum()
    }
}
