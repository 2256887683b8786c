//! Turns what a node observes into the facts that it writes, and closes the round.
//!
//! It is not told whether a write applied. The next observation shows that, and a fact that the
//! ledger still lacks is written again.

use std::collections::BTreeMap;
use std::time::Duration;

use onesum_protocol::{DESCRIPTOR_LOOKAHEAD, MIN_MEMBER_COUNT, RoundNumber};
use onesum_state::ledger::{
    NodeRecord, ProcessId, RETURN_MS, RoundTimerRecord, compute_deadline_ms, find_last_loss_ms,
};
use tokio::time::Instant;

use super::cohort::Cohort;
use super::grid::{compute_head_start_ms, compute_phase_ms};
use super::intake_time::{IntakeTime, ObservationTime};
use super::lease::{LeaseObserver, LeaseState};

/// The longest time from the deadline to the close, if some node does not report its flush.
pub(super) const FLUSH_TIMEOUT_MS: u64 = 600;

/// The time after the deadline at which any node closes the round. The leader has fed the enclave,
/// so it gets the first chance to close and then finalize.
const FOLLOWER_CLOSE_DELAY_MS: u64 = FLUSH_TIMEOUT_MS + 500;

/// The shortest time from a round's target to its early close.
const MIN_CLOSING_MS: u64 = 2_000;

/// 5 Mbit/s, which is half of what a client assumes.
const CLOSING_UPLINK_BYTES_PER_MS: u64 = 625;

/// Returns how long an early close waits for the uploads that have begun without a reservation.
pub(crate) fn compute_closing_time_ms(upload_size: usize) -> u64 {
    MIN_CLOSING_MS + upload_size as u64 / CLOSING_UPLINK_BYTES_PER_MS
}

/// The ledger and this node at one time.
pub(super) struct Observation<'a> {
    pub now: Instant,
    /// When the view was last known to be current.
    pub read_at: Instant,
    /// This node's wall clock, which may be wrong.
    pub unix_time_ms: u64,
    pub round: RoundNumber,
    pub clock: RoundTimerRecord,
    /// The task's duration of a round.
    pub round_duration: Duration,
    /// The durations in the trainer's plans of this round and of the next.
    pub planned_durations: [Option<Duration>; 2],
    /// The earliest deadline that the reservations permit.
    pub hold_ms: u64,
    pub nodes: &'a BTreeMap<String, NodeRecord>,
    pub cohort: Cohort,
    pub upload_size: usize,
    /// The member count of the latest outcome.
    pub last_member_count: u32,
    /// Whether the round lacks its model. It then counts no time and can lose no upload.
    pub is_awaiting_model: bool,
    /// Whether the next round would lack its model if it opened now.
    pub will_await_model: bool,
    /// Whether the task needs uploads that no later round can take.
    pub must_stay_open: bool,
    pub availability: Availability,
    /// Whether this node lost or refused an upload since the previous observation.
    pub has_lost_upload: bool,
    /// The age of this node's oldest complete upload that is not committed, or zero.
    pub backlog: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Availability {
    TakingUploads,
    /// The node counts no time, but may lead, since it takes a leader to fetch the announcement.
    AwaitingAnnouncement,
    /// The node counts no time, and lets its lease expire.
    Unavailable,
}

/// What to write to the ledger, in one transaction.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Writes {
    /// This node's record.
    pub node: Option<NodeRecord>,
    pub clock: Option<ClockWrite>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum ClockWrite {
    /// Replace the open round's clock.
    Update(RoundTimerRecord),
    /// Close the round, and open the next one with this clock.
    Close(RoundTimerRecord),
}

pub(super) struct RoundMachine {
    name: String,
    process: ProcessId,
    intake_time: IntakeTime,
    lease: LeaseObserver,
    /// This node's latest loss of uploads, with its round.
    last_loss: Option<(RoundNumber, u64)>,
    /// Whether this process or a predecessor may have taken uploads. `None` before any observation.
    has_taken_uploads: Option<bool>,
}

