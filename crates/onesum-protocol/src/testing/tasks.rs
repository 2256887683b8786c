//! A delegate without limits, and the tasks that it creates.

use super::{Fixture, derive_key};
use crate::{Delegate, RoundSettings, Signed, SignedPolicy, TaskDefinition, TaskRequest, TaskSpec};

impl Fixture {
    /// The settings of a created task, whose rounds end only when a test closes them.
    pub const ROUND_SETTINGS: RoundSettings = RoundSettings {
        round_seconds: 3_600,
        retained_rounds: 480,
    };

    /// Signs the next policy, in which the signer of [`Self::sign_task_request`] may create any task.
    pub fn sign_delegation(&self) -> SignedPolicy {
        let delegate = Delegate::without_limits(derive_key("delegate", 0).public_key());
        self.sign_policy(|policy| policy.delegates.push(delegate))
    }

    /// Signs `request` as the delegate of [`Self::sign_delegation`].
    pub fn sign_task_request(&self, request: TaskRequest) -> Signed<TaskRequest> {
        Signed::sign(request, &derive_key("delegate", 0))
    }

    /// Signs the creation of a task that has this one's parameters, after `edit`.
    pub fn sign_creation(
        &self,
        created_task_count: u64,
        name: &str,
        edit: impl FnOnce(&mut TaskSpec),
    ) -> Signed<TaskRequest> {
        let mut spec = TaskSpec::from_parameters(name, self.trust.task.parameters());
        edit(&mut spec);
        self.sign_task_request(TaskRequest::Create {
            deployment_id: self.trust.task.deployment_id(),
            created_task_count,
            spec,
            round_settings: Self::ROUND_SETTINGS,
        })
    }

    /// Returns this deployment's keys with the trust of a created task.
    #[must_use]
    pub fn for_task(&self, definition: &TaskDefinition) -> Self {
        let trust = (self.trust.for_task(definition)).expect("the chain has the task's link");
        Self {
            trust,
            ..self.clone()
        }
    }
}
