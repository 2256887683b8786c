//! What one node offers to devices at one time: the coming rounds, their times and their thresholds.

use std::time::Duration;

use onesum_protocol::api::{CHECK_IN_MAX_AGE, CheckInReply, UpcomingRound};
use onesum_protocol::{DESCRIPTOR_LOOKAHEAD, Digest, RoundNumber, UploadWindow};
use onesum_state::ledger::{
    Head, Hold, compute_horizon_ms, compute_unreserved_deadline_ms, get_deadline_ms,
};

use super::cohort::Cohort;
use super::grid::estimate_intake_time_ms;

/// A process raises its hold at most once for this much time, and a round closes at most this much later.
const HOLD_PADDING_MS: u64 = 1_000;

/// How far a window may end after the deadline, in all. The device has planned on a check-in from a cache.
const MAX_OVERRUN_MS: u64 = CHECK_IN_MAX_AGE.as_millis() as u64 + 1_000;

/// The ledger and this node at one time.
pub(crate) struct Timetable<'a> {
    pub head: &'a Head,
    /// That of the open round.
    pub member_count: u32,
    /// The most intake time that any node can have counted in the open round.
    pub elapsed_ms: u64,
    pub unix_time_ms: u64,
}

/// One of the coming rounds. Times are relative.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Offer {
    pub round: RoundNumber,
    pub cohort: Cohort,
    pub threshold_ppm: u32,
    pub opens_in_ms: u64,
    pub deadline_in_ms: u64,
    /// How far a reservation may move the deadline. It is at least `deadline_in_ms`.
    pub max_deadline_in_ms: u64,
    /// The hold that ends at `max_deadline_in_ms`.
    max_hold: Hold,
    /// How far a window may end after `max_hold`.
    max_overrun_ms: u64,
    /// The task's intake time now.
    task_time_ms: u64,
}

impl Timetable<'_> {
    /// Lists the offers up to the first for which `find_seed` has no selection seed.
    pub fn build_reply(
        &self,
        has_models: bool,
        find_seed: impl Fn(&Offer) -> Option<Digest>,
    ) -> CheckInReply {
        let head = self.head;
        let models = head.models.range(head.pending_round()..);
        let describe_round = |offer: Offer| {
            Some(UpcomingRound {
                round: offer.round,
                selection_seed: find_seed(&offer)?,
                selection_ppm: offer.threshold_ppm,
                opens_in_ms: offer.opens_in_ms,
                deadline_in_ms: offer.deadline_in_ms,
                max_deadline_in_ms: offer.max_deadline_in_ms,
            })
        };
        CheckInReply {
            task_digest: head.trust.task.digest(),
            spec_version: head.trust.task.spec_version(),
            has_models,
            round_duration_ms: self.get_usual_duration().as_millis() as u64,
            elapsed_ms: self.elapsed_ms,
            pending_round: head.pending_round(),
            models: (models.map(|(&round, model)| (round, model.value.0))).collect(),
            rounds: self.list_offers().map_while(describe_round).collect(),
            needs_confirmation: head.unconfirmed_start.is_some(),
        }
    }

    /// Returns the duration of the latest round that has a model, which the trainer is likely to keep.
    fn get_usual_duration(&self) -> Duration {
        let last_round = self.head.models.keys().next_back().copied();
        (self.head).resolve_duration(last_round.unwrap_or(self.head.open_round()))
    }

    /// Lists the presented round and the later ones of the lookahead. It assumes that none is paused,
    /// extended or closed early, which only a reservation rules out.
    pub fn list_offers(&self) -> impl Iterator<Item = Offer> {
        let (head, clock) = (self.head, &self.head.clock.value);
        let first_round = head.find_presented_round();
        let is_presented_open = first_round == head.open_round();
        let remaining_ms = match is_presented_open {
            true => get_deadline_ms(head).saturating_sub(self.elapsed_ms),
            false => 0,
        };
        let usual_duration = self.get_usual_duration();
        let horizon_ms = compute_horizon_ms(remaining_ms, usual_duration);
        let task_time_ms = clock.start_ms + self.elapsed_ms;
        let mut deadline_in_ms = 0;
        // A retired task ends with its open round.
        (0..head.last_round.map_or(DESCRIPTOR_LOOKAHEAD, |_| 1)).map(move |offset| {
            let (round, opens_in_ms) = (first_round.advance_by(offset), deadline_in_ms);
            let cohort = Cohort::new(head, round, self.member_count);
            let (intake_ms, past_ms) = if offset == 0 {
                (remaining_ms, self.elapsed_ms)
            } else {
                let duration = (head.find_model(round))
                    .map_or(usual_duration, |_| head.resolve_duration(round));
                let opening_ms = self.unix_time_ms + opens_in_ms;
                (estimate_intake_time_ms(clock, duration, opening_ms), 0)
            };
            deadline_in_ms = horizon_ms.min(opens_in_ms + intake_ms);
            let is_short = offset == 0 && is_presented_open && cohort.is_short(self.elapsed_ms);
            let max_deadline_in_ms = match is_short {
                true => deadline_in_ms.max(cohort.max_duration_ms.saturating_sub(past_ms)),
                false => deadline_in_ms,
            };
            // Otherwise each reservation could move the deadline further.
            let overrun_ms = match offset == 0 && is_presented_open {
                true => (past_ms + max_deadline_in_ms).saturating_sub(
                    compute_unreserved_deadline_ms(head)
                        .max(cohort.max_duration_ms * u64::from(is_short)),
                ),
                false => 0,
            };
            Offer {
                round,
                cohort,
                threshold_ppm: cohort.compute_threshold_ppm(is_short),
                opens_in_ms,
                deadline_in_ms,
                max_deadline_in_ms,
                max_hold: Hold {
                    task_time_ms: task_time_ms + max_deadline_in_ms,
                    round_time_ms: past_ms + max_deadline_in_ms - opens_in_ms,
                },
                max_overrun_ms: MAX_OVERRUN_MS.saturating_sub(overrun_ms),
                task_time_ms,
            }
        })
    }
}

impl Offer {
    /// Returns `hold` with room for the windows of the next requests, which tend to end a little later.
    pub fn pad_hold(&self, hold: Hold) -> Hold {
        Hold {
            task_time_ms: (hold.task_time_ms + HOLD_PADDING_MS).min(self.max_hold.task_time_ms),
            round_time_ms: (hold.round_time_ms + HOLD_PADDING_MS).min(self.max_hold.round_time_ms),
        }
        .merge(hold)
    }

    /// Returns the hold that keeps the round open until the end of `window`, unless that ends too late.
    pub fn compute_hold(&self, window: UploadWindow) -> Option<Hold> {
        let (start_in_ms, length_ms) = (window.start_in_ms, window.length_ms);
        let max_overrun_ms = self.max_overrun_ms.min(length_ms / 2);
        let fit_window = |start_ms: u64, limit_ms: u64| {
            (start_ms.checked_add(length_ms)).filter(|&end_ms| end_ms <= limit_ms + max_overrun_ms)
        };
        let task_start_ms = self.task_time_ms.saturating_add(start_in_ms);
        Some(Hold {
            task_time_ms: fit_window(task_start_ms, self.max_hold.task_time_ms)?,
            round_time_ms: fit_window(window.start_offset_ms, self.max_hold.round_time_ms)?,
        })
    }
}
