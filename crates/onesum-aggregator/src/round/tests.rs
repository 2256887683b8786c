//! The round clock of several nodes, in simulated time.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use onesum_protocol::RoundNumber;
use onesum_state::ledger::{
    NodeRecord, ProcessId, RETURN_MS, RoundTimerRecord, compute_deadline_ms,
};
use rand::prelude::*;
use tokio::time::Instant;

use super::cohort::Cohort;
use super::machine::{Availability, ClockWrite, Observation, RoundMachine, Writes};

const POLL: Duration = Duration::from_millis(100);

/// Three nodes that poll one ledger in turn.
struct Simulation {
    start: Instant,
    now: Duration,
    clock: RoundTimerRecord,
    records: BTreeMap<String, NodeRecord>,
    round_duration: Duration,
    min_member_count: u32,
    grant_count: u32,
    /// The end of the last reserved window of each round.
    hold_ms: u64,
    max_duration_ms: u64,
    upload_size: usize,
    last_member_count: u32,
    /// The last round that has its model.
    last_model_round: RoundNumber,
    /// The backlog of the last node.
    backlog: Duration,
    lost_reply_count: u32,
    /// How long before each observation the view was known to be current.
    view_age: Duration,
    /// Each node's wall clock at the start.
    start_unix_times_ms: [u64; 3],
    machines: BTreeMap<usize, RoundMachine>,
    close_seconds: Vec<f64>,
}

impl Simulation {
    fn new(round_seconds: u64) -> Self {
        let round_duration = Duration::from_secs(round_seconds);
        let mut simulation = Self {
            start: Instant::now(),
            now: Duration::ZERO,
            clock: RoundTimerRecord::start(round_duration),
            records: BTreeMap::new(),
            round_duration,
            min_member_count: 1_000,
            grant_count: 0,
            hold_ms: 0,
            max_duration_ms: 0,
            upload_size: 100_000,
            last_member_count: 0,
            last_model_round: RoundNumber(u64::MAX),
            backlog: Duration::ZERO,
            lost_reply_count: 0,
            view_age: Duration::ZERO,
            start_unix_times_ms: [1_800_000_012_345; 3],
            machines: BTreeMap::new(),
            close_seconds: vec![],
        };
        simulation.restart(0..3);
        for index in 0..3 {
            simulation.poll(index, 0);
        }
        simulation
    }

    fn run(&mut self, seconds: f64, live_nodes: Range<usize>, member_count: u32) {
        for _ in 0..(seconds / POLL.as_secs_f64()).round() as u32 {
            self.now += POLL;
            for index in live_nodes.clone() {
                self.poll(index, member_count);
            }
        }
    }

    fn poll(&mut self, index: usize, member_count: u32) -> Writes {
        let round = RoundNumber::FIRST.advance_by(self.close_seconds.len() as u64);
        let deadline_ms =
            compute_deadline_ms(round, &self.clock, self.records.values(), self.upload_size);
        let machine = self.machines.get_mut(&index).unwrap();
        let mut cohort = Cohort::without_plan(member_count, self.min_member_count)
            .with_grants(self.grant_count, &self.clock);
        cohort.max_duration_ms = self.max_duration_ms;
        let writes = machine.handle_observation(&Observation {
            now: self.start + self.now,
            read_at: self.start + self.now.saturating_sub(self.view_age),
            unix_time_ms: self.start_unix_times_ms[index] + self.now.as_millis() as u64,
            round,
            clock: self.clock,
            round_duration: self.round_duration,
            nodes: &self.records,
            planned_durations: [None; 2],
            hold_ms: self.hold_ms,
            cohort,
            upload_size: self.upload_size,
            last_member_count: self.last_member_count,
            must_stay_open: false,
            is_awaiting_model: round > self.last_model_round,
            will_await_model: round >= self.last_model_round,
            availability: Availability::TakingUploads,
            has_lost_upload: false,
            backlog: self.backlog * u32::from(index == 2),
        });
        self.records
            .extend(writes.node.map(|record| (index.to_string(), record)));
        match writes.clock {
            Some(ClockWrite::Update(clock)) => {
                self.clock = clock;
                assert!(
                    compute_deadline_ms(round, &clock, self.records.values(), self.upload_size)
                        >= deadline_ms
                );
            }
            Some(ClockWrite::Close(clock)) => {
                self.clock = clock;
                self.close_seconds.push(self.now.as_millis() as f64 / 1e3);
            }
            None => return writes,
        }
        if self.lost_reply_count > 0 {
            self.lost_reply_count -= 1;
            machine.handle_ledger_failure();
        } else {
            machine.handle_commit(self.start + self.now, &self.clock);
        }
        writes
    }

