//! The curve kernels on eight lanes of AVX-512 IFMA, for servers and load generators.
//!
//! Invariant: [`Lanes`] is used only below a method of [`Ifma`], which proves processor support.

// Intrinsics need `unsafe`.
#![allow(unsafe_code)]
// A closure would not inherit the target features, so the loops use indexes.
#![allow(clippy::needless_range_loop)]

use std::arch::x86_64::*;

use bytemuck::{Pod, Zeroable};

use super::field::{
    Element, Field, HALF, LIMB_MASK, ONE, SUBTRACTION_BIAS, raise_to_root_exponent,
};
use super::multiscalar::{Multiples, sum_in_lanes};
use super::point::{Addend, Point};
use crate::buffer::Buffer;
use crate::simd::{Backend, InstructionSet};

const LANE_COUNT: usize = 8;

/// The 20 limbs of one point, padded to three cache lines.
type Bucket = [__m512i; 3];

#[derive(Clone, Copy)]
pub(crate) struct Ifma(());

impl Ifma {
    pub fn detect() -> Option<Self> {
        let is_selected = matches!(Backend::get_current().0, InstructionSet::Avx512(_));
        (is_selected && is_x86_feature_detected!("avx512ifma")).then_some(Self(()))
    }

    pub fn raise_all_to_root_exponent(self, elements: &mut [Element]) {
        // SAFETY: `self` proves that the processor has AVX-512 IFMA.
        unsafe { raise_all_to_root_exponent(elements) }
    }

    pub fn sum_buckets(
        self,
        table: &[Addend],
        digits: &[i16],
        max_digit: usize,
        sums: &mut [Point],
    ) {
        let mut buckets = Buffer::new(max_digit + 1);
        sum_in_lanes::<LANE_COUNT>(digits, sums, |rows| {
            // SAFETY: `self` proves that the processor has AVX-512 IFMA.
            bytemuck::cast(unsafe { sum_buckets(table, rows, &mut buckets) })
        });
    }

    pub fn sum_multiples(self, table: &[Multiples], digits: &[i16], sums: &mut [Point]) {
        sum_in_lanes::<LANE_COUNT>(digits, sums, |rows| {
            // SAFETY: `self` proves that the processor has AVX-512 IFMA.
            bytemuck::cast(unsafe { sum_multiples(table, rows) })
        });
    }
}

/// Eight elements in base 2^51. Every limb is below 2^52.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(transparent)]
struct Lanes([__m512i; 5]);

impl Lanes {
    #[inline(always)]
    fn propagate_carries(self) -> Self {
        let mut limbs = self.0;
        // SAFETY: the module's invariant.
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
        // SAFETY: the module's invariant.
        unsafe {
            for index in 0..5 {
                let high = _mm512_mullo_epi64(columns[index + 5], _mm512_set1_epi64(19));
                limbs.0[index] = _mm512_add_epi64(columns[index], high);
            }
        }
        limbs.propagate_carries()
    }
}

impl Field for Lanes {
    #[inline(always)]
    fn splat(Element([a, b, c, d, e]): &Element) -> Self {
        bytemuck::cast([[*a; LANE_COUNT], [*b; 8], [*c; 8], [*d; 8], [*e; 8]])
    }

    #[inline(always)]
    fn add(mut self, other: Self) -> Self {
        for index in 0..5 {
            // SAFETY: the module's invariant.
            self.0[index] = unsafe { _mm512_add_epi64(self.0[index], other.0[index]) };
        }
        self.propagate_carries()
    }

    #[inline(always)]
    fn subtract(self, other: Self) -> Self {
        let mut negated = Self::splat(&Element(SUBTRACTION_BIAS));
        for index in 0..5 {
            // SAFETY: the module's invariant.
            negated.0[index] = unsafe { _mm512_sub_epi64(negated.0[index], other.0[index]) };
        }
        self.add(negated)
    }

