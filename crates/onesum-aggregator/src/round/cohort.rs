//! Sizes a round's cohort to its plan and to the supply of devices, as pure functions of the ledger.
//!
//! The *quota* of reservations decides the cohort's size, and needs no estimate of the supply. The
//! selection threshold only keeps the requests near the quota, so that chance selects a device instead
//! of its speed, and few devices ask in vain. `journal/round-control.md` compares the alternatives.

use onesum_protocol::{RoundNumber, SELECT_ALL_PPM};
use onesum_state::ledger::{Extension, Head, Supply};

const MILLION: f64 = SELECT_ALL_PPM as f64;

/// Unless its plan has a maximum duration, a round is extended to at most this many durations.
const DEFAULT_MAX_DURATION_FACTOR: u64 = 10;

/// The threshold aims at this many requests for each reservation of the quota. The excess absorbs the
/// change of the supply between a measurement and its use.
const REQUESTS_PER_GRANT: f64 = 1.3;

/// A round is no longer offered after this many requests for each reservation of its quota.
const MAX_REQUESTS_PER_GRANT: u32 = 3;

/// Fewer reservations say too little about the completion rate.
const MIN_COMPLETION_SAMPLE: u32 = 100;

/// Bounds the quota at ten times the cohort.
const MIN_COMPLETION_RATE: f64 = 0.1;

/// The weight of the latest round in the completion rate. An outage can spoil a single round.
const COMPLETION_GAIN: f64 = 0.3;

/// The part of its duration after which the reservations of a round predict its cohort.
const FORECAST_DIVISOR: u64 = 4;

/// The state of one round that has not closed.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Cohort {
    pub member_count: u32,
    pub min_member_count: u32,
    pub target_member_count: Option<u32>,
    /// The latest deadline that a shortfall of members can cause.
    pub max_duration_ms: u64,
    pub duration_ms: u64,
    /// Whether the plan asks for extensions even if the round is unlikely to reach the floor.
    is_extension_explicit: bool,
    /// Whether the task or the plan sets `max_duration_ms`.
    is_max_duration_explicit: bool,
    max_clients: u32,
    ceiling_ppm: u32,
    grant_count: u32,
    /// All zero unless the round has been extended.
    extension: Extension,
    sample_ppm: Option<u32>,
    sample_count: u32,
    is_closing: bool,
    supply: Supply,
}

impl Cohort {
    /// `open_member_count` is that of the open round.
    pub fn new(head: &Head, round: RoundNumber, open_member_count: u32) -> Self {
        let (plan, clock) = (head.resolve_plan(round), &head.clock.value);
        let parameters = head.trust.task.for_round(round).parameters();
        let (min_member_count, max_clients) = (parameters.min_member_count, parameters.max_clients);
        let is_open = round == head.open_round();
        let duration_ms = head.resolve_duration(round).as_millis() as u64;
        Self {
            member_count: if is_open { open_member_count } else { 0 },
            min_member_count,
            // A reshape can change the limits after the plan was checked.
            target_member_count: (plan.target_member_count)
                .map(|target| target.clamp(min_member_count, max_clients)),
            max_duration_ms: (plan.max_duration_seconds)
                .map_or(DEFAULT_MAX_DURATION_FACTOR * duration_ms, |seconds| {
                    1_000 * u64::from(seconds)
                }),
            duration_ms,
            is_extension_explicit: plan
                .max_duration_seconds
                .or(plan.target_member_count)
                .is_some(),
            is_max_duration_explicit: plan.max_duration_seconds.is_some(),
            max_clients,
            ceiling_ppm: parameters.selection_ppm,
            grant_count: head
                .iterate_shares(round)
                .map(|share| share.grant_count)
                .sum(),
            extension: clock.extension.filter(|_| is_open).unwrap_or_default(),
            sample_ppm: (head.reservations.get(&round)).map(|record| record.value.sample_ppm),
            sample_count: head
                .iterate_shares(round)
                .map(|share| share.sample_count)
                .sum(),
            is_closing: is_open && clock.early_deadline_ms.is_some(),
            supply: clock.supply,
        }
    }

