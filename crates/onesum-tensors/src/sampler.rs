//! Samples the discrete Gaussian, with integer arithmetic only.
//!
//! For `sigma = 64 * 2^b`, a magnitude is `k * 2^b + y`. `k` comes from an alias table of the
//! half-Gaussian with `sigma` 64, `y` is uniform below `2^b`, and the pair is accepted with
//! probability `exp(-y * (y + 2 * k * 2^b) / (2 * sigma^2))`. That test is exact. The table's
//! fixed-point weights are the only approximation: see [`SAMPLER_DISTANCE`].

use once_cell::race::OnceBox;
use rand::distr::{Distribution, Uniform};
use rand::{Rng, RngExt};

/// Bounds the total variation distance between one sample and the discrete Gaussian: 2^-100.
pub const SAMPLER_DISTANCE: f64 = 1.0 / (1_u128 << 100) as f64;

/// The smallest `sigma` is that of the table.
pub(crate) const MIN_LOG_SIGMA: u32 = 6;

/// Every sample is below `sigma` times this in magnitude.
pub(crate) const MAX_SIGMA_COUNT: f64 = (BUCKET_COUNT >> MIN_LOG_SIGMA) as f64;

/// A 64-bit word decides almost every attempt. From its lowest bit, it holds a bucket index, a sign,
/// the leading bits of two uniform numbers, and up to 21 bits of `y`.
const INDEX_BITS: u32 = 10;
const PREFIX_BITS: u32 = 16;
const MAX_SHIFT: u32 = u64::BITS - INDEX_BITS - 1 - 2 * PREFIX_BITS;

const BUCKET_COUNT: usize = 1 << INDEX_BITS;

/// Each bucket holds a weight of 2^112.
const CAPACITY_BITS: u32 = 112;
const SUFFIX_BITS: u32 = CAPACITY_BITS - PREFIX_BITS;

/// This `k` has the 0.5% of the capacity that the Gaussian leaves, and repeats the attempt.
const REJECTED: usize = BUCKET_COUNT - 1;

fn get_table() -> &'static AliasTable {
    static TABLE: OnceBox<AliasTable> = OnceBox::new();
    TABLE.get_or_init(|| Box::new(AliasTable::new(compute_weights())))
}

/// Adds an independent sample with `sigma = 2^log_sigma` to each of `values`, which must have room.
pub(crate) fn add_noise(values: &mut [i32], log_sigma: u32, rng: &mut impl Rng) {
    let (table, shift) = (get_table(), log_sigma - MIN_LOG_SIGMA);
    assert!(shift <= MAX_SHIFT, "log_sigma {log_sigma} is too large");
    for value in values {
        *value += loop {
            if let Some(sample) = try_sample(table, shift, rng) {
                break sample;
            }
        };
    }
}

#[inline]
fn try_sample(table: &AliasTable, shift: u32, rng: &mut impl Rng) -> Option<i32> {
    let mut word = rng.next_u64();
    let mut take_bits = |count: u32| {
        let bits = word & ((1 << count) - 1);
        word >>= count;
        bits
    };
    let (index, sign) = (take_bits(INDEX_BITS) as usize, take_bits(1) as i32);
    let k = table.select_outcome(index, take_bits(PREFIX_BITS) as u16, rng);
    let (prefix, y) = (take_bits(PREFIX_BITS), take_bits(shift));
    let base = (k as u64) << shift;
    let magnitude = (base + y) as i32;
    // In units of 2^-64. It is below 1/4.
    let exponent = (y * (y + 2 * base)) << (u64::BITS - 2 * (shift + MIN_LOG_SIGMA) - 1);
    // Zero has one representation, like every other integer.
    let is_candidate = (k != REJECTED) & (magnitude != 0 || sign == 0);
    let is_accepted = is_candidate
        && (prefix > exponent >> (u64::BITS - PREFIX_BITS)
            || draw_exponential(exponent, prefix, rng));
    is_accepted.then_some((magnitude ^ -sign) + sign)
}

/// Returns true with probability exactly `exp(-exponent / 2^64)`, by von Neumann's method: the `i`th
/// trial succeeds with probability `exponent / 2^64 / i`, and the first failure must be an odd one.
/// `prefix` holds the leading bits of the first trial's uniform number.
#[cold]
fn draw_exponential(exponent: u64, prefix: u64, rng: &mut impl Rng) -> bool {
    let mut uniform = (prefix << (u64::BITS - PREFIX_BITS)) | (rng.next_u64() >> PREFIX_BITS);
    let mut trial_number = 1_u64;
    while uniform < exponent && draw_below(trial_number, rng) == 0 {
        (uniform, trial_number) = (rng.next_u64(), trial_number + 1);
    }
    trial_number % 2 == 1
}

