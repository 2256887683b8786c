//! Limits new uploads while this node's link is saturated. No I/O.
//!
//! On a saturated link all uploads slow down together, and so do the commits that share it. So
//! slow commits set a limit below the current ingress rate, and new uploads are refused above it.
//! The limit then grows until commits are slow again.
//!
//! Slow storage must not look like a saturated link. It slows every node, so a commit counts as
//! slow only relative to those of the other nodes, unless it takes seconds. If commits then stay
//! slow although ingress has fallen, the limit is lifted and their duration counts as normal.
//!
//! After an outage, the waiting devices return before any commit could show saturation. So a node
//! that starts during a round begins with a limit, derived from the load that the ledger shows.
//!
//! An admitted upload is never slowed or evicted here. All rates are in bytes per second.
//! `journal/admission.md` has the measurements.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// The shortest duration of a slow commit. An upload waits for up to two commits,
/// so its receipt takes under 1.5 s.
const MIN_SLOW_COMMIT_SECONDS: f64 = 0.6;
/// A slow commit also takes this many times the normal duration.
const SLOW_COMMIT_FACTOR: f64 = 2.0;
/// It also takes this many times the interval between another node's batches, so that some nodes
/// always admit what the others refuse.
const PEER_INTERVAL_FACTOR: f64 = 1.3;
/// A longer commit needs no comparison with other nodes, since all links may be saturated.
const MAX_SHARED_COMMIT_SECONDS: f64 = 2.0;
/// The weight of each commit in the mean duration.
const DURATION_WEIGHT: f64 = 0.05;

/// The limit after slow commits, as a share of the ingress rate during them.
const LIMIT_SHARE: f64 = 0.8;
/// The lowest limit, as a share of the rate that saturated the link.
const MIN_LIMIT_SHARE: f64 = 0.2;
/// The age at which a limit has doubled. It grows with the cube of its age, so it stays under the
/// saturated rate for long, and still ends soon if the link has recovered.
const LIMIT_DOUBLING_TIME: Duration = Duration::from_secs(30);
/// The limit is lifted once it is this many times the rate that saturated the link.
const MAX_LIMIT_FACTOR: f64 = 2.0;
/// Under this share of the rate that saturated the link, ingress does not explain a slow commit.
const UNSATURATED_SHARE: f64 = 0.6;
/// The lowest ingress rate at which a link counts as saturated.
const MIN_SATURATED_RATE: f64 = 8e6;

/// The limit of a starting node, as a multiple of its share of the members' mean rate. A cluster
/// that is sized for a round's peak with one node of three lost carries that much.
const START_LIMIT_FACTOR: f64 = 2.0;
/// The share of a round's duration for which that limit holds.
const START_LIMIT_DURATION_SHARE: f64 = 1.0 / 3.0;
/// The longest duration of that limit. The devices that waited for the node have retried by then.
const MAX_START_LIMIT_DURATION: Duration = Duration::from_secs(60);

/// The shortest time over which the ingress rate is measured for admission.
pub(crate) const RATE_WINDOW: Duration = Duration::from_millis(200);
/// Under a limit, admitted uploads total at most this multiple of it. An upload shows in the
/// ingress rate only after it has started, so waiting devices would otherwise all enter at once.
const ADMISSION_RATE_FACTOR: f64 = 1.5;
/// How far admissions may run ahead of that rate.
const ADMISSION_BURST: Duration = Duration::from_millis(250);

/// Decides from the durations of commits whether a new upload may start.
pub(crate) struct Admission {
    upload_size: usize,
    received_bytes: AtomicU64,
    state: Mutex<State>,
}

/// The count of received bytes at one time.
#[derive(Clone, Copy)]
struct IngressSample {
    time: Instant,
    received_bytes: u64,
}

