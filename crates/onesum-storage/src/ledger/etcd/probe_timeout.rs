//! The timeout of probes and handshakes, which follows the latency of the link to the cluster.
//!
//! On a saturated link a fixed timeout fails every member, and each new connection adds to the queue.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

const MIN_TIMEOUT: Duration = Duration::from_secs(3);
const MAX_TIMEOUT: Duration = Duration::from_secs(12);
/// A new connection takes this many round trips to its first response.
const ROUND_TRIP_COUNT: u32 = 4;
/// How long a latency determines the timeout.
const LATENCY_LIFETIME: Duration = Duration::from_secs(15);

/// Holds the longest recent latency of a successful probe, and its time.
#[derive(Default)]
pub struct ProbeTimeout(Mutex<Option<(Duration, Instant)>>);

impl ProbeTimeout {
    pub fn record_latency(&self, latency: Duration) {
        if latency >= self.get_latency() {
            *self.0.lock() = Some((latency, Instant::now()));
        }
    }

    pub fn get_timeout(&self) -> Duration {
        (ROUND_TRIP_COUNT * self.get_latency()).clamp(MIN_TIMEOUT, MAX_TIMEOUT)
    }

    fn get_latency(&self) -> Duration {
        match *self.0.lock() {
            Some((latency, time)) if time.elapsed() < LATENCY_LIFETIME => latency,
            _ => Duration::ZERO,
        }
    }
}
