//! The round clock of several nodes, in simulated time.

use super::*;

const ROUND: Duration = Duration::from_secs(10);
const POLL: Duration = Duration::from_millis(100);

/// Three nodes that poll one clock record in turn.
struct Simulation {
    start: Instant,
    now: Duration,
    clock: Clock,
    round_duration: Duration,
    last_member_count: u32,
    nodes: Vec<(ProcessId, IntakeTimer)>,
    close_times: Vec<Duration>,
}

impl Simulation {
    fn new() -> Self {
        Self::with_round_duration(ROUND)
    }

    fn with_round_duration(round_duration: Duration) -> Self {
        let start = Instant::now();
        let nodes = (0..3)
            .map(|_| (ProcessId::generate(), IntakeTimer::new(start)))
            .collect();
        let mut simulation = Self {
            start,
            now: Duration::ZERO,
            clock: Clock::start(round_duration),
            round_duration,
            last_member_count: 0,
            nodes,
            close_times: vec![],
        };
        simulation.run(0.1, 0..3, 0);
        simulation
    }

    fn run(&mut self, seconds: f64, live_nodes: std::ops::Range<usize>, member_count: u32) {
        let intake_status = IntakeStatus {
            member_count,
            last_member_count: self.last_member_count,
            is_deadline_confirmed: live_nodes.len() == self.nodes.len(),
        };
        for _ in 0..(seconds / POLL.as_secs_f64()).round() as u32 {
            self.now += POLL;
            for (process, timer) in &mut self.nodes[live_nodes.clone()] {
                let round = RoundNumber::FIRST.advance_by(self.close_times.len() as u64);
                timer.observe(self.start + self.now, round, self.clock, true);
                if let Some(step) = timer.choose_step(*process, intake_status, self.round_duration)
                {
                    timer.record_write(step);
                    self.clock = timer.clock;
                    self.close_times
                        .extend(matches!(step, ClockStep::Close(_)).then_some(self.now));
                }
            }
        }
    }

    /// Replaces the processes of `nodes`. Devices ask each for a lost upload, or do not.
    fn restart(&mut self, nodes: std::ops::Range<usize>, has_missing_uploads: bool) {
        for node in &mut self.nodes[nodes] {
            *node = (
                ProcessId::generate(),
                IntakeTimer::new(self.start + self.now),
            );
            if has_missing_uploads {
                node.1.record_missing_upload();
            }
        }
    }

    fn list_close_seconds(&self) -> Vec<f64> {
        self.close_times
            .iter()
            .map(|time| (time.as_secs_f64() * 10.0).round() / 10.0)
            .collect()
    }
}

#[test]
fn frequent_changes_of_leader_lose_no_time() {
    const LEDGER_DELAY: Duration = Duration::from_secs(1);
    let mut simulation = Simulation::with_round_duration(10 * ROUND);
    let intake_status = IntakeStatus {
        member_count: MIN_MEMBER_COUNT,
        last_member_count: 0,
        is_deadline_confirmed: true,
    };
    // Each record is read one delay after its write. The nodes take turns to write the next.
    let writer_indexes = (0..simulation.nodes.len()).cycle().skip(1);
    for writer_index in writer_indexes.take(20) {
        let (process, round_duration) =
            (simulation.nodes[writer_index].0, simulation.round_duration);
        let step = loop {
            simulation.now += LEDGER_DELAY;
            let now = simulation.start + simulation.now;
            for (_, timer) in &mut simulation.nodes {
                timer.observe(now, RoundNumber::FIRST, simulation.clock, true);
            }
            let timer = &mut simulation.nodes[writer_index].1;
            if let Some(step) = timer.choose_step(process, intake_status, round_duration) {
                break step;
            }
        };
        let timer = &mut simulation.nodes[writer_index].1;
        timer.record_write(step);
        simulation.clock = timer.clock;
    }
    let lost_time = simulation.now - Duration::from_millis(simulation.clock.elapsed_ms);
    assert!(lost_time <= LEDGER_DELAY, "{lost_time:?}");
}

#[test]
fn deadlines_keep_their_period() {
    let mut simulation = Simulation::new();
    simulation.run(35.0, 0..3, 999);
    assert_eq!(simulation.list_close_seconds(), [10.7, 20.7, 30.7]);
}

#[test]
fn losing_the_leader_costs_no_time() {
    let mut simulation = Simulation::new();
    simulation.run(4.0, 0..3, 1_000);
    simulation.run(8.0, 1..3, 1_000);
    assert_eq!(simulation.list_close_seconds(), [10.7]);
}

#[test]
fn an_outage_pauses_the_round() {
    let mut simulation = Simulation::new();
    simulation.run(4.0, 0..3, 1_000);
    simulation.run(100.0, 0..0, 1_000);
    simulation.run(12.0, 0..3, 1_000);
    assert_eq!(simulation.list_close_seconds(), [110.8]);
}

#[test]
fn a_follower_lost_at_the_deadline_extends_a_round_under_the_floor_once() {
    let mut simulation = Simulation::new();
    simulation.run(9.9, 0..3, 999);
    simulation.run(15.0, 0..2, 999);
    assert_eq!(simulation.list_close_seconds(), [21.3]);
}