impl RoundMachine {
    pub fn new(name: String, process: ProcessId) -> Self {
        Self {
            name,
            process,
            intake_time: IntakeTime::default(),
            lease: LeaseObserver::default(),
            last_loss: None,
            has_taken_uploads: None,
        }
    }

    pub fn intake_time(&self) -> IntakeTime {
        self.intake_time
    }

    pub fn handle_ledger_failure(&mut self) {
        self.intake_time.discard_unrecorded_time();
    }

    /// Takes the clock that the view held when a write of this node had ended.
    pub fn handle_commit(&mut self, now: Instant, clock: &RoundTimerRecord) {
        self.lease.observe_write(now, clock);
    }

    pub fn handle_observation(&mut self, observation: &Observation) -> Writes {
        let &Observation {
            now,
            read_at,
            round,
            clock,
            is_awaiting_model,
            availability,
            ..
        } = observation;
        let is_taking_uploads = availability == Availability::TakingUploads;
        let was_interrupted = !(self.intake_time).observe_clock(
            ObservationTime { now, read_at },
            round,
            &clock,
            is_taking_uploads,
            is_awaiting_model,
        );
        let lease = self.lease.observe_clock(now, self.process, &clock);
        let elapsed_ms = self.intake_time.estimate_elapsed_ms(now, round, &clock);
        // A node that joins others has lost nothing. Without any record, the ledger cannot tell.
        let has_taken_uploads = *self.has_taken_uploads.get_or_insert_with(|| {
            observation.nodes.is_empty() || observation.nodes.contains_key(&self.name)
        });
        self.has_taken_uploads = Some(has_taken_uploads || is_taking_uploads);
        let has_loss = observation.has_lost_upload
            || (was_interrupted && has_taken_uploads && observation.has_devices());
        if has_loss && observation.cohort.is_underfilled() && !is_awaiting_model {
            // Whole seconds, so that a stream of losses costs one write a second.
            self.last_loss = Some((round, elapsed_ms - elapsed_ms % 1_000));
        }
        if availability == Availability::Unavailable {
            return Writes::default();
        }

        let record = self.build_node_record(observation, elapsed_ms);
        let mut nodes = observation.nodes.clone();
        let is_news = (nodes.insert(self.name.clone(), record))
            .is_none_or(|stored| record != stored && record != NodeRecord::new(round));
        Writes {
            node: is_news.then_some(record),
            clock: self.choose_clock_write(
                &Observation {
                    nodes: &nodes,
                    ..*observation
                },
                lease,
                elapsed_ms,
            ),
        }
    }

    /// Adds this process's facts to those that the ledger holds under the node's name.
    fn build_node_record(&self, observation: &Observation, elapsed_ms: u64) -> NodeRecord {
        let round = observation.round;
        let stored = (observation.nodes.get(&self.name).copied())
            .filter(|stored| stored.round == round)
            .unwrap_or(NodeRecord::new(round));
        let loss_ms = (self.last_loss)
            .and_then(|(loss_round, loss_ms)| (loss_round == round).then_some(loss_ms));
        let deadline_ms = observation.compute_deadline_ms(&observation.clock);
        let committed_until_ms = elapsed_ms.saturating_sub(observation.backlog.as_millis() as u64);
        // A deadline that has since been extended is flushed too, to show that the node was alive.
        let duration_ms = observation.clock.compute_duration_ms();
        let flushed_ms = [deadline_ms, committed_until_ms / duration_ms * duration_ms]
            .into_iter()
            .find(|time_ms| (1..=committed_until_ms).contains(time_ms));
        NodeRecord {
            round,
            loss_ms: stored.loss_ms.max(loss_ms),
            flushed_ms: stored.flushed_ms.max(flushed_ms),
        }
    }

