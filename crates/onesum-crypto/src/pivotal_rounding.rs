//! Rounds magnitudes at random, each without bias, so that their squared norm has a certain bound.
//!
//! Rounding `n + f` up adds its *weight* `2n + 1` to `n^2`, and its *mass* `(2n + 1) * f` on average. Pivotal
//! sampling keeps one value pending. Each further value trades mass with that one, at random and without
//! changing either expectation, until one of the two is an integer. So the total mass is constant, and only the last
//! pending value changes the squared norm. It runs in constant time.

use subtle::{Choice, ConditionallySelectable};

use crate::constant_time::is_less;

/// The fractional bits of a [`Magnitude`], a mass and a capacity. The sum of two capacities fits 64 bits.
pub(crate) const FRACTION_BITS: u32 = 30;

const FRACTION_MASK: u64 = (1 << FRACTION_BITS) - 1;

/// A fixed-point number of at most 2^31.
pub(crate) type Magnitude = u64;

/// Returns a bound on the squared norm that [`PivotalRounder`] can give `magnitudes`.
#[inline(always)]
pub(crate) fn compute_max_squared_norm(magnitudes: impl Iterator<Item = Magnitude>) -> u128 {
    // The halves of each term are added separately, which vectorizes.
    let (mut sums, mut floor_bits) = ([0_u64; 6], 0);
    magnitudes.for_each(|magnitude| {
        let (floor, fraction) = split_magnitude(magnitude);
        let ceiling = floor + ((fraction + FRACTION_MASK) >> FRACTION_BITS);
        let terms = [floor * floor, (2 * floor + 1) * fraction, ceiling * ceiling];
        for (sums, term) in sums.chunks_exact_mut(2).zip(terms) {
            sums[0] += term & u64::from(u32::MAX);
            sums[1] += term >> 32;
        }
        floor_bits |= floor;
    });
    let [floor_sum, mass, ceiling_sum] =
        [0, 2, 4].map(|index| u128::from(sums[index]) + (u128::from(sums[index + 1]) << 32));
    // The last value adds less than its weight to the expectation, and `floor_bits` is at least its floor.
    let mass = (mass + u128::from(FRACTION_MASK)) >> FRACTION_BITS;
    let pivotal_sum = floor_sum + mass + 2 * u128::from(floor_bits);
    let mask = u128::from(is_less(ceiling_sum, pivotal_sum).unwrap_u8()).wrapping_neg();
    pivotal_sum ^ (mask & (pivotal_sum ^ ceiling_sum))
}

#[inline(always)]
fn split_magnitude(magnitude: Magnitude) -> (u64, u64) {
    // The casts let the compiler use products of 32 bits.
    let floor = (magnitude >> FRACTION_BITS) as u32;
    (floor.into(), magnitude & FRACTION_MASK)
}

/// What [`PivotalRounder::add_magnitude`] decided. Bit 0 is set if the value that became an integer was rounded up,
/// and bit 1 if that was the pending one, whose role the new value then took.
pub(crate) type Decision = i32;

/// The forward pass, which has one pending value.
#[derive(Default)]
pub(crate) struct PivotalRounder {
    mass: u64,
    /// The mass at which the pending value is rounded up: its weight.
    capacity: u64,
}

impl PivotalRounder {
    /// `dither` must be uniform and secret.
    pub fn add_magnitude(&mut self, magnitude: Magnitude, dither: i32) -> Decision {
        let (floor, fraction) = split_magnitude(magnitude);
        let (weight, select) = (2 * floor + 1, u64::conditional_select);
        let (capacity, total) = (weight << FRACTION_BITS, self.mass + weight * fraction);
        let [fits_pending, fits_new] =
            [self.capacity, capacity].map(|capacity| is_less(total.into(), capacity.into()));
        let max_mass = select(&self.capacity, &total, fits_pending);
        let min_mass = select(&total.wrapping_sub(capacity), &0, fits_new);
        let pending_gains = is_drawn(dither, self.mass - min_mass, max_mass - min_mass);
        let is_rounded_up = (pending_gains & !fits_pending) | (!pending_gains & !fits_new);
        let is_replaced = !(pending_gains ^ is_rounded_up);
        let gainer_capacity = select(&capacity, &self.capacity, pending_gains);
        self.mass = total - select(&0, &gainer_capacity, is_rounded_up);
        self.capacity.conditional_assign(&capacity, is_replaced);
        (is_rounded_up.unwrap_u8() | is_replaced.unwrap_u8() << 1).into()
    }

    /// Rounds the last pending value with `dither`.
    pub fn finalize(self, dither: i32) -> DecisionReader {
        DecisionReader(
            is_drawn(dither, self.mass, self.capacity)
                .unwrap_u8()
                .into(),
        )
    }
}

/// Is true for the share `numerator / denominator` of all dithers, and for none if `numerator` is 0.
fn is_drawn(dither: i32, numerator: u64, denominator: u64) -> Choice {
    let threshold = (u128::from(dither.cast_unsigned()) * u128::from(denominator)) >> u32::BITS;
    is_less(threshold, numerator.into())
}

/// The backward pass. It holds 1 if the value that was pending at its position is rounded up, or else 0.
pub(crate) struct DecisionReader(u32);

impl DecisionReader {
    /// Returns the rounded `magnitude`. The calls must be in the reverse order of the decisions.
    pub fn round_magnitude(&mut self, magnitude: Magnitude, decision: Decision) -> u32 {
        let mut increment = (decision & 1).cast_unsigned();
        u32::conditional_swap(
            &mut increment,
            &mut self.0,
            Choice::from((decision >> 1) as u8),
        );
        (magnitude >> FRACTION_BITS) as u32 + increment
    }
}
