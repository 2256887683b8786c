//! Limits the uploads in progress when this node's link or CPU is saturated.
//!
//! Either delays every reply from another node. A slow upload shows nothing, since its device may be slow.
//! A delay that outlasts the load has another cause, such as a longer route, and so becomes the base.

use std::sync::OnceLock;
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::Notify;
use tokio::task::yield_now;
use tokio::time::{Instant, sleep};

use super::shares::MIN_WINDOW_SIZE;

/// A probe is slow if its round trip exceeds the base by more than this.
const MAX_PROBE_DELAY: Duration = Duration::from_millis(100);
/// Consecutive slow probes with more delay in all mean congestion. A standing queue reaches this,
/// and one short pause of the process does not.
const MAX_TOTAL_DELAY: Duration = Duration::from_millis(300);
/// After more delay than this, the limit restarts at half of the uploads. All of them would rebuild
/// the whole queue, in front of the commits that have already waited for it once.
const SEVERE_TOTAL_DELAY: Duration = Duration::from_secs(1);
/// The second peer is asked if the first takes longer than this, since one slow peer is no congestion.
const HEDGE_DELAY: Duration = Duration::from_millis(30);
/// A probe also waits this often for the other tasks of the requests' runtime. An upload takes many
/// such turns, so it is late long before one turn takes [`MAX_PROBE_DELAY`].
const YIELD_COUNT: usize = 4;
/// The time between two probes while the uploads multiply or are limited.
const MIN_PROBE_INTERVAL: Duration = Duration::from_millis(150);
/// The time between two probes under a steady load. All nodes ask the same peers.
const MAX_PROBE_INTERVAL: Duration = Duration::from_secs(2);
/// After congestion, the limit doubles in this time. It grows slowly at first, since an upload loads
/// the node only some time after its admission. It then accelerates, so a pause holds back no ramp.
const DOUBLING_TIME: Duration = Duration::from_secs(3);
/// Consecutive slow probes are compared with the load in periods of this duration and probe count.
const MIN_PERIOD_DURATION: Duration = Duration::from_secs(3);
const MIN_PERIOD_PROBE_COUNT: u32 = 3;
/// Long uploads keep their rate whether or not they saturate the node. If most remain after this many
/// periods, a [`Trial`] tells the two apart.
const PERIODS_BEFORE_TRIAL: u32 = 2;

/// What the uploads demand of this node.
#[derive(Clone, Copy, Default)]
pub(crate) struct Load {
    /// The uploads in progress.
    pub upload_count: usize,
    /// The body bytes that the running tasks have received so far.
    pub received_bytes: u64,
}

#[derive(Default)]
pub(super) struct CongestionProbe {
    state: Mutex<State>,
    requested: Notify,
    /// The runtime that serves the uploads. The probe runs on another, which they do not delay.
    request_runtime: OnceLock<Handle>,
}

#[derive(Default)]
struct State {
    /// That of the slow probes since the last fast one.
    total_delay: Duration,
    /// The shortest round trip since the load was last ruled out as the cause of a delay.
    base_round_trip: Option<Duration>,
    slow_period: Option<SlowPeriod>,
    /// The start of the probe in flight.
    sent_at: Option<Instant>,
    /// The uploads in progress when a probe was last requested, and that time.
    last_request: Option<(usize, Instant)>,
    /// The uploads in progress when congestion last refused one, and that time.
    last_refusal: Option<(usize, Instant)>,
}

/// Consecutive slow probes, with the load during them.
struct SlowPeriod {
    started_at: Instant,
    start_bytes: u64,
    probe_count: u32,
    min_round_trip: Duration,
    max_upload_count: usize,
    history: SlowHistory,
}

/// The earlier periods since the last fast probe.
#[derive(Clone, Copy, Default)]
struct SlowHistory {
    period_count: u32,
    /// The most bytes per second in any of them.
    peak_rate: f64,
    peak_upload_count: usize,
    /// There is at most one, since it adds to a queue that may be real.
    trial: Option<Trial>,
}

/// Admits a third more uploads. If the bytes per second rise by half of that, nothing was saturated.
#[derive(Clone, Copy)]
struct Trial {
    upload_limit: usize,
    required_rate: f64,
    /// The periods in which the uploads reached the limit. The first may have done so only at its end.
    full_period_count: u32,
}

impl CongestionProbe {
    /// Returns whether a new upload may start beside `upload_count` others. It also requests the
    /// probes, so a node that admits nobody sends none.
    pub fn has_room(&self, upload_count: usize) -> bool {
        self.request_runtime.get_or_init(Handle::current);
        let mut state = self.state.lock();
        let total_delay = state.measure_total_delay();
        if total_delay > MAX_TOTAL_DELAY {
            let trial = state
                .slow_period
                .as_ref()
                .and_then(|period| period.history.trial);
            if trial.is_some_and(|trial| trial.has_room(upload_count)) {
                return true;
            }
            let divisor = 1 + usize::from(total_delay > SEVERE_TOTAL_DELAY);
            state.last_refusal = Some((upload_count / divisor, Instant::now()));
            return false;
        }
        let has_room = (state.last_refusal).is_none_or(|(refused_count, refused_at)| {
            let age = refused_at.elapsed().div_duration_f64(DOUBLING_TIME);
            (upload_count as f64) < refused_count as f64 * age.powi(2).exp2()
        });
        if !has_room || state.is_probe_due(upload_count) {
            state.last_request = Some((upload_count, Instant::now()));
            self.requested.notify_one();
        }
        has_room
    }

