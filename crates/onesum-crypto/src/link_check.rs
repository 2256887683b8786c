//! Checks the link shares `t_j` of many uploads in one equation for each prime and fold. It runs in
//! constant time.
//!
//! Replica `r` checks only the sum of `(j - r) * t_j`, whose key `k` is the sum of `(j - r) * k_j`. Two replicas'
//! sums differ by a multiple of the sum of all `t_j`, and the link needs no more than that.
//!
//! A fold combines the blocks and all uploads' `c_i` under private weights. Its left side is then the inner
//! product of `a` with the sum of each upload's `c * k(1 / X)`, which is added up by its evaluations. So an
//! upload takes only forward transforms. See journal/weighted-link-check.md.

use subtle::{Choice, ConstantTimeEq};

use crate::buffer::Buffer;
use crate::column_weights::Columns;
use crate::fold::{FOLD_COUNT, FoldedStripe, fold_residues, sample_fold_weights};
use crate::keystream::Keystream;
use crate::layout::Layout;
use crate::link::{GAMMA_COUNT, LinkResidues};
use crate::modular::{Modulus, add_multiples, add_products, scale_residues};
use crate::ntt::Twiddles;
use crate::prime::Prime;
use crate::ring::{reduce_residues, sum_products};
use crate::round::RoundParameters;
use crate::simd::dispatch;
use crate::tile::RESIDUE_BITS;

/// The sum is computed over the integers, from this many primes. Their product is about 2^90.
const BASIS_LENGTH: usize = 3;

/// A CRT term for each prime of the basis, and their quotient.
const ROW_COUNT: usize = BASIS_LENGTH + 1;

/// The most uploads in one sum. A key has a norm below 2^14, and `Pi` follows it, so the projection of each of
/// its shifts has one below 2^18.5. A `gamma` has a norm below 2^34 and a weight is at most 2^29. So the
/// integers of a sum are below 2^88.5, except with a probability of 2^-275 for each choice of seeds.
pub(crate) const MAX_UPLOAD_COUNT: usize = 32;

/// The columns and their products with the keys are each divided by 2^32.
const RADIX_POWER: u32 = 2;

/// Columns whose CRT terms stay in the first-level cache for all primes.
const PART_LENGTH: usize = 1024;

/// The weights that all uploads of a round share.
pub(crate) struct LinkChecker {
    pub round: RoundParameters,
    folds: [Fold; FOLD_COUNT],
}

struct Fold {
    /// For each index in a sum, and each `gamma`.
    gamma_weights: Buffer<i32>,
    block_weights: Buffer<u32>,
    /// The canonical coefficients of `sum(block_weights[b] * a_b(1 / X))`, by part and prime. It may be empty.
    polynomials: Buffer<[u32; PART_LENGTH]>,
}

/// Both sides of the equations, for some uploads.
pub(crate) struct LinkSum {
    /// The evaluations of the sum of `c * k(1 / X)`, below 2q, by fold and prime of the basis.
    /// They are stale while the sum is empty.
    products: Buffer<u32>,
    /// The folded claims, by prime and fold.
    claims: Buffer<[i128; FOLD_COUNT]>,
    upload_count: usize,
    scratch: Scratch,
}

struct Scratch {
    columns: Buffer<FoldedStripe>,
    /// The evaluations of `k(1 / X)`, by prime of the basis. After the interpolation, the quotients of each fold.
    keys: Buffer<u32>,
    /// One polynomial.
    residues: Buffer<u32>,
}

impl LinkChecker {
    pub fn new(round: &RoundParameters, randomness: &[u8; 32]) -> Self {
        let (layout, degree) = (&round.layout, round.layout.degree);
        let mut keystream = Keystream::new("onesum v3 replica challenge", randomness, 0);
        let folds = [(); FOLD_COUNT].map(|()| Fold {
            gamma_weights: sample_fold_weights(
                degree,
                &mut keystream,
                MAX_UPLOAD_COUNT * GAMMA_COUNT,
            ),
            block_weights: degree.sample_weights(&mut keystream, layout.block_count),
            polynomials: Buffer::new(count_stored_residues(layout) / PART_LENGTH),
        });
        let mut checker = Self {
            round: *round,
            folds,
        };
        if stores_polynomials(layout) {
            checker.fold_polynomials();
        }
        checker
    }

    /// The memory of a checker of `round`, in bytes.
    pub fn get_memory_size(round: &RoundParameters) -> usize {
        let layout = &round.layout;
        let weight_count = MAX_UPLOAD_COUNT * GAMMA_COUNT + layout.block_count;
        size_of::<Self>()
            + FOLD_COUNT * (weight_count + count_stored_residues(layout)) * size_of::<u32>()
    }