#[test]
fn a_short_round_waits_for_devices_to_return_but_not_past_the_floor() {
    for (returned_count, close_seconds) in [(0, 13.8), (1_000, 11.8)] {
        let mut simulation = Simulation::with_round_duration(Duration::from_secs(2));
        simulation.last_member_count = 1_000;
        simulation.run(3.0, 0..0, 0);
        simulation.run(7.0, 0..3, 0);
        simulation.run(6.0, 0..3, returned_count);
        assert_eq!(simulation.list_close_seconds()[0], close_seconds);
    }
}

#[test]
fn an_interrupted_round_under_the_floor_is_extended_once() {
    let mut simulation = Simulation::new();
    simulation.run(9.0, 0..3, 600);
    simulation.run(5.0, 0..0, 600);
    simulation.run(15.0, 0..3, 600);
    assert_eq!(simulation.list_close_seconds(), [25.8]);
}

#[test]
fn the_remaining_time_does_not_grow_between_a_tick_and_the_read_of_it() {
    let mut simulation = Simulation::new();
    simulation.run(1.0, 0..3, MIN_MEMBER_COUNT);
    let earlier_clock = simulation.clock;
    simulation.run(0.5, 0..3, MIN_MEMBER_COUNT);
    assert!(simulation.clock.elapsed_ms > earlier_clock.elapsed_ms);
    let (_, leader) = &simulation.nodes[0];
    assert_eq!(
        leader.estimate_remaining(RoundNumber::FIRST, earlier_clock),
        leader.estimate_remaining(RoundNumber::FIRST, simulation.clock)
    );
}

#[test]
fn a_restart_of_all_nodes_leaves_three_quarters_of_a_round_to_repeat_uploads() {
    // Each close is 5.8 s after the deadline: the outage, the grace, and one poll per start.
    for (restart_seconds, close_seconds) in [(10.0, 95.8), (50.0, 123.3), (89.5, 162.8)] {
        let mut simulation = Simulation::with_round_duration(9 * ROUND);
        simulation.run(restart_seconds, 0..3, 1_000);
        simulation.run(5.0, 0..0, 1_000);
        simulation.restart(0..3, true);
        simulation.run(110.0, 0..3, 1_000);
        assert_eq!(simulation.list_close_seconds()[0], close_seconds);
    }
}

#[test]
fn a_restart_that_lost_no_upload_does_not_move_the_deadline() {
    let mut simulation = Simulation::with_round_duration(9 * ROUND);
    simulation.run(50.0, 0..3, 1_000);
    simulation.restart(0..3, false);
    simulation.run(11.0, 0..3, 1_000);
    // By now a missing upload has another cause.
    simulation.nodes[0].1.record_missing_upload();
    simulation.run(40.0, 0..3, 1_000);
    assert_eq!(simulation.list_close_seconds(), [90.8]);
}

#[test]
fn a_restart_just_before_the_deadline_waits_for_devices_to_ask() {
    for (has_missing_upload, close_seconds) in [(false, 99.8), (true, 157.3)] {
        let mut simulation = Simulation::with_round_duration(9 * ROUND);
        simulation.run(89.0, 0..3, 1_000);
        simulation.restart(0..3, false);
        simulation.run(9.0, 0..3, 1_000);
        if has_missing_upload {
            simulation.nodes[0].1.record_missing_upload();
        }
        simulation.run(70.0, 0..3, 1_000);
        assert_eq!(simulation.list_close_seconds(), [close_seconds]);
    }
}

#[test]
fn a_restart_that_one_node_survives_does_not_move_the_deadline() {
    for restarted_nodes in [0..1, 1..2, 0..2, 1..3] {
        for restart_seconds in [50.0, 50.4, 89.0, 89.9] {
            let mut simulation = Simulation::with_round_duration(9 * ROUND);
            simulation.run(restart_seconds, 0..3, 1_000);
            simulation.restart(restarted_nodes.clone(), true);
            simulation.run(92.0 - restart_seconds, 0..3, 1_000);
            assert_eq!(
                simulation.close_times.len(),
                1,
                "{restarted_nodes:?} at {restart_seconds}"
            );
        }
    }
}

#[test]
fn repeated_restarts_cannot_hold_a_round_open() {
    let mut simulation = Simulation::with_round_duration(9 * ROUND);
    for _ in 0..6 {
        simulation.run(30.0, 0..3, 1_000);
        simulation.restart(0..3, true);
    }
    simulation.run(5.0, 0..3, 1_000);
    assert_eq!(simulation.close_times.len(), 1);
    assert!(simulation.close_times[0] > 18 * ROUND);
}

#[test]
fn the_time_to_repeat_uploads_is_bounded_in_a_long_round() {
    // A round of one hour. Each close is 0.8 s after the deadline: the grace, and one poll per start.
    for (restart_seconds, close_seconds) in [(1_800.0, 3_600.8), (3_500.0, 4_100.8)] {
        let mut simulation = Simulation::with_round_duration(360 * ROUND);
        simulation.run(restart_seconds, 0..3, 1_000);
        simulation.restart(0..3, true);
        simulation.run(3_000.0, 0..3, 1_000);
        assert_eq!(simulation.list_close_seconds()[0], close_seconds);
    }
}
