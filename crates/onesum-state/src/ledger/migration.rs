//! The earlier formats that `onesum migrate` cannot rewrite: the records of a log, whose ledger versions
//! give their order, and the lineages in the replicas' marks.

use borsh::{BorshDeserialize, BorshSerialize};
use onesum_protocol::api::RefusedUpload;
use onesum_protocol::{Digest, Document, Entry};

use super::decisions::CommandHistory;
use super::records::{Batch, Checkpoint, Lineage, NewMembers, ProcessId};

/// A [`Batch`] in format version 1, which has no refusals and no holders.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct BatchV1 {
    process: ProcessId,
    attempt: u64,
    digest: Digest,
    entries: Vec<Entry>,
}

impl Document for BatchV1 {
    const NAME: &'static str = Batch::NAME;
    const MAGIC: [u8; 4] = Batch::MAGIC;
}

impl From<BatchV1> for Batch {
    fn from(old: BatchV1) -> Self {
        let checkpoint = Checkpoint {
            process: old.process,
            attempt: old.attempt,
            digest: old.digest,
            holder_ids: [None; 2],
        };
        Self {
            process: old.process,
            members: Some(NewMembers {
                checkpoint,
                entries: old.entries,
            }),
            refusals: Vec::new(),
        }
    }
}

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

impl From<Refusals> for Batch {
    fn from(old: Refusals) -> Self {
        Self {
            process: old.process,
            members: None,
            refusals: old.uploads,
        }
    }
}

#[cfg(test)]
mod tests {
    use onesum_protocol::RoundNumber;
    use onesum_protocol::testing::Fixture;

    use super::*;

    #[test]
    fn a_batch_of_format_version_1_keeps_its_checkpoint_and_entries() {
        let fixture = Fixture::new(1);
        let round = fixture.derive_round(RoundNumber::FIRST);
        let entries = vec![fixture.prepare(&round, 0, &[1]).entry];
        let fields = borsh::to_vec(&(7_u128, 3_u64, [9_u8; 32], &entries)).unwrap();
        let stored = BatchV1::from_bytes(&[b"1SLB\x01", &fields[..]].concat()).unwrap();
        let batch = Batch::from(stored);
        let members = batch.members.unwrap();
        assert_eq!((batch.process, batch.refusals), (ProcessId(7), Vec::new()));
        assert_eq!(members.entries, entries);
        let Checkpoint {
            process,
            attempt,
            digest,
            ..
        } = members.checkpoint;
        assert_eq!(
            (process, attempt, digest),
            (ProcessId(7), 3, Digest([9; 32]))
        );
    }
}
