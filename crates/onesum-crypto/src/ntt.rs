//! The constant-time negacyclic number-theoretic transform, for degrees n from 128 to [`MAX_DEGREE`].
//!
//! With ψ a root of order 2n, index i of a transform holds the polynomial's value at
//! `ψ^(2 * bit_reverse(i) + 1)`. A layer with g groups applies twiddle `g + k` to group k.
//!
//! Layers whose groups are shorter than two vectors work on pairs of vectors, and interleave the
//! pair after each layer. That rotates the index bits within the pair, so that the next layer's
//! operands are again in matching lanes, and the last rotation restores the natural order.

use once_cell::race::OnceBox;

use crate::buffer::Buffer;
use crate::modular::{Factor, Modulus, scale_residues};
use crate::prime::{MAX_DEGREE, PRIME_COUNT, PRIMES, Prime};
use crate::simd::{MAX_LANES, Simd, dispatch};

/// Transforms coefficients below 4q into evaluations below 4q.
pub(crate) fn transform_forward(prime: Prime, values: &mut [u32]) {
    Twiddles::get(prime).transform_forward(values);
}

/// Transforms evaluations below 2q into n times the coefficients, below q.
pub(crate) fn transform_inverse(prime: Prime, values: &mut [u32]) {
    Twiddles::get(prime).transform_inverse(values);
}

/// Index i holds `root^bit_reverse(i)`. A smaller degree uses a prefix.
pub(crate) struct Twiddles {
    prime: Prime,
    values: Buffer<u32>,
    quotients: Buffer<u32>,
}

impl Twiddles {
    /// `prime` is one of [`PRIMES`].
    pub fn get(prime: Prime) -> &'static Self {
        static TABLES: [OnceBox<Twiddles>; PRIME_COUNT] = [const { OnceBox::new() }; PRIME_COUNT];
        TABLES[prime.index].get_or_init(|| Box::new(Self::compute(prime, MAX_DEGREE)))
    }

    /// The root of `prime` has the order `2 * degree`.
    pub fn compute(prime: Prime, degree: usize) -> Self {
        let mut twiddles = Self::allocate(degree);
        twiddles.overwrite(prime, degree);
        twiddles
    }

    /// Returns room for the twiddles of transforms of `length` values. See [`Self::overwrite`].
    pub fn allocate(length: usize) -> Self {
        Self {
            prime: PRIMES[0],
            values: Buffer::new(length),
            quotients: Buffer::new(length),
        }
    }

    /// Replaces the twiddles by a prefix of those of [`Self::compute`].
    pub fn overwrite(&mut self, prime: Prime, degree: usize) {
        let (values, quotients) = (&mut *self.values, &mut *self.quotients);
        (self.prime, values[0]) = (prime, 1);
        let steps = Vec::from_iter(
            std::iter::successors(Some(prime.root), |step| Some(prime.multiply(*step, *step)))
                .take(degree.ilog2() as usize),
        );
        for (level, step) in (0..values.len().ilog2()).zip(steps.into_iter().rev()) {
            let length = 1 << level;
            values.copy_within(..length, length);
            // The next levels overwrite the padding to a whole vector.
            scale_residues(prime, &mut values[length..][..length.max(MAX_LANES)], step);
        }
        dispatch!(|simd| write_quotients(Modulus::new(simd, prime), values, quotients));
    }

    /// See [`transform_forward`].
    pub fn transform_forward(&self, values: &mut [u32]) {
        self.transform_prefix(values, values.len());
    }

    /// Like [`Self::transform_forward`], if all but the first `length` coefficients are taken as zero.
    /// A layer whose upper operands are zero only copies the lower ones.
    pub fn transform_prefix(&self, values: &mut [u32], length: usize) {
        let group_length = (length.max(2 * MAX_LANES).next_power_of_two()).min(values.len());
        values[length..group_length].fill(0);
        for start in (group_length..values.len()).step_by(group_length) {
            values.copy_within(..group_length, start);
        }
        let first_level = (values.len() / group_length).ilog2();
        dispatch!(|simd| run_forward(Modulus::new(simd, self.prime), self, values, first_level));
    }

    /// See [`transform_inverse`].
    pub fn transform_inverse(&self, values: &mut [u32]) {
        // Reversing the evaluations replaces each point by its inverse.
        dispatch!(|_simd| values.reverse());
        self.transform_transposed(values);
    }

    /// Like [`Self::transform_inverse`], but it gives the coefficients of the polynomial at `1 / X`.
    pub fn transform_transposed(&self, values: &mut [u32]) {
        dispatch!(|simd| run_transposed(Modulus::new(simd, self.prime), self, values));
    }
}

