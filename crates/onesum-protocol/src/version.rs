//! The protocol versions that this release reads.

use borsh::{BorshDeserialize, BorshSerialize};

/// The protocol version of a task, and of each of its rounds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
pub enum Version {
    /// Unvalidated uploads. Its rounds can be finalized and verified, but take no submission.
    V1 = 1,
    /// Validated uploads that name a model.
    V2 = 2,
}

/// A version 1 task was used for something that needs version 2.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the trust file or round uses protocol version 1, which this release only verifies offline; use the new trust file that the operator's `onesum migrate` writes, from its first_round on"
)]
pub struct MigrationRequired;
