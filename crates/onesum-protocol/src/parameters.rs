//! A task's parameters, and their limits.

use borsh::{BorshDeserialize, BorshSerialize};
use onesum_crypto::{Layout, LayoutError, LayoutOptions, TaskShape, ValueRange};
use serde::{Deserialize, Serialize};

use crate::{Digest, Hashable, PublicKey, ReplicaSet, RoundNumber, Version, legacy};

/// The fewest members whose sum is ever released. A task's `min_member_count` can only raise it.
pub const MIN_MEMBER_COUNT: u32 = 1_000;

/// The largest memory cap that clients accept in an attestation.
pub const ENCLAVE_MEMORY_CAP_BYTES: u64 = 64_000_000;

/// A replica describes this many rounds after its last outcome, so uploads go on while it is down.
pub const DESCRIPTOR_LOOKAHEAD: u64 = 8;

/// The selection rate at which every enrolled device may join every round.
pub const SELECT_ALL_PPM: u32 = 1_000_000;

/// The parameters of a task. [`Task::new`](crate::Task::new) validates them.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TaskParameters {
    /// The number of values in an update, with its scalars.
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
    /// The voting keys of four or six replicas, by replica index.
    pub voting_keys: Vec<PublicKey>,
    /// The fewest members whose sum is released: from [`MIN_MEMBER_COUNT`] to `max_clients`.
    pub min_member_count: u32,
    /// The Euclidean norm to which devices clip their updates, if any.
    pub norm_bound: Option<u64>,
    /// The first round of this task. Earlier ones belong to others: see [`Task::for_round`](crate::Task::for_round).
    pub first_round: RoundNumber,
    /// What the values are, which determines the bound that an upload proves.
    pub value_type: ValueType,
}

/// The kinds of values in an update.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum ValueType {
    /// Any integers of `value_bits`, within any `norm_bound`.
    #[default]
    Integers,
    /// See [`ValueRange::Floats`].
    Floats {
        /// The root mean square of a value at the clipping norm, in steps.
        level: u32,
        /// The number of values at the end of an update that are exact scalars.
        scalar_count: u32,
        /// The bound on their norm.
        scalar_bound: u64,
    },
    /// See [`ValueRange::NoisyFloats`].
    NoisyFloats {
        /// The deviation of one device's noise, in steps.
        level: u32,
        /// The square of the clipping norm, in steps.
        squared_radius: u64,
        /// The number of values at the end of an update that are exact scalars.
        scalar_count: u32,
        /// The bound on their norm.
        scalar_bound: u64,
    },
}

impl ValueType {
    /// The number of values at the end of an update that have a run of their own.
    pub fn scalar_count(self) -> usize {
        match self {
            Self::Integers => 0,
            Self::Floats { scalar_count, .. } | Self::NoisyFloats { scalar_count, .. } => {
                scalar_count as usize
            }
        }
    }
}

impl Hashable for TaskParameters {
    const CONTEXT: &'static str = "onesum v3 task";
}

impl TaskParameters {
    /// Checks every limit of `version`, and returns the layout of uploads.
    pub(crate) fn validate(&self, version: Version) -> Result<Layout, TaskError> {
        self.check_cohort_limits()?;
        let first_round = self.first_round;
        if first_round < RoundNumber::FIRST {
            return Err(TaskError::FirstRoundZero);
        }
        let is_version_3 = version == Version::V3;
        if is_version_3 && first_round != RoundNumber::FIRST {
            return Err(TaskError::LateFirstRound(first_round));
        }
        let key_count = self.voting_keys.len();
        match ReplicaSet::from_count(key_count) {
            Ok(ReplicaSet::ThreeOfFour) => {}
            Ok(ReplicaSet::FourOfSix) if is_version_3 => {}
            _ => return Err(TaskError::VotingKeyCount(key_count)),
        }
        let keys = [&self.voting_keys[..], &[self.enrolment_key]].concat();
        for (index, key) in keys.iter().enumerate() {
            if !key.is_strong() || keys[..index].contains(key) {
                let field = if index == key_count {
                    "enrolment_key"
                } else {
                    "voting_keys"
                };
                return Err(TaskError::UnusableKey { field, key: *key });
            }
        }
        let layout = self.select_layout()?;
        if !is_version_3 {
            if self.value_type != ValueType::Integers {
                return Err(TaskError::FloatParameters);
            }
            legacy::build_layout(self)?;
        }
        Ok(layout)
    }

