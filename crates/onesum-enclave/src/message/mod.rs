//! What an aggregator asks of a replica, and what replicas tell each other through aggregators.
//!
//! Every request may be repeated, delayed or reordered: the aggregator is not trusted.

mod refusal;
mod status;
mod watermark;

use borsh::{BorshDeserialize, BorshSerialize};
use onesum_log::{Command, RecoveryBase};
use onesum_protocol::{
    BatchReply, BatchView, Descriptor, Digest, Document, MAX_BATCH_SIZE, MemberSet, MemberView,
    ModelDigest, PublicKey, Release, ReleasedKey, RoundKey, RoundNumber, Signed, Task, TaskId,
    UploadView, Vote,
};

pub use refusal::Refusal;
pub use status::{
    EpochId, LogPosition, Role, Status, StatusReply, TaskStatus, count_required_peers,
};
pub use watermark::{
    Exclusion, LedgerMark, MAX_CREATED_MARK_BYTES, MAX_GROUPED_SWAP_COUNT, MAX_LEDGER_MARK_BYTES,
    Watermark, WatermarkSwap,
};

/// The launcher's endpoint: a POST of an encoded [`Call`] returns an encoded [`Reply`].
pub const CALL_PATH: &str = "/v1/call";

/// The response header in which the launcher reports the enclave's peak resident bytes.
pub const PEAK_MEMORY_HEADER: &str = "onesum-peak-memory";

/// The response header in which the launcher reports how many microseconds a job waited for its turn.
pub const QUEUE_TIME_HEADER: &str = "onesum-queue-time";

/// The most members in one request other than [`Request::SignBatch`].
pub const MAX_APPEND_COUNT: usize = 256;

/// The most batches in one [`Request::AppendEntries`].
pub const MAX_APPEND_BATCH_COUNT: usize = 64;

/// The longest encoded [`Call`]. It bounds a worker's memory; see `journal/enclave-memory.md`.
pub const MAX_REQUEST_BYTES: usize = 2 << 20;

/// The longest encoded [`Call`] that is not a [`CallKind::Job`]. It holds the longest chain that a device accepts, with a
/// certified state of the most tasks or a recovery from that; see `journal/bugs/chain-cap-halts-log.md`.
pub const MAX_ORDERED_REQUEST_BYTES: usize = (1 << 20) + (320 << 10);

/// The longest encoded [`Reply`]: a [`Reply::Key`] fits.
pub const MAX_REPLY_BYTES: usize = 3 << 20;

/// More than the encoding of a member without its proof, or of a batch without its members and rows.
const MAX_ITEM_BYTES: usize = 4 << 10;

/// Counts the uploads of `task` that fit one [`Request::SignBatch`]: 17 at 2,000,000 int32 values.
/// The count holds for each version of `task` that can have an open round.
pub fn count_max_uploads(task: &Task) -> usize {
    let seed_count = task.replica_set().replica_count();
    // The other replicas' envelopes are more than the entry, the header and a second envelope.
    (task.list_recent_versions())
        .map(|task| task.compute_upload_size(seed_count) - task.layout().body_size())
        .fold(MAX_BATCH_SIZE, |count, prefix_size| {
            count.min(MAX_REQUEST_BYTES / prefix_size)
        })
}

/// Counts the batches with summed rows of `row_sums_size` bytes that fit one [`Request::AppendEntries`].
pub fn count_max_batches(row_sums_size: usize) -> usize {
    let available_size = MAX_REQUEST_BYTES - MAX_APPEND_COUNT * MAX_ITEM_BYTES;
    (available_size / (row_sums_size + MAX_ITEM_BYTES)).clamp(1, MAX_APPEND_BATCH_COUNT)
}

/// A request, with the deployment and replica for which it is meant. Any other replica refuses it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Call {
    /// The task digest of the first trust file.
    pub deployment_id: Digest,
    /// The replica's index, unless any replica may answer.
    pub replica_index: Option<u8>,
    /// A task in which the replica must have no [`TaskStatus::unconfirmed_start`], or else it refuses.
    pub confirmed_task: Option<TaskId>,
    /// The request.
    pub request: Request,
}

impl Call {
    /// Lists `confirmed_task`, and with it every task of a group for which the call asks a vote.
    pub(crate) fn list_confirmed_tasks(&self) -> impl Iterator<Item = TaskId> {
        let commands = match (&self.request, self.confirmed_task) {
            (Request::Log(onesum_log::Request::CastVote { command, .. }), Some(_)) => {
                command.list_parts()
            }
            _ => &[],
        };
        (commands.iter().filter_map(Command::find_round_task)).chain(self.confirmed_task)
    }
}

impl Document for Call {
    const NAME: &'static str = "enclave call";
    const MAGIC: [u8; 4] = *b"1SRQ";
    const VERSION: u8 = 13;
}

/// The header, the deployment id, the replica index, the confirmed task and the request's tag.
type CallPrefix = ([u8; 5], Digest, Option<u8>, Option<TaskId>, u8);

