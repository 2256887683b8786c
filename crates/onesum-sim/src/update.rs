//! The phones' plain updates, and their sum in ordinary integer arithmetic.
//!
//! An update ends with [`SEGMENT_COUNT`] segments, each a pseudorandom stream over the widest range
//! that keeps the task's norm bound. An independent update has nothing else. A combined one starts
//! with [`SharedBlocks`], up to its last block. Updates are regenerated from their names and never
//! stored. Nothing here uses the mask, the packing or the commitment, so the sum checks all three.
//!
//! Whatever is shared has a random sign, so a sum is as wide as that of independent updates.

use std::collections::HashMap;
use std::ops::Range;

use onesum_crypto::Layout;
use onesum_crypto::testing::{BlockChoice, SharedBlocks};
use onesum_protocol::RoundNumber;
use parking_lot::Mutex;
use rand::{Rng, RngExt};
use rayon::prelude::*;

use crate::seed::derive_rng;

pub(crate) const SEGMENT_COUNT: usize = 6;
/// A combined segment is one of eight streams, with a sign. The 2^24 combinations outnumber the
/// phones of a round.
const VARIANT_BITS: usize = 4;

/// Enough streams to amortize a job's own accumulator.
const STREAMS_PER_JOB: usize = 64;

/// Names an update.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct UpdateId {
    pub round: RoundNumber,
    pub phone_index: u32,
    /// Whether it is a combination, which no other phone has in this round, of shared values.
    /// Otherwise every segment is a stream that no other update has.
    pub is_combined: bool,
}

impl UpdateId {
    /// Returns a segment's stream and its sign.
    fn name_stream(self, segment: usize) -> (Stream, i32) {
        if !self.is_combined {
            return ([segment as u64, self.round.0, self.phone_index.into()], 1);
        }
        // Multiplication by an odd number permutes the residues modulo 2^24.
        let code = u64::from(self.phone_index)
            .wrapping_mul(0x9e_3779)
            .wrapping_add(self.round.0.wrapping_mul(0x61_c887));
        let variant = (code >> (segment * VARIANT_BITS)) % (1 << VARIANT_BITS);
        let stream = [segment as u64, SHARED_ROUND, variant / 2];
        (stream, get_sign(variant % 2 == 1))
    }
}

/// A segment, a round and an index.
type Stream = [u64; 3];

/// The round of the shared streams. No real round has this number.
const SHARED_ROUND: u64 = 0;
const BLOCK_STREAM: Stream = [SEGMENT_COUNT as u64, SHARED_ROUND, 0];

fn get_sign(is_negated: bool) -> i32 {
    if is_negated { -1 } else { 1 }
}

/// Generates the updates of one task and seed.
#[derive(Clone, Copy, Debug)]
pub(crate) struct UpdateSource {
    pub layout: Layout,
    pub seed: u64,
}

impl UpdateSource {
    /// Overwrites `values`, which has the task's dimension, with the update.
    pub fn fill_update(&self, id: UpdateId, values: &mut [i32]) {
        let (blocks, own_values) = values.split_at_mut(self.count_block_values(id.is_combined));
        if !blocks.is_empty() {
            let shared_values = self.generate_block_values();
            let blocks = blocks.chunks_mut(SharedBlocks::count_block_values(&self.layout));
            for (block, choice) in blocks.zip(self.choose_blocks(id)) {
                let start = SharedBlocks::locate_variant(&self.layout, choice.variant);
                for (output, value) in block.iter_mut().zip(&shared_values[start..]) {
                    *output = get_sign(choice.is_negated) * value;
                }
            }
        }
        own_values.copy_from_slice(&self.generate_own_values(id));
    }

    /// Returns the argument of [`SharedBlocks::new`].
    pub fn generate_block_values(&self) -> Vec<i32> {
        let mut values = vec![0; SharedBlocks::count_values(&self.layout)];
        self.apply_stream(BLOCK_STREAM, &mut values, |output, value| *output = value);
        values
    }

