//! Decides what an error ends: a step, a round, the task or the run.

use super::{Action, Activity, Planner, TaskStatus};
use crate::error::Result;
use crate::job::rounds::Cleanup;
use crate::{FailureCause, JobEvent, OnesumError, UploadStatus};

impl Planner {
    /// Recovers from an error, or ends the run with it.
    pub(in crate::job) fn resolve_result(&mut self, mut result: Result<Action>) -> Action {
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
        let is_former_task = matches!(self.task_status, TaskStatus::Former(_));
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
                let url_index = &mut self.participant.first_url_index;
                *url_index = url_index.map(|index| index.wrapping_add(1));
                return self.plan_action();
            }
            (Activity::Upload(round), _) => {
                let upload = self.participant.describe_upload(round)?;
                if cause == FailureCause::NoTask
                    || upload.is_none_or(|upload| upload.status != UploadStatus::Pending)
                {
                    return self.skip_round(round, error.to_string());
                }
                if is_former_task {
                    return self.defer_former_round(round, &error);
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
            // The receipt proves that the round exists, so `TaskRetired` and `UnknownTask` are no such reason.
            (Activity::Check(round), OnesumError::ResultExpired(_)) => {
                return self.skip_round(round, format!("the result is unchecked: {error}"));
            }
            (Activity::Check(round), _) if is_former_task => {
                return self.defer_former_round(round, &error);
            }
            (Activity::Check(_), _) if matches!(self.task_status, TaskStatus::Open) => {
                self.are_checks_deferred = true;
                return Ok(Action::Report((&error).into()));
            }
            (Activity::Check(_), _) => {}
        }
        Ok(self.fail_run((&error).into(), cause))
    }
}