    /// Returns by how many milliseconds the deadline that node `index` announces precedes its own.
    fn measure_uncertainty_ms(&self, index: usize) -> u64 {
        let (time, now) = (self.machines[&index].intake_time(), self.start + self.now);
        let round = RoundNumber::FIRST.advance_by(self.close_seconds.len() as u64);
        time.estimate_max_elapsed_ms(now, round, &self.clock)
            - time.estimate_elapsed_ms(now, round, &self.clock)
    }

    /// Returns how long each round but the first was open, in milliseconds.
    fn list_open_times_ms(&self) -> Vec<u64> {
        (self.close_seconds.windows(2))
            .map(|pair| ((pair[1] - pair[0]) * 1e3).round() as u64)
            .collect()
    }

    fn restart(&mut self, nodes: Range<usize>) {
        for index in nodes {
            let process = ProcessId(self.now.as_nanos() + index as u128);
            self.machines
                .insert(index, RoundMachine::new(index.to_string(), process));
        }
    }
}

#[test]
fn deadlines_keep_their_period_and_the_close_follows_the_last_flush() {
    let mut simulation = Simulation::new(10);
    simulation.run(35.0, 0..3, 999);
    assert_eq!(simulation.close_seconds, [10.1, 20.1, 30.1]);
}

#[test]
fn the_close_waits_for_a_backlog_up_to_the_flush_timeout() {
    for (backlog_ms, close_seconds) in [(300, 10.4), (5_000, 10.6)] {
        let mut simulation = Simulation::new(10);
        simulation.backlog = Duration::from_millis(backlog_ms);
        simulation.run(12.0, 0..3, 1_000);
        assert_eq!(simulation.close_seconds, [close_seconds]);
    }
}

#[test]
fn frequent_changes_of_leader_lose_no_time() {
    let mut simulation = Simulation::new(100);
    // A slow ledger: the nodes poll once a second, and only one's writes apply at a time.
    for writer_index in (0..3).cycle().skip(1).take(20) {
        let clock = simulation.clock;
        while simulation.clock == clock {
            simulation.now += Duration::from_secs(1);
            for index in (0..3).filter(|&index| index != writer_index) {
                simulation.poll(index, 1_000);
                simulation.clock = clock;
            }
            simulation.poll(writer_index, 1_000);
        }
    }
    assert_eq!(
        u128::from(simulation.clock.elapsed_ms),
        simulation.now.as_millis()
    );
}

#[test]
fn no_round_closes_before_a_deadline_that_any_node_announced() {
    for seed in 0..200 {
        let mut rng = StdRng::seed_from_u64(seed);
        let mut simulation = Simulation::new(60);
        let (mut outage_ends, mut latest_deadline_ms) = ([Duration::ZERO; 3], 0);
        while simulation.close_seconds.is_empty() {
            let (now, clock) = (simulation.start + simulation.now, &simulation.clock);
            for machine in simulation.machines.values() {
                let elapsed_ms =
                    (machine.intake_time()).estimate_max_elapsed_ms(now, RoundNumber::FIRST, clock);
                if let Some(remaining_ms) = clock.duration_ms.checked_sub(elapsed_ms) {
                    let deadline_ms = simulation.now.as_millis() as u64 + remaining_ms;
                    latest_deadline_ms = deadline_ms.max(latest_deadline_ms);
                }
            }
            simulation.now += POLL;
            for (index, outage_end) in outage_ends.iter_mut().enumerate() {
                if simulation.now < *outage_end {
                    (simulation.machines.get_mut(&index).unwrap()).handle_ledger_failure();
                    continue;
                }
                if seed % 4 < 2 && rng.random_bool(0.003) {
                    simulation.restart(index..index + 1);
                }
                simulation.poll(index, 1_000);
                if rng.random_bool(0.05) {
                    let max_poll_count = if seed % 2 == 0 { 10 } else { 60 };
                    *outage_end = simulation.now + POLL * rng.random_range(0..max_poll_count);
                }
            }
        }
        let close_ms = simulation.now.as_millis() as u64;
        assert!(
            close_ms >= latest_deadline_ms,
            "seed {seed}: closed at {close_ms} ms, announced {latest_deadline_ms} ms"
        );
    }
}

