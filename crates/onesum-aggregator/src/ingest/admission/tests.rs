//! The controller in a model of one node, on a paused clock.

use std::collections::VecDeque;

use tokio::time::advance;

use super::*;

const STEP: Duration = Duration::from_millis(10);
const COMMIT_INTERVAL: Duration = Duration::from_millis(500);
/// The bytes per second of one device's link.
const DEVICE_RATE: f64 = 2e6;

/// Uploads share a link equally, wait in turn for validation, and are committed in batches.
struct Node {
    admission: Arc<Admission>,
    upload_size: f64,
    /// Uploads per second. Refused devices go elsewhere.
    offered_rate: f64,
    link_rate: f64,
    /// The uploads per second that the CPU or the replicas validate.
    validation_rate: f64,
    storage_seconds: f64,
    /// What a saturated link adds to a commit, for each multiple of its rate that uploads demand.
    saturation_seconds: f64,
    remaining_bytes: Vec<f64>,
    validating: VecDeque<VerdictTimer>,
    queued: Vec<VerdictTimer>,
    committing: Vec<VerdictTimer>,
    commit_started_at: Instant,
}

#[derive(Debug, Default)]
struct Totals {
    refused_count: u32,
    verdict_rate: f64,
    p99_seconds: f64,
    /// The most that the open uploads could have sent, as a multiple of the link's rate.
    peak_demand: f64,
}

impl Node {
    /// Is offered 200 MB/s of large uploads.
    fn with_link(link_rate: f64) -> Self {
        Self {
            admission: Admission::new(COMMIT_INTERVAL).into(),
            upload_size: 10e6,
            offered_rate: 20.0,
            link_rate,
            validation_rate: 400.0,
            storage_seconds: 0.25,
            saturation_seconds: 0.75,
            remaining_bytes: Vec::new(),
            validating: VecDeque::new(),
            queued: Vec::new(),
            committing: Vec::new(),
            commit_started_at: Instant::now(),
        }
    }

    /// Is offered `load_factor` times the small uploads that it can validate.
    fn with_small_uploads(load_factor: f64) -> Self {
        Self {
            upload_size: 234e3,
            offered_rate: 400.0 * load_factor,
            ..Self::with_link(1e9)
        }
    }

    async fn run(&mut self, seconds: u32) -> Totals {
        let (mut totals, mut latencies) = (Totals::default(), Vec::new());
        for step_index in 0..seconds * 100 {
            for _ in 0..count_events(self.offered_rate, step_index) {
                match self.admission.try_admit(self.count_uploads()) {
                    Ok(()) => self.remaining_bytes.push(self.upload_size),
                    Err(_) => totals.refused_count += 1,
                }
            }
            advance(STEP).await;
            let demand = self.remaining_bytes.len() as f64 * DEVICE_RATE / self.link_rate;
            totals.peak_demand = totals.peak_demand.max(demand);
            self.receive_bytes(DEVICE_RATE * STEP.as_secs_f64() / demand.max(1.0));
            let valid_count = count_events(self.validation_rate, step_index);
            (self.queued).extend(
                self.validating
                    .drain(..valid_count.min(self.validating.len())),
            );
            latencies.extend(self.advance_commit(demand));
        }
        latencies.sort();
        totals.verdict_rate = latencies.len() as f64 / f64::from(seconds);
        totals.p99_seconds =
            (latencies.get(latencies.len() * 99 / 100)).map_or(0.0, Duration::as_secs_f64);
        totals
    }

    fn compute_limit(&self) -> Option<usize> {
        self.admission.compute_limit(self.count_uploads())
    }

    fn count_uploads(&self) -> usize {
        self.remaining_bytes.len()
            + self.validating.len()
            + self.queued.len()
            + self.committing.len()
    }

    fn receive_bytes(&mut self, byte_count: f64) {
        let upload_count = self.count_uploads();
        self.remaining_bytes.retain_mut(|remaining| {
            *remaining -= byte_count;
            if *remaining <= 0.0 {
                (self.validating).push_back(self.admission.start_timer(upload_count));
            }
            *remaining > 0.0
        });
    }

    /// Returns the latencies of a batch that has ended.
    fn advance_commit(&mut self, demand: f64) -> Vec<Duration> {
        let elapsed = self.commit_started_at.elapsed();
        let saturation = if demand > 1.0 { demand } else { 0.0 };
        if elapsed.as_secs_f64() < self.storage_seconds + self.saturation_seconds * saturation {
            return Vec::new();
        }
        let batch = std::mem::take(&mut self.committing);
        if elapsed >= COMMIT_INTERVAL {
            self.committing = std::mem::take(&mut self.queued);
            self.commit_started_at = Instant::now();
        }
        (batch.iter().map(|timer| timer.started_at.elapsed())).collect()
    }
}

/// Counts the events in one step, at `rate` per second.
fn count_events(rate: f64, step_index: u32) -> usize {
    let count_before = |index: u32| (rate * (STEP * index).as_secs_f64()) as usize;
    count_before(step_index + 1) - count_before(step_index)
}

