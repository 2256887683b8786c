//! The Ring-LWR key-homomorphic pseudorandom function F, in constant time in the key.
//!
//! Block b of F(k) is the top 256 bits of each coefficient of `a_b * k / Q` modulo 1, where `a_b`
//! is a public uniform polynomial and Q is the product of the primes. Invariant: for n keys up to
//! [`crate::MAX_CLIENTS`], `F(sum of keys) - sum of F(key)` is between 0 and n in every word.

use bytemuck::{Pod, Zeroable};

use crate::buffer::Buffer;
use crate::modular::{Coefficient, multiply_residues, scale_residues};
use crate::ntt::{transform_forward, transform_inverse};
use crate::prime::{PRIME_COUNT, PRIMES, Prime};
use crate::sampling::sample_polynomial;
use crate::simd::dispatch;
use crate::v1::key::{KEY_DEGREE, KeySum};
use crate::v1::tile::{Field, TILE_LENGTH, Tile};
use crate::v1::word::{WORD_BITS, Word};

/// Yields the words of F(key) in order, holding one block at a time.
pub(crate) struct Prf<'a> {
    context: &'a [u8; 32],
    state: Buffer<State>,
    word_index: usize,
}

/// One allocation: glibc would return many small ones to the kernel, and each call would fault.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct State {
    transformed_key: [[u32; KEY_DEGREE]; PRIME_COUNT],
    /// The CRT terms of the current block's coefficients.
    terms: [[u32; KEY_DEGREE]; PRIME_COUNT],
    tile: Tile,
}

impl<'a> Prf<'a> {
    pub fn new(context: &'a [u8; 32], key: &KeySum) -> Self {
        let mut state = Buffer::<State>::new(1);
        for (prime, residues) in PRIMES.into_iter().zip(&mut state[0].transformed_key) {
            transform_key(prime, key, residues);
        }
        Self {
            context,
            state,
            word_index: 0,
        }
    }

    pub fn compute_next_tile(&mut self) -> &Tile {
        let offset = self.word_index % KEY_DEGREE;
        if offset == 0 {
            self.compute_block(self.word_index / KEY_DEGREE);
        }
        self.word_index += TILE_LENGTH;
        let State { terms, tile, .. } = &mut self.state[0];
        let terms = terms
            .each_ref()
            .map(|terms| &terms.as_chunks().0[offset / TILE_LENGTH]);
        dispatch!(|_simd| round_terms(terms, tile));
        tile
    }

    fn compute_block(&mut self, block_index: usize) {
        let State {
            transformed_key,
            terms,
            ..
        } = &mut self.state[0];
        for (prime, terms) in PRIMES.into_iter().zip(terms) {
            sample_polynomial(
                PUBLIC_POLYNOMIAL_LABEL,
                self.context,
                block_index,
                prime,
                terms,
            );
            multiply_residues(prime, terms, &transformed_key[prime.index]);
            transform_inverse(prime, terms);
        }
    }
}

const PUBLIC_POLYNOMIAL_LABEL: &str = "onesum v1 mask polynomial";

/// The precision of the fixed-point fractions `term / prime`.
const FRACTION_BITS: u32 = 384;

/// Ten products of a term and a digit of this width, plus a carry, fit 64 bits.
const DIGIT_BITS: u32 = 30;

const DIGIT_COUNT: usize = FRACTION_BITS.div_ceil(DIGIT_BITS) as usize;

/// `RECIPROCALS[digit][prime]` is a digit of `floor(2^FRACTION_BITS / prime)`, low digit first.
const RECIPROCALS: [[u32; PRIME_COUNT]; DIGIT_COUNT] = {
    let mut digits = [[0; PRIME_COUNT]; DIGIT_COUNT];
    let mut prime_index = 0;
    while prime_index < PRIME_COUNT {
        let prime = PRIMES[prime_index].value as u64;
        let mut dividend = 1 << (FRACTION_BITS % DIGIT_BITS);
        let mut digit_index = DIGIT_COUNT;
        while digit_index > 0 {
            digit_index -= 1;
            digits[digit_index][prime_index] = (dividend / prime) as u32;
            dividend = (dividend % prime) << DIGIT_BITS;
        }
        prime_index += 1;
    }
    digits
};

/// Transforms the key, and folds in every constant factor that the blocks would otherwise need.
fn transform_key(prime: Prime, key: &KeySum, residues: &mut [u32]) {
    i64::write_residues(prime, key.coefficients(), residues);
    transform_forward(prime, residues);
    scale_residues(
        prime,
        residues,
        prime.compute_crt_factor(&PRIMES, KEY_DEGREE, i64::RADIX_POWER),
    );
}

