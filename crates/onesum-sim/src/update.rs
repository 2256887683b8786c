//! The phones' plain updates, and their sum in ordinary integer arithmetic.
//!
//! An update is [`SEGMENT_COUNT`] consecutive segments, each a pseudorandom stream over the widest
//! range that keeps the task's norm bound. Updates are regenerated from their names and never stored.
//! Nothing here uses the mask, the packing or the commitment, so the sum checks all three.

use std::collections::HashMap;
use std::ops::Range;

use onesum_crypto::Layout;
use onesum_protocol::RoundNumber;
use rand::Rng;
use rayon::prelude::*;

use crate::seed::derive_rng;

pub(crate) const SEGMENT_COUNT: usize = 6;
const VARIANT_BITS: usize = 4;
/// Shared streams per segment. Their 2^24 combinations outnumber the phones of a round.
pub(crate) const VARIANT_COUNT: usize = 1 << VARIANT_BITS;

/// Enough streams to amortize a job's own accumulator.
const STREAMS_PER_JOB: usize = 64;

/// Names an update.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum UpdateId {
    /// Every segment is a stream that no other update has.
    Independent {
        round: RoundNumber,
        phone_index: u32,
    },
    /// Each segment is one of [`VARIANT_COUNT`] shared streams.
    Combined { variants: [usize; SEGMENT_COUNT] },
}

impl UpdateId {
    /// Returns a combination that no other phone has in this round.
    pub fn combine(round: RoundNumber, phone_index: u32) -> Self {
        // Multiplication by an odd number permutes the residues modulo 2^24.
        let code = u64::from(phone_index)
            .wrapping_mul(0x9e_3779)
            .wrapping_add(round.0.wrapping_mul(0x61_c887));
        Self::Combined {
            variants: std::array::from_fn(|segment| {
                (code >> (segment * VARIANT_BITS)) as usize % VARIANT_COUNT
            }),
        }
    }

    fn name_stream(self, segment: usize) -> Stream {
        match self {
            // No round has the number 0.
            Self::Combined { variants } => [segment as u64, 0, variants[segment] as u64],
            Self::Independent { round, phone_index } => {
                [segment as u64, round.0, phone_index.into()]
            }
        }
    }
}

type Stream = [u64; 3];

/// Generates the updates of one task and seed.
#[derive(Clone, Copy, Debug)]
pub(crate) struct UpdateSource {
    pub layout: Layout,
    pub seed: u64,
}

impl UpdateSource {
    /// Overwrites `values`, which has the task's dimension, with the update.
    pub fn fill_update(&self, id: UpdateId, values: &mut [i32]) {
        (0..SEGMENT_COUNT).for_each(|segment| self.fill_segment(id, segment, values));
        values[self.count_random_values()..].fill(0);
    }

    /// Overwrites one segment of `values`, which has the task's dimension.
    pub fn fill_segment(&self, id: UpdateId, segment: usize, values: &mut [i32]) {
        self.apply_stream(
            id.name_stream(segment),
            &mut values[self.locate_segment(segment)],
            |output, value| *output = value,
        );
    }

    /// Adds the updates, on the current rayon pool. A shared stream is generated once.
    pub fn sum_updates(&self, ids: &[UpdateId]) -> Vec<i64> {
        let sum_segment = |segment| {
            let mut multiplicities = HashMap::<Stream, i64>::new();
            for id in ids {
                *multiplicities.entry(id.name_stream(segment)).or_default() += 1;
            }
            let streams = Vec::from_iter(multiplicities);
            let create_zeros = || vec![0; self.locate_segment(segment).len()];
            let add_streams = |streams: &[(Stream, i64)]| {
                let mut sums = create_zeros();
                for &(stream, multiplicity) in streams {
                    self.apply_stream(stream, &mut sums, |sum, value| {
                        *sum += multiplicity * i64::from(value)
                    });
                }
                sums
            };
            streams.par_chunks(STREAMS_PER_JOB).map(add_streams).reduce(
                create_zeros,
                |mut sums, addends| {
                    sums.iter_mut()
                        .zip(addends)
                        .for_each(|(sum, addend)| *sum += addend);
                    sums
                },
            )
        };
        let mut sums: Vec<_> = (0..SEGMENT_COUNT).flat_map(sum_segment).collect();
        sums.resize(self.layout.dimension(), 0);
        sums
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

    fn locate_segment(&self, segment: usize) -> Range<usize> {
        let locate_start = |segment| self.count_random_values() * segment / SEGMENT_COUNT;
        locate_start(segment)..locate_start(segment + 1)
    }

    fn apply_stream<T>(&self, stream: Stream, outputs: &mut [T], apply: impl Fn(&mut T, i32)) {
        let mut rng = derive_rng(self.seed, "update", &stream);
        let shift = i32::BITS - self.compute_value_bits();
        let (pairs, remainder) = outputs.as_chunks_mut();
        for [first, second] in pairs {
            let bits = rng.next_u64();
            apply(first, bits as i32 >> shift);
            apply(second, (bits >> 32) as i32 >> shift);
        }
        if let [last] = remainder {
            apply(last, rng.next_u64() as i32 >> shift);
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

    #[test]
    fn the_sum_equals_adding_each_update() {
        let round = RoundNumber(3);
        let ids: Vec<_> = (0..200)
            .flat_map(|phone_index| {
                [
                    UpdateId::combine(round, phone_index),
                    UpdateId::Independent { round, phone_index },
                ]
            })
            .collect();
        for dimension in [1, 5, 6, 1001] {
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
            let update = generate_update(&source, UpdateId::combine(RoundNumber(1), 0));
            source.layout.check_update(&update).unwrap();
            assert!(i64::from(*update.iter().min().unwrap()) <= -limit + limit / 100);
            assert!(i64::from(*update.iter().max().unwrap()) >= limit - 1 - limit / 100);
        }
    }

    #[test]
    fn updates_approach_the_norm_bound_and_are_never_clipped() {
        for norm_bound in [10, 99, 100, 101, 12_800, 1 << 30] {
            let layout = Layout::new(10_000, 32, 1000, Some(norm_bound)).unwrap();
            let (source, id) = (
                UpdateSource { layout, seed: 7 },
                UpdateId::combine(RoundNumber(1), 0),
            );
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
                UpdateId::combine(RoundNumber(9), phone_index).name_stream(segment)[2] as u8
            })
        };
        assert_eq!(
            (0..400_000).map(list_streams).collect::<HashSet<_>>().len(),
            400_000
        );
    }
}
