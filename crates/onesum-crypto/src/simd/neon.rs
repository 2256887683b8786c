//! NEON. Targets for aarch64 enable it by default, so kernels need no `target_feature`.

use std::arch::aarch64::*;
use std::arch::is_aarch64_feature_detected;

use super::{Simd, WideTotals};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Neon(());

impl Neon {
    pub fn detect() -> Option<Self> {
        is_aarch64_feature_detected!("neon").then_some(Self(()))
    }
}

impl Simd for Neon {
    type Vector = uint32x4_t;

    #[inline(always)]
    fn splat(self, value: u32) -> uint32x4_t {
        // SAFETY: `self` proves that the processor has NEON.
        unsafe { vdupq_n_u32(value) }
    }

    #[inline(always)]
    fn add(self, left: uint32x4_t, right: uint32x4_t) -> uint32x4_t {
        // SAFETY: `self` proves that the processor has NEON.
        unsafe { vaddq_u32(left, right) }
    }

    #[inline(always)]
    fn subtract(self, left: uint32x4_t, right: uint32x4_t) -> uint32x4_t {
        // SAFETY: `self` proves that the processor has NEON.
        unsafe { vsubq_u32(left, right) }
    }

    #[inline(always)]
    fn add_octets(self, left: [i32; 8], right: [i32; 8]) -> [i32; 8] {
        let [a, b, c, d]: [uint32x4_t; 4] = bytemuck::cast([left, right]);
        bytemuck::cast([self.add(a, c), self.add(b, d)])
    }

    #[inline(always)]
    fn count_byte_bits(self, value: uint32x4_t, weight: i8) -> uint32x4_t {
        // SAFETY: `self` proves that the processor has NEON.
        unsafe {
            let bits = veorq_u8(
                vreinterpretq_u8_u32(value),
                vdupq_n_u8((weight >> 7).cast_unsigned()),
            );
            vreinterpretq_u32_u8(vmulq_u8(vcntq_u8(bits), vdupq_n_u8(weight.unsigned_abs())))
        }
    }

    #[inline(always)]
    fn and(self, left: uint32x4_t, right: uint32x4_t) -> uint32x4_t {
        // SAFETY: `self` proves that the processor has NEON.
        unsafe { vandq_u32(left, right) }
    }

    #[inline(always)]
    fn shift_right(self, value: uint32x4_t, bit_count: u32) -> uint32x4_t {
        // SAFETY: `self` proves that the processor has NEON.
        unsafe { vshlq_u32(value, vdupq_n_s32(-bit_count.cast_signed())) }
    }

    #[inline(always)]
    fn max(self, left: uint32x4_t, right: uint32x4_t) -> uint32x4_t {
        // SAFETY: `self` proves that the processor has NEON.
        unsafe { vmaxq_u32(left, right) }
    }

    #[inline(always)]
    fn add_wide(self, totals: WideTotals<Self>, sums: [uint32x4_t; 2]) -> WideTotals<Self> {
        let [mut wrapped, zero, mut high, _]: [uint64x2_t; 4] = bytemuck::cast(totals);
        for sum in sums {
            // SAFETY: `self` proves that the processor has NEON.
            unsafe {
                wrapped = vaddq_u64(wrapped, vreinterpretq_u64_u32(sum));
                high = vsraq_n_u64::<32>(high, vreinterpretq_u64_u32(sum));
            }
        }
        bytemuck::cast([wrapped, zero, high, zero])
    }

    #[inline(always)]
    fn reduce_once(self, value: uint32x4_t, bound: uint32x4_t) -> uint32x4_t {
        // SAFETY: `self` proves that the processor has NEON.
        unsafe { vminq_u32(value, self.subtract(value, bound)) }
    }

    #[inline(always)]
    fn load_byte_pairs(self, low: &[i8], high: &[i8]) -> uint32x4_t {
        bytemuck::cast([0, 1, 2, 3].map(|index| [i16::from(low[index]), i16::from(high[index])]))
    }

    #[inline(always)]
    fn multiply_halves(self, left: uint32x4_t, right: uint32x4_t) -> uint32x4_t {
        let (left, right) = (bytemuck::cast(left), bytemuck::cast(right));
        // SAFETY: `self` proves that the processor has NEON.
        bytemuck::cast(unsafe {
            vpaddq_s32(
                vmull_s16(vget_low_s16(left), vget_low_s16(right)),
                vmull_high_s16(left, right),
            )
        })
    }

    #[inline(always)]
    fn multiply_low(self, left: uint32x4_t, right: uint32x4_t) -> uint32x4_t {
        // SAFETY: `self` proves that the processor has NEON.
        unsafe { vmulq_u32(left, right) }
    }

    #[inline(always)]
    fn multiply_high(self, left: uint32x4_t, right: uint32x4_t) -> uint32x4_t {
        // SAFETY: `self` proves that the processor has NEON.
        unsafe {
            let low = vmull_u32(vget_low_u32(left), vget_low_u32(right));
            let high = vmull_high_u32(left, right);
            vuzp2q_u32(vreinterpretq_u32_u64(low), vreinterpretq_u32_u64(high))
        }
    }

    #[inline(always)]
    fn multiply_add_wide(
        self,
        sums: [uint32x4_t; 2],
        left: uint32x4_t,
        right: uint32x4_t,
    ) -> [uint32x4_t; 2] {
        // SAFETY: `self` proves that the processor has NEON.
        unsafe {
            let low = vmlal_u32(
                vreinterpretq_u64_u32(sums[0]),
                vget_low_u32(left),
                vget_low_u32(right),
            );
            let high = vmlal_high_u32(vreinterpretq_u64_u32(sums[1]), left, right);
            [vreinterpretq_u32_u64(low), vreinterpretq_u32_u64(high)]
        }
    }

    #[inline(always)]
    fn split_wide(self, sums: [uint32x4_t; 2]) -> [uint32x4_t; 2] {
        self.deinterleave(sums)
    }

    #[inline(always)]
    fn load_repeated(self, source: &[u32], period: usize) -> uint32x4_t {
        match period {
            1 => self.splat(source[0]),
            2 => self.load(&[source[0], source[1], source[0], source[1]]),
            _ => self.load(source),
        }
    }

    #[inline(always)]
    fn interleave(self, [left, right]: [uint32x4_t; 2]) -> [uint32x4_t; 2] {
        // SAFETY: `self` proves that the processor has NEON.
        unsafe { [vzip1q_u32(left, right), vzip2q_u32(left, right)] }
    }

    #[inline(always)]
    fn deinterleave(self, [left, right]: [uint32x4_t; 2]) -> [uint32x4_t; 2] {
        // SAFETY: `self` proves that the processor has NEON.
        unsafe { [vuzp1q_u32(left, right), vuzp2q_u32(left, right)] }
    }
}