/// `value * 2^32 = quotient * q + remainder`, so modulo 2^32 the quotient is `-remainder / q`.
#[inline(always)]
fn write_quotients<S: Simd>(modulus: Modulus<S>, values: &[u32], quotients: &mut [u32]) {
    let (simd, prime) = (modulus.simd, modulus.prime);
    let radix = modulus.splat_factor(prime.reduce(1 << 32));
    let factor = simd.splat(prime.inverse.wrapping_neg());
    for (quotients, values) in
        (quotients.chunks_exact_mut(S::LANES)).zip(values.chunks_exact(S::LANES))
    {
        let product = modulus.multiply_by_factor(simd.load(values), radix);
        let remainder = simd.reduce_once(product, modulus.q);
        simd.store(quotients, simd.multiply_low(remainder, factor));
    }
}

#[inline(always)]
fn run_forward<S: Simd>(
    modulus: Modulus<S>,
    twiddles: &Twiddles,
    values: &mut [u32],
    first_level: u32,
) {
    let network = Network::<S, FORWARD> { modulus, twiddles };
    let long_layer_count = count_long_layers::<S>(values);
    let single_layer_count = (long_layer_count - first_level) % 2;
    if single_layer_count == 1 {
        network.run_one_layer(values, 1 << first_level);
    }
    for level in (first_level + single_layer_count..long_layer_count).step_by(2) {
        network.run_two_layers(values, 1 << level);
    }
    network.run_short_layers(values);
}

/// Runs the transpose of the forward network, which shares its twiddles.
#[inline(always)]
fn run_transposed<S: Simd>(modulus: Modulus<S>, twiddles: &Twiddles, values: &mut [u32]) {
    let simd = modulus.simd;
    let network = Network::<S, TRANSPOSED> { modulus, twiddles };
    let long_layer_count = count_long_layers::<S>(values);
    network.run_short_layers(values);
    for level in (long_layer_count % 2..long_layer_count).step_by(2).rev() {
        network.run_two_layers(values, 1 << level);
    }
    if long_layer_count % 2 == 1 {
        network.run_one_layer(values, 1);
    }
    for values in values.chunks_exact_mut(S::LANES) {
        simd.store(values, simd.reduce_once(simd.load(values), modulus.q));
    }
}

/// Counts the layers whose groups are longer than two vectors.
#[inline(always)]
fn count_long_layers<S: Simd>(values: &[u32]) -> u32 {
    (values.len() / (2 * S::LANES)).ilog2()
}

const FORWARD: bool = true;
const TRANSPOSED: bool = false;

/// Pairs of vectors that go through the short layers together, to hide each other's latency.
const BATCH_LENGTH: usize = 4;

/// The layers of one direction.
#[derive(Clone, Copy)]
struct Network<'a, S: Simd, const IS_FORWARD: bool> {
    modulus: Modulus<S>,
    twiddles: &'a Twiddles,
}

