//! Field elements in the lanes of vectors, and the run-time choice of their arithmetic.
//!
//! Each curve algorithm is an `#[inline(always)]` function, generic over [`Lanes`], that
//! [`dispatch_lanes`] compiles once per [`Kernel`]. A closure or an iterator adapter that is not
//! inlined loses the target features, so those functions use plain loops for vector operations.
//!
//! Invariant: a [`Vector`] is used only inside [`dispatch_lanes`], which proves processor support.

use std::slice;

use bytemuck::{Pod, cast_slice, cast_slice_mut};
use subtle::Choice;

use super::field::{Element, Field};
use super::point::{IDENTITY, Point};
#[cfg(target_arch = "x86_64")]
use crate::simd::Avx2;
use crate::simd::{Backend, InstructionSet};

/// The most lanes of any [`Vector`].
pub(super) const MAX_LANE_COUNT: usize = 8;

/// The candidates of [`Vector::look_up`].
pub(super) const MULTIPLE_COUNT: usize = 8;

/// A representation of the field that this processor supports.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Kernel {
    #[cfg(target_arch = "x86_64")]
    Ifma(super::x86::Ifma),
    #[cfg(target_arch = "x86_64")]
    Fma(Avx2),
    #[cfg(target_arch = "aarch64")]
    Neon,
    Portable,
}

impl Kernel {
    /// Bounds [`Self::get_index`].
    pub(super) const COUNT: usize = 3;

    pub(super) fn get_index(self) -> usize {
        match self {
            Self::Portable => 0,
            #[cfg(target_arch = "aarch64")]
            Self::Neon => 1,
            #[cfg(target_arch = "x86_64")]
            Self::Fma(_) => 1,
            #[cfg(target_arch = "x86_64")]
            Self::Ifma(_) => 2,
        }
    }

    /// Returns the fastest kernel that this thread's backend permits.
    pub fn get_current() -> Self {
        match Backend::get_current().0 {
            #[cfg(target_arch = "x86_64")]
            InstructionSet::Avx512(_) => (super::x86::Ifma::detect().map(Self::Ifma))
                .or(Avx2::detect().map(Self::Fma))
                .unwrap_or(Self::Portable),
            #[cfg(target_arch = "x86_64")]
            InstructionSet::Avx2(simd) => Self::Fma(simd),
            #[cfg(target_arch = "aarch64")]
            InstructionSet::Neon(_) => super::neon::choose_kernel(),
            InstructionSet::Portable(_) => Self::Portable,
        }
    }
}

/// Evaluates `dispatch_lanes!(kernel, |L| expression)`, where `L` is the [`Lanes`] type of `kernel`.
macro_rules! dispatch_lanes {
    ($kernel:expr, |$lanes:ident| $body:expr) => {{
        use $crate::group;
        match $kernel {
            #[cfg(target_arch = "x86_64")]
            group::Kernel::Ifma(features) => {
                type $lanes = group::ifma::IfmaLanes;
                features.vectorize(
                    #[inline(always)]
                    || $body,
                )
            }
            #[cfg(target_arch = "x86_64")]
            group::Kernel::Fma(features) => {
                type $lanes = group::floating::Floating<std::arch::x86_64::__m256d>;
                $crate::simd::Simd::vectorize(
                    features,
                    #[inline(always)]
                    || $body,
                )
            }
            #[cfg(target_arch = "aarch64")]
            group::Kernel::Neon => {
                type $lanes = group::floating::Floating<std::arch::aarch64::float64x2_t>;
                $body
            }
            group::Kernel::Portable => {
                type $lanes = group::saturated::Saturated;
                $body
            }
        }
    }};
}
pub(super) use dispatch_lanes;

/// Moves 64-bit words in constant time.
pub(crate) trait Vector: Pod {
    /// The form of the indexes of [`Self::look_up`].
    type Selector: Copy;

    fn splat(word: u64) -> Self;

    /// Each word of `mask` is zero or all ones.
    fn select(mask: Self, unset: Self, set: Self) -> Self;

    /// Each of `indexes` is below [`MULTIPLE_COUNT`].
    fn create_selector(indexes: Self) -> Self::Selector;

    fn look_up(selector: Self::Selector, candidates: &[u64; MULTIPLE_COUNT]) -> Self;

    /// `rows` has one vector for each lane.
    fn transpose(rows: &mut [Self]);
}

/// One field element in each lane, as one [`Vector`] for each limb.
pub(crate) trait Lanes: Field + Pod {
    type Vector: Vector;

    /// The words of one lane.
    type Limbs: Pod;

    const LANE_COUNT: usize = size_of::<Self::Vector>() / size_of::<u64>();
    const LIMB_COUNT: usize = size_of::<Self::Limbs>() / size_of::<u64>();

    /// The limbs of `element` must be below 2^54. The result is as small as a product.
    fn encode_element(element: &Element) -> Self::Limbs;