    /// Returns the empty sum.
    pub fn create_sum(&self) -> LinkSum {
        let layout = &self.round.layout;
        let length = layout.degree.coefficient_count();
        LinkSum {
            products: Buffer::new(FOLD_COUNT * list_basis(layout).len() * length),
            claims: Buffer::new(layout.prime_count),
            upload_count: 0,
            scratch: Scratch {
                columns: Buffer::new(layout.stripe_count()),
                keys: Buffer::new(list_basis(layout).len() * length),
                residues: Buffer::new(length),
            },
        }
    }

    /// Adds the claim that each of `claims`, by prime and block, is `<c_i, a_b * key>`.
    ///
    /// # Panics
    ///
    /// If `sum` already has [`MAX_UPLOAD_COUNT`] uploads.
    pub fn add_upload(
        &self,
        sum: &mut LinkSum,
        columns: &Columns,
        key: &[i16],
        claims: &[LinkResidues],
    ) {
        let (layout, scratch) = (&self.round.layout, &mut sum.scratch);
        let (basis, length) = (list_basis(layout), layout.degree.coefficient_count());
        for (&prime, residues) in basis.iter().zip(scratch.keys.chunks_mut(length)) {
            dispatch!(|_simd| write_conjugate(prime, key, residues));
            (layout.degree.get_twiddles(prime)).transform_forward(residues);
        }
        let products = sum.products.chunks_mut(basis.len() * length);
        for (fold_index, (fold, products)) in self.folds.iter().zip(products).enumerate() {
            let weights = &fold.gamma_weights[sum.upload_count * GAMMA_COUNT..][..GAMMA_COUNT];
            for (sums, claims) in sum.claims.iter_mut().zip(claims.chunks(layout.block_count)) {
                sums[fold_index] += fold.combine_claims(weights, claims);
            }
            for (folded, stripe) in scratch.columns.iter_mut().zip(columns.list_stripes()) {
                dispatch!(|_simd| folded.fold_columns(stripe, weights));
            }
            for (&prime, products) in basis.iter().zip(products.chunks_mut(length)) {
                if sum.upload_count == 0 {
                    products.fill(0);
                }
                scratch.add_correlation(layout, prime, products);
            }
        }
        sum.upload_count += 1;
    }

    /// Returns whether the claims of `sum` hold, and empties it. It must have an upload.
    pub fn finalize_sum(&self, sum: &mut LinkSum) -> Choice {
        let layout = &self.round.layout;
        let (basis, length) = (list_basis(layout), layout.degree.coefficient_count());
        for (&prime, products) in basis.iter().cycle().zip(sum.products.chunks_mut(length)) {
            let factor = prime.compute_crt_factor(basis, length, RADIX_POWER - 1);
            scale_residues(prime, products, factor);
        }
        if stores_polynomials(layout) {
            sum.interpolate_products(layout);
            self.subtract_stored(sum);
        } else {
            self.subtract_evaluations(sum);
            if basis.len() < layout.prime_count {
                sum.interpolate_products(layout);
                self.subtract_sampled(sum);
            }
        }
        let mut differences = 0;
        for (prime, claims) in layout.primes().iter().zip(sum.claims.iter_mut()) {
            for claim in std::mem::take(claims) {
                differences |= prime.reduce_secret(claim);
            }
        }
        sum.upload_count = 0;
        differences.ct_eq(&0)
    }

    fn fold_polynomials(&mut self) {
        let layout = &self.round.layout;
        let length = layout.degree.coefficient_count();
        let (mut block, mut sums) = (Buffer::new(length), Buffer::new(FOLD_COUNT * length));
        let mut twiddles = Twiddles::allocate(length);
        for &prime in layout.primes() {
            // It cancels the factors of the products and of the inverse transform.
            let factor = i128::from(prime.compute_crt_factor(&[prime], length, 0));
            sums.fill(0);
            for block_index in 0..layout.block_count {
                (self.round).sample_mask_polynomial(block_index, prime, &mut block);
                for (fold, sums) in self.folds.iter().zip(sums.chunks_mut(length)) {
                    let weight = i128::from(fold.block_weights[block_index]);
                    add_multiples(prime, sums, &block, prime.reduce_secret(weight * factor));
                }
            }
            // The cached table of each prime would stay in a replica's memory, which needs only the basis's.
            layout.degree.write_twiddles(prime, &mut twiddles);
            for (fold, sums) in self.folds.iter_mut().zip(sums.chunks_mut(length)) {
                twiddles.transform_transposed(sums);
                let parts = fold.polynomials.chunks_mut(layout.prime_count);
                for (parts, coefficients) in parts.zip(sums.as_chunks().0) {
                    parts[prime.index] = *coefficients;
                }
            }
        }
    }

