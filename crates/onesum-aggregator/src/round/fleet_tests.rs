//! A fleet against the real round machine, offers, grants and device planning, in simulated time.
//!
//! Only the ledger and the network are replaced: each write applies at once to one [`Head`].

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::f64::consts::TAU;
use std::time::Duration;

use onesum_client::{CheckIn, CheckInOptions, MemoryDevice, Schedule, Selection};
use onesum_protocol::{
    DESCRIPTOR_LOOKAHEAD, Device, DeviceId, Digest, ModelDigest, RoundNumber, RoundPlan,
    SELECT_ALL_PPM, SigningKey, UploadWindow,
};
use onesum_quorum::testing::TestReplicas;
use onesum_state::ledger::{Head, PlanRecord, ProcessId, RoundModel, Versioned};
use rand::prelude::*;
use rayon::prelude::*;
use tokio::time::Instant;

use super::cohort::Cohort;
use super::grants::{GrantDecision, GrantRequest, Grants};
use super::machine::{Availability, ClockWrite, Observation, RoundMachine};
use super::offers::Timetable;
use crate::tests::harness::Cluster;

const TICK_MS: u64 = 500;
const NODE_COUNT: usize = 3;
const HOUR_MS: u64 = 3_600_000;
const DAY_MS: u64 = 24 * HOUR_MS;
const ROUND_SECONDS: u32 = 180;
const MAX_CLIENTS: u32 = 40_000;

/// The product's controller, and the baselines of `journal/round-control.md`.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Controller {
    QuotaAndThreshold,
    /// Every check-in announces the task's full rate.
    QuotaOnly,
    /// No reservations. Each close scales the threshold by the target over the cohort, to this power.
    ThresholdOnly(f64),
    /// No reservations, no extensions, and this rate.
    FixedRate(u32),
}

#[derive(Clone, Copy)]
struct Scenario {
    controller: Controller,
    /// The devices that come online in one round's duration, at each fraction of the run.
    count_arrivals: fn(f64) -> f64,
    /// How long a device stays online, and checks in again.
    session_ms: u64,
    training_time: Duration,
    completion_rate: f64,
    target_member_count: Option<u32>,
    /// How many rounds ahead the trainer publishes. `None` is a task without models.
    lead_round_count: Option<u64>,
    /// One node restarts at this interval.
    crash_interval_ms: u64,
    duration_ms: u64,
}

/// A fourfold swing, whose trough supplies about one and a half targets.
const DAY: Scenario = Scenario {
    controller: Controller::QuotaAndThreshold,
    count_arrivals: |progress| 1_750.0 + 1_050.0 * (TAU * progress).cos(),
    session_ms: HOUR_MS / 2,
    training_time: Duration::from_secs(150),
    completion_rate: 0.7,
    target_member_count: Some(1_200),
    lead_round_count: Some(3),
    crash_interval_ms: 1_000_000,
    duration_ms: DAY_MS,
};

/// 300 phones in three minutes, each of which checks in once, in a task with the default settings.
const SMALL_LANGUAGE: Scenario = Scenario {
    count_arrivals: |_| 300.0,
    session_ms: 0,
    training_time: Duration::from_secs(300),
    target_member_count: None,
    duration_ms: 6 * HOUR_MS,
    ..DAY
};

struct Phone {
    device: MemoryDevice,
    id: DeviceId,
    offline_at_ms: u64,
    last_round: RoundNumber,
    state: PhoneState,
}

#[derive(Clone, Copy)]
enum PhoneState {
    Idle,
    /// A follower checks in again until its upload time. Any other sleeps for `upload_in`.
    Waiting {
        selection: Selection,
        is_follower: bool,
        ready_at_ms: u64,
    },
    Uploading(RoundNumber),
}

struct Node {
    machine: RoundMachine,
    process: ProcessId,
    grants: BTreeMap<RoundNumber, Grants>,
}

#[derive(Debug, Default)]
struct Report {
    /// Each closed round's member count and length.
    rounds: Vec<(u32, u64)>,
    selected_counts: BTreeMap<RoundNumber, u32>,
    /// The devices whose round closed before the first half of their upload window had passed.
    stranded_count: u32,
    check_in_count: u64,
    refusal_count: u64,
    write_count: u64,
    /// From the end of training to the start of the upload.
    waits_ms: Vec<u64>,
}

