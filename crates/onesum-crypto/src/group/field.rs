//! The field modulo `2^255 - 19`, without a branch or an address that depends on an element.

use bytemuck::{Pod, Zeroable};
use subtle::{Choice, ConditionallySelectable, ConstantTimeEq};

pub(crate) const LIMB_MASK: u64 = (1 << 51) - 1;

/// The limbs of `4p`.
pub(crate) const SUBTRACTION_BIAS: [u64; 5] = {
    let mut limbs = [4 * LIMB_MASK; 5];
    limbs[0] -= 4 * 18;
    limbs
};

/// Arithmetic modulo `p = 2^255 - 19` on one or more lanes. If two factors are sums or differences of
/// `m` and `n` products, neither number may exceed 4, and `m * n` may not exceed 12.
pub(crate) trait Field: Copy {
    fn splat(element: &Element) -> Self;
    fn add(self, other: Self) -> Self;
    /// `other` is a product. For an [`Element`], it may be the sum of two products.
    fn subtract(self, other: Self) -> Self;
    fn multiply(self, other: Self) -> Self;
    fn square(self) -> Self;

    /// Like [`Self::multiply`], but never a call. It is for the innermost loops.
    #[inline(always)]
    fn multiply_inlined(self, other: Self) -> Self {
        self.multiply(other)
    }
}

/// Five limbs in base 2^51. The limbs of a factor must be below 2^54.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(transparent)]
pub(crate) struct Element(pub [u64; 5]);

pub(crate) const ZERO: Element = Element::from_integer(0);
pub(crate) const ONE: Element = Element::from_integer(1);
pub(crate) const HALF: Element = Element::from_integer(2).invert();
pub(crate) const CURVE_D: Element = multiply_elements(
    Element::from_integer(121_665).negate(),
    Element::from_integer(121_666).invert(),
);
pub(crate) const TWICE_CURVE_D: Element = multiply_elements(CURVE_D, Element::from_integer(2));
pub(crate) const SQRT_MINUS_ONE: Element = Element::from_integer(2).raise_to_power(253, 5);
/// `1 / sqrt(-1 - d)`, of either sign.
pub(crate) const INVERSE_ROOT_OF_A_MINUS_D: Element = {
    let [a, b, c, d, e] = CURVE_D.0;
    Element([a + 1, b, c, d, e]).negate().raise_to_power(252, 3)
};

impl Element {
    const fn from_integer(value: u64) -> Self {
        Self([value, 0, 0, 0, 0])
    }

    /// Returns `self^(2^bit_count - subtrahend)`.
    const fn raise_to_power(self, mut bit_count: u32, subtrahend: u8) -> Self {
        let mut power = ONE;
        while bit_count > 0 {
            bit_count -= 1;
            power = multiply_elements(power, power);
            if bit_count >= 8 || subtrahend.wrapping_neg() >> bit_count & 1 == 1 {
                power = multiply_elements(power, self);
            }
        }
        power
    }

    pub const fn invert(self) -> Self {
        self.raise_to_power(255, 21)
    }

    pub const fn negate(self) -> Self {
        let (mut columns, mut index) = ([0; 5], 0);
        while index < 5 {
            columns[index] = (SUBTRACTION_BIAS[index] - self.0[index]) as u128;
            index += 1;
        }
        propagate_carries(columns)
    }

    /// Ignores bit 255 of `bytes`.
    pub fn from_bytes(bytes: &[u8; 32]) -> Self {
        let [a, b, c, d]: [u64; 4] = bytemuck::cast(*bytes);
        let limbs = [
            a,
            a >> 51 | b << 13,
            b >> 38 | c << 26,
            c >> 25 | d << 39,
            d >> 12,
        ];
        Self(limbs.map(|limb| limb & LIMB_MASK))
    }

    pub fn to_bytes(self) -> [u8; 32] {
        let mut limbs = propagate_carries(self.0.map(u128::from)).0;
        let mut carry = 19 * limbs.iter().fold(19, |carry, limb| (limb + carry) >> 51);
        for limb in &mut limbs {
            carry += *limb;
            (*limb, carry) = (carry & LIMB_MASK, carry >> 51);
        }
        let [a, b, c, d, e] = limbs;
        bytemuck::cast([
            a | b << 51,
            b >> 13 | c << 38,
            c >> 26 | d << 25,
            d >> 39 | e << 12,
        ])
    }

