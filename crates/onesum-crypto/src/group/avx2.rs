//! The curve kernels on four lanes of AVX2, for x86-64 processors without IFMA.
//!
//! Invariant: [`Lanes`] is used only below a method of [`Avx2`], which proves processor support.

// Intrinsics need `unsafe`. journal/public-norm-proof.md has their gain over the portable code.
#![allow(unsafe_code)]
// A closure would not inherit the target features, so the loops use indexes.
#![allow(clippy::needless_range_loop)]

use std::arch::x86_64::*;

use bytemuck::{Pod, Zeroable, cast};

use super::field::{Element, Field, HALF, LIMB_MASK, ONE, raise_to_root_exponent};
use super::multiscalar::{Multiples, sum_in_lanes};
use super::point::{Addend, IDENTITY, Point};
use crate::Backend;
use crate::buffer::Buffer;

const LANE_COUNT: usize = 4;

/// Four elements, with the limbs of an [`Element`].
type WideLimbs = [__m256i; 5];

#[derive(Clone, Copy)]
pub(super) struct Avx2(());

impl Avx2 {
    pub fn detect() -> Option<Self> {
        (Backend::get_current() != Backend::PORTABLE && is_x86_feature_detected!("avx2"))
            .then_some(Self(()))
    }

    pub fn raise_all_to_root_exponent(self, elements: &mut [Element]) {
        for elements in elements.chunks_mut(LANE_COUNT) {
            let limbs: [[u64; LANE_COUNT]; 5] = std::array::from_fn(|index| {
                std::array::from_fn(|lane| elements[lane % elements.len()].0[index])
            });
            // SAFETY: `self` proves that the processor has AVX2.
            let powers = unsafe { raise_lanes_to_root_exponent(limbs) };
            for (lane, element) in elements.iter_mut().enumerate() {
                *element = Element(powers.map(|lanes| lanes[lane]));
            }
        }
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
            // SAFETY: `self` proves that the processor has AVX2.
            cast(unsafe { sum_buckets(table, rows, &mut buckets) })
        });
    }

    pub fn sum_multiples(self, table: &[Multiples], digits: &[i16], sums: &mut [Point]) {
        sum_in_lanes::<LANE_COUNT>(digits, sums, |rows| {
            // SAFETY: `self` proves that the processor has AVX2.
            cast(unsafe { sum_multiples(table, rows) })
        });
    }
}

/// Four elements, with ten limbs of alternately 26 and 25 bits in the low halves of 64-bit words.
///
/// A product exceeds those widths by under 1%. The first factor may be four times as large, and the
/// second three times, so that 19 times its limbs fit 32 bits.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(transparent)]
struct Lanes([__m256i; 10]);

/// Repeats `$body` for each value of the constant `$index`, so that every condition on it is folded.
macro_rules! unroll {
    ($index:ident in [$($value:literal),*] $body:block) => {$({
        const $index: usize = $value;
        $body
    })*};
}

impl Lanes {
    /// The limbs of `wide` must be those of a product.
    #[inline(always)]
    fn split_limbs(wide: WideLimbs) -> Self {
        let mut limbs = Self::zeroed();
        for index in 0..5 {
            // SAFETY: the module's invariant.
            unsafe {
                limbs.0[2 * index] =
                    _mm256_and_si256(wide[index], _mm256_set1_epi64x((1 << 26) - 1));
                limbs.0[2 * index + 1] = _mm256_srli_epi64::<26>(wide[index]);
            }
        }
        limbs
    }

    #[inline(always)]
    fn join_limbs(self) -> WideLimbs {
        let mut wide = WideLimbs::zeroed();
        for index in 0..5 {
            // SAFETY: the module's invariant.
            wide[index] = unsafe {
                _mm256_add_epi64(
                    self.0[2 * index],
                    _mm256_slli_epi64::<26>(self.0[2 * index + 1]),
                )
            };
        }
        wide
    }

