//! The values of the ledger. The `keys` module says where each is stored.

use std::fmt;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use onesum_protocol::api::RefusedUpload;
use onesum_protocol::{
    DecodeError, Digest, Document, Entry, MemberSet, ModelDigest, RoundNumber, TaskId,
    decode_current,
};
use onesum_quorum::Exclusion;

use super::decisions::CommandHistory;

/// One start of one aggregator. A restarted process shares nothing with its predecessor.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct ProcessId(pub u128);

impl fmt::Display for ProcessId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:032x}", self.0)
    }
}

/// Which round takes uploads. Every earlier round is closed.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Schedule {
    /// The ledger's task.
    pub task_id: TaskId,
    /// The round that takes uploads.
    pub open_round: RoundNumber,
}

impl Document for Schedule {
    const NAME: &'static str = "schedule record";
    const MAGIC: [u8; 4] = *b"1SLS";
    /// Every program reads this record before it writes, so this is also the ledger's version. Raise it
    /// whenever the previous release must not use the ledger; only `onesum migrate` accepts an earlier one.
    const VERSION: u8 = 9;
}

impl Schedule {
    /// The version in release 0.5.0, which has the same layout.
    pub const VERSION_OF_0_5: u8 = 8;
}

/// The lease, and the leader's facts about the open round. Every time is in milliseconds of intake
/// time: time since the round opened during which some aggregator could take uploads.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RoundTimerRecord {
    /// The task's duration when the round opened, or else the one in the trainer's plan.
    pub duration_ms: u64,
    /// The round's intake time so far.
    pub elapsed_ms: u64,
    /// The latest time at which the round had fewer than the minimum of members.
    pub underfilled_ms: u64,
    /// The latest time at which every aggregator restarted.
    pub restart_ms: Option<u64>,
    /// The latest time at which a node stopped responding, and so may have lost uploads.
    pub loss_ms: Option<u64>,
    /// The process that writes this record, feeds the enclave and finalizes first.
    pub leader: Option<ProcessId>,
    /// Grows with every write, so that a paused round's leader still shows that it is alive: by 1, or by
    /// the milliseconds since the writer first saw the previous record, which bounds this record's age.
    pub tick_count: u64,
    /// The Unix time, modulo the duration, at which rounds should open. The first round of a grid has
    /// none until its intake begins.
    pub grid_phase_ms: Option<u64>,
    /// The intake time of all earlier rounds, less the time with which this one opened.
    pub start_ms: u64,
    /// Whether `duration_ms` follows the trainer's plan, which can arrive after the round has opened.
    pub has_planned_duration: bool,
    /// The latest extension for too few members.
    pub extension: Option<Extension>,
    /// Replaces the duration and every extension for too few members, once the round has its target.
    pub early_deadline_ms: Option<u64>,
    /// The estimates at the opening.
    pub supply: Supply,
    /// The time that an operator's close of the previous round has added to the duration.
    pub inherited_ms: u64,
    /// The latest deadline that a wait has set: for the confirmation of the replicas' states, or for the reserved
    /// uploads at a node that has missed its flush.
    pub wait_deadline_ms: u64,
    /// No loss extends the round beyond this. It is set if the task or the plan has a longest duration.
    pub max_loss_deadline_ms: Option<u64>,
}

impl RoundTimerRecord {
    /// Returns the clock of a round that is just opening, without a leader.
    pub fn start(duration: Duration) -> Self {
        Self {
            duration_ms: duration.as_millis() as u64,
            ..Self::default()
        }
    }

    /// Returns the deadline without any extension.
    pub fn compute_duration_ms(&self) -> u64 {
        self.duration_ms.saturating_add(self.inherited_ms).max(1)
    }

    /// Returns this clock with the duration of the trainer's plan, if there is one and the clock lacks it.
    #[must_use]
    pub fn apply_plan(self, planned_duration: Option<Duration>) -> Self {
        match planned_duration.filter(|_| !self.has_planned_duration) {
            Some(duration) => Self {
                duration_ms: duration.as_millis() as u64,
                has_planned_duration: true,
                grid_phase_ms: None,
                ..self
            },
            None => self,
        }
    }
}

/// An extension of a round that had too few members when every reserved window had ended.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Extension {
    /// The new deadline.
    pub deadline_ms: u64,
    /// The reservations until then.
    pub grant_count: u32,
    /// The members until then.
    pub member_count: u32,
}

/// What the finished rounds have shown of the fleet. A field is `None` until it has been measured.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Supply {
    /// How many devices would request a reservation in a round that selected all.
    pub request_count: Option<u64>,
    /// The members for each million reservations.
    pub completion_ppm: Option<u32>,
}

impl Document for RoundTimerRecord {
    const NAME: &'static str = "clock record";
    const MAGIC: [u8; 4] = *b"1SLC";
    const VERSION: u8 = 5;

    fn from_bytes(bytes: &[u8]) -> Result<Self, DecodeError> {
        /// The encoding of the three fields that version 5 has appended, with their defaults.
        const ADDED_FIELDS: [u8; 17] = [0; 17];
        match bytes.strip_prefix(b"1SLC\x04") {
            Some(payload) => decode_current(&[b"1SLC\x05", payload, &ADDED_FIELDS].concat()),
            None => decode_current(bytes),
        }
    }
}

