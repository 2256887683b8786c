//! The earlier formats that `onesum migrate` cannot rewrite: the lineages in the replicas' marks, and
//! the refusals of finished rounds.

use borsh::{BorshDeserialize, BorshSerialize};
use onesum_protocol::api::RefusedUpload;
use onesum_protocol::{Digest, Document};

use super::decisions::CommandHistory;
use super::records::{Lineage, ProcessId};

/// A [`Lineage`] in format version 1, which only counts the revoke commands.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct LineageV1 {
    generation: u64,
    revocation_count: u64,
}

impl Document for LineageV1 {
    const NAME: &'static str = Lineage::NAME;
    const MAGIC: [u8; 4] = Lineage::MAGIC;
}

impl From<LineageV1> for Lineage {
    fn from(old: LineageV1) -> Self {
        Self {
            generation: old.generation,
            commands: CommandHistory::from_count(old.revocation_count, None),
        }
    }
}

/// Version 1, and the digest of the devices that a release before 0.3 revoked.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct LineageV2(LineageV1, Option<Digest>);

impl Document for LineageV2 {
    const NAME: &'static str = Lineage::NAME;
    const MAGIC: [u8; 4] = Lineage::MAGIC;
    const VERSION: u8 = 2;
}

impl From<LineageV2> for Lineage {
    fn from(LineageV2(old, uncounted_digest): LineageV2) -> Self {
        Self {
            generation: old.generation,
            commands: CommandHistory::from_count(old.revocation_count, uncounted_digest),
        }
    }
}

/// Release 0.2 wrote a commit's refusals as a second record of the log, and kept a copy of it.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Refusals {
    process: ProcessId,
    /// The uploads that failed validation.
    pub uploads: Vec<RefusedUpload>,
}

impl Document for Refusals {
    const NAME: &'static str = "refusals record";
    const MAGIC: [u8; 4] = *b"1SLR";
}
