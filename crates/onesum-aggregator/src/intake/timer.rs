//! Decides when the open round's clock advances and when the round closes. No I/O.
//!
//! The ledger holds elapsed intake time instead of a wall-clock deadline. Each node measures on
//! its monotonic clock how long it has been able to take uploads since the clock record last
//! changed, and a writer adds its own measurement. So skewed clocks do not matter, no time is
//! counted twice, and an outage of all nodes pauses the round.

use std::time::Duration;

use onesum_protocol::{MIN_MEMBER_COUNT, RoundNumber};
use tokio::time::Instant;

use crate::ledger::{Clock, ProcessId};

/// How often the leader writes the clock.
const TICK_INTERVAL: Duration = Duration::from_millis(500);

/// Another node takes the lease once the clock has not changed for this long.
const LEASE_TIMEOUT: Duration = Duration::from_millis(1_500);

/// A longer gap between two observations was a pause or an outage, and is not intake time.
const MAX_OBSERVATION_GAP: Duration = Duration::from_secs(2);

/// The time from the deadline to the close, in which nodes commit the uploads that they hold.
const FLUSH_GRACE_MS: u64 = 600;

/// How long devices need to return after a fault: the client's longest wait for a silent node.
const RECOVERY_MS: u64 = 10_000;

/// What decides whether a fault has put the open round at risk of an abort.
#[derive(Clone, Copy, Debug)]
pub(crate) struct IntakeStatus {
    pub member_count: u32,
    /// The member count of the latest outcome.
    pub last_member_count: u32,
    /// Whether every node has confirmed that it lost no upload at the deadline.
    pub is_deadline_confirmed: bool,
}

/// What to write to the ledger.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ClockStep {
    /// Replace the open round's clock.
    Update(Clock),
    /// Close the round, and open the next one with this clock.
    Close(Clock),
}

pub(crate) struct IntakeTimer {
    /// The open round at the last observation.
    round: Option<RoundNumber>,
    clock: Clock,
    changed_at: Instant,
    observed_at: Instant,
    /// Intake time up to `observed_at` that `clock` does not include.
    unrecorded: Duration,
    /// Whether this node has seen a fault that the clock record may not show. A start is one.
    has_seen_fault: bool,
}

impl IntakeTimer {
    pub fn new(now: Instant) -> Self {
        Self {
            round: None,
            clock: Clock::default(),
            changed_at: now,
            observed_at: now,
            unrecorded: Duration::ZERO,
            has_seen_fault: true,
        }
    }

    /// Takes the open round and its clock at `now`, and whether this node can take uploads.
    pub fn observe(
        &mut self,
        now: Instant,
        round: RoundNumber,
        clock: Clock,
        is_taking_uploads: bool,
    ) {
        let gap = now - std::mem::replace(&mut self.observed_at, now);
        let is_intake_time = is_taking_uploads && gap <= MAX_OBSERVATION_GAP;
        self.has_seen_fault |= !is_intake_time;
        if is_intake_time {
            self.unrecorded += gap;
        }
        let is_same_round = self.round.replace(round) == Some(round);
        if clock == self.clock {
            return;
        }
        // A record is already old when it is read. Both it and this node's own estimate are lower
        // bounds, so the larger one stays: otherwise each change of leader would lose that age.
        let lead_ms = self.estimate_elapsed_ms().saturating_sub(clock.elapsed_ms);
        self.restart_from(clock);
        if is_same_round {
            self.unrecorded = Duration::from_millis(lead_ms);
        }
    }

