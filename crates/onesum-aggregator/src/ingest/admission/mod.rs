//! Limits the uploads in progress, so that the time from a last byte to its verdict stays near a
//! target. No I/O.
//!
//! That latency grows with the uploads in progress whether the link, the CPU, the replicas or the
//! storage is the bottleneck. So a latency over the target lowers the limit. The limit
//! then grows until verdicts are late again, and ends if they are not.
//!
//! A latency that does not fall with the number of uploads has another cause, such as distant
//! storage. It raises the target instead.
//!
//! An admitted upload is never slowed here. `journal/admission-by-latency.md` has the measurements.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// The target of the mean latency, besides the mean wait for the next commit.
pub(super) const TARGET_LATENCY: Duration = Duration::from_secs(1);
/// The highest raised target. Twice this is the time for which a request waits.
const MAX_TARGET_LATENCY: Duration = Duration::from_secs(5);
/// A raised target, as a multiple of the latency that the load does not explain.
const BASE_LATENCY_FACTOR: f64 = 1.5;
/// The verdicts of this period are averaged, so that a few late ones set no limit.
const SAMPLE_PERIOD: Duration = Duration::from_millis(250);

/// A node with fewer uploads in progress refuses none.
pub(crate) const MIN_UPLOAD_LIMIT: usize = 16;
/// The lowest limit that one sample sets, as a share of its uploads.
const MIN_LIMIT_SHARE: f64 = 0.6;
/// The age at which a limit has doubled. It grows with the cube of its age, so it stays near the
/// capacity for long, and still ends soon after the overload.
const DOUBLING_TIME: Duration = Duration::from_secs(16);
/// That age until verdicts are late a second time. The first may have been an election or a pause.
const FIRST_DOUBLING_TIME: Duration = Duration::from_secs(3);
/// A limit ends once it has grown by this factor.
const MAX_GROWTH_FACTOR: f64 = 16.0;

/// The longest time that a refused device is told to wait.
const MAX_RETRY_DELAY: Duration = Duration::from_secs(15);

/// Decides from the latency of verdicts whether a new upload may start.
pub(crate) struct Admission(Mutex<State>);

/// Times one complete upload until it is dropped.
pub(crate) struct VerdictTimer {
    admission: Arc<Admission>,
    started_at: Instant,
    upload_count: usize,
    pending_count: usize,
}

struct State {
    min_target_seconds: f64,
    /// The latency that the load does not explain.
    base_seconds: f64,
    limit: Option<Limit>,
    period: Option<Period>,
    /// Of the latest late samples in a row, the one with the most uploads.
    peak: Option<Sample>,
    pending_count: usize,
    /// The latest verdict, or the start of the oldest pending upload if that is later.
    advanced_at: Instant,
    /// The refusals per second up to `refused_at`, averaged over about a second.
    refusal_rate: f64,
    refused_at: Instant,
}

#[derive(Clone, Copy)]
struct Limit {
    initial_count: f64,
    doubling_time: Duration,
    set_at: Instant,
    /// The limit grows only up to this time, when the node last showed spare capacity. On a
    /// saturated link uploads take long to end, so the lack of late verdicts shows nothing.
    confirmed_at: Instant,
}

/// The verdicts that are not yet in a sample.
struct Period {
    started_at: Instant,
    verdict_count: u32,
    total: Sample,
}

/// A latency, and the uploads that were in progress when it began.
#[derive(Clone, Copy, Default)]
struct Sample {
    seconds: f64,
    upload_count: f64,
    /// Those of them that were complete.
    pending_count: f64,
}

impl Admission {
    pub fn new(commit_interval: Duration) -> Self {
        Self(Mutex::new(State {
            min_target_seconds: (TARGET_LATENCY + commit_interval / 2).as_secs_f64(),
            base_seconds: 0.0,
            limit: None,
            period: None,
            peak: None,
            pending_count: 0,
            advanced_at: Instant::now(),
            refusal_rate: 0.0,
            refused_at: Instant::now(),
        }))
    }

    /// Limits a starting node to `upload_count`. The devices that waited for
    /// it would otherwise all enter before the first verdict.
    pub fn set_start_limit(&self, upload_count: f64) {
        if upload_count >= MIN_UPLOAD_LIMIT as f64 {
            self.0.lock().limit = Some(Limit::new(upload_count, DOUBLING_TIME, Instant::now()));
        }
    }

    /// Admits a new upload beside `upload_count` others, or returns when its device should retry.
    pub fn try_admit(&self, upload_count: usize) -> Result<(), Duration> {
        let mut state = self.0.lock();
        if (state.compute_limit(upload_count)).is_none_or(|limit| upload_count < limit) {
            return Ok(());
        }
        let decay = (-state.refused_at.elapsed().as_secs_f64()).exp();
        (state.refusal_rate, state.refused_at) = (state.refusal_rate * decay + 1.0, Instant::now());
        // The delay grows with the waiting devices, so their retries do not become the load.
        let delay = Duration::from_secs_f64(state.refusal_rate / upload_count as f64);
        Err(delay.min(MAX_RETRY_DELAY))
    }

