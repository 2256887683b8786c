//! Ends the job's rounds in the tasks that its name meant before.
//!
//! The catalogue is unsigned, so a new task with the name deletes nothing. Each receipt of the former task is
//! checked first, or reported as skipped.

use std::collections::BTreeSet;
use std::sync::Arc;

use onesum_client::check_status;
use onesum_protocol::RoundNumber;
use onesum_protocol::api::ErrorCode;

use super::{Action, Planner, TaskStatus};
use crate::error::Result;
use crate::http::{Exchange, MAX_SMALL_REPLY_BYTES};
use crate::job::rounds::delete_task;
use crate::participant::get_task_id;
use crate::{HttpReply, OnesumError, Participant};

pub(super) struct FormerTask {
    /// The device in the task that the name means now.
    current: Box<Participant>,
    /// The indexes of the aggregators whose last reply was that they have no such path.
    unknowing_urls: BTreeSet<usize>,
}

impl Planner {
    /// Moves from the open task to a former one, if the job has any that this run has not deferred.
    pub(super) fn enter_former_task(&mut self) -> Result<()> {
        let current_id = get_task_id(&self.participant.trust);
        for task_id in self.state.list_tasks()? {
            if !matches!(self.task_status, TaskStatus::Open)
                || task_id == current_id
                || self.deferred_tasks.contains(&task_id)
            {
                continue;
            }
            let former = match self.participant.open_task(task_id.to_string()) {
                // A run was killed after it had deleted the directory.
                Err(OnesumError::UnknownTask(_)) => {
                    self.state.remove_task(task_id)?;
                    continue;
                }
                former => Arc::unwrap_or_clone(former?),
            };
            self.task_status = TaskStatus::Former(FormerTask {
                current: std::mem::replace(&mut self.participant, former).into(),
                unknowing_urls: BTreeSet::new(),
            });
        }
        Ok(())
    }

    /// Leaves a former task that has no unfinished round.
    pub(super) fn delete_former_task(&mut self) -> Result<Action> {
        delete_task(&self.participant)?;
        self.state
            .remove_task(get_task_id(&self.participant.trust))?;
        self.leave_former_task();
        self.plan_action()
    }

    pub(super) fn record_former_task_reply(
        &mut self,
        request_id: &str,
        reply: &HttpReply,
    ) -> Result<()> {
        let TaskStatus::Former(task) = &mut self.task_status else {
            return Ok(());
        };
        let is_unknown = reply.status == 404
            && (Exchange::read(Ok(reply.clone()), MAX_SMALL_REPLY_BYTES)?.reply)
                .and_then(|(status, body)| check_status(status, &body).map(drop))
                .is_err_and(|error| error.code() == Some(ErrorCode::NotFound));
        match self
            .participant
            .parse_request_id(request_id)?
            .find_aggregator_index()
        {
            Some(index) if is_unknown => task.unknowing_urls.insert(index),
            Some(index) => task.unknowing_urls.remove(&index),
            None => false,
        };
        Ok(())
    }

    /// Handles an `error` without a verdict on `round` of a former task. That must not hold up the current task.
    pub(super) fn defer_former_round(
        &mut self,
        round: RoundNumber,
        error: &OnesumError,
    ) -> Result<Action> {
        if let TaskStatus::Former(task) = &self.task_status
            && 2 * task.unknowing_urls.len() > self.participant.limits.url_count
        {
            return self.skip_round(
                round,
                format!("the service has lost the round's task: {error}"),
            );
        }
        (self.deferred_tasks).insert(get_task_id(&self.participant.trust));
        self.leave_former_task();
        Ok(Action::Report(error.into()))
    }

    fn leave_former_task(&mut self) {
        if let TaskStatus::Former(task) = std::mem::replace(&mut self.task_status, TaskStatus::Open)
        {
            let former = std::mem::replace(&mut self.participant, *task.current);
            self.participant.first_url_index = former.first_url_index;
            self.participant.have_caches_failed = former.have_caches_failed;
        }
        // Each task numbers its own rounds.
        self.joined_round = None;
    }
}
