//! Decides when the open round's clock advances and when the round closes. No I/O.
//!
//! The ledger holds elapsed intake time instead of a wall-clock deadline. Each node measures on
//! its monotonic clock how long it has been able to take uploads since the clock record last
//! changed, and a writer adds its own measurement. So skewed clocks do not matter, no time is
//! counted twice, and an outage of all nodes pauses the round.
//!
//! If all nodes restart, the uploads in progress are lost too. The first new leader then moves the
//! deadline, so that devices on slow links can repeat them. `journal/total-outage.md` has the reasons.

use std::time::Duration;

use onesum_protocol::{MIN_MEMBER_COUNT, RoundNumber};
use tokio::time::Instant;

use crate::ledger::{Clock, ProcessId};

/// How often the leader writes the clock.
const TICK_INTERVAL: Duration = Duration::from_millis(500);

/// Another node takes the lease once the clock has not changed for this long.
const LEASE_TIMEOUT: Duration = Duration::from_millis(1_500);

/// A process that has just started waits this long instead, so that any surviving node comes first.
const RESTART_LEASE_TIMEOUT: Duration = Duration::from_millis(2_500);

/// A longer gap between two observations was a pause or an outage, and is not intake time.
const MAX_OBSERVATION_GAP: Duration = Duration::from_secs(2);

/// The time from the deadline to the close, in which nodes commit the uploads that they hold.
const FLUSH_GRACE_MS: u64 = 600;

/// How long devices need to return after a fault: the client's longest wait for a silent node.
const RECOVERY_MS: u64 = 10_000;

/// The share of a round's duration that remains for repeating lost uploads.
const REPEAT_DURATION_SHARE: f64 = 0.75;

/// Bounds that time, since an upload is no slower in a long round: 12.8 MB take 205 s at 0.5 Mbit/s.
const MAX_REPEAT_DURATION: Duration = Duration::from_secs(600);

/// Repeated restarts extend a round to at most this many durations.
const MAX_DURATION_FACTOR: u32 = 2;

/// What decides whether a fault has put the open round at risk of an abort.
#[derive(Clone, Copy, Debug)]
pub(crate) struct IntakeStatus {
    pub member_count: u32,
    /// The member count of the latest outcome.
    pub last_member_count: u32,
    /// Whether every node has confirmed that it lost no upload at the deadline.
    pub is_deadline_confirmed: bool,
}

/// What to write to the ledger.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ClockStep {
    /// Replace the open round's clock.
    Update(Clock),
    /// Close the round, and open the next one with this clock.
    Close(Clock),
}

pub(crate) struct IntakeTimer {
    /// The open round at the last observation.
    round: Option<RoundNumber>,
    clock: Clock,
    changed_at: Instant,
    observed_at: Instant,
    /// Intake time up to `observed_at` that `clock` does not include.
    unrecorded: Duration,
    /// Whether this node has seen a fault that the clock record may not show. A start is one.
    has_seen_fault: bool,
    /// The elapsed time when this process started, as long as no other process has shown that it
    /// is alive, and devices may still be returning.
    restart_ms: Option<u64>,
    /// Whether a device has asked for an upload of which this process holds nothing.
    has_seen_missing_upload: bool,
}

impl IntakeTimer {
    pub fn new(now: Instant) -> Self {
        Self {
            round: None,
            clock: Clock::default(),
            changed_at: now,
            observed_at: now,
            unrecorded: Duration::ZERO,
            has_seen_fault: true,
            restart_ms: None,
            has_seen_missing_upload: false,
        }
    }

    /// Takes the open round and its clock at `now`, and whether this node can take uploads.
    pub fn observe(
        &mut self,
        now: Instant,
        round: RoundNumber,
        clock: Clock,
        is_taking_uploads: bool,
    ) {
        let gap = now - std::mem::replace(&mut self.observed_at, now);
        let is_intake_time = is_taking_uploads && gap <= MAX_OBSERVATION_GAP;
        self.has_seen_fault |= !is_intake_time;
        if is_intake_time {
            self.unrecorded += gap;
        }
        let last_round = self.round.replace(round);
        if clock == self.clock {
            return;
        }
        let is_mid_round = (1..clock.duration_ms).contains(&clock.elapsed_ms);
        self.restart_ms = (last_round.is_none() && is_mid_round).then_some(clock.elapsed_ms);
        // A record is already old when it is read. Both it and this node's own estimate are lower
        // bounds, so the larger one stays: otherwise each change of leader would lose that age.
        let lead_ms = self.estimate_elapsed_ms().saturating_sub(clock.elapsed_ms);
        self.restart_from(clock);
        if last_round == Some(round) {
            self.unrecorded = Duration::from_millis(lead_ms);
        }
    }

