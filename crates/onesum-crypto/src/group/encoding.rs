//! The RFC 9496 encodings of points, in batches that fill the lanes.

use bytemuck::cast_slice;

use super::field::{CURVE_D, Element, Field, INVERSE_ROOT_OF_A_MINUS_D, ONE, SQRT_MINUS_ONE};
use super::lanes::{Kernel, Lanes, dispatch_lanes};
use super::point::{IDENTITY, Point};
use crate::buffer::Buffer;
use crate::constant_time::declassify;

pub(crate) type EncodedPoint = [u8; 32];

/// The vectors whose chains of squares are interleaved, which hides their latency.
const CHAIN_COUNT: usize = 4;

/// Returns `None` if any encoding is invalid. Variable time.
pub(crate) fn decode_points(encodings: &[EncodedPoint]) -> Option<Vec<Point>> {
    dispatch_lanes!(Kernel::get_current(), |L| {
        let (lanes, mut points) = (
            decode_lanes::<L>(encodings)?,
            vec![IDENTITY; encodings.len()],
        );
        for (lanes, points) in lanes.iter().zip(points.chunks_mut(L::LANE_COUNT)) {
            lanes.store_points(points);
        }
        Some(points)
    })
}

/// The encodings are public. The coordinates of `points` may be secret.
pub(crate) fn encode_points(points: &[Point]) -> Vec<EncodedPoint> {
    let mut encodings = dispatch_lanes!(Kernel::get_current(), |L| encode_lanes::<L>(points));
    declassify(&mut encodings);
    encodings
}

/// Returns points whose `Z` is 1, and whose spare lanes have the identity.
#[inline(always)]
pub(super) fn decode_lanes<L: Lanes>(encodings: &[EncodedPoint]) -> Option<Buffer<Point<L>>> {
    let (count, one) = (encodings.len().div_ceil(L::LANE_COUNT), L::splat(&ONE));
    let (mut points, mut roots) = (Buffer::<Point<L>>::new(count), Buffer::<L>::new(count));
    for (index, encodings) in encodings.chunks(L::LANE_COUNT).enumerate() {
        let mut s = L::zeroed();
        for (lane, encoding) in encodings.iter().enumerate() {
            let element = Element::from_bytes(encoding);
            if element.to_bytes() != *encoding || encoding[0] & 1 == 1 {
                return None;
            }
            s.set_limbs(lane, &L::encode_element(&element));
        }
        let square = s.square();
        let (minus, plus) = (one.subtract(square), one.add(square));
        let (cross, plus_square) = (minus.square().multiply(L::splat(&CURVE_D)), plus.square());
        let v = L::zeroed().subtract(cross).subtract(plus_square);
        (points[index], roots[index]) = (Point([s, minus, plus, v]), v.multiply(plus_square));
    }
    compute_inverse_roots(&mut roots);
    for (point, root) in points.iter_mut().zip(roots.iter()) {
        let [s, minus, plus, v] = point.0;
        let x_factor = root.multiply(plus);
        let x = s.add(s).multiply(x_factor);
        let x = x.negate_lanes(x.test_elements(Element::is_negative));
        let y = minus.multiply(v.multiply(root.multiply(x_factor)));
        let t = x.multiply(y);
        // A root of zero, for a radicand that is no square, makes `y` zero.
        let masks = [
            t.test_elements(Element::is_negative),
            y.test_elements(Element::is_zero),
        ];
        if cast_slice::<_, u64>(&masks).contains(&u64::MAX) {
            return None;
        }
        *point = Point([x, y, one, t]);
    }
    Some(points)
}