    /// Returns the shared blocks with which the update starts.
    pub fn choose_blocks(&self, id: UpdateId) -> Vec<BlockChoice> {
        let mut rng = derive_rng(self.seed, "blocks", &[id.round.0, id.phone_index.into()]);
        let draw_choice = |_| BlockChoice {
            variant: rng.random_range(0..SharedBlocks::VARIANT_COUNT),
            is_negated: rng.random(),
        };
        (0..self.count_blocks(id.is_combined))
            .map(draw_choice)
            .collect()
    }

    /// Returns the values that follow the update's shared blocks.
    pub fn generate_own_values(&self, id: UpdateId) -> Vec<i32> {
        let mut values = vec![0; self.layout.dimension() - self.count_block_values(id.is_combined)];
        for segment in 0..SEGMENT_COUNT {
            let range = self.locate_segment(id.is_combined, segment);
            self.fill_segment(id, segment, &mut values[range]);
        }
        values
    }

    /// Overwrites `values` with the start of one of the update's segments.
    pub fn fill_segment(&self, id: UpdateId, segment: usize, values: &mut [i32]) {
        let (stream, sign) = id.name_stream(segment);
        self.apply_stream(stream, values, |output, value| *output = sign * value);
    }

    /// Adds the updates, on the current rayon pool. Shared values are generated once.
    pub fn sum_updates(&self, ids: &[UpdateId]) -> Vec<i64> {
        let mut sums = vec![0; self.layout.dimension()];
        self.add_blocks(ids, &mut sums);
        for is_combined in [false, true] {
            let own_sums = &mut sums[self.count_block_values(is_combined)..];
            for segment in 0..SEGMENT_COUNT {
                let mut multiplicities = HashMap::<Stream, i64>::new();
                for id in ids.iter().filter(|id| id.is_combined == is_combined) {
                    let (stream, sign) = id.name_stream(segment);
                    *multiplicities.entry(stream).or_default() += i64::from(sign);
                }
                let range = self.locate_segment(is_combined, segment);
                self.add_streams(&Vec::from_iter(multiplicities), &mut own_sums[range]);
            }
        }
        sums
    }

