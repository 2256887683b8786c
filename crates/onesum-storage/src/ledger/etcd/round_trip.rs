//! The shortest recent round trip to a member, which no smaller request would shorten.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// After this time, a longer round trip replaces the shortest one.
const SAMPLE_LIFETIME: Duration = Duration::from_secs(10);

/// Holds that round trip, and when it was measured.
#[derive(Default)]
pub struct MinRoundTrip(Mutex<Option<(Duration, Instant)>>);

impl MinRoundTrip {
    pub fn record_latency(&self, latency: Duration) {
        let mut sample = self.0.lock();
        if sample.is_none_or(|(min, time)| latency <= min || time.elapsed() >= SAMPLE_LIFETIME) {
            *sample = Some((latency, Instant::now()));
        }
    }

    pub fn get_duration(&self) -> Duration {
        self.0.lock().map_or(Duration::ZERO, |(min, _)| min)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_a_lasting_rise_of_the_latency_counts() {
        let round_trip = MinRoundTrip::default();
        for (latency_ms, expected_ms) in [(5, 5), (900, 5), (900, 900), (800, 800)] {
            round_trip.record_latency(Duration::from_millis(latency_ms));
            assert_eq!(round_trip.get_duration().as_millis(), expected_ms);
            tokio::time::advance(SAMPLE_LIFETIME / 2).await;
        }
    }
}
