//! Creates tasks as a fixture's delegate.

use onesum_log::{Command, VerifiedState};
use onesum_protocol::testing::Fixture;
use onesum_protocol::{Signed, TaskDefinition, TaskRequest, TaskSpec};

use crate::proposer::Step;
use crate::{Quorum, QuorumError};

/// Creates a task with the parameters of `fixture` after `edit`, and returns the fixture of that task.
/// If the policy has no delegate, it first adds the fixture's.
///
/// # Panics
/// If the replicas of `quorum` refuse, or too few answer.
pub async fn create_task(
    quorum: &Quorum,
    fixture: &Fixture,
    name: &str,
    edit: impl FnOnce(&mut TaskSpec),
) -> Fixture {
    let plan_step = |state: VerifiedState| async move {
        let trust = (state.to_trust(&fixture.trust)).expect("the chain is the fixture's");
        let latest = Fixture {
            trust,
            ..fixture.clone()
        };
        Ok(match state.state().list_delegates() {
            [] => Step::Propose(Command::SetPolicy(latest.sign_delegation().into())),
            _ => Step::Done((latest, state.state().created_task_count)),
        })
    };
    let delegation = quorum.advance_log(None, plan_step).await;
    let (latest, created_task_count) = delegation.expect("the replicas accept the policy");
    let request = latest.sign_creation(created_task_count, name, edit);
    let definition = quorum.change_task(&request).await;
    latest.for_task(&definition.expect("the replicas create the task"))
}

impl Quorum {
    /// Like [`Self::decide_task_request`], but returns the latest definition of the created task.
    ///
    /// # Panics
    /// If `request` retires the first task.
    pub async fn change_task(
        &self,
        request: &Signed<TaskRequest>,
    ) -> Result<TaskDefinition, QuorumError> {
        let task_id = self.decide_task_request(request).await?;
        let state = self.load_state().await?;
        let plan = state.state().tasks[&task_id].plan.clone();
        Ok(plan.expect("a delegate created the task").definition)
    }
}