    fn add_blocks(&self, ids: &[UpdateId], sums: &mut [i64]) {
        let mut multiplicities = vec![[0; SharedBlocks::VARIANT_COUNT]; self.count_blocks(true)];
        for &id in ids {
            for (counts, choice) in multiplicities.iter_mut().zip(self.choose_blocks(id)) {
                counts[choice.variant] += i64::from(get_sign(choice.is_negated));
            }
        }
        let shared_values = self.generate_block_values();
        let blocks = sums.chunks_mut(SharedBlocks::count_block_values(&self.layout));
        for (sums, counts) in blocks.zip(multiplicities) {
            for (variant, multiplicity) in counts.into_iter().enumerate() {
                let start = SharedBlocks::locate_variant(&self.layout, variant);
                for (sum, value) in sums.iter_mut().zip(&shared_values[start..]) {
                    *sum += multiplicity * i64::from(*value);
                }
            }
        }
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

    /// Returns the largest width of a value at which no update exceeds the norm bound.
    pub fn compute_value_bits(&self) -> u32 {
        let max_square = self.compute_max_squared_norm() / self.count_random_values() as u128;
        self.layout.value_bits().min(max_square.ilog2() / 2 + 1)
    }

    /// Under a bound that is too small for one bit in every value, the rest of an update is zero.
    fn count_random_values(&self) -> usize {
        self.compute_max_squared_norm()
            .min(self.layout.dimension() as u128) as usize
    }

    fn compute_max_squared_norm(&self) -> u128 {
        u128::from(self.layout.norm_bound().unwrap_or(u64::MAX)).pow(2)
    }

    /// Returns the number of shared blocks in an update. They hold only random values, and not all.
    fn count_blocks(&self, is_combined: bool) -> usize {
        let block_length = SharedBlocks::count_block_values(&self.layout);
        usize::from(is_combined) * ((self.count_random_values() - 1) / block_length)
    }

    fn count_block_values(&self, is_combined: bool) -> usize {
        self.count_blocks(is_combined) * SharedBlocks::count_block_values(&self.layout)
    }

    /// Returns a segment's range among the values that follow the shared blocks.
    fn locate_segment(&self, is_combined: bool, segment: usize) -> Range<usize> {
        let length = self.count_random_values() - self.count_block_values(is_combined);
        length * segment / SEGMENT_COUNT..length * (segment + 1) / SEGMENT_COUNT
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

    use super::*;

    fn generate_update(source: &UpdateSource, id: UpdateId) -> Vec<i32> {
        let mut values = vec![0; source.layout.dimension()];
        source.fill_update(id, &mut values);
        values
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
        for dimension in [1, 5, 6, 1001, 200_001] {
            let source = UpdateSource {
                layout: Layout::new(dimension, 32, 1000, None).unwrap(),
                seed: 7,
            };
            let mut expected = vec![0; dimension];
            for &id in &ids {
                expected
                    .iter_mut()
                    .zip(generate_update(&source, id))
                    .for_each(|(sum, value)| *sum += i64::from(value));
            }
            assert_eq!(source.sum_updates(&ids), expected);
        }
    }

    #[test]
    fn updates_cover_the_value_range() {
        for (value_bits, limit) in [(2, 2_i64), (16, 1 << 15), (32, 1 << 31)] {
            let source = UpdateSource {
                layout: Layout::new(10_000, value_bits, 1000, None).unwrap(),
                seed: 7,
            };
            for is_combined in [false, true] {
                let update = generate_update(&source, name_update(0, is_combined));
                source.layout.check_update(&update).unwrap();
                let min_value = i64::from(*update.iter().min().unwrap());
                assert!(min_value <= -limit + limit / 100 + i64::from(is_combined));
                assert!(i64::from(*update.iter().max().unwrap()) >= limit - 1 - limit / 100);
            }
        }
    }

    #[test]
    fn updates_approach_the_norm_bound_and_are_never_clipped() {
        for norm_bound in [10, 499, 500, 501, 64_000, 1 << 30] {
            let layout = Layout::new(250_000, 32, 1000, Some(norm_bound)).unwrap();
            let (source, id) = (UpdateSource { layout, seed: 7 }, name_update(0, true));
            let update: Vec<_> = generate_update(&source, id)
                .into_iter()
                .map(i64::from)
                .collect();
            let squared_norm: u64 = update.iter().map(|value| value.unsigned_abs().pow(2)).sum();
            assert!(((norm_bound / 4).pow(2)..=norm_bound.pow(2)).contains(&squared_norm));
            assert_eq!(source.sum_updates(&[id]), update);
        }
    }

    #[test]
    fn combined_updates_of_a_round_are_distinct() {
        let list_streams = |phone_index| {
            [0, 1, 2, 3, 4, 5].map(|segment| {
                let (stream, sign) = name_update(phone_index, true).name_stream(segment);
                (stream[2] as u8, sign < 0)
            })
        };
        assert_eq!(
            (0..400_000).map(list_streams).collect::<HashSet<_>>().len(),
            400_000
        );
    }

    /// The result is sent at the least width that holds it, so a wider one would cost the servers more.
    #[test]
    fn a_sum_of_combined_updates_is_no_wider_than_one_of_independent_updates() {
        let source = UpdateSource {
            layout: Layout::new(200_000, 32, 65_535, None).unwrap(),
            seed: 7,
        };
        let ids = Vec::from_iter((0..40_000).map(|index| name_update(index, true)));
        // Six standard deviations of a sum of 200^2 uniform values.
        let limit = 6.0 * 200.0 * 2_f64.powi(31) / 3_f64.sqrt();
        let sums = source.sum_updates(&ids);
        assert!(sums.iter().all(|sum| (sum.abs() as f64) < limit));
    }
}