    fn choose_clock_write(
        &self,
        observation: &Observation,
        lease: LeaseState,
        elapsed_ms: u64,
    ) -> Option<ClockWrite> {
        let recorded_deadline_ms = observation.compute_deadline_ms(&observation.clock);
        let overdue_ms = elapsed_ms.checked_sub(recorded_deadline_ms);
        let is_write_due = match lease {
            LeaseState::Held { is_renewal_due } => is_renewal_due,
            LeaseState::Vacant | LeaseState::Expired | LeaseState::Abandoned => true,
            LeaseState::Foreign if overdue_ms >= Some(FOLLOWER_CLOSE_DELAY_MS) => true,
            LeaseState::Foreign | LeaseState::Unknown => return None,
        };

        let tick_count = self.lease.count_ticks(observation.now, &observation.clock);
        let mut clock = RoundTimerRecord {
            elapsed_ms,
            leader: Some(self.process),
            tick_count: observation.clock.tick_count.wrapping_add(tick_count),
            ..observation.clock
        };
        // A restore can lose the plan, so the clock keeps a copy.
        let planned = clock.apply_plan(observation.planned_durations[0]);
        if planned != clock {
            return Some(ClockWrite::Update(planned));
        }
        // A wait for the model is no outage, so the grid begins anew where the intake does.
        if observation.is_awaiting_model {
            clock.grid_phase_ms = None;
        } else if observation.availability == Availability::TakingUploads {
            let phase_ms = compute_phase_ms(&clock, observation.unix_time_ms);
            clock.grid_phase_ms.get_or_insert(phase_ms);
        }
        let is_flushed = observation.is_flushed(recorded_deadline_ms);
        let has_flush_timed_out = !is_flushed && overdue_ms >= Some(FLUSH_TIMEOUT_MS);
        match lease {
            LeaseState::Expired if observation.has_devices() => clock.loss_ms = Some(elapsed_ms),
            LeaseState::Abandoned => clock.restart_ms = Some(observation.clock.elapsed_ms),
            _ => {}
        }
        if observation.cohort.is_underfilled() {
            clock.underfilled_ms = elapsed_ms;
            // The operator can lower the longest duration, but not a deadline that has been announced.
            clock.max_loss_deadline_ms = (observation.cohort.find_explicit_max_duration_ms())
                .map(|max_duration_ms| max_duration_ms.max(recorded_deadline_ms));
            // A node that fails just before the deadline cannot report its loss.
            if has_flush_timed_out && observation.is_missing_flush_new(&clock, recorded_deadline_ms)
            {
                clock.loss_ms = Some(recorded_deadline_ms);
            }
        }

        if observation.compute_deadline_ms(&clock) > recorded_deadline_ms {
            return Some(ClockWrite::Update(clock));
        }
        if overdue_ms.is_some() && observation.must_stay_open {
            // The extensions grow until they leave a device that checks in the longest training time.
            let max_extension_ms =
                observation.round_duration.as_millis() as u64 * DESCRIPTOR_LOOKAHEAD;
            clock.wait_deadline_ms =
                recorded_deadline_ms.saturating_add(recorded_deadline_ms.min(max_extension_ms));
            clock.early_deadline_ms = None;
            return Some(ClockWrite::Update(clock));
        }
        let cohort = &observation.cohort;
        if (observation.hold_ms..recorded_deadline_ms).contains(&elapsed_ms)
            && let extension @ Some(_) = cohort.build_quota_renewal(elapsed_ms)
            && observation.compute_deadline_ms(&RoundTimerRecord { extension, ..clock })
                == recorded_deadline_ms
        {
            return Some(ClockWrite::Update(RoundTimerRecord { extension, ..clock }));
        }
        let early_deadline_ms = elapsed_ms + compute_closing_time_ms(observation.upload_size);
        if cohort.has_reached_target()
            && !observation.must_stay_open
            && clock.early_deadline_ms.is_none()
            && early_deadline_ms < recorded_deadline_ms
        {
            clock.early_deadline_ms = Some(early_deadline_ms);
            return Some(ClockWrite::Update(clock));
        }
        if overdue_ms.is_some() && (is_flushed || has_flush_timed_out) {
            if cohort.is_underfilled()
                && recorded_deadline_ms < cohort.max_duration_ms
                && cohort.should_extend(recorded_deadline_ms)
            {
                clock.extension = Some(cohort.build_extension(recorded_deadline_ms));
                return Some(ClockWrite::Update(clock));
            }
            if let Some(deadline_ms) = observation.find_failover_deadline_ms(recorded_deadline_ms) {
                clock.wait_deadline_ms = deadline_ms;
                clock.early_deadline_ms = clock.early_deadline_ms.map(|_| deadline_ms);
                return Some(ClockWrite::Update(clock));
            }
            return Some(ClockWrite::Close(
                self.build_next_clock(observation, &clock),
            ));
        }
        is_write_due.then_some(ClockWrite::Update(clock))
    }

