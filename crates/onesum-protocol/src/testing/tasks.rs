//! A delegate without limits, and the tasks that it creates.

use super::{Fixture, derive_key};
use crate::catalogue::TaskVersion;
use crate::{
    Delegate, FIRST_TASK_NAME, RoundNumber, RoundSettings, Signed, SignedPolicy, TaskDefinition,
    TaskRequest, TaskSpec,
};

impl Fixture {
    /// The settings of a created task, whose rounds end only when a test closes them.
    pub const ROUND_SETTINGS: RoundSettings = RoundSettings {
        round_seconds: 3_600,
        retained_rounds: 480,
        target_member_count: None,
        max_round_seconds: None,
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

    /// Returns version 1 of a task that is created under the last link, with this one's parameters after `edit`.
    pub fn define_task(
        &self,
        created_task_count: u64,
        name: &str,
        edit: impl FnOnce(&mut TaskSpec),
    ) -> TaskVersion {
        let mut spec = TaskSpec::from_parameters(name, self.trust.task.parameters());
        edit(&mut spec);
        TaskVersion {
            first_round: RoundNumber::FIRST,
            definition: TaskDefinition {
                first_spec_digest: spec.compute_digest().expect("the test's spec is valid"),
                created_task_count,
                link_digest: (self.trust.task.link_digest()).expect("the task has a genesis"),
                spec,
            },
        }
    }

    /// Returns this deployment's keys with the trust of the task that has `versions`.
    #[must_use]
    pub fn for_versions(&self, versions: &[TaskVersion]) -> Self {
        self.with_trust((self.trust.for_versions(versions)).expect("the chain has the task's link"))
    }

    /// Returns this task with another version from `first_round` on, which `edit` makes from the latest.
    #[must_use]
    pub fn reshape_task(&self, first_round: u64, edit: impl FnOnce(&mut TaskSpec)) -> Self {
        let task = &self.trust.task;
        let original = TaskSpec::from_parameters(FIRST_TASK_NAME, task.parameters());
        let latest = task
            .versions()
            .last()
            .map(|latest| latest.definition.clone());
        let mut definition = latest
            .unwrap_or_else(|| TaskDefinition::for_first_task(task.deployment_id(), original));
        definition.spec.version += 1;
        edit(&mut definition.spec);
        let first_round = RoundNumber(first_round);
        self.for_versions(
            &[
                task.versions(),
                &[TaskVersion {
                    first_round,
                    definition,
                }],
            ]
            .concat(),
        )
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