    /// Multiplies, and skips the products that a square has twice.
    #[inline(always)]
    fn compute_product<const IS_SQUARE: bool>(self, other: Self) -> Self {
        let [mut columns, mut doubled, mut wrapped] = [Self::zeroed().0; 3];
        // SAFETY: the module's invariant.
        unsafe {
            let nineteen = _mm256_set1_epi64x(19);
            for index in 0..10 {
                doubled[index] = _mm256_add_epi32(self.0[index], self.0[index]);
                wrapped[index] = multiply_halves(other.0[index], nineteen);
            }
            unroll!(LEFT in [0, 1, 2, 3, 4, 5, 6, 7, 8, 9] {
                unroll!(RIGHT in [0, 1, 2, 3, 4, 5, 6, 7, 8, 9] {
                    // Two odd limbs have a product of twice their column's weight.
                    let doubling_count = usize::from(LEFT & RIGHT & 1 == 1) + usize::from(IS_SQUARE && LEFT != RIGHT);
                    let factor = match doubling_count {
                        0 => self.0[LEFT],
                        1 => doubled[LEFT],
                        _ => _mm256_add_epi32(doubled[LEFT], doubled[LEFT]),
                    };
                    if !IS_SQUARE || LEFT.cmp(&RIGHT).is_le() {
                        let product = multiply_halves(factor, [other.0[RIGHT], wrapped[RIGHT]][(LEFT + RIGHT) / 10]);
                        columns[(LEFT + RIGHT) % 10] = _mm256_add_epi64(columns[(LEFT + RIGHT) % 10], product);
                    }
                });
            });
            // Two interleaved chains of carries halve the latency.
            unroll!(INDEX in [0, 4, 1, 5, 2, 6, 3, 7, 4, 8, 9, 0] {
                let width = [26, 25][INDEX % 2];
                let mut carry = _mm256_srl_epi64(columns[INDEX], _mm_cvtsi32_si128(width));
                columns[INDEX] = _mm256_and_si256(columns[INDEX], _mm256_set1_epi64x((1 << width) - 1));
                if INDEX == 9 {
                    let triple = _mm256_add_epi64(carry, _mm256_slli_epi64::<1>(carry));
                    carry = _mm256_add_epi64(triple, _mm256_slli_epi64::<4>(carry));
                }
                columns[(INDEX + 1) % 10] = _mm256_add_epi64(columns[(INDEX + 1) % 10], carry);
            });
        }
        Self(columns)
    }
}

/// Returns the products of the low 32 bits of each word.
#[inline(always)]
fn multiply_halves(left: __m256i, right: __m256i) -> __m256i {
    // SAFETY: the module's invariant.
    unsafe { _mm256_mul_epu32(left, right) }
}

impl Field for Lanes {
    #[inline(always)]
    fn splat(element: &Element) -> Self {
        Self::split_limbs(splat_limbs(element))
    }

    #[inline(always)]
    fn add(mut self, other: Self) -> Self {
        for index in 0..10 {
            // SAFETY: the module's invariant.
            self.0[index] = unsafe { _mm256_add_epi32(self.0[index], other.0[index]) };
        }
        self
    }

    /// `other` must be a product. The difference includes `2p`.
    #[inline(always)]
    fn subtract(mut self, other: Self) -> Self {
        let modulus = Self::splat(&Element([
            LIMB_MASK - 18,
            LIMB_MASK,
            LIMB_MASK,
            LIMB_MASK,
            LIMB_MASK,
        ]));
        self = self.add(modulus.add(modulus));
        for index in 0..10 {
            // SAFETY: the module's invariant.
            self.0[index] = unsafe { _mm256_sub_epi32(self.0[index], other.0[index]) };
        }
        self
    }

    #[inline(always)]
    fn multiply(self, other: Self) -> Self {
        // SAFETY: the module's invariant.
        unsafe { multiply_lanes(&self, &other) }
    }

    #[inline(always)]
    fn square(self) -> Self {
        // SAFETY: the module's invariant.
        unsafe { square_lanes(&self) }
    }
}

/// The operands do not fit the 16 registers anyway, and one copy keeps a point addition in the cache
/// of decoded instructions.
#[target_feature(enable = "avx2")]
#[inline(never)]
fn multiply_lanes(left: &Lanes, right: &Lanes) -> Lanes {
    left.compute_product::<false>(*right)
}

