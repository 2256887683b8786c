//! Estimates the load before this process started, from which admission derives its first limit.

use std::time::Duration;

use super::admission::TARGET_LATENCY;
use crate::ledger::LedgerView;

/// The bytes per second of a typical device's link.
const DEVICE_RATE: f64 = 1.25e6;

/// Slower devices stay longer, and a round's peak is above its mean.
const PEAK_FACTOR: f64 = 2.0;

/// Estimates the most uploads that each node has had at once, unless the open round has no member.
pub(crate) fn estimate_upload_count(
    view: &LedgerView,
    round_duration: Duration,
    upload_size: usize,
) -> Option<f64> {
    let head = view.head()?;
    let member_count = view.get_log(head.open_round()).ok()?.count_members();
    let elapsed = Duration::from_millis(head.clock.value.elapsed_ms);
    if member_count == 0 || elapsed.is_zero() {
        return None;
    }
    // Early in a round few uploads have ended, so its own rate is too low.
    let open_rate = f64::from(member_count) / elapsed.as_secs_f64();
    let last_rate = f64::from(head.count_last_members()) / round_duration.as_secs_f64();
    let node_rate = open_rate.max(last_rate) / head.nodes.len().max(1) as f64;
    // An upload stays in progress until its verdict, which for a small one is most of its time.
    let transfer_seconds = PEAK_FACTOR * upload_size as f64 / DEVICE_RATE;
    Some(node_rate * (transfer_seconds + TARGET_LATENCY.as_secs_f64()))
}
