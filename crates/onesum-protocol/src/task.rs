//! The task: the parameters and keys that stay fixed over the rounds of an epoch.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use onesum_crypto::{Layout, LayoutError};
use serde::{Deserialize, Serialize};

use crate::{
    Digest, Epoch, EpochChain, Hashable, PublicKey, RoundNumber, SignedEpoch, Version, v1,
};

/// The fewest members whose sum is ever released. A task's `min_member_count` can only raise it.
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

/// The parameters of a task. [`Task::new`] validates them.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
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
    pub schema_digest: Option<Digest>,
    /// The key that signs device credentials.
    pub enrolment_key: PublicKey,
    /// The replicas' voting keys, by replica index.
    pub voting_keys: [PublicKey; REPLICA_COUNT],
    /// The fewest members whose sum is released: from [`MIN_MEMBER_COUNT`] to `max_clients`.
    pub min_member_count: u32,
    /// The Euclidean norm to which devices clip their updates, if any.
    pub norm_bound: Option<u64>,
    /// The first round of this task. Earlier ones belong to others: see [`Task::for_round`].
    pub first_round: RoundNumber,
}

impl Hashable for TaskParameters {
    const CONTEXT: &'static str = "onesum v2 task";
}

/// A validated task at one epoch, with those before it. It serializes as epoch 0.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "TaskTable", into = "TaskTable")]
pub struct Task {
    parameters: TaskParameters,
    layout: Layout,
    digest: Digest,
    version: Version,
    /// The link that begins this task, unless it is a trust file's.
    link: Option<Arc<SignedEpoch>>,
    /// The preceding epoch. Before epoch 0 comes the version 1 task, if `first_round` is above 1.
    predecessor: Option<Arc<Self>>,
}

impl Task {
    /// Validates `parameters` as a version 2 task.
    pub fn new(parameters: TaskParameters) -> Result<Self, TaskError> {
        Self::with_version(parameters, Version::V2)
    }

    pub(crate) fn with_version(
        parameters: TaskParameters,
        version: Version,
    ) -> Result<Self, TaskError> {
        let TaskParameters {
            dimension,
            value_bits,
            max_clients,
            selection_ppm,
            min_member_count,
            norm_bound,
            first_round,
            ..
        } = parameters;
        if max_clients < MIN_MEMBER_COUNT {
            return Err(TaskError::MaxClientsBelowFloor(max_clients));
        }
        if !(MIN_MEMBER_COUNT..=max_clients).contains(&min_member_count) {
            return Err(TaskError::MinMemberCountOutOfRange {
                min_member_count,
                max_clients,
            });
        }
        if first_round < RoundNumber::FIRST {
            return Err(TaskError::FirstRoundZero);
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
        let layout = Layout::new(dimension as usize, value_bits, max_clients, norm_bound)?;
        let predecessor = first_round.previous().map(|_| v1::build_task(&parameters));
        Ok(Self {
            digest: match version {
                Version::V1 => v1::hash_task(&parameters),
                Version::V2 => parameters.digest(),
            },
            predecessor: predecessor.transpose()?.map(Arc::new),
            link: None,
            parameters,
            layout,
            version,
        })
    }

    /// Returns the task of the epoch that the verified `link` begins.
    pub(crate) fn append_epoch(&self, link: &SignedEpoch) -> Self {
        Self {
            parameters: link.epoch.parameters.clone(),
            digest: link.epoch.digest(),
            link: Some(Arc::new(link.clone())),
            predecessor: Some(Arc::new(self.clone())),
            ..self.clone()
        }
    }

    /// The protocol version.
    pub fn version(&self) -> Version {
        self.version
    }

    /// Returns the task that `round` belongs to: the latest whose `first_round` is not above it.
    /// Before epoch 0, that is the version 1 task with the same remaining parameters.
    pub fn for_round(&self, round: RoundNumber) -> &Self {
        let mut tasks = self.iterate_backwards();
        (tasks.find(|task| task.parameters.first_round <= round || task.predecessor.is_none()))
            .unwrap_or(self)
    }

    /// Returns epoch 0: the trust file's task.
    pub fn root(&self) -> &Self {
        (self.iterate_backwards().find(|task| task.link.is_none())).unwrap_or(self)
    }

    /// What began this epoch, unless it is epoch 0.
    pub fn epoch(&self) -> Option<&Epoch> {
        self.link.as_ref().map(|link| &link.epoch)
    }

    /// The number of epochs after the trust file's task.
    pub fn epoch_number(&self) -> u64 {
        self.iterate_backwards().filter_map(Self::epoch).count() as u64
    }

    /// The epoch's `recovery_count`, which is 0 in epoch 0.
    pub fn recovery_count(&self) -> u64 {
        self.epoch().map_or(0, |epoch| epoch.recovery_count)
    }

    /// Returns the links from epoch 1 to this one.
    pub fn to_chain(&self) -> EpochChain {
        let links = self
            .iterate_backwards()
            .map_while(|task| task.link.as_deref());
        let mut links: Vec<_> = links.cloned().collect();
        links.reverse();
        EpochChain(links)
    }

    /// Whether `task_digest` is that of this task or of one before it.
    pub fn descends_from(&self, task_digest: Digest) -> bool {
        self.find_task(task_digest).is_some()
    }

    /// Returns this task or the one before it that has `task_digest`.
    pub(crate) fn find_task(&self, task_digest: Digest) -> Option<&Self> {
        (self.iterate_backwards()).find(|task| task.digest == task_digest)
    }

    /// Returns the latest epoch whose [gap](Epoch::gap) contains `round`.
    pub fn find_gap(&self, round: RoundNumber) -> Option<&Epoch> {
        (self.iterate_backwards().filter_map(Self::epoch))
            .find(|epoch| epoch.gap().contains(&round))
    }

    /// Counts the rounds before `round` that are in no gap.
    pub fn count_rounds_before(&self, mut round: RoundNumber) -> u64 {
        let mut round_count = 0;
        for epoch in self.iterate_backwards().filter_map(Self::epoch) {
            round_count += round.0.saturating_sub(epoch.parameters.first_round.0);
            round = round.min(epoch.gap_start);
        }
        round_count + round.0.saturating_sub(1)
    }

    /// Returns the round that is `round_count` before `round`, not counting the rounds in gaps.
    pub fn count_back(&self, mut round: RoundNumber, mut round_count: u64) -> Option<RoundNumber> {
        for epoch in self.iterate_backwards().filter_map(Self::epoch) {
            if round > epoch.gap_start {
                let available_count = round.0.saturating_sub(epoch.parameters.first_round.0);
                if round_count <= available_count {
                    break;
                }
                (round, round_count) = (epoch.gap_start, round_count - available_count);
            }
        }
        (round.0.checked_sub(round_count).map(RoundNumber)).filter(|round| round.0 > 0)
    }

    fn iterate_backwards(&self) -> impl Iterator<Item = &Self> {
        std::iter::successors(Some(self), |task| task.predecessor.as_deref())
    }

    /// The parameters. A version 1 task has the lowest floor, no norm bound and `first_round` 1.
    pub fn parameters(&self) -> &TaskParameters {
        &self.parameters
    }

    /// How updates are packed into a version 2 upload. See also [`v1::build_layout`].
    pub fn layout(&self) -> &Layout {
        &self.layout
    }

    /// The digest that binds every signed message to this task.
    pub fn digest(&self) -> Digest {
        self.digest
    }

    /// Whether a set of `member_count` members may be released.
    pub fn is_releasable(&self, member_count: u32) -> bool {
        (self.parameters.min_member_count..=self.parameters.max_clients).contains(&member_count)
    }
}

/// A task as the trust file writes it. Version 1 has none of the three keys that version 2 added.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct TaskTable {
    dimension: u32,
    value_bits: u32,
    max_clients: u32,
    selection_ppm: u32,
    #[serde(skip_serializing_if = "Option::is_none")]
    schema_digest: Option<Digest>,
    enrolment_key: PublicKey,
    voting_keys: [PublicKey; REPLICA_COUNT],
    #[serde(skip_serializing_if = "Option::is_none")]
    min_member_count: Option<u32>,
    #[serde(skip_serializing_if = "Option::is_none")]
    norm_bound: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    first_round: Option<RoundNumber>,
}

