//! The vectors of the curve kernels on x86-64. The invariant of [`super::lanes`] makes them safe.

// Intrinsics need `unsafe`. journal/curve-arithmetic.md has their gain over the portable code.
#![allow(unsafe_code)]

use std::arch::asm;
use std::arch::x86_64::*;

use bytemuck::cast;

use super::floating::Doubles;
use super::lanes::{MULTIPLE_COUNT, Vector};

/// Proves that the processor has AVX-512 IFMA.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Ifma(());

impl Ifma {
    pub(super) fn detect() -> Option<Self> {
        (is_x86_feature_detected!("avx512dq") && is_x86_feature_detected!("avx512ifma"))
            .then_some(Self(()))
    }

    #[inline(always)]
    pub(super) fn vectorize<R>(self, kernel: impl FnOnce() -> R) -> R {
        #[target_feature(enable = "avx512f,avx512dq,avx512ifma")]
        fn call<R>(kernel: impl FnOnce() -> R) -> R {
            kernel()
        }
        // SAFETY: `self` proves that the processor has these features.
        unsafe { call(kernel) }
    }
}

impl Vector for __m256d {
    /// The indexes of each word's halves among four candidates, and a sign that selects the other four.
    type Selector = (__m256i, Self);

    #[inline(always)]
    fn splat(word: u64) -> Self {
        cast([word; 4])
    }

    /// The barrier keeps the compiler from turning the blend into a masked store.
    #[inline(always)]
    fn select(mask: Self, unset: Self, set: Self) -> Self {
        // SAFETY: the invariant of `lanes`.
        unsafe { _mm256_blendv_pd(unset, set, mask) }.fix_order()
    }

    #[inline(always)]
    fn create_selector(indexes: Self) -> Self::Selector {
        // SAFETY: the invariant of `lanes`.
        unsafe {
            let indexes = _mm256_castpd_si256(indexes);
            let low_halves = _mm256_shuffle_epi32::<0xa0>(_mm256_add_epi32(indexes, indexes));
            (
                _mm256_add_epi32(low_halves, _mm256_set1_epi64x(1 << 32)),
                _mm256_castsi256_pd(_mm256_slli_epi64::<61>(indexes)),
            )
        }
    }

    #[inline(always)]
    fn look_up((halves, signs): Self::Selector, candidates: &[u64; MULTIPLE_COUNT]) -> Self {
        let [low, high] = cast(*candidates);
        // SAFETY: the invariant of `lanes`.
        unsafe {
            _mm256_blendv_pd(
                _mm256_castsi256_pd(_mm256_permutevar8x32_epi32(low, halves)),
                _mm256_castsi256_pd(_mm256_permutevar8x32_epi32(high, halves)),
                signs,
            )
        }
    }

    #[inline(always)]
    fn transpose(rows: &mut [Self]) {
        // SAFETY: the invariant of `lanes`.
        unsafe {
            let low = [
                _mm256_permute2f128_pd::<0x20>(rows[0], rows[2]),
                _mm256_permute2f128_pd::<0x20>(rows[1], rows[3]),
            ];
            let high = [
                _mm256_permute2f128_pd::<0x31>(rows[0], rows[2]),
                _mm256_permute2f128_pd::<0x31>(rows[1], rows[3]),
            ];
            rows[0] = _mm256_unpacklo_pd(low[0], low[1]);
            rows[1] = _mm256_unpackhi_pd(low[0], low[1]);
            rows[2] = _mm256_unpacklo_pd(high[0], high[1]);
            rows[3] = _mm256_unpackhi_pd(high[0], high[1]);
        }
    }
}

impl Doubles for __m256d {
    #[inline(always)]
    fn add(self, other: Self) -> Self {
        // SAFETY: the invariant of `lanes`.
        unsafe { _mm256_add_pd(self, other) }
    }

    #[inline(always)]
    fn subtract(self, other: Self) -> Self {
        // SAFETY: the invariant of `lanes`.
        unsafe { _mm256_sub_pd(self, other) }
    }

    #[inline(always)]
    fn multiply(self, other: Self) -> Self {
        // SAFETY: the invariant of `lanes`.
        unsafe { _mm256_mul_pd(self, other) }
    }

    #[inline(always)]
    fn multiply_add(self, factor: Self, addend: Self) -> Self {
        // SAFETY: the invariant of `lanes`.
        unsafe { _mm256_fmadd_pd(self, factor, addend) }
    }

    #[inline(always)]
    fn call_outlined<R>(operation: impl FnOnce() -> R) -> R {
        #[inline(never)]
        #[target_feature(enable = "avx2,fma")]
        fn call<R>(operation: impl FnOnce() -> R) -> R {
            operation()
        }
        // SAFETY: the invariant of `lanes`.
        unsafe { call(operation) }
    }

    #[inline(always)]
    fn fix_order(self) -> Self {
        #[inline]
        #[target_feature(enable = "avx")]
        fn pass_register(mut value: __m256d) -> __m256d {
            // SAFETY: the assembly is empty.
            unsafe {
                asm!("/* {} */", inout(ymm_reg) value, options(nomem, nostack, preserves_flags))
            };
            value
        }
        // SAFETY: the invariant of `lanes`.
        unsafe { pass_register(self) }
    }
}

impl Vector for __m512i {
    type Selector = Self;

    #[inline(always)]
    fn splat(word: u64) -> Self {
        cast([word; 8])
    }

    #[inline(always)]
    fn select(mask: Self, unset: Self, set: Self) -> Self {
        // SAFETY: the invariant of `lanes`.
        unsafe { _mm512_ternarylogic_epi64::<0xca>(mask, set, unset) }
    }

    #[inline(always)]
    fn create_selector(indexes: Self) -> Self {
        indexes
    }

    #[inline(always)]
    fn look_up(indexes: Self, candidates: &[u64; MULTIPLE_COUNT]) -> Self {
        // SAFETY: the invariant of `lanes`.
        unsafe { _mm512_permutexvar_epi64(indexes, cast(*candidates)) }
    }

    #[inline(always)]
    fn transpose(rows: &mut [Self]) {
        // SAFETY: the invariant of `lanes`.
        unsafe {
            for index in [0, 2, 4, 6] {
                let (first, second) = (rows[index], rows[index + 1]);
                rows[index] = _mm512_unpacklo_epi64(first, second);
                rows[index + 1] = _mm512_unpackhi_epi64(first, second);
            }
            for (indexes, stride) in [([0, 1, 4, 5], 2), ([0, 1, 2, 3], 4)] {
                for index in indexes {
                    let (first, second) = (rows[index], rows[index + stride]);
                    rows[index] = _mm512_shuffle_i64x2::<0x88>(first, second);
                    rows[index + stride] = _mm512_shuffle_i64x2::<0xdd>(first, second);
                }
            }
        }
    }
}