struct State {
    limit: Option<Limit>,
    start_limit: Option<StartLimit>,
    /// The bytes per second up to `window_start`.
    ingress_rate: f64,
    window_start: IngressSample,
    /// When the admitted uploads would end if they were sent in turn at the admission rate.
    admitted_until: Instant,
    /// Set while a commit is in progress.
    commit_start: Option<IngressSample>,
    last_commit_seconds: f64,
    peer_interval: Option<Duration>,
    mean_commit_seconds: f64,
    /// The lowest mean duration since the storage was last found to be slow.
    normal_commit_seconds: f64,
}

/// A bound on the ingress rate that grows with its age.
#[derive(Clone, Copy)]
struct Limit {
    initial_rate: f64,
    /// The highest ingress rate during a slow commit.
    saturated_rate: f64,
    set_at: Instant,
}

/// A constant bound on the ingress rate of a node that has just started.
#[derive(Clone, Copy)]
struct StartLimit {
    rate: f64,
    ends_at: Instant,
}

impl Admission {
    pub fn new(upload_size: usize) -> Self {
        let now = Instant::now();
        let state = State {
            limit: None,
            start_limit: None,
            ingress_rate: 0.0,
            window_start: IngressSample {
                time: now,
                received_bytes: 0,
            },
            admitted_until: now,
            commit_start: None,
            last_commit_seconds: 0.0,
            peer_interval: None,
            mean_commit_seconds: 0.0,
            normal_commit_seconds: 0.0,
        };
        Self {
            upload_size,
            received_bytes: AtomicU64::new(0),
            state: state.into(),
        }
    }

    /// Limits a starting node, given the members per second that each node took before.
    pub fn set_start_limit(&self, member_rate: f64, round_duration: Duration) {
        let duration = round_duration.mul_f64(START_LIMIT_DURATION_SHARE);
        let limit = StartLimit {
            rate: member_rate * self.upload_size as f64 * START_LIMIT_FACTOR,
            ends_at: Instant::now() + duration.min(MAX_START_LIMIT_DURATION),
        };
        self.state.lock().start_limit = (limit.rate >= MIN_SATURATED_RATE).then_some(limit);
    }

    /// Returns whether a new upload may start now, and counts it if so.
    pub fn try_admit(&self) -> bool {
        let mut state = self.state.lock();
        let sample = self.sample_ingress();
        if sample.time - state.window_start.time >= RATE_WINDOW {
            state.ingress_rate = sample.compute_rate_since(state.window_start);
            state.window_start = sample;
        }
        let limit_rate = state.compute_limit_rate(sample);
        let Some(limit_rate) = state.apply_start_limit(limit_rate, sample.time) else {
            return true;
        };
        if state.ingress_rate >= limit_rate || state.admitted_until > sample.time + ADMISSION_BURST
        {
            return false;
        }
        let upload_seconds = self.upload_size as f64 / (limit_rate * ADMISSION_RATE_FACTOR);
        state.admitted_until =
            state.admitted_until.max(sample.time) + Duration::from_secs_f64(upload_seconds);
        true
    }

    /// Counts bytes of a request body.
    pub fn record_received(&self, byte_count: usize) {
        self.received_bytes.fetch_add(byte_count as u64, Relaxed);
    }

    /// Returns the total of [`Self::record_received`].
    pub fn count_received_bytes(&self) -> u64 {
        self.received_bytes.load(Relaxed)
    }

    /// Starts to time a commit, and to measure the ingress rate during it.
    pub fn start_commit(&self) {
        let mut state = self.state.lock();
        state.commit_start = Some(self.sample_ingress());
    }

    /// Adjusts the limit to the commit that `start_commit` began. `peer_interval` is the mean time
    /// between the batches of another node, if any other is committing.
    pub fn finish_commit(&self, peer_interval: Option<Duration>) {
        let mut state = self.state.lock();
        state.peer_interval = peer_interval;
        let Some(start) = state.commit_start.take() else {
            return;
        };
        let end = self.sample_ingress();
        let seconds = (end.time - start.time).as_secs_f64();
        state.mean_commit_seconds += (seconds - state.mean_commit_seconds) * DURATION_WEIGHT;
        state.normal_commit_seconds = state.normal_commit_seconds.min(state.mean_commit_seconds);
        let threshold_seconds = state.compute_threshold_seconds();
        // One slow commit may have met an election or a failed store, so a first limit takes two.
        let last_seconds = std::mem::replace(&mut state.last_commit_seconds, seconds);
        let has_limit = state.compute_limit_rate(end).is_some();
        if seconds > threshold_seconds && (last_seconds > threshold_seconds || has_limit) {
            state.adjust_limit(end.compute_rate_since(start), seconds, end.time);
        }
    }

