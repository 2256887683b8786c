//! The protocol between a run and its driver: which input each step expects.

use std::sync::Arc;
use std::time::Duration;

use super::planner::{Action, Planner, TimeLimit};
use super::state::draw_stateless_backoff;
use super::{JobConfig, JobEvent, JobStep, Training};
use crate::error::Result;
use crate::{HttpReply, OnesumError, TaskInfo};

/// What the driver has done for the last step.
pub(super) enum Input {
    Done,
    Reply(HttpReply),
    Attestation(Option<String>),
    Failure(String),
}

pub(super) enum Run {
    Created {
        directory: String,
        config: Box<JobConfig>,
        limit: TimeLimit,
    },
    Running(Box<Planner>, Expectation),
    /// The job's lock is released.
    Ended(Duration),
}

/// The step that the driver is executing.
pub(super) enum Expectation {
    Reply { request_id: String },
    Attestation,
    Training(Arc<Training>),
    Report,
}

impl Run {
    pub(super) fn new(directory: String, config: JobConfig, time_limit: Duration) -> Self {
        Self::Created {
            directory,
            config: config.into(),
            limit: TimeLimit::start(time_limit),
        }
    }

    pub(super) fn get_task(&self) -> Result<TaskInfo> {
        match self {
            Self::Running(planner, _) => Ok(planner.get_task()),
            _ => Err(OnesumError::InvalidArgument(
                "the run has no request in progress".into(),
            )),
        }
    }

    pub(super) fn handle_input(&mut self, input: Input) -> JobStep {
        let (mut planner, expectation) = match std::mem::replace(self, Self::Ended(Duration::ZERO))
        {
            Self::Created {
                directory,
                config,
                limit,
            } => match Planner::open(directory, *config, limit) {
                Ok(planner) => (Box::new(planner), Expectation::Report),
                Err(error) => {
                    return self.end_run(Some((&error).into()), draw_stateless_backoff());
                }
            },
            Self::Running(planner, expectation) => (planner, expectation),
            Self::Ended(next_run_in) => return self.end_run(None, next_run_in),
        };
        let result = match (expectation, input) {
            (Expectation::Reply { request_id }, Input::Reply(reply)) => {
                planner.handle_reply(&request_id, Ok(reply))
            }
            (Expectation::Reply { request_id }, Input::Failure(reason)) => {
                planner.handle_reply(&request_id, Err(reason))
            }
            (Expectation::Attestation, Input::Attestation(token)) => planner.enroll_device(token),
            (Expectation::Attestation, Input::Failure(reason)) => Err(
                OnesumError::InvalidCredential(format!("the attestation failed: {reason}")),
            ),
            (Expectation::Training(training), Input::Done) => planner.finish_training(&training),
            (Expectation::Training(_), Input::Failure(reason)) => Err(OnesumError::InvalidUpdate(
                format!("the training failed: {reason}"),
            )),
            (Expectation::Report, Input::Done) => planner.plan_action(),
            _ => Err(OnesumError::InvalidArgument(
                "the call does not answer the run's last step".into(),
            )),
        };
        let (step, expectation) = match planner.resolve_result(result) {
            Action::Send(request) => {
                let request_id = request.id.clone();
                (JobStep::Send { request }, Expectation::Reply { request_id })
            }
            Action::Attest(public_key) => {
                (JobStep::Attest { public_key }, Expectation::Attestation)
            }
            Action::Train(training) => {
                let expectation = Expectation::Training(Arc::clone(&training));
                (JobStep::Train { training }, expectation)
            }
            Action::Report(event) => (JobStep::Report { event }, Expectation::Report),
            Action::Finish(event, next_run_in) => return self.end_run(event, next_run_in),
        };
        *self = Self::Running(planner, expectation);
        step
    }

    fn end_run(&mut self, event: Option<JobEvent>, next_run_in: Duration) -> JobStep {
        *self = Self::Ended(next_run_in);
        match event {
            Some(event) => JobStep::Report { event },
            None => JobStep::Finish { next_run_in },
        }
    }
}
