//! Decides a run's next action from the task's files, the latest schedule and the last error.
//!
//! The order is: enrol, find the task, end each upload, and then act on a fresh schedule. With a selection,
//! that is to train or to upload. Without one, it is to check each finished round, and then to check in.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use onesum_client::{CheckIn, FileError, ReplyTime, Schedule, Selection, draw_outage_pause};
use onesum_protocol::{ModelDigest, RoundNumber};

use super::rounds::{
    CHANGE_KIND, Cleanup, REPEATED_KIND, Stage, list_stages, write_marker, write_selection,
};
use super::state::StateFile;
use super::training::Change;
use super::{FailureCause, JobConfig, JobEvent, Training};
use crate::check_in::{Progress, ScheduleReply};
use crate::error::Result;
use crate::operation::Operation;
use crate::participant::get_task_id;
use crate::tasks::check_name;
use crate::{
    HttpReply, HttpRequest, OnesumError, OpenRound, Participant, ParticipantConfig, Step, TaskInfo,
    UploadStatus,
};

/// The `max_failure_count` of a transfer on which an update depends, and of any other. They last for about
/// five minutes and one minute. A later run tries again.
const MAX_ROUND_FAILURE_COUNT: u32 = 36;
const MAX_OTHER_FAILURE_COUNT: u32 = 18;

pub(super) enum Action {
    Send(HttpRequest),
    Attest(String),
    Train(Arc<Training>),
    Report(JobEvent),
    /// The last event, and the time to the next run.
    Finish(Option<JobEvent>, Duration),
}

/// The time that a run may take. It passes while the device is suspended too.
pub(super) struct TimeLimit {
    total: Duration,
    start: ReplyTime,
}

impl TimeLimit {
    pub(super) fn start(total: Duration) -> Self {
        let start = ReplyTime::new(SystemTime::now());
        Self { total, start }
    }

    fn measure_remaining(&self) -> Duration {
        self.total.saturating_sub(self.start.measure_age())
    }
}

/// What the run is doing, which determines what an error ends.
#[derive(Clone, Copy)]
enum Activity {
    /// No step can follow an error.
    Planning,
    Enrolment,
    /// The selection awaits its reservation.
    CheckIn(Option<Selection>),
    /// From the reservation to the prepared upload.
    Participation(Selection),
    Upload(RoundNumber),
    Check(RoundNumber),
}

enum TaskStatus {
    /// The participant is in the trust file's task.
    Unknown,
    Open,
    /// The task is retired or deleted, as this error has said.
    Ended(OnesumError),
}

pub(super) struct Planner {
    config: JobConfig,
    limit: TimeLimit,
    participant: Participant,
    state: StateFile,
    task_status: TaskStatus,
    activity: Activity,
    /// Follows the event that the app is handling.
    cleanup: Option<Cleanup>,
    has_tried_enrolment: bool,
    has_trained: bool,
    has_prepared_again: bool,
    /// The round whose receipt this run has reported.
    joined_round: Option<RoundNumber>,
    /// Whether a check has failed without a verdict. The checks then wait for the next run.
    are_checks_deferred: bool,
}

impl Planner {
    pub(super) fn open(directory: String, config: JobConfig, limit: TimeLimit) -> Result<Self> {
        check_name(&config.task_name)?;
        let max_training_seconds = (limit.total / 5 * 4).as_secs();
        if u64::from(config.training_seconds) > max_training_seconds {
            return Err(OnesumError::InvalidConfig(format!(
                "trainingSeconds is {}; expected at most {max_training_seconds}, since a run lasts {} s",
                config.training_seconds,
                limit.total.as_secs()
            )));
        }
        let mut participant = Participant::new(ParticipantConfig {
            directory,
            trust_toml: config.trust_toml.clone(),
            urls: config.urls.clone(),
            schema_json: config.schema_json.clone(),
            max_failure_count: MAX_OTHER_FAILURE_COUNT,
            download_urls: config.download_urls.clone(),
            thread_count: config.thread_count,
            enrolment_urls: config.enrolment_urls.clone(),
        })?;
        let state = StateFile::open(participant.get_root_directory(), &config.task_name)?;
        participant.first_url_index = state.get_state().url_index;
        Ok(Self {
            config,
            limit,
            participant,
            state,
            task_status: TaskStatus::Unknown,
            activity: Activity::Planning,
            cleanup: None,
            has_tried_enrolment: false,
            has_trained: false,
            has_prepared_again: false,
            joined_round: None,
            are_checks_deferred: false,
        })
    }

    pub(super) fn get_task(&self) -> TaskInfo {
        self.participant.get_task()
    }

