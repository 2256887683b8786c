//! Aligns the schedulers of a node's tasks, so that they wake together, and renew their clocks together.

use std::time::Duration;

use tokio::time::Instant;

/// The interval between two observations. They read the view, not the ledger.
pub(super) const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// The tasks renew their clocks at every this many ticks.
const RENEWAL_TICK_COUNT: u128 = 5;

/// A renewal waits for such a tick only until the clock is this old, which is well within the lease's timeout.
const MAX_CLOCK_AGE: Duration = Duration::from_millis(750);

/// The leader sees its write this soon, so that its next renewal is due before the next such tick.
const DELAY_AFTER_WRITE: Duration = Duration::from_millis(10);

/// The ticks of one node, which are [`POLL_INTERVAL`] apart, as one task follows them.
pub(super) struct Ticks {
    origin: Instant,
    written_at: Option<Instant>,
    has_unobserved_write: bool,
}

impl Ticks {
    pub fn new(origin: Instant) -> Self {
        Self {
            origin,
            written_at: None,
            has_unobserved_write: false,
        }
    }

    /// Whether a renewal that is due should wait for those of the other tasks.
    pub fn should_defer_renewal(&self) -> bool {
        let tick_index = self.origin.elapsed().as_nanos() / POLL_INTERVAL.as_nanos();
        !tick_index.is_multiple_of(RENEWAL_TICK_COUNT)
            && (self.written_at).is_some_and(|time| time.elapsed() < MAX_CLOCK_AGE)
    }

    pub fn record_clock_write(&mut self) {
        (self.written_at, self.has_unobserved_write) = (Some(Instant::now()), true);
    }

    /// Returns the time until the next observation, which is at most `max_delay`.
    pub fn compute_delay(&mut self, max_delay: Duration) -> Duration {
        let phase = self.origin.elapsed().as_nanos() % POLL_INTERVAL.as_nanos();
        max_delay.min(match std::mem::take(&mut self.has_unobserved_write) {
            true => DELAY_AFTER_WRITE,
            false => POLL_INTERVAL - Duration::from_nanos(phase as u64),
        })
    }
}
