//! The linear Ring-SIS hash `h = sum(g_b * x_b)` in `Z[X] / (X^4096 + 1)`.
//!
//! `x_b` is block b of the input, and `g_b` is a public polynomial with uniform signed 58-bit
//! coefficients. Invariant: h is exact over the integers, so it adds across inputs. It hides
//! nothing, and is collision resistant only for inputs that pass a range check.

use crate::buffer::Buffer;
use crate::keystream::Keystream;
use crate::modular::{Coefficient, add_products, scale_residues};
use crate::ntt::{transform_forward, transform_inverse};
use crate::prime::{PRIMES, Prime};
use crate::simd::dispatch;
use crate::stored::v1::word::Word;

pub(crate) const HASH_DEGREE: usize = 4096;

/// Returns the width of a signed coefficient of h, for `length` signed `value_bits`-bit values.
///
/// Each value enters each coefficient once, so the magnitude is at most `2^(result - 1)`.
pub(crate) fn get_hash_bits(length: usize, value_bits: u32) -> u32 {
    MULTIPLIER_BITS - 1 + value_bits + length.next_power_of_two().ilog2()
}

/// Hashes signed `value_bits`-bit values. The coefficients are in two's complement.
pub(crate) fn compute_hash(values: &[i64], value_bits: u32) -> Buffer<Word> {
    let basis = select_basis(get_hash_bits(values.len(), value_bits));
    let mut terms: Vec<Buffer<u32>> = basis.iter().map(|_| Buffer::new(HASH_DEGREE)).collect();
    let mut block = Buffer::<i64>::new(HASH_DEGREE);
    let mut multiplier = Buffer::<i64>::new(HASH_DEGREE);
    let mut block_residues = Buffer::new(HASH_DEGREE);
    let mut multiplier_residues = Buffer::new(HASH_DEGREE);
    let mut multipliers = Keystream::new("onesum v1 commitment polynomial", &[], 0);

    for values in values.chunks(HASH_DEGREE) {
        let (prefix, padding) = block.split_at_mut(values.len());
        prefix.copy_from_slice(values);
        padding.fill(0);
        sample_multiplier(&mut multipliers, &mut multiplier);
        for (&prime, terms) in basis.iter().zip(&mut terms) {
            i64::write_residues(prime, &block, &mut block_residues);
            transform_forward(prime, &mut block_residues);
            i64::write_residues(prime, &multiplier, &mut multiplier_residues);
            transform_forward(prime, &mut multiplier_residues);
            add_products(prime, terms, &block_residues, &multiplier_residues);
        }
    }
    for (&prime, terms) in basis.iter().zip(&mut terms) {
        let factor =
            prime.compute_crt_factor(basis, HASH_DEGREE, i64::RADIX_POWER + i64::RADIX_POWER);
        scale_residues(prime, terms, factor);
        transform_inverse(prime, terms);
    }
    reconstruct_integers(basis, &terms)
}

/// Reads the next `g_b`.
fn sample_multiplier(keystream: &mut Keystream, coefficients: &mut [i64]) {
    keystream.fill(coefficients);
    dispatch!(|_simd| for coefficient in coefficients {
        *coefficient >>= i64::BITS - MULTIPLIER_BITS;
    });
}

/// The largest width at which two coefficients fit one scalar for 65,535 sums of 2^21 `i32` values.
const MULTIPLIER_BITS: u32 = 58;

/// Returns the fewest primes whose product Q exceeds `2^(hash_bits + 1)`, so that `|h| < Q / 4`.
fn select_basis(hash_bits: u32) -> &'static [Prime] {
    // The product of the first k primes exceeds 2^(30k - 1).
    &PRIMES[..(hash_bits + 2).div_ceil(30) as usize]
}

/// Computes `h = sum(term * Q / prime) - Q * round(sum(term / prime))` for each coefficient.
///
/// The sum of fractions is within 1/4 of an integer, so 60-bit fixed point rounds it correctly.
fn reconstruct_integers(basis: &[Prime], terms: &[Buffer<u32>]) -> Buffer<Word> {
    const FRACTION_BITS: u32 = 60;
    let multiply_primes = |skipped_index: Option<usize>| {
        let primes = basis
            .iter()
            .filter(|prime| Some(prime.index) != skipped_index);
        primes.fold(Word::from_signed(1), |product, prime| {
            product * prime.value.into()
        })
    };
    let mut integers = Buffer::<Word>::new(HASH_DEGREE);
    let mut fractions = Buffer::<u64>::new(HASH_DEGREE);
    for (prime, terms) in basis.iter().zip(terms) {
        let cofactor = multiply_primes(Some(prime.index));
        let reciprocal = (1 << FRACTION_BITS) / u64::from(prime.value);
        for ((integer, fraction), &term) in integers
            .iter_mut()
            .zip(fractions.iter_mut())
            .zip(terms.iter())
        {
            *integer = *integer + cofactor * term.into();
            *fraction += reciprocal * u64::from(term);
        }
    }
    let product = multiply_primes(None);
    for (integer, fraction) in integers.iter_mut().zip(fractions.iter()) {
        *integer = *integer - product * ((fraction + (1 << (FRACTION_BITS - 1))) >> FRACTION_BITS);
    }
    integers
}