    fn decode_element(limbs: &Self::Limbs) -> Element;

    #[inline(always)]
    fn as_vectors(&self) -> &[Self::Vector] {
        cast_slice(slice::from_ref(self))
    }

    #[inline(always)]
    fn as_vectors_mut(&mut self) -> &mut [Self::Vector] {
        cast_slice_mut(slice::from_mut(self))
    }

    #[inline(always)]
    fn broadcast_limbs(limbs: &Self::Limbs) -> Self {
        let (mut value, words) = (Self::zeroed(), cast_slice(slice::from_ref(limbs)));
        for index in 0..Self::LIMB_COUNT {
            value.as_vectors_mut()[index] = Self::Vector::splat(words[index]);
        }
        value
    }

    #[inline(always)]
    fn get_limbs(&self, lane: usize) -> Self::Limbs {
        let mut limbs = [bytemuck::Zeroable::zeroed()];
        for index in 0..Self::LIMB_COUNT {
            cast_slice_mut::<Self::Limbs, u64>(&mut limbs)[index] =
                cast_slice(self.as_vectors())[index * Self::LANE_COUNT + lane];
        }
        limbs[0]
    }

    #[inline(always)]
    fn set_limbs(&mut self, lane: usize, limbs: &Self::Limbs) {
        for index in 0..Self::LIMB_COUNT {
            cast_slice_mut::<_, u64>(self.as_vectors_mut())[index * Self::LANE_COUNT + lane] =
                cast_slice(slice::from_ref(limbs))[index];
        }
    }

    #[inline(always)]
    fn get_element(&self, lane: usize) -> Element {
        Self::decode_element(&self.get_limbs(lane))
    }

    /// Returns the vector whose word in each lane is `get_word(lane)`.
    #[inline(always)]
    fn collect_words(mut get_word: impl FnMut(usize) -> u64) -> Self::Vector {
        let mut words = [0; MAX_LANE_COUNT];
        for lane in 0..Self::LANE_COUNT {
            words[lane] = get_word(lane);
        }
        let mut vector = [bytemuck::Zeroable::zeroed()];
        cast_slice_mut::<Self::Vector, u64>(&mut vector)
            .copy_from_slice(&words[..Self::LANE_COUNT]);
        vector[0]
    }

    /// Returns the mask of the lanes whose element satisfies `predicate`.
    #[inline(always)]
    fn test_elements(&self, predicate: impl Fn(Element) -> Choice) -> Self::Vector {
        Self::collect_words(|lane| {
            u64::from(predicate(self.get_element(lane)).unwrap_u8()).wrapping_neg()
        })
    }

    #[inline(always)]
    fn select(mask: Self::Vector, mut unset: Self, set: Self) -> Self {
        for index in 0..Self::LIMB_COUNT {
            unset.as_vectors_mut()[index] =
                Self::Vector::select(mask, unset.as_vectors()[index], set.as_vectors()[index]);
        }
        unset
    }

    /// `self` must be a product.
    #[inline(always)]
    fn negate_lanes(self, mask: Self::Vector) -> Self {
        Self::select(mask, self, Self::zeroed().subtract(self))
    }
}

impl<L: Lanes> Point<L> {
    #[inline(always)]
    pub(super) fn create_identity() -> Self {
        let [x, y, z, t] = &IDENTITY.0;
        Self([L::splat(x), L::splat(y), L::splat(z), L::splat(t)])
    }

    /// Takes at most one of `points` for each lane. Spare lanes have the identity.
    #[inline(always)]
    pub(super) fn load_points(points: &[Point]) -> Self {
        let mut lanes = Self::create_identity();
        for (lane, point) in points.iter().enumerate() {
            for (coordinate, element) in lanes.0.iter_mut().zip(&point.0) {
                coordinate.set_limbs(lane, &L::encode_element(element));
            }
        }
        lanes
    }

    /// Overwrites `points` with the first lanes.
    #[inline(always)]
    pub(super) fn store_points(&self, points: &mut [Point]) {
        for (lane, point) in points.iter_mut().enumerate() {
            for (element, coordinate) in point.0.iter_mut().zip(&self.0) {
                *element = coordinate.get_element(lane);
            }
        }
    }

    /// Adds an addend to each lane, or subtracts it in the lanes of `sign_mask`.
    #[inline(always)]
    pub(super) fn add_signed(self, sign_mask: L::Vector, [plus, minus, cross]: [L; 3]) -> Self {
        self.add_affine([
            L::select(sign_mask, plus, minus),
            L::select(sign_mask, minus, plus),
            cross.negate_lanes(sign_mask),
        ])
    }
}

/// Returns the rows of `digits` for each lane. Spare lanes repeat a row.
#[inline(always)]
pub(super) fn split_rows(digits: &[i16], row_length: usize) -> [&[i16]; MAX_LANE_COUNT] {
    std::array::from_fn(|lane| &digits[lane * row_length % digits.len()..][..row_length])
}