    /// Never returns.
    pub async fn run<F: Future, S: Future>(
        &self,
        ask_first_peer: impl Fn() -> F,
        ask_second_peer: impl Fn() -> S,
        measure_load: impl Fn() -> Load,
    ) -> ! {
        loop {
            // A slow probe is repeated at once, so the next upload finds no stale delay.
            if self.state.lock().total_delay.is_zero() {
                self.requested.notified().await;
            }
            let sent_at = Instant::now();
            self.state.lock().sent_at = Some(sent_at);
            let asked_at = tokio::select! {
                biased;
                _ = ask_first_peer() => sent_at,
                _ = sleep(HEDGE_DELAY).then(|()| ask_second_peer()) => sent_at + HEDGE_DELAY,
            };
            if let Some(runtime) = self.request_runtime.get() {
                let _fails_at_shutdown = runtime.spawn(yield_repeatedly()).await;
            }
            let (round_trip, load) = (asked_at.elapsed(), measure_load());
            self.state.lock().record_round_trip(round_trip, load);
            sleep(MIN_PROBE_INTERVAL).await;
        }
    }
}

async fn yield_repeatedly() {
    for _ in 0..YIELD_COUNT {
        yield_now().await;
    }
}

impl State {
    fn is_probe_due(&self, upload_count: usize) -> bool {
        self.last_request.is_none_or(|(probed_count, probed_at)| {
            // Random arrivals rarely exceed their mean by three standard deviations.
            upload_count > probed_count + 3 * probed_count.isqrt()
                || probed_at.elapsed() >= MAX_PROBE_INTERVAL
        })
    }

    fn measure_total_delay(&self) -> Duration {
        let current_wait = (self.sent_at).map_or(Duration::ZERO, |sent_at| sent_at.elapsed());
        self.total_delay + self.compute_delay(current_wait)
    }

    fn record_round_trip(&mut self, round_trip: Duration, load: Load) {
        self.sent_at = None;
        self.base_round_trip = Some(self.base_round_trip.unwrap_or(round_trip).min(round_trip));
        let delay = self.compute_delay(round_trip);
        if delay <= MAX_PROBE_DELAY {
            (self.total_delay, self.slow_period) = (Duration::ZERO, None);
            return;
        }
        self.total_delay += delay;
        let period = (self.slow_period)
            .get_or_insert_with(|| SlowPeriod::start(load, SlowHistory::default()));
        if let Some(base_round_trip) = period.record_probe(round_trip, load) {
            *self = Self {
                base_round_trip: Some(base_round_trip),
                ..Self::default()
            };
        }
    }

    fn compute_delay(&self, round_trip: Duration) -> Duration {
        round_trip.saturating_sub(self.base_round_trip.unwrap_or_default())
    }
}

impl SlowPeriod {
    fn start(load: Load, history: SlowHistory) -> Self {
        Self {
            started_at: Instant::now(),
            start_bytes: load.received_bytes,
            probe_count: 0,
            min_round_trip: Duration::MAX,
            max_upload_count: load.upload_count,
            history,
        }
    }

    /// Returns the shortest round trip of a period that has ended, if the load does not explain it.
    fn record_probe(&mut self, round_trip: Duration, load: Load) -> Option<Duration> {
        self.probe_count += 1;
        self.min_round_trip = self.min_round_trip.min(round_trip);
        self.max_upload_count = self.max_upload_count.max(load.upload_count);
        let duration = self.started_at.elapsed();
        if duration < MIN_PERIOD_DURATION || self.probe_count < MIN_PERIOD_PROBE_COUNT {
            return None;
        }
        // A saturated link or CPU keeps its rate of bytes, however many uploads share it.
        let byte_count = load.received_bytes.saturating_sub(self.start_bytes);
        let rate = byte_count as f64 / duration.as_secs_f64();
        if self.max_upload_count <= MIN_WINDOW_SIZE
            || rate < self.history.peak_rate / 2.0
            || (self.history.trial).is_some_and(|trial| rate > trial.required_rate)
        {
            return Some(self.min_round_trip);
        }
        (self.history).record_period(rate, self.max_upload_count, load.upload_count);
        *self = Self::start(load, self.history);
        None
    }
}

impl SlowHistory {
    fn record_period(&mut self, rate: f64, max_upload_count: usize, last_upload_count: usize) {
        self.period_count += 1;
        self.peak_rate = self.peak_rate.max(rate);
        self.peak_upload_count = self.peak_upload_count.max(max_upload_count);
        if let Some(trial) = &mut self.trial {
            trial.full_period_count += u32::from(max_upload_count >= trial.upload_limit);
        } else if self.period_count >= PERIODS_BEFORE_TRIAL
            && last_upload_count >= self.peak_upload_count * 3 / 4
        {
            self.trial = Some(Trial {
                upload_limit: last_upload_count + last_upload_count.div_ceil(3),
                required_rate: rate * 7.0 / 6.0,
                full_period_count: 0,
            });
        }
    }
}

impl Trial {
    fn has_room(&self, upload_count: usize) -> bool {
        self.full_period_count < 2 && upload_count < self.upload_limit
    }
}