    /// Subtracts the left sides from the claims, for the primes of the basis. The inner product of two
    /// polynomials is the mean of the first one's values times the second one's at the inverse points.
    fn subtract_evaluations(&self, sum: &mut LinkSum) {
        let layout = &self.round.layout;
        let (basis, length) = (list_basis(layout), layout.degree.coefficient_count());
        let block = &mut *sum.scratch.residues;
        for (&prime, claims) in basis.iter().zip(sum.claims.iter_mut()) {
            let cofactor = prime.raise_to_power(prime.invert_cofactor(basis, 1), prime.value - 2);
            let rows: [_; FOLD_COUNT] = std::array::from_fn(|fold_index| {
                &sum.products[(fold_index * basis.len() + prime.index) * length..][..length]
            });
            for block_index in 0..layout.block_count {
                self.round.sample_mask_polynomial(block_index, prime, block);
                reduce_residues(prime, block);
                dispatch!(|_simd| block.reverse());
                let products = sum_products(rows, block).into_iter().zip(&self.folds);
                for (claim, (product, fold)) in claims.iter_mut().zip(products) {
                    *claim -= fold.weigh_block(prime, block_index, product, cofactor);
                }
            }
        }
    }

    /// Subtracts the left sides from the claims, for the only block and the primes outside the basis.
    fn subtract_sampled(&self, sum: &mut LinkSum) {
        let layout = &self.round.layout;
        let length = layout.degree.coefficient_count();
        let mut twiddles = Twiddles::allocate(length);
        for &prime in &layout.primes()[BASIS_LENGTH..] {
            let (block, factors) = (
                &mut sum.scratch.residues,
                compute_row_factors(layout, prime),
            );
            let inverse_length = prime.raise_to_power(length as u32, prime.value - 2);
            layout.degree.write_twiddles(prime, &mut twiddles);
            self.round.sample_mask_polynomial(0, prime, block);
            reduce_residues(prime, block);
            twiddles.transform_transposed(block);
            for (fold_index, fold) in self.folds.iter().enumerate() {
                let rows = sum.get_rows(fold_index, 0);
                let product = multiply_integers(rows, &factors, &sum.scratch.residues);
                sum.claims[prime.index][fold_index] -=
                    fold.weigh_block(prime, 0, product, inverse_length);
            }
        }
    }

    /// Subtracts the left sides from the claims, for all primes.
    fn subtract_stored(&self, sum: &mut LinkSum) {
        let layout = &self.round.layout;
        let factors = Vec::from_iter(
            (layout.primes().iter()).map(|prime| compute_row_factors(layout, *prime)),
        );
        for (fold_index, fold) in self.folds.iter().enumerate() {
            let starts = (0..).step_by(PART_LENGTH);
            for (parts, start) in fold.polynomials.chunks(layout.prime_count).zip(starts) {
                for (index, (part, factors)) in parts.iter().zip(&factors).enumerate() {
                    let rows = sum.get_rows(fold_index, start);
                    let product = match index < BASIS_LENGTH {
                        // Modulo a prime of the basis, the other factors are zero.
                        true => sum_products([rows[index]], part)[0] * i128::from(factors[index]),
                        false => multiply_integers(rows, factors, part),
                    };
                    sum.claims[index][fold_index] -= product;
                }
            }
        }
    }
}

impl LinkSum {
    /// Replaces the scaled evaluations by the CRT terms of the integers, and computes their quotients.
    /// It replaces `X` by `1 / X`, which changes no inner product if `a` has the same replacement.
    fn interpolate_products(&mut self, layout: &Layout) {
        let length = layout.degree.coefficient_count();
        let folds = self.products.chunks_mut(BASIS_LENGTH * length);
        for (terms, quotients) in folds.zip(self.scratch.keys.chunks_mut(length)) {
            for (&prime, terms) in list_basis(layout).iter().zip(terms.chunks_mut(length)) {
                layout
                    .degree
                    .get_twiddles(prime)
                    .transform_transposed(terms);
            }
            dispatch!(|_simd| write_quotients(terms, quotients));
        }
    }

