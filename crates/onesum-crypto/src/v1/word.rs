//! Integers modulo 2^256, stored as 32 little-endian bytes: the unit of an upload.

use std::ops::{Add, Mul, Sub};

use bytemuck::{Pod, Zeroable};

/// The size of one word of an upload in bytes.
pub const WORD_SIZE: usize = 32;

pub(crate) const WORD_BITS: u32 = 256;

/// Adds `addend` to `sum` word by word, modulo 2^256. The slices may have any alignment.
///
/// # Panics
///
/// If the lengths differ or are not a multiple of [`WORD_SIZE`].
pub fn add_masked(sum: &mut [u8], addend: &[u8]) {
    add_in_one_pass(sum, [addend]);
}

/// Adds each of `addends` as [`add_masked`] does, but faster if they are not in cache.
pub fn add_masked_batch(sum: &mut [u8], addends: &[&[u8]]) {
    /// One sequential read leaves half of a core's memory bandwidth unused. Many more than four
    /// aligned reads evict each other from the first-level cache. See journal/masked-addition.md.
    const ADDENDS_PER_PASS: usize = 4;

    let (groups, remainder) = addends.as_chunks::<ADDENDS_PER_PASS>();
    for group in groups {
        add_in_one_pass(sum, *group);
    }
    match *remainder {
        [first, second, third] => add_in_one_pass(sum, [first, second, third]),
        [first, second] => add_in_one_pass(sum, [first, second]),
        _ => remainder.iter().for_each(|addend| add_masked(sum, addend)),
    }
}

fn add_in_one_pass<const ADDEND_COUNT: usize>(sum: &mut [u8], addends: [&[u8]; ADDEND_COUNT]) {
    for addend in addends {
        assert!(
            sum.len() == addend.len() && sum.len().is_multiple_of(WORD_SIZE),
            "sum has {} bytes and addend has {}; expected the same multiple of {WORD_SIZE}",
            sum.len(),
            addend.len(),
        );
    }
    let sums = sum.as_chunks_mut().0;
    let addends = addends.map(|addend| &addend.as_chunks().0[..sums.len()]);
    for (index, sum) in sums.iter_mut().enumerate() {
        let words = addends.iter().map(|words| Word::from_bytes(&words[index]));
        *sum = words.fold(Word::from_bytes(sum), Add::add).to_bytes();
    }
}

/// Four 64-bit limbs, least significant first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Pod, Zeroable)]
#[repr(transparent)]
pub(crate) struct Word(pub [u64; 4]);

impl Word {
    #[inline]
    pub fn from_bytes(bytes: &[u8; WORD_SIZE]) -> Self {
        let limbs = bytes.as_chunks().0;
        Self(std::array::from_fn(|index| {
            u64::from_le_bytes(limbs[index])
        }))
    }

    #[inline]
    pub fn to_bytes(self) -> [u8; WORD_SIZE] {
        let mut bytes = [0; WORD_SIZE];
        bytes.copy_from_slice(self.0.map(u64::to_le_bytes).as_flattened());
        bytes
    }

    /// Two's complement.
    #[inline]
    pub fn from_signed(value: i64) -> Self {
        let sign = (value >> 63).cast_unsigned();
        Self([value.cast_unsigned(), sign, sign, sign])
    }
}

impl Mul<u64> for Word {
    type Output = Self;

    #[inline]
    fn mul(mut self, factor: u64) -> Self {
        let mut carry = 0;
        for limb in &mut self.0 {
            (*limb, carry) = limb.carrying_mul(factor, carry);
        }
        self
    }
}

impl Add for Word {
    type Output = Self;

    #[inline]
    fn add(mut self, other: Self) -> Self {
        let mut carry = false;
        for (limb, other) in self.0.iter_mut().zip(other.0) {
            (*limb, carry) = limb.carrying_add(other, carry);
        }
        self
    }
}

impl Sub for Word {
    type Output = Self;

    #[inline]
    fn sub(mut self, other: Self) -> Self {
        let mut borrow = false;
        for (limb, other) in self.0.iter_mut().zip(other.0) {
            (*limb, borrow) = limb.borrowing_sub(other, borrow);
        }
        self
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn batch_of_any_length_equals_single_additions() {
        let mut rng = StdRng::seed_from_u64(1);
        let mut bodies: [[u8; 3 * WORD_SIZE]; 11] = rng.random();
        bodies[1].fill(0xff);
        let addends = bodies.each_ref().map(|body| body.as_slice());
        let mut expected = [1; 3 * WORD_SIZE];
        for (count, next_addend) in addends.iter().enumerate() {
            let mut sum = [1; 3 * WORD_SIZE];
            add_masked_batch(&mut sum, &addends[..count]);
            assert_eq!(sum, expected, "{count} addends");
            add_masked(&mut expected, next_addend);
        }
    }
}