#[target_feature(enable = "avx2")]
#[inline(never)]
fn square_lanes(value: &Lanes) -> Lanes {
    value.compute_product::<true>(*value)
}

#[inline(always)]
fn splat_limbs(Element([a, b, c, d, e]): &Element) -> WideLimbs {
    cast([[*a; LANE_COUNT], [*b; 4], [*c; 4], [*d; 4], [*e; 4]])
}

#[target_feature(enable = "avx2")]
fn raise_lanes_to_root_exponent(limbs: [[u64; LANE_COUNT]; 5]) -> [[u64; LANE_COUNT]; 5] {
    cast(raise_to_root_exponent(Lanes::split_limbs(cast(limbs))).join_limbs())
}

#[inline(always)]
fn transpose_words([a, b, c, d]: [__m256i; LANE_COUNT]) -> [__m256i; LANE_COUNT] {
    // SAFETY: the module's invariant.
    unsafe {
        let (even, odd) = (
            [_mm256_unpacklo_epi64(a, b), _mm256_unpacklo_epi64(c, d)],
            [_mm256_unpackhi_epi64(a, b), _mm256_unpackhi_epi64(c, d)],
        );
        [
            _mm256_permute2x128_si256::<0x20>(even[0], even[1]),
            _mm256_permute2x128_si256::<0x20>(odd[0], odd[1]),
            _mm256_permute2x128_si256::<0x31>(even[0], even[1]),
            _mm256_permute2x128_si256::<0x31>(odd[0], odd[1]),
        ]
    }
}

/// The 20 limbs of one [`Point`].
type Bucket = [__m256i; 5];

#[inline(always)]
fn gather_points(buckets: &[[Bucket; LANE_COUNT]], indexes: [usize; LANE_COUNT]) -> Point<Lanes> {
    let (a, b, c, d) = (
        &buckets[indexes[0]][0],
        &buckets[indexes[1]][1],
        &buckets[indexes[2]][2],
        &buckets[indexes[3]][3],
    );
    let mut parts = <[[__m256i; LANE_COUNT]; 5]>::zeroed();
    for part in 0..5 {
        parts[part] = transpose_words([a[part], b[part], c[part], d[part]]);
    }
    let [x, y, z, t] = cast(parts);
    Point([
        Lanes::split_limbs(x),
        Lanes::split_limbs(y),
        Lanes::split_limbs(z),
        Lanes::split_limbs(t),
    ])
}

#[inline(always)]
fn scatter_points(
    buckets: &mut [[Bucket; LANE_COUNT]],
    indexes: [usize; LANE_COUNT],
    points: Point<Lanes>,
) {
    let parts: [[__m256i; LANE_COUNT]; 5] = cast(join_coordinates(points));
    for part in 0..5 {
        let words = transpose_words(parts[part]);
        for lane in 0..LANE_COUNT {
            buckets[indexes[lane]][lane][part] = words[lane];
        }
    }
}

#[inline(always)]
fn join_coordinates(Point([x, y, z, t]): Point<Lanes>) -> [WideLimbs; 4] {
    [
        x.join_limbs(),
        y.join_limbs(),
        z.join_limbs(),
        t.join_limbs(),
    ]
}

#[inline(always)]
fn create_identity() -> Point<Lanes> {
    Point([
        Lanes::zeroed(),
        Lanes::splat(&ONE),
        Lanes::splat(&ONE),
        Lanes::zeroed(),
    ])
}

#[inline(always)]
fn load_digits(rows: [&[i16]; LANE_COUNT], column: usize) -> [i64; LANE_COUNT] {
    [
        rows[0][column].into(),
        rows[1][column].into(),
        rows[2][column].into(),
        rows[3][column].into(),
    ]
}

/// Each lane takes `negative` if its word of `digits` is negative, and `positive` otherwise.
#[inline(always)]
fn select_by_sign<const COUNT: usize>(
    digits: __m256i,
    mut positive: [__m256i; COUNT],
    negative: [__m256i; COUNT],
) -> [__m256i; COUNT] {
    for index in 0..COUNT {
        // SAFETY: the module's invariant.
        positive[index] = cast(unsafe {
            _mm256_blendv_pd(cast(positive[index]), cast(negative[index]), cast(digits))
        });
    }
    positive
}

