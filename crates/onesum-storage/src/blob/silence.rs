//! Keeps a command's thousands of reads from each waiting for a store that does not answer.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use super::BackendError;

/// A failure is slow if its call took this long.
const MIN_SLOW_DURATION: Duration = Duration::from_secs(1);
/// A store is silent after this many slow failures in a row. One alone may be a bad sector.
const MIN_SLOW_FAILURE_COUNT: u32 = 3;
/// How long reads skip a silent store after its last failure.
const SKIP_DURATION: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct SilenceTracker {
    pub is_enabled: AtomicBool,
    failures: Mutex<Option<SlowFailures>>,
}

struct SlowFailures {
    count: u32,
    last_error: BackendError,
    last_time: Instant,
}

impl SilenceTracker {
    pub fn record_call(&self, failure: Option<&BackendError>, duration: Duration) {
        let mut failures = self.failures.lock();
        let count = failures.as_ref().map_or(0, |earlier| earlier.count);
        let slow_failure = failure.filter(|_| duration >= MIN_SLOW_DURATION);
        *failures = slow_failure.map(|error| SlowFailures {
            count: count.saturating_add(1),
            last_error: error.clone(),
            last_time: Instant::now(),
        });
    }

    /// Returns the last error of a silent store, if this tracker is enabled.
    pub fn check_read(&self) -> Result<(), BackendError> {
        match &*self.failures.lock() {
            Some(failures)
                if self.is_enabled.load(Ordering::Relaxed)
                    && failures.count >= MIN_SLOW_FAILURE_COUNT
                    && failures.last_time.elapsed() < SKIP_DURATION =>
            {
                Err(failures.last_error.clone())
            }
            _ => Ok(()),
        }
    }
}
