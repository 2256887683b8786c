//! The phones' plain updates, and their sum in ordinary integer arithmetic.
//!
//! An update consists of segments, each a pseudorandom stream over the widest range that keeps the
//! task's norm bounds. Updates are regenerated from their names and never stored. Nothing here uses
//! the mask, the packing or the commitment, so the sum checks all three.
//!
//! Whatever is shared has a random sign, so a sum is as wide as that of independent updates.

use std::collections::HashMap;
use std::ops::Range;

use onesum_crypto::Layout;
use onesum_protocol::{RoundNumber, Task};
use parking_lot::Mutex;
use rand::{Rng, RngExt};
use rayon::prelude::*;

use crate::seed::derive_rng;

/// With [`VARIANT_COUNT`], this gives 2^24 combinations, which outnumber the phones of a round.
pub(crate) const MIN_SEGMENT_COUNT: usize = 6;
/// A combined segment is one of eight streams, with a sign.
pub(crate) const VARIANT_COUNT: usize = 16;

/// Enough streams to amortize a job's own accumulator.
const STREAMS_PER_JOB: usize = 64;

/// Names an update.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct UpdateId {
    pub round: RoundNumber,
    pub phone_index: u32,
    /// Whether it is a combination, which no other phone has in this round, of shared segments.
    /// Otherwise every segment is a stream that no other update has.
    pub is_combined: bool,
}

impl UpdateId {
    /// Returns the variant that a combined update has in `segment`.
    pub fn choose_variant(self, segment: usize) -> usize {
        if segment >= MIN_SEGMENT_COUNT {
            let indexes = [segment as u64, self.round.0, self.phone_index.into()];
            return derive_rng(0, "variant", &indexes).random_range(0..VARIANT_COUNT);
        }
        // Multiplication by an odd number permutes the residues modulo 2^24.
        let code = u64::from(self.phone_index)
            .wrapping_mul(0x9e_3779)
            .wrapping_add(self.round.0.wrapping_mul(0x61_c887));
        (code >> (segment as u32 * VARIANT_COUNT.ilog2())) as usize % VARIANT_COUNT
    }

    fn name_stream(self, segment: usize) -> SignedStream {
        match self.is_combined {
            true => name_shared_stream(segment, self.choose_variant(segment)),
            false => ([segment as u64, self.round.0, self.phone_index.into()], 1),
        }
    }
}

/// A segment, a round and an index.
type Stream = [u64; 3];
type SignedStream = (Stream, i32);

/// The round of the shared streams. No real round has this number.
const SHARED_ROUND: u64 = 0;

fn name_shared_stream(segment: usize, variant: usize) -> SignedStream {
    let sign = if variant % 2 == 1 { -1 } else { 1 };
    ([segment as u64, SHARED_ROUND, variant as u64 / 2], sign)
}

/// Generates the updates of one task and seed.
#[derive(Clone, Copy, Debug)]
pub(crate) struct UpdateSource {
    pub layout: Layout,
    /// The length of an update. A float task's scalars follow the layout's values, and are zero.
    pub dimension: usize,
    max_squared_norm: u128,
    seed: u64,
}

impl UpdateSource {
    pub fn new(task: &Task, seed: u64) -> Self {
        let (layout, parameters) = (*task.layout(), task.parameters());
        let square = |bound: u64| u128::from(bound).pow(2);
        let max_square = square(layout.run_bound()) / layout.values_per_run() as u128;
        // A run is never longer than the update, whose bound is then the stricter one.
        let max_squared_norm =
            (parameters.norm_bound).map_or(max_square * layout.dimension() as u128, square);
        Self {
            layout,
            dimension: parameters.dimension as usize,
            max_squared_norm,
            seed,
        }
    }

    pub fn generate_update(&self, id: UpdateId) -> Vec<i32> {
        self.generate_values(|segment| id.name_stream(segment))
    }

    /// Returns the update that has `variant` in every segment.
    pub fn generate_variant(&self, variant: usize) -> Vec<i32> {
        self.generate_values(|segment| name_shared_stream(segment, variant))
    }

    /// Overwrites `values` with the start of the update's first segment.
    pub fn fill_start(&self, id: UpdateId, values: &mut [i32]) {
        self.fill_stream(id.name_stream(0), values);
    }

