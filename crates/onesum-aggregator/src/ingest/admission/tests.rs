//! Admission in a model of one node, on a paused clock.

use std::cell::Cell;
use std::collections::VecDeque;
use std::future::pending;

use tokio::runtime::Builder;
use tokio::time::{Instant, advance, pause, sleep, timeout};

use super::*;

const STEP: Duration = Duration::from_millis(10);
const DEVICE_ID: DeviceId = DeviceId([0; 16]);
const SMALL_UPLOAD_SIZE: usize = 234_000;
const LARGE_UPLOAD_SIZE: usize = 14_000_000;
/// The bytes per second of the devices' links, which take turns.
const DEVICE_RATES: [f64; 5] = [0.4e6, 0.8e6, 1.25e6, 2e6, 4e6];

/// Uploads arrive at their devices' rates, wait in turn for validation, and are committed in batches.
struct Node {
    admission: Arc<Admission>,
    /// If there are any, the uploads go to these tasks in turn, instead of to that of `admission`.
    tasks: Vec<Arc<Admission>>,
    next_task_index: usize,
    upload_size: usize,
    commit_interval: Duration,
    /// Uploads per second. Refused devices go elsewhere.
    offered_rate: f64,
    /// The uploads per second that the CPU or the replicas validate.
    validation_rate: f64,
    /// If set, the replicas validate up to this many uploads at a time, and answer for all at once.
    batch_size: Option<usize>,
    /// The size of the batch that they are validating, and when they will answer.
    batch: (usize, Instant),
    commit_seconds: f64,
    /// Every upload whose number is a multiple of this sends nothing.
    stall_period: usize,
    offered_count: usize,
    /// Each with the time of its last byte.
    arriving: Vec<(Instant, WindowGuard)>,
    validating: VecDeque<(Instant, WindowGuard)>,
    queued: Vec<(Instant, WindowGuard)>,
    committing: Vec<(Instant, WindowGuard)>,
    commit_started_at: Instant,
}

#[derive(Debug, Default)]
struct Totals {
    refused_count: u32,
    verdict_rate: f64,
    p99_seconds: f64,
}

impl Node {
    /// Is offered `load_factor` times the small uploads that it can validate.
    fn new(load_factor: f64) -> Self {
        Self {
            admission: NodeAdmission::new().add_task(SMALL_UPLOAD_SIZE),
            tasks: Vec::new(),
            next_task_index: 0,
            upload_size: SMALL_UPLOAD_SIZE,
            commit_interval: Duration::from_millis(50),
            offered_rate: 400.0 * load_factor,
            validation_rate: 400.0,
            batch_size: None,
            batch: (0, Instant::now()),
            commit_seconds: 0.1,
            stall_period: usize::MAX,
            offered_count: 0,
            arriving: Vec::new(),
            validating: VecDeque::new(),
            queued: Vec::new(),
            committing: Vec::new(),
            commit_started_at: Instant::now(),
        }
    }

    fn with_large_uploads() -> Self {
        Self {
            admission: NodeAdmission::new().add_task(LARGE_UPLOAD_SIZE),
            upload_size: LARGE_UPLOAD_SIZE,
            commit_interval: Duration::from_millis(750),
            offered_rate: 90.0,
            commit_seconds: 0.6,
            ..Self::new(0.0)
        }
    }

    fn with_tasks(self, task_count: usize) -> Self {
        let add_task = |_| self.admission.node.add_task(self.upload_size);
        Self {
            tasks: (0..task_count).map(add_task).collect(),
            ..self
        }
    }

    async fn run(&mut self, seconds: u32) -> Totals {
        self.run_steps(seconds * 100).await
    }