    /// Whether the round has under `min_member_count` members.
    pub fn is_underfilled(&self) -> bool {
        self.member_count < self.min_member_count
    }

    /// Returns the longest duration, unless it is the default.
    pub fn find_explicit_max_duration_ms(&self) -> Option<u64> {
        self.is_max_duration_explicit
            .then_some(self.max_duration_ms)
    }

    /// Whether the round has a target, and that many members.
    pub fn has_reached_target(&self) -> bool {
        (self.target_member_count).is_some_and(|target| self.member_count >= target)
    }

    /// Whether a round that is underfilled at its deadline, `elapsed_ms`, should go on. By default it
    /// does if twice its rate so far would reach the floor, since a futile extension only delays the abort.
    pub fn should_extend(&self, elapsed_ms: u64) -> bool {
        let forecast = 2.0 * f64::from(self.member_count) * self.max_duration_ms as f64;
        self.is_extension_explicit
            || forecast >= f64::from(self.min_member_count) * elapsed_ms as f64
    }

    /// Whether the open round will miss the floor by its deadline. It then selects at the task's full
    /// rate, and moves its deadline for a device that needs more time to train.
    pub fn is_short(&self, elapsed_ms: u64) -> bool {
        let open_count = f64::from(self.grant_count.saturating_sub(self.extension.grant_count));
        let expected_count = (f64::from(self.extension.member_count)
            + open_count * self.predict_completion_rate())
        .max(self.member_count.into());
        let growth = (self.duration_ms as f64 / elapsed_ms.max(1) as f64).max(1.0);
        let safe_count = self.min_member_count + compute_margin(self.min_member_count) / 2;
        self.is_underfilled()
            && elapsed_ms >= self.duration_ms / FORECAST_DIVISOR
            && expected_count * growth < f64::from(safe_count)
    }

    /// Returns how many reservations the round grants in all.
    pub fn compute_quota(&self) -> u32 {
        let missing_count = self
            .compute_goal()
            .saturating_sub(self.extension.member_count);
        let grant_count = (f64::from(missing_count) / self.predict_completion_rate()).ceil() as u32;
        grant_count.saturating_add(self.extension.grant_count)
    }

    /// Returns how many more reservations the round grants.
    pub fn count_free_reservations(&self) -> u32 {
        match self.takes_reservations() {
            true => self.compute_quota().saturating_sub(self.grant_count),
            false => 0,
        }
    }

    /// Whether the round can use any device that it has not counted on so far.
    pub fn takes_reservations(&self) -> bool {
        !self.is_closing && self.member_count < self.compute_goal().min(self.max_clients)
    }

    /// Returns the threshold below which requests measure the supply.
    pub fn get_sample_ppm(&self) -> u32 {
        self.sample_ppm
            .unwrap_or_else(|| self.predict_threshold_ppm())
    }

    /// Returns the threshold that check-ins announce. A round without a free reservation stays on offer
    /// until it has measured the supply.
    pub fn compute_threshold_ppm(&self, is_short: bool) -> u32 {
        match self.count_free_reservations() {
            0 if !self.takes_reservations() || self.is_sample_truncated() => 0,
            0 => self.get_sample_ppm(),
            _ if is_short => self.ceiling_ppm,
            _ => self.get_sample_ppm().max(self.predict_threshold_ppm()),
        }
    }

    /// Returns the extension of a round that is underfilled at `deadline_ms`.
    pub fn build_extension(&self, deadline_ms: u64) -> Extension {
        Extension {
            deadline_ms: (deadline_ms + self.duration_ms).min(self.max_duration_ms),
            grant_count: self.grant_count,
            member_count: self.member_count,
        }
    }

    /// Returns the record that frees the unused reservations of a round whose deadline a fault has moved past
    /// `elapsed_ms`, if the current duration has none yet. Every reserved window must have ended.
    pub fn build_quota_renewal(&self, elapsed_ms: u64) -> Option<Extension> {
        let start_ms = elapsed_ms - elapsed_ms.checked_rem(self.duration_ms)?;
        let is_due = start_ms >= self.duration_ms.max(self.extension.deadline_ms)
            && self.grant_count > self.extension.grant_count
            && self.is_underfilled();
        is_due.then(|| Extension {
            deadline_ms: start_ms + 1,
            ..self.build_extension(start_ms)
        })
    }

