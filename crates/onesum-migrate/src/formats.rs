//! The ledger records of earlier releases that this one has replaced or dropped.

#![allow(missing_docs, reason = "only the fuzz target uses these items")]

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use onesum_protocol::api::RefusedUpload;
use onesum_protocol::{Digest, Document, RoundNumber, legacy};
use onesum_state::ledger::{Batch, ProcessId, Retention};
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

/// The header and the first fields of `head/schedule`, which every release has in common.
#[derive(BorshDeserialize)]
pub struct SchedulePrefix {
    pub(crate) magic: [u8; 4],
    /// 1 in release 0.1, 2 in releases 0.2 and 0.3, and 3 to 5 in the builds of 0.4.0.
    pub(crate) version: u8,
    pub(crate) task_digest: Digest,
    pub(crate) open_round: RoundNumber,
}

/// A record of a round's log in releases 0.1 and 0.2.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct BatchV1 {
    checkpoint: (ProcessId, u64, Digest),
    pub(crate) entries: Vec<legacy::Entry>,
}

define_document!(BatchV1, Batch::NAME, Batch::MAGIC, 1);

/// The same in releases 0.3 and 0.4.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct BatchV2 {
    process: ProcessId,
    pub(crate) members: Option<(CheckpointV2, Vec<legacy::Entry>)>,
    refusals: Vec<RefusedUpload>,
}

define_document!(BatchV2, Batch::NAME, Batch::MAGIC, 2);

type CheckpointV2 = (ProcessId, u64, Digest, [Option<u16>; 2]);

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