    /// Returns the limit in bytes per second, if there is one.
    pub fn get_limit_rate(&self) -> Option<f64> {
        let (state, now) = (self.state.lock(), Instant::now());
        state.apply_start_limit(state.limit.and_then(|limit| limit.compute_rate(now)), now)
    }

    fn sample_ingress(&self) -> IngressSample {
        IngressSample {
            time: Instant::now(),
            received_bytes: self.count_received_bytes(),
        }
    }
}

impl State {
    /// A slow commit limits ingress while it lasts, since on a saturated link that can be seconds.
    fn compute_limit_rate(&self, now: IngressSample) -> Option<f64> {
        let slow_commit_rate = (self.commit_start)
            .filter(|start| {
                (now.time - start.time).as_secs_f64() > self.compute_threshold_seconds()
            })
            .map(|start| now.compute_rate_since(start))
            .filter(|&rate| rate >= MIN_SATURATED_RATE);
        let rates = [
            slow_commit_rate.map(|rate| rate * LIMIT_SHARE),
            self.limit.and_then(|limit| limit.compute_rate(now.time)),
        ];
        rates.into_iter().flatten().reduce(f64::min)
    }

    /// Returns the lower of `limit_rate` and the start limit.
    fn apply_start_limit(&self, limit_rate: Option<f64>, now: Instant) -> Option<f64> {
        let start_rate =
            (self.start_limit).and_then(|limit| (now < limit.ends_at).then_some(limit.rate));
        limit_rate.into_iter().chain(start_rate).reduce(f64::min)
    }

    /// Returns the duration above which a commit is slow.
    fn compute_threshold_seconds(&self) -> f64 {
        let peer_seconds = (self.peer_interval).map_or(f64::MAX, |interval| {
            interval.as_secs_f64() * PEER_INTERVAL_FACTOR
        });
        (peer_seconds.clamp(MIN_SLOW_COMMIT_SECONDS, MAX_SHARED_COMMIT_SECONDS))
            .max(self.normal_commit_seconds * SLOW_COMMIT_FACTOR)
    }

    /// Sets a limit after a slow commit, or lifts it if the storage is the cause.
    fn adjust_limit(&mut self, ingress_rate: f64, commit_seconds: f64, now: Instant) {
        let saturated_rate = (self.limit)
            .filter(|limit| limit.compute_rate(now).is_some())
            .map_or(ingress_rate, |limit| limit.saturated_rate.max(ingress_rate));
        let has_fast_peers = (self.peer_interval)
            .is_some_and(|interval| interval.as_secs_f64() * SLOW_COMMIT_FACTOR < commit_seconds);
        if ingress_rate < saturated_rate * UNSATURATED_SHARE && !has_fast_peers {
            self.limit = None;
            self.normal_commit_seconds = commit_seconds;
            self.mean_commit_seconds = commit_seconds;
        } else if saturated_rate >= MIN_SATURATED_RATE {
            self.limit = Some(Limit {
                initial_rate: (ingress_rate * LIMIT_SHARE).max(saturated_rate * MIN_LIMIT_SHARE),
                saturated_rate,
                set_at: now,
            });
        }
    }
}

impl Limit {
    /// Returns `None` once the limit has ended.
    fn compute_rate(self, now: Instant) -> Option<f64> {
        let age = (now - self.set_at).div_duration_f64(LIMIT_DOUBLING_TIME);
        let rate = self.initial_rate * (1.0 + age.powi(3));
        (rate < self.saturated_rate * MAX_LIMIT_FACTOR).then_some(rate)
    }
}