    /// Returns the estimates after this round, which closes at `elapsed_ms`.
    pub fn measure_supply(&self, elapsed_ms: u64) -> Supply {
        // An extension has collected the requests of several durations.
        let time_share = (self.duration_ms as f64 / elapsed_ms.max(1) as f64).min(1.0);
        let request_count = self.sample_ppm.map(|sample_ppm| {
            let count = f64::from(self.sample_count) * time_share * MILLION;
            (count / f64::from(sample_ppm.max(1))) as u64
        });
        let gain = (self.supply.completion_ppm).map_or(1.0, |_| COMPLETION_GAIN);
        let completion_ppm = measure_completion_rate(self.member_count, self.grant_count)
            .map(|rate| gain * rate + (1.0 - gain) * self.get_completion_rate())
            .map(|rate| (rate * MILLION).round() as u32);
        Supply {
            request_count: match self.is_sample_truncated() {
                true => request_count.max(self.supply.request_count),
                false => request_count,
            },
            completion_ppm: completion_ppm.or(self.supply.completion_ppm),
        }
    }

    /// Returns the cohort to aim at. It keeps a margin from the floor and, if possible, from `max_clients`.
    fn compute_goal(&self) -> u32 {
        let max_goal = self.max_clients - compute_margin(self.max_clients);
        (self.target_member_count.unwrap_or(max_goal).min(max_goal))
            .max(self.min_member_count + compute_margin(self.min_member_count))
    }

    /// A new task assumes that every device completes, and so selects no more than it needs.
    fn get_completion_rate(&self) -> f64 {
        (self.supply.completion_ppm).map_or(1.0, |ppm| f64::from(ppm) / MILLION)
    }

    /// An extended round has measured its own rate.
    fn predict_completion_rate(&self) -> f64 {
        measure_completion_rate(self.extension.member_count, self.extension.grant_count)
            .map_or(self.get_completion_rate(), |rate| {
                rate.min(self.get_completion_rate())
            })
    }

    fn predict_threshold_ppm(&self) -> u32 {
        self.supply.request_count.map_or(self.ceiling_ppm, |count| {
            let request_count = REQUESTS_PER_GRANT * f64::from(self.compute_quota());
            ((request_count * MILLION / count as f64).ceil() as u32).clamp(1, self.ceiling_ppm)
        })
    }

    fn is_sample_truncated(&self) -> bool {
        self.sample_count >= self.compute_quota().saturating_mul(MAX_REQUESTS_PER_GRANT)
    }
}

fn measure_completion_rate(member_count: u32, grant_count: u32) -> Option<f64> {
    (grant_count >= MIN_COMPLETION_SAMPLE)
        .then(|| (f64::from(member_count) / f64::from(grant_count)).clamp(MIN_COMPLETION_RATE, 1.0))
}

/// Returns twice the standard deviation that dropouts give a cohort of `member_count` at most.
fn compute_margin(member_count: u32) -> u32 {
    2 * member_count.isqrt()
}

#[cfg(test)]
impl Cohort {
    /// Returns a round that has no reservation, and that only a fault extends.
    pub(super) fn without_plan(member_count: u32, min_member_count: u32) -> Self {
        Self {
            member_count,
            min_member_count,
            target_member_count: None,
            duration_ms: 0,
            max_duration_ms: 0,
            is_extension_explicit: false,
            is_max_duration_explicit: false,
            max_clients: u32::MAX,
            ceiling_ppm: SELECT_ALL_PPM,
            grant_count: 0,
            extension: Extension::default(),
            sample_ppm: None,
            sample_count: 0,
            is_closing: false,
            supply: Supply::default(),
        }
    }

    /// Returns this round after `grant_count` reservations, with the duration and extension of `clock`.
    pub(super) fn with_grants(
        self,
        grant_count: u32,
        clock: &onesum_state::ledger::RoundTimerRecord,
    ) -> Self {
        Self {
            grant_count,
            duration_ms: clock.duration_ms,
            extension: clock.extension.unwrap_or_default(),
            ..self
        }
    }
}