/// Unlike `random_range`, `Uniform` has no bias.
fn draw_below(limit: u64, rng: &mut impl Rng) -> u64 {
    Uniform::new(0, limit).map_or(0, |uniform| uniform.sample(rng))
}

/// Walker's alias method. Bucket `i` gives `i` below its threshold, and otherwise its alias.
struct AliasTable {
    /// The leading bits of each threshold, and the alias. These 4 KiB stay in the level 1 cache.
    buckets: [(u16, u16); BUCKET_COUNT],
    threshold_suffixes: [u128; BUCKET_COUNT],
}

impl AliasTable {
    /// `weights` add up to exactly the capacity of all buckets.
    fn new(mut weights: [u128; BUCKET_COUNT]) -> Self {
        let capacity = 1 << CAPACITY_BITS;
        // A bucket that keeps these values is full, and its own alias.
        let mut table = Self {
            buckets: std::array::from_fn(|index| (0, index as u16)),
            threshold_suffixes: [0; BUCKET_COUNT],
        };
        let (mut underfull, mut full): (Vec<_>, Vec<_>) =
            (0..BUCKET_COUNT).partition(|&index| weights[index] < capacity);
        while let (Some(index), Some(&alias)) = (underfull.pop(), full.last()) {
            table.buckets[index] = ((weights[index] >> SUFFIX_BITS) as u16, alias as u16);
            table.threshold_suffixes[index] = weights[index] & ((1 << SUFFIX_BITS) - 1);
            weights[alias] -= capacity - weights[index];
            if weights[alias] < capacity {
                underfull.extend(full.pop());
            }
        }
        table
    }

    /// `prefix` holds the leading bits of a uniform number. Only a tie draws the others.
    #[inline]
    fn select_outcome(&self, index: usize, prefix: u16, rng: &mut impl Rng) -> usize {
        let (threshold, alias) = self.buckets[index];
        let is_below = match prefix == threshold {
            true => self.break_tie(index, rng),
            false => prefix < threshold,
        };
        std::hint::select_unpredictable(is_below, index, alias.into())
    }

    #[cold]
    fn break_tie(&self, index: usize, rng: &mut impl Rng) -> bool {
        rng.random::<u128>() >> (u128::BITS - SUFFIX_BITS) < self.threshold_suffixes[index]
    }
}

/// Returns `101 * 2^109 * exp(-k^2 / 8192)` for each `k`, with an error below 2^8.
fn compute_weights() -> [u128; BUCKET_COUNT] {
    // Each number below is a fraction of 2^128. `ratio` is `exp(-(2 * k + 1) / 8192)`.
    let mut ratio = compute_exponential(2 * MIN_LOG_SIGMA + 1);
    let ratio_factor = compute_exponential(2 * MIN_LOG_SIGMA);
    let mut density = u128::MAX;
    let mut weights = [0; BUCKET_COUNT];
    for weight in &mut weights[..REJECTED] {
        *weight = 101 * (density >> 19);
        density = multiply_fractions(density, ratio);
        ratio = multiply_fractions(ratio, ratio_factor);
    }
    weights[REJECTED] = (1 << (CAPACITY_BITS + INDEX_BITS)) - weights.iter().sum::<u128>();
    weights
}

/// Returns `exp(-2^-log_divisor)` as a fraction of 2^128, from its series.
fn compute_exponential(log_divisor: u32) -> u128 {
    // Horner's rule. The first omitted term is far below 2^-128.
    (1..=16).rfold(u128::MAX, |tail, term_number| {
        u128::MAX - (tail >> log_divisor) / term_number
    })
}

