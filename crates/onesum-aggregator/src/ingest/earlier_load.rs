//! Estimates the load before this process started, from which admission derives its first limit.

use std::time::Duration;

use crate::ledger::LedgerView;

/// Estimates the members per second that each node has taken, unless the open round has none.
pub(crate) fn estimate_member_rate(view: &LedgerView, round_duration: Duration) -> Option<f64> {
    let head = view.head()?;
    let member_count = view.get_log(head.open_round()).ok()?.count_members();
    let elapsed = Duration::from_millis(head.clock.value.elapsed_ms);
    if member_count == 0 || elapsed.is_zero() {
        return None;
    }
    // Early in a round few uploads have ended, so its own rate is too low.
    let open_rate = f64::from(member_count) / elapsed.as_secs_f64();
    let last_rate = f64::from(head.count_last_members()) / round_duration.as_secs_f64();
    Some(open_rate.max(last_rate) / head.nodes.len().max(1) as f64)
}