struct Simulation {
    scenario: Scenario,
    head: Head,
    nodes: Vec<Node>,
    start: Instant,
    now_ms: u64,
    opened_at_ms: u64,
    member_count: u32,
    /// That of [`Controller::ThresholdOnly`].
    threshold_ppm: f64,
    phones: Vec<Option<Phone>>,
    wake_times: BinaryHeap<Reverse<(u64, usize)>>,
    rng: StdRng,
    report: Report,
}

async fn simulate(scenario: Scenario) -> Report {
    let cluster = Cluster::with_enclave(TestReplicas::with_parameters(|parameters| {
        (parameters.dimension, parameters.max_clients) = (2, MAX_CLIENTS)
    }));
    let mut simulation = Simulation {
        scenario,
        head: cluster.read_head().await,
        nodes: (0..NODE_COUNT).map(|index| start_node(index, 0)).collect(),
        start: Instant::now(),
        now_ms: 0,
        opened_at_ms: 0,
        member_count: 0,
        threshold_ppm: SELECT_ALL_PPM.into(),
        phones: Vec::new(),
        wake_times: BinaryHeap::new(),
        rng: StdRng::seed_from_u64(1),
        report: Report::default(),
    };
    simulation.run();
    simulation.report
}

fn start_node(index: usize, now_ms: u64) -> Node {
    let process = ProcessId(u128::from(now_ms) + index as u128);
    Node {
        machine: RoundMachine::new(index.to_string(), process),
        process,
        grants: BTreeMap::new(),
    }
}

fn derive_seed(round: RoundNumber) -> Digest {
    Digest::hash_bytes(&round.0.to_le_bytes())
}

impl Simulation {
    fn run(&mut self) {
        let key = SigningKey::generate();
        let template = *Device::enroll(&key).credential();
        let mut arrival_count = 0.0;
        self.publish_models();
        while self.now_ms < self.scenario.duration_ms {
            self.now_ms += TICK_MS;
            if self.now_ms.is_multiple_of(self.scenario.crash_interval_ms) {
                let index = self.rng.random_range(0..NODE_COUNT);
                self.nodes[index] = start_node(index, self.now_ms);
            }
            (0..NODE_COUNT).for_each(|index| self.poll_node(index));
            arrival_count += (self.scenario.count_arrivals)(
                self.now_ms as f64 / self.scenario.duration_ms as f64,
            ) * TICK_MS as f64
                / f64::from(1_000 * ROUND_SECONDS);
            while self.phones.len() < arrival_count as usize {
                // Nothing here checks the credential's signature.
                let (mut credential, id) = (template, DeviceId(self.rng.random()));
                (
                    credential.enrolment.device_id,
                    credential.enrolment.device_key,
                ) = (id, key.public_key());
                self.wake_times
                    .push(Reverse((self.now_ms, self.phones.len())));
                self.phones.push(Some(Phone {
                    device: MemoryDevice::new(Device::new(credential, key.clone()).unwrap()),
                    id,
                    offline_at_ms: self.now_ms + self.scenario.session_ms,
                    last_round: RoundNumber(0),
                    state: PhoneState::Idle,
                }));
            }
            let schedule = self.fetch_schedule();
            while let Some(&Reverse((time_ms, index))) = self.wake_times.peek()
                && time_ms <= self.now_ms
            {
                self.wake_times.pop();
                let mut phone = self.phones[index].take().unwrap();
                let wake_ms =
                    self.now_ms + self.wake_phone(&mut phone, &schedule).as_millis() as u64;
                if wake_ms <= phone.offline_at_ms || !matches!(phone.state, PhoneState::Idle) {
                    self.wake_times
                        .push(Reverse((wake_ms.max(self.now_ms + 1), index)));
                    self.phones[index] = Some(phone);
                }
            }
        }
    }

    fn has_reservations(&self) -> bool {
        [Controller::QuotaAndThreshold, Controller::QuotaOnly].contains(&self.scenario.controller)
    }

    fn version<T>(&self, value: T) -> Versioned<T> {
        let version = self.head.clock.version;
        Versioned { value, version }
    }

