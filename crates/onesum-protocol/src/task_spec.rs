//! The tasks that a delegate creates after the genesis, and the limits within which it may do so.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::reshape::Shape;
use crate::{
    Arm, Digest, Hashable, PublicKey, RoundNumber, TaskError, TaskId, TaskParameters, ValueType,
};

/// The limit on the length of a task's name, in bytes.
pub const MAX_TASK_NAME_LENGTH: usize = 64;

/// The name of the trust file's task. No created task can have it.
pub const FIRST_TASK_NAME: &str = "default";

/// The limit on a task's `trainer_keys`.
pub const MAX_TRAINER_KEY_COUNT: usize = 4;

/// Checks the rule of [`TaskSpec::name`]. A name begins with a letter or a digit, so it is safe in a path.
pub fn check_task_name(name: &str) -> Result<(), TaskError> {
    let is_allowed = |byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'-' | b'_' | b'.');
    (name.len() <= MAX_TASK_NAME_LENGTH
        && name.starts_with(|first: char| first.is_ascii_alphanumeric())
        && name.bytes().all(is_allowed))
    .then_some(())
    .ok_or(TaskError::InvalidName)
}

/// One version of a created task's settings. The other fields are those of [`TaskParameters`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(missing_docs, reason = "the fields are those of `TaskParameters`")]
pub struct TaskSpec {
    /// Lowercase ASCII letters, digits, `-`, `_` and `.`. It never changes.
    #[borsh(deserialize_with = "crate::codec::read_string")]
    pub name: String,
    /// 1 at the task's creation, and one more after each reshape.
    pub version: u32,
    /// The keys that assign each round a model. Without any, rounds have no model.
    pub trainer_keys: Vec<PublicKey>,
    pub dimension: u32,
    pub value_bits: u32,
    pub norm_bound: Option<u64>,
    pub value_type: ValueType,
    pub min_member_count: u32,
    pub max_clients: u32,
    pub selection_ppm: u32,
    pub schema_digest: Option<Digest>,
    /// The least noise multiplier of that schema, in thousandths. Replicas compare it with the delegate's
    /// limit, and devices with the schema.
    pub noise_permille: u32,
    /// The part of the fleet from which each round selects. Without one, that is all of it.
    pub arm: Option<Arm>,
}

impl TaskSpec {
    /// Returns version 1 of a task without models that has `parameters`, apart from their keys.
    pub fn from_parameters(name: &str, parameters: &TaskParameters) -> Self {
        Self {
            name: name.to_owned(),
            version: 1,
            trainer_keys: Vec::new(),
            dimension: parameters.dimension,
            value_bits: parameters.value_bits,
            norm_bound: parameters.norm_bound,
            value_type: parameters.value_type,
            min_member_count: parameters.min_member_count,
            max_clients: parameters.max_clients,
            selection_ppm: parameters.selection_ppm,
            schema_digest: parameters.schema_digest,
            noise_permille: 0,
            arm: None,
        }
    }

    /// Checks every limit of a task, and returns the digest that the spec's descriptors name.
    pub fn compute_digest(&self) -> Result<Digest, TaskError> {
        Ok(self.validate(Vec::new(), PublicKey([0; 32]))?.digest)
    }

    /// Returns the task's parameters with the deployment's keys, its layout and the spec's digest.
    pub(crate) fn validate(
        &self,
        voting_keys: Vec<PublicKey>,
        enrolment_key: PublicKey,
    ) -> Result<Shape, TaskError> {
        check_task_name(&self.name)?;
        self.arm.iter().try_for_each(Arm::validate)?;
        if self.trainer_keys.len() > MAX_TRAINER_KEY_COUNT
            || !self.trainer_keys.iter().all(|key| key.is_strong())
        {
            return Err(TaskError::InvalidTrainerKeys);
        }
        let parameters = TaskParameters {
            dimension: self.dimension,
            value_bits: self.value_bits,
            max_clients: self.max_clients,
            selection_ppm: self.selection_ppm,
            schema_digest: self.schema_digest,
            enrolment_key,
            voting_keys,
            min_member_count: self.min_member_count,
            norm_bound: self.norm_bound,
            first_round: RoundNumber::FIRST,
            value_type: self.value_type,
        };
        parameters.check_cohort_limits()?;
        let layout = parameters.select_layout()?;
        parameters.check_norm_bound()?;
        let contents = (self, layout.list_parameters());
        let digest = Digest::hash_in_context("onesum v3 created task spec", &contents);
        Ok(Shape {
            spec: Some(self.clone()),
            parameters,
            layout,
            digest,
        })
    }
}

/// What a device or a server needs, besides its trust file, to take part in a created task.
///
/// It needs no signature: the task's id hashes the first three fields, and each certified descriptor
/// has that id and the digest of `spec`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TaskDefinition {
    /// The digest of the spec's version 1. The first task has its id here.
    pub first_spec_digest: Digest,
    /// The number of tasks that the deployment created before this one.
    pub created_task_count: u64,
    /// The link under which the task was created.
    pub link_digest: Digest,
    /// The spec of the rounds in question.
    pub spec: TaskSpec,
}

