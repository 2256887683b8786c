//! The ring `Z_Q[X] / (X^N + 1)` at each degree: its primes, its transforms and its products.
//!
//! `scripts/derive_constants.py` rederives the table.

use once_cell::race::OnceBox;
use subtle::ConstantTimeLess;

use crate::buffer::Buffer;
use crate::constant_time::declassify_choice;
use crate::keystream::Keystream;
use crate::modular::{Coefficient, Modulus, multiply_residues, scale_residues};
use crate::ntt::Twiddles;
use crate::prime::{PRIMES, Prime};
use crate::simd::{Simd, dispatch};
use crate::tile::{PRODUCTS_PER_SUM, RESIDUE_MASK};

pub(crate) const MAX_PRIME_COUNT: usize = 21;

/// The largest primes below 2^30 that are 1 modulo 2^16, with the smallest root of that order.
static LARGE_RING_PRIMES: [Prime; MAX_PRIME_COUNT] = [
    Prime::new(0, 1_073_479_681, 15_589),
    Prime::new(1, 1_072_496_641, 65_542),
    Prime::new(2, 1_071_513_601, 18_310),
    Prime::new(3, 1_070_727_169, 1_444),
    Prime::new(4, 1_069_219_841, 28_834),
    Prime::new(5, 1_068_564_481, 26_025),
    Prime::new(6, 1_068_433_409, 7_160),
    Prime::new(7, 1_068_236_801, 17_323),
    Prime::new(8, 1_065_811_969, 54_745),
    Prime::new(9, 1_065_484_289, 24_861),
    Prime::new(10, 1_064_697_857, 12_984),
    Prime::new(11, 1_063_452_673, 16_580),
    Prime::new(12, 1_063_321_601, 23_179),
    Prime::new(13, 1_063_059_457, 24_351),
    Prime::new(14, 1_062_862_849, 25_307),
    Prime::new(15, 1_062_535_169, 31_849),
    Prime::new(16, 1_062_469_633, 35_722),
    Prime::new(17, 1_061_093_377, 27_606),
    Prime::new(18, 1_060_765_697, 22_225),
    Prime::new(19, 1_060_700_161, 28_683),
    Prime::new(20, 1_060_175_873, 3_488),
];

/// `N`. A larger degree permits a larger modulus, so the noise takes a smaller part of an upload. But
/// every key has `N` coefficients, however few values there are.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Degree {
    /// 4,096, with at most 2 primes.
    N4096 = 4_096,
    /// 8,192, with at most 5 primes.
    N8192 = 8_192,
    /// 16,384, with at most 10 primes.
    N16384 = 16_384,
    /// 32,768, with at most 21 primes.
    N32768 = 32_768,
}

impl Degree {
    /// Every degree, in ascending order.
    pub const ALL: [Self; 4] = [Self::N4096, Self::N8192, Self::N16384, Self::N32768];

    /// The number of coefficients of a polynomial.
    pub fn coefficient_count(self) -> usize {
        self as usize
    }

    /// With more primes, Ring-LWE would have under 150 bits of security.
    pub(crate) fn max_prime_count(self) -> usize {
        match self {
            Self::N4096 => 2,
            Self::N8192 => 5,
            Self::N16384 | Self::N32768 => self.list_primes().len(),
        }
    }