    pub fn is_negative(self) -> Choice {
        Choice::from(self.to_bytes()[0] & 1)
    }

    pub fn is_zero(self) -> Choice {
        let [a, b, c, d]: [u64; 4] = bytemuck::cast(self.to_bytes());
        (a | b | c | d).ct_eq(&0)
    }

    pub fn negate_if(self, choice: Choice) -> Self {
        Self::conditional_select(&self, &self.negate(), choice)
    }

    pub fn to_absolute(self) -> Self {
        self.negate_if(self.is_negative())
    }
}

impl ConditionallySelectable for Element {
    fn conditional_select(unset: &Self, set: &Self, choice: Choice) -> Self {
        Self(std::array::from_fn(|index| {
            u64::conditional_select(&unset.0[index], &set.0[index], choice)
        }))
    }
}

#[inline(always)]
pub(super) const fn propagate_carries([a, b, c, d, e]: [u128; 5]) -> Element {
    let [a, b, c, d, e] = [
        (a as u64 & LIMB_MASK) + 19 * (e >> 51) as u64,
        (b as u64 & LIMB_MASK) + (a >> 51) as u64,
        (c as u64 & LIMB_MASK) + (b >> 51) as u64,
        (d as u64 & LIMB_MASK) + (c >> 51) as u64,
        (e as u64 & LIMB_MASK) + (d >> 51) as u64,
    ];
    Element([
        (a & LIMB_MASK) + 19 * (e >> 51),
        (b & LIMB_MASK) + (a >> 51),
        (c & LIMB_MASK) + (b >> 51),
        (d & LIMB_MASK) + (c >> 51),
        (e & LIMB_MASK) + (d >> 51),
    ])
}

#[inline(always)]
const fn sum_limb_products<const COUNT: usize>(left: [u64; COUNT], right: [u64; COUNT]) -> u128 {
    let (mut sum, mut index) = (0, 0);
    while index < COUNT {
        sum += left[index] as u128 * right[index] as u128;
        index += 1;
    }
    sum
}

#[inline(always)]
const fn multiply_elements(Element(left): Element, Element([a, b, c, d, e]): Element) -> Element {
    propagate_carries([
        sum_limb_products(left, [a, 19 * e, 19 * d, 19 * c, 19 * b]),
        sum_limb_products(left, [b, a, 19 * e, 19 * d, 19 * c]),
        sum_limb_products(left, [c, b, a, 19 * e, 19 * d]),
        sum_limb_products(left, [d, c, b, a, 19 * e]),
        sum_limb_products(left, [e, d, c, b, a]),
    ])
}

impl Field for Element {
    #[inline(always)]
    fn splat(element: &Element) -> Self {
        *element
    }

    #[inline(always)]
    fn add(self, other: Self) -> Self {
        Self(std::array::from_fn(|index| self.0[index] + other.0[index]))
    }

    #[inline(always)]
    fn subtract(self, other: Self) -> Self {
        Self(std::array::from_fn(|index| {
            self.0[index] + SUBTRACTION_BIAS[index] - other.0[index]
        }))
    }

    #[inline(always)]
    fn multiply(self, other: Self) -> Self {
        multiply_elements(self, other)
    }

    #[inline(always)]
    fn square(self) -> Self {
        let [a, b, c, d, e] = self.0;
        propagate_carries([
            sum_limb_products([a, 2 * b, 2 * c], [a, 19 * e, 19 * d]),
            sum_limb_products([2 * a, 2 * c, d], [b, 19 * e, 19 * d]),
            sum_limb_products([2 * a, b, 2 * d], [c, b, 19 * e]),
            sum_limb_products([2 * a, 2 * b, e], [d, c, 19 * e]),
            sum_limb_products([2 * a, 2 * b, c], [e, d, c]),
        ])
    }
}