    /// Returns the next action of a run without a transfer in progress.
    pub(super) fn plan_action(&mut self) -> Result<Action> {
        self.set_activity(Activity::Planning);
        if let Some(cleanup) = self.cleanup.take() {
            cleanup.apply(&self.participant)?;
        }
        if self.can_enroll() && self.participant.needs_enrolment()? {
            return self.request_attestation();
        }
        if self.participant.get_device_id()?.is_none() {
            return Err(OnesumError::NotEnrolled(
                "the device has no credential, and enrolmentUrls is empty".into(),
            ));
        }
        if matches!(self.task_status, TaskStatus::Unknown) {
            match self.participant.open_task(self.config.task_name.clone()) {
                Err(OnesumError::UnknownTask(_)) => return self.search_task(),
                task => self.enter_task(task?)?,
            }
        }
        let stages = list_stages(&self.participant)?;
        for &(round, stage) in &stages {
            match (stage, &self.task_status) {
                (Stage::Saved(upload), _) => {
                    self.joined_round = Some(round);
                    let event = JobEvent::Saved {
                        round: round.0,
                        is_clipped: upload.is_clipped,
                        is_repeated: upload.is_repeated,
                    };
                    return Ok(self.report_event(event, Cleanup::DeleteInputs(round)));
                }
                (Stage::Uploading, _) => {
                    self.set_activity(Activity::Upload(round));
                    return self.follow_step(self.participant.resume_upload(round.0)?);
                }
                (Stage::Selected(_), TaskStatus::Ended(error)) => {
                    return self.skip_round(round, error.to_string());
                }
                (Stage::Unchecked, TaskStatus::Ended(_)) => return self.start_check(round),
                (Stage::Selected(selection), _) => {
                    self.set_activity(Activity::Participation(selection));
                    return self.request_schedule(Duration::ZERO);
                }
                (Stage::Unchecked | Stage::Failed, _) => {}
            }
        }
        if matches!(self.task_status, TaskStatus::Ended(_)) {
            return self.search_task();
        }
        self.set_activity(Activity::CheckIn(None));
        self.request_schedule(Duration::ZERO)
    }

    pub(super) fn enroll_device(&mut self, token: Option<String>) -> Result<Action> {
        self.follow_step(self.participant.enroll(token)?)
    }

    pub(super) fn finish_training(&mut self, training: &Training) -> Result<Action> {
        training.store_change(&self.participant)?;
        self.plan_action()
    }

    /// `reply` is the reason of a failure, if no complete reply came.
    pub(super) fn handle_reply(
        &mut self,
        request_id: &str,
        reply: Result<HttpReply, String>,
    ) -> Result<Action> {
        let reply = match self.participant.advance_transfer(request_id, reply)? {
            Progress::Step(step) => return self.follow_step(step),
            Progress::Schedule(reply) => reply,
        };
        match self.activity {
            Activity::Participation(selection) => self.continue_round(selection, &reply.schedule),
            _ => self.start_round(*reply),
        }
    }

    /// Recovers from an error, or ends the run with it.
    pub(super) fn resolve_result(&mut self, mut result: Result<Action>) -> Action {
        // Each recovery deletes a round or sets a flag, so this loop ends.
        loop {
            match result {
                Ok(action) => return action,
                Err(error) => result = self.recover_from_error(error),
            }
        }
    }