impl TaskDefinition {
    /// Computes the task's id, which is the same for every version of its spec.
    pub fn compute_id(&self) -> TaskId {
        if self.is_first_task() {
            return TaskId(self.first_spec_digest);
        }
        TaskId::compute(
            self.first_spec_digest,
            self.created_task_count,
            self.link_digest,
        )
    }
}

impl crate::Document for TaskDefinition {
    const NAME: &'static str = "task definition";
    const MAGIC: [u8; 4] = *b"1STD";
}

/// The settings of a task that only aggregators enforce. An operator can change them in service.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct RoundSettings {
    /// The duration of a round. It is at least 1.
    pub round_seconds: u32,
    /// How many of the latest rounds keep their sum and member list. It is at least 1.
    pub retained_rounds: u64,
    /// The members that a round selects devices for, and with which it closes early.
    pub target_member_count: Option<u32>,
    /// The longest duration of a round that is extended for too few members.
    pub max_round_seconds: Option<u32>,
}

impl RoundSettings {
    /// Returns settings without a target, and with the default extensions.
    pub const fn new(round_seconds: u32, retained_rounds: u64) -> Self {
        Self {
            round_seconds,
            retained_rounds,
            target_member_count: None,
            max_round_seconds: None,
        }
    }
}

impl crate::Document for RoundSettings {
    const NAME: &'static str = "round settings";
    const MAGIC: [u8; 4] = *b"1STS";
}

/// What a delegate signs to change the deployment's tasks. Each request is valid in only one state of its
/// task, so a replay fails.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum TaskRequest {
    /// Creates a task, and describes its first eight rounds.
    Create {
        /// The task digest of the first trust file.
        deployment_id: Digest,
        /// The number of tasks that the deployment has created so far.
        created_task_count: u64,
        /// Version 1.
        spec: TaskSpec,
        /// The settings with which the task starts.
        round_settings: RoundSettings,
    },
    /// Gives a task another spec, from the next round that is described.
    Reshape {
        /// The task.
        task_id: TaskId,
        /// The next version, with the same name.
        spec: TaskSpec,
    },
    /// Ends a task after the last round that is described.
    Retire {
        /// The task.
        task_id: TaskId,
        /// The version of its latest spec, or 1 for the first task.
        version: u32,
    },
}

impl Hashable for TaskRequest {
    const CONTEXT: &'static str = "onesum v3 task request";
}

impl crate::Document for crate::Signed<TaskRequest> {
    const NAME: &'static str = "task request";
    const MAGIC: [u8; 4] = *b"1STR";
}

/// A key that may sign a [`TaskRequest`], within the owners' limits.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Delegate {
    /// The key.
    pub key: PublicKey,
    /// It may change only the tasks whose names start with this.
    #[borsh(deserialize_with = "crate::codec::read_string")]
    pub name_prefix: String,
    /// The most such tasks that may exist after it creates one.
    pub max_task_count: u32,
    /// The highest `dimension`.
    pub max_dimension: u32,
    /// The highest `max_clients`.
    pub max_clients: u32,
    /// The highest `selection_ppm`.
    pub max_selection_ppm: u32,
    /// The lowest `min_member_count`.
    pub min_member_count: u32,
    /// The lowest `noise_permille`.
    pub min_noise_permille: u32,
}

impl Delegate {
    /// Returns a delegate that only the limits of the protocol bind.
    pub fn without_limits(key: PublicKey) -> Self {
        Self {
            key,
            name_prefix: String::new(),
            max_task_count: u32::MAX,
            max_dimension: u32::MAX,
            max_clients: u32::MAX,
            max_selection_ppm: crate::SELECT_ALL_PPM,
            min_member_count: crate::MIN_MEMBER_COUNT,
            min_noise_permille: 0,
        }
    }

    /// Returns the name of a limit that `spec` exceeds. It does not count tasks.
    pub fn find_exceeded_limit(&self, spec: &TaskSpec) -> Option<&'static str> {
        let limits = [
            ("name_prefix", spec.name.starts_with(&self.name_prefix)),
            ("max_dimension", spec.dimension <= self.max_dimension),
            ("max_clients", spec.max_clients <= self.max_clients),
            (
                "max_selection_ppm",
                spec.selection_ppm <= self.max_selection_ppm,
            ),
            (
                "min_member_count",
                spec.min_member_count >= self.min_member_count,
            ),
            (
                "min_noise_multiplier",
                spec.schema_digest.map_or(0, |_| spec.noise_permille) >= self.min_noise_permille,
            ),
        ];
        limits
            .iter()
            .find(|(_, is_met)| !is_met)
            .map(|(name, _)| *name)
    }
}