    /// Returns the interpolated rows of one fold, from the column `start` on. With `Q` the basis's product
    /// and `t` the term of its prime `q`, an integer is `sum(t * Q / q) - quotient * Q`.
    fn get_rows(&self, fold_index: usize, start: usize) -> [&[u32]; ROW_COUNT] {
        let length = self.scratch.residues.len();
        std::array::from_fn(|index| match index {
            BASIS_LENGTH => &self.scratch.keys[fold_index * length + start..],
            _ => &self.products[(fold_index * BASIS_LENGTH + index) * length + start..],
        })
    }
}

impl Scratch {
    /// Adds the evaluations of `columns * key(1 / X)` to `products`.
    fn add_correlation(&mut self, layout: &Layout, prime: Prime, products: &mut [u32]) {
        let (columns, twiddles) = (&mut *self.residues, layout.degree.get_twiddles(prime));
        let key = &self.keys[prime.index * columns.len()..][..columns.len()];
        for (folded, residues) in self.columns.iter().zip(columns.as_chunks_mut().0) {
            dispatch!(|simd| folded.write_residues(Modulus::new(simd, prime), residues));
        }
        twiddles.transform_prefix(columns, layout.run_length());
        add_products(prime, products, columns, key);
    }
}

impl Fold {
    /// Returns `product * factor` times the block's weight, modulo `prime`.
    fn weigh_block(&self, prime: Prime, block_index: usize, product: i128, factor: u32) -> i128 {
        let weight = i128::from(self.block_weights[block_index]) * i128::from(factor);
        i128::from(prime.reduce_secret(product)) * weight
    }

    /// Returns the weighted sum of the `claims` of one prime. Each block adds less than 2^91 in magnitude.
    fn combine_claims(&self, gamma_weights: &[i32], claims: &[LinkResidues]) -> i128 {
        let weigh_block = |(residues, weight): (&LinkResidues, &u32)| {
            i128::from(fold_residues(residues, gamma_weights)) * i128::from(*weight)
        };
        claims
            .iter()
            .zip(self.block_weights.iter())
            .map(weigh_block)
            .sum()
    }
}

/// A single block is sampled again for each sum. That is slower than storing it, but a replica has
/// memory for the polynomials of only a few tasks.
fn stores_polynomials(layout: &Layout) -> bool {
    layout.prime_count > BASIS_LENGTH && layout.block_count > 1
}

/// Lists the primes modulo which a [`LinkSum`] holds its products.
fn list_basis(layout: &Layout) -> &'static [Prime] {
    &layout.primes()[..layout.prime_count.min(BASIS_LENGTH)]
}

/// Counts the residues of [`Fold::polynomials`].
fn count_stored_residues(layout: &Layout) -> usize {
    usize::from(stores_polynomials(layout)) * layout.prime_count * layout.degree.coefficient_count()
}

/// Returns the factors of [`LinkSum::get_rows`], modulo `prime`.
fn compute_row_factors(layout: &Layout, prime: Prime) -> [u32; ROW_COUNT] {
    let basis = list_basis(layout);
    let modulus: i128 = basis.iter().map(|prime| i128::from(prime.value)).product();
    std::array::from_fn(|index| {
        prime.reduce(modulus / basis.get(index).map_or(-1, |prime| i128::from(prime.value)))
    })
}

/// Returns the inner product of `values` and the integers of `rows`, modulo the prime of `factors`.
fn multiply_integers(
    rows: [&[u32]; ROW_COUNT],
    factors: &[u32; ROW_COUNT],
    values: &[u32],
) -> i128 {
    (sum_products(rows, values).into_iter().zip(factors))
        .map(|(product, factor)| product * i128::from(*factor))
        .sum()
}

/// Writes the coefficients of `key(1 / X)`, below 2q.
#[inline(always)]
fn write_conjugate(prime: Prime, key: &[i16], residues: &mut [u32]) {
    residues[0] = prime.value.wrapping_add_signed(key[0].into());
    for (residue, coefficient) in residues[1..].iter_mut().zip(key.iter().rev()) {
        *residue = prime.value.wrapping_add_signed(-i32::from(*coefficient));
    }
}

/// Rounds `sum(t / q)`, which is within 0.37 of an integer. Each `q` is within 0.3% of 2^30.
#[inline(always)]
fn write_quotients(terms: &[u32], quotients: &mut [u32]) {
    quotients.fill(1 << (RESIDUE_BITS - 2));
    for terms in terms.chunks(quotients.len()) {
        for (sum, term) in quotients.iter_mut().zip(terms) {
            *sum += term >> 1;
        }
    }
    for sum in quotients {
        *sum >>= RESIDUE_BITS - 1;
    }
}