    /// Whether each segment is one of the layout's packed runs, and so has its own row commitments.
    pub fn has_packed_segments(&self) -> bool {
        self.count_random_values() >= MIN_SEGMENT_COUNT * self.count_packed_run_values()
    }

    /// Adds the updates, on the current rayon pool. Shared values are generated once.
    pub fn sum_updates(&self, ids: &[UpdateId]) -> Vec<i64> {
        let mut sums = vec![0; self.dimension];
        for (segment, range) in self.list_segments().enumerate() {
            let mut multiplicities = HashMap::<Stream, i64>::new();
            for (stream, sign) in ids.iter().map(|id| id.name_stream(segment)) {
                *multiplicities.entry(stream).or_default() += i64::from(sign);
            }
            self.add_streams(&Vec::from_iter(multiplicities), &mut sums[range]);
        }
        sums
    }

    /// Returns the largest width of a value at which no update exceeds a norm bound.
    pub fn compute_value_bits(&self) -> u32 {
        let max_square = self.max_squared_norm / self.count_random_values() as u128;
        self.layout.value_bits().min(max_square.ilog2() / 2 + 1)
    }

    fn generate_values(&self, name_stream: impl Fn(usize) -> SignedStream) -> Vec<i32> {
        let mut values = vec![0; self.dimension];
        for (segment, range) in self.list_segments().enumerate() {
            self.fill_stream(name_stream(segment), &mut values[range]);
        }
        values
    }

    fn fill_stream(&self, (stream, sign): SignedStream, values: &mut [i32]) {
        self.apply_stream(stream, values, |output, value| *output = sign * value);
    }

    /// Adds each stream, times its multiplicity, to `sums`.
    fn add_streams(&self, streams: &[(Stream, i64)], sums: &mut [i64]) {
        let length = sums.len();
        let sum_job = |streams: &[(Stream, i64)]| {
            let mut sums = vec![0; length];
            for &(stream, multiplicity) in streams {
                self.apply_stream(stream, &mut sums, |sum, value| {
                    *sum += multiplicity * i64::from(value)
                });
            }
            sums
        };
        let sums = Mutex::new(sums);
        (streams.par_chunks(STREAMS_PER_JOB).map(sum_job)).for_each(|addends| {
            (sums.lock().iter_mut().zip(addends)).for_each(|(sum, addend)| *sum += addend)
        });
    }

    /// Under a bound that is too small for one bit in every value, the rest of an update is zero.
    fn count_random_values(&self) -> usize {
        self.max_squared_norm.min(self.layout.dimension() as u128) as usize
    }

    fn count_packed_run_values(&self) -> usize {
        self.layout.values_per_run() * self.layout.runs_per_packed_run()
    }

    fn list_segments(&self) -> impl Iterator<Item = Range<usize>> + use<> {
        let value_count = self.count_random_values();
        let length = match self.has_packed_segments() {
            true => self.count_packed_run_values(),
            false => (value_count / MIN_SEGMENT_COUNT).max(1),
        };
        (0..value_count)
            .step_by(length)
            .map(move |start| start..value_count.min(start + length))
    }