/// The jobs that wait in one queue for the workers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct JobFlow {
    /// The first field of each job's request.
    pub task_id: TaskId,
    /// Whether they are [`Request::SignBatch`]. A feed sends one request at a time, so behind those it would
    /// fall behind the intake.
    pub is_intake: bool,
}

/// Reads the flow of an encoded [`CallKind::Job`].
pub fn read_job_flow(mut call: &[u8]) -> Option<JobFlow> {
    let ((.., tag), task_id) = <(CallPrefix, TaskId)>::deserialize(&mut call).ok()?;
    let is_intake = tag == 0;
    Some(JobFlow { task_id, is_intake })
}

/// How a call is scheduled.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CallKind {
    /// It runs on a worker, and its reply depends on nothing that must be durable.
    Job,
    /// It runs in order, and may need the host's permit.
    Log,
    /// It runs in order, and its reply comes with the enclave's peak memory.
    Status,
    /// It runs in order. Bytes that are no call have this kind too.
    Other,
}

impl CallKind {
    /// Reads the kind from the tag of an encoded [`Call`]'s request, without decoding the rest.
    pub fn from_encoded(mut call: &[u8]) -> Self {
        match CallPrefix::deserialize(&mut call) {
            Ok((.., 0..=3)) => Self::Job,
            Ok((.., 4 | 5)) => Self::Log,
            Ok((.., 6)) => Self::Status,
            _ => Self::Other,
        }
    }

    /// The longest encoded call of this kind.
    pub fn max_size(self) -> usize {
        match self {
            Self::Job => MAX_REQUEST_BYTES,
            Self::Log | Self::Status | Self::Other => MAX_ORDERED_REQUEST_BYTES,
        }
    }
}

/// A request to one replica. [`CallKind::from_encoded`] depends on the order of the variants.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[allow(clippy::large_enum_variant, reason = "a request is handled at once")]
pub enum Request {
    /// Checks uploads, and votes on those that pass. Returns [`Reply::Batch`].
    SignBatch {
        /// The task.
        task_id: TaskId,
        /// A described round.
        round: RoundNumber,
        /// The model that the entries signed.
        model_digest: ModelDigest,
        /// Whether to verify the proofs and sum the rows, besides checking the entries and seeds.
        verifies_proofs: bool,
        /// At most [`count_max_uploads`] uploads.
        uploads: Vec<UploadView>,
    },
    /// Extends a round's accumulator if it holds exactly `prefix`. Returns [`Reply::Progress`].
    AppendEntries {
        /// The task.
        task_id: TaskId,
        /// The next round or the one after.
        round: RoundNumber,
        /// The members before `batches`.
        prefix: MemberSet,
        /// At most [`count_max_batches`] batches of [`MAX_APPEND_COUNT`] members in all. The
        /// round's first batch fixes its model until a reset.
        batches: Vec<BatchView>,
        /// Whether the round's list is final, so that its accumulator may displace others.
        is_closed: bool,
    },
    /// Seals the seeds that the replica has in common with a peer. Returns [`Reply::Envelopes`].
    ForwardSeeds {
        /// The task.
        task_id: TaskId,
        /// A described round.
        round: RoundNumber,
        /// The model that the entries signed.
        model_digest: ModelDigest,
        /// The round key of another member of the replica's state.
        recipient: Box<RoundKey>,
        /// At most [`MAX_APPEND_COUNT`] members, with this replica's envelopes.
        members: Vec<MemberView>,
    },
    /// Opens envelopes, and compares the seeds with the headers. Returns [`Reply::UnusableSeeds`].
    CheckSeeds {
        /// The task.
        task_id: TaskId,
        /// A described round.
        round: RoundNumber,
        /// The model that the entries signed.
        model_digest: ModelDigest,
        /// At most [`MAX_APPEND_COUNT`] members.
        members: Vec<MemberView>,
    },
    /// A request of the decision log. Returns [`Reply::Log`], unless a rule of the enclave refuses it.
    Log(onesum_log::Request),
    /// Asks for an offer for a genesis or recovery, in a [`Reply::Log`]. A replica that holds a state
    /// of an earlier release first checks that the genesis continues it.
    OfferForLink {
        /// What the new log starts from.
        base: Box<RecoveryBase>,
        /// The count of the new link.
        recovery_count: u32,
    },
    /// Asks for a [`Reply::Status`]. It is served in every role.
    GetStatus {
        /// Echoed in the signed status, to show that the status is fresh.
        challenge: Digest,
    },
    /// Gives the statuses of at least [`count_required_peers`] other members of the replica's epoch,
    /// whose challenge is this replica's boot nonce. Returns [`Reply::Role`].
    CatchUp {
        /// The peers' statuses.
        statuses: Vec<Signed<Status>>,
        /// The replica adopts only the watermarks and ledger marks that one of these keys signed.
        receipt_keys: Vec<PublicKey>,
    },
    /// Asks for a [`Reply::Descriptor`].
    DescribeRound {
        /// The task.
        task_id: TaskId,
        /// A described round.
        round: RoundNumber,
    },
    /// Empties a round's accumulator if it holds exactly `expected`. Returns [`Reply::Progress`].
    ResetEntries {
        /// The task.
        task_id: TaskId,
        /// The next round or the one after.
        round: RoundNumber,
        /// The members that the caller found to diverge from the ledger.
        expected: MemberSet,
    },
    /// Asks for the [`Reply::Release`] of the members that the replica was fed. It is not a vote.
    DescribeRelease {
        /// The task.
        task_id: TaskId,
        /// The next round.
        round: RoundNumber,
        /// The closed member list.
        members: MemberSet,
    },
    /// Asks for the [`Reply::Key`] of the release in the replica's adopted state.
    ReleaseKey {
        /// The task.
        task_id: TaskId,
        /// The next round.
        round: RoundNumber,
    },
    /// Stores `new` if its round's watermark is exactly `expected`. Returns [`Reply::Watermark`].
    SwapWatermark {
        /// The epoch in which the caller counts the reply toward a quorum.
        epoch: EpochId,
        /// The digest of a ledger mark that does not supersede the caller's ledger. A replica that holds
        /// another mark of the trust file's task refuses with [`Refusal::OtherLedgerMark`].
        mark_digest: Option<Digest>,
        /// The statement that the caller last saw at this replica.
        expected: Option<Watermark>,
        /// A watermark of a described round.
        new: Signed<Watermark>,
    },
    /// Stores `new` if the ledger mark is exactly `expected`. Returns [`Reply::LedgerMark`].
    SwapLedgerMark {
        /// The task whose mark it is.
        task_id: TaskId,
        /// The epoch in which the caller counts the reply toward a quorum.
        epoch: EpochId,
        /// The statement that the caller last saw at this replica.
        expected: Option<LedgerMark>,
        /// A mark with at most [`MAX_LEDGER_MARK_BYTES`] or [`MAX_CREATED_MARK_BYTES`] of content.
        new: Signed<LedgerMark>,
    },
    /// Clears one task's [`TaskStatus::unconfirmed_start`]. Returns [`Reply::Done`].
    ConfirmState {
        /// The task whose devices confirmed the state.
        task_id: TaskId,
        /// Any other value stays.
        unconfirmed_start: Digest,
    },
    /// Clears one task's [`TaskStatus::needs_repair`]. Returns [`Reply::Done`].
    ConfirmRepair {
        /// The task whose unfinished rounds were repaired.
        task_id: TaskId,
        /// The key of the process that was repaired. Any other process ignores the request.
        ballot_key: PublicKey,
    },
    /// Up to [`MAX_GROUPED_SWAP_COUNT`] independent [`Request::SwapWatermark`]s, which share one store of the
    /// state. Returns [`Reply::Watermarks`].
    SwapWatermarks(Vec<WatermarkSwap>),
}

