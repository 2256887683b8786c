//! Reads the records of format version 1. The next write of each replaces it with the current one.

use borsh::{BorshDeserialize, BorshSerialize};
use onesum_protocol::{Digest, Document, RoundNumber};

use super::records::{Clock, NodeRecord, ProcessId, Schedule};

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct ScheduleV1 {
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

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct ClockV1 {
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
pub(super) struct NodeRecordV1 {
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