impl<S: Simd, const IS_FORWARD: bool> Network<'_, S, IS_FORWARD> {
    /// Runs the layer of `group_count` groups.
    #[inline(always)]
    fn run_one_layer(self, values: &mut [u32], group_count: usize) {
        let simd = self.modulus.simd;
        let half_length = values.len() / group_count / 2;
        for (group, index) in values.chunks_exact_mut(2 * half_length).zip(group_count..) {
            let factor = self.load_factor(index);
            let (low, high) = group.split_at_mut(half_length);
            for (low, high) in low
                .chunks_exact_mut(S::LANES)
                .zip(high.chunks_exact_mut(S::LANES))
            {
                let [x, y] = self.apply_butterfly([simd.load(low), simd.load(high)], factor);
                simd.store(low, x);
                simd.store(high, y);
            }
        }
    }

    /// Runs the layer of `group_count` groups and the one of twice as many, in one pass.
    #[inline(always)]
    fn run_two_layers(self, values: &mut [u32], group_count: usize) {
        let simd = self.modulus.simd;
        let quarter_length = values.len() / group_count / 4;
        for (group, index) in values
            .chunks_exact_mut(4 * quarter_length)
            .zip(group_count..)
        {
            let outer = self.load_factor(index);
            let inner = [self.load_factor(2 * index), self.load_factor(2 * index + 1)];
            let (first, rest) = group.split_at_mut(quarter_length);
            let (second, rest) = rest.split_at_mut(quarter_length);
            let (third, fourth) = rest.split_at_mut(quarter_length);
            let low = first
                .chunks_exact_mut(S::LANES)
                .zip(second.chunks_exact_mut(S::LANES));
            let high = third
                .chunks_exact_mut(S::LANES)
                .zip(fourth.chunks_exact_mut(S::LANES));
            for ((first, second), (third, fourth)) in low.zip(high) {
                let [mut a, mut b] = [simd.load(first), simd.load(second)];
                let [mut c, mut d] = [simd.load(third), simd.load(fourth)];
                if IS_FORWARD {
                    [a, c] = self.apply_butterfly([a, c], outer);
                    [b, d] = self.apply_butterfly([b, d], outer);
                }
                [a, b] = self.apply_butterfly([a, b], inner[0]);
                [c, d] = self.apply_butterfly([c, d], inner[1]);
                if !IS_FORWARD {
                    [a, c] = self.apply_butterfly([a, c], outer);
                    [b, d] = self.apply_butterfly([b, d], outer);
                }
                simd.store(first, a);
                simd.store(second, b);
                simd.store(third, c);
                simd.store(fourth, d);
            }
        }
    }

    /// Runs every layer whose groups fit two vectors, in one pass.
    #[inline(always)]
    fn run_short_layers(self, values: &mut [u32]) {
        let simd = self.modulus.simd;
        let pair_count = values.len() / (2 * S::LANES);
        let batches = values.chunks_exact_mut(2 * S::LANES * BATCH_LENGTH);
        for (batch, index) in batches.zip((pair_count..).step_by(BATCH_LENGTH)) {
            let mut pairs = [[simd.splat(0); 2]; BATCH_LENGTH];
            for (vector, values) in pairs
                .as_flattened_mut()
                .iter_mut()
                .zip(batch.chunks_exact(S::LANES))
            {
                *vector = simd.load(values);
            }
            // Not a loop, so that each layer's period is a constant.
            self.run_short_layer::<0>(&mut pairs, index);
            self.run_short_layer::<1>(&mut pairs, index);
            self.run_short_layer::<2>(&mut pairs, index);
            self.run_short_layer::<3>(&mut pairs, index);
            self.run_short_layer::<{ MAX_LANES.ilog2() }>(&mut pairs, index);
            for (vector, values) in pairs
                .as_flattened()
                .iter()
                .zip(batch.chunks_exact_mut(S::LANES))
            {
                simd.store(values, *vector);
            }
        }
    }

    /// Runs short layer `STEP`, if there is one. `index` is the first pair's twiddle as one group.
    #[inline(always)]
    fn run_short_layer<const STEP: u32>(
        self,
        pairs: &mut [[S::Vector; 2]; BATCH_LENGTH],
        index: usize,
    ) {
        if STEP > S::LANES.ilog2() {
            return;
        }
        let simd = self.modulus.simd;
        let groups_per_pair = if IS_FORWARD {
            1 << STEP
        } else {
            S::LANES >> STEP
        };
        let range = index * groups_per_pair..(index + BATCH_LENGTH) * groups_per_pair;
        let values = &self.twiddles.values[range.clone()];
        let quotients = &self.twiddles.quotients[range];
        for (offset, pair) in pairs.iter_mut().enumerate() {
            let start = offset * groups_per_pair;
            let factor = Factor {
                value: simd.load_repeated(&values[start..], groups_per_pair),
                quotient: simd.load_repeated(&quotients[start..], groups_per_pair),
            };
            *pair = if IS_FORWARD {
                simd.interleave(self.apply_butterfly(*pair, factor))
            } else {
                self.apply_butterfly(simd.deinterleave(*pair), factor)
            };
        }
    }

    #[inline(always)]
    fn load_factor(self, index: usize) -> Factor<S::Vector> {
        let simd = self.modulus.simd;
        Factor {
            value: simd.splat(self.twiddles.values[index]),
            quotient: simd.splat(self.twiddles.quotients[index]),
        }
    }

    /// Harvey's lazy butterflies: `(x + wy, x - wy)` below 4q, or transposed `(x + y, w(x - y))` below 2q.
    #[inline(always)]
    fn apply_butterfly(self, [x, y]: [S::Vector; 2], factor: Factor<S::Vector>) -> [S::Vector; 2] {
        let (modulus, simd) = (self.modulus, self.modulus.simd);
        if IS_FORWARD {
            let x = modulus.reduce_partially(x);
            let y = modulus.multiply_by_factor(y, factor);
            [
                simd.add(x, y),
                simd.subtract(simd.add(x, modulus.twice_q), y),
            ]
        } else {
            // Not `x + y`, which the compiler fuses with `deinterleave` into a slow horizontal sum.
            let negated_y = simd.subtract(modulus.twice_q, y);
            let sum = simd.add(simd.subtract(x, negated_y), modulus.twice_q);
            [
                modulus.reduce_partially(sum),
                modulus.multiply_by_factor(simd.add(x, negated_y), factor),
            ]
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;
    use crate::Backend;

    fn check_transform(prime: Prime, coefficients: &[u32]) {
        let degree = coefficients.len();
        let root = prime.raise_to_power(prime.root, (MAX_DEGREE / degree) as u32);
        let mut values = coefficients.to_vec();
        transform_forward(prime, &mut values);
        for index in (0..32).chain((33..degree).step_by(997)).chain([degree - 1]) {
            let reversed = (index as u32).reverse_bits() >> (u32::BITS - degree.ilog2());
            let point = prime.raise_to_power(root, 2 * reversed + 1);
            let expected = coefficients.iter().rev().fold(0, |sum, coefficient| {
                (prime.multiply(sum, point) + coefficient % prime.value) % prime.value
            });
            assert!(values[index] < 4 * prime.value);
            assert_eq!(values[index] % prime.value, expected, "index {index}");
        }
        values
            .iter_mut()
            .for_each(|value| *value %= 2 * prime.value);
        transform_inverse(prime, &mut values);
        let expected = coefficients
            .iter()
            .map(|value| prime.multiply(*value, degree as u32));
        assert!(expected.eq(values));
    }

    #[test]
    fn transform_of_a_prefix_equals_that_of_its_padding_on_every_backend() {
        let (mut rng, prime) = (StdRng::seed_from_u64(1), PRIMES[0]);
        let random = Vec::from_iter((0..4096).map(|_| rng.random_range(0..4 * prime.value)));
        for backend in Backend::list_supported() {
            for length in [1, 256, 512, 768, 2048, 2304, 4096] {
                let [mut actual, mut expected] = [random.clone(), random.clone()];
                expected[length..].fill(0);
                transform_forward(prime, &mut expected);
                backend.run_scoped(|| Twiddles::get(prime).transform_prefix(&mut actual, length));
                for (actual, expected) in actual.into_iter().zip(expected) {
                    assert_eq!(actual % prime.value, expected % prime.value);
                }
            }
        }
    }

    #[test]
    fn forward_evaluates_and_inverse_interpolates_on_every_backend() {
        let mut rng = StdRng::seed_from_u64(1);
        for prime in PRIMES {
            for degree in [2 * MAX_LANES * BATCH_LENGTH, 4096, MAX_DEGREE] {
                let bound = 4 * prime.value;
                let random: Vec<u32> = (0..degree).map(|_| rng.random_range(0..bound)).collect();
                for backend in Backend::list_supported() {
                    backend.run_scoped(|| {
                        check_transform(prime, &random);
                        check_transform(prime, &vec![bound - 1; degree]);
                    });
                }
            }
        }
    }
}