    /// Returns the clock of the round that opens when that of `clock` closes.
    fn build_next_clock(
        &self,
        observation: &Observation,
        clock: &RoundTimerRecord,
    ) -> RoundTimerRecord {
        let next = RoundTimerRecord::start(observation.round_duration)
            .apply_plan(observation.planned_durations[1]);
        let grid_phase_ms = (clock.grid_phase_ms).filter(|_| {
            next.duration_ms == clock.compute_duration_ms()
                && clock.elapsed_ms >= clock.duration_ms
                && !observation.will_await_model
        });
        let elapsed_ms = grid_phase_ms.map_or(0, |phase_ms| {
            compute_head_start_ms(phase_ms, next.duration_ms, observation.unix_time_ms)
        });
        RoundTimerRecord {
            elapsed_ms,
            grid_phase_ms,
            start_ms: clock.start_ms + clock.elapsed_ms - elapsed_ms,
            supply: observation.cohort.measure_supply(clock.elapsed_ms),
            leader: clock.leader,
            tick_count: clock.tick_count,
            ..next
        }
    }
}

impl Observation<'_> {
    fn compute_deadline_ms(&self, clock: &RoundTimerRecord) -> u64 {
        compute_deadline_ms(self.round, clock, self.nodes.values(), self.upload_size)
            .max(self.hold_ms)
    }

    /// Whether devices may be uploading, so that an interruption or a takeover counts as a loss.
    fn has_devices(&self) -> bool {
        !self.is_awaiting_model
            && (self.cohort.member_count > 0 || self.last_member_count >= MIN_MEMBER_COUNT)
    }

    /// A node that is gone for good must extend a round only once. So a missing flush counts if it
    /// is the round's first loss, or if the node flushed the round's previous deadline.
    fn is_missing_flush_new(&self, clock: &RoundTimerRecord, deadline_ms: u64) -> bool {
        let last_duration = deadline_ms.saturating_sub(clock.compute_duration_ms())..deadline_ms;
        find_last_loss_ms(self.round, clock, self.nodes.values()).is_none()
            || (self.nodes.values().filter(|node| node.round == self.round))
                .filter_map(|node| node.flushed_ms)
                .any(|flushed_ms| last_duration.contains(&flushed_ms))
    }

    /// Returns a later deadline if a node that was working has missed its flush at `deadline_ms`, and may hold
    /// reserved uploads. Their devices need the time to move to another node. A round gets this only once.
    fn find_failover_deadline_ms(&self, deadline_ms: u64) -> Option<u64> {
        let has_just_failed = |node: &NodeRecord| match node.round == self.round {
            true => node.flushed_ms < Some(deadline_ms),
            false => node.round.next() == self.round && node.flushed_ms.is_some(),
        };
        let failover_ms = (self.hold_ms + RETURN_MS + compute_closing_time_ms(self.upload_size))
            .min(self.cohort.max_duration_ms);
        (self.hold_ms > 0
            && self.clock.wait_deadline_ms == 0
            && failover_ms > deadline_ms
            && self.nodes.values().any(has_just_failed))
        .then_some(failover_ms)
    }

    /// Whether every node has committed the uploads that were complete at `deadline_ms`.
    fn is_flushed(&self, deadline_ms: u64) -> bool {
        (self.nodes.values())
            .all(|node| node.round == self.round && node.flushed_ms >= Some(deadline_ms))
    }
}
