//! Identifiers of tasks, rounds and devices.

use std::fmt;
use std::num::ParseIntError;
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::Digest;
use crate::codec::define_byte_string;

/// A round's position in its task. Rounds count from 1, and only an epoch skips any.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    Hash,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct RoundNumber(pub u64);

impl RoundNumber {
    /// The first round of every task.
    pub const FIRST: Self = Self(1);

    /// Returns the following round.
    #[must_use]
    pub fn next(self) -> Self {
        self.advance_by(1)
    }

    /// Returns the preceding round, unless this is the first.
    pub fn previous(self) -> Option<Self> {
        (self > Self::FIRST).then(|| Self(self.0 - 1))
    }

    /// Returns the round `round_count` later.
    #[must_use]
    pub fn advance_by(self, round_count: u64) -> Self {
        Self(self.0.saturating_add(round_count))
    }
}

impl fmt::Display for RoundNumber {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

impl FromStr for RoundNumber {
    type Err = ParseIntError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        text.parse().map(Self)
    }
}

define_byte_string!(
    /// A device's random public pseudonym, chosen by the enrolment authority.
    DeviceId,
    16
);

/// A task's permanent identifier. That of a deployment's first task is the deployment's id.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    Hash,
    PartialOrd,
    Ord,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
pub struct TaskId(pub Digest);

impl TaskId {
    /// Computes the id of a task that is created after `created_task_count` others, under
    /// `link_digest`. For a task of the genesis, `link_digest` is the deployment id.
    pub fn compute(spec_digest: Digest, created_task_count: u64, link_digest: Digest) -> Self {
        let origin = (spec_digest, created_task_count, link_digest);
        Self(match created_task_count {
            0 => link_digest,
            _ => Digest::hash_in_context("onesum v3 task id", &origin),
        })
    }
}

impl fmt::Display for TaskId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}