    /// The high half of a product has the weight 2^52, so those sums are doubled.
    #[inline(always)]
    fn multiply(self, other: Self) -> Self {
        let mut columns = <[__m512i; 10]>::zeroed();
        // SAFETY: the module's invariant.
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
        // SAFETY: the module's invariant.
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

#[target_feature(enable = "avx512f,avx512dq,avx512ifma")]
fn raise_all_to_root_exponent(elements: &mut [Element]) {
    for elements in elements.chunks_mut(LANE_COUNT) {
        let mut limbs = [[0_u64; LANE_COUNT]; 5];
        for (lane, element) in elements.iter().enumerate() {
            for index in 0..5 {
                limbs[index][lane] = element.0[index];
            }
        }
        limbs = bytemuck::cast(raise_to_root_exponent::<Lanes>(bytemuck::cast(limbs)));
        for (lane, element) in elements.iter_mut().enumerate() {
            for index in 0..5 {
                element.0[index] = limbs[index][lane];
            }
        }
    }
}

#[inline(always)]
fn transpose_words(mut rows: [__m512i; LANE_COUNT]) -> [__m512i; LANE_COUNT] {
    // SAFETY: the module's invariant.
    unsafe {
        for index in [0, 2, 4, 6] {
            let (first, second) = (rows[index], rows[index + 1]);
            rows[index] = _mm512_unpacklo_epi64(first, second);
            rows[index + 1] = _mm512_unpackhi_epi64(first, second);
        }
        for (low, high) in [
            (0, 2),
            (1, 3),
            (4, 6),
            (5, 7),
            (0, 4),
            (1, 5),
            (2, 6),
            (3, 7),
        ] {
            let (first, second) = (rows[low], rows[high]);
            rows[low] = _mm512_shuffle_i64x2::<0x88>(first, second);
            rows[high] = _mm512_shuffle_i64x2::<0xdd>(first, second);
        }
    }
    rows
}

#[inline(always)]
fn gather_part(
    buckets: &[[Bucket; LANE_COUNT]],
    indexes: &[usize; LANE_COUNT],
    part: usize,
) -> [__m512i; LANE_COUNT] {
    let mut rows = <[__m512i; LANE_COUNT]>::zeroed();
    for lane in 0..LANE_COUNT {
        rows[lane] = buckets[indexes[lane]][lane][part];
    }
    transpose_words(rows)
}

#[inline(always)]
fn gather_points(buckets: &[[Bucket; LANE_COUNT]], indexes: &[usize; LANE_COUNT]) -> Point<Lanes> {
    let [x0, x1, x2, x3, x4, y0, y1, y2] = gather_part(buckets, indexes, 0);
    let [y3, y4, z0, z1, z2, z3, z4, t0] = gather_part(buckets, indexes, 1);
    let [t1, t2, t3, t4, ..] = gather_part(buckets, indexes, 2);
    Point([
        Lanes([x0, x1, x2, x3, x4]),
        Lanes([y0, y1, y2, y3, y4]),
        Lanes([z0, z1, z2, z3, z4]),
        Lanes([t0, t1, t2, t3, t4]),
    ])
}

#[inline(always)]
fn scatter_points(
    buckets: &mut [[Bucket; LANE_COUNT]],
    indexes: &[usize; LANE_COUNT],
    points: Point<Lanes>,
) {
    let [Lanes(x), Lanes(y), Lanes(z), Lanes(t)] = points.0;
    let parts = [
        transpose_words([x[0], x[1], x[2], x[3], x[4], y[0], y[1], y[2]]),
        transpose_words([y[3], y[4], z[0], z[1], z[2], z[3], z[4], t[0]]),
        transpose_words([t[1], t[2], t[3], t[4], t[1], t[2], t[3], t[4]]),
    ];
    for lane in 0..LANE_COUNT {
        buckets[indexes[lane]][lane] = [parts[0][lane], parts[1][lane], parts[2][lane]];
    }
}

/// Each lane takes `negative` if its bit of `signs` is set, and `positive` otherwise.
#[inline(always)]
fn select_by_sign(signs: u8, mut positive: Lanes, negative: Lanes) -> Lanes {
    for index in 0..5 {
        // SAFETY: the module's invariant.
        positive.0[index] =
            unsafe { _mm512_mask_blend_epi64(signs, positive.0[index], negative.0[index]) };
    }
    positive
}

/// Adds to each lane of `sum` its lane of an [`Addend`], negated if its bit of `signs` is set.
#[inline(always)]
fn add_signed(
    sum: Point<Lanes>,
    signs: u8,
    [plus, minus, cross, negated_cross]: [Lanes; 4],
) -> Point<Lanes> {
    sum.add_affine(
        select_by_sign(signs, plus, minus),
        select_by_sign(signs, minus, plus),
        select_by_sign(signs, cross, negated_cross),
    )
}

#[inline(always)]
fn create_identity() -> Point<Lanes> {
    let (zero, one) = (Lanes::zeroed(), Lanes::splat(&ONE));
    Point([zero, one, one, zero])
}

/// Each lane has one of `rows`, and selects its multiple by a permutation of registers.
#[target_feature(enable = "avx512f,avx512dq,avx512ifma")]
fn sum_multiples(table: &[Multiples], rows: [&[i16]; LANE_COUNT]) -> Point<Lanes> {
    let mut sum = create_identity();
    for (column, multiples) in table.iter().enumerate() {
        let mut digits = [0_i64; LANE_COUNT];
        for lane in 0..LANE_COUNT {
            digits[lane] = rows[lane][column].into();
        }
        let digits = bytemuck::cast(digits);
        let nonzero_lanes = _mm512_test_epi64_mask(digits, digits);
        let indexes = _mm512_sub_epi64(_mm512_abs_epi64(digits), _mm512_set1_epi64(1));
        let mut addend = [Lanes::splat(&HALF), Lanes::splat(&HALF), Lanes::zeroed()];
        for part in 0..3 {
            for index in 0..5 {
                let (limb, candidates) = (
                    &mut addend[part].0[index],
                    bytemuck::cast(multiples[part][index]),
                );
                *limb = _mm512_mask_permutexvar_epi64(*limb, nonzero_lanes, indexes, candidates);
            }
        }
        let [plus, minus, cross] = addend;
        let negated_cross = Lanes::zeroed().subtract(cross);
        sum = add_signed(
            sum,
            _mm512_movepi64_mask(digits),
            [plus, minus, cross, negated_cross],
        );
    }
    sum
}

/// Each lane has one of `rows` and its own buckets, so no two lanes write one address.
#[target_feature(enable = "avx512f,avx512dq,avx512ifma")]
fn sum_buckets(
    table: &[Addend],
    rows: [&[i16]; LANE_COUNT],
    buckets: &mut [[Bucket; LANE_COUNT]],
) -> Point<Lanes> {
    let identity = create_identity();
    scatter_points(buckets, &[0; LANE_COUNT], identity);
    buckets.fill(buckets[0]);
    for (column, addend) in table.iter().enumerate() {
        let (mut indexes, mut signs) = ([0; LANE_COUNT], 0);
        for lane in 0..LANE_COUNT {
            let digit = rows[lane][column];
            indexes[lane] = usize::from(digit.unsigned_abs());
            signs |= u8::from(digit < 0) << lane;
            let next_digit = rows[lane][(column + 1).min(table.len() - 1)];
            for line in &buckets[usize::from(next_digit.unsigned_abs())][lane] {
                _mm_prefetch::<_MM_HINT_T0>(std::ptr::from_ref(line).cast());
            }
        }
        let [plus, minus, cross, negated_cross] = addend;
        let addend = [
            Lanes::splat(plus),
            Lanes::splat(minus),
            Lanes::splat(cross),
            Lanes::splat(negated_cross),
        ];
        let sum = add_signed(gather_points(buckets, &indexes), signs, addend);
        scatter_points(buckets, &indexes, sum);
    }
    let (mut suffix_sum, mut total) = (identity, identity);
    for index in (1..buckets.len()).rev() {
        suffix_sum = suffix_sum.add_point(gather_points(buckets, &[index; LANE_COUNT]));
        total = total.add_point(suffix_sum);
    }
    total
}
