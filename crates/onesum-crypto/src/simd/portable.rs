//! One lane in plain Rust. The compiler may vectorize the loops around it.

use super::{Simd, WideTotals};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Portable;

impl Simd for Portable {
    const HAS_FMA: bool = false;

    type Vector = u32;

    #[inline(always)]
    fn splat(self, value: u32) -> u32 {
        value
    }

    #[inline(always)]
    fn add(self, left: u32, right: u32) -> u32 {
        left.wrapping_add(right)
    }

    #[inline(always)]
    fn subtract(self, left: u32, right: u32) -> u32 {
        left.wrapping_sub(right)
    }

    #[inline(always)]
    fn count_byte_bits(self, value: u32, weight: i8) -> u32 {
        let bits = value ^ i32::from(weight >> 7).cast_unsigned();
        let pairs = bits.wrapping_sub(bits >> 1 & 0x5555_5555);
        let nibbles = (pairs & 0x3333_3333).wrapping_add(pairs >> 2 & 0x3333_3333);
        (nibbles.wrapping_add(nibbles >> 4) & 0x0f0f_0f0f)
            .wrapping_mul(weight.unsigned_abs().into())
    }

    #[inline(always)]
    fn and(self, left: u32, right: u32) -> u32 {
        left & right
    }

    #[inline(always)]
    fn shift_right(self, value: u32, bit_count: u32) -> u32 {
        value >> bit_count
    }

    #[inline(always)]
    fn max(self, left: u32, right: u32) -> u32 {
        std::hint::select_unpredictable(left < right, right, left)
    }

    #[inline(always)]
    fn add_wide(self, totals: WideTotals<Self>, sums: [u32; 2]) -> WideTotals<Self> {
        let ([wrapped, high], sum): ([u64; 2], u64) =
            (bytemuck::cast(totals), bytemuck::cast(sums));
        bytemuck::cast([wrapped.wrapping_add(sum), high + (sum >> 32)])
    }

    #[inline(always)]
    fn reduce_once(self, value: u32, bound: u32) -> u32 {
        std::hint::select_unpredictable(value < bound, value, value.wrapping_sub(bound))
    }

    #[inline(always)]
    fn load_byte_pairs(self, low: &[i8], high: &[i8]) -> u32 {
        bytemuck::cast([i16::from(low[0]), i16::from(high[0])])
    }

    #[inline(always)]
    fn multiply_halves(self, left: u32, right: u32) -> u32 {
        let [a, b, c, d] = bytemuck::cast::<_, [i16; 4]>([left, right]).map(i32::from);
        (a * c).wrapping_add(b * d).cast_unsigned()
    }

    #[inline(always)]
    fn multiply_low(self, left: u32, right: u32) -> u32 {
        left.wrapping_mul(right)
    }

    #[inline(always)]
    fn multiply_high(self, left: u32, right: u32) -> u32 {
        left.carrying_mul(right, 0).1
    }

    #[inline(always)]
    fn multiply_add_wide(self, sums: [u32; 2], left: u32, right: u32) -> [u32; 2] {
        let sum: u64 = bytemuck::cast(sums);
        bytemuck::cast(sum.wrapping_add(u64::from(left) * u64::from(right)))
    }

    #[inline(always)]
    fn split_wide(self, sums: [u32; 2]) -> [u32; 2] {
        sums
    }

    #[inline(always)]
    fn load_repeated(self, source: &[u32], _period: usize) -> u32 {
        source[0]
    }

    #[inline(always)]
    fn interleave(self, pair: [u32; 2]) -> [u32; 2] {
        pair
    }

    #[inline(always)]
    fn deinterleave(self, pair: [u32; 2]) -> [u32; 2] {
        pair
    }
}
