//! The primes of the residue number system, and scalar arithmetic modulo them.
//!
//! `scripts/derive_constants.py` rederives the table.

use subtle::{Choice, ConditionallySelectable};

/// The largest supported ring degree.
pub(crate) const MAX_DEGREE: usize = 16384;

pub(crate) const PRIME_COUNT: usize = 10;

/// The largest primes below 2^30 that are 1 modulo `2 * MAX_DEGREE`, in descending order.
pub(crate) const PRIMES: [Prime; PRIME_COUNT] = [
    Prime::new(0, 1_073_643_521, 238_846),
    Prime::new(1, 1_073_479_681, 65_226),
    Prime::new(2, 1_073_184_769, 10_381),
    Prime::new(3, 1_073_053_697, 10_850),
    Prime::new(4, 1_072_857_089, 157_353),
    Prime::new(5, 1_072_496_641, 16_454),
    Prime::new(6, 1_071_513_601, 23_777),
    Prime::new(7, 1_071_415_297, 62_083),
    Prime::new(8, 1_071_087_617, 96_713),
    Prime::new(9, 1_070_727_169, 2_651),
];

#[derive(Clone, Copy, Debug)]
pub(crate) struct Prime {
    /// The index in [`PRIMES`].
    pub index: usize,
    pub value: u32,
    /// The smallest element of order `2 * MAX_DEGREE`.
    pub root: u32,
    /// The inverse of `value` modulo 2^32.
    pub inverse: u32,
    /// `floor(2^64 / value)`.
    reciprocal: u64,
}

impl Prime {
    pub const fn new(index: usize, value: u32, root: u32) -> Self {
        // The odd residues modulo 2^32 form a group of order 2^31.
        let inverse = value.wrapping_pow((1 << 31) - 1);
        Self {
            index,
            value,
            root,
            inverse,
            reciprocal: u64::MAX / value as u64,
        }
    }

    /// Variable time.
    pub fn reduce(self, value: i128) -> u32 {
        value.rem_euclid(self.value.into()) as u32
    }

    /// Returns the residue of `value`, whose magnitude is below 2^119, in constant time.
    pub fn reduce_secret(self, value: i128) -> u32 {
        let q = u64::from(self.value);
        // Barrett's reduction, to below 2q.
        let reduce_word = |word: u64| word - q * word.carrying_mul(self.reciprocal, 0).1;
        let positive = (value + (i128::from(q) << 90)).cast_unsigned();
        let residue = [32, 0]
            .into_iter()
            .fold(reduce_word((positive >> 64) as u64), |residue, shift| {
                reduce_word(residue << 32 | u64::from((positive >> shift) as u32))
            });
        let is_reduced = Choice::from((residue.wrapping_sub(q) >> 63) as u8);
        u64::conditional_select(&residue.wrapping_sub(q), &residue, is_reduced) as u32
    }

    /// Variable time.
    pub fn multiply(self, left: u32, right: u32) -> u32 {
        (u64::from(left) * u64::from(right) % u64::from(self.value)) as u32
    }

    /// Variable time.
    pub fn raise_to_power(self, base: u32, exponent: u32) -> u32 {
        (0..u32::BITS).rev().fold(1, |power, bit| {
            let square = self.multiply(power, power);
            if exponent >> bit & 1 == 1 {
                self.multiply(square, base)
            } else {
                square
            }
        })
    }

    /// Returns the factor that turns an inverse transform of Montgomery products into CRT terms.
    ///
    /// With Q the product of `basis`, it is `2^(32 * (radix_power + 1)) / (degree * Q / self)`, for
    /// operands that were divided by `2^(32 * radix_power)` in all. The terms `t` of a value `c`
    /// then satisfy `sum(t / prime) = c / Q` modulo 1.
    pub fn compute_crt_factor(self, basis: &[Prime], degree: usize, radix_power: u32) -> u32 {
        let radix = self.raise_to_power(self.reduce(1 << 32), radix_power + 1);
        self.multiply(radix, self.invert_cofactor(basis, degree as u32))
    }

    /// Returns the inverse of `factor * Q / self`, where Q is the product of `basis`.
    pub fn invert_cofactor(self, basis: &[Prime], factor: u32) -> u32 {
        let others = basis.iter().filter(|other| other.index != self.index);
        let divisor = others.fold(factor, |product, other| self.multiply(product, other.value));
        self.raise_to_power(divisor, self.value - 2)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn table_is_consistent() {
        for (index, prime) in PRIMES.into_iter().enumerate() {
            assert_eq!(prime.index, index);
            assert!(prime.value < 1 << 30);
            assert!((2..1 << 15).all(|divisor| prime.value % divisor != 0));
            assert_eq!(
                prime.raise_to_power(prime.root, MAX_DEGREE as u32),
                prime.value - 1
            );
            assert_eq!(prime.value.wrapping_mul(prime.inverse), 1);
        }
    }
}