    async fn run_steps(&mut self, step_count: u32) -> Totals {
        let (mut totals, mut latencies) = (Totals::default(), Vec::new());
        for step_index in 0..step_count {
            for _ in 0..count_events(self.offered_rate, step_index) {
                totals.refused_count += u32::from(self.offer_upload().is_err());
            }
            advance(STEP).await;
            let now = Instant::now();
            for (_, arrival) in self.arriving.extract_if(.., |(end, _)| *end <= now) {
                let guard = arrival.admission.track_verdict(self.commit_interval);
                self.validating.push_back((now, guard));
            }
            let valid_count = self.count_validations(step_index);
            let valid = (self.validating).drain(..valid_count.min(self.validating.len()));
            let record_validation = |(_, guard): &(_, WindowGuard)| guard.record_validation(STEP);
            self.queued.extend(valid.inspect(record_validation));
            if self.commit_started_at.elapsed().as_secs_f64() >= self.commit_seconds {
                latencies.extend(self.committing.drain(..).map(|(start, _)| now - start));
                self.committing = std::mem::take(&mut self.queued);
                self.commit_started_at = now;
            }
        }
        latencies.sort();
        totals.verdict_rate = latencies.len() as f64 / (STEP * step_count).as_secs_f64();
        totals.p99_seconds =
            (latencies.get(latencies.len() * 99 / 100)).map_or(0.0, Duration::as_secs_f64);
        totals
    }

    fn count_validations(&mut self, step_index: u32) -> usize {
        let Some(batch_size) = self.batch_size else {
            return count_events(self.validation_rate, step_index);
        };
        let (finished_count, now) = (self.batch.0, Instant::now());
        if now < self.batch.1 {
            return 0;
        }
        let next_count = batch_size.min(self.validating.len() - finished_count);
        let duration = Duration::from_secs_f64(next_count as f64 / self.validation_rate);
        self.batch = (next_count, now + duration);
        finished_count
    }

    fn offer_upload(&mut self) -> Result<(), Overload> {
        self.next_task_index = (self.next_task_index + 1) % self.tasks.len().max(1);
        let admission = (self.tasks.get(self.next_task_index)).unwrap_or(&self.admission);
        let arrival = admission
            .try_admit(DEVICE_ID, self.arriving.len())?
            .unwrap();
        self.offered_count += 1;
        let device_rate = DEVICE_RATES[self.offered_count % DEVICE_RATES.len()];
        let seconds = match self.offered_count % self.stall_period {
            0 => 1e6,
            _ => self.upload_size as f64 / device_rate,
        };
        (self.arriving).push((Instant::now() + Duration::from_secs_f64(seconds), arrival));
        Ok(())
    }
}

/// Counts the events in one step, at `rate` per second.
fn count_events(rate: f64, step_index: u32) -> usize {
    let count_before = |index: u32| (rate * (STEP * index).as_secs_f64()) as usize;
    count_before(step_index + 1) - count_before(step_index)
}

/// Measures `upload_count` uploads whose bytes arrive at a constant rate.
fn keep_load(upload_count: usize) -> impl Fn() -> Load {
    let started_at = Instant::now();
    move || Load {
        upload_count,
        received_bytes: started_at.elapsed().as_micros() as u64,
    }
}

#[track_caller]
fn assert_busy_with_short_queue(node: &Node, totals: &Totals) {
    let min_rate = 0.9 * node.validation_rate;
    assert!(totals.verdict_rate > min_rate, "{totals:?}");
    assert!(totals.p99_seconds < 2.0, "{totals:?}");
}