/// Each lane has one of `rows` and its own buckets, so no two lanes write one address.
#[target_feature(enable = "avx2")]
fn sum_buckets(
    table: &[Addend],
    rows: [&[i16]; LANE_COUNT],
    buckets: &mut [[Bucket; LANE_COUNT]],
) -> [WideLimbs; 4] {
    buckets.fill(cast([IDENTITY; LANE_COUNT]));
    for (column, [plus, minus, cross, negated_cross]) in table.iter().enumerate() {
        let (digits, next_digits) = (
            load_digits(rows, column),
            load_digits(rows, (column + 1).min(table.len() - 1)),
        );
        let mut indexes = [0; LANE_COUNT];
        for lane in 0..LANE_COUNT {
            indexes[lane] = digits[lane].unsigned_abs() as usize;
            let bucket = &buckets[next_digits[lane].unsigned_abs() as usize][lane];
            for part in [0, 2, 4] {
                _mm_prefetch::<_MM_HINT_T0>(std::ptr::from_ref(&bucket[part]).cast());
            }
        }
        let (digits, plus, minus) = (cast(digits), splat_limbs(plus), splat_limbs(minus));
        let sum = gather_points(buckets, indexes).add_affine(
            Lanes::split_limbs(select_by_sign(digits, plus, minus)),
            Lanes::split_limbs(select_by_sign(digits, minus, plus)),
            Lanes::split_limbs(select_by_sign(
                digits,
                splat_limbs(cross),
                splat_limbs(negated_cross),
            )),
        );
        scatter_points(buckets, indexes, sum);
    }
    let (mut suffix_sum, mut total) = (create_identity(), create_identity());
    for index in (1..buckets.len()).rev() {
        suffix_sum = suffix_sum.add_point(gather_points(buckets, [index; LANE_COUNT]));
        total = total.add_point(suffix_sum);
    }
    join_coordinates(total)
}

/// Each lane has one of `rows`, and selects its multiple by permutations of registers.
#[target_feature(enable = "avx2")]
fn sum_multiples(table: &[Multiples], rows: [&[i16]; LANE_COUNT]) -> [WideLimbs; 4] {
    let mut sum = create_identity();
    for (column, multiples) in table.iter().enumerate() {
        let digits = cast(load_digits(rows, column));
        // Each is -1 for a digit of 0, and otherwise from 0 to 7.
        let indexes = _mm256_sub_epi64(
            _mm256_and_si256(_mm256_abs_epi32(digits), _mm256_set1_epi64x(15)),
            _mm256_set1_epi64x(1),
        );
        let low_halves = _mm256_shuffle_epi32::<0xa0>(_mm256_add_epi32(indexes, indexes));
        let halves = _mm256_add_epi32(low_halves, _mm256_set1_epi64x(1 << 32));
        let mut addend = [splat_limbs(&HALF), splat_limbs(&HALF), WideLimbs::zeroed()];
        for part in 0..3 {
            let [mut first, mut second] = <[WideLimbs; 2]>::zeroed();
            for index in 0..5 {
                let [low, high] = cast(multiples[part][index]);
                (first[index], second[index]) = (
                    _mm256_permutevar8x32_epi32(low, halves),
                    _mm256_permutevar8x32_epi32(high, halves),
                );
            }
            addend[part] = select_by_sign(
                indexes,
                select_by_sign(_mm256_slli_epi64::<61>(indexes), first, second),
                addend[part],
            );
        }
        let [plus, minus, cross] = addend;
        let cross = Lanes::split_limbs(cross);
        sum = sum.add_affine(
            Lanes::split_limbs(select_by_sign(digits, plus, minus)),
            Lanes::split_limbs(select_by_sign(digits, minus, plus)),
            Lanes(select_by_sign(
                digits,
                cross.0,
                Lanes::zeroed().subtract(cross).0,
            )),
        );
    }
    join_coordinates(sum)
}
