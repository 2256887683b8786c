//! Reads the records of earlier format versions. The next write of each replaces it with the current one.

use borsh::{BorshDeserialize, BorshSerialize};
use onesum_protocol::api::RefusedUpload;
use onesum_protocol::{Digest, Document, Entry, RoundNumber};

use super::decisions::CommandHistory;
use super::records::{
    Batch, Checkpoint, Clock, Lineage, NewMembers, NodeRecord, ProcessId, Schedule,
};

#[derive(BorshSerialize, BorshDeserialize)]
pub struct ScheduleV1 {
    task_digest: Digest,
    open_round: RoundNumber,
    /// Not migrated: `onesum migrate` leaves no earlier round to finalize.
    first_intact_round: RoundNumber,
}

impl Document for ScheduleV1 {
    const NAME: &'static str = Schedule::NAME;
    const MAGIC: [u8; 4] = Schedule::MAGIC;
}

impl From<ScheduleV1> for Schedule {
    fn from(old: ScheduleV1) -> Self {
        Self {
            task_digest: old.task_digest,
            open_round: old.open_round,
        }
    }
}

/// The current fields. Releases 0.2 and 0.3 wrote version 2, and earlier builds of 0.4.0 versions 3 and 4.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct EarlierSchedule<const VERSION: u8>(Schedule);

impl<const VERSION: u8> Document for EarlierSchedule<VERSION> {
    const NAME: &'static str = Schedule::NAME;
    const MAGIC: [u8; 4] = Schedule::MAGIC;
    const VERSION: u8 = VERSION;
}

impl<const VERSION: u8> From<EarlierSchedule<VERSION>> for Schedule {
    fn from(old: EarlierSchedule<VERSION>) -> Self {
        old.0
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct ClockV1 {
    elapsed_ms: u64,
    /// It includes the extensions so far, and becomes the base of any further one.
    duration_ms: u64,
    /// Above `duration_ms` after a loss of uploads for which the round has not been extended.
    recovery_end_ms: u64,
    /// Zero if there is none.
    leader: ProcessId,
    tick_count: u64,
}

impl Document for ClockV1 {
    const NAME: &'static str = Clock::NAME;
    const MAGIC: [u8; 4] = Clock::MAGIC;
}

impl From<ClockV1> for Clock {
    fn from(old: ClockV1) -> Self {
        Self {
            duration_ms: old.duration_ms,
            elapsed_ms: old.elapsed_ms,
            loss_ms: (old.recovery_end_ms > old.duration_ms).then_some(old.elapsed_ms),
            leader: Some(old.leader).filter(|leader| leader.0 != 0),
            tick_count: old.tick_count,
            ..Self::default()
        }
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct ClockV2 {
    duration_ms: u64,
    elapsed_ms: u64,
    underfilled_ms: u64,
    restart_ms: Option<u64>,
    loss_ms: Option<u64>,
    leader: Option<ProcessId>,
    tick_count: u64,
}

impl Document for ClockV2 {
    const NAME: &'static str = Clock::NAME;
    const MAGIC: [u8; 4] = Clock::MAGIC;
    const VERSION: u8 = 2;
}

impl From<ClockV2> for Clock {
    fn from(old: ClockV2) -> Self {
        Self {
            duration_ms: old.duration_ms,
            elapsed_ms: old.elapsed_ms,
            underfilled_ms: old.underfilled_ms,
            restart_ms: old.restart_ms,
            loss_ms: old.loss_ms,
            leader: old.leader,
            tick_count: old.tick_count,
            grid_phase_ms: None,
        }
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct NodeRecordV1 {
    /// The first round that the node has not flushed.
    next_round: RoundNumber,
}

impl Document for NodeRecordV1 {
    const NAME: &'static str = NodeRecord::NAME;
    const MAGIC: [u8; 4] = NodeRecord::MAGIC;
}

impl From<NodeRecordV1> for NodeRecord {
    fn from(old: NodeRecordV1) -> Self {
        Self::new(old.next_round)
    }
}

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
    use onesum_protocol::testing::Fixture;

    use super::*;

    #[test]
    fn a_clock_of_format_version_2_keeps_its_facts_and_has_no_grid() {
        let times_ms = ([180_000_u64, 5_000, 4_000], Some(3_000_u64), None::<u64>);
        let fields = borsh::to_vec(&(times_ms, Some(7_u128), 9_u64)).unwrap();
        let stored = ClockV2::from_bytes(&[b"1SLC\x02", &fields[..]].concat()).unwrap();
        let expected = Clock {
            duration_ms: 180_000,
            elapsed_ms: 5_000,
            underfilled_ms: 4_000,
            restart_ms: Some(3_000),
            loss_ms: None,
            leader: Some(ProcessId(7)),
            tick_count: 9,
            grid_phase_ms: None,
        };
        assert_eq!(Clock::from(stored), expected);
    }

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
