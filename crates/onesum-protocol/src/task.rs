//! The task: the parameters and keys that stay fixed over all rounds.

use borsh::{BorshDeserialize, BorshSerialize};
use onesum_crypto::LayoutError;
use onesum_crypto::v1::Layout;
use serde::{Deserialize, Serialize};

use crate::{Digest, Hashable, PublicKey};

/// The fewest members whose sum is ever released. It is not configurable.
pub const MIN_MEMBER_COUNT: u32 = 1_000;

/// The number of enclave replicas.
pub const REPLICA_COUNT: usize = 4;

/// Votes per decision. Two quorums share two replicas, so one rolled-back replica cannot cause
/// two conflicting decisions.
pub const QUORUM_SIZE: usize = 3;

/// The largest memory cap that clients accept in an enclave identity.
pub const ENCLAVE_MEMORY_CAP_BYTES: u64 = 64_000_000;

/// A replica describes this many rounds after its last outcome, so uploads go on while it is down.
pub const DESCRIPTOR_LOOKAHEAD: u64 = 8;

/// The selection rate at which every enrolled device may join every round.
pub const SELECT_ALL_PPM: u32 = 1_000_000;

/// A task as it is written in the trust file. [`Task::new`] validates it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TaskParameters {
    /// The number of values in an update.
    pub dimension: u32,
    /// The width of each signed value.
    pub value_bits: u32,
    /// The most members in one round.
    pub max_clients: u32,
    /// Devices selected for a round, per million.
    pub selection_ppm: u32,
    /// The digest of the model schema that gives the values their meaning, if the task has one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub schema_digest: Option<Digest>,
    /// The key that signs device credentials.
    pub enrolment_key: PublicKey,
    /// The replicas' voting keys, by replica index.
    pub voting_keys: [PublicKey; REPLICA_COUNT],
}

impl Hashable for TaskParameters {
    const CONTEXT: &'static str = "onesum v1 task";
}

/// A validated task.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "TaskParameters", into = "TaskParameters")]
pub struct Task {
    parameters: TaskParameters,
    layout: Layout,
    digest: Digest,
}

impl Task {
    /// Validates `parameters`.
    pub fn new(parameters: TaskParameters) -> Result<Self, TaskError> {
        let TaskParameters {
            dimension,
            value_bits,
            max_clients,
            selection_ppm,
            ..
        } = parameters;
        if max_clients < MIN_MEMBER_COUNT {
            return Err(TaskError::MaxClientsBelowFloor(max_clients));
        }
        if !(1..=SELECT_ALL_PPM).contains(&selection_ppm) {
            return Err(TaskError::SelectionRateOutOfRange(selection_ppm));
        }
        let mut keys = parameters.voting_keys.to_vec();
        keys.push(parameters.enrolment_key);
        for (index, key) in keys.iter().enumerate() {
            if !key.is_strong() || keys[..index].contains(key) {
                let field = match index {
                    REPLICA_COUNT => "enrolment_key",
                    _ => "voting_keys",
                };
                return Err(TaskError::UnusableKey { field, key: *key });
            }
        }
        let layout = Layout::new(dimension as usize, value_bits, max_clients)?;
        Ok(Self {
            digest: parameters.digest(),
            parameters,
            layout,
        })
    }

    /// The parameters that the digest covers.
    pub fn parameters(&self) -> &TaskParameters {
        &self.parameters
    }

    /// How updates are packed into an upload.
    pub fn layout(&self) -> &Layout {
        &self.layout
    }

    /// The digest that binds every signed message to this task.
    pub fn digest(&self) -> Digest {
        self.digest
    }

    /// Whether a set of `member_count` members may be released.
    pub fn is_releasable(&self, member_count: u32) -> bool {
        (MIN_MEMBER_COUNT..=self.parameters.max_clients).contains(&member_count)
    }
}

impl TryFrom<TaskParameters> for Task {
    type Error = TaskError;

    fn try_from(parameters: TaskParameters) -> Result<Self, TaskError> {
        Self::new(parameters)
    }
}

impl From<Task> for TaskParameters {
    fn from(task: Task) -> Self {
        task.parameters
    }
}

/// Why task parameters are unusable.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum TaskError {
    #[error("max_clients is {0}, but a round needs at least {MIN_MEMBER_COUNT} members")]
    MaxClientsBelowFloor(u32),
    #[error("selection_ppm is {0}; expected 1 to {SELECT_ALL_PPM}")]
    SelectionRateOutOfRange(u32),
    #[error("{key} in {field} is repeated or is not a strong Ed25519 public key")]
    UnusableKey { field: &'static str, key: PublicKey },
    #[error(transparent)]
    Layout(#[from] LayoutError),
}
