//! Which rounds have an accumulator. Any can be rebuilt, so all tasks share a bounded memory.
//!
//! An open round gets free memory or that of much smaller open rounds, and leaves some for closed rounds.
//! A closed round waits for the
//! release of other closed rounds, and then evicts the rounds that are cheapest to feed again. It prevails
//! over closed rounds of tasks with higher ids at every replica, so that one of them reaches a quorum.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};

use onesum_crypto::ReplicaSum;
use onesum_protocol::{MemberAccumulator, Round, RoundNumber, TaskId};

use crate::device_set::DeviceTable;
use crate::message::Refusal;
use crate::workers::lock_mutex;

/// The memory of all accumulators, if the largest counts twice: larger accumulators come with larger
/// jobs. Any single one is allowed, and takes at most 5.5 MB. See `journal/enclave-memory.md`.
const MAX_WEIGHTED_BYTES: usize = 18_000_000;

/// What a new open round leaves free, for closed rounds and growing tables, if there are this many others.
const HEADROOM_BYTES: usize = 4_000_000;
const MIN_HEADROOM_ROUND_COUNT: usize = 4;

/// A closed round evicts an open one with at most this many members without waiting.
const MAX_CHEAP_MEMBER_COUNT: usize = 1_000;

/// An open round evicts open rounds that are smaller by this factor. So the rounds that are fed after
/// their close are small, and a round is fed again only a few times.
const MIN_EVICTION_RATIO: usize = 4;

/// A closed round waits for this many refusals. One that is not fed during twice as many has stalled.
const MAX_REFUSAL_COUNT: u8 = 16;

/// The memory of one summed row: a point of four field elements.
const ROW_BYTES: usize = 160;

pub(super) type Accumulator = MemberAccumulator<DeviceTable>;

pub(super) type RoundId = (TaskId, RoundNumber);

/// Returns the bytes of an accumulator's sums, and those of its table of `member_count` devices.
pub(super) fn estimate_memory(round: &Round, member_count: usize) -> (usize, usize) {
    let task = round.task();
    (
        ReplicaSum::get_memory_size(&round.to_parameters()) + task.layout().row_count() * ROW_BYTES,
        DeviceTable::get_memory_size(member_count, task.parameters().max_clients as usize),
    )
}

/// No thread holds the lock while it opens seeds.
#[derive(Default)]
pub(super) struct SharedAccumulator(Arc<Mutex<AccumulatorState>>);

#[derive(Clone, Default)]
pub(super) struct AccumulatorState {
    /// `None` while the round has no member, and after the eviction.
    pub sums: Option<Accumulator>,
    /// Whether the cache has ended the reservation, so that a remaining job must not allocate `sums`.
    pub is_evicted: bool,
}

impl SharedAccumulator {
    pub fn lock_state(&self) -> MutexGuard<'_, AccumulatorState> {
        lock_mutex(&self.0)
    }
}

/// A clone of a replica shares nothing with the original.
#[cfg(feature = "testing")]
impl Clone for SharedAccumulator {
    fn clone(&self) -> Self {
        Self(Arc::new(Mutex::new(self.lock_state().clone())))
    }
}

#[derive(Default)]
#[cfg_attr(feature = "testing", derive(Clone))]
pub(super) struct AccumulatorCache {
    entries: BTreeMap<RoundId, CacheEntry>,
    /// The members whose seeds were checked instead of fed. They show the size of a round without memory.
    checked_counts: BTreeMap<RoundId, usize>,
}

#[derive(Default)]
#[cfg_attr(feature = "testing", derive(Clone))]
struct CacheEntry {
    accumulator: SharedAccumulator,
    memory_bytes: usize,
    member_count: usize,
    phase: Phase,
    /// How often each task's closed round has been refused, unless this one is closed and was fed since.
    refusal_counts: BTreeMap<TaskId, u8>,
}

/// Earlier phases are evicted first.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Phase {
    Released,
    #[default]
    Open,
    /// An aggregator waits for the round's sums.
    Closed,
}

/// Frees the sums together with their reservation, although a job may still have a handle.
impl Drop for CacheEntry {
    fn drop(&mut self) {
        *self.accumulator.lock_state() = AccumulatorState {
            sums: None,
            is_evicted: true,
        };
    }
}

impl AccumulatorCache {
    pub fn get(&self, round_id: RoundId) -> Option<&SharedAccumulator> {
        self.entries.get(&round_id).map(|entry| &entry.accumulator)
    }

    pub fn sum_bytes(&self) -> usize {
        self.entries.values().map(|entry| entry.memory_bytes).sum()
    }

    /// Adds to the checked members of `round_id`, which must be a described round.
    pub fn record_checked_members(&mut self, round_id: RoundId, member_count: usize) {
        let count = self.checked_counts.entry(round_id).or_default();
        *count = count.saturating_add(member_count);
    }

