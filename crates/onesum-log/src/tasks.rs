//! The commands that create, reshape, retire and delete tasks.

use borsh::{BorshDeserialize, BorshSerialize};
use onesum_protocol::{
    Delegate, Digest, MAX_TASK_COUNT, RoundNumber, Signed, TaskDefinition, TaskId, TaskRequest,
    TaskSpec, Vote, get_round_range,
};

use crate::{CommandError, LogState, SeedShare, TaskState, VerifiedState};

/// What the log knows about a task that a delegate created.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TaskPlan {
    /// Its spec is that of the rounds that are described from now on.
    pub definition: TaskDefinition,
    /// The spec before the last reshape, while a described round still has it.
    pub previous_spec: Option<TaskSpec>,
    /// Once the task is retired, no round after this one is described.
    pub last_round: Option<RoundNumber>,
}

impl TaskState {
    /// Returns the definition of a created task's described `round`.
    pub fn find_definition(&self, round: RoundNumber) -> Option<TaskDefinition> {
        let plan = self.plan.as_ref()?;
        let descriptor = (self.descriptors.iter()).find(|descriptor| descriptor.round == round)?;
        let mut definition = plan.definition.clone();
        if descriptor.spec_digest != self.spec_digest {
            definition.spec = plan.previous_spec.clone()?;
        }
        Some(definition)
    }

    /// Whether the task is retired, and has no round left.
    pub fn has_ended(&self) -> bool {
        self.get_last_round().is_some() && self.descriptors.is_empty()
    }

    pub(crate) fn get_last_round(&self) -> Option<RoundNumber> {
        self.plan.as_ref()?.last_round
    }

    /// Drops the previous spec once no described round has it.
    pub(crate) fn drop_unused_spec(&mut self) {
        let is_used = (self.descriptors.iter()).any(|held| held.spec_digest != self.spec_digest);
        if let Some(plan) = self.plan.as_mut().filter(|_| !is_used) {
            plan.previous_spec = None;
        }
    }
}

impl LogState {
    /// Returns the id of the created task with `name`.
    pub fn find_task(&self, name: &str) -> Option<TaskId> {
        (self.list_names().find(|(_, held)| *held == name)).map(|(task_id, _)| task_id)
    }

    /// Returns what members sign to give the task of `request` its selection seeds, if `request`
    /// validly creates one.
    pub fn to_creation_share(
        &self,
        request: &Signed<TaskRequest>,
    ) -> Result<SeedShare, CommandError> {
        let task_id = self.clone().change_task(request)?;
        (!self.tasks.contains_key(&task_id))
            .then(|| SeedShare::for_creation(task_id))
            .ok_or(TaskChangeError::NoCreation.into())
    }

    /// Applies `request` without describing any round, and returns the id of its task.
    fn change_task(&mut self, request: &Signed<TaskRequest>) -> Result<TaskId, TaskChangeError> {
        let delegate = (self.list_delegates().iter())
            .find(|delegate| request.verify(&[delegate.key]).is_ok())
            .ok_or(TaskChangeError::Unauthorized)?
            .clone();
        match request.statement {
            TaskRequest::Create {
                deployment_id,
                created_task_count,
                ref spec,
            } => {
                if deployment_id != self.roster.deployment_id {
                    return Err(TaskChangeError::Unauthorized);
                }
                if created_task_count != self.created_task_count {
                    let created_task_count = self.created_task_count;
                    return Err(TaskChangeError::OtherTaskCount { created_task_count });
                }
                self.create_task(&delegate, spec)
            }
            TaskRequest::Reshape { task_id, ref spec } => {
                let spec_digest = check_spec(&delegate, spec)?;
                let task =
                    self.get_created_task(&delegate, task_id, spec.version.wrapping_sub(1))?;
                let (latest_digest, plan) = task;
                if plan.previous_spec.is_some() {
                    return Err(TaskChangeError::ReshapePending);
                }
                if spec.name != plan.definition.spec.name {
                    return Err(TaskChangeError::OtherName);
                }
                plan.previous_spec =
                    Some(std::mem::replace(&mut plan.definition.spec, spec.clone()));
                *latest_digest = spec_digest;
                Ok(task_id)
            }
            TaskRequest::Retire { task_id, version } => {
                let last_described = (self.tasks.get(&task_id))
                    .and_then(|task| Some(task.descriptors.last()?.round));
                let (_, plan) = self.get_created_task(&delegate, task_id, version)?;
                plan.last_round = Some(last_described.unwrap_or(RoundNumber(0)));
                Ok(task_id)
            }
        }
    }