#[test]
fn the_announced_deadline_is_within_a_poll_soon_after_a_start_or_a_pause() {
    for (pause_start_seconds, is_restart) in [(3.0, true), (3.0, false), (9.9, false)] {
        let mut simulation = Simulation::new(10);
        simulation.run(pause_start_seconds, 0..3, 1_000);
        simulation.run(1.0, 0..2, 1_000);
        simulation.restart(2..2 + usize::from(is_restart));
        simulation.run(1.5, 0..3, 1_000);
        for index in 0..3 {
            let uncertainty_ms = simulation.measure_uncertainty_ms(index);
            assert!(
                u128::from(uncertainty_ms) <= POLL.as_millis(),
                "node {index} is {uncertainty_ms} ms early after {pause_start_seconds} s"
            );
        }
    }
}

#[test]
fn a_node_with_a_loose_bound_asks_for_a_current_view_until_it_is_tight() {
    let mut simulation = Simulation::new(60);
    simulation.run(3.0, 0..3, 1_000);
    simulation.view_age = Duration::from_millis(400);
    simulation.restart(2..3);
    simulation.run(3.0, 0..3, 1_000);
    // A watch may have delayed each record by that much.
    assert!(simulation.measure_uncertainty_ms(2) >= 400);
    assert!(simulation.machines[&2].intake_time().is_uncertain());
    simulation.view_age = Duration::ZERO;
    simulation.run(1.5, 0..3, 1_000);
    assert!(!simulation.machines[&2].intake_time().is_uncertain());
}

#[test]
fn losing_the_leader_costs_no_time() {
    let mut simulation = Simulation::new(10);
    simulation.run(4.0, 0..3, 1_000);
    simulation.run(8.0, 1..3, 1_000);
    assert_eq!(simulation.close_seconds, [10.6]);
}

#[test]
fn an_outage_pauses_the_round() {
    let mut simulation = Simulation::new(10);
    simulation.run(4.0, 0..3, 1_000);
    simulation.run(100.0, 0..0, 1_000);
    simulation.run(12.0, 0..3, 1_000);
    assert_eq!(simulation.close_seconds, [110.2]);
}

#[test]
fn deadlines_return_to_their_grid_after_an_outage_of_any_length() {
    for (outage_seconds, has_restarted, short_round_count) in [
        (41.0, false, 2),
        (41.0, true, 4),
        (170.0, false, 5),
        (86_400.0 + 20.0, false, 1),
    ] {
        let mut simulation = Simulation::new(180);
        simulation.run(140.0, 0..3, 1_000);
        simulation.now += Duration::from_secs_f64(outage_seconds);
        simulation.restart(0..3 * usize::from(has_restarted));
        simulation.run(1_500.0, 0..3, 1_000);
        let open_times_ms = simulation.list_open_times_ms();
        let (short, normal) = open_times_ms.split_at(short_round_count);
        assert!(
            short.iter().all(|ms| (144_000..179_000).contains(ms)),
            "{short:?}"
        );
        assert!(normal.iter().all(|&ms| ms == 180_000), "{normal:?}");
        let offset_seconds = simulation.close_seconds.last().unwrap() % 180.0;
        assert!(offset_seconds < 0.3, "{offset_seconds}");
    }
}

#[test]
fn wrong_wall_clocks_cost_a_round_at_most_a_fifth() {
    let mut rng = StdRng::seed_from_u64(1);
    let mut simulation = Simulation::new(20);
    for _ in 0..300 {
        simulation.start_unix_times_ms = [(); 3].map(|()| rng.random_range(0..u64::MAX / 2));
        simulation.run(7.0, 0..3, 1_000);
    }
    let open_times_ms = simulation.list_open_times_ms();
    assert!(
        open_times_ms
            .iter()
            .all(|ms| (16_000..=20_200).contains(ms)),
        "{open_times_ms:?}"
    );
}

#[test]
fn a_leader_whose_wall_clock_is_slightly_behind_shortens_no_round() {
    let mut simulation = Simulation::new(180);
    simulation.run(100.0, 0..3, 1_000);
    simulation.start_unix_times_ms[1] -= 3_000;
    simulation.run(900.0, 1..3, 1_000);
    assert!(
        simulation
            .list_open_times_ms()
            .iter()
            .all(|&ms| ms >= 180_000)
    );
}

