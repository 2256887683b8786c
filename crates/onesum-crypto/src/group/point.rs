//! Points of ristretto255.

use bytemuck::{Pod, Zeroable};

use super::field::{Element, Field, ONE, TWICE_CURVE_D, ZERO};

/// The extended coordinates `[X, Y, Z, T]`.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(transparent)]
pub(crate) struct Point<F = Element>(pub [F; 4]);

pub(crate) const IDENTITY: Point = Point([ZERO, ONE, ONE, ZERO]);

impl<F: Field> Point<F> {
    /// Returns `E`, `F`, `G` and `H` of the addition formula by Hisil, Wong, Carter and Dawson.
    #[inline(always)]
    fn combine_products(minus: F, plus: F, cross: F, z: F) -> [F; 4] {
        [
            plus.subtract(minus),
            z.subtract(cross),
            z.add(cross),
            plus.add(minus),
        ]
    }

    /// Adds the elements of a [`super::table::Addend`], with seven multiplications.
    #[inline(always)]
    pub fn add_affine(self, [plus, minus, cross]: [F; 3]) -> Self {
        let [x, y, z, t] = self.0;
        let (minus, plus) = (
            y.subtract(x).multiply_inlined(minus),
            y.add(x).multiply_inlined(plus),
        );
        let [e, f, g, h] = Self::combine_products(minus, plus, t.multiply_inlined(cross), z);
        Self([
            f.multiply_inlined(e),
            g.multiply_inlined(h),
            f.multiply_inlined(g),
            e.multiply_inlined(h),
        ])
    }

    #[inline(always)]
    pub fn add_point(self, other: Self) -> Self {
        let ([x, y, z, t], [other_x, other_y, other_z, other_t]) = (self.0, other.0);
        let z = z.multiply(other_z);
        let [e, f, g, h] = Self::combine_products(
            y.subtract(x).multiply(other_y.subtract(other_x)),
            y.add(x).multiply(other_y.add(other_x)),
            t.multiply(other_t).multiply(F::splat(&TWICE_CURVE_D)),
            z.add(z),
        );
        Self([f.multiply(e), g.multiply(h), f.multiply(g), e.multiply(h)])
    }

    /// Returns `2^exponent * self`.
    #[inline(always)]
    pub fn multiply_by_power_of_two(mut self, exponent: u32) -> Self {
        for index in 1..=exponent {
            let [x, y, z, t] = self.0;
            let (a, b, c) = (x.square(), y.square(), z.square());
            let (g, h) = (a.subtract(b), a.add(b));
            let (e, f) = (h.subtract(x.add(y).square()), c.add(c).add(g));
            // A doubling does not read `T`.
            let t = if index == exponent { e.multiply(h) } else { t };
            self = Self([e.multiply(f), g.multiply(h), f.multiply(g), t]);
        }
        self
    }
}

impl Point {
    pub fn negate(self) -> Self {
        let [x, y, z, t] = self.0;
        Self([x.negate(), y, z, t.negate()])
    }

    /// Whether this is the identity of ristretto255, which has four representatives.
    pub fn is_identity(self) -> bool {
        (self.0[0].is_zero() | self.0[1].is_zero()).into()
    }
}
