//! The protocol versions that this release reads.

use borsh::{BorshDeserialize, BorshSerialize};

/// The protocol version of a task, and of each of its rounds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
pub enum Version {
    /// Release 0.1. Its results can be verified.
    V1 = 1,
    /// Releases 0.2 to 0.4. Its results can be verified.
    V2 = 2,
    /// Public proofs, split seeds and the decision log. Only this version takes submissions.
    V3 = 3,
}

/// A version 1 task was used for something that needs a later version.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the trust file or round uses protocol version 1, which this release only verifies offline; use the new trust file that the operator's `onesum migrate` writes, from its first_round on"
)]
pub struct MigrationRequired;