    fn publish_models(&mut self) {
        let plan = RoundPlan {
            target_member_count: (self.scenario.target_member_count)
                .filter(|_| self.has_reservations()),
            duration_seconds: Some(ROUND_SECONDS),
            max_duration_seconds: matches!(self.scenario.controller, Controller::FixedRate(_))
                .then_some(ROUND_SECONDS),
        };
        let open_round = self.head.open_round();
        for offset in 0..self
            .scenario
            .lead_round_count
            .unwrap_or(DESCRIPTOR_LOOKAHEAD)
        {
            let (round, model) = (
                open_round.advance_by(offset),
                RoundModel(ModelDigest([1; 32])),
            );
            self.head.models.insert(round, self.version(model));
            self.head
                .plans
                .insert(round, self.version(PlanRecord(plan)));
        }
        self.head.models.retain(|&round, _| round >= open_round);
    }

    fn poll_node(&mut self, index: usize) {
        let (head, now) = (
            &mut self.head,
            self.start + Duration::from_millis(self.now_ms),
        );
        let (round, machine) = (head.open_round(), &mut self.nodes[index].machine);
        let writes = machine.handle_observation(&Observation {
            now,
            read_at: now,
            unix_time_ms: self.now_ms,
            round,
            clock: head.clock.value,
            round_duration: head.get_round_duration(),
            planned_durations: [round, round.next()].map(|round| head.find_planned_duration(round)),
            hold_ms: head.compute_hold_ms(),
            nodes: &head.nodes,
            cohort: Cohort::new(head, round, self.member_count),
            upload_size: head.upload_size,
            last_member_count: 0,
            is_awaiting_model: false,
            will_await_model: false,
            must_stay_open: false,
            availability: Availability::TakingUploads,
            has_lost_upload: false,
            backlog: Duration::ZERO,
        });
        head.nodes
            .extend(writes.node.map(|record| (index.to_string(), record)));
        let Some(ClockWrite::Update(clock) | ClockWrite::Close(clock)) = writes.clock else {
            return;
        };
        head.clock.value = clock;
        machine.handle_commit(now, &clock);
        if matches!(writes.clock, Some(ClockWrite::Close(_))) {
            head.schedule.value.open_round = round.next();
            self.nodes
                .iter_mut()
                .for_each(|node| drop(node.grants.remove(&round)));
            let member_count = std::mem::take(&mut self.member_count);
            (self.report.rounds).push((member_count, self.now_ms - self.opened_at_ms));
            self.opened_at_ms = self.now_ms;
            if let (Controller::ThresholdOnly(gain), Some(target)) =
                (self.scenario.controller, self.scenario.target_member_count)
            {
                let factor = (f64::from(target) / f64::from(member_count.max(1))).powf(gain);
                self.threshold_ppm = (self.threshold_ppm * factor).min(SELECT_ALL_PPM.into());
            }
            self.publish_models();
        }
    }