    pub(crate) fn check_cohort_limits(&self) -> Result<(), TaskError> {
        let Self {
            max_clients,
            selection_ppm,
            min_member_count,
            ..
        } = *self;
        if max_clients < MIN_MEMBER_COUNT {
            return Err(TaskError::MaxClientsBelowFloor(max_clients));
        }
        if !(MIN_MEMBER_COUNT..=max_clients).contains(&min_member_count) {
            return Err(TaskError::MinMemberCountOutOfRange {
                min_member_count,
                max_clients,
            });
        }
        if !(1..=SELECT_ALL_PPM).contains(&selection_ppm) {
            return Err(TaskError::SelectionRateOutOfRange(selection_ppm));
        }
        Ok(())
    }

    pub(crate) fn select_layout(&self) -> Result<Layout, TaskError> {
        Ok(Layout::new(&self.to_shape()?, &LayoutOptions::default())?)
    }

    /// Fails if no proof can enforce `norm_bound`. Only a task of an earlier release may have such a bound.
    pub fn check_norm_bound(&self) -> Result<(), TaskError> {
        Ok(self.to_shape()?.check_norm_bound()?)
    }

    fn to_shape(&self) -> Result<TaskShape, TaskError> {
        let Self {
            value_bits,
            norm_bound,
            ..
        } = *self;
        let value_range = match self.value_type {
            ValueType::Integers => ValueRange::Integers {
                value_bits,
                norm_bound,
            },
            _ if (value_bits, norm_bound) != (i32::BITS, None) => {
                return Err(TaskError::FloatParameters);
            }
            ValueType::Floats {
                level,
                scalar_count,
                scalar_bound,
            } => ValueRange::Floats {
                level,
                scalar_count,
                scalar_bound,
            },
            ValueType::NoisyFloats {
                level,
                squared_radius,
                scalar_count,
                scalar_bound,
            } => ValueRange::NoisyFloats {
                level,
                squared_radius,
                scalar_count,
                scalar_bound,
            },
        };
        let scalar_count = self.value_type.scalar_count();
        Ok(TaskShape {
            dimension: (self.dimension as usize).saturating_sub(scalar_count),
            max_clients: self.max_clients,
            value_range,
        })
    }

    /// Hashes what no link changes. It covers `layout`, so that no release can read a result under another.
    pub(crate) fn hash_spec(&self, layout: &Layout) -> Digest {
        let shape = (
            self.dimension,
            self.value_bits,
            self.norm_bound,
            self.value_type,
        );
        let limits = (self.min_member_count, self.max_clients, self.selection_ppm);
        let spec = (shape, limits, self.schema_digest, layout.list_parameters());
        Digest::hash_in_context("onesum v3 task spec", &spec)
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
    #[error("first_round is {0}; a version 3 task starts at round 1")]
    LateFirstRound(RoundNumber),
    #[error("voting_keys has {0} keys; expected 4, or in version 3 also 6")]
    VotingKeyCount(usize),
    #[error("a value_type of floats needs version 3, value_bits of 32 and no norm_bound")]
    FloatParameters,
    #[error("a task of version 2 or 3 needs both min_member_count and first_round")]
    Incomplete,
    #[error("selection_ppm is {0}; expected 1 to {SELECT_ALL_PPM}")]
    SelectionRateOutOfRange(u32),
    #[error("{key} in {field} is repeated or is not a strong Ed25519 public key")]
    UnusableKey { field: &'static str, key: PublicKey },
    #[error(
        "name must have 1 to {} lowercase letters, digits, '-', '_' or '.', and begin with a letter or digit",
        crate::MAX_TASK_NAME_LENGTH
    )]
    InvalidName,
    #[error(
        "an arm is EXPERIMENT:START-END, such as experiment7:0.5-1, where EXPERIMENT has the syntax of a task's name and 0 <= START < END <= 1"
    )]
    InvalidArm,
    #[error(
        "trainer_keys must be at most {} strong Ed25519 public keys",
        crate::MAX_TRAINER_KEY_COUNT
    )]
    InvalidTrainerKeys,
    #[error(transparent)]
    Layout(#[from] LayoutError),
    #[error(transparent)]
    LegacyLayout(#[from] onesum_crypto::v2::LayoutError),
}
