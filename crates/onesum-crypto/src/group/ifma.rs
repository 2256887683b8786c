//! The field on eight lanes of AVX-512 IFMA, for servers and load generators.

// Intrinsics need `unsafe`.
#![allow(unsafe_code)]

use std::arch::x86_64::*;

use bytemuck::{Pod, Zeroable};

use super::field::{Element, Field, LIMB_MASK, SUBTRACTION_BIAS, propagate_carries};
use super::lanes::Lanes;

/// Eight elements in base 2^51. Every limb is below 2^52.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(transparent)]
pub(super) struct IfmaLanes([__m512i; 5]);

impl IfmaLanes {
    #[inline(always)]
    fn propagate_carries(self) -> Self {
        let mut limbs = self.0;
        // SAFETY: the invariant of `lanes`.
        unsafe {
            for index in 0..5 {
                let low = _mm512_and_si512(self.0[index], _mm512_set1_epi64(LIMB_MASK as i64));
                let carry = _mm512_srli_epi64::<51>(self.0[(index + 4) % 5]);
                limbs[index] = match index {
                    0 => _mm512_madd52lo_epu64(low, carry, _mm512_set1_epi64(19)),
                    _ => _mm512_add_epi64(low, carry),
                };
            }
        }
        Self(limbs)
    }

    #[inline(always)]
    fn from_columns(columns: [__m512i; 10]) -> Self {
        let mut limbs = Self::zeroed();
        // SAFETY: the invariant of `lanes`.
        unsafe {
            for index in 0..5 {
                let high = _mm512_mullo_epi64(columns[index + 5], _mm512_set1_epi64(19));
                limbs.0[index] = _mm512_add_epi64(columns[index], high);
            }
        }
        limbs.propagate_carries()
    }
}

impl Field for IfmaLanes {
    #[inline(always)]
    fn splat(element: &Element) -> Self {
        Self::broadcast_limbs(&Self::encode_element(element))
    }

    #[inline(always)]
    fn add(mut self, other: Self) -> Self {
        for index in 0..5 {
            // SAFETY: the invariant of `lanes`.
            self.0[index] = unsafe { _mm512_add_epi64(self.0[index], other.0[index]) };
        }
        self.propagate_carries()
    }

    #[inline(always)]
    fn subtract(self, other: Self) -> Self {
        let mut negated = Self::broadcast_limbs(&SUBTRACTION_BIAS);
        for index in 0..5 {
            // SAFETY: the invariant of `lanes`.
            negated.0[index] = unsafe { _mm512_sub_epi64(negated.0[index], other.0[index]) };
        }
        self.add(negated)
    }

    /// The high half of a product has the weight 2^52, so those sums are doubled.
    #[inline(always)]
    fn multiply(self, other: Self) -> Self {
        let mut columns = <[__m512i; 10]>::zeroed();
        // SAFETY: the invariant of `lanes`.
        unsafe {
            for left in 0..5 {
                for right in 0..5 {
                    let column = &mut columns[left + right + 1];
                    *column = _mm512_madd52hi_epu64(*column, self.0[left], other.0[right]);
                }
            }
            for column in &mut columns {
                *column = _mm512_add_epi64(*column, *column);
            }
            for left in 0..5 {
                for right in 0..5 {
                    let column = &mut columns[left + right];
                    *column = _mm512_madd52lo_epu64(*column, self.0[left], other.0[right]);
                }
            }
        }
        Self::from_columns(columns)
    }

    #[inline(always)]
    fn square(self) -> Self {
        let [mut single, mut double, mut quadruple] = <[[__m512i; 10]; 3]>::zeroed();
        // SAFETY: the invariant of `lanes`.
        unsafe {
            for left in 0..5 {
                for right in 0..5 {
                    let (index, a, b) = (left + right, self.0[left], self.0[right]);
                    if left == right {
                        single[index] = _mm512_madd52lo_epu64(single[index], a, b);
                        double[index + 1] = _mm512_madd52hi_epu64(double[index + 1], a, b);
                    } else if left < right {
                        double[index] = _mm512_madd52lo_epu64(double[index], a, b);
                        quadruple[index + 1] = _mm512_madd52hi_epu64(quadruple[index + 1], a, b);
                    }
                }
            }
            for index in 0..10 {
                let sum = _mm512_add_epi64(single[index], _mm512_slli_epi64::<2>(quadruple[index]));
                single[index] = _mm512_add_epi64(sum, _mm512_slli_epi64::<1>(double[index]));
            }
        }
        Self::from_columns(single)
    }
}

impl Lanes for IfmaLanes {
    type Vector = __m512i;
    type Limbs = [u64; 5];

    #[inline(always)]
    fn encode_element(Element([a, b, c, d, e]): &Element) -> Self::Limbs {
        propagate_carries([*a as u128, *b as u128, *c as u128, *d as u128, *e as u128]).0
    }

    #[inline(always)]
    fn decode_element(limbs: &Self::Limbs) -> Element {
        Element(*limbs)
    }
}