#[test]
fn a_wait_for_the_model_or_another_duration_begins_a_new_grid() {
    let mut simulation = Simulation::new(20);
    simulation.last_model_round = RoundNumber(1);
    simulation.run(27.0, 0..3, 0);
    simulation.last_model_round = RoundNumber(9);
    simulation.run(50.0, 0..3, 0);
    simulation.round_duration = Duration::from_secs(30);
    simulation.restart(0..2);
    simulation.run(5.0, 0..3, 0);
    simulation.restart(2..3);
    simulation.run(70.0, 0..3, 0);
    let open_seconds = simulation
        .list_open_times_ms()
        .into_iter()
        .map(|ms| ms / 1_000);
    assert_eq!(open_seconds.collect::<Vec<_>>(), [27, 20, 20, 30, 30]);
}

#[test]
fn a_round_gets_its_whole_duration_from_its_model_and_no_extension_for_earlier_faults() {
    let mut simulation = Simulation::new(20);
    simulation.last_member_count = 1_000;
    simulation.last_model_round = RoundNumber(1);
    simulation.run(30.0, 0..3, 1_000);
    simulation.run(10.0, 1..3, 0);
    simulation.run(10.0, 0..0, 0);
    simulation.restart(0..3);
    simulation.run(50.0, 0..3, 0);
    assert_eq!(simulation.clock.elapsed_ms, 0);
    simulation.last_model_round = RoundNumber(2);
    simulation.run(100.0, 0..3, 0);
    assert_eq!(simulation.close_seconds, [20.1, 120.2]);
}

#[test]
fn a_follower_lost_at_the_deadline_extends_an_underfilled_round_once() {
    let mut simulation = Simulation::new(20);
    simulation.run(19.9, 0..3, 999);
    simulation.run(25.0, 0..2, 999);
    assert_eq!(simulation.close_seconds, [40.6]);
}

#[test]
fn a_node_that_misses_its_flush_leaves_reserved_uploads_time_to_move_in_one_round() {
    for (hold_ms, max_duration_ms, live_count, close_seconds) in [
        (59_000, 600_000, 3, [120, 180]),
        (59_000, 600_000, 2, [131, 180]),
        (59_000, 65_000, 2, [125, 180]),
        (40_000, 600_000, 2, [120, 180]),
    ] {
        let mut simulation = Simulation::new(60);
        (simulation.hold_ms, simulation.max_duration_ms) = (hold_ms, max_duration_ms);
        simulation.run(115.0, 0..3, 1_000);
        simulation.run(70.0, 0..live_count, 1_000);
        let actual = simulation.close_seconds[1..]
            .iter()
            .map(|&time| time as u32);
        assert_eq!(Vec::from_iter(actual), close_seconds);
    }
}

#[test]
fn a_follower_lost_at_an_extended_deadline_extends_the_round_again() {
    let mut simulation = Simulation::new(20);
    simulation.run(5.0, 0..3, 999);
    simulation.restart(1..2);
    simulation.run(34.0, 0..3, 999);
    simulation.run(30.0, 0..2, 999);
    assert_eq!(simulation.close_seconds, [60.6]);
}

#[test]
fn a_short_round_waits_for_devices_to_return_but_only_until_it_is_filled() {
    // Before the lease's first renewal, the outage counts as a restart, which also delays a full round.
    for (outage_start_seconds, returned_count, close_seconds) in [
        (1.5, 0, 15.2),
        (1.5, 1_000, 11.2),
        (0.0, 0, 15.2),
        (0.0, 1_000, 13.2),
    ] {
        let mut simulation = Simulation::new(2);
        simulation.last_member_count = 1_000;
        simulation.run(outage_start_seconds, 0..3, 0);
        simulation.run(3.0, 0..0, 0);
        simulation.run(7.0 - outage_start_seconds, 0..3, 0);
        simulation.run(6.0, 0..3, returned_count);
        assert_eq!(simulation.close_seconds[0], close_seconds);
    }
}

#[test]
fn an_interrupted_underfilled_round_is_extended_once() {
    for (member_count, min_member_count) in [(600, 1_000), (1_100, 1_200)] {
        let mut simulation = Simulation::new(10);
        simulation.min_member_count = min_member_count;
        simulation.run(9.0, 0..3, member_count);
        simulation.run(5.0, 0..0, member_count);
        simulation.run(15.0, 0..3, member_count);
        assert_eq!(simulation.close_seconds, [25.2]);
    }
}

