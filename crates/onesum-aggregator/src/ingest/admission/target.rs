//! The time within which the window should empty. It rises above its minimum only for a *base
//! latency*: one that fewer uploads do not shorten, such as that of slow storage. No I/O.

use std::time::Duration;

use tokio::time::Instant;

/// Half of the p99 that a saturated node is to keep, since its capacity varies.
const MIN_TARGET: Duration = Duration::from_millis(1_500);
/// The target leaves this much for a verdict, besides the wait for the next commit.
const MIN_WORK_TIME: Duration = Duration::from_millis(1_250);
/// A verdict is late after this multiple of the target, since a full window takes the target itself.
const LATE_FACTOR: f64 = 1.25;
/// An upload waits for up to two commits, and a third leaves the window room to grow.
const BASE_LATENCY_FACTOR: u32 = 3;
/// A sample expires after this time. Behind a standing queue, nothing else would lower the target.
const SAMPLE_LIFETIME: Duration = Duration::from_secs(30);
/// So few uploads explain no late verdict, unless they queue at the replicas.
const MAX_UNQUEUED_COUNT: usize = 32;

#[derive(Default)]
pub(super) struct Target {
    pub commit_interval: Duration,
    base: Option<Sample>,
    /// The highest latency and the most uploads of the recent late verdicts.
    peak: Option<Sample>,
}

#[derive(Clone, Copy)]
struct Sample {
    latency: Duration,
    upload_count: usize,
    taken_at: Instant,
}

impl Target {
    pub fn get_duration(&self) -> Duration {
        let base_latency = (self.base.filter(Sample::is_current)).map(|base| base.latency);
        (base_latency.unwrap_or_default() * BASE_LATENCY_FACTOR)
            .max(self.commit_interval + MIN_WORK_TIME)
            .max(MIN_TARGET)
    }

    pub fn is_late(&self, latency: Duration) -> bool {
        latency > self.get_duration().mul_f64(LATE_FACTOR)
    }

    /// Records a verdict, during whose `latency` there were `upload_count` complete uploads. They are
    /// known to have caused `queue_time` of it. If it raises the target, returns the most uploads of a
    /// recent verdict.
    pub fn record_verdict(
        &mut self,
        latency: Duration,
        queue_time: Duration,
        upload_count: usize,
    ) -> Option<usize> {
        let latency = latency.saturating_sub(queue_time);
        let sample = Sample {
            latency,
            upload_count,
            taken_at: Instant::now(),
        };
        if self.is_late(latency) {
            let earlier = self.peak.filter(Sample::is_current).unwrap_or(sample);
            let peak = *self.peak.insert(Sample {
                latency: latency.max(earlier.latency),
                upload_count: upload_count.max(earlier.upload_count),
                ..earlier
            });
            // Half of the uploads would have halved a latency that they cause.
            if upload_count <= MAX_UNQUEUED_COUNT
                || (upload_count <= peak.upload_count / 2 && latency >= peak.latency * 3 / 4)
            {
                (self.base, self.peak) = (Some(sample), None);
                return Some(peak.upload_count);
            }
        } else if let Some(base) = &mut self.base
            && base.is_current()
            && latency < base.latency * 3 / 2
        {
            (base.latency, base.taken_at) = (latency.min(base.latency), sample.taken_at);
        }
        None
    }
}

impl Sample {
    fn is_current(&self) -> bool {
        self.taken_at.elapsed() < SAMPLE_LIFETIME
    }
}
