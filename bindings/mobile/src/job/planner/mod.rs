//! Decides a run's next action from the task's files, the latest schedule and the last error.
//!
//! The order is: enrol, find the task, end the rounds of any that its name meant before, end each upload,
//! and then act on a fresh schedule. With a selection,
//! that is to train or to upload. Without one, it is to check each finished round, and then to check in.

mod former_tasks;
mod participation;
mod recovery;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use onesum_client::{ReplyTime, Selection};
use onesum_protocol::{Digest, FIRST_TASK_NAME, RoundNumber};

use self::former_tasks::FormerTask;
use super::rounds::{Cleanup, Stage, list_stages, write_selection};
use super::state::StateFile;
use super::{FailureCause, JobConfig, JobEvent, Training};
use crate::check_in::Progress;
use crate::error::Result;
use crate::operation::Operation;
use crate::participant::get_task_id;
use crate::tasks::check_name;
use crate::{HttpReply, HttpRequest, OnesumError, Participant, ParticipantConfig, Step, TaskInfo};

/// The `max_failure_count` of a transfer on which an update depends, and of any other. They last for about
/// five minutes and one minute. A later run tries again.
const MAX_ROUND_FAILURE_COUNT: u32 = 36;
const MAX_OTHER_FAILURE_COUNT: u32 = 18;

/// A task that a recovery has lost answers like a wrong URL. So a job that keeps failing looks its name up again.
const FAILED_RUNS_BEFORE_TASK_SEARCH: u32 = 3;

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
    /// The participant is in a task that the name meant before, until its rounds have ended.
    Former(FormerTask),
}

pub(super) struct Planner {
    config: JobConfig,
    limit: TimeLimit,
    participant: Participant,
    state: StateFile,
    task_status: TaskStatus,
    /// The task that the name meant before the search in progress.
    earlier_task: Option<Digest>,
    /// The former tasks whose rounds wait for the next run.
    deferred_tasks: BTreeSet<Digest>,
    has_refetched_specs: bool,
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
            earlier_task: None,
            deferred_tasks: BTreeSet::new(),
            has_refetched_specs: false,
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
            if self.state.get_state().failure_count >= FAILED_RUNS_BEFORE_TASK_SEARCH
                && self.config.task_name != FIRST_TASK_NAME
            {
                return self.search_task();
            }
        }
        self.enter_former_task()?;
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
                (Stage::Selected(_), TaskStatus::Former(_)) => {
                    let name = &self.config.task_name;
                    return self
                        .skip_round(round, format!("another task now has the name `{name}`"));
                }
                (Stage::Unchecked, TaskStatus::Ended(_) | TaskStatus::Former(_)) => {
                    return self.start_check(round);
                }
                (Stage::Selected(selection), _) => {
                    self.set_activity(Activity::Participation(selection));
                    return self.request_schedule(Duration::ZERO);
                }
                (Stage::Unchecked | Stage::Failed, _) => {}
            }
        }
        match self.task_status {
            TaskStatus::Ended(_) => return self.search_task(),
            TaskStatus::Former(_) => return self.delete_former_task(),
            TaskStatus::Unknown | TaskStatus::Open => {}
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
        if let Ok(reply) = &reply {
            self.record_former_task_reply(request_id, reply)?;
        }
        let reply = match self.participant.advance_transfer(request_id, reply)? {
            Progress::Step(step) => return self.follow_step(step),
            Progress::Schedule(reply) => reply,
        };
        match self.activity {
            Activity::Participation(selection) => self.continue_round(selection, &reply.schedule),
            _ => self.start_round(*reply),
        }
    }

    /// Continues after a step of the current transfer.
    fn follow_step(&mut self, step: Step) -> Result<Action> {
        match (step, self.activity) {
            (Step::Send { request }, _) => self.send_request(request),
            (Step::TaskFound { name }, _) => {
                let task = self.participant.open_task(name)?;
                if let TaskStatus::Ended(error) = &self.task_status
                    && self.earlier_task == Some(get_task_id(&task.trust))
                {
                    return Err(error.clone());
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

    /// It asks under the path of the trust file's task, which no recovery loses.
    fn search_task(&mut self) -> Result<Action> {
        if !matches!(self.task_status, TaskStatus::Unknown) {
            let first = Arc::unwrap_or_clone(self.participant.open_task(FIRST_TASK_NAME.into())?);
            self.earlier_task = Some(get_task_id(&self.participant.trust));
            self.participant = first;
        }
        self.follow_step(self.participant.find_task(self.config.task_name.clone())?)
    }

    fn enter_task(&mut self, task: Arc<Participant>) -> Result<()> {
        (self.participant, self.task_status) = (Arc::unwrap_or_clone(task), TaskStatus::Open);
        // No other task can take the first one's name.
        if self.config.task_name != FIRST_TASK_NAME {
            self.state.add_task(get_task_id(&self.participant.trust))?;
        }
        if let Some(max_zcdp) = self.config.max_zcdp {
            self.participant.set_privacy_budget(max_zcdp, None)?;
        }
        (self.config.min_separation)
            .map_or(Ok(()), |count| self.participant.set_min_separation(count))
    }

    fn set_activity(&mut self, activity: Activity) {
        self.activity = activity;
        self.participant.limits.max_failure_count = match activity {
            _ if matches!(self.task_status, TaskStatus::Former(_)) => MAX_OTHER_FAILURE_COUNT,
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
        // Retries at a cache could outlast the upload time.
        if let (Activity::Participation(_), Operation::CheckIn { .. }) = (self.activity, operation)
        {
            cursor.stop_cache_retries();
        }
        self.follow_step(self.participant.resume_transfer(cursor)?)
    }

    /// The next transfer starts at this request's aggregator, so a silent one costs a run only one timeout, as does a cache.
    /// A run without an unfinished upload starts at a random one, which spreads the fleet again.
    fn send_request(&mut self, request: HttpRequest) -> Result<Action> {
        let cursor = self.participant.parse_request_id(&request.id)?;
        let url_index = Some(cursor.get_url_index());
        self.participant.have_caches_failed |= cursor.have_caches_failed();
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