    fn create_task(
        &mut self,
        delegate: &Delegate,
        spec: &TaskSpec,
    ) -> Result<TaskId, TaskChangeError> {
        let spec_digest = check_spec(delegate, spec)?;
        if spec.version != 1 {
            return Err(TaskChangeError::OtherVersion { version: 0 });
        }
        if self.find_task(&spec.name).is_some() {
            return Err(TaskChangeError::NameInUse);
        }
        let own_tasks =
            (self.list_names()).filter(|(_, name)| name.starts_with(&delegate.name_prefix));
        if own_tasks.count() >= delegate.max_task_count as usize {
            return Err(TaskChangeError::LimitExceeded("max_task_count".into()));
        }
        if self.tasks.len() >= MAX_TASK_COUNT {
            return Err(TaskChangeError::TooManyTasks);
        }
        let definition = TaskDefinition {
            first_spec_digest: spec_digest,
            created_task_count: self.created_task_count,
            link_digest: self.link_digest,
            spec: spec.clone(),
        };
        let task_id = definition.compute_id();
        let task = TaskState {
            spec_digest,
            next_round: *get_round_range(self.recovery_count).start(),
            descriptors: Vec::new(),
            release: None,
            last_outcome_digest: Digest::default(),
            has_outcome: false,
            plan: Some(TaskPlan {
                definition,
                previous_spec: None,
                last_round: None,
            }),
        };
        self.tasks.insert(task_id, task);
        self.created_task_count = self.created_task_count.saturating_add(1);
        Ok(task_id)
    }

    /// Returns the latest spec digest and the plan of a task that `delegate` may change at `version`.
    fn get_created_task(
        &mut self,
        delegate: &Delegate,
        task_id: TaskId,
        version: u32,
    ) -> Result<(&mut Digest, &mut TaskPlan), TaskChangeError> {
        let task = (self.tasks.get_mut(&task_id)).ok_or(TaskChangeError::NotCreated)?;
        let plan = task.plan.as_mut().ok_or(TaskChangeError::NotCreated)?;
        let latest = &plan.definition.spec;
        if !latest.name.starts_with(&delegate.name_prefix) {
            return Err(TaskChangeError::LimitExceeded("name_prefix".into()));
        }
        if plan.last_round.is_some() {
            return Err(TaskChangeError::Retired);
        }
        if version != latest.version {
            let version = latest.version;
            return Err(TaskChangeError::OtherVersion { version });
        }
        Ok((&mut task.spec_digest, plan))
    }

    /// Removes a task that has ended.
    pub(crate) fn delete_task(&mut self, task_id: TaskId) -> Result<(), CommandError> {
        let task = self
            .tasks
            .remove(&task_id)
            .ok_or(CommandError::UnknownTask)?;
        (task.has_ended().then_some(())).ok_or(TaskChangeError::NotEnded.into())
    }

    fn list_names(&self) -> impl Iterator<Item = (TaskId, &str)> {
        (self.tasks.iter())
            .filter_map(|(id, task)| Some((*id, task.plan.as_ref()?.definition.spec.name.as_str())))
    }
}

impl VerifiedState {
    /// Applies `request` to `next`. Only a creation has `seed_shares`.
    pub(crate) fn apply_task_request(
        &self,
        next: &mut LogState,
        request: &Signed<TaskRequest>,
        seed_shares: &[Vote],
    ) -> Result<(), CommandError> {
        let task_id = next.change_task(request)?;
        if self.state().tasks.contains_key(&task_id) {
            return (seed_shares.is_empty().then_some(()))
                .ok_or(TaskChangeError::NoCreation.into());
        }
        self.verify_member_votes(seed_shares, &SeedShare::for_creation(task_id))?;
        next.describe_rounds(crate::command::hash_seed_shares(seed_shares));
        Ok(())
    }
}

/// Returns the digest of `spec`, if it is valid and within the limits of `delegate`.
fn check_spec(delegate: &Delegate, spec: &TaskSpec) -> Result<Digest, TaskChangeError> {
    if let Some(limit) = delegate.find_exceeded_limit(spec) {
        return Err(TaskChangeError::LimitExceeded(limit.into()));
    }
    (spec.compute_digest()).map_err(|error| TaskChangeError::InvalidSpec(error.to_string()))
}

/// Why a task cannot be created, reshaped, retired or deleted.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum TaskChangeError {
    #[error("the request is not signed for this deployment by a delegate of its policy")]
    Unauthorized,
    #[error("the request exceeds the delegate's {0}")]
    LimitExceeded(String),
    #[error("the spec is invalid: {0}")]
    InvalidSpec(String),
    #[error("the deployment's created_task_count is {created_task_count}")]
    OtherTaskCount { created_task_count: u64 },
    #[error("the version of the task's latest spec is {version}")]
    OtherVersion { version: u32 },
    #[error("another task has this name")]
    NameInUse,
    #[error("a reshape cannot change the task's name")]
    OtherName,
    #[error("the deployment has {MAX_TASK_COUNT} tasks; delete one first")]
    TooManyTasks,
    #[error("no task that a delegate created has this task_id")]
    NotCreated,
    #[error("a described round still has the spec before the last reshape")]
    ReshapePending,
    #[error("the task is retired")]
    Retired,
    #[error("the task is not retired, or has a round without an outcome")]
    NotEnded,
    #[error("only a request that creates a task has seed shares")]
    NoCreation,
}