    /// Chooses the write, if any, that follows the last observation.
    pub fn choose_step(
        &mut self,
        process: ProcessId,
        intake_status: IntakeStatus,
        round_duration: Duration,
    ) -> Option<ClockStep> {
        let clock_age = self.observed_at - self.changed_at;
        let is_leader = self.clock.leader == process;
        let has_lease_lapsed = !is_leader && clock_age >= LEASE_TIMEOUT;
        let is_taking_over = has_lease_lapsed || self.clock.leader == ProcessId::default();
        let mut clock = Clock {
            elapsed_ms: self.estimate_elapsed_ms(),
            leader: process,
            tick_count: self.clock.tick_count.wrapping_add(1),
            ..self.clock
        };
        // The leader has fed the enclave, so it gets the first chance to close and then finalize.
        let close_ms = clock.duration_ms
            + FLUSH_GRACE_MS
            + if is_leader {
                0
            } else {
                TICK_INTERVAL.as_millis() as u64
            };

        let is_under_floor = intake_status.member_count < MIN_MEMBER_COUNT;
        // A round under the floor has its own extension, below.
        self.restart_ms
            .take_if(|restart_ms| is_under_floor || clock.elapsed_ms > *restart_ms + RECOVERY_MS);
        if let Some(restart_ms) = self.restart_ms {
            if !is_leader && clock_age < RESTART_LEASE_TIMEOUT {
                return None;
            }
            let duration_ms = self.compute_restart_deadline_ms(restart_ms, round_duration);
            if duration_ms > clock.duration_ms {
                return Some(ClockStep::Update(Clock {
                    duration_ms,
                    ..clock
                }));
            }
        }

        // Starts and takeovers are routine in a task that no device uses yet.
        let has_devices =
            intake_status.member_count > 0 || intake_status.last_member_count >= MIN_MEMBER_COUNT;
        let has_seen_fault = std::mem::take(&mut self.has_seen_fault) || has_lease_lapsed;
        // An absence counts once per round, so that a dead node cannot hold a round open.
        let is_node_absent = clock.elapsed_ms >= close_ms
            && !intake_status.is_deadline_confirmed
            && clock.recovery_end_ms == 0;
        if is_under_floor && (has_seen_fault && has_devices || is_node_absent) {
            clock.recovery_end_ms = (clock.elapsed_ms + RECOVERY_MS).max(clock.duration_ms + 1);
        }

        let next_duration_ms = round_duration.as_millis() as u64;
        if is_under_floor
            && clock.duration_ms <= clock.elapsed_ms
            && clock.duration_ms < clock.recovery_end_ms
        {
            return Some(ClockStep::Update(Clock {
                duration_ms: clock.elapsed_ms + next_duration_ms,
                ..clock
            }));
        }
        if clock.elapsed_ms >= close_ms {
            // The grace counts towards the next round, so that deadlines keep their period.
            let elapsed_ms = (clock.elapsed_ms - clock.duration_ms).min(next_duration_ms / 2);
            return Some(ClockStep::Close(Clock {
                elapsed_ms,
                duration_ms: next_duration_ms,
                recovery_end_ms: 0,
                ..clock
            }));
        }
        let is_tick_due = is_leader && clock_age >= TICK_INTERVAL;
        let has_news = clock.recovery_end_ms > self.clock.recovery_end_ms;
        (is_tick_due || is_taking_over || has_news).then_some(ClockStep::Update(clock))
    }

    /// Notes that the chosen step was applied. Time since the last observation is still to be counted.
    pub fn record_write(&mut self, step: ClockStep) {
        let (ClockStep::Update(clock) | ClockStep::Close(clock)) = step;
        if matches!(step, ClockStep::Close(_)) {
            self.restart_ms = None;
        }
        self.restart_from(clock);
    }

    /// Notes that another node wrote first, so that a fault in the chosen step is still unrecorded.
    pub fn record_conflict(&mut self, step: ClockStep) {
        self.has_seen_fault |= matches!(step, ClockStep::Update(clock) if clock.recovery_end_ms > self.clock.recovery_end_ms);
    }

    /// Notes that the ledger took no write, so that it took no batch either.
    pub fn record_failure(&mut self) {
        self.unrecorded = Duration::ZERO;
        self.has_seen_fault = true;
    }

    /// Notes that a fault of this node cost an upload.
    pub fn record_lost_upload(&mut self) {
        self.has_seen_fault = true;
    }

    /// Notes that a device asked for an upload of which this process holds nothing.
    pub fn record_missing_upload(&mut self) {
        self.has_seen_missing_upload = true;
    }

    /// Estimates the time to the deadline of `round`, whose ledger record is `clock`. The record may
    /// be a tick older than one that this node has just written.
    pub fn estimate_remaining(&self, round: RoundNumber, clock: Clock) -> Duration {
        let elapsed_ms = if self.round == Some(round) {
            self.estimate_elapsed_ms().max(clock.elapsed_ms)
        } else {
            clock.elapsed_ms
        };
        Duration::from_millis(clock.duration_ms.saturating_sub(elapsed_ms))
    }

    /// Returns the elapsed time by which devices can have repeated the uploads lost at `restart_ms`
    /// or, while none has asked for one, by which they would have asked.
    fn compute_restart_deadline_ms(&self, restart_ms: u64, round_duration: Duration) -> u64 {
        // A power loss resets no connection, so devices need time to notice it and ask.
        let max_delay = if self.has_seen_missing_upload {
            MAX_REPEAT_DURATION
        } else {
            Duration::from_millis(RECOVERY_MS)
        };
        let delay = round_duration.mul_f64(REPEAT_DURATION_SHARE).min(max_delay);
        let deadline = Duration::from_millis(restart_ms) + delay;
        deadline
            .min(round_duration * MAX_DURATION_FACTOR)
            .as_millis() as u64
    }

    fn estimate_elapsed_ms(&self) -> u64 {
        self.clock.elapsed_ms + self.unrecorded.as_millis() as u64
    }

    fn restart_from(&mut self, clock: Clock) {
        self.clock = clock;
        self.changed_at = self.observed_at;
        self.unrecorded = Duration::ZERO;
    }
}

#[cfg(test)]
mod tests;