#[test]
fn a_round_that_a_loss_extends_replaces_its_unused_reservations_once() {
    let mut simulation = Simulation::new(10);
    simulation.grant_count = 1_100;
    simulation.run(9.0, 0..3, 600);
    simulation.run(5.0, 0..0, 600);
    simulation.run(3.0, 0..3, 600);
    simulation.grant_count = 1_500;
    simulation.run(3.0, 0..3, 700);
    let extension = simulation.clock.extension.unwrap();
    assert_eq!(
        (extension.grant_count, extension.member_count),
        (1_100, 600)
    );
    simulation.run(9.0, 0..3, 700);
    assert_eq!(simulation.close_seconds, [25.2]);
}

#[test]
fn a_restart_of_all_nodes_leaves_three_quarters_of_a_round_to_repeat_uploads() {
    // Each close is 5.2 s after the deadline: the outage, the first poll, and the flush.
    for (restart_seconds, close_seconds) in [(10.0, 95.2), (50.0, 122.7), (89.5, 162.2)] {
        let mut simulation = Simulation::new(90);
        simulation.run(restart_seconds, 0..3, 1_000);
        simulation.run(5.0, 0..0, 1_000);
        simulation.restart(0..3);
        simulation.run(110.0, 0..3, 1_000);
        assert_eq!(simulation.close_seconds[0], close_seconds);
    }
}

#[test]
fn a_restart_of_all_nodes_leaves_time_to_repeat_a_large_upload_on_a_slow_link() {
    // 14 MB take 186.7 s at 0.6 Mbit/s, and get at most two durations.
    for (round_seconds, restart_seconds, close_seconds) in [
        (180, 10.0, 196),
        (180, 175.0, 361),
        (90, 85.0, 265),
        (10, 5.0, 25),
    ] {
        let mut simulation = Simulation::new(round_seconds);
        simulation.upload_size = 14_000_000;
        simulation.run(restart_seconds, 0..3, 1_000);
        simulation.restart(0..3);
        simulation.run(200.0, 0..3, 1_000);
        assert_eq!(simulation.close_seconds[0] as u32, close_seconds);
    }
}

#[test]
fn lost_replies_do_not_cancel_the_extension_after_a_restart() {
    let mut simulation = Simulation::new(180);
    simulation.run(160.0, 0..3, 1_000);
    simulation.restart(0..3);
    simulation.lost_reply_count = 3;
    simulation.run(150.0, 0..3, 1_000);
    assert!((295.0..296.0).contains(&simulation.close_seconds[0]));
}

#[test]
fn a_late_write_of_the_dead_leader_does_not_cancel_the_extension_after_a_restart() {
    let mut simulation = Simulation::new(180);
    simulation.run(160.0, 0..3, 1_000);
    simulation.restart(0..3);
    simulation.run(0.5, 0..3, 1_000);
    simulation.clock.tick_count += 1;
    simulation.run(150.0, 0..3, 1_000);
    assert_eq!(simulation.close_seconds, [295.2]);
}

#[test]
fn a_round_that_fills_just_after_a_restart_gets_the_same_extension() {
    for member_count in [999, 1_000] {
        let mut simulation = Simulation::new(180);
        simulation.run(170.0, 0..3, member_count);
        simulation.restart(0..3);
        simulation.run(5.0, 0..3, member_count);
        simulation.run(150.0, 0..3, 1_001);
        assert_eq!(simulation.close_seconds, [305.2]);
    }
}

#[test]
fn a_restart_of_all_nodes_leaves_time_to_return_in_an_unused_short_or_overdue_round() {
    for (round_seconds, restart_seconds, member_count) in
        [(90, 89.0, 0), (2, 1.0, 1_000), (90, 90.5, 1_000)]
    {
        let mut simulation = Simulation::new(round_seconds);
        // The backlog delays the close, so that the ledger records a time after the deadline.
        simulation.backlog = Duration::from_secs(5);
        simulation.run(restart_seconds, 0..3, member_count);
        simulation.restart(0..3);
        simulation.run(9.0, 0..3, member_count);
        assert!(simulation.close_seconds.is_empty(), "{restart_seconds}");
    }
}

