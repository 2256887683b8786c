//! Creates, reshapes, retires and deletes the deployment's tasks.

use onesum_enclave::message::Request;
use onesum_log::{self as log, Command, LogState, VerifiedState};
use onesum_protocol::{Signed, TaskId, TaskRequest, Vote};

use crate::proposer::Step;
use crate::{Quorum, QuorumError};

impl Quorum {
    /// Has the log decide `request`, and returns the id of its task.
    ///
    /// It can be repeated: it succeeds if the latest state already shows the request's effect.
    pub async fn decide_task_request(
        &self,
        request: &Signed<TaskRequest>,
    ) -> Result<TaskId, QuorumError> {
        let plan_step = |state: VerifiedState| async move {
            if let Some(task_id) = find_changed_task(state.state(), &request.statement) {
                return Ok(Step::Done(task_id));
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
fn find_changed_task(state: &LogState, request: &TaskRequest) -> Option<TaskId> {
    let get_definition = |task_id| Some(&state.tasks.get(&task_id)?.plan.as_ref()?.definition);
    let (task_id, is_decided) = match *request {
        TaskRequest::Create {
            created_task_count,
            ref spec,
            ..
        } => {
            let task_id = state.find_task(&spec.name)?;
            let definition = get_definition(task_id)?;
            let is_decided = definition.created_task_count == created_task_count
                && Ok(definition.first_spec_digest) == spec.compute_digest();
            (task_id, is_decided)
        }
        TaskRequest::Reshape { task_id, ref spec } => {
            (task_id, get_definition(task_id)?.spec == *spec)
        }
        TaskRequest::Retire { task_id, version } => {
            let task = state.tasks.get(&task_id)?;
            (
                task_id,
                task.last_round.is_some() && task.spec_version() == version,
            )
        }
    };
    is_decided.then_some(task_id)
}