/// Computes the top 256 bits of `sum(term * floor(2^384 / prime))` modulo 2^384.
#[inline(always)]
fn round_terms(terms: [&[u32; TILE_LENGTH]; PRIME_COUNT], tile: &mut Tile) {
    for index in 0..TILE_LENGTH {
        let mut word = Word::default();
        let mut sum = 0u64;
        macro_rules! add_digits {
            ($($digit_index:literal)*) => {$(
                sum >>= DIGIT_BITS;
                for (terms, reciprocal) in terms.iter().zip(RECIPROCALS[$digit_index]) {
                    sum += u64::from(terms[index]) * u64::from(reciprocal);
                }
                get_digit_field($digit_index).insert(&mut word, sum);
            )*};
        }
        // The compiler vectorizes across words only if this loop has no inner loop left.
        const _: () = assert!(DIGIT_COUNT == 13);
        add_digits!(0 1 2 3 4 5 6 7 8 9 10 11 12);
        tile.set_word(index, word);
    }
}

/// The bits of the rounded word that a digit supplies. The lowest digits supply only a carry.
#[inline(always)]
fn get_digit_field(digit_index: u32) -> Field {
    Field {
        start: (digit_index * DIGIT_BITS).cast_signed() - (FRACTION_BITS - WORD_BITS).cast_signed(),
        width: DIGIT_BITS,
    }
}

#[cfg(test)]
mod tests {
    use num_bigint::BigUint;

    use super::*;
    use crate::MAX_CLIENTS;
    use crate::v1::Layout;

    fn compute_modulus() -> BigUint {
        PRIMES
            .iter()
            .map(|prime| BigUint::from(prime.value))
            .product()
    }

    /// Returns the masks for a tile whose every product `a_b * k` is `coefficient`.
    fn round_coefficient(coefficient: &BigUint) -> Tile {
        let terms = PRIMES.map(|prime| {
            let inverse = (compute_modulus() / prime.value)
                .modinv(&prime.value.into())
                .unwrap();
            [(coefficient * inverse % prime.value).try_into().unwrap(); TILE_LENGTH]
        });
        let mut tile = Tile::ZERO;
        dispatch!(|_simd| round_terms(terms.each_ref(), &mut tile));
        tile
    }

    /// Returns a coefficient c for which `2^256 * c / Q` is about `2^-100` above an integer. The
    /// fixed-point formula rounds it down by a whole unit, but not a sum of many copies of it.
    fn construct_worst_coefficient() -> BigUint {
        let modulus = compute_modulus();
        let inverse = (BigUint::from(1u8) << WORD_BITS).modinv(&modulus).unwrap();
        (&modulus >> 100) * inverse % modulus
    }

    #[test]
    fn smallest_and_largest_rounding_errors_decode_at_max_clients() {
        for max_clients in [1023, 1024, 65_535, 65_536, 262_143, MAX_CLIENTS] {
            for (coefficient, expected_error) in [
                (BigUint::ZERO, 0),
                (construct_worst_coefficient(), max_clients),
            ] {
                let mask = round_coefficient(&coefficient);
                let sum_mask = round_coefficient(&(coefficient * max_clients));
                let error = sum_mask.get_word(0) - mask.get_word(0) * max_clients.into();
                assert_eq!(error, Word::from_signed(expected_error.into()));

                for value_bits in [2, 16, 32] {
                    let layout = Layout::new(3, value_bits, max_clients).unwrap();
                    for value in [layout.shape.min_value(), layout.shape.max_value()] {
                        let packing = layout.get_packing();
                        let slot = Word::from_signed(
                            i64::from(value) - i64::from(layout.shape.min_value()),
                        );
                        let slots = (0..packing.slot_count).fold(Word::default(), |word, _| {
                            word * (1 << layout.shape.sum_bits()) + slot
                        });
                        let upload = slots * (2 << max_clients.ilog2()) + mask.get_word(0);
                        let words = [(upload * max_clients.into()).to_bytes()];
                        let mut sums = vec![0; packing.slot_count];
                        packing.unpack_masked(&words, &sum_mask, max_clients, &mut sums);
                        let expected = i64::from(value) * i64::from(max_clients);
                        assert_eq!(sums, vec![expected; packing.slot_count], "{layout:?}");
                    }
                }
            }
        }
    }
}