#[test]
fn a_restart_of_all_nodes_leaves_time_to_return_at_the_limit_of_extensions() {
    let mut simulation = Simulation::new(90);
    for _ in 0..3 {
        simulation.run(59.5, 0..3, 1_000);
        simulation.restart(0..3);
    }
    simulation.run(9.0, 0..3, 1_000);
    assert!(simulation.close_seconds.is_empty());
    simulation.run(2.0, 0..3, 1_000);
    assert_eq!(simulation.close_seconds.len(), 1);
}

#[test]
fn a_restart_that_one_node_survives_does_not_move_the_deadline() {
    for restarted_nodes in [0..1, 1..2, 0..2, 1..3] {
        for restart_seconds in [50.0, 50.4, 89.0, 89.9] {
            let mut simulation = Simulation::new(90);
            simulation.run(restart_seconds, 0..3, 1_000);
            simulation.restart(restarted_nodes.clone());
            simulation.run(92.0 - restart_seconds, 0..3, 1_000);
            assert_eq!(
                simulation.close_seconds.len(),
                1,
                "{restarted_nodes:?} at {restart_seconds}"
            );
        }
    }
}

#[test]
fn repeated_restarts_cannot_hold_a_round_open() {
    for restarted_nodes in [0..1, 2..3, 0..3] {
        for (member_count, max_seconds) in [(600, 3.0 * 180.0), (1_000, 2.0 * 180.0)] {
            for period_seconds in [5, 30, 170] {
                let mut simulation = Simulation::new(180);
                for _ in 0..1_000 / period_seconds {
                    simulation.run(period_seconds.into(), 0..3, member_count);
                    simulation.restart(restarted_nodes.clone());
                }
                // Each restart of all nodes voids up to 0.6 s that the ledger had not recorded.
                let intake_share = 1.0 - 0.6 / f64::from(period_seconds);
                let return_ms = RETURN_MS * u64::from(restarted_nodes.len() == 3);
                let max_seconds = max_seconds + return_ms as f64 / 1e3;
                assert!(simulation.close_seconds[0] * intake_share < max_seconds + 2.0);
            }
        }
    }
}

#[test]
fn the_time_to_repeat_uploads_is_bounded_in_a_long_round() {
    for (restart_seconds, close_seconds) in [(1_800.0, 3_600.2), (3_500.0, 4_100.2)] {
        let mut simulation = Simulation::new(3_600);
        simulation.run(restart_seconds, 0..3, 1_000);
        simulation.restart(0..3);
        simulation.run(3_000.0, 0..3, 1_000);
        assert_eq!(simulation.close_seconds[0], close_seconds);
    }
}

#[test]
fn the_deadline_is_bounded_and_grows_with_each_fact() {
    let mut rng = StdRng::seed_from_u64(1);
    for _ in 0..100_000 {
        let duration_ms = rng.random_range(1..400_000);
        let upload_size = *[0, 14_000_000].choose(&mut rng).unwrap();
        let mut facts =
            [(); 4].map(|()| Some(rng.random_range(0..1_500_000)).filter(|_| rng.random()));
        let compute = |[underfilled_ms, restart_ms, loss_ms, node_loss_ms]: [Option<u64>; 4]| {
            let underfilled_ms = underfilled_ms.unwrap_or(0);
            let clock = RoundTimerRecord {
                duration_ms,
                underfilled_ms,
                restart_ms,
                loss_ms,
                ..RoundTimerRecord::default()
            };
            let node = NodeRecord {
                loss_ms: node_loss_ms,
                ..NodeRecord::new(RoundNumber::FIRST)
            };
            compute_deadline_ms(RoundNumber::FIRST, &clock, [&node], upload_size)
        };
        let earlier_ms = compute(facts);
        let fact = facts.choose_mut(&mut rng).unwrap();
        *fact = Some(fact.unwrap_or(0) + rng.random_range(0..100_000));
        let max_ms = duration_ms + (2 * duration_ms).max(60_000) + RETURN_MS;
        assert!(
            [duration_ms, earlier_ms, compute(facts), max_ms].is_sorted(),
            "{duration_ms} {facts:?}"
        );
    }
}

#[test]
fn only_the_start_of_a_known_node_extends_an_underfilled_round() {
    for (is_known, close_count) in [(false, 1), (true, 0)] {
        let mut simulation = Simulation::new(40);
        simulation.run(10.0, 0..3, 3);
        simulation.records.retain(|name, _| is_known || name != "2");
        simulation.restart(2..3);
        simulation.run(31.0, 0..3, 3);
        assert_eq!(simulation.close_seconds.len(), close_count);
    }
}
