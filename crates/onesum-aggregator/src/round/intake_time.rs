//! One node's estimate of the open round's intake time.
//!
//! The ledger holds elapsed time instead of a wall-clock deadline. A node adds to it the time, on
//! its monotonic clock, during which it could take uploads. So skewed clocks do not matter, no time
//! is counted twice, and an outage of all nodes pauses the round. So does the lack of a model.
//!
//! That estimate is a lower bound, which decides the close. Devices are told an upper bound, since
//! another node may have counted the time that this one could not.

use std::time::Duration;

use onesum_protocol::RoundNumber;
use onesum_state::ledger::RoundTimerRecord;
use tokio::time::Instant;

/// A longer gap between two observations was a pause or an outage, and is not intake time.
const MAX_OBSERVATION_GAP: Duration = Duration::from_secs(2);

/// The age that a starting node assumes of its first record. Any node that counts time replaces an
/// older one, since its lease has expired.
const MAX_FIRST_RECORD_AGE: Duration = Duration::from_secs(2);

/// Two bounds that are further apart than this can be improved, since a poll takes half as long.
const MAX_UNCERTAINTY: Duration = Duration::from_millis(200);

#[derive(Clone, Copy, Default)]
pub(super) struct IntakeTime {
    round: Option<RoundNumber>,
    recorded: Duration,
    /// The intake time at the last observation. It is at least `recorded`.
    elapsed: Duration,
    /// The time of that observation, if the node could take uploads.
    running_since: Option<Instant>,
    /// Whether the round lacked its model then, so that the time since is not intake time.
    is_paused: bool,
    upper_bound: Option<UpperBound>,
}

/// The most intake time that any node can have counted by the last observation.
#[derive(Clone, Copy)]
struct UpperBound {
    elapsed: Duration,
    observation: ObservationTime,
    /// That of the latest record.
    tick_count: u64,
    /// The last observation that lacked that record. `None` for the first record after a start.
    last_without_record: Option<ObservationTime>,
}

/// When a node looked at its view of the ledger.
#[derive(Clone, Copy)]
pub(super) struct ObservationTime {
    pub now: Instant,
    /// The view held every write that had finished by then. It usually holds those until `now`.
    pub read_at: Instant,
}

impl IntakeTime {
    /// Takes the open round and its clock as the node read them at `time`. Returns whether the node
    /// could take uploads ever since the previous observation.
    pub fn observe_clock(
        &mut self,
        time: ObservationTime,
        round: RoundNumber,
        clock: &RoundTimerRecord,
        is_taking_uploads: bool,
        is_paused: bool,
    ) -> bool {
        let now = time.now;
        self.is_paused |= is_paused;
        let gap = self.measure_gap(now).filter(|_| is_taking_uploads);
        self.is_paused = is_paused;
        self.running_since = is_taking_uploads.then_some(now);
        self.recorded = Duration::from_millis(clock.elapsed_ms);
        let is_same_round = self.round.replace(round) == Some(round);
        self.elapsed = if is_same_round {
            // A record is already old when it is read. Both it and this node's estimate are lower
            // bounds, so the larger one stays: otherwise each change of leader would lose that age.
            self.recorded.max(self.elapsed + gap.unwrap_or_default())
        } else {
            self.recorded
        };
        self.update_upper_bound(time, clock.tick_count, is_same_round);
        gap.is_some()
    }

    /// Lets the bound run with the monotonic clock. Only the ledger can show that less time has counted.
    fn update_upper_bound(&mut self, time: ObservationTime, tick_count: u64, is_same_round: bool) {
        let Some(bound) = &mut self.upper_bound else {
            // A node that counted time would have replaced a new clock at once.
            let max_age = MAX_FIRST_RECORD_AGE * u32::from(tick_count > 0);
            self.upper_bound = Some(UpperBound {
                elapsed: self.recorded + max_age * u32::from(!self.is_paused),
                observation: time,
                tick_count,
                last_without_record: None,
            });
            return;
        };
        let previous = std::mem::replace(&mut bound.observation, time);
        if !is_same_round {
            bound.elapsed = self.recorded;
        }
        bound.elapsed += time.now - previous.now;
        let previous_tick_count = std::mem::replace(&mut bound.tick_count, tick_count);
        if previous_tick_count != tick_count
            && let Some(earlier) = bound.last_without_record.replace(previous)
        {
            // This record was computed at least that long after the previous one was committed.
            let interval = Duration::from_millis(tick_count.saturating_sub(previous_tick_count));
            let compute_max_elapsed = |committed_after: Instant| {
                self.recorded + (time.now - committed_after).saturating_sub(interval)
            };
            bound.elapsed = bound.elapsed.min(compute_max_elapsed(earlier.read_at));
            // Another node may announce a bound that low, so this one gives up time that the writer
            // has not counted.
            self.elapsed = self.elapsed.min(compute_max_elapsed(earlier.now));
        }
        if self.is_paused || bound.elapsed < self.elapsed {
            bound.elapsed = self.elapsed;
        }
    }

    /// Whether this node counts time, and would announce a later deadline if its view were current at
    /// every observation.
    pub fn is_uncertain(&self) -> bool {
        self.running_since.is_some()
            && (self.upper_bound)
                .is_some_and(|bound| bound.elapsed > self.elapsed + MAX_UNCERTAINTY)
    }

    /// Notes that the ledger failed. It took no batch since its last record, so that time is void.
    pub fn discard_unrecorded_time(&mut self) {
        self.elapsed = self.recorded;
        self.running_since = None;
    }

    /// Estimates the intake time at `now` of `round`, whose latest known record is `clock`.
    pub fn estimate_elapsed_ms(
        &self,
        now: Instant,
        round: RoundNumber,
        clock: &RoundTimerRecord,
    ) -> u64 {
        if self.round != Some(round) {
            return clock.elapsed_ms;
        }
        let elapsed = self.elapsed + self.measure_gap(now).unwrap_or_default();
        clock.elapsed_ms.max(elapsed.as_millis() as u64)
    }

    /// Like [`Self::estimate_elapsed_ms`], but assumes that other nodes count the time that this one does not.
    pub fn estimate_max_elapsed_ms(
        &self,
        now: Instant,
        round: RoundNumber,
        clock: &RoundTimerRecord,
    ) -> u64 {
        let Some(bound) = self.upper_bound else {
            return clock.elapsed_ms;
        };
        let elapsed = match self.round == Some(round) {
            true => bound.elapsed,
            false => Duration::from_millis(clock.elapsed_ms),
        };
        (clock.elapsed_ms).max((elapsed + (now - bound.observation.now)).as_millis() as u64)
    }

    /// Returns the intake time since the last observation, or `None` after an interruption.
    fn measure_gap(&self, now: Instant) -> Option<Duration> {
        if self.is_paused {
            return Some(Duration::ZERO);
        }
        Some(now - self.running_since?).filter(|&gap| gap <= MAX_OBSERVATION_GAP)
    }
}
