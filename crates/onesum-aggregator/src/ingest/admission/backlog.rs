//! Keeps the queue of validations short while they are the bottleneck. No I/O.
//!
//! An upload joins that queue only at its last byte, which can be minutes after its admission. So this
//! limits the uploads that are arriving or queued, together. Each validation then makes room for one new
//! upload, and admissions follow the replicas' rate without any delay.

use std::collections::BTreeSet;
use std::mem::take;
use std::time::Duration;

use tokio::time::Instant;

use super::outage::MAX_VALIDATION_GAP;

/// The limit aims at this many uploads beside those in batches, so that the replicas never wait for one.
const MIN_TARGET_QUEUE_LENGTH: usize = 48;
/// A batch has the uploads of one task, so a shorter queue for each would make the batches small and costly.
const TASK_QUEUE_LENGTH: usize = 8;
/// Once the replicas are known to be saturated, this much wait shows that they still are.
const MIN_STANDING_QUEUE_TIME: Duration = Duration::from_millis(50);

/// Without a queue, the limit doubles after this many durations of an upload, and then ever faster.
/// It must be several, since a higher limit lengthens the queue only after one.
const DOUBLING_DURATION_COUNT: f64 = 3.0;
const MIN_DOUBLING_SECONDS: f64 = 1.0;
/// The limit ends after this many doubling times without a queue.
const MAX_DOUBLING_COUNT: f64 = 2.0;

/// Uploads complete at most this much faster than the replicas validate them, apart from a burst of
/// the target length. Otherwise those that fill the limit at once would also complete at once.
const MAX_RATE_FACTOR: f64 = 1.1;

/// A validation takes one round trip, so one that has lasted this long has waited behind others.
pub(super) const MIN_QUEUED_VALIDATION_TIME: Duration = Duration::from_millis(250);

/// Ids ascend with time.
pub(super) type UploadId = u64;

pub(super) struct BacklogLimit {
    arriving: BTreeSet<UploadId>,
    /// The seconds that uploads have spent arriving since the last complete one, up to `counted_at`.
    arrival_seconds: f64,
    counted_at: Instant,
    /// Of that, for each complete upload. It includes the time of those that stalled or were abandoned.
    upload_seconds: MovingMean,
    /// The arrivals that have ended since the last complete upload.
    ended_count: usize,
    /// Of that, for each complete upload.
    arrivals_per_upload: MovingMean,
    /// What a validation takes at idle replicas, with the wait for its batch.
    min_seconds: MovingMean,
    pub replica_load: ReplicaLoad,
    /// The tasks with a complete upload.
    pub busy_task_count: usize,
    /// `None` unless validations have queued recently.
    saturation: Option<Saturation>,
}

/// What this node's batches meet at the replicas.
#[derive(Clone, Copy)]
pub(crate) struct ReplicaLoad {
    /// The usual time from the start of a batch to its certificate.
    pub batch_latency: Duration,
    /// Whether a batch waits to start. Without that, a slow validation is no queue.
    pub has_waiting_batch: bool,
}

struct Saturation {
    /// The time between two validations, while others were queued.
    gap_seconds: MovingMean,
    /// The end of the latest validation that left a queue.
    queued_at: Instant,
    /// Whether no validation has ended since.
    is_queued: bool,
    /// When the admitted uploads would all have started, at the highest rate.
    paced_until: Instant,
}

#[derive(Default)]
struct MovingMean {
    sum: f64,
    weight: f64,
}

impl BacklogLimit {
    pub fn new() -> Self {
        Self {
            arriving: BTreeSet::new(),
            arrival_seconds: 0.0,
            counted_at: Instant::now(),
            upload_seconds: MovingMean::default(),
            ended_count: 0,
            arrivals_per_upload: MovingMean::default(),
            min_seconds: MovingMean::default(),
            replica_load: ReplicaLoad {
                batch_latency: Duration::ZERO,
                has_waiting_batch: true,
            },
            busy_task_count: 0,
            saturation: None,
        }
    }

    /// Returns whether a new upload may start while `queue_length` uploads await their validation.
    pub fn has_room(&self, queue_length: usize) -> bool {
        let Some(saturation) = self.saturation.as_ref().filter(|one| self.is_current(one)) else {
            return true;
        };
        // By Little's law, uploads complete at this rate if it times their duration are on their way.
        let rate = self.estimate_rate(saturation);
        let unqueued_seconds = self.upload_seconds.get_mean()
            + self.min_seconds.get_mean()
            + self.replica_load.batch_latency.as_secs_f64();
        let limit = rate * unqueued_seconds + self.compute_target_length() as f64;
        let burst_duration =
            self.compute_interval(saturation) * self.compute_target_length() as u32;
        ((self.arriving.len() + queue_length) as f64) < limit
            && saturation.paced_until < Instant::now() + burst_duration
    }

