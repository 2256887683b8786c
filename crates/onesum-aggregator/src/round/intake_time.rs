//! One node's estimate of the open round's intake time.
//!
//! The ledger holds elapsed time instead of a wall-clock deadline. A node adds to it the time, on
//! its monotonic clock, during which it could take uploads. So skewed clocks do not matter, no time
//! is counted twice, and an outage of all nodes pauses the round. So does the lack of a model.

use std::time::Duration;

use onesum_protocol::RoundNumber;
use tokio::time::Instant;

use crate::ledger::Clock;

/// A longer gap between two observations was a pause or an outage, and is not intake time.
const MAX_OBSERVATION_GAP: Duration = Duration::from_secs(2);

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
}

impl IntakeTime {
    /// Takes the open round and its clock as the node read them at `now`. Returns whether the node
    /// could take uploads ever since the previous observation.
    pub fn observe_clock(
        &mut self,
        now: Instant,
        round: RoundNumber,
        clock: &Clock,
        is_taking_uploads: bool,
        is_paused: bool,
    ) -> bool {
        self.is_paused |= is_paused;
        let gap = self.measure_gap(now).filter(|_| is_taking_uploads);
        self.is_paused = is_paused;
        self.running_since = is_taking_uploads.then_some(now);
        self.recorded = Duration::from_millis(clock.elapsed_ms);
        self.elapsed = if self.round.replace(round) == Some(round) {
            // A record is already old when it is read. Both it and this node's estimate are lower
            // bounds, so the larger one stays: otherwise each change of leader would lose that age.
            self.recorded.max(self.elapsed + gap.unwrap_or_default())
        } else {
            self.recorded
        };
        gap.is_some()
    }

    /// Notes that the ledger failed. It took no batch since its last record, so that time is void.
    pub fn discard_unrecorded_time(&mut self) {
        self.elapsed = self.recorded;
        self.running_since = None;
    }

    /// Estimates the intake time at `now` of `round`, whose latest known record is `clock`.
    pub fn estimate_elapsed_ms(&self, now: Instant, round: RoundNumber, clock: &Clock) -> u64 {
        if self.round != Some(round) {
            return clock.elapsed_ms;
        }
        let elapsed = self.elapsed + self.measure_gap(now).unwrap_or_default();
        clock.elapsed_ms.max(elapsed.as_millis() as u64)
    }

    /// Returns the intake time since the last observation, or `None` after an interruption.
    fn measure_gap(&self, now: Instant) -> Option<Duration> {
        if self.is_paused {
            return Some(Duration::ZERO);
        }
        Some(now - self.running_since?).filter(|&gap| gap <= MAX_OBSERVATION_GAP)
    }
}
