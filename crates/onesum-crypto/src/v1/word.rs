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
    assert!(
        sum.len() == addend.len() && sum.len().is_multiple_of(WORD_SIZE),
        "sum has {} bytes and addend has {}; expected the same multiple of {WORD_SIZE}",
        sum.len(),
        addend.len()
    );
    for (sum, addend) in sum.as_chunks_mut().0.iter_mut().zip(addend.as_chunks().0) {
        *sum = (Word::from_bytes(sum) + Word::from_bytes(addend)).to_bytes();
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