    pub fn add_arrival(&mut self, id: UploadId) {
        self.count_arrival_time();
        self.arriving.insert(id);
        if let Some(mut saturation) = self.saturation.take().filter(|one| self.is_current(one)) {
            saturation.paced_until =
                saturation.paced_until.max(Instant::now()) + self.compute_interval(&saturation);
            self.saturation = Some(saturation);
        }
    }

    /// Returns `false` for the id of any other upload.
    pub fn remove_arrival(&mut self, id: UploadId) -> bool {
        self.count_arrival_time();
        let is_arrival = self.arriving.remove(&id);
        self.ended_count += usize::from(is_arrival);
        is_arrival
    }

    pub fn record_complete_upload(&mut self) {
        self.count_arrival_time();
        let value_count = self.count_remembered_values();
        (self.upload_seconds).add_value(take(&mut self.arrival_seconds), value_count);
        (self.arrivals_per_upload).add_value(take(&mut self.ended_count) as f64, value_count);
    }

    /// Takes a validation that took `queue_time` more than `min_duration`, and left `queue_length` others.
    pub fn record_validation(
        &mut self,
        queue_time: Duration,
        min_duration: Duration,
        queue_length: usize,
    ) {
        let (now, value_count) = (Instant::now(), self.count_remembered_values());
        self.saturation = self.saturation.take().filter(|one| self.is_current(one));
        (self.min_seconds).add_value(min_duration.as_secs_f64(), value_count);
        let queue_time = match self.replica_load.has_waiting_batch {
            true => queue_time.saturating_sub(self.replica_load.batch_latency),
            false => Duration::ZERO,
        };
        let target_length = self.compute_target_length();
        if queue_time > MIN_QUEUED_VALIDATION_TIME && queue_length > target_length {
            self.saturation.get_or_insert(Saturation {
                gap_seconds: MovingMean::default(),
                queued_at: now,
                is_queued: true,
                paced_until: now,
            });
        }
        let Some(saturation) = &mut self.saturation else {
            return;
        };
        // The gap before the first validation of a queue may be a pause, which says nothing about capacity.
        let gap = now - saturation.queued_at;
        if saturation.is_queued && gap <= MAX_VALIDATION_GAP {
            (saturation.gap_seconds).add_value(gap.as_secs_f64(), value_count);
        }
        saturation.is_queued =
            queue_time > MIN_STANDING_QUEUE_TIME && queue_length >= target_length / 2;
        if saturation.is_queued {
            saturation.queued_at = now;
        }
    }

    fn compute_target_length(&self) -> usize {
        MIN_TARGET_QUEUE_LENGTH.max(self.busy_task_count * TASK_QUEUE_LENGTH)
    }

    /// Returns the validations per second, raised for the time since they last queued.
    fn estimate_rate(&self, saturation: &Saturation) -> f64 {
        self.count_doubling_times(saturation).powi(2).exp2() / saturation.gap_seconds.get_mean()
    }

    /// Returns the mean time between two admissions at the highest rate.
    fn compute_interval(&self, saturation: &Saturation) -> Duration {
        let arrival_count = self.arrivals_per_upload.get_mean().max(1.0);
        let rate = MAX_RATE_FACTOR * self.estimate_rate(saturation) * arrival_count;
        Duration::from_secs_f64(rate.recip()).max(Duration::from_nanos(1))
    }

    fn is_current(&self, saturation: &Saturation) -> bool {
        self.count_doubling_times(saturation) < MAX_DOUBLING_COUNT
    }

    fn count_doubling_times(&self, saturation: &Saturation) -> f64 {
        let doubling_seconds = DOUBLING_DURATION_COUNT * self.upload_seconds.get_mean();
        saturation.queued_at.elapsed().as_secs_f64() / doubling_seconds.max(MIN_DOUBLING_SECONDS)
    }

    /// The means cover about two durations of an upload.
    fn count_remembered_values(&self) -> usize {
        2 * (self.arriving.len() + self.compute_target_length())
    }

    fn count_arrival_time(&mut self) {
        let duration = std::mem::replace(&mut self.counted_at, Instant::now()).elapsed();
        self.arrival_seconds += self.arriving.len() as f64 * duration.as_secs_f64();
    }
}

impl MovingMean {
    /// Earlier values fade over about `value_count` later ones.
    fn add_value(&mut self, value: f64, value_count: usize) {
        let factor = 1.0 - (value_count as f64).recip();
        (self.sum, self.weight) = (self.sum * factor + value, self.weight * factor + 1.0);
    }

    /// It is positive.
    fn get_mean(&self) -> f64 {
        (self.sum / self.weight.max(1.0)).max(1e-9)
    }
}
