//! Integers modulo 2^256, which hold a coefficient of the hash or a packed scalar.

use std::ops::{Add, Mul, Sub};

use bytemuck::{Pod, Zeroable};

/// Four 64-bit limbs, least significant first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Pod, Zeroable)]
#[repr(transparent)]
pub(crate) struct Word(pub [u64; 4]);

impl Word {
    #[inline]
    pub fn to_bytes(self) -> [u8; 32] {
        let mut bytes = [0; 32];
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