/// One node's facts about `round`, in the times of its [`RoundTimerRecord`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct NodeRecord {
    /// The round that was open when the node wrote the record.
    pub round: RoundNumber,
    /// The latest time at which the node lost or refused uploads while the round was underfilled.
    pub loss_ms: Option<u64>,
    /// The latest deadline up to which the node has committed every complete upload.
    pub flushed_ms: Option<u64>,
}

impl NodeRecord {
    /// Returns a record without facts.
    pub fn new(round: RoundNumber) -> Self {
        Self {
            round,
            loss_ms: None,
            flushed_ms: None,
        }
    }
}

impl Document for NodeRecord {
    const NAME: &'static str = "node record";
    const MAGIC: [u8; 4] = *b"1SLA";
    const VERSION: u8 = 2;
}

/// The stores that acknowledged a blob.
pub type HolderIds = [Option<u16>; 2];

/// A stored running sum: every masked update that one process committed in one round, up to a batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Checkpoint {
    /// The process that stored the sum.
    pub process: ProcessId,
    /// Distinguishes the checkpoints of one process.
    pub attempt: u64,
    /// The digest of the blob.
    pub digest: Digest,
    /// The stores that hold the blob.
    pub holder_ids: HolderIds,
}

/// The certified batches of one commit, as one blob beside its checkpoint.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BatchFile {
    /// The digest of the blob.
    pub digest: Digest,
    /// The stores that hold the blob.
    pub holder_ids: HolderIds,
}

/// A stored sum of one range of all checkpoints of a closed round.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct RangeRecord {
    /// The digest of the blob.
    pub digest: Digest,
    /// The stores that hold the blob.
    pub holder_ids: HolderIds,
}

impl Document for RangeRecord {
    const NAME: &'static str = "range record";
    const MAGIC: [u8; 4] = *b"1SLP";
}

/// One commit of one process.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Batch {
    /// The process that committed the batch.
    pub process: ProcessId,
    /// `None` if the batch has only refusals.
    pub members: Option<NewMembers>,
    /// Devices whose uploads failed validation. None of them can become a member of the round afterwards.
    pub refusals: Vec<RefusedUpload>,
}

impl Document for Batch {
    const NAME: &'static str = "batch record";
    const MAGIC: [u8; 4] = *b"1SLB";
    const VERSION: u8 = 3;
}

/// Entries, and the checkpoint that includes them and supersedes its process's previous one.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct NewMembers {
    /// The running sum with the updates of `entries`.
    pub checkpoint: Checkpoint,
    /// The certificates, headers and envelopes of `entries`, from which the replicas are fed.
    pub batch_file: BatchFile,
    /// The new members, in log order, which is that of their certified batches.
    pub entries: Vec<Entry>,
}

/// The first verdicts of a round, of which a quorum of replicas has held a watermark.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct CoveredPrefix {
    /// The members in the prefix.
    pub members: MemberSet,
    /// The devices that the prefix excludes from the round.
    pub exclusion: Exclusion,
}

impl Document for CoveredPrefix {
    const NAME: &'static str = "coverage record";
    const MAGIC: [u8; 4] = *b"1SLW";
}

/// The model that every member of a round has signed.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct RoundModel(pub ModelDigest);

impl Document for RoundModel {
    const NAME: &'static str = "model record";
    const MAGIC: [u8; 4] = *b"1SLM";
}

/// The counters by which the replicas' ledger mark shows that a ledger is superseded or incomplete.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Lineage {
    /// How often `onesum activate` has replaced the ledger.
    pub generation: u64,
    /// The revoke commands that the ledger includes.
    pub commands: CommandHistory,
}

impl Document for Lineage {
    const NAME: &'static str = "lineage record";
    const MAGIC: [u8; 4] = *b"1SLG";
    const VERSION: u8 = 3;
}

/// Work that one node does for all.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Duty {
    /// Fetch the missing announcements.
    Announce,
    /// Finalize the pending round.
    Finalize,
    /// Collect garbage, repair and compact.
    Maintain,
}

impl Duty {
    /// Every duty.
    pub const ALL: [Self; 3] = [Self::Announce, Self::Finalize, Self::Maintain];

    /// The step under which its failures are logged and counted.
    pub fn name(self) -> &'static str {
        match self {
            Self::Announce => "announce",
            Self::Finalize => "finalize",
            Self::Maintain => "maintain",
        }
    }
}

/// The process that is doing a [`Duty`]. Each write of it shows that this continues.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct LeaseRecord {
    /// The process that holds the lease.
    pub holder: ProcessId,
}

impl Document for LeaseRecord {
    const NAME: &'static str = "lease record";
    const MAGIC: [u8; 4] = *b"1SLF";
}

/// The value of `head/last-round`.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct LastRound(pub RoundNumber);

impl Document for LastRound {
    const NAME: &'static str = "last round record";
    const MAGIC: [u8; 4] = *b"1SLZ";
}
