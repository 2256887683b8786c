//! The whole policy for the deadline, as a pure function of ledger records.
//!
//! Each fact only grows during a round, and so does the deadline until the round has its target. Time
//! that a device has reserved is never taken back. All times are milliseconds of intake time.

use std::time::Duration;

use onesum_protocol::{DESCRIPTOR_LOOKAHEAD, RoundNumber};

use super::head::Head;
use super::records::{NodeRecord, RoundTimerRecord};

/// How long devices need to return after a loss: the client's longest wait for a silent node.
pub const RETURN_MS: u64 = 10_000;

/// 0.6 Mbit/s. If uplinks are log-normal around 10 Mbit/s, one device in 400 is slower.
const SLOW_UPLINK_BYTES_PER_MS: u64 = 75;

/// Bounds the time for repeating an upload, which is no slower in a long round.
const MAX_REPEAT_MS: u64 = 600_000;

/// However often nodes fail, no extension begins after this many durations.
const MAX_DURATION_FACTOR: u64 = 2;

/// Extensions of an underfilled round may begin until this time even if its duration is so short
/// that two of them would not outlast the clients' retries.
const MIN_EXTENSION_LIMIT_MS: u64 = 60_000;

/// Returns the intake time at which the round that is open in `head` ends, with its extensions.
pub fn get_deadline_ms(head: &Head) -> u64 {
    compute_unreserved_deadline_ms(head).max(head.compute_hold_ms())
}

/// Like [`get_deadline_ms`], without the time that reservations add.
pub fn compute_unreserved_deadline_ms(head: &Head) -> u64 {
    let round = head.open_round();
    // The leader has yet to copy a plan that has just arrived.
    let clock = (head.clock.value).apply_plan(head.find_planned_duration(round));
    compute_deadline_ms(round, &clock, head.nodes.values(), head.upload_size)
}

/// Returns how far ahead a check-in may announce any time, while the open round has `remaining_ms`.
pub fn compute_horizon_ms(remaining_ms: u64, round_duration: Duration) -> u64 {
    remaining_ms.max(round_duration.as_millis() as u64 * DESCRIPTOR_LOOKAHEAD)
}

/// Returns the clock of the round that opens if an operator closes the one that is open in `head` now.
///
/// It inherits the remaining time, so every later deadline that a check-in has announced still holds.
/// The horizon bounds what a series of early closes accumulates.
pub fn build_clock_after_close(head: &Head) -> RoundTimerRecord {
    let remaining_ms = get_deadline_ms(head).saturating_sub(head.clock.value.elapsed_ms);
    // A check-in takes its horizon from one of these durations. If more time than that remains, it has
    // announced every later round without any intake time, so no device has planned on one.
    let planned_rounds = head.models.range(head.open_round()..);
    let max_duration = (planned_rounds.map(|(&round, _)| head.resolve_duration(round)))
        .fold(head.get_round_duration(), Duration::max);
    let horizon_ms = compute_horizon_ms(0, max_duration);
    let clock = RoundTimerRecord::start(head.get_round_duration())
        .apply_plan(head.find_planned_duration(head.open_round().next()));
    RoundTimerRecord {
        inherited_ms: remaining_ms.min(horizon_ms.saturating_sub(clock.duration_ms)),
        ..clock
    }
}

/// Computes the deadline of `round`, whose clock is `clock` and whose uploads have `upload_size` bytes.
/// Its reservations can hold it open for longer.
pub fn compute_deadline_ms<'a>(
    round: RoundNumber,
    clock: &RoundTimerRecord,
    nodes: impl IntoIterator<Item = &'a NodeRecord>,
    upload_size: usize,
) -> u64 {
    let duration_ms = clock.compute_duration_ms();
    let limit_ms = duration_ms.saturating_mul(MAX_DURATION_FACTOR);

    // A restart of all nodes loses every upload in progress. The time to repeat one covers the queue
    // of returning devices, and a slow link, which is no faster in a short round.
    let after_restart = clock.restart_ms.map(|restart_ms| {
        let repeat_ms = (upload_size as u64 / SLOW_UPLINK_BYTES_PER_MS)
            .clamp(duration_ms - duration_ms / 4, limit_ms)
            .min(MAX_REPEAT_MS);
        (restart_ms.saturating_add(repeat_ms))
            .min(limit_ms.max(duration_ms.saturating_add(repeat_ms)))
    });

    // A fault must not abort a round. So one that is underfilled at a multiple of its duration gets
    // one more: once after any loss, and again while devices have not had time to return.
    let after_loss = find_last_loss_ms(round, clock, nodes).map(|loss_ms| {
        let return_ms = (loss_ms.saturating_add(RETURN_MS))
            .clamp(duration_ms, limit_ms.max(MIN_EXTENSION_LIMIT_MS));
        let extension_count = clock.underfilled_ms.min(return_ms) / duration_ms;
        (duration_ms.saturating_mul(1 + extension_count))
            .min(clock.max_loss_deadline_ms.unwrap_or(u64::MAX))
    });

    let extended_ms = (clock.extension.unwrap_or_default().deadline_ms).max(clock.wait_deadline_ms);
    let planned_ms = (duration_ms.max(extended_ms)).max(after_loss.unwrap_or(0));
    let deadline_ms =
        (clock.early_deadline_ms.unwrap_or(planned_ms)).max(after_restart.unwrap_or(0));

    // A restart of all nodes may be a rollback, which only a device's witness reveals. So devices get
    // time to return even at the limits above, but a crash loop adds that time only once.
    let return_ms = (clock.restart_ms).map_or(0, |restart_ms| {
        restart_ms.min(deadline_ms).saturating_add(RETURN_MS)
    });
    deadline_ms.max(return_ms)
}

/// Returns the latest time at which any node may have lost uploads of `round`.
pub fn find_last_loss_ms<'a>(
    round: RoundNumber,
    clock: &RoundTimerRecord,
    nodes: impl IntoIterator<Item = &'a NodeRecord>,
) -> Option<u64> {
    (nodes.into_iter().filter(|node| node.round == round))
        .map(|node| node.loss_ms)
        .fold(clock.loss_ms, Option::max)
}