/// Returns `first * second / 2^128`, less at most 3.
fn multiply_fractions(first: u128, second: u128) -> u128 {
    let split = |value: u128| (value >> 64, value & u128::from(u64::MAX));
    let ((first_high, first_low), (second_high, second_low)) = (split(first), split(second));
    first_high * second_high + ((first_high * second_low) >> 64) + ((first_low * second_high) >> 64)
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::rngs::Xoshiro256PlusPlus;

    use super::*;

    #[test]
    fn the_weights_match_decimal_arithmetic() {
        // floor(101 * 2^109 * exp(-k^2 / 8192)), from Python's `decimal` at 80 digits.
        let expected: [(usize, u128); 8] = [
            (0, 65_552_747_839_002_198_810_197_516_156_403_712),
            (1, 65_544_746_282_974_416_550_598_621_738_985_634),
            (37, 55_464_372_143_562_304_461_356_298_526_141_794),
            (64, 39_759_751_392_765_908_665_942_823_899_727_910),
            (90, 24_387_863_178_246_276_902_425_767_886_639_005),
            (200, 496_606_473_213_188_192_541_180_860_080_172),
            (500, 3_655_738_482_542_992_223_562),
            (780, 365),
        ];
        let weights = compute_weights();
        for (k, expected) in expected {
            assert!(weights[k].abs_diff(expected) < 1 << 8, "k = {k}");
        }
        // So the errors of all weights, and the omitted tail, are below 2^18 of a total above 2^121.
        assert_eq!(weights[800..REJECTED].iter().max(), Some(&0));
        assert!(weights[REJECTED] < 1 << 115);
    }

    #[test]
    fn the_alias_table_holds_exactly_the_weights() {
        let mut weights = [0; BUCKET_COUNT];
        for (index, &(prefix, alias)) in get_table().buckets.iter().enumerate() {
            let threshold =
                (u128::from(prefix) << SUFFIX_BITS) | get_table().threshold_suffixes[index];
            weights[index] += threshold;
            weights[usize::from(alias)] += (1 << CAPACITY_BITS) - threshold;
        }
        assert_eq!(weights, compute_weights());
    }

    #[test]
    fn an_exponential_draw_has_its_probability() {
        let rng = &mut Xoshiro256PlusPlus::seed_from_u64(1);
        let accepted_count = (0..1_000_000)
            .filter(|_| draw_exponential(3 << 62, rng.random::<u16>().into(), rng))
            .count();
        // Four standard deviations.
        assert!((accepted_count as f64 - 1e6 * (-0.75_f64).exp()).abs() < 2_000.0);
    }

    /// Returns Pearson's statistic in standard deviations above its mean. Bin `i` counts the samples
    /// for which `find_bin` is `i`.
    fn measure_misfit(log_sigma: u32, bin_count: usize, find_bin: impl Fn(i32) -> usize) -> f64 {
        let mut samples = vec![0; 8_000_000];
        let rng = &mut Xoshiro256PlusPlus::seed_from_u64(log_sigma.into());
        add_noise(&mut samples, log_sigma, rng);
        let (mut observed, mut expected) = (vec![0.0; bin_count], vec![0.0; bin_count]);
        for &sample in &samples {
            observed[find_bin(sample)] += 1.0;
        }
        let sigma = f64::from(1 << log_sigma);
        let scale = samples.len() as f64 / (sigma * std::f64::consts::TAU.sqrt());
        for value in -8 << log_sigma..=8 << log_sigma {
            expected[find_bin(value)] += scale * (-(f64::from(value) / sigma).powi(2) / 2.0).exp();
        }
        let statistic: f64 = (observed.iter().zip(expected))
            .map(|(observed, expected)| (observed - expected).powi(2) / expected)
            .sum();
        let degrees_of_freedom = bin_count as f64 - 1.0;
        (statistic - degrees_of_freedom) / (2.0 * degrees_of_freedom).sqrt()
    }

    #[test]
    fn samples_fit_the_discrete_gaussian() {
        for log_sigma in [6, 7, 10, 17] {
            // Bins of sigma / 128, or of one integer, with the tails beyond 4 sigma in the outermost.
            let shift = log_sigma.max(7) - 7;
            let limit = (4 << log_sigma) >> shift;
            let find_bin = |value: i32| ((value >> shift).clamp(-limit, limit) + limit) as usize;
            let misfit = measure_misfit(log_sigma, 2 * limit as usize + 1, find_bin);
            assert!(misfit.abs() < 4.0, "log_sigma {log_sigma}: {misfit}");
        }
    }

    /// Without the acceptance test, all `y` would be equally likely, and this misfit would be over 20.
    #[test]
    fn the_low_bits_of_a_magnitude_fit_the_discrete_gaussian() {
        let find_bin = |value: i32| (value.unsigned_abs() as usize >> 8) % 4;
        assert!(measure_misfit(16, 4, find_bin) < 4.0);
    }

    #[test]
    fn the_largest_sigma_has_its_variance() {
        let mut samples = vec![0; 1_000_000];
        add_noise(&mut samples, 27, &mut Xoshiro256PlusPlus::seed_from_u64(2));
        let squares = samples
            .iter()
            .map(|&value| (f64::from(value) / f64::from(1 << 27)).powi(2));
        assert!((squares.sum::<f64>() / 1e6 - 1.0).abs() < 0.006);
    }
}
