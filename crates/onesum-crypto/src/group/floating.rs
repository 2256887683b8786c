//! The field on six limbs of double precision, for processors with fused multiply-add and no IFMA.
//!
//! Limb `k` is a signed multiple of `2^POSITIONS[k]`. In a product, its magnitude is at most
//! `2^(POSITIONS[k + 1] - 1) * (1 + 2^-25)`. A sum of `n` products has the *size* `n`, and the sizes of
//! two factors may multiply to 12. Every operation is exact, or its rounding error is recovered. No
//! value is subnormal, so none takes longer. See journal/curve-arithmetic.md.

use bytemuck::{Pod, Zeroable};

use super::field::{Element, Field, propagate_carries};
use super::lanes::{Lanes, Vector};
use super::saturated::Saturated;

const LIMB_COUNT: usize = 6;

/// `ceil(42.5 * k)`, so that the positions of two limbs add up to at least that of their column.
const POSITIONS: [i32; LIMB_COUNT + 1] = [0, 43, 85, 128, 170, 213, 255];

/// Moves a multiple of 2^255 to the lowest limb.
const WRAP_FACTOR: f64 = 19.0 * compute_power_of_two(-255);

/// Arithmetic that rounds to the nearest double.
pub(super) trait Doubles: Vector {
    fn add(self, other: Self) -> Self;
    fn subtract(self, other: Self) -> Self;
    fn multiply(self, other: Self) -> Self;
    /// Returns `self * factor + addend`, with one rounding.
    fn multiply_add(self, factor: Self, addend: Self) -> Self;

    /// Returns `self`, which the compiler must compute after the previous such value. The order that
    /// it would choose spills most sums from the registers.
    fn fix_order(self) -> Self;

    /// Calls `operation` from one function that is never inlined, which keeps a point addition small.
    fn call_outlined<R>(operation: impl FnOnce() -> R) -> R;

    #[inline(always)]
    fn splat_double(value: f64) -> Self {
        Self::splat(value.to_bits())
    }
}

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(transparent)]
pub(super) struct Floating<V>([V; LIMB_COUNT]);

const fn compute_power_of_two(exponent: i32) -> f64 {
    f64::from_bits(((1023 + exponent) as u64) << 52)
}

/// Adding this rounds a value below `2^51` units of limb `index` to a whole number of them.
const fn get_rounding_bias(index: usize) -> f64 {
    1.5 * compute_power_of_two(52 + POSITIONS[index])
}

/// Repeats `$body` for each limb's `$index`, so that every condition on it is folded.
macro_rules! for_each_limb {
    ($index:ident $body:block) => {
        for_each_limb!($index $body 0 1 2 3 4 5)
    };
    ($index:ident $body:block $($value:literal)*) => {$({
        let $index: usize = $value;
        $body
    })*};
}

impl<V: Doubles> Floating<V> {
    /// Returns the sum of each column's products, as high parts in units of the next limb and low
    /// parts. A high part includes its rounding bias, and the next column's low part cancels that.
    ///
    /// A sum is below `78 * 12 * 2^41 < 2^51` of those units, so the high part keeps its exponent.
    #[inline(always)]
    fn sum_columns<const IS_SQUARE: bool>(&self, other: &Self) -> [[V; LIMB_COUNT]; 2] {
        let [mut highs, mut lows] = [self.0; 2];
        let mut wrapped = other.0;
        for_each_limb!(index { wrapped[index] = other.0[index].multiply(V::splat_double(WRAP_FACTOR)) });
        for_each_limb!(left_index {
            for_each_limb!(column {
                let right_index = (LIMB_COUNT + column - left_index) % LIMB_COUNT;
                let mut left = self.0[left_index];
                let right = if left_index > column { wrapped[right_index] } else { other.0[right_index] };
                if IS_SQUARE && left_index < right_index {
                    left = left.add(left);
                }
                if !IS_SQUARE || left_index <= right_index {
                    let bias = get_rounding_bias(column + 1);
                    let previous_bias = if column == 0 { 0.0 } else { get_rounding_bias(column) };
                    let (high, start) = match left_index > 0 {
                        true => (highs[column], highs[column]),
                        false => (V::splat_double(bias), V::splat_double(bias - previous_bias)),
                    };
                    highs[column] = left.multiply_add(right, high).fix_order();
                    let error = left.multiply_add(right, start.subtract(highs[column]));
                    lows[column] = if left_index > 0 { lows[column].add(error) } else { error }.fix_order();
                }
            });
        });
        [highs, lows]
    }

