//! The ledger records of earlier releases that this one has replaced or dropped.

#![allow(missing_docs, reason = "only the fuzz target uses these items")]

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use onesum_protocol::{Digest, Document, RoundNumber};
use onesum_state::ledger::{Clock, ProcessId, Retention, Schedule};
use onesum_storage::StoreId;

macro_rules! define_document {
    ($type:ty, $name:expr, $magic:expr, $version:expr) => {
        impl Document for $type {
            const NAME: &'static str = $name;
            const MAGIC: [u8; 4] = $magic;
            const VERSION: u8 = $version;
        }
    };
}
pub(crate) use define_document;

#[derive(BorshSerialize, BorshDeserialize)]
pub struct ScheduleV1 {
    task_digest: Digest,
    open_round: RoundNumber,
    /// Not migrated: `onesum migrate` leaves no earlier round to finalize.
    first_intact_round: RoundNumber,
}

define_document!(ScheduleV1, Schedule::NAME, Schedule::MAGIC, 1);

impl From<ScheduleV1> for Schedule {
    fn from(old: ScheduleV1) -> Self {
        Self {
            task_digest: old.task_digest,
            open_round: old.open_round,
        }
    }
}

/// Releases 0.2 and 0.3 wrote version 2, the earlier builds of 0.4.0 versions 3 and 4, and its last version 5.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct EarlierSchedule<const VERSION: u8>(Digest, RoundNumber);

impl<const VERSION: u8> Document for EarlierSchedule<VERSION> {
    const NAME: &'static str = Schedule::NAME;
    const MAGIC: [u8; 4] = Schedule::MAGIC;
    const VERSION: u8 = VERSION;
}

impl<const VERSION: u8> From<EarlierSchedule<VERSION>> for Schedule {
    fn from(EarlierSchedule(task_digest, open_round): EarlierSchedule<VERSION>) -> Self {
        Self {
            task_digest,
            open_round,
        }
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

define_document!(ClockV1, Clock::NAME, Clock::MAGIC, 1);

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

define_document!(ClockV2, Clock::NAME, Clock::MAGIC, 2);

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
            ..Self::default()
        }
    }
}

/// `head/retention`.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct RetentionV1 {
    first_retained_round: Option<RoundNumber>,
    /// Each node's `retained_rounds` by its name, with the round in which it wrote that.
    pub(crate) settings: BTreeMap<String, (u64, RoundNumber)>,
    first_round: Option<RoundNumber>,
}

define_document!(RetentionV1, Retention::NAME, Retention::MAGIC, 1);

impl From<RetentionV1> for Retention {
    fn from(old: RetentionV1) -> Self {
        Self {
            first_retained_round: old.first_retained_round,
        }
    }
}

/// `head/stores`: how the stores differ from the aggregators' `stores`.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct StoreChanges {
    /// The URL of each added store server.
    pub added: BTreeMap<StoreId, String>,
    pub draining: Option<StoreId>,
    pub removed: BTreeSet<StoreId>,
}

define_document!(StoreChanges, "store record", *b"1SLT", 1);

/// `head/store-count`.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct StoreCount {
    /// The stores, less the added and plus the removed ones.
    pub initial_count: i64,
    /// The largest `archive_store_count` of any node.
    pub archive_count: u64,
}

define_document!(StoreCount, "store count record", *b"1SLN", 1);

/// `stores/N`.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct StoreIdentity {
    /// Where the store was first bound. It is empty if only a backup has named the store.
    pub first_location: String,
    /// The paths and URLs at which a node has found the store.
    pub locations: BTreeSet<String>,
}

define_document!(StoreIdentity, "store identity", *b"1SLI", 1);

/// `directories/N`: a blob that store N has, and the original of a moved store lacks.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct DirectoryToken {
    pub digest: [u8; 32],
    observers: BTreeSet<String>,
    is_contested: bool,
}

define_document!(DirectoryToken, "directory token", *b"1SLO", 1);

/// `endpoints`: the URLs at which the task's processes have reached etcd.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct EndpointRecord(pub BTreeSet<String>);

define_document!(EndpointRecord, "endpoint record", *b"1SEU", 1);

#[cfg(test)]
mod tests {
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
            leader: Some(ProcessId(7)),
            tick_count: 9,
            ..Clock::default()
        };
        assert_eq!(Clock::from(stored), expected);
    }
}
