//! Points of ristretto255, and their RFC 9496 encodings in batches.

use bytemuck::{Pod, Zeroable};
use subtle::ConditionallySelectable;

use super::field::{
    CURVE_D, Element, Field, HALF, ONE, SQRT_MINUS_ONE, TWICE_CURVE_D, ZERO, compute_inverse_roots,
};
use crate::buffer::collect_buffer;
use crate::constant_time::declassify;

pub(crate) type EncodedPoint = [u8; 32];

/// The extended coordinates `[X, Y, Z, T]`.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(transparent)]
pub(crate) struct Point<F = Element>(pub [F; 4]);

/// An affine point as `[(y + x) / 2, (y - x) / 2, d * x * y, -d * x * y]`.
pub(crate) type Addend = [Element; 4];

pub(crate) const IDENTITY: Point = Point([ZERO, ONE, ONE, ZERO]);

impl<F: Field> Point<F> {
    #[inline(always)]
    fn from_products(minus: F, plus: F, cross: F, z: F) -> Self {
        let (e, f) = (plus.subtract(minus), z.subtract(cross));
        let (g, h) = (z.add(cross), plus.add(minus));
        // `f` has the largest limbs, so it is always the first factor.
        Self([f.multiply(e), g.multiply(h), f.multiply(g), e.multiply(h)])
    }

    /// Adds the first three elements of an [`Addend`], with seven multiplications.
    #[inline(always)]
    pub fn add_affine(self, plus: F, minus: F, cross: F) -> Self {
        let [x, y, z, t] = self.0;
        let (minus, plus) = (y.subtract(x).multiply(minus), y.add(x).multiply(plus));
        Self::from_products(minus, plus, t.multiply(cross), z)
    }

    #[inline(always)]
    pub fn add_point(self, other: Self) -> Self {
        let ([x, y, z, t], [other_x, other_y, other_z, other_t]) = (self.0, other.0);
        let z = z.multiply(other_z);
        Self::from_products(
            y.subtract(x).multiply(other_y.subtract(other_x)),
            y.add(x).multiply(other_y.add(other_x)),
            t.multiply(other_t).multiply(F::splat(&TWICE_CURVE_D)),
            z.add(z),
        )
    }
}

impl Point {
    /// Returns `2^exponent * self`.
    pub fn multiply_by_power_of_two(self, exponent: u32) -> Self {
        (0..exponent).fold(self, |Self([x, y, z, _]), _| {
            let (a, b, c) = (x.square(), y.square(), z.square());
            let (g, h) = (a.subtract(b), a.add(b));
            let (e, f) = (h.subtract(x.add(y).square()), c.add(c).add(g));
            Self([e.multiply(f), g.multiply(h), f.multiply(g), e.multiply(h)])
        })
    }

    pub fn negate(self) -> Self {
        let [x, y, z, t] = self.0;
        Self([x.negate(), y, z, t.negate()])
    }

    /// Whether this is the identity of ristretto255, which has four representatives.
    pub fn is_identity(self) -> bool {
        (self.0[0].is_zero() | self.0[1].is_zero()).into()
    }

    /// `Z` must be 1, as after [`decode_points`].
    pub fn to_addend(self) -> Addend {
        let [x, y, _, t] = self.0;
        let cross = t.multiply(CURVE_D);
        [
            y.add(x).multiply(HALF),
            y.subtract(x).multiply(HALF),
            cross,
            cross.negate(),
        ]
    }
}

/// Converts `points` to affine coordinates with one inversion.
pub(crate) fn normalize_points(points: &[Point]) -> Vec<Addend> {
    let mut product = ONE;
    let mut addends = Vec::from_iter(points.iter().map(|point| {
        let prefix = product;
        product = product.multiply(point.0[2]);
        [prefix; 4]
    }));
    let mut inverse = product.invert();
    for (addend, point) in addends.iter_mut().zip(points).rev() {
        let factor = inverse.multiply(addend[0]);
        inverse = inverse.multiply(point.0[2]);
        *addend = Point(point.0.map(|coordinate| coordinate.multiply(factor))).to_addend();
    }
    addends
}

/// Returns `None` if any encoding is invalid. Variable time.
pub(crate) fn decode_points(encodings: &[EncodedPoint]) -> Option<Vec<Point>> {
    let (mut terms, mut radicands) = (Vec::with_capacity(encodings.len()), Vec::new());
    for encoding in encodings {
        let s = Element::from_bytes(encoding);
        if s.to_bytes() != *encoding || encoding[0] & 1 == 1 {
            return None;
        }
        let (minus, plus) = (ONE.subtract(s.square()), ONE.add(s.square()));
        let v = CURVE_D.multiply(minus.square()).add(plus.square()).negate();
        terms.push([s, minus, plus, v]);
        radicands.push(v.multiply(plus.square()));
    }
    let finish_point = |([s, minus, plus, v], root): ([Element; 4], &Element)| {
        let x_factor = root.multiply(plus);
        let x = s.add(s).multiply(x_factor).to_absolute();
        let y = minus.multiply(root.multiply(x_factor).multiply(v));
        let t = x.multiply(y);
        // A root of zero, for a radicand that is no square, makes `y` zero.
        bool::from(!t.is_negative() & !y.is_zero()).then_some(Point([x, y, ONE, t]))
    };
    terms
        .into_iter()
        .zip(compute_inverse_roots(&radicands).iter())
        .map(finish_point)
        .collect()
}

/// Like [`decode_points`], for a table of [`super::multiply_public_scalars`].
pub(crate) fn decode_addends(encodings: &[EncodedPoint]) -> Option<Vec<Addend>> {
    Some(
        decode_points(encodings)?
            .into_iter()
            .map(Point::to_addend)
            .collect(),
    )
}

/// The encodings are public. The coordinates of `points` may be secret.
pub(crate) fn encode_points(points: &[Point]) -> Vec<EncodedPoint> {
    let get_terms =
        |&Point([x, y, z, _]): &Point| (z.add(y).multiply(z.subtract(y)), x.multiply(y));
    // The last root is that of `-1 - d`.
    let radicands = (0..points.len() + 1).map(|index| match points.get(index).map(get_terms) {
        Some((u, v)) => u.multiply(v.square()),
        None => ONE.add(CURVE_D).negate(),
    });
    let roots = compute_inverse_roots(&collect_buffer(radicands));
    let encode_point = |(point, root): (&Point, &Element)| {
        let ([mut x, mut y, z, t], (u, v)) = (point.0, get_terms(point));
        let (u_factor, mut factor) = (root.multiply(u), root.multiply(v));
        let z_inverse = u_factor.multiply(factor).multiply(t);
        let is_rotated = t.multiply(z_inverse).is_negative();
        let rotated = [y, x].map(|coordinate| coordinate.multiply(SQRT_MINUS_ONE));
        x.conditional_assign(&rotated[0], is_rotated);
        y.conditional_assign(&rotated[1], is_rotated);
        factor.conditional_assign(&u_factor.multiply(roots[points.len()]), is_rotated);
        let y = y.negate_if(x.multiply(z_inverse).is_negative());
        factor.multiply(z.subtract(y)).to_absolute().to_bytes()
    };
    let mut encodings = Vec::from_iter(points.iter().zip(roots.iter()).map(encode_point));
    declassify(&mut encodings);
    encodings
}
