//! Creates, reshapes, retires and deletes the deployment's tasks. No command of `onesum` uses this yet.

use onesum_enclave::message::Request;
use onesum_log::{self as log, Command, LogState, TaskPlan, VerifiedState};
use onesum_protocol::{Signed, TaskDefinition, TaskId, TaskRequest, Vote};

use crate::proposer::Step;
use crate::{Quorum, QuorumError};

impl Quorum {
    /// Has the log decide `request`, and returns the definition of its task with the latest spec.
    /// [`onesum_protocol::Trust::for_task`] and [`Self::with_trust`] turn that into the task's client.
    ///
    /// It can be repeated: it succeeds if the latest state already shows the request's effect.
    pub async fn change_task(
        &self,
        request: &Signed<TaskRequest>,
    ) -> Result<TaskDefinition, QuorumError> {
        let plan_step = |state: VerifiedState| async move {
            if let Some(plan) = find_changed_task(state.state(), &request.statement) {
                return Ok(Step::Done(plan.definition.clone()));
            }
            let seed_shares = match request.statement {
                TaskRequest::Create { .. } => self.fetch_creation_shares(&state, request).await?,
                TaskRequest::Reshape { .. } | TaskRequest::Retire { .. } => Vec::new(),
            };
            let command = Command::ChangeTask {
                request: Box::new(request.clone()),
                seed_shares,
            };
            state.apply_command(&command)?;
            Ok(Step::Propose(command))
        };
        self.advance_log(None, plan_step).await
    }

    /// Removes a retired task whose last round has an outcome. The caller must first archive that
    /// outcome's certificate, which the replicas then no longer hold. It can be repeated.
    pub async fn delete_task(&self, task_id: TaskId) -> Result<(), QuorumError> {
        let plan_step = |state: VerifiedState| async move {
            if !state.state().tasks.contains_key(&task_id) {
                return Ok(Step::Done(()));
            }
            state.apply_command(&Command::DeleteTask(task_id))?;
            Ok(Step::Propose(Command::DeleteTask(task_id)))
        };
        self.advance_log(None, plan_step).await
    }

    async fn fetch_creation_shares(
        &self,
        state: &VerifiedState,
        request: &Signed<TaskRequest>,
    ) -> Result<Vec<Vote>, QuorumError> {
        let share = state.state().to_creation_share(request)?;
        let request = Request::Log(log::Request::GetCreationShare(Box::new(request.clone())));
        self.gather_shares(state, &request, share).await
    }
}

/// Returns the task of `request`, if `state` shows that the request was decided.
fn find_changed_task<'a>(state: &'a LogState, request: &TaskRequest) -> Option<&'a TaskPlan> {
    let get_plan = |task_id| state.tasks.get(&task_id)?.plan.as_ref();
    match request {
        TaskRequest::Create {
            created_task_count,
            spec,
            ..
        } => get_plan(state.find_task(&spec.name)?).filter(|plan| {
            plan.definition.created_task_count == *created_task_count
                && Ok(plan.definition.first_spec_digest) == spec.compute_digest()
        }),
        TaskRequest::Reshape { task_id, spec } => {
            get_plan(*task_id).filter(|plan| plan.definition.spec == *spec)
        }
        TaskRequest::Retire { task_id, version } => get_plan(*task_id)
            .filter(|plan| plan.last_round.is_some() && plan.definition.spec.version == *version),
    }
}
