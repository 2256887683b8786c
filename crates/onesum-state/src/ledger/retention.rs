//! The boundary between the rounds that keep their results and those that have expired.
//!
//! The boundary follows from the pending round and the map's `retained_rounds`, and never moves back.
//! So each change of the map records the boundary so far, and the replicas hold it before a deletion.

use borsh::{BorshDeserialize, BorshSerialize};
use onesum_protocol::{Document, RoundNumber};

/// The first round that keeps its results.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub struct Retention {
    /// The results of every earlier round have expired.
    pub first_retained_round: Option<RoundNumber>,
}

impl Document for Retention {
    const NAME: &'static str = "retention record";
    const MAGIC: [u8; 4] = *b"1SLK";
    const VERSION: u8 = 2;
}

impl Retention {
    /// Whether the results of `round` have expired.
    pub fn is_expired(&self, round: RoundNumber) -> bool {
        Some(round) < self.first_retained_round
    }
}
