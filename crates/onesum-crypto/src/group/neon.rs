//! The vector of the curve kernels on 64-bit Arm, where every target enables NEON.

// Intrinsics need `unsafe`. journal/curve-arithmetic.md has their gain over the portable code.
#![allow(unsafe_code)]

use std::arch::aarch64::*;
use std::arch::asm;
use std::hint::black_box;
use std::time::{Duration, Instant};

use bytemuck::cast;
use once_cell::race::OnceBool;

use super::floating::Doubles;
use super::lanes::{Kernel, Lanes, MULTIPLE_COUNT, Vector, dispatch_lanes};
use super::point::Point;

/// Returns the faster kernel, which this process measures once, in under a millisecond.
///
/// NEON is faster where the 64-bit multiplier is slow, as in Cortex-A76, and slower on Cortex-A710.
/// No feature flag tells those apart. Unit tests always take NEON, which an emulator would not choose.
pub(super) fn choose_kernel() -> Kernel {
    static IS_NEON_FASTER: OnceBool = OnceBool::new();
    let compare_kernels = || {
        let times = [(); 3].map(|()| [Kernel::Neon, Kernel::Portable].map(time_additions));
        let [neon, portable] = [0, 1].map(|index| times.iter().map(|pair| pair[index]).min());
        neon < portable
    };
    match cfg!(test) || IS_NEON_FASTER.get_or_init(compare_kernels) {
        true => Kernel::Neon,
        false => Kernel::Portable,
    }
}

fn time_additions(kernel: Kernel) -> Duration {
    const POINT_COUNT: usize = 64;

    let start_time = Instant::now();
    dispatch_lanes!(kernel, |L| {
        let mut point = Point::<L>::create_identity();
        for _ in 0..POINT_COUNT / L::LANE_COUNT {
            let [x, y, z, _] = black_box(point).0;
            point = black_box(point.add_affine([x, y, z]));
        }
    });
    start_time.elapsed()
}

impl Vector for float64x2_t {
    /// The index of each byte among those of the candidates.
    type Selector = uint8x16_t;

    #[inline(always)]
    fn splat(word: u64) -> Self {
        cast([word; 2])
    }

    #[inline(always)]
    fn select(mask: Self, unset: Self, set: Self) -> Self {
        // SAFETY: the target has NEON.
        unsafe { vbslq_f64(cast(mask), set, unset) }
    }

    #[inline(always)]
    fn create_selector(indexes: Self) -> uint8x16_t {
        let indexes: [u64; 2] = cast(indexes);
        cast(indexes.map(|index| index * 0x0808_0808_0808_0808 + 0x0706_0504_0302_0100))
    }

    #[inline(always)]
    fn look_up(selector: uint8x16_t, candidates: &[u64; MULTIPLE_COUNT]) -> Self {
        // SAFETY: the target has NEON.
        cast(unsafe { vqtbl4q_u8(cast(*candidates), selector) })
    }

    #[inline(always)]
    fn transpose(rows: &mut [Self]) {
        // SAFETY: the target has NEON.
        (rows[0], rows[1]) =
            unsafe { (vzip1q_f64(rows[0], rows[1]), vzip2q_f64(rows[0], rows[1])) };
    }
}

impl Doubles for float64x2_t {
    #[inline(always)]
    fn add(self, other: Self) -> Self {
        // SAFETY: the target has NEON.
        unsafe { vaddq_f64(self, other) }
    }

    #[inline(always)]
    fn subtract(self, other: Self) -> Self {
        // SAFETY: the target has NEON.
        unsafe { vsubq_f64(self, other) }
    }

    #[inline(always)]
    fn multiply(self, other: Self) -> Self {
        // SAFETY: the target has NEON.
        unsafe { vmulq_f64(self, other) }
    }

    #[inline(always)]
    fn multiply_add(self, factor: Self, addend: Self) -> Self {
        // SAFETY: the target has NEON.
        unsafe { vfmaq_f64(addend, self, factor) }
    }

    #[inline(always)]
    fn fix_order(mut self) -> Self {
        // SAFETY: the assembly is empty.
        unsafe { asm!("/* {:v} */", inout(vreg) self, options(nomem, nostack, preserves_flags)) };
        self
    }

    #[inline(never)]
    fn call_outlined<R>(operation: impl FnOnce() -> R) -> R {
        operation()
    }
}