    /// Chooses the write, if any, that follows the last observation.
    pub fn choose_step(
        &mut self,
        process: ProcessId,
        intake_status: IntakeStatus,
        round_duration: Duration,
    ) -> Option<ClockStep> {
        let clock_age = self.observed_at - self.changed_at;
        let is_leader = self.clock.leader == process;
        let has_lease_lapsed = !is_leader && clock_age >= LEASE_TIMEOUT;
        let is_taking_over = has_lease_lapsed || self.clock.leader == ProcessId::default();
        let mut clock = Clock {
            elapsed_ms: self.estimate_elapsed_ms(),
            leader: process,
            tick_count: self.clock.tick_count.wrapping_add(1),
            ..self.clock
        };
        // The leader has fed the enclave, so it gets the first chance to close and then finalize.
        let close_ms = clock.duration_ms
            + FLUSH_GRACE_MS
            + if is_leader {
                0
            } else {
                TICK_INTERVAL.as_millis() as u64
            };

        let is_under_floor = intake_status.member_count < MIN_MEMBER_COUNT;
        // Starts and takeovers are routine in a task that no device uses yet.
        let has_devices =
            intake_status.member_count > 0 || intake_status.last_member_count >= MIN_MEMBER_COUNT;
        let has_seen_fault = std::mem::take(&mut self.has_seen_fault) || has_lease_lapsed;
        // An absence counts once per round, so that a dead node cannot hold a round open.
        let is_node_absent = clock.elapsed_ms >= close_ms
            && !intake_status.is_deadline_confirmed
            && clock.recovery_end_ms == 0;
        if is_under_floor && (has_seen_fault && has_devices || is_node_absent) {
            clock.recovery_end_ms = (clock.elapsed_ms + RECOVERY_MS).max(clock.duration_ms + 1);
        }

        let next_duration_ms = round_duration.as_millis() as u64;
        if is_under_floor
            && clock.duration_ms <= clock.elapsed_ms
            && clock.duration_ms < clock.recovery_end_ms
        {
            return Some(ClockStep::Update(Clock {
                duration_ms: clock.elapsed_ms + next_duration_ms,
                ..clock
            }));
        }
        if clock.elapsed_ms >= close_ms {
            // The grace counts towards the next round, so that deadlines keep their period.
            let elapsed_ms = (clock.elapsed_ms - clock.duration_ms).min(next_duration_ms / 2);
            return Some(ClockStep::Close(Clock {
                elapsed_ms,
                duration_ms: next_duration_ms,
                recovery_end_ms: 0,
                ..clock
            }));
        }
        let is_tick_due = is_leader && clock_age >= TICK_INTERVAL;
        let has_news = clock.recovery_end_ms > self.clock.recovery_end_ms;
        (is_tick_due || is_taking_over || has_news).then_some(ClockStep::Update(clock))
    }

    /// Notes that the chosen step was applied. Time since the last observation is still to be counted.
    pub fn record_write(&mut self, step: ClockStep) {
        let (ClockStep::Update(clock) | ClockStep::Close(clock)) = step;
        self.restart_from(clock);
    }

    /// Notes that another node wrote first, so that a fault in the chosen step is still unrecorded.
    pub fn record_conflict(&mut self, step: ClockStep) {
        self.has_seen_fault |= matches!(step, ClockStep::Update(clock) if clock.recovery_end_ms > self.clock.recovery_end_ms);
    }

    /// Notes that the ledger took no write, so that it took no batch either.
    pub fn record_failure(&mut self) {
        self.unrecorded = Duration::ZERO;
        self.has_seen_fault = true;
    }

    /// Notes that a fault of this node cost an upload.
    pub fn record_lost_upload(&mut self) {
        self.has_seen_fault = true;
    }

    /// Estimates the time to the deadline of `round`, whose ledger record is `clock`. The record may
    /// be a tick older than one that this node has just written.
    pub fn estimate_remaining(&self, round: RoundNumber, clock: Clock) -> Duration {
        let elapsed_ms = if self.round == Some(round) {
            self.estimate_elapsed_ms().max(clock.elapsed_ms)
        } else {
            clock.elapsed_ms
        };
        Duration::from_millis(clock.duration_ms.saturating_sub(elapsed_ms))
    }

    fn estimate_elapsed_ms(&self) -> u64 {
        self.clock.elapsed_ms + self.unrecorded.as_millis() as u64
    }

    fn restart_from(&mut self, clock: Clock) {
        self.clock = clock;
        self.changed_at = self.observed_at;
        self.unrecorded = Duration::ZERO;
    }
}

#[cfg(test)]
mod tests {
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
                    if let Some(step) =
                        timer.choose_step(*process, intake_status, self.round_duration)
                    {
                        timer.record_write(step);
                        self.clock = timer.clock;
                        self.close_times
                            .extend(matches!(step, ClockStep::Close(_)).then_some(self.now));
                    }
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
}