    fn build_timetable(&self, node_index: usize) -> Timetable<'_> {
        let (head, now) = (&self.head, self.start + Duration::from_millis(self.now_ms));
        let intake_time = self.nodes[node_index].machine.intake_time();
        Timetable {
            head,
            member_count: self.member_count,
            elapsed_ms: intake_time.estimate_max_elapsed_ms(
                now,
                head.open_round(),
                &head.clock.value,
            ),
            unix_time_ms: self.now_ms,
        }
    }

    fn fetch_schedule(&mut self) -> Schedule {
        let node_index = self.rng.random_range(0..NODE_COUNT);
        let timetable = self.build_timetable(node_index);
        let mut reply = timetable.build_reply(true, |offer| Some(derive_seed(offer.round)));
        reply.pending_round = self.head.open_round();
        for round in &mut reply.rounds {
            round.selection_ppm = match self.scenario.controller {
                Controller::QuotaAndThreshold => round.selection_ppm,
                Controller::QuotaOnly => SELECT_ALL_PPM * u32::from(round.selection_ppm > 0),
                Controller::ThresholdOnly(_) => self.threshold_ppm as u32,
                Controller::FixedRate(selection_ppm) => selection_ppm,
            };
            if !self.has_reservations() {
                round.max_deadline_in_ms = round.deadline_in_ms;
            }
        }
        let body = serde_json::to_vec(&reply).unwrap();
        Schedule::parse_reply(&self.head.trust.task, 200, &body).unwrap()
    }

    /// Returns the time to the phone's next step.
    fn wake_phone(&mut self, phone: &mut Phone, schedule: &Schedule) -> Duration {
        let open_round = self.head.open_round();
        match phone.state {
            PhoneState::Idle => self.check_in(phone, schedule.clone()),
            PhoneState::Waiting {
                selection,
                is_follower,
                ready_at_ms,
            } => {
                let delay = schedule.compute_upload_delay(&selection) * u32::from(is_follower);
                if open_round < selection.round || !delay.is_zero() {
                    let opening = schedule
                        .rounds()
                        .iter()
                        .find(|one| one.round == selection.round);
                    let opens_in = opening.map_or(Duration::ZERO, |round| round.opens_in);
                    return delay.max(opens_in).min(Duration::from_secs(60));
                }
                self.report.waits_ms.push(self.now_ms - ready_at_ms);
                phone.state = PhoneState::Uploading(selection.round);
                (selection.upload_window / 2).saturating_sub(Duration::from_millis(2 * TICK_MS))
            }
            PhoneState::Uploading(round) => {
                self.member_count +=
                    u32::from(round == open_round && self.member_count < MAX_CLIENTS);
                self.report.stranded_count += u32::from(round != open_round);
                phone.state = PhoneState::Idle;
                Duration::from_millis(TICK_MS)
            }
        }
    }

    fn check_in(&mut self, phone: &mut Phone, mut schedule: Schedule) -> Duration {
        let options = CheckInOptions {
            training_time: self.scenario.training_time,
            // An upload takes 10 s.
            uplink_bytes_per_second: self.head.upload_size as u64 / 10,
        };
        self.report.check_in_count += 1;
        schedule.exclude_rounds(phone.last_round);
        let selection = loop {
            match schedule
                .plan_participation(&phone.device, &options)
                .unwrap()
            {
                CheckIn::ReturnAfter(delay) => return delay,
                CheckIn::Selected(selection) if self.reserve(phone.id, &selection) => {
                    break selection;
                }
                CheckIn::Selected(selection) => schedule.exclude_rounds(selection.round),
            }
            self.report.refusal_count += 1;
        };
        phone.last_round = selection.round;
        *self
            .report
            .selected_counts
            .entry(selection.round)
            .or_default() += 1;
        if !self.rng.random_bool(self.scenario.completion_rate) {
            return selection.deadline_in;
        }
        let is_follower = self.rng.random();
        let ready_at_ms = self.now_ms + options.training_time.as_millis() as u64;
        phone.state = PhoneState::Waiting {
            selection,
            is_follower,
            ready_at_ms,
        };
        if is_follower {
            options.training_time
        } else {
            selection.upload_in
        }
    }

    fn reserve(&mut self, device_id: DeviceId, selection: &Selection) -> bool {
        let (round, index) = (selection.round, self.rng.random_range(0..NODE_COUNT));
        while self.has_reservations() {
            let offers = self
                .build_timetable(index)
                .list_offers()
                .find(|offer| offer.round == round);
            let (offer, task) = (offers.unwrap(), &self.head.trust.task);
            let sample_ppm = offer.cohort.get_sample_ppm();
            let request = GrantRequest {
                device_id,
                window: UploadWindow::from(selection),
                is_sampled: task.is_selected_at(sample_ppm, &derive_seed(round).0, device_id),
                waiting_count: 1,
            };
            let Node {
                grants, process, ..
            } = &mut self.nodes[index];
            let grants = grants.entry(round).or_insert_with(|| Grants::new(*process));
            match grants.decide(&self.head, &offer, request) {
                GrantDecision::Write(record) => {
                    self.head.reservations.insert(round, self.version(record))
                }
                decision => return decision == GrantDecision::Grant,
            };
            self.report.write_count += 1;
        }
        true
    }
}

impl Report {
    fn count_aborts(&self) -> usize {
        (self
            .rounds
            .iter()
            .filter(|&&(member_count, _)| member_count < 1_000))
        .count()
    }

    /// Lists the numbers and member counts of the rounds that miss `target` by over 10%.
    fn list_misses(&self, target: u32) -> Vec<(usize, u32)> {
        ((1..).zip(self.rounds.iter().map(|&(member_count, _)| member_count)))
            .filter(|(_, member_count)| member_count.abs_diff(target) > target / 10)
            .collect()
    }