/// Offers five times the long uploads that the replicas can validate.
async fn assert_steady_under_overload(node: &mut Node) {
    (node.offered_rate, node.validation_rate) = (250.0, 50.0);
    (node.batch_size, node.commit_seconds) = (Some(16), 0.3);
    // The uploads that begin before the first queue show the node its capacity.
    node.run(60).await;
    let totals = node.run(100).await;
    assert!(
        totals.verdict_rate > 0.9 * node.validation_rate && totals.p99_seconds <= 3.0,
        "{totals:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn a_node_with_spare_capacity_refuses_nothing() {
    let mut node = Node::new(0.95);
    assert_eq!(node.run(30).await.refused_count, 0);
    node.stall_period = 7;
    assert_eq!(node.run(30).await.refused_count, 0);
}

#[tokio::test(start_paused = true)]
async fn a_round_of_large_uploads_starts_without_refusals() {
    assert_eq!(Node::with_large_uploads().run(60).await.refused_count, 0);
}

#[tokio::test(start_paused = true)]
async fn an_idle_node_remembers_its_capacity() {
    let mut node = Node::new(5.0);
    node.validation_rate = 4_000.0;
    node.run(10).await;
    node.offered_rate = 0.0;
    node.run(60).await;
    node.offered_rate = 2_000.0;
    assert_eq!(node.run(10).await.refused_count, 0);
}

#[tokio::test(start_paused = true)]
async fn the_queue_is_short_from_the_onset_of_an_overload() {
    for load_factor in [2.0, 5.0, 50.0] {
        let mut node = Node::new(load_factor);
        let totals = node.run(15).await;
        assert_busy_with_short_queue(&node, &totals);
    }
}

#[tokio::test(start_paused = true)]
async fn the_window_follows_the_capacity_down_and_up() {
    let mut node = Node::new(5.0);
    for validation_rate in [400.0, 50.0, 1_000.0] {
        node.validation_rate = validation_rate;
        node.run(20).await;
        let totals = node.run(20).await;
        assert_busy_with_short_queue(&node, &totals);
    }
}

#[tokio::test(start_paused = true)]
async fn slow_storage_causes_refusals_only_at_first() {
    for commit_seconds in [0.7, 1.5, 3.0, 6.0] {
        let mut node = Node::new(0.1);
        node.run(10).await;
        node.commit_seconds = commit_seconds;
        node.run(120).await;
        assert_eq!(node.run(60).await.refused_count, 0, "{commit_seconds}");
    }
}

#[tokio::test(start_paused = true)]
async fn slow_storage_refuses_large_uploads_only_at_first() {
    for commit_seconds in [0.9, 1.5, 3.0] {
        let mut node = Node::with_large_uploads();
        node.run(40).await;
        node.commit_seconds = commit_seconds;
        node.run(60).await;
        assert_eq!(node.run(60).await.refused_count, 0, "{commit_seconds}");
    }
}

#[tokio::test(start_paused = true)]
async fn the_target_falls_again_after_slow_storage() {
    let mut node = Node::new(2.0);
    node.commit_seconds = 3.0;
    node.run(30).await;
    node.commit_seconds = 0.1;
    node.run(90).await;
    let totals = node.run(20).await;
    assert_busy_with_short_queue(&node, &totals);
}

#[tokio::test(start_paused = true)]
async fn a_stall_refuses_new_uploads_until_it_ends() {
    let mut node = Node::new(0.25);
    node.run(10).await;
    node.commit_seconds = 5.0;
    node.run(4).await;
    assert_eq!(node.admission.compute_window_size(), MIN_WINDOW_SIZE);
    node.commit_seconds = 0.1;
    node.run(1).await;
    assert_eq!(node.run(30).await.refused_count, 0);
}

#[tokio::test(start_paused = true)]
async fn a_stall_under_light_load_does_not_hold_back_a_later_ramp() {
    let mut node = Node::new(0.01);
    node.run(10).await;
    node.commit_seconds = 3.0;
    node.run(3).await;
    node.commit_seconds = 0.1;
    node.run(10).await;
    node.offered_rate = 350.0;
    assert_eq!(node.run(10).await.refused_count, 0);
}

#[tokio::test(start_paused = true)]
async fn refused_devices_return_at_the_rate_of_the_capacity() {
    let admission = NodeAdmission::new().add_task(SMALL_UPLOAD_SIZE);
    let refuse_devices = |count| {
        (0..count)
            .map(|_| admission.schedule_retry(Duration::MAX))
            .max()
    };
    let to_seconds = |delay: Option<Duration>| delay.unwrap().as_secs();
    assert_eq!(to_seconds(refuse_devices(1)), 0);
    assert_eq!(to_seconds(refuse_devices(5 * 200)), 5);
    assert_eq!(to_seconds(refuse_devices(100_000)), 30);
    advance(Duration::from_secs(30)).await;
    assert_eq!(to_seconds(refuse_devices(1)), 0);
}

#[tokio::test(start_paused = true)]
async fn a_delay_of_both_peers_refuses_uploads_unless_the_node_is_idle() {
    let admission = NodeAdmission::new().add_task(SMALL_UPLOAD_SIZE);
    let delay = Mutex::new(Duration::from_millis(80));
    let check_refusals = async {
        for (delay_ms, expected) in [(80, None), (200, Some(Overload::Congestion)), (80, None)] {
            *delay.lock() = Duration::from_millis(delay_ms);
            for _ in 0..60 {
                drop(admission.try_admit(DEVICE_ID, MIN_WINDOW_SIZE));
                sleep(Duration::from_millis(50)).await;
            }
            assert_eq!(
                admission.try_admit(DEVICE_ID, MIN_WINDOW_SIZE).err(),
                expected
            );
            assert!(admission.try_admit(DEVICE_ID, MIN_WINDOW_SIZE - 1).is_ok());
        }
        assert!(admission.try_admit(DEVICE_ID, 2 * MIN_WINDOW_SIZE).is_err());
        sleep(Duration::from_secs(5)).await;
        assert!(admission.try_admit(DEVICE_ID, 2 * MIN_WINDOW_SIZE).is_ok());
    };
    tokio::select! {
        never = admission.node.run_probe(pending::<()>, || sleep(*delay.lock()), keep_load(MIN_WINDOW_SIZE)) => never,
        () = check_refusals => {}
    }
}

/// Raises the round trip by 120 ms for good, beside `upload_count` uploads that never end. Then offers
/// 100 more such uploads a second for 20 s, and returns the count. `compute_rate` gives the bytes per
/// second from the count and the time since the rise.
async fn count_uploads_after_latency_step(
    upload_count: usize,
    compute_rate: fn(usize, Duration) -> usize,
) -> usize {
    let admission = NodeAdmission::new().add_task(LARGE_UPLOAD_SIZE);
    let step_at = Instant::now() + Duration::from_secs(2);
    let load = Cell::new(Load {
        upload_count,
        received_bytes: 0,
    });
    let offer_uploads = async {
        while step_at.elapsed() < Duration::from_secs(23) {
            let (mut next, age) = (load.get(), step_at.elapsed());
            let is_admitted = admission.try_admit(DEVICE_ID, next.upload_count).is_ok();
            next.upload_count += usize::from(is_admitted && age > Duration::from_secs(3));
            next.received_bytes += compute_rate(next.upload_count, age) as u64 / 100;
            load.set(next);
            sleep(STEP).await;
        }
    };
    let ask_peer = || sleep(Duration::from_millis(120) * u32::from(Instant::now() >= step_at));
    tokio::select! {
        never = admission.node.run_probe(ask_peer, pending::<()>, || load.get()) => never,
        () = offer_uploads => load.get().upload_count,
    }
}

#[tokio::test(start_paused = true)]
async fn a_lasting_delay_limits_the_uploads_only_if_they_explain_it() {
    // Few uploads, a falling rate, and a rate that follows the count each rule the load out.
    assert!(count_uploads_after_latency_step(MIN_WINDOW_SIZE, |_, _| 100_000).await > 1_000);
    let compute_falling_rate = |_, age: Duration| 1_000_000 >> (age.as_secs() / 2);
    assert!(count_uploads_after_latency_step(300, compute_falling_rate).await > 1_000);
    assert!(count_uploads_after_latency_step(300, |count, _| 1_000 * count).await > 1_000);
    // A saturated link gets only the trial.
    assert_eq!(
        count_uploads_after_latency_step(300, |_, _| 100_000).await,
        400
    );
}

#[tokio::test(start_paused = true)]
async fn a_steady_load_sends_few_probes() {
    let admission = NodeAdmission::new().add_task(SMALL_UPLOAD_SIZE);
    let probe_count = Cell::new(0);
    let ask_peer = || async { probe_count.update(|count| count + 1) };
    let offer_uploads = async {
        for upload_count in (90..110).cycle().take(6_000) {
            assert!(admission.try_admit(DEVICE_ID, upload_count).is_ok());
            sleep(STEP).await;
        }
    };
    tokio::select! {
        never = admission.node.run_probe(ask_peer, ask_peer, keep_load(100)) => never,
        () = offer_uploads => assert_eq!(probe_count.get(), 30),
    }
}

#[tokio::test(start_paused = true)]
async fn distant_peers_with_jitter_are_no_congestion() {
    let admission = NodeAdmission::new().add_task(SMALL_UPLOAD_SIZE);
    let delays_ms = Mutex::new([250, 500].into_iter().cycle());
    let ask_peer = || sleep(Duration::from_millis(delays_ms.lock().next().unwrap()));
    let offer_uploads = async {
        for _ in 0..1_000 {
            assert!(admission.try_admit(DEVICE_ID, 100).is_ok());
            sleep(STEP).await;
        }
    };
    tokio::select! {
        never = admission.node.run_probe(ask_peer, pending::<()>, keep_load(100)) => never,
        () = offer_uploads => {}
    }
}

#[tokio::test(start_paused = true)]
async fn repeated_failing_uploads_do_not_fill_the_window() {
    let admission = NodeAdmission::new().add_task(SMALL_UPLOAD_SIZE);
    admission.record_failed_upload(RoundNumber::FIRST, DEVICE_ID);
    let attempts =
        (0..2 * admission.compute_window_size()).map(|_| admission.try_admit(DEVICE_ID, 0));
    assert!(attempts.collect::<Result<Vec<_>, _>>().is_ok());
}

#[tokio::test(start_paused = true)]
async fn a_queue_that_the_close_discards_limits_the_window_to_half_of_the_rate_of_verdicts() {
    let admission = NodeAdmission::new().add_task(SMALL_UPLOAD_SIZE);
    let mut uploads: Vec<_> = (0..80).map(|_| admission.track_verdict(STEP)).collect();
    advance(Duration::from_millis(750)).await;
    uploads.drain(..15);
    uploads.iter().for_each(WindowGuard::abandon_upload);
    drop(uploads);
    assert_eq!(admission.compute_window_size(), 15);
}

#[tokio::test(start_paused = true)]
async fn a_small_window_shrinks_before_a_verdict_is_late() {
    let admission = NodeAdmission::new().add_task(SMALL_UPLOAD_SIZE);
    let mut sizes = Vec::new();
    for (upload_count, interval_ms) in [(40, 50), (2, 600)] {
        let uploads: Vec<_> = (0..upload_count)
            .map(|_| admission.track_verdict(STEP))
            .collect();
        for upload in uploads {
            advance(Duration::from_millis(interval_ms)).await;
            drop(upload);
        }
        sizes.push(admission.compute_window_size());
    }
    assert_eq!(sizes, [15, 2]);
}

#[tokio::test(start_paused = true)]
async fn late_verdicts_that_come_at_once_count_over_their_whole_wait() {
    let admission = NodeAdmission::new().add_task(SMALL_UPLOAD_SIZE);
    let uploads: Vec<_> = (0..80).map(|_| admission.track_verdict(STEP)).collect();
    (uploads.iter()).for_each(|upload| upload.record_validation(STEP));
    advance(Duration::from_secs(3)).await;
    drop(uploads);
    assert_eq!(admission.compute_window_size(), 40);
}

#[tokio::test(start_paused = true)]
async fn a_late_verdict_after_the_close_is_explained_by_the_discarded_queue() {
    let admission = NodeAdmission::new().add_task(SMALL_UPLOAD_SIZE);
    let mut uploads: Vec<_> = (0..80).map(|_| admission.track_verdict(STEP)).collect();
    for uploads in uploads[..20].chunks(5) {
        advance(Duration::from_millis(750)).await;
        // The round trips explain the wait, so only the count of uploads rules out a base latency.
        (uploads.iter()).for_each(|upload| upload.record_validation(Duration::MAX));
    }
    uploads[20..].iter().for_each(WindowGuard::abandon_upload);
    uploads.clear();
    assert_eq!(admission.compute_window_size(), MIN_WINDOW_SIZE);
}

#[tokio::test(start_paused = true)]
async fn a_node_that_validates_8_uploads_a_second_gives_each_receipt_within_3_seconds() {
    assert_short_waits_at_slow_replicas(Duration::from_millis(125)).await;
}

#[tokio::test(start_paused = true)]
async fn a_node_that_validates_4_uploads_a_second_admits_fewer_than_16() {
    assert_short_waits_at_slow_replicas(Duration::from_millis(250)).await;
}

async fn assert_short_waits_at_slow_replicas(validation_interval: Duration) {
    let admission = NodeAdmission::new().add_task(SMALL_UPLOAD_SIZE);
    let add_upload = || (Instant::now(), admission.track_verdict(Duration::ZERO));
    let mut queue = VecDeque::from_iter((0..80).map(|_| add_upload()));
    for verdict_index in 0..400 {
        advance(validation_interval).await;
        let wait = queue.pop_front().unwrap().0.elapsed();
        // The first burst shows the node its capacity.
        assert!(
            verdict_index < 80 || wait <= Duration::from_secs(3),
            "an upload waited {wait:?}"
        );
        // The other uploads arrive after 4 s, as in the simulation's `overload` profile.
        while verdict_index >= 32 && queue.len() < admission.compute_window_size() {
            queue.push_back(add_upload());
        }
    }
}

#[tokio::test(start_paused = true)]
async fn batches_at_saturated_replicas_give_each_receipt_within_3_seconds() {
    for validation_rate in [200.0, 50.0, 20.0, 10.0] {
        let mut node = Node::new(1.0);
        (node.commit_interval, node.commit_seconds) = (Duration::from_secs(1), 0.5);
        (node.validation_rate, node.batch_size) = (validation_rate, Some(32));
        // The first burst shows the node its capacity.
        node.run(20 + (300.0 / validation_rate) as u32).await;
        let totals = node.run(60).await;
        assert!(
            totals.verdict_rate > 0.9 * validation_rate && totals.p99_seconds <= 3.0,
            "{validation_rate} uploads a second: {totals:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn an_outage_of_the_replicas_under_light_load_does_not_hold_back_a_later_ramp() {
    let mut node = Node::new(0.01);
    for (validation_rate, seconds) in [(400.0, 10), (0.0, 3), (400.0, 10)] {
        node.validation_rate = validation_rate;
        node.run(seconds).await;
    }
    node.offered_rate = 350.0;
    assert_eq!(node.run(10).await.refused_count, 0);
}

#[tokio::test(start_paused = true)]
async fn a_pause_of_the_replicas_causes_no_refusal_once_its_backlog_is_gone() {
    for pause_ms in [300, 900, 1_500, 3_000, 9_000] {
        for close_ms in [None, Some(250), Some(pause_ms / 2), Some(pause_ms - 50)] {
            let mut node = Node::new(0.3);
            node.run(10).await;
            // A receipt needs the replicas too.
            (node.validation_rate, node.commit_seconds) = (0.0, f64::MAX);
            node.run_steps(close_ms.unwrap_or(0) / 10).await;
            if close_ms.is_some() {
                (node.validating.drain(..)).for_each(|(_, guard)| guard.abandon_upload());
            }
            node.run_steps((pause_ms - close_ms.unwrap_or(0)) / 10)
                .await;
            (node.validation_rate, node.commit_seconds) = (400.0, 0.1);
            node.run(1).await;
            let (window_size, totals) = (node.admission.compute_window_size(), node.run(10).await);
            assert_eq!(
                (window_size >= 300, totals.refused_count),
                (true, 0),
                "a window of {window_size} after {pause_ms} ms, with a close at {close_ms:?}"
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_saturated_node_does_not_take_its_own_delay_for_an_outage_of_the_replicas() {
    let admission = NodeAdmission::new().add_task(SMALL_UPLOAD_SIZE);
    let uploads: Vec<_> = (0..80).map(|_| admission.track_verdict(STEP)).collect();
    advance(Duration::from_secs(3)).await;
    admission.record_view_age(Duration::from_secs(3));
    drop(uploads);
    assert_eq!(admission.compute_window_size(), 40);
}

#[tokio::test(start_paused = true)]
async fn round_trips_to_distant_replicas_do_not_limit_the_window() {
    const VALIDATION_TIME: Duration = Duration::from_secs(3);
    let admission = NodeAdmission::new().add_task(SMALL_UPLOAD_SIZE);
    let mut uploads = VecDeque::new();
    for _ in 0..6_000 {
        if uploads.len() < admission.compute_window_size() {
            uploads.push_back((Instant::now(), admission.track_verdict(STEP)));
        }
        advance(STEP).await;
        if let Some((_, guard)) =
            uploads.pop_front_if(|(time, _)| time.elapsed() >= VALIDATION_TIME)
        {
            guard.record_validation(VALIDATION_TIME);
        }
    }
    assert!(admission.compute_window_size() >= 300);
}

#[tokio::test(start_paused = true)]
async fn the_queue_stays_short_when_another_node_takes_half_of_saturated_replicas() {
    let mut node = Node::new(5.0);
    node.run(20).await;
    node.validation_rate /= 2.0;
    let totals = node.run(5).await;
    assert_busy_with_short_queue(&node, &totals);
}

#[tokio::test(start_paused = true)]
async fn the_queue_stays_short_when_other_nodes_take_most_of_saturated_replicas() {
    let mut node = Node::new(5.0);
    node.run(20).await;
    node.validation_rate /= 8.0;
    let totals = node.run(10).await;
    assert!(totals.p99_seconds <= 3.0, "{totals:?}");
}

#[tokio::test(start_paused = true)]
async fn long_uploads_reach_saturated_replicas_at_a_steady_rate() {
    let mut node = Node::with_large_uploads();
    assert_steady_under_overload(&mut node).await;

    node.offered_rate = 45.0;
    node.run(30).await;
    assert_eq!(node.run(30).await.refused_count, 0);
    (node.offered_rate, node.validation_rate) = (150.0, 200.0);
    node.run(40).await;
    assert_eq!(node.run(30).await.refused_count, 0);
}

#[test]
fn a_busy_runtime_of_requests_is_congestion() {
    let admission = NodeAdmission::new().add_task(SMALL_UPLOAD_SIZE);
    let build_runtime = || Builder::new_current_thread().enable_time().build().unwrap();
    let (probe_runtime, request_runtime) = (build_runtime(), build_runtime());
    // Afterwards nothing drives that runtime, as if one connection occupied it.
    request_runtime.block_on(async { drop(admission.try_admit(DEVICE_ID, MIN_WINDOW_SIZE)) });
    let probing = admission
        .node
        .run_probe(|| async {}, || async {}, keep_load(MIN_WINDOW_SIZE));
    probe_runtime.block_on(async {
        pause();
        let _elapsed = timeout(Duration::from_secs(1), probing).await;
        let refusal = admission.try_admit(DEVICE_ID, MIN_WINDOW_SIZE).err();
        assert_eq!(refusal, Some(Overload::Congestion));
    });
}

#[tokio::test(start_paused = true)]
async fn slow_validations_without_a_waiting_batch_do_not_hold_back_a_ramp() {
    const VALIDATION_TIME: Duration = Duration::from_millis(500);
    let admission = NodeAdmission::new().add_task(SMALL_UPLOAD_SIZE);
    admission.record_replica_load(ReplicaLoad {
        batch_latency: STEP,
        has_waiting_batch: false,
    });
    let mut uploads = VecDeque::new();
    for step_index in 0..1_000 {
        for _ in 0..count_events(if step_index < 500 { 120.0 } else { 400.0 }, step_index) {
            drop(admission.try_admit(DEVICE_ID, 0).unwrap());
            uploads.push_back((Instant::now(), admission.track_verdict(STEP)));
        }
        advance(STEP).await;
        while let Some((_, guard)) =
            uploads.pop_front_if(|(time, _)| time.elapsed() >= VALIDATION_TIME)
        {
            guard.record_validation(STEP);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn forty_tasks_keep_the_queue_as_short_as_one() {
    for load_factor in [1.5, 5.0] {
        let mut node = Node::new(load_factor).with_tasks(40);
        let totals = node.run(15).await;
        assert_busy_with_short_queue(&node, &totals);
    }
}

#[tokio::test(start_paused = true)]
async fn many_tasks_keep_a_longer_queue_for_their_batches() {
    for (task_count, expected_size) in [(1, 15), (8, 24)] {
        let node = NodeAdmission::new();
        let tasks = Vec::from_iter((0..task_count).map(|_| node.add_task(SMALL_UPLOAD_SIZE)));
        let add_upload = |task: &Arc<Admission>| task.track_verdict(STEP);
        let uploads = Vec::from_iter(tasks.iter().cycle().take(40).map(add_upload));
        for upload in uploads {
            advance(Duration::from_millis(50)).await;
            drop(upload);
        }
        assert_eq!(tasks[0].compute_window_size(), expected_size);
    }
}

#[tokio::test(start_paused = true)]
async fn all_intake_returns_after_an_outage_with_one_task_or_forty() {
    for (task_count, remaining_rate) in [(1, 0.0), (1, 20.0), (40, 0.0), (40, 20.0)] {
        let mut node = Node::new(0.95).with_tasks(task_count);
        for (validation_rate, seconds) in [(400.0, 10), (remaining_rate, 60), (400.0, 30)] {
            node.validation_rate = validation_rate;
            node.run(seconds).await;
        }
        let totals = node.run(10).await;
        assert_eq!(totals.refused_count, 0, "{task_count}, {remaining_rate}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_task_that_overloads_the_node_keeps_no_other_out() {
    let mut node = Node::new(20.0);
    let quiet_task = node.admission.node.add_task(SMALL_UPLOAD_SIZE);
    let mut uploads = VecDeque::new();
    for _ in 0..300 {
        node.run_steps(10).await;
        drop(quiet_task.try_admit(DEVICE_ID, 0).unwrap());
        uploads.push_back(quiet_task.track_verdict(STEP));
        uploads.drain(..uploads.len().saturating_sub(8));
    }
    assert!(node.run(1).await.refused_count > 0);
}

#[tokio::test(start_paused = true)]
async fn a_task_that_overloads_the_node_keeps_out_no_slow_uploads_of_a_light_one() {
    const UPLOAD_DURATION: Duration = Duration::from_secs(10);
    let mut node = Node::new(1.0);
    node.validation_rate = 80.0;
    let light_task = node.admission.node.add_task(SMALL_UPLOAD_SIZE);
    node.run(10).await;
    let (mut refused_count, mut busy_refused_count) = (0, 0);
    for _ in 0..60 * 20 {
        busy_refused_count += node.run_steps(5).await.refused_count;
        match light_task.try_admit(DEVICE_ID, 0) {
            Ok(guard) => (node.arriving).push((Instant::now() + UPLOAD_DURATION, guard.unwrap())),
            Err(_) => refused_count += 1,
        }
    }
    assert!(busy_refused_count > 0);
    assert!(refused_count <= 12, "{refused_count} of 1,200");
    assert!(node.run(10).await.p99_seconds <= 3.0);
}

#[tokio::test(start_paused = true)]
async fn two_overloaded_tasks_with_long_uploads_keep_the_queue_short() {
    let mut node = Node::with_large_uploads().with_tasks(2);
    assert_steady_under_overload(&mut node).await;
}

#[tokio::test(start_paused = true)]
async fn a_stalled_task_does_not_limit_another() {
    let mut node = Node::new(0.3);
    let stalled_task = node.admission.node.add_task(SMALL_UPLOAD_SIZE);
    let _uploads = Vec::from_iter((0..300).map(|_| stalled_task.track_verdict(STEP)));
    assert_eq!(node.run(20).await.refused_count, 0);
    assert_eq!(stalled_task.compute_window_size(), MIN_WINDOW_SIZE);
}

#[tokio::test(start_paused = true)]
async fn verdicts_on_small_uploads_do_not_admit_more_large_ones() {
    let mut node = Node::new(5.0);
    node.validation_rate = 4_000.0;
    let large_task = node.admission.node.add_task(LARGE_UPLOAD_SIZE);
    node.run(10).await;
    assert!(node.admission.compute_window_size() > 2_000);
    assert_eq!(large_task.compute_window_size(), 76);
}

#[tokio::test(start_paused = true)]
async fn the_refused_devices_of_all_tasks_share_the_rate_of_the_capacity() {
    let node = NodeAdmission::new();
    let tasks = [(); 40].map(|()| node.add_task(SMALL_UPLOAD_SIZE));
    let delays =
        (tasks.iter().cycle().take(5 * 200 + 40)).map(|task| task.schedule_retry(Duration::MAX));
    assert_eq!(delays.max().unwrap().as_secs(), 5);
    let later_task = node.add_task(SMALL_UPLOAD_SIZE);
    assert_eq!(later_task.schedule_retry(Duration::MAX).as_secs(), 0);
}

/// Known issue: Uploads that take seconds to send, and began before the replicas became saturated or
/// much slower, can wait over 3 s for their receipts.
/// Remedy: Give the replicas more CPU.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: the first long uploads wait over 3 s")]
async fn the_first_long_uploads_of_an_overload_get_their_receipts_within_3_seconds() {
    let mut node = Node::with_large_uploads();
    (node.offered_rate, node.validation_rate) = (250.0, 50.0);
    let totals = node.run(40).await;
    assert!(
        totals.p99_seconds <= 3.0,
        "known issue: the first long uploads wait over 3 s: {totals:?}"
    );
}
