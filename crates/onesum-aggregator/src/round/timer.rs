//! Tells requests how much of the open round remains.

use std::sync::Arc;
use std::time::Duration;

use onesum_state::ledger::{Head, LedgerView, get_deadline_ms};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use super::intake_time::IntakeTime;

/// How long a request waits for the close or the extension that follows a deadline. It outlasts the
/// failure of a leader, and a client waits longer for a silent node.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct RoundTimer(Mutex<IntakeTime>);

impl RoundTimer {
    /// Estimates the time to the deadline of the round that is open in `head`.
    pub fn estimate_remaining_ms(&self, head: &Head) -> u64 {
        get_deadline_ms(head).saturating_sub(self.estimate_elapsed_ms(head))
    }

    /// Returns the time for which the presented round stays open at least. Devices are told this.
    pub fn estimate_min_remaining_ms(&self, head: &Head) -> u64 {
        match head.find_presented_round() < head.open_round() {
            true => 0,
            false => self.estimate_min_intake_ms(head),
        }
    }

    /// Returns a head whose open round has time left by the announced deadline, or `None` after
    /// [`CLOSE_TIMEOUT`].
    pub async fn wait_for_intake(&self, view: &LedgerView) -> Option<Arc<Head>> {
        let intake = view.wait_for_update(|head| self.estimate_min_intake_ms(head) > 0);
        timeout(CLOSE_TIMEOUT, intake).await.ok()
    }

    /// Returns the most intake time that any node can have counted in the open round.
    pub fn estimate_max_elapsed_ms(&self, head: &Head) -> u64 {
        (self.0.lock()).estimate_max_elapsed_ms(
            Instant::now(),
            head.open_round(),
            &head.clock.value,
        )
    }

    fn estimate_min_intake_ms(&self, head: &Head) -> u64 {
        get_deadline_ms(head).saturating_sub(self.estimate_max_elapsed_ms(head))
    }

    pub(super) fn estimate_elapsed_ms(&self, head: &Head) -> u64 {
        (self.0.lock()).estimate_elapsed_ms(Instant::now(), head.open_round(), &head.clock.value)
    }

    pub(super) fn set_intake_time(&self, intake_time: IntakeTime) {
        *self.0.lock() = intake_time;
    }
}
