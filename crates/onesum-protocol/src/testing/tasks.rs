//! A delegate without limits, and the tasks that it creates.

use super::{Fixture, derive_key};
use crate::{
    Delegate, MIN_MEMBER_COUNT, SELECT_ALL_PPM, Signed, SignedPolicy, TaskDefinition, TaskRequest,
    TaskSpec, UrlKey,
};

impl Fixture {
    /// Signs the next policy, in which the signer of [`Self::sign_task_request`] may create any task.
    pub fn sign_delegation(&self) -> SignedPolicy {
        let delegate = Delegate {
            key: derive_key("delegate", 0).public_key(),
            name_prefix: String::new(),
            max_task_count: u32::MAX,
            max_dimension: u32::MAX,
            max_clients: u32::MAX,
            max_selection_ppm: SELECT_ALL_PPM,
            min_member_count: MIN_MEMBER_COUNT,
        };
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
        })
    }

    /// Returns this deployment's keys with the trust of a created task, which has its own `url_key`.
    #[must_use]
    pub fn for_task(&self, definition: &TaskDefinition) -> Self {
        let mut trust = (self.trust.for_task(definition)).expect("the chain has the task's link");
        let id_bytes = definition.compute_id().0.0;
        trust.url_key = Some(UrlKey(std::array::from_fn(|index| id_bytes[index])));
        Self {
            trust,
            ..self.clone()
        }
    }
}