    fn recover_from_error(&mut self, error: OnesumError) -> Result<Action> {
        let cause = FailureCause::from(&error);
        // An error of the recovery itself ends the run.
        let activity = std::mem::replace(&mut self.activity, Activity::Planning);
        match (activity, &error) {
            (Activity::Planning, _) => {}
            // The earlier credential may still be valid.
            (Activity::Enrolment, _) if self.participant.get_device_id()?.is_some() => {
                return Ok(Action::Report((&error).into()));
            }
            (Activity::Enrolment, _) => {}
            (_, OnesumError::InvalidCredential(_)) if self.can_enroll() => {
                return self.request_attestation();
            }
            (Activity::CheckIn(_) | Activity::Participation(_), _)
                if cause == FailureCause::NoTask =>
            {
                self.task_status = TaskStatus::Ended(error);
                return self.plan_action();
            }
            (Activity::CheckIn(_), _) => {}
            (Activity::Participation(selection), _) => match error {
                OnesumError::Unavailable(_)
                | OnesumError::InvalidReply(_)
                | OnesumError::Rollback(_)
                | OnesumError::ModelPending(_)
                | OnesumError::Storage(_) => {}
                _ if cause == FailureCause::Unavailable => {
                    return self.skip_round(selection.round, error.to_string());
                }
                _ => Cleanup::DeleteRound(selection.round).apply(&self.participant)?,
            },
            // The upload is deleted, and the stored change is prepared again.
            (Activity::Upload(_), OnesumError::StaleRoundKeys(_)) if !self.has_prepared_again => {
                self.has_prepared_again = true;
                return self.plan_action();
            }
            (Activity::Upload(round), _) => {
                let upload = self.participant.describe_upload(round)?;
                if cause == FailureCause::NoTask
                    || upload.is_none_or(|upload| upload.status != UploadStatus::Pending)
                {
                    return self.skip_round(round, error.to_string());
                }
            }
            (
                Activity::Check(round),
                OnesumError::VerificationFailed(_) | OnesumError::ReceiptOmitted(_),
            ) => {
                let directory = self.participant.store.get_directory();
                let event = JobEvent::CheckFailed {
                    round: round.0,
                    reason: error.to_string(),
                    directory: directory.to_string_lossy().into_owned(),
                };
                return Ok(self.report_event(event, Cleanup::KeepAsEvidence(round)));
            }
            (
                Activity::Check(round),
                OnesumError::ResultExpired(_)
                | OnesumError::UnknownTask(_)
                | OnesumError::TaskRetired(_),
            ) => return self.skip_round(round, format!("the result is unchecked: {error}")),
            (Activity::Check(_), _) if matches!(self.task_status, TaskStatus::Open) => {
                self.are_checks_deferred = true;
                return Ok(Action::Report((&error).into()));
            }
            (Activity::Check(_), _) => {}
        }
        Ok(self.fail_run((&error).into(), cause))
    }

    /// Continues after a step of the current transfer.
    fn follow_step(&mut self, step: Step) -> Result<Action> {
        match (step, self.activity) {
            (Step::Send { request }, _) => self.send_request(request),
            (Step::TaskFound { name }, _) => {
                let task = self.participant.open_task(name)?;
                if let TaskStatus::Ended(error) = &self.task_status {
                    if get_task_id(&task.trust) == get_task_id(&self.participant.trust) {
                        return Err(error.clone());
                    }
                    self.delete_ended_task()?;
                }
                self.enter_task(task)?;
                self.plan_action()
            }
            (Step::NotSelected { return_in }, _) => Ok(self.finish_run(return_in)),
            (Step::Selected { .. }, Activity::CheckIn(Some(selection))) => {
                write_selection(&self.participant, &selection)?;
                self.set_activity(Activity::Participation(selection));
                self.download_model(selection)
            }
            (Step::ModelDownloaded { round }, _) => {
                let model = self.participant.open_model(round)?;
                self.start_training(RoundNumber(round), Some(model))
            }
            (Step::RoundFound { round }, Activity::Participation(selection)) => {
                self.start_upload(selection, &round)
            }
            (Step::Downloaded { round }, _) => {
                let report = self.participant.check_round(round)?;
                let cleanup = Cleanup::DeleteRound(RoundNumber(round));
                Ok(self.report_event(JobEvent::Checked { report }, cleanup))
            }
            _ => self.plan_action(),
        }
    }

