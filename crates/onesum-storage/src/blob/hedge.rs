//! How long a transfer may take before the same call starts on a spare backend.
//!
//! A fixed delay that is shorter than a healthy transfer sends every blob to one more backend, and
//! so slows a loaded network further. The delay therefore follows the duration of recent writes.

use std::time::Duration;

use parking_lot::Mutex;

pub(super) const MIN_HEDGE_DELAY: Duration = Duration::from_millis(250);
pub(super) const MAX_HEDGE_DELAY: Duration = Duration::from_secs(1);
/// The delay as a multiple of the mean write duration.
const DELAY_FACTOR: u32 = 3;
/// Each sample has this weight in the mean.
const SAMPLE_WEIGHT: f64 = 0.25;

#[derive(Default)]
pub(super) struct HedgeDelay {
    mean_write_duration: Mutex<Duration>,
}

impl HedgeDelay {
    pub fn get_delay(&self) -> Duration {
        (*self.mean_write_duration.lock() * DELAY_FACTOR).clamp(MIN_HEDGE_DELAY, MAX_HEDGE_DELAY)
    }

    /// Takes the time until a write's first copy was durable, which one slow backend cannot raise.
    pub fn record_write(&self, duration: Duration) {
        let mut mean = self.mean_write_duration.lock();
        *mean = mean.mul_f64(1.0 - SAMPLE_WEIGHT) + duration.mul_f64(SAMPLE_WEIGHT);
    }
}