    /// Lists the degree's primes, in descending order. The smaller degrees share theirs.
    pub(crate) fn list_primes(self) -> &'static [Prime] {
        match self {
            Self::N4096 | Self::N8192 | Self::N16384 => &PRIMES,
            Self::N32768 => &LARGE_RING_PRIMES,
        }
    }

    pub(crate) fn get_twiddles(self, prime: Prime) -> &'static Twiddles {
        static TABLES: [OnceBox<Twiddles>; MAX_PRIME_COUNT] =
            [const { OnceBox::new() }; MAX_PRIME_COUNT];
        match self {
            Self::N4096 | Self::N8192 | Self::N16384 => Twiddles::get(prime),
            Self::N32768 => TABLES[prime.index]
                .get_or_init(|| Box::new(Twiddles::compute(prime, self as usize))),
        }
    }

    /// Like [`Self::get_twiddles`], but it caches nothing.
    pub(crate) fn write_twiddles(self, prime: Prime, twiddles: &mut Twiddles) {
        twiddles.overwrite(prime, (self as usize).max(Self::N16384 as usize));
    }

    /// Writes the evaluations of `key`, scaled to cancel the factors that [`Self::multiply_polynomials`] adds.
    pub(crate) fn transform_key(self, prime: Prime, key: &[i32], values: &mut [u32]) {
        i32::write_residues(prime, key, values);
        self.get_twiddles(prime).transform_forward(values);
        scale_residues(prime, values, 1 << (32 - self.coefficient_count().ilog2()));
    }

    /// Replaces evaluations by the canonical coefficients of their product with `scaled_evaluations`.
    pub(crate) fn multiply_polynomials(
        self,
        prime: Prime,
        values: &mut [u32],
        scaled_evaluations: &[u32],
    ) {
        multiply_residues(prime, values, scaled_evaluations);
        self.get_twiddles(prime).transform_inverse(values);
    }

    /// Samples `count` uniform weights below the smallest prime. Only rejections take variable time.
    pub(crate) fn sample_weights(self, keystream: &mut Keystream, count: usize) -> Buffer<u32> {
        let primes = self.list_primes();
        let bound = primes[primes.len() - 1].value;
        let mut weights = Buffer::<u32>::new(count);
        keystream.fill(&mut weights);
        for weight in weights.iter_mut() {
            while !declassify_choice((*weight & RESIDUE_MASK).ct_lt(&bound)) {
                keystream.fill(std::slice::from_mut(weight));
            }
            *weight &= RESIDUE_MASK;
        }
        weights
    }
}

/// Reduces `values` from below 4q to below q.
pub(crate) fn reduce_residues(prime: Prime, values: &mut [u32]) {
    dispatch!(|simd| reduce_vectors(Modulus::new(simd, prime), values));
}

#[inline(always)]
fn reduce_vectors<S: Simd>(modulus: Modulus<S>, values: &mut [u32]) {
    for values in values.chunks_exact_mut(S::LANES) {
        modulus
            .simd
            .store(values, modulus.reduce_fully(modulus.simd.load(values)));
    }
}

/// Returns the inner product of `values`, which are whole tiles, with each of `rows`. Every operand
/// is below 2^30.
pub(crate) fn sum_products<const COUNT: usize>(
    rows: [&[u32]; COUNT],
    values: &[u32],
) -> [i128; COUNT] {
    dispatch!(|simd| sum_vector_products(simd, rows, values))
}

#[inline(always)]
fn sum_vector_products<S: Simd, const COUNT: usize>(
    simd: S,
    rows: [&[u32]; COUNT],
    values: &[u32],
) -> [i128; COUNT] {
    let (zero, length) = ([simd.splat(0); 2], PRODUCTS_PER_SUM * S::LANES);
    let mut totals = [[zero; 2]; COUNT];
    for (chunk_index, values) in values.chunks_exact(length).enumerate() {
        for (totals, row) in totals.iter_mut().zip(rows) {
            let (row, mut sums) = (&row[chunk_index * length..][..length], zero);
            for index in 0..PRODUCTS_PER_SUM {
                let start = index * S::LANES;
                sums = simd.multiply_add_wide(
                    sums,
                    simd.load(&row[start..]),
                    simd.load(&values[start..]),
                );
            }
            *totals = simd.add_wide(*totals, sums);
        }
    }
    let mut products = [0; COUNT];
    for (product, totals) in products.iter_mut().zip(totals) {
        *product = simd.sum_wide(totals).cast_signed();
    }
    products
}