impl Request {
    /// Encodes the request as a [`Call`] to any replica of `deployment_id`.
    pub fn encode_call(&self, deployment_id: Digest) -> Vec<u8> {
        let call = Call {
            deployment_id,
            replica_index: None,
            confirmed_task: None,
            request: self.clone(),
        };
        call.to_bytes()
    }
}

/// A replica's answer.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Reply {
    /// The request was not carried out.
    Refused(Refusal),
    /// The request was carried out and has no result.
    Done,
    /// The decision log's answer.
    Log(onesum_log::Response),
    /// The replica's condition.
    Status(Box<StatusReply>),
    /// The replica's role after a catch-up.
    Role(Role),
    /// A round's descriptor.
    Descriptor {
        /// The link under which the replica signed.
        link_digest: Digest,
        /// The descriptor.
        descriptor: Descriptor,
        /// The replica's vote on both.
        vote: Vote,
        /// `None` if the replica's index is not below the descriptor's `seed_count`.
        round_key: Option<Box<RoundKey>>,
    },
    /// The rejected uploads, and the vote on the others.
    Batch(BatchReply),
    /// The members that the accumulator now holds, whether or not the request changed them.
    Progress(MemberSet),
    /// One forwarded envelope for each member, or `None` where the replica's own is unusable.
    Envelopes(Vec<Option<Vec<u8>>>),
    /// The indexes of the members whose seeds the replica cannot obtain from their envelopes.
    UnusableSeeds(Vec<u32>),
    /// The release of the requested members.
    Release {
        /// The release.
        release: Release,
        /// The summed rows whose digest it has.
        row_sums: Vec<u8>,
    },
    /// The replica's part of what unmasks the released set's sum.
    Key {
        /// The weighted sum of the replica's seeds.
        replica_sum: ReleasedKey,
        /// The summed rows whose digest the release has.
        row_sums: Vec<u8>,
    },
    /// The round's watermark, whether or not the request changed it.
    Watermark(Option<Signed<Watermark>>),
    /// The ledger mark, whether or not the request changed it.
    LedgerMark(Option<Signed<LedgerMark>>),
    /// The content of each swap's [`Reply::Watermark`] or [`Reply::Refused`], in the order of the request.
    Watermarks(Vec<Result<Option<Signed<Watermark>>, Refusal>>),
}

impl Document for Reply {
    const NAME: &'static str = "enclave reply";
    const MAGIC: [u8; 4] = *b"1SRP";
    const VERSION: u8 = 13;
}