    /// Lets the round's accumulator grow to `memory_bytes` for `member_count` members, and returns a handle to it.
    pub fn reserve_memory(
        &mut self,
        round_id: RoundId,
        (memory_bytes, member_count): (usize, usize),
        is_closed: bool,
    ) -> Result<SharedAccumulator, Refusal> {
        let reserved_bytes = self
            .entries
            .get(&round_id)
            .map_or(0, |entry| entry.memory_bytes);
        let memory_bytes = memory_bytes.max(reserved_bytes);
        let member_count =
            member_count.max(self.checked_counts.get(&round_id).map_or(0, |count| *count));
        let size = (memory_bytes, member_count);
        let Some(evicted_ids) = self.choose_evictions(round_id, size, is_closed) else {
            for entry in self.entries.values_mut().filter(|_| is_closed) {
                let count = entry.refusal_counts.entry(round_id.0).or_default();
                *count = count.saturating_add(1);
            }
            return Err(Refusal::AccumulatorsFull);
        };
        self.retain_rounds(|held_id| !evicted_ids.contains(&held_id));
        for entry in self.entries.values_mut().filter(|_| is_closed) {
            entry.refusal_counts.remove(&round_id.0);
        }
        let entry = self.entries.entry(round_id).or_default();
        (entry.memory_bytes, entry.member_count) = (memory_bytes, member_count);
        if is_closed {
            entry.phase = Phase::Closed;
            entry.refusal_counts.clear();
        }
        Ok(SharedAccumulator(Arc::clone(&entry.accumulator.0)))
    }

    pub fn set_phase(&mut self, round_id: RoundId, phase: Phase) {
        if let Some(entry) = self.entries.get_mut(&round_id) {
            entry.phase = phase;
        }
    }

    pub fn retain_rounds(&mut self, is_kept: impl Fn(RoundId) -> bool) {
        self.entries.retain(|round_id, _| is_kept(*round_id));
        self.checked_counts.retain(|round_id, _| is_kept(*round_id));
    }

    /// Returns the other rounds that must go for `round_id` to have `memory_bytes`, if they all may.
    fn choose_evictions(
        &self,
        round_id: RoundId,
        (memory_bytes, member_count): (usize, usize),
        is_closed: bool,
    ) -> Option<Vec<RoundId>> {
        let others = || {
            self.entries
                .iter()
                .filter(|(held_id, _)| **held_id != round_id)
        };
        let count_refusals = |entry: &CacheEntry| entry.refusal_counts.get(&round_id.0).copied();
        let has_waited =
            others().any(|(_, entry)| count_refusals(entry) >= Some(MAX_REFUSAL_COUNT));
        let must_wait = !has_waited && others().any(|(_, entry)| entry.phase == Phase::Closed);
        let may_evict = |(held_id, entry): &(&RoundId, &CacheEntry)| match entry.phase {
            Phase::Open if !is_closed => {
                entry.member_count
                    <= member_count.saturating_sub(MAX_CHEAP_MEMBER_COUNT) / MIN_EVICTION_RATIO
            }
            _ if !is_closed => false,
            Phase::Released => true,
            Phase::Open => !must_wait || entry.member_count <= MAX_CHEAP_MEMBER_COUNT,
            Phase::Closed => {
                (has_waited && **held_id > round_id)
                    || count_refusals(entry) >= Some(2 * MAX_REFUSAL_COUNT)
            }
        };
        let mut candidates = Vec::from_iter(others().filter(may_evict));
        // The last goes first.
        candidates.sort_by_key(|(_, entry)| Reverse((entry.phase, entry.member_count)));
        let needs_headroom = !is_closed
            && !self.entries.contains_key(&round_id)
            && self.entries.len() >= MIN_HEADROOM_ROUND_COUNT;
        let needed_bytes = memory_bytes + HEADROOM_BYTES * usize::from(needs_headroom);
        let fits_without = |evicted_ids: &[RoundId]| {
            let kept = others().filter(|(held_id, _)| !evicted_ids.contains(held_id));
            let sizes = kept.map(|(_, entry)| entry.memory_bytes);
            sizes.clone().max().is_none_or(|max_bytes| {
                sizes.sum::<usize>() + needed_bytes + max_bytes.max(memory_bytes)
                    <= MAX_WEIGHTED_BYTES
            })
        };
        let mut evicted_ids = Vec::new();
        while !fits_without(&evicted_ids) {
            evicted_ids.push(*candidates.pop()?.0);
        }
        Some(evicted_ids)
    }
}

#[cfg(test)]
mod tests {
    use onesum_protocol::Digest;
    use onesum_protocol::testing::Fixture;

    use super::*;

    /// Three of these fit.
    const THIRD_BYTES: usize = MAX_WEIGHTED_BYTES / 4;

    /// Reserves for 1,000 members for each unit of `task_byte`.
    fn reserve_third(cache: &mut AccumulatorCache, task_byte: u8, is_closed: bool) -> bool {
        let size = (THIRD_BYTES, 1_000 * usize::from(task_byte));
        (cache.reserve_memory(to_round_id(task_byte), size, is_closed)).is_ok()
    }

    /// Counts the refusals of a closed round before it gets its memory.
    fn count_refusals(cache: &mut AccumulatorCache, task_byte: u8) -> Option<u8> {
        (0..u8::MAX).find(|_| reserve_third(cache, task_byte, true))
    }

