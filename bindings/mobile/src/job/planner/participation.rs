//! The steps of one round, from a fresh schedule to the prepared upload.

use std::time::Duration;

use onesum_client::{CheckIn, Schedule, Selection, draw_outage_pause};
use onesum_protocol::{ModelDigest, RoundNumber};

use super::{Action, Activity, FAILED_RUNS_BEFORE_TASK_SEARCH, Planner};
use crate::check_in::ScheduleReply;
use crate::error::Result;
use crate::job::rounds::{CHANGE_KIND, Cleanup, Stage, list_stages};
use crate::job::training::Change;
use crate::operation::Operation;
use crate::participant::get_task_id;
use crate::{JobEvent, ModelFile, OnesumError, OpenRound, Training};

impl Planner {
    /// Checks a finished round, or else checks in.
    pub(super) fn start_round(&mut self, mut reply: ScheduleReply) -> Result<Action> {
        // A false spec can fail every run before a certificate contradicts it.
        if self.state.get_state().failure_count >= FAILED_RUNS_BEFORE_TASK_SEARCH
            && !self.participant.load_specs()?.task.versions().is_empty()
            && !std::mem::replace(&mut self.has_refetched_specs, true)
            && let Some(step) = self.participant.plan_specs_request(&mut reply.cursor, true)
        {
            return self.follow_step(step);
        }
        let schedule = &reply.schedule;
        for (round, stage) in list_stages(&self.participant)? {
            if !matches!(stage, Stage::Unchecked) || self.are_checks_deferred {
                continue;
            }
            if round < schedule.pending_round {
                return self.start_check(round);
            }
            if self.joined_round == Some(round) {
                return Ok(self.finish_run(schedule.draw_outcome_wait(round)));
            }
        }
        if let Some((task_id, round)) = self.state.get_state().empty_round
            && task_id == get_task_id(&self.participant.trust)
        {
            // One run trains for one round.
            if self.has_trained && self.joined_round.is_none() {
                return Ok(self.finish_run(schedule.draw_outcome_wait(round)));
            }
            reply.schedule.exclude_rounds(round);
        }
        // A scheduler starts a run late, so the upload must start within this one.
        let max_upload_in = (self.limit.measure_remaining()).saturating_sub(self.limit.total / 10);
        let check_in = self.participant.plan_check_in(&reply, max_upload_in)?;
        if let CheckIn::Selected(selection) = check_in {
            let task = self.participant.load_specs()?.task;
            let schema = self.participant.load_round_schema(selection.round)?;
            (self.participant.open_device()?)
                .check_privacy_budget(task.for_round(selection.round), &schema)?;
            self.set_activity(Activity::CheckIn(Some(selection)));
        }
        self.follow_step(self.participant.reserve_selection(reply.cursor, check_in)?)
    }

    /// Trains for `selection`, or else waits for its upload time.
    pub(super) fn continue_round(
        &mut self,
        selection: Selection,
        schedule: &Schedule,
    ) -> Result<Action> {
        if schedule.open_round() > selection.round {
            return Err(report_closed_round(selection.round));
        }
        schedule.check_selection(&selection)?;
        if !(self.participant.store).contains(selection.round, CHANGE_KIND) {
            return self.download_model(selection);
        }
        let upload_in = schedule.compute_upload_delay(&selection);
        if upload_in > self.limit.measure_remaining() {
            return Ok(self.finish_run(upload_in.saturating_sub(self.limit.total / 4)));
        }
        let wait = schedule.plan_upload_wait(&selection);
        match wait.is_last {
            true => self.start_transfer(Operation::FindRound, wait.delay),
            false => self.request_schedule(wait.delay),
        }
    }

    pub(super) fn download_model(&mut self, selection: Selection) -> Result<Action> {
        let (round, digest) = (selection.round, selection.announced_model);
        match digest {
            ModelDigest::NONE => self.start_training(round, None),
            _ => self.start_transfer(Operation::Model { round, digest }, Duration::ZERO),
        }
    }

    pub(super) fn start_training(
        &mut self,
        round: RoundNumber,
        model: Option<ModelFile>,
    ) -> Result<Action> {
        self.has_trained = true;
        let training = Training::begin(&self.participant, round, model)?;
        Ok(Action::Train(training.into()))
    }

    pub(super) fn start_upload(
        &mut self,
        selection: Selection,
        open: &OpenRound,
    ) -> Result<Action> {
        let (participant, round) = (&self.participant, selection.round);
        if open.get_number() > round.0 {
            return Err(report_closed_round(round));
        }
        // The round has been postponed, or is about to be either extended or closed.
        if open.get_number() < round.0 || open.get_remaining_time().is_zero() {
            return self.request_schedule(draw_outage_pause());
        }
        let Some(change) = Change::load(participant, round)? else {
            participant.store.delete(round, CHANGE_KIND)?;
            return self.plan_action();
        };
        let has_noise = participant
            .load_round_schema(round)?
            .parameters()
            .noise_multiplier
            > 0.0;
        if !has_noise && !change.has_weight() {
            return Ok(self.skip_empty_round(round, "the change has the weight 0".into()));
        }
        let update = change.encode_update(participant, round)?;
        let step =
            match participant.prepare_update(open, &update, Some(change.get_training_token())) {
                // With noise, the client sends zero with fresh noise instead of this error.
                Err(OnesumError::UpdateReused(reason)) => {
                    return Ok(self.skip_empty_round(round, reason));
                }
                // The announced deadline has passed during the encoding.
                Err(OnesumError::NotSelected(_)) if open.get_remaining_time().is_zero() => {
                    return self.request_schedule(draw_outage_pause());
                }
                step => step?,
            };
        self.set_activity(Activity::Upload(round));
        self.follow_step(step)
    }

    /// Stays out of `round`. A zero update without noise would count towards `min_member_count` and hide nothing,
    /// so the sum could be one other device's update.
    fn skip_empty_round(&mut self, round: RoundNumber, reason: String) -> Action {
        let task_id = get_task_id(&self.participant.trust);
        (self.state).update_state(|state| state.empty_round = Some((task_id, round)));
        let event = JobEvent::Skipped {
            round: round.0,
            reason,
        };
        self.report_event(event, Cleanup::DeleteRound(round))
    }
}

fn report_closed_round(round: RoundNumber) -> OnesumError {
    OnesumError::RoundClosed(format!("round {round} has closed before the upload"))
}
