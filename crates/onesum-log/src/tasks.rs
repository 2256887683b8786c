//! The commands that create, reshape, retire and delete tasks.

use borsh::{BorshDeserialize, BorshSerialize};
use onesum_protocol::{
    Delegate, Digest, FIRST_TASK_NAME, MAX_DELETED_TASK_COUNT, MAX_TASK_COUNT, RoundNumber,
    RoundSettings, Signed, TaskDefinition, TaskId, TaskRequest, TaskSpec, Vote, get_round_range,
};

use crate::{CommandError, LogState, SeedShare, TaskState, VerifiedState};

/// The first task has the settings of the cluster map.
const UNUSED_SETTINGS: RoundSettings = RoundSettings::new(1, 1);

/// What the log knows about a task that a delegate created or reshaped.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TaskPlan {
    /// Its spec is that of the rounds that are described from now on.
    pub definition: TaskDefinition,
    /// The spec before the last reshape, while a described round still has it.
    pub previous_spec: Option<TaskSpec>,
    /// The settings that the delegate gave the task.
    pub round_settings: RoundSettings,
}

impl TaskState {
    /// Returns the definition of a described `round`, unless it has the trust file's spec.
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
        self.last_round.is_some() && self.descriptors.is_empty()
    }

    /// The name of the task. A task of the genesis has [`FIRST_TASK_NAME`].
    pub fn name(&self) -> &str {
        (self.plan.as_ref()).map_or(FIRST_TASK_NAME, |plan| &plan.definition.spec.name)
    }

    /// The version of the latest spec. The trust file's is 1.
    pub fn spec_version(&self) -> u32 {
        (self.plan.as_ref()).map_or(1, |plan| plan.definition.spec.version)
    }

    /// Whether a delegate created the task, so that it is not the trust file's.
    pub fn is_created(&self) -> bool {
        (self.plan.as_ref()).is_some_and(|plan| !plan.definition.is_first_task())
    }

    fn is_reshape_pending(&self) -> bool {
        (self.descriptors.iter()).any(|held| held.spec_digest != self.spec_digest)
    }

    fn replace_spec(&mut self, task_id: TaskId, spec: &TaskSpec) -> Result<(), TaskChangeError> {
        if self.is_reshape_pending() {
            return Err(TaskChangeError::ReshapePending);
        }
        if spec.name != self.name() {
            return Err(TaskChangeError::OtherName);
        }
        let Some(plan) = &mut self.plan else {
            self.plan = Some(TaskPlan {
                definition: TaskDefinition::for_first_task(task_id.0, spec.clone()),
                previous_spec: None,
                round_settings: UNUSED_SETTINGS,
            });
            return Ok(());
        };
        // A device checks a model's assignment before it has its round's certified descriptor.
        if spec.trainer_keys != plan.definition.spec.trainer_keys {
            return Err(TaskChangeError::OtherTrainers);
        }
        plan.previous_spec = Some(std::mem::replace(&mut plan.definition.spec, spec.clone()));
        Ok(())
    }

    /// Drops the previous spec once no described round has it.
    pub(crate) fn drop_unused_spec(&mut self) {
        let is_used = self.is_reshape_pending();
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
        let task_id = self.check_task_request(request)?;
        (!self.tasks.contains_key(&task_id))
            .then(|| SeedShare::for_creation(task_id))
            .ok_or(TaskChangeError::NoCreation.into())
    }

    /// Returns the id of the task of `request`, if the request is valid in this state.
    pub fn check_task_request(
        &self,
        request: &Signed<TaskRequest>,
    ) -> Result<TaskId, TaskChangeError> {
        self.clone().change_task(request)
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
                round_settings,
            } => {
                if deployment_id != self.roster.deployment_id {
                    return Err(TaskChangeError::Unauthorized);
                }
                if created_task_count != self.created_task_count {
                    let created_task_count = self.created_task_count;
                    return Err(TaskChangeError::OtherTaskCount { created_task_count });
                }
                self.create_task(&delegate, spec, round_settings)
            }
            TaskRequest::Reshape { task_id, ref spec } => {
                let spec_digest = check_spec(&delegate, spec)?;
                let task =
                    self.get_active_task(&delegate, task_id, spec.version.wrapping_sub(1))?;
                task.replace_spec(task_id, spec)?;
                task.spec_digest = spec_digest;
                Ok(task_id)
            }
            TaskRequest::Retire { task_id, version } => {
                let task = self.get_active_task(&delegate, task_id, version)?;
                let last_described = task.descriptors.last().map(|last| last.round);
                task.last_round = Some(last_described.unwrap_or(RoundNumber(0)));
                Ok(task_id)
            }
        }
    }

    fn create_task(
        &mut self,
        delegate: &Delegate,
        spec: &TaskSpec,
        round_settings: RoundSettings,
    ) -> Result<TaskId, TaskChangeError> {
        let spec_digest = check_spec(delegate, spec)?;
        if round_settings.round_seconds == 0 || round_settings.retained_rounds == 0 {
            let reason = "round_seconds and retained_rounds must be at least 1";
            return Err(TaskChangeError::InvalidSpec(reason.into()));
        }
        (round_settings.validate(spec.min_member_count, spec.max_clients))
            .map_err(|error| TaskChangeError::InvalidSpec(error.to_string()))?;
        if spec.version != 1 {
            return Err(TaskChangeError::OtherVersion { version: 0 });
        }
        if spec.name == FIRST_TASK_NAME || self.find_task(&spec.name).is_some() {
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
        if self.tasks.len() + self.deleted_tasks.len() >= MAX_DELETED_TASK_COUNT {
            return Err(TaskChangeError::TooManyDeletedTasks);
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
                round_settings,
            }),
            last_round: None,
        };
        self.tasks.insert(task_id, task);
        self.created_task_count = self.created_task_count.saturating_add(1);
        Ok(task_id)
    }

    /// Returns a task that `delegate` may change at `version`.
    fn get_active_task(
        &mut self,
        delegate: &Delegate,
        task_id: TaskId,
        version: u32,
    ) -> Result<&mut TaskState, TaskChangeError> {
        let task = (self.tasks.get_mut(&task_id)).ok_or(TaskChangeError::UnknownTask)?;
        if !task.name().starts_with(&delegate.name_prefix) {
            return Err(TaskChangeError::LimitExceeded("name_prefix".into()));
        }
        if task.last_round.is_some() {
            return Err(TaskChangeError::Retired);
        }
        if version != task.spec_version() {
            let version = task.spec_version();
            return Err(TaskChangeError::OtherVersion { version });
        }
        Ok(task)
    }

    /// Removes a created task that has ended. The first task stays, since its ledger mark is the deployment's.
    pub(crate) fn delete_task(&mut self, task_id: TaskId) -> Result<(), CommandError> {
        let task = self
            .tasks
            .remove(&task_id)
            .ok_or(CommandError::UnknownTask)?;
        match (task.has_ended(), task.is_created()) {
            (false, _) => Err(TaskChangeError::NotEnded.into()),
            (true, false) => Err(TaskChangeError::NotCreated.into()),
            (true, true) => {
                self.deleted_tasks.push((task_id, task.next_round));
                Ok(())
            }
        }
    }

    fn list_names(&self) -> impl Iterator<Item = (TaskId, &str)> {
        let created = self.tasks.iter().filter(|(_, task)| task.is_created());
        created.map(|(id, task)| (*id, task.name()))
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
    #[error("the deployment has {MAX_TASK_COUNT} tasks, which is the limit; retire one first")]
    TooManyTasks,
    #[error(
        "the deployment has had {MAX_DELETED_TASK_COUNT} tasks since its last link, which is the limit; any roster change, such as `onesum rotate-owner-keys`, resets the count"
    )]
    TooManyDeletedTasks,
    #[error("the log has no task with this task_id")]
    UnknownTask,
    #[error("the task `{FIRST_TASK_NAME}` cannot be deleted")]
    NotCreated,
    #[error("a described round still has the spec before the last reshape")]
    ReshapePending,
    #[error("the task is retired")]
    Retired,
    #[error("the task is not retired, or has a round without an outcome")]
    NotEnded,
    #[error("only a request that creates a task has seed shares")]
    NoCreation,
    #[error("a reshape cannot change the task's trainer_keys, nor whether it has models")]
    OtherTrainers,
}