    fn to_round_id(task_byte: u8) -> RoundId {
        (TaskId(Digest([task_byte; 32])), RoundNumber::FIRST)
    }

    fn list_tasks(cache: &AccumulatorCache) -> Vec<u8> {
        cache
            .entries
            .keys()
            .map(|(task_id, _)| task_id.0.0[0])
            .collect()
    }

    #[test]
    fn closed_round_waits_for_releases_and_then_evicts_the_fewest_members() {
        let mut cache = AccumulatorCache::default();
        assert!(
            [2, 3, 9]
                .iter()
                .all(|&task_byte| reserve_third(&mut cache, task_byte, false))
        );
        assert!(!reserve_third(&mut cache, 4, false));
        for (task_byte, refusal_count, expected) in [
            (8, 0, [3, 8, 9]),
            (7, MAX_REFUSAL_COUNT, [7, 8, 9]),
            (6, MAX_REFUSAL_COUNT, [6, 7, 8]),
            (5, MAX_REFUSAL_COUNT, [5, 7, 8]),
        ] {
            assert_eq!(count_refusals(&mut cache, task_byte), Some(refusal_count));
            assert_eq!(list_tasks(&cache), expected);
        }
        cache.set_phase(to_round_id(8), Phase::Released);
        assert!(reserve_third(&mut cache, 9, true));
        assert_eq!(list_tasks(&cache), [5, 7, 9]);
    }

    #[test]
    fn open_round_evicts_a_much_smaller_one_once_its_members_are_checked() {
        let mut cache = AccumulatorCache::default();
        assert!((2..=4).all(|task_byte| reserve_third(&mut cache, task_byte, false)));
        for (checked_count, is_admitted) in [(8_999, false), (1, true)] {
            cache.record_checked_members(to_round_id(1), checked_count);
            assert_eq!(reserve_third(&mut cache, 1, false), is_admitted);
        }
        assert_eq!(list_tasks(&cache), [1, 3, 4]);
        // While it is being fed, its size is that of its checked members.
        assert!(reserve_third(&mut cache, 13, false));
        assert_eq!(list_tasks(&cache), [1, 4, 13]);
    }

    /// These are the tasks of `scenarios/fleet.toml`, and no phone drops out.
    #[test]
    fn fifty_open_rounds_of_400_000_members_fit_together() {
        let dimensions = [
            20_000, 4_000, 100_000, 1_000, 20_000, 10_000, 200_000, 2_000, 50_000,
        ];
        let rounds = dimensions.map(|dimension| {
            let fixture = Fixture::with_replica_count(6, |parameters| {
                (parameters.dimension, parameters.max_clients) = (dimension, 100_000);
            });
            fixture.derive_round(RoundNumber::FIRST)
        });
        let mut cache = AccumulatorCache::default();
        for (rank, round) in (1..=50).zip(rounds[..1].iter().chain(rounds[1..].iter().cycle())) {
            let member_count = 88_900 / usize::from(rank);
            let (sums_bytes, table_bytes) = estimate_memory(round, member_count);
            let size = (sums_bytes + table_bytes, member_count);
            assert!(cache.reserve_memory(to_round_id(rank), size, false).is_ok());
        }
        assert_eq!(list_tasks(&cache).len(), 50, "{} bytes", cache.sum_bytes());
        println!("{} bytes", cache.sum_bytes());
    }

    #[test]
    fn stalled_round_yields_and_one_that_is_fed_does_not() {
        let mut cache = AccumulatorCache::default();
        assert!((1..=3).all(|task_byte| reserve_third(&mut cache, task_byte, true)));
        for _ in 0..2 * MAX_REFUSAL_COUNT {
            assert!(!reserve_third(&mut cache, 9, true));
            assert!(reserve_third(&mut cache, 1, true) && reserve_third(&mut cache, 3, true));
        }
        assert!(reserve_third(&mut cache, 9, true));
        assert_eq!(list_tasks(&cache), [1, 3, 9]);
    }

    #[test]
    fn smaller_accumulators_get_more_memory_in_all() {
        for (memory_bytes, expected_count) in [(6_000_000, 2), (300_000, 45)] {
            let mut cache = AccumulatorCache::default();
            let reserve_memory = |&task_byte: &u8| {
                (cache.reserve_memory(to_round_id(task_byte), (memory_bytes, 1), false)).is_ok()
            };
            assert_eq!((0..64).filter(reserve_memory).count(), expected_count);
        }
    }

    #[test]
    fn second_large_round_gets_memory_only_by_evicting_the_first() {
        let mut cache = AccumulatorCache::default();
        let mut reserve_large = |task_byte, is_closed| {
            cache.reserve_memory(
                to_round_id(task_byte),
                (MAX_WEIGHTED_BYTES / 3 + 1, 1_000),
                is_closed,
            )
        };
        let first = reserve_large(1, false).unwrap();
        assert_eq!(
            reserve_large(2, false).err(),
            Some(Refusal::AccumulatorsFull)
        );
        assert!(!first.lock_state().is_evicted);
        assert!(reserve_large(2, true).is_ok());
        assert!(first.lock_state().is_evicted);
        assert_eq!(list_tasks(&cache), [2]);
    }
}