impl TryFrom<TaskTable> for Task {
    type Error = TaskError;

    fn try_from(table: TaskTable) -> Result<Self, TaskError> {
        let version = match (table.min_member_count, table.first_round, table.norm_bound) {
            (None, None, None) => Version::V1,
            (Some(_), Some(_), _) => Version::V2,
            _ => return Err(TaskError::Incomplete),
        };
        let parameters = TaskParameters {
            dimension: table.dimension,
            value_bits: table.value_bits,
            max_clients: table.max_clients,
            selection_ppm: table.selection_ppm,
            schema_digest: table.schema_digest,
            enrolment_key: table.enrolment_key,
            voting_keys: table.voting_keys,
            norm_bound: table.norm_bound,
            min_member_count: table.min_member_count.unwrap_or(MIN_MEMBER_COUNT),
            first_round: table.first_round.unwrap_or(RoundNumber::FIRST),
        };
        Self::with_version(parameters, version)
    }
}

impl From<Task> for TaskTable {
    fn from(task: Task) -> Self {
        let task = task.root();
        let (parameters, is_version_2) = (&task.parameters, task.version == Version::V2);
        Self {
            dimension: parameters.dimension,
            value_bits: parameters.value_bits,
            max_clients: parameters.max_clients,
            selection_ppm: parameters.selection_ppm,
            schema_digest: parameters.schema_digest,
            enrolment_key: parameters.enrolment_key,
            voting_keys: parameters.voting_keys,
            norm_bound: parameters.norm_bound,
            min_member_count: is_version_2.then_some(parameters.min_member_count),
            first_round: is_version_2.then_some(parameters.first_round),
        }
    }
}

/// Why task parameters are unusable.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum TaskError {
    #[error("max_clients is {0}, but a round needs at least {MIN_MEMBER_COUNT} members")]
    MaxClientsBelowFloor(u32),
    #[error(
        "min_member_count is {min_member_count}; expected {MIN_MEMBER_COUNT} to max_clients, which is {max_clients}"
    )]
    MinMemberCountOutOfRange {
        min_member_count: u32,
        max_clients: u32,
    },
    #[error("first_round is 0; rounds count from 1")]
    FirstRoundZero,
    #[error("a version 2 task needs both min_member_count and first_round")]
    Incomplete,
    #[error("selection_ppm is {0}; expected 1 to {SELECT_ALL_PPM}")]
    SelectionRateOutOfRange(u32),
    #[error("{key} in {field} is repeated or is not a strong Ed25519 public key")]
    UnusableKey { field: &'static str, key: PublicKey },
    #[error(transparent)]
    Layout(#[from] LayoutError),
}