    fn apply_stream<T>(&self, stream: Stream, outputs: &mut [T], apply: impl Fn(&mut T, i32)) {
        let mut rng = derive_rng(self.seed, "update", &stream);
        let shift = i32::BITS - self.compute_value_bits();
        // A shared stream may be negated, so it omits the task's lowest value.
        let min_value = (i32::MIN >> (i32::BITS - self.layout.value_bits()))
            + i32::from(stream[1] == SHARED_ROUND);
        let convert_bits = |bits: u64| (bits as i32 >> shift).max(min_value);
        let (pairs, remainder) = outputs.as_chunks_mut();
        for [first, second] in pairs {
            let bits = rng.next_u64();
            apply(first, convert_bits(bits));
            apply(second, convert_bits(bits >> 32));
        }
        if let [last] = remainder {
            apply(last, convert_bits(rng.next_u64()));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use onesum_protocol::testing::Fixture;
    use onesum_protocol::{TaskParameters, ValueType, check_update};

    use super::*;

    fn build_task(dimension: u32, edit: impl FnOnce(&mut TaskParameters)) -> Task {
        let fixture = Fixture::with_parameters(|parameters| {
            parameters.dimension = dimension;
            edit(parameters);
        });
        fixture.trust.task
    }

    fn name_update(phone_index: u32, is_combined: bool) -> UpdateId {
        UpdateId {
            round: RoundNumber(3),
            phone_index,
            is_combined,
        }
    }

    #[test]
    fn the_sum_equals_adding_each_update() {
        let ids = Vec::from_iter((0..200).map(|index| name_update(index, index % 2 == 0)));
        for dimension in [1, 5, 6, 1001, 1_000_001] {
            let source = UpdateSource::new(&build_task(dimension, |_| ()), 7);
            assert_eq!(source.has_packed_segments(), dimension > 1001);
            let mut expected = vec![0; source.dimension];
            for &id in &ids {
                expected
                    .iter_mut()
                    .zip(source.generate_update(id))
                    .for_each(|(sum, value)| *sum += i64::from(value));
            }
            assert_eq!(source.sum_updates(&ids), expected);
        }
    }

    #[test]
    fn updates_cover_the_value_range() {
        for (value_bits, limit) in [(2, 2_i64), (16, 1 << 15), (32, 1 << 31)] {
            let task = build_task(10_000, |parameters| parameters.value_bits = value_bits);
            for is_combined in [false, true] {
                let update =
                    UpdateSource::new(&task, 7).generate_update(name_update(0, is_combined));
                assert!(!check_update(&task, &update).unwrap());
                let min_value = i64::from(*update.iter().min().unwrap());
                assert!(min_value <= -limit + limit / 100 + i64::from(is_combined));
                assert!(i64::from(*update.iter().max().unwrap()) >= limit - 1 - limit / 100);
            }
        }
    }

    #[test]
    fn updates_approach_the_norm_bound_and_are_never_clipped() {
        for norm_bound in [10, 499, 500, 501, 64_000, 1 << 30] {
            let task = build_task(250_000, |task| task.norm_bound = Some(norm_bound));
            let (source, id) = (UpdateSource::new(&task, 7), name_update(0, true));
            let update = Vec::from_iter(source.generate_update(id).into_iter().map(i64::from));
            let squared_norm: u64 = update.iter().map(|value| value.unsigned_abs().pow(2)).sum();
            assert!(((norm_bound / 4).pow(2)..=norm_bound.pow(2)).contains(&squared_norm));
            assert_eq!(source.sum_updates(&[id]), update);
        }
    }

    #[test]
    fn each_run_of_a_float_update_approaches_its_bound() {
        let value_type = ValueType::Floats {
            level: 2,
            scalar_count: 1,
            scalar_bound: 1,
        };
        let task = build_task(250_001, |parameters| parameters.value_type = value_type);
        let (layout, source) = (task.layout(), UpdateSource::new(&task, 7));
        let update = source.generate_update(name_update(0, true));
        assert_eq!((update.len(), update[250_000]), (250_001, 0));
        for run in update.chunks_exact(layout.values_per_run()) {
            let squared_norm: u64 = run.iter().map(|value| value.pow(2) as u64).sum();
            let bound = layout.run_bound();
            assert!(((bound / 4).pow(2)..=bound.pow(2)).contains(&squared_norm));
        }
    }

    #[test]
    fn combined_updates_of_a_round_are_distinct() {
        let list_variants = |phone_index| -> [usize; MIN_SEGMENT_COUNT] {
            std::array::from_fn(|segment| name_update(phone_index, true).choose_variant(segment))
        };
        let combinations: HashSet<_> = (0..400_000).map(list_variants).collect();
        assert_eq!(combinations.len(), 400_000);
    }

    /// A result's size follows from its values, so a wider sum would cost the servers more.
    #[test]
    fn a_sum_of_combined_updates_is_no_wider_than_one_of_independent_updates() {
        let source = UpdateSource::new(&build_task(1_000_000, |_| ()), 7);
        let ids = Vec::from_iter((0..40_000).map(|index| name_update(index, true)));
        // Six standard deviations of a sum of 200^2 uniform values.
        let limit = 6.0 * 200.0 * 2_f64.powi(31) / 3_f64.sqrt();
        let sums = source.sum_updates(&ids);
        assert!(sums.iter().all(|sum| (sum.abs() as f64) < limit));
    }
}
