//! Divides one amount of memory among the running jobs, the seed checkers, the accumulators and the state.
//!
//! Invariant: their sum exceeds [`MAX_TOTAL_BYTES`] only while one job runs alone, or until the jobs
//! end that were running when the accumulators or the state grew. See `journal/replica-throughput.md`.

use std::collections::VecDeque;
use std::sync::{Arc, OnceLock};

use onesum_crypto::{RoundParameters, SeedChecker};

pub(crate) const MAX_TOTAL_BYTES: usize = 30_000_000;

/// Seed checkers that no job uses are evicted while all together exceed either of these.
const MAX_CHECKER_BYTES: usize = 18_000_000;
const MAX_CHECKER_COUNT: usize = 128;

/// The copies of the replica's state while it adopts another: both states, their chains, the request, and the encodings
/// that it seals. `journal/bugs/enclave-near-cap.md` has the measurements.
const STATE_COPY_COUNT: usize = 10;

/// The memory that a job needs while it runs.
#[derive(Clone, Copy, Default)]
pub(crate) struct JobMemory {
    /// An estimate. [`Enclave::dispatch_frame`](crate::Enclave::dispatch_frame) adds the size of the request.
    pub own_bytes: usize,
    /// The round of the seed checker that it shares with other jobs.
    pub checked_round: Option<RoundParameters>,
}

/// The first job that needs the checker creates it, which takes up to tens of milliseconds.
pub(crate) type CheckerSlot = Arc<OnceLock<SeedChecker>>;

/// Keeps a job's memory reserved until [`MemoryBudget::finish_job`].
pub(crate) struct Reservation {
    own_bytes: usize,
    _checker: Option<CheckerSlot>,
}

#[derive(Default)]
pub(crate) struct MemoryBudget {
    pub accumulator_bytes: usize,
    /// The size of the last sealed state.
    pub sealed_bytes: usize,
    running_count: usize,
    running_bytes: usize,
    /// From the least to the most recently used.
    checkers: VecDeque<(RoundParameters, CheckerSlot)>,
}

impl MemoryBudget {
    /// Whether `job` fits beside the running ones, once the idle checkers are evicted.
    pub fn has_room(&self, job: &JobMemory) -> bool {
        let other_rounds = (self.checkers.iter())
            .filter(|(round, slot)| is_in_use(slot) && Some(*round) != job.checked_round)
            .map(|(round, _)| round);
        let checker_bytes: usize = (other_rounds.chain(&job.checked_round))
            .map(SeedChecker::get_memory_size)
            .sum();
        self.running_count == 0
            || self.sum_other_bytes() + job.own_bytes + checker_bytes <= MAX_TOTAL_BYTES
    }

    pub fn start_job(&mut self, job: &JobMemory) -> Reservation {
        self.running_count += 1;
        self.running_bytes += job.own_bytes;
        let checker = (job.checked_round).map(|round| self.acquire_checker(round));
        self.evict_checkers();
        Reservation {
            own_bytes: job.own_bytes,
            _checker: checker,
        }
    }

    pub fn finish_job(&mut self, reservation: Reservation) {
        self.running_count -= 1;
        self.running_bytes -= reservation.own_bytes;
    }

    /// Returns the slot of `round`, which is not evicted before the result is dropped.
    pub fn acquire_checker(&mut self, round: RoundParameters) -> CheckerSlot {
        let index = self.checkers.iter().rposition(|(held, _)| *held == round);
        let held = index.and_then(|index| self.checkers.remove(index));
        let slot = held.map(|(_, slot)| slot).unwrap_or_default();
        self.checkers.push_back((round, Arc::clone(&slot)));
        self.evict_checkers();
        slot
    }

    fn sum_other_bytes(&self) -> usize {
        self.accumulator_bytes + STATE_COPY_COUNT * self.sealed_bytes + self.running_bytes
    }

    fn evict_checkers(&mut self) {
        let max_bytes =
            (MAX_TOTAL_BYTES.saturating_sub(self.sum_other_bytes())).min(MAX_CHECKER_BYTES);
        let mut checker_bytes: usize = (self.checkers.iter())
            .map(|(round, _)| SeedChecker::get_memory_size(round))
            .sum();
        let mut checker_count = self.checkers.len();
        self.checkers.retain(|(round, slot)| {
            let is_kept = (checker_bytes <= max_bytes && checker_count <= MAX_CHECKER_COUNT)
                || is_in_use(slot);
            if !is_kept {
                checker_count -= 1;
                checker_bytes -= SeedChecker::get_memory_size(round);
            }
            is_kept
        });
    }
}

fn is_in_use(slot: &CheckerSlot) -> bool {
    Arc::strong_count(slot) > 1
}

#[cfg(test)]
mod tests {
    use onesum_protocol::testing::Fixture;

    use super::*;

    fn build_job(dimension: u32, round_byte: u8, own_bytes: usize) -> JobMemory {
        let fixture = Fixture::new(dimension);
        let layout = fixture.trust.task.layout();
        JobMemory {
            own_bytes,
            checked_round: RoundParameters::new(layout, 6, &[round_byte; 32], &[0; 32]).ok(),
        }
    }

    fn run_job(budget: &mut MemoryBudget, job: &JobMemory) {
        let reservation = budget.start_job(job);
        budget.finish_job(reservation);
    }

    #[test]
    fn three_tasks_keep_their_checkers_until_a_job_needs_the_memory() {
        let mut budget = MemoryBudget::default();
        for round_byte in 0..3 {
            run_job(&mut budget, &build_job(2_000_000, round_byte, 500_000));
        }
        assert_eq!(budget.checkers.len(), 3);
        let large_job = build_job(2_000_000, 1, MAX_TOTAL_BYTES);
        run_job(&mut budget, &large_job);
        let rounds = Vec::from_iter(budget.checkers.iter().map(|(round, _)| Some(*round)));
        assert_eq!(rounds, [large_job.checked_round]);
    }

    #[test]
    fn a_shared_checker_counts_once_and_the_accumulators_and_the_state_count() {
        let mut budget = MemoryBudget::default();
        let round = build_job(2_000_000, 0, 0).checked_round.unwrap();
        let own_bytes = (MAX_TOTAL_BYTES - SeedChecker::get_memory_size(&round)) / 2;
        let job = build_job(2_000_000, 0, own_bytes);
        let reservation = budget.start_job(&job);
        assert!(budget.has_room(&job));
        assert!(!budget.has_room(&build_job(2_000_000, 1, own_bytes)));
        budget.sealed_bytes = 1;
        assert!(!budget.has_room(&job));
        (budget.accumulator_bytes, budget.sealed_bytes) = (MAX_TOTAL_BYTES, 0);
        assert!(!budget.has_room(&job));
        budget.finish_job(reservation);
        assert!(budget.has_room(&job));
    }
}
