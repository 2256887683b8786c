//! The keys and values of the ledger.
//!
//! | Key | Value | Written |
//! |---|---|---|
//! | `head/schedule` | [`Schedule`] | when a round closes; every batch requires its version |
//! | `head/clock` | [`Clock`] | twice a second by the leader |
//! | `head/outcome` | the latest outcome certificate | when a round ends |
//! | `head/nodes/NAME` | [`DeadlineConfirmation`] | by each node, at each deadline |
//! | `head/revocations` | empty | with every change under `revoked/` |
//! | `rounds/N/announcement` | the round's announcement | ahead of the round |
//! | `rounds/N/log/PROCESS/K` | [`Batch`] | once, by group commit |
//! | `rounds/N/tips/PROCESS` | [`LogTip`] | with each of that process's batches |
//! | `rounds/N/claims/PROCESS` | [`Claim`] | before each of its batches, once one of the round's was void |
//! | `rounds/N/proposal` | [`Proposal`] | once, before any outcome vote |
//! | `rounds/N/abort` | empty | by the operator |
//! | `revoked/DEVICE` | empty | by the operator |
//!
//! The transaction that records a round's outcome deletes `rounds/N/`.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use onesum_protocol::{
    Certificate, DeviceId, Digest, Document, Entry, Outcome, Release, RoundNumber,
};
use onesum_storage::{BlobName, Record, Version};

use crate::AggregatorError;
use crate::blobs::build_checkpoint_directory;
use crate::error::Result;

pub(crate) mod keys {
    use onesum_protocol::{DeviceId, RoundNumber};

    use super::ProcessId;

    pub const HEAD_PREFIX: &str = "head/";
    pub const SCHEDULE: &str = "head/schedule";
    pub const CLOCK: &str = "head/clock";
    pub const OUTCOME: &str = "head/outcome";
    pub const REVOCATIONS: &str = "head/revocations";
    pub const CONFIRMATION_PREFIX: &str = "head/nodes/";
    pub const REVOKED_PREFIX: &str = "revoked/";

    pub fn build_confirmation_key(node_name: &str) -> String {
        format!("{CONFIRMATION_PREFIX}{node_name}")
    }

    pub fn build_round_prefix(round: RoundNumber) -> String {
        format!("rounds/{round}/")
    }

    pub fn build_announcement_key(round: RoundNumber) -> String {
        build_round_prefix(round) + "announcement"
    }

    pub fn build_log_prefix(round: RoundNumber, process: ProcessId) -> String {
        format!("{}log/{process}/", build_round_prefix(round))
    }

    /// The padding makes key order equal index order.
    pub fn build_batch_key(round: RoundNumber, process: ProcessId, batch_index: u32) -> String {
        format!("{}{batch_index:010}", build_log_prefix(round, process))
    }

    pub fn build_tips_prefix(round: RoundNumber) -> String {
        build_round_prefix(round) + "tips/"
    }

    pub fn build_tip_key(round: RoundNumber, process: ProcessId) -> String {
        format!("{}{process}", build_tips_prefix(round))
    }

    pub fn build_claims_prefix(round: RoundNumber) -> String {
        build_round_prefix(round) + "claims/"
    }

    pub fn build_claim_key(round: RoundNumber, process: ProcessId) -> String {
        format!("{}{process}", build_claims_prefix(round))
    }

    pub fn build_proposal_key(round: RoundNumber) -> String {
        build_round_prefix(round) + "proposal"
    }

    pub fn build_abort_key(round: RoundNumber) -> String {
        build_round_prefix(round) + "abort"
    }

    pub fn build_revocation_key(device_id: DeviceId) -> String {
        format!("{REVOKED_PREFIX}{device_id}")
    }
}

/// A decoded record with the version that a transaction can require.
#[derive(Clone, Debug)]
pub(crate) struct Versioned<T> {
    pub value: T,
    pub version: Version,
}