    /// The last column has no factor of 19, so its high part can wrap first, and exactly.
    #[inline(always)]
    fn compute_product<const IS_SQUARE: bool>(&self, other: &Self) -> Self {
        const LAST: usize = LIMB_COUNT - 1;

        let [mut highs, mut limbs] = self.sum_columns::<IS_SQUARE>(other);
        let last_bias = V::splat_double(get_rounding_bias(LIMB_COUNT));
        let wrap_factor = V::splat_double(WRAP_FACTOR);
        limbs[0] = highs[LAST]
            .subtract(last_bias)
            .multiply_add(wrap_factor, limbs[0]);
        highs[LAST] = last_bias;
        for_each_limb!(column {
            let sum = highs[column].add(limbs[column]);
            let carry = sum.subtract(highs[column]);
            limbs[column] = limbs[column].subtract(carry).fix_order();
            let next = (column + 1) % LIMB_COUNT;
            limbs[next] = match column {
                LAST => carry.multiply_add(wrap_factor, limbs[next]).fix_order(),
                _ => sum.add(limbs[next]),
            };
        });
        Self(limbs)
    }
}

impl<V: Doubles> Field for Floating<V> {
    #[inline(always)]
    fn splat(element: &Element) -> Self {
        Self::broadcast_limbs(&Self::encode_element(element))
    }

    #[inline(always)]
    fn add(mut self, other: Self) -> Self {
        for_each_limb!(index { self.0[index] = self.0[index].add(other.0[index]) });
        self
    }

    #[inline(always)]
    fn subtract(mut self, other: Self) -> Self {
        for_each_limb!(index { self.0[index] = self.0[index].subtract(other.0[index]) });
        self
    }

    #[inline(always)]
    fn multiply(self, other: Self) -> Self {
        V::call_outlined(
            #[inline(always)]
            || self.compute_product::<false>(&other),
        )
    }

    #[inline(always)]
    fn multiply_inlined(self, other: Self) -> Self {
        self.compute_product::<false>(&other)
    }

    #[inline(always)]
    fn square(self) -> Self {
        V::call_outlined(
            #[inline(always)]
            || self.compute_product::<true>(&self),
        )
    }
}

/// The conversions add and subtract the rounding bias, because a cast could compile to a branch.
impl<V: Doubles> Lanes for Floating<V> {
    type Vector = V;
    type Limbs = [f64; LIMB_COUNT];

    #[inline(always)]
    fn encode_element(element: &Element) -> Self::Limbs {
        let [a, b, c, d] = Saturated::splat(element).0;
        let fields = [a, a >> 43 | b << 21, b >> 21, c, c >> 42 | d << 22, d >> 21];
        let (mut integers, mut carry) = ([0; LIMB_COUNT], 0);
        for_each_limb!(index {
            let width = POSITIONS[index + 1] - POSITIONS[index];
            // The last field includes bit 255.
            let field_width = width + i32::from(index == LIMB_COUNT - 1);
            let sum = (fields[index] % (1 << field_width)).cast_signed() + carry;
            carry = (sum + (1 << (width - 1))) >> width;
            integers[index] = sum - (carry << width);
        });
        integers[0] += 19 * carry;
        let mut limbs = [0.0; LIMB_COUNT];
        for_each_limb!(index {
            let bias = get_rounding_bias(index);
            limbs[index] = f64::from_bits(bias.to_bits().wrapping_add_signed(integers[index])) - bias;
        });
        limbs
    }

    /// The size of `limbs` may be up to 12.
    #[inline(always)]
    fn decode_element(limbs: &Self::Limbs) -> Element {
        let mut integers = [0; LIMB_COUNT];
        for_each_limb!(index {
            let (bias, width) = (get_rounding_bias(index), POSITIONS[index + 1] - POSITIONS[index]);
            // Adding `8p` makes each limb positive.
            let modulus_limb = (1 << width) - if index == 0 { 19 } else { 1 };
            let biased = (limbs[index] + bias).to_bits() + 8 * modulus_limb;
            integers[index] = u128::from(biased - bias.to_bits());
        });
        let [a, b, c, d, e, f] = integers;
        propagate_carries([a + (b << 43), c << 34, d << 26, e << 17, f << 9])
    }
}