#[inline(always)]
fn encode_lanes<L: Lanes>(points: &[Point]) -> Vec<EncodedPoint> {
    let count = points.len().div_ceil(L::LANE_COUNT);
    let (mut terms, mut roots) = (Buffer::<[L; 6]>::new(count), Buffer::<L>::new(count));
    for (index, points) in points.chunks(L::LANE_COUNT).enumerate() {
        let [x, y, z, t] = Point::<L>::load_points(points).0;
        let (u, v) = (z.add(y).multiply(z.subtract(y)), x.multiply(y));
        (terms[index], roots[index]) = ([x, y, z, t, u, v], u.multiply(v.square()));
    }
    compute_inverse_roots(&mut roots);
    let mut encodings = vec![[0; 32]; points.len()];
    for (index, encodings) in encodings.chunks_mut(L::LANE_COUNT).enumerate() {
        let ([x, y, z, t, u, v], root) = (terms[index], roots[index]);
        let (u_factor, v_factor) = (root.multiply(u), root.multiply(v));
        let z_inverse = u_factor.multiply(v_factor).multiply(t);
        let rotation_mask = t.multiply(z_inverse).test_elements(Element::is_negative);
        let rotation = L::splat(&SQRT_MINUS_ONE);
        let (x, y) = (
            L::select(rotation_mask, x, y.multiply(rotation)),
            L::select(rotation_mask, y, x.multiply(rotation)),
        );
        let rotated_factor = u_factor.multiply(L::splat(&INVERSE_ROOT_OF_A_MINUS_D));
        let sign_mask = x.multiply(z_inverse).test_elements(Element::is_negative);
        let s = L::select(rotation_mask, v_factor, rotated_factor).multiply(L::select(
            sign_mask,
            z.subtract(y),
            z.add(y),
        ));
        for (lane, encoding) in encodings.iter_mut().enumerate() {
            *encoding = s.get_element(lane).to_absolute().to_bytes();
        }
    }
    encodings
}

/// Replaces each value by `1 / sqrt(value)` of either sign, or by zero if it is not a nonzero square.
#[inline(always)]
fn compute_inverse_roots<L: Lanes>(values: &mut [L]) {
    for values in values.chunks_mut(CHAIN_COUNT) {
        let powers = raise_to_root_exponent(values);
        for (value, power) in values.iter_mut().zip(&powers) {
            // This is `value^((p - 1) / 4)`, which is 1 or -1 exactly for a nonzero square.
            let product = power.square().multiply(*value);
            let masks = [
                product.test_elements(|product| product.subtract(ONE).is_zero()),
                product.test_elements(|product| product.add(ONE).is_zero()),
            ];
            *value = L::select(
                masks[1],
                L::select(masks[0], L::zeroed(), *power),
                power.multiply(L::splat(&SQRT_MINUS_ONE)),
            );
        }
    }
}

/// Returns `base^((p - 5) / 8)` for each of at most [`CHAIN_COUNT`] `bases`.
#[inline(always)]
pub(super) fn raise_to_root_exponent<L: Lanes>(bases: &[L]) -> [L; CHAIN_COUNT] {
    /// Each step squares its predecessor that often, and multiplies by the result of that many
    /// steps. All but the last give `base^(2^n - 1)`, for `n` = 2, 4, 5, 10, 20, 25, 50, 100, 125, 250.
    const STEPS: [(u32, usize); 11] = [
        (1, 0),
        (2, 1),
        (1, 0),
        (5, 3),
        (10, 4),
        (5, 3),
        (25, 6),
        (50, 7),
        (25, 6),
        (125, 9),
        (2, 0),
    ];

    let mut results = [[L::zeroed(); CHAIN_COUNT]; STEPS.len() + 1];
    results[0][..bases.len()].copy_from_slice(bases);
    for (step_index, (square_count, factor_index)) in STEPS.into_iter().enumerate() {
        let mut powers = results[step_index];
        for _ in 0..square_count {
            for power in &mut powers[..bases.len()] {
                *power = power.square();
            }
        }
        for (power, factor) in powers[..bases.len()].iter_mut().zip(&results[factor_index]) {
            *power = power.multiply(*factor);
        }
        results[step_index + 1] = powers;
    }
    results[STEPS.len()]
}