impl IngressSample {
    /// Returns the bytes per second since `earlier`, which must be at an earlier time.
    fn compute_rate_since(self, earlier: Self) -> f64 {
        (self.received_bytes - earlier.received_bytes) as f64
            / (self.time - earlier.time).as_secs_f64()
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    const UPLOAD_SIZE: usize = 10_000_000;
    const STEP: Duration = Duration::from_millis(10);
    /// The bytes per second of one device's link.
    const DEVICE_RATE: f64 = 2e6;

    /// A link that its uploads share equally, and whose saturation slows commits.
    struct Simulation {
        admission: Admission,
        link_rate: f64,
        storage_seconds: f64,
        /// What saturation adds to a commit.
        saturation_seconds: f64,
        has_peers: bool,
        remaining_bytes: Vec<f64>,
    }

    #[derive(Debug, Default)]
    struct Totals {
        refused_count: u32,
        mean_ingress_rate: f64,
        /// The most that the open uploads could have sent, as a multiple of the link's rate.
        peak_demand: f64,
    }

    impl Simulation {
        fn new(link_rate: f64) -> Self {
            Self {
                admission: Admission::new(UPLOAD_SIZE),
                link_rate,
                storage_seconds: 0.25,
                saturation_seconds: 0.75,
                has_peers: true,
                remaining_bytes: Vec::new(),
            }
        }

        /// Offers 200 MB/s of uploads. Refused devices go elsewhere.
        async fn run(&mut self, seconds: u32) -> Totals {
            let mut totals = Totals::default();
            let run_start = self.admission.sample_ingress();
            let mut commit_started_at = run_start.time;
            self.admission.start_commit();
            for step_index in 0..seconds * 100 {
                if step_index % 5 == 0 {
                    match self.admission.try_admit() {
                        true => self.remaining_bytes.push(UPLOAD_SIZE as f64),
                        false => totals.refused_count += 1,
                    }
                }
                advance(STEP).await;
                let demand = self.remaining_bytes.len() as f64 * DEVICE_RATE / self.link_rate;
                totals.peak_demand = totals.peak_demand.max(demand);
                let step_bytes = DEVICE_RATE * STEP.as_secs_f64() / demand.max(1.0);
                self.remaining_bytes.retain_mut(|remaining| {
                    self.admission.record_received(step_bytes as usize);
                    *remaining -= step_bytes;
                    *remaining > 0.0
                });
                let commit_seconds = self.storage_seconds
                    + if demand > 1.0 {
                        self.saturation_seconds
                    } else {
                        0.0
                    };
                if commit_started_at.elapsed().as_secs_f64() >= commit_seconds {
                    let peer_interval = Duration::from_secs_f64(self.storage_seconds.max(0.5));
                    self.admission
                        .finish_commit(self.has_peers.then_some(peer_interval));
                    self.admission.start_commit();
                    commit_started_at = Instant::now();
                }
            }
            totals.mean_ingress_rate = self
                .admission
                .sample_ingress()
                .compute_rate_since(run_start);
            totals
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_link_with_spare_bandwidth_refuses_nothing() {
        assert_eq!(Simulation::new(250e6).run(120).await.refused_count, 0);
    }

    #[tokio::test(start_paused = true)]
    async fn a_saturated_link_stays_busy_without_a_growing_backlog() {
        for link_rate in [160e6, 100e6, 50e6] {
            let mut simulation = Simulation::new(link_rate);
            simulation.run(30).await;
            let totals = simulation.run(120).await;
            assert!(totals.peak_demand < 1.5, "{totals:?}");
            assert!(totals.mean_ingress_rate > 0.75 * link_rate, "{totals:?}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn the_limit_is_lifted_after_the_link_recovers() {
        let mut simulation = Simulation::new(100e6);
        simulation.run(30).await;
        assert!(simulation.admission.get_limit_rate().is_some());
        simulation.link_rate = 400e6;
        simulation.run(60).await;
        assert_eq!(simulation.admission.get_limit_rate(), None);
    }

    #[tokio::test(start_paused = true)]
    async fn storage_that_slows_every_node_sets_no_limit() {
        let mut simulation = Simulation::new(400e6);
        simulation.run(30).await;
        simulation.storage_seconds = 1.5;
        simulation.run(3).await;
        assert_eq!(simulation.run(120).await.refused_count, 0);
    }

    #[tokio::test(start_paused = true)]
    async fn a_node_without_peers_sets_a_limit_once_commits_take_seconds() {
        let mut simulation = Simulation::new(100e6);
        simulation.has_peers = false;
        assert_eq!(simulation.run(5).await.refused_count, 0);
        simulation.saturation_seconds = 2.0;
        simulation.run(5).await;
        assert!(simulation.admission.get_limit_rate().is_some());
    }

    #[tokio::test(start_paused = true)]
    async fn very_slow_storage_causes_refusals_only_for_seconds() {
        let mut simulation = Simulation::new(400e6);
        simulation.run(30).await;
        simulation.storage_seconds = 3.0;
        simulation.run(20).await;
        assert_eq!(simulation.run(120).await.refused_count, 0);
    }

    #[tokio::test(start_paused = true)]
    async fn a_node_that_stays_slower_than_its_peers_keeps_a_limit_above_zero() {
        let mut simulation = Simulation::new(100e6);
        simulation.run(30).await;
        simulation.link_rate = 10e6;
        simulation.saturation_seconds = 2.0;
        simulation.run(30).await;
        assert!(simulation.admission.get_limit_rate().unwrap() >= 19e6);
    }

    #[tokio::test(start_paused = true)]
    async fn one_stalled_commit_admits_most_uploads_and_leaves_no_limit() {
        let mut simulation = Simulation::new(400e6);
        simulation.run(10).await;
        simulation.storage_seconds = 5.0;
        assert!(simulation.run(5).await.refused_count < 50);
        simulation.storage_seconds = 0.25;
        assert_eq!(simulation.run(10).await.refused_count, 0);
    }

    #[tokio::test(start_paused = true)]
    async fn slow_commits_with_little_ingress_set_no_limit() {
        assert_eq!(Simulation::new(4e6).run(30).await.refused_count, 0);
    }

    #[tokio::test(start_paused = true)]
    async fn a_starting_node_takes_twice_its_earlier_load_until_the_limit_ends() {
        let mut simulation = Simulation::new(400e6);
        simulation
            .admission
            .set_start_limit(5.0, Duration::from_secs(90));
        simulation.run(5).await;
        let totals = simulation.run(10).await;
        assert!(
            (80e6..120e6).contains(&totals.mean_ingress_rate),
            "{totals:?}"
        );
        simulation.run(15).await;
        assert_eq!(simulation.run(10).await.refused_count, 0);
    }

    #[tokio::test(start_paused = true)]
    async fn a_start_limit_does_not_refuse_a_later_burst_in_a_long_round() {
        let mut simulation = Simulation::new(400e6);
        simulation
            .admission
            .set_start_limit(1.0, Duration::from_secs(3_600));
        advance(Duration::from_secs(120)).await;
        assert_eq!(simulation.run(30).await.refused_count, 0);
    }

    #[tokio::test(start_paused = true)]
    async fn a_small_earlier_load_sets_no_start_limit() {
        let mut simulation = Simulation::new(400e6);
        simulation
            .admission
            .set_start_limit(0.1, Duration::from_secs(90));
        assert_eq!(simulation.run(10).await.refused_count, 0);
    }

    #[tokio::test(start_paused = true)]
    async fn waiting_devices_do_not_all_enter_at_once() {
        let mut simulation = Simulation::new(100e6);
        simulation.run(30).await;
        advance(Duration::from_secs(5)).await;
        let admitted_count = (0..1_000)
            .filter(|_| simulation.admission.try_admit())
            .count();
        assert!((1..10).contains(&admitted_count), "{admitted_count}");
    }
}