#[tokio::test(start_paused = true)]
async fn a_node_with_spare_capacity_refuses_nothing() {
    assert_eq!(Node::with_link(250e6).run(120).await.refused_count, 0);
    assert_eq!(
        Node::with_small_uploads(0.95).run(120).await.refused_count,
        0
    );
}

#[tokio::test(start_paused = true)]
async fn an_idle_node_admits_any_burst() {
    assert_eq!(Admission::new(COMMIT_INTERVAL).try_admit(100_000), Ok(()));
}

#[tokio::test(start_paused = true)]
async fn a_saturated_link_stays_busy_without_a_growing_backlog() {
    for link_rate in [160e6, 100e6, 50e6] {
        let mut node = Node::with_link(400e6);
        node.run(10).await;
        node.link_rate = link_rate;
        node.run(40).await;
        let totals = node.run(120).await;
        assert!(totals.peak_demand < 2.5, "{totals:?}");
        assert!(
            totals.verdict_rate * node.upload_size > 0.85 * link_rate,
            "{totals:?}"
        );
        assert!(totals.p99_seconds < 3.0, "{totals:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn saturated_validation_stays_busy_with_a_short_queue() {
    for load_factor in [2.0, 5.0] {
        let mut node = Node::with_small_uploads(load_factor);
        node.run(15).await;
        let totals = node.run(120).await;
        assert!(
            totals.verdict_rate > 0.9 * node.validation_rate,
            "{totals:?}"
        );
        assert!(totals.p99_seconds < 3.0, "{totals:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn the_limit_ends_after_the_overload() {
    let mut node = Node::with_link(100e6);
    node.run(30).await;
    assert!(node.compute_limit().is_some());
    node.link_rate = 400e6;
    node.run(60).await;
    assert_eq!(node.compute_limit(), None);
}

#[tokio::test(start_paused = true)]
async fn slow_storage_causes_refusals_only_for_seconds() {
    for (storage_seconds, max_refused_count) in [(0.7, 0), (1.5, 200), (3.0, 300)] {
        let mut node = Node::with_link(400e6);
        node.run(30).await;
        node.storage_seconds = storage_seconds;
        let totals = node.run(30).await;
        assert!(totals.refused_count <= max_refused_count, "{totals:?}");
        assert_eq!(node.run(120).await.refused_count, 0, "{storage_seconds}");
    }
}

#[tokio::test(start_paused = true)]
async fn the_target_falls_again_after_slow_storage() {
    let mut node = Node::with_small_uploads(0.5);
    node.storage_seconds = 2.0;
    node.run(60).await;
    assert_eq!(node.run(30).await.refused_count, 0);
    node.storage_seconds = 0.25;
    node.run(10).await;
    node.offered_rate *= 4.0;
    node.run(15).await;
    let totals = node.run(60).await;
    assert!(totals.p99_seconds < 3.0, "{totals:?}");
}

#[tokio::test(start_paused = true)]
async fn a_stall_refuses_new_uploads_until_shortly_after_it() {
    let mut node = Node::with_link(400e6);
    node.run(10).await;
    node.storage_seconds = 5.0;
    node.run(4).await;
    assert_eq!(node.compute_limit(), Some(MIN_UPLOAD_LIMIT));
    node.storage_seconds = 0.25;
    node.run(5).await;
    assert_eq!(node.run(60).await.refused_count, 0);
}

#[tokio::test(start_paused = true)]
async fn a_stall_under_light_load_does_not_hold_back_a_later_ramp() {
    let mut node = Node::with_link(4e9);
    node.offered_rate = 5.0;
    node.run(10).await;
    node.storage_seconds = 3.0;
    node.run(3).await;
    node.storage_seconds = 0.25;
    node.offered_rate = 200.0;
    node.run(15).await;
    assert_eq!(node.run(30).await.refused_count, 0);
}

#[tokio::test(start_paused = true)]
async fn a_starting_node_does_not_admit_all_waiting_devices_at_once() {
    let mut node = Node::with_link(400e6);
    node.offered_rate = 1_000.0;
    node.admission.set_start_limit(100.0);
    let totals = node.run(60).await;
    assert!(totals.peak_demand < 3.0, "{totals:?}");
    assert!(totals.verdict_rate > 25.0, "{totals:?}");
}

#[tokio::test(start_paused = true)]
async fn a_small_earlier_load_sets_no_start_limit() {
    let admission = Admission::new(COMMIT_INTERVAL);
    admission.set_start_limit(10.0);
    assert_eq!(admission.compute_limit(10), None);
}

#[tokio::test(start_paused = true)]
async fn the_retry_delay_grows_with_the_refusals() {
    let admission = Admission::new(COMMIT_INTERVAL);
    admission.set_start_limit(100.0);
    let refuse_devices = |count| (0..count).map(|_| admission.try_admit(100)).last().unwrap();
    assert_eq!(refuse_devices(500), Err(Duration::from_secs(5)));
    assert_eq!(refuse_devices(5_000), Err(MAX_RETRY_DELAY));
    advance(Duration::from_secs(5)).await;
    assert!(admission.try_admit(200).unwrap_err() < Duration::from_secs(1));
}