    /// Checks a finished round, or else checks in.
    fn start_round(&mut self, reply: ScheduleReply) -> Result<Action> {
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
    fn continue_round(&mut self, selection: Selection, schedule: &Schedule) -> Result<Action> {
        if schedule.open_round() > selection.round {
            return Err(report_closed_round(selection.round));
        }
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

    fn download_model(&mut self, selection: Selection) -> Result<Action> {
        let (round, digest) = (selection.round, selection.announced_model);
        match digest {
            ModelDigest::NONE => self.start_training(round, None),
            _ => self.start_transfer(Operation::Model { round, digest }, Duration::ZERO),
        }
    }

    fn start_training(
        &mut self,
        round: RoundNumber,
        model: Option<crate::ModelFile>,
    ) -> Result<Action> {
        self.has_trained = true;
        let training = Training::begin(&self.participant, round, model)?;
        Ok(Action::Train(training.into()))
    }

    fn start_upload(&mut self, selection: Selection, open: &OpenRound) -> Result<Action> {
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
        let prepare = |is_repeated| {
            let update = change.encode_update(participant, round, is_repeated)?;
            participant.prepare_update(open, &update, Some(change.get_training_token()))
        };
        let step = match prepare(participant.store.contains(round, REPEATED_KIND)) {
            // Absence from the round would reveal the repetition. With noise, the client does this by itself.
            Err(OnesumError::UpdateReused(_)) => {
                write_marker(participant, round, REPEATED_KIND)?;
                prepare(true)?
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

    fn start_check(&mut self, round: RoundNumber) -> Result<Action> {
        self.set_activity(Activity::Check(round));
        self.follow_step(self.participant.download_sample(round.0)?)
    }

    fn can_enroll(&self) -> bool {
        !self.has_tried_enrolment && !self.config.enrolment_urls.is_empty()
    }

    fn request_attestation(&mut self) -> Result<Action> {
        self.has_tried_enrolment = true;
        self.set_activity(Activity::Enrolment);
        Ok(Action::Attest(self.participant.get_public_key()?))
    }

    fn search_task(&mut self) -> Result<Action> {
        self.follow_step(self.participant.find_task(self.config.task_name.clone())?)
    }

    fn enter_task(&mut self, task: Arc<Participant>) -> Result<()> {
        (self.participant, self.task_status) = (Arc::unwrap_or_clone(task), TaskStatus::Open);
        if let Some(max_zcdp) = self.config.max_zcdp {
            self.participant.set_privacy_budget(max_zcdp, None)?;
        }
        (self.config.min_separation)
            .map_or(Ok(()), |count| self.participant.set_min_separation(count))
    }

    /// Keeps a directory that has the evidence of a wrong result.
    fn delete_ended_task(&self) -> Result<()> {
        let directory = self.participant.store.get_directory();
        if self.participant.store.list_rounds()?.is_empty() {
            std::fs::remove_dir_all(directory)
                .map_err(|cause| FileError::new("delete", directory, cause))?;
        }
        Ok(())
    }

    fn set_activity(&mut self, activity: Activity) {
        self.activity = activity;
        self.participant.limits.max_failure_count = match activity {
            Activity::Participation(_) | Activity::Upload(_) => MAX_ROUND_FAILURE_COUNT,
            _ => MAX_OTHER_FAILURE_COUNT,
        };
    }

    fn request_schedule(&mut self, delay: Duration) -> Result<Action> {
        let operation = Operation::CheckIn {
            training_time: Duration::from_secs(self.config.training_seconds.into()),
            uplink_bytes_per_second: self.config.uplink_bytes_per_second,
        };
        self.start_transfer(operation, delay)
    }

    fn start_transfer(&mut self, operation: Operation, delay: Duration) -> Result<Action> {
        let mut cursor = self.participant.create_cursor(operation);
        cursor.delay = delay;
        self.follow_step(self.participant.resume_transfer(cursor)?)
    }

    /// The next transfer starts at this request's aggregator, so a silent one costs a run only one timeout.
    /// A run without an unfinished upload starts at a random one, which spreads the fleet again.
    fn send_request(&mut self, request: HttpRequest) -> Result<Action> {
        let url_index = Some(
            self.participant
                .parse_request_id(&request.id)?
                .get_url_index(),
        );
        self.participant.first_url_index = url_index;
        let is_in_round = matches!(
            self.activity,
            Activity::Participation(_) | Activity::Upload(_)
        );
        (self.state).update_state(|state| state.url_index = url_index.filter(|_| is_in_round));
        if request.delay >= self.limit.measure_remaining() {
            let error = OnesumError::Unavailable(format!(
                "the run has reached its time limit of {} s",
                self.limit.total.as_secs()
            ));
            return Ok(self.fail_run((&error).into(), FailureCause::Unavailable));
        }
        Ok(Action::Send(request))
    }

    fn report_event(&mut self, event: JobEvent, cleanup: Cleanup) -> Action {
        self.cleanup = Some(cleanup);
        Action::Report(event)
    }

    /// A run whose training was in vain ends with a backoff, since the cause may persist.
    fn skip_round(&mut self, round: RoundNumber, reason: String) -> Result<Action> {
        let event = JobEvent::Skipped {
            round: round.0,
            reason,
        };
        if !self.has_trained || self.joined_round.is_some() {
            return Ok(self.report_event(event, Cleanup::DeleteRound(round)));
        }
        Cleanup::DeleteRound(round).apply(&self.participant)?;
        Ok(self.fail_run(event, FailureCause::Training))
    }

    fn finish_run(&mut self, next_run_in: Duration) -> Action {
        self.state.update_state(|state| state.failure_count = 0);
        Action::Finish(None, next_run_in)
    }

    fn fail_run(&mut self, event: JobEvent, cause: FailureCause) -> Action {
        let backoff = self.state.update_state(|state| state.record_failure(cause));
        Action::Finish(Some(event), backoff)
    }
}

fn report_closed_round(round: RoundNumber) -> OnesumError {
    OnesumError::RoundClosed(format!("round {round} has closed before the upload"))
}