    /// Starts to time an upload that became complete with `upload_count` in progress.
    pub fn start_timer(self: &Arc<Self>, upload_count: usize) -> VerdictTimer {
        let (mut state, started_at) = (self.0.lock(), Instant::now());
        if state.pending_count == 0 {
            state.advanced_at = started_at;
        }
        state.pending_count += 1;
        VerdictTimer {
            admission: Arc::clone(self),
            started_at,
            upload_count,
            pending_count: state.pending_count,
        }
    }

    /// Returns the most uploads that may be in progress, if there is a limit.
    pub fn compute_limit(&self, upload_count: usize) -> Option<usize> {
        self.0.lock().compute_limit(upload_count)
    }
}

impl Drop for VerdictTimer {
    fn drop(&mut self) {
        let (mut state, now) = (self.admission.0.lock(), Instant::now());
        state.finish_period();
        state.pending_count -= 1;
        state.advanced_at = now;
        let period = state.period.get_or_insert(Period {
            started_at: now,
            verdict_count: 0,
            total: Sample::default(),
        });
        period.verdict_count += 1;
        period.total.seconds += (now - self.started_at).as_secs_f64();
        period.total.upload_count += self.upload_count as f64;
        period.total.pending_count += self.pending_count as f64;
    }
}

impl State {
    fn compute_limit(&mut self, upload_count: usize) -> Option<usize> {
        self.finish_period();
        if upload_count < MIN_UPLOAD_LIMIT / 2 {
            self.confirm_capacity();
        }
        // A stalled node yields no sample, and a new upload would only lengthen its queue.
        let silent_seconds = self.advanced_at.elapsed().as_secs_f64();
        if self.pending_count > 0 && silent_seconds > 2.0 * self.compute_target_seconds() {
            return Some(MIN_UPLOAD_LIMIT);
        }
        Some(MIN_UPLOAD_LIMIT.max(self.limit?.compute_count()? as usize))
    }

    fn confirm_capacity(&mut self) {
        if let Some(limit) = &mut self.limit {
            limit.confirmed_at = Instant::now();
        }
    }

    fn compute_target_seconds(&self) -> f64 {
        (self.base_seconds * BASE_LATENCY_FACTOR)
            .min(MAX_TARGET_LATENCY.as_secs_f64())
            .max(self.min_target_seconds)
    }

    /// Turns the period's verdicts into a sample, if the period is over.
    fn finish_period(&mut self) {
        let is_over = |period: &mut Period| period.started_at.elapsed() >= SAMPLE_PERIOD;
        if let Some(period) = self.period.take_if(is_over) {
            let verdict_count = f64::from(period.verdict_count);
            let sample = Sample {
                seconds: period.total.seconds / verdict_count,
                upload_count: period.total.upload_count / verdict_count,
                pending_count: period.total.pending_count / verdict_count,
            };
            self.apply_sample(sample, period.started_at);
        }
    }

    fn apply_sample(&mut self, sample: Sample, sampled_at: Instant) {
        let target_seconds = self.compute_target_seconds();
        if sample.seconds <= target_seconds {
            self.base_seconds = (self.base_seconds).min(self.base_seconds.midpoint(sample.seconds));
            self.peak = None;
            return self.confirm_capacity();
        }
        self.peak
            .take_if(|peak| peak.upload_count < sample.upload_count);
        let peak = *self.peak.get_or_insert(sample);
        // Half of the uploads would have halved a latency that they cause.
        let is_unrelated_to_load = sample.upload_count <= MIN_UPLOAD_LIMIT as f64
            || (sample.upload_count <= 0.5 * peak.upload_count
                && sample.pending_count <= 0.5 * peak.pending_count
                && sample.seconds >= 0.75 * peak.seconds);
        if is_unrelated_to_load {
            self.base_seconds = sample.seconds;
            if sample.seconds <= self.compute_target_seconds() {
                (self.limit, self.peak) = (None, None);
                return;
            }
        }
        // The count is that at the start of the latency, so the samples of one backlog do not
        // compound. The square root damps the step, since a link's latency rises abruptly.
        let share = (target_seconds / sample.seconds)
            .sqrt()
            .max(MIN_LIMIT_SHARE);
        let (mut count, mut doubling_time) = (sample.upload_count * share, FIRST_DOUBLING_TIME);
        if let Some(limit) = self.limit
            && let Some(current_count) = limit.compute_count()
        {
            count = count.min(current_count);
            let has_recovered = limit.confirmed_at > limit.set_at;
            doubling_time = if has_recovered {
                DOUBLING_TIME
            } else {
                limit.doubling_time
            };
        }
        self.limit = Some(Limit::new(count, doubling_time, sampled_at));
    }
}

impl Limit {
    fn new(initial_count: f64, doubling_time: Duration, set_at: Instant) -> Self {
        Self {
            initial_count,
            doubling_time,
            set_at,
            confirmed_at: set_at,
        }
    }

    /// Returns `None` once the limit has ended.
    fn compute_count(self) -> Option<f64> {
        let age = self.confirmed_at - self.set_at;
        let growth = 1.0 + age.div_duration_f64(self.doubling_time).powi(3);
        (growth < MAX_GROWTH_FACTOR).then_some(self.initial_count * growth)
    }
}

#[cfg(test)]
mod tests;