impl<T: Document> Versioned<T> {
    pub fn decode(record: &Record) -> Result<Self> {
        let value =
            T::from_bytes(&record.value).map_err(|error| AggregatorError::CorruptRecord {
                key: record.key.clone(),
                reason: error.to_string(),
            })?;
        Ok(Self {
            value,
            version: record.version,
        })
    }
}

/// One start of one aggregator. A restarted process shares nothing with its predecessor.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub(crate) struct ProcessId(u128);

impl ProcessId {
    pub fn generate() -> Self {
        Self(rand::random())
    }
}

impl fmt::Display for ProcessId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:032x}", self.0)
    }
}

/// Which round takes uploads. Every earlier round is closed.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Schedule {
    pub task_digest: Digest,
    pub open_round: RoundNumber,
    /// The log of an earlier round may lack members, because the ledger was restored.
    pub first_intact_round: RoundNumber,
}

impl Document for Schedule {
    const NAME: &'static str = "schedule record";
    const MAGIC: [u8; 4] = *b"1SLS";
}

/// The open round's intake time, and the lease.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Clock {
    /// Time during which some aggregator could take uploads.
    pub elapsed_ms: u64,
    pub duration_ms: u64,
    /// After a fault that may have cost it uploads, the round does not end under the floor at a
    /// deadline before this elapsed time. Zero if it has had no such fault.
    pub recovery_end_ms: u64,
    /// The process that feeds the enclave and finalizes first. The default id names nobody.
    pub leader: ProcessId,
    /// Changes with every write, so that a paused round's leader still shows that it is alive.
    pub tick_count: u64,
}

impl Clock {
    /// Returns the clock of a round that is just opening, without a leader.
    pub fn start(duration: std::time::Duration) -> Self {
        Self {
            duration_ms: duration.as_millis() as u64,
            ..Self::default()
        }
    }
}

impl Document for Clock {
    const NAME: &'static str = "clock record";
    const MAGIC: [u8; 4] = *b"1SLC";
}

/// That a node takes uploads, and how far it has lost none.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct DeadlineConfirmation {
    /// The next round whose deadline the node is expected to confirm.
    pub next_round: RoundNumber,
}

impl Document for DeadlineConfirmation {
    const NAME: &'static str = "deadline confirmation";
    const MAGIC: [u8; 4] = *b"1SLA";
}

/// A stored running sum: every masked update that one process committed in one round, up to a batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Checkpoint {
    pub process: ProcessId,
    pub attempt: u64,
    pub digest: Digest,
}

impl Checkpoint {
    pub fn to_blob_name(self, round: RoundNumber) -> BlobName {
        BlobName {
            directory: build_checkpoint_directory(round, self.process, self.attempt),
            digest: self.digest.0,
        }
    }
}

/// New members, and the checkpoint that includes them and supersedes its process's previous one.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Batch {
    pub checkpoint: Checkpoint,
    pub entries: Vec<Entry>,
}

impl Document for Batch {
    const NAME: &'static str = "batch record";
    const MAGIC: [u8; 4] = *b"1SLB";
}

/// How many batches one process has appended in one round.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct LogTip {
    pub process: ProcessId,
    pub batch_count: u32,
}

impl Document for LogTip {
    const NAME: &'static str = "log tip record";
    const MAGIC: [u8; 4] = *b"1SLT";
}

/// The devices that one process is committing. It is a hint, and binds nobody.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Claim {
    pub device_ids: Vec<DeviceId>,
}

impl Document for Claim {
    const NAME: &'static str = "claim record";
    const MAGIC: [u8; 4] = *b"1SLD";
}

/// The one outcome for which aggregators request votes, so that they never split the replicas.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Proposal {
    pub outcome: Outcome,
    pub release: Option<Certificate<Release>>,
}

impl Document for Proposal {
    const NAME: &'static str = "proposal record";
    const MAGIC: [u8; 4] = *b"1SLP";
}