    fn get_median_wait_seconds(&mut self) -> u64 {
        let index = self.waits_ms.len() / 2;
        *self.waits_ms.select_nth_unstable(index).1 / 1_000
    }
}

async fn check_swing(duration_ms: u64) {
    let report = simulate(Scenario { duration_ms, ..DAY }).await;
    assert_eq!(
        (report.count_aborts(), report.stranded_count),
        (0, 0),
        "{:?}",
        report.rounds
    );
    let lost_count =
        (duration_ms / 1_000 / u64::from(ROUND_SECONDS)) as usize - report.rounds.len();
    assert!(lost_count <= 5, "{:?}", report.rounds);
    // The first rounds are selected before any completion rate is known.
    let misses = report.list_misses(1_200);
    assert!(misses.iter().all(|&(round, _)| round <= 3), "{misses:?}");
}

#[tokio::test]
async fn through_a_fourfold_swing_in_three_hours_no_round_aborts_or_misses_its_target() {
    check_swing(3 * HOUR_MS).await;
}

#[tokio::test]
#[ignore = "it takes a minute, and the shorter swing is steeper"]
async fn through_a_fourfold_swing_in_a_day_no_round_aborts_or_misses_its_target() {
    check_swing(DAY_MS).await;
}

#[tokio::test]
async fn a_language_with_300_phones_in_three_minutes_gets_a_result_from_every_round() {
    let report = simulate(SMALL_LANGUAGE).await;
    assert_eq!(
        (report.count_aborts(), report.stranded_count),
        (0, 0),
        "{:?}",
        report.rounds
    );
    // 25,200 phones complete their uploads.
    assert!(report.rounds.len() >= 19, "{:?}", report.rounds);
}

#[tokio::test]
async fn a_new_task_selects_no_more_of_a_large_fleet_than_its_target_needs() {
    let report = simulate(Scenario {
        count_arrivals: |_| 60_000.0,
        completion_rate: 1.0,
        duration_ms: HOUR_MS / 4,
        ..DAY
    })
    .await;
    assert_eq!(
        (report.count_aborts(), report.stranded_count),
        (0, 0),
        "{:?}",
        report.rounds
    );
    assert_eq!(report.list_misses(1_200), []);
    assert!(
        report.selected_counts.values().all(|&count| count <= 1_200),
        "{:?}",
        report.selected_counts
    );
}

#[test]
#[ignore = "it prints the table of journal/round-control.md"]
fn compare_controllers() {
    let step: fn(f64) -> f64 = |progress| [2_800.0, 700.0][(8.0 * progress) as usize % 2];
    let scenarios = [
        ("day", DAY),
        (
            "day without models",
            Scenario {
                lead_round_count: None,
                ..DAY
            },
        ),
        (
            "steps",
            Scenario {
                count_arrivals: step,
                ..DAY
            },
        ),
        (
            "large fleet",
            Scenario {
                count_arrivals: |_| 30_000.0,
                duration_ms: 4 * HOUR_MS,
                ..DAY
            },
        ),
        ("small language", SMALL_LANGUAGE),
    ];
    let controllers = [
        Controller::FixedRate(200_000),
        Controller::ThresholdOnly(0.15),
        Controller::ThresholdOnly(0.5),
        Controller::QuotaOnly,
        Controller::QuotaAndThreshold,
    ];
    let runs = scenarios.map(|(name, scenario)| {
        controllers.map(|controller| {
            (
                name,
                Scenario {
                    controller,
                    ..scenario
                },
            )
        })
    });
    runs.as_flattened().par_iter().for_each(|&(name, scenario)| {
            let (controller, runtime) = (scenario.controller, tokio::runtime::Runtime::new().unwrap());
            let mut report = runtime.block_on(simulate(scenario));
            let round_count = report.rounds.len() as u64;
            let misses = scenario
                .target_member_count
                .map(|target| report.list_misses(target));
            println!(
                "{name}, {controller:?}: {round_count} rounds, {} aborted, {:?} off target, at most {:?} selected, {} stranded, median wait {} s; for each round {} check-ins, {} refusals, {} writes",
                report.count_aborts(),
                misses.map(|misses| misses.len()),
                report.selected_counts.values().max().copied(),
                report.stranded_count.clone(),
                report.get_median_wait_seconds(),
                report.check_in_count / round_count,
                report.refusal_count / round_count,
                report.write_count / round_count,
            );
    });
}
