//! Keeps the deadlines on a grid of wall-clock times, one round duration apart.
//!
//! A round that opens after its grid point starts with that lag as its intake time, up to a fifth of
//! its duration. The wall clock decides nothing else, so a wrong one costs a round at most that fifth.

use std::time::Duration;

use onesum_state::ledger::RoundTimerRecord;

/// The largest part of a round's duration that has elapsed when it opens.
const MAX_HEAD_START_DIVISOR: u64 = 5;

/// A round that opens up to this part of its duration before a grid point is early, not late by almost a
/// period. So a small skew between two leaders shortens no round.
const MAX_LEAD_DIVISOR: u64 = 50;

/// Returns the phase of the grid on which the round of `clock` opened, if it has never been paused.
pub(super) fn compute_phase_ms(clock: &RoundTimerRecord, unix_time_ms: u64) -> u64 {
    subtract_modulo(unix_time_ms, clock.elapsed_ms, clock.compute_duration_ms())
}

/// Returns the intake time with which a round of `duration_ms` opens at `unix_time_ms`. Whole periods
/// of lag are not made up, so an outage of any length shortens at most five rounds.
pub(super) fn compute_head_start_ms(phase_ms: u64, duration_ms: u64, unix_time_ms: u64) -> u64 {
    let lag_ms = subtract_modulo(unix_time_ms, phase_ms, duration_ms);
    if duration_ms - lag_ms <= duration_ms / MAX_LEAD_DIVISOR {
        return 0;
    }
    lag_ms.min(duration_ms / MAX_HEAD_START_DIVISOR)
}

/// Estimates how long a round of `duration` that follows that of `clock` takes uploads, if it opens at
/// `unix_time_ms`. A round that has to wait for its model takes longer.
pub(super) fn estimate_intake_time_ms(
    clock: &RoundTimerRecord,
    duration: Duration,
    unix_time_ms: u64,
) -> u64 {
    let duration_ms = duration.as_millis() as u64;
    let phase_ms = (clock.grid_phase_ms).filter(|_| clock.compute_duration_ms() == duration_ms);
    duration_ms
        - phase_ms.map_or(0, |phase_ms| {
            compute_head_start_ms(phase_ms, duration_ms, unix_time_ms)
        })
}

fn subtract_modulo(minuend: u64, subtrahend: u64, modulus: u64) -> u64 {
    (i128::from(minuend) - i128::from(subtrahend)).rem_euclid(modulus.max(1).into()) as u64
}
