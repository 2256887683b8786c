//! The public HTTP API's paths, headers and JSON bodies. `spec/http-api.md` describes each call.
//!
//! Every path but [`STATUS_PATH`] is relative to [`Trust::build_base_path`].

use std::collections::BTreeMap;
use std::num::NonZeroU32;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

pub use crate::RefusalReason;
pub use crate::codec::{decode_base64, encode_base64};
use crate::{
    AbortReason, AssignmentError, DeviceId, Digest, EntryError, MigrationRequired, ModelDigest,
    PublicKey, RoundNumber, Task, Trust,
};

/// The request header that carries an upload's [`Entry`](crate::Entry), in base64.
pub const ENTRY_HEADER: &str = "onesum-entry";

/// The request header with the index of the first body byte in a resumed upload.
pub const OFFSET_HEADER: &str = "onesum-offset";

/// The request header with the [`ModelDigest`] that an upload's entry signed, in hexadecimal.
/// Without it, the digest is [`ModelDigest::NONE`].
pub const MODEL_HEADER: &str = "onesum-model";

/// The request header with the receipt keys that an uploading device trusts: the first 8 hexadecimal
/// digits of each, separated by commas. An aggregator with another key refuses the upload.
pub const RECEIPT_KEYS_HEADER: &str = "onesum-receipt-keys";

/// The request header that carries the latest [`Receipt`](crate::Receipt) of the device, in base64. While
/// results wait after a reboot, a service that has lost that receipt halts.
pub const LAST_RECEIPT_HEADER: &str = "onesum-last-receipt";

/// The request header that carries the signed [`ModelAssignment`](crate::ModelAssignment) of a
/// published model, in base64.
pub const ASSIGNMENT_HEADER: &str = "onesum-assignment";

/// The longest that an outcome request waits, whatever its `wait_ms` query parameter says.
pub const MAX_WAIT_MS: u64 = 20_000;

/// `GET` returns the [`Status`] of the first task, or with the query `task=NAME` of another that has not ended.
pub const STATUS_PATH: &str = "/v1/status";

/// What precedes the [`UrlKey`](crate::UrlKey) segment in a task's paths.
pub const TASKS_PATH: &str = "/v2/tasks";

impl Trust {
    /// Returns the prefix of the task's paths. It contains `url_key`, so keep it out of logs.
    pub fn build_base_path(&self) -> Result<String, MigrationRequired> {
        let url_key = self.derive_url_key()?;
        Ok(format!("{TASKS_PATH}/{}", url_key.to_segment()))
    }

    /// Returns the name and the value of [`RECEIPT_KEYS_HEADER`], which lists no retired key.
    pub fn build_receipt_keys_header(&self) -> (&'static str, String) {
        let keys = self.list_receipt_keys(RoundNumber(u64::MAX));
        let prefixes: Vec<_> = keys.iter().map(format_key_prefix).collect();
        (RECEIPT_KEYS_HEADER, prefixes.join(","))
    }
}

/// Formats `key` as an element of [`RECEIPT_KEYS_HEADER`].
pub fn format_key_prefix(key: &PublicKey) -> String {
    hex::encode(&key.0[..4])
}

/// `GET` returns [`CurrentRound`].
pub const CURRENT_ROUND_PATH: &str = "/rounds/current";

/// `GET` returns [`CheckInReply`].
pub const CHECK_IN_PATH: &str = "/check-in";

/// How long a cache may keep a [`CheckInReply`].
pub const CHECK_IN_MAX_AGE: Duration = Duration::from_secs(1);

/// `GET` returns the [`EpochChain`](crate::EpochChain).
pub const EPOCHS_PATH: &str = "/epochs";

/// The limit on an encoded chain: 128 links that each have the boundaries of 64 tasks.
pub const MAX_CHAIN_BYTES: usize = 1 << 20;

/// `POST` returns a [`Witness`](crate::Witness) to a server that is behind it. The reply is 204 once
/// the server has compared it with the replicas.
pub const WITNESS_PATH: &str = "/witness";

/// `POST` takes a [`DeviceConfirmation`](crate::DeviceConfirmation). The reply is 204 once it counts,
/// or its wait is over.
pub const CONFIRMATION_PATH: &str = "/confirmation";

/// `PUT` uploads a masked update and `GET` looks it up. Both return a [`Receipt`](crate::Receipt).
pub fn build_update_path(round: RoundNumber, device_id: DeviceId) -> String {
    format!("/rounds/{round}/updates/{device_id}")
}

/// `PUT` takes a [`Reservation`](crate::Reservation). The reply is 204 once the round stays open for it.
pub fn build_reservation_path(round: RoundNumber) -> String {
    format!("/rounds/{round}/reservation")
}

/// `PUT` sets the round's model with a signed [`ModelAssignment`](crate::ModelAssignment).
pub fn build_model_path(round: RoundNumber) -> String {
    format!("/rounds/{round}/model")
}

/// `PUT` publishes the file of the round's model, and `GET` returns it.
pub fn build_model_file_path(round: RoundNumber, digest: ModelDigest) -> String {
    format!("/rounds/{round}/models/{digest}")
}

/// `GET` answers 204 if the stores have that file, whatever an aggregator's memory or a cache holds.
pub fn build_stored_model_path(round: RoundNumber, digest: ModelDigest) -> String {
    build_model_file_path(round, digest) + "/stored"
}

/// Returns the size limit of a published model: twice a `float32` for each value of an update, and
/// 4 MiB. It is at most the size limit of a blob, 1 GiB. A task that may have only metrics takes the
/// model of a task of the default dimension.
pub fn compute_max_model_size(task: &Task) -> usize {
    /// The 64 metrics of a schema, and the four values that its weight can take.
    const MAX_EVALUATION_DIMENSION: u32 = 68;
    const EVALUATED_DIMENSION: u32 = 2_000_000;

    let parameters = task.parameters();
    let may_lack_tensors = parameters.schema_digest.is_some()
        && parameters.value_type == crate::ValueType::Integers
        && parameters.dimension <= MAX_EVALUATION_DIMENSION;
    let dimension = match may_lack_tensors {
        true => EVALUATED_DIMENSION,
        false => parameters.dimension,
    };
    (8 * u64::from(dimension) + (4 << 20)).min(1 << 30) as usize
}

/// The path of the JSON array of a round's [`RefusedUpload`]s.
pub fn build_refusals_path(round: RoundNumber) -> String {
    format!("/rounds/{round}/refusals")
}

/// A device whose upload failed validation in some round.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, BorshSerialize, BorshDeserialize,
)]
pub struct RefusedUpload {
    /// The device that signed the upload.
    pub device_id: DeviceId,
    /// The check that failed.
    pub reason: RefusalReason,
    /// Whether two replicas agreed on the verdict, or the aggregator checked it itself.
    pub is_confirmed: bool,
}

/// `GET` returns the round's outcome certificate.
pub fn build_outcome_path(round: RoundNumber) -> String {
    format!("/rounds/{round}/outcome")
}

/// `GET` returns the round's result file: its index and its rows.
pub fn build_sum_path(round: RoundNumber) -> String {
    format!("/rounds/{round}/sum")
}

/// `GET` returns the round's [`MemberList`](crate::MemberList).
pub fn build_members_path(round: RoundNumber) -> String {
    format!("/rounds/{round}/members")
}

/// `GET` returns one [page](crate::Round::list_commitment_pages) of the members' commitments.
pub fn build_commitments_path(round: RoundNumber, page_index: u32) -> String {
    format!("/rounds/{round}/commitments/{page_index}")
}

/// `GET` returns a member's [`InclusionProof`](crate::InclusionProof).
pub fn build_proof_path(round: RoundNumber, device_id: DeviceId) -> String {
    format!("/rounds/{round}/members/{device_id}")
}

/// The round that takes uploads. Times are relative, so no device's clock matters.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CurrentRound {
    /// The round. Only the number inside the verified announcement is authentic.
    pub round: RoundNumber,
    /// The round's length.
    pub duration_ms: u64,
    /// The time to the deadline. An outage postpones the deadline.
    pub remaining_ms: u64,
    /// The [`Announcement`](crate::Announcement), in base64.
    pub announcement: String,
    /// The model that the round admits. A device compares it with its own, and never signs it. In a
    /// task with models, it is [`ModelDigest::NONE`] until the trainer has assigned one.
    pub model_digest: ModelDigest,
    /// The latest outcome certificate, in base64, for the device's [`Witness`](crate::Witness).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub last_outcome: Option<String>,
    /// The key that signs this aggregator's receipts.
    pub receipt_key: PublicKey,
    /// The version of the policy, or 0. A device with a lower one fetches the chain.
    #[serde(default)]
    pub policy_version: u64,
    /// Set while results wait for devices to confirm that this reply is not behind their witness.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub confirmation_nonce: Option<Digest>,
    /// Set while so many aggregators suffice for the task's uploads. It only affects where one is offered first.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub upload_group_count: Option<NonZeroU32>,
}

/// The coming rounds. It is unsigned, and the same for every device. Times are relative.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckInReply {
    /// The task at its latest epoch.
    pub task_digest: Digest,
    /// The version of the task's latest spec that a round has.
    #[serde(default)]
    pub spec_version: u32,
    /// Whether each round needs a model.
    pub has_models: bool,
    /// The usual length of a round.
    pub round_duration_ms: u64,
    /// The intake time of the open round so far.
    pub elapsed_ms: u64,
    /// The first round without an outcome.
    pub pending_round: RoundNumber,
    /// The model of each round from `pending_round` on that has one.
    pub models: BTreeMap<RoundNumber, ModelDigest>,
    /// The open round, and then each later one that has an announcement.
    pub rounds: Vec<UpcomingRound>,
    /// Whether [`CurrentRound`] has a `confirmation_nonce`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub needs_confirmation: bool,
}

/// A round in a [`CheckInReply`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UpcomingRound {
    /// The round.
    pub round: RoundNumber,
    /// That of the round's [`Descriptor`](crate::Descriptor).
    pub selection_seed: Digest,
    /// The selection rate that the round needs. It can only lower the task's.
    pub selection_ppm: u32,
    /// The time to the opening, or 0 for the open round.
    pub opens_in_ms: u64,
    /// The time to the deadline.
    pub deadline_in_ms: u64,
    /// How far a reservation may move the deadline, since the round has too few members.
    pub max_deadline_in_ms: u64,
}

/// One aggregator's unsigned view of the service.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    /// The aggregator's name.
    pub node: String,
    /// The aggregator's release.
    pub version: String,
    /// The id of the task that the rounds and `unready_reason` describe.
    pub task_digest: Digest,
    /// That task's name.
    #[serde(default)]
    pub task: String,
    /// The first task, and then each other that this aggregator runs, by name.
    #[serde(default)]
    pub tasks: Vec<TaskStatus>,
    /// The number of epochs after the trust file's task.
    #[serde(default)]
    pub epoch: u64,
    /// The number of joins, roster changes and recoveries since the genesis, once a replica has answered.
    #[serde(default)]
    pub log_epoch: Option<u64>,
    /// Whether the replicas have yet to sign a genesis, recovery or roster change that the ledger holds.
    #[serde(default)]
    pub has_pending_link: bool,
    /// The version of the cluster map, once the aggregator has read the ledger.
    #[serde(default)]
    pub map_version: Option<u64>,
    /// The number of values in an update.
    pub dimension: u32,
    /// Why the aggregator takes no uploads, or `None` if it is ready.
    pub unready_reason: Option<String>,
    /// Whether that reason is a ledger which differs from what the replicas recorded.
    #[serde(default)]
    pub has_ledger_mismatch: bool,
    /// Why the task decides no round although it may take uploads, and what ends that.
    #[serde(default)]
    pub delay_reason: Option<String>,
    /// The open round, once the aggregator has read the ledger.
    pub open_round: Option<OpenRoundStatus>,
    /// The number of closed rounds without an outcome. They directly precede the open round.
    #[serde(default)]
    pub unfinalized_round_count: u64,
    /// The latest outcomes, newest first.
    pub outcomes: Vec<OutcomeStatus>,
    /// The enclave replicas, by replica index.
    pub replicas: Vec<ReplicaStatus>,
    /// The blob stores.
    pub stores: Vec<StoreStatus>,
    /// The members of the ledger's etcd cluster. SQLite has none.
    #[serde(default)]
    pub ledger_members: Vec<StoreStatus>,
}

/// One task in a [`Status`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TaskStatus {
    /// The task's name.
    pub name: String,
    /// Whether it is retired.
    pub state: crate::catalogue::TaskPhase,
    /// Why the aggregator cannot serve it, or `None` if it is ready.
    pub unready_reason: Option<String>,
    /// Whether a witness has halted it until a recovery.
    pub is_halted: bool,
    /// Whether its results wait for a confirmation of the replicas' states.
    pub is_awaiting_confirmation: bool,
    /// The round that takes uploads, without its `member_history`.
    pub open_round: Option<OpenRoundStatus>,
    /// The number of closed rounds without an outcome.
    pub unfinalized_round_count: u64,
}

impl TaskStatus {
    /// Says what the task is doing.
    pub fn describe_activity(&self) -> &str {
        use crate::catalogue::TaskPhase;
        match (&self.unready_reason, self.state) {
            (Some(reason), _) => reason,
            _ if self.is_awaiting_confirmation => "awaits a confirmation",
            (_, TaskPhase::Active) if self.open_round.iter().any(|open| open.is_awaiting_model) => {
                "awaits its model"
            }
            (_, state) => state.into(),
        }
    }
}

/// The open round in a [`Status`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OpenRoundStatus {
    /// The round.
    pub round: RoundNumber,
    /// The round's length.
    pub duration_ms: u64,
    /// The time to the deadline.
    pub remaining_ms: u64,
    /// Whether the round is paused until the trainer assigns its model.
    #[serde(default)]
    pub is_awaiting_model: bool,
    /// The round's model, if it has one.
    #[serde(default)]
    pub model_digest: Option<ModelDigest>,
    /// Receipted members so far, at all aggregators.
    pub member_count: u32,
    /// Pairs of elapsed milliseconds and member count, as this aggregator observed them.
    pub member_history: Vec<(u64, u32)>,
}

/// A finished round in a [`Status`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OutcomeStatus {
    /// The round.
    pub round: RoundNumber,
    /// The number of members.
    pub member_count: u32,
    /// Why the round was aborted, or `None` if its sum is published.
    pub abort_reason: Option<AbortReason>,
}

/// An enclave replica in a [`Status`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaStatus {
    /// Why the replica is not healthy, or `None` if it is.
    pub error: Option<String>,
    /// Its role in the log, unless it did not answer or has yet to catch up.
    pub membership: Option<Membership>,
    /// The first round whose outcome the replica does not hold.
    pub next_round: Option<RoundNumber>,
    /// The enclave process's peak resident memory, as its launcher reports it.
    pub peak_memory_bytes: Option<u64>,
    /// The round trip from this aggregator, in microseconds.
    #[serde(default)]
    pub latency_us: Option<u64>,
}

/// A replica's role in the decision log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Membership {
    /// It votes, and can open the seeds of every unfinished round.
    Member,
    /// It has joined and votes, but the leader has yet to repair its seeds.
    Repairing,
    /// It has started empty, and has yet to join.
    Outsider,
    /// Another process has joined at its index.
    Replaced,
}

/// A blob store or an etcd member in a [`Status`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoreStatus {
    /// Its name.
    pub name: String,
    /// Why the last probe failed, or `None` if it succeeded.
    pub error: Option<String>,
    /// A store's zone.
    #[serde(default)]
    pub zone: Option<String>,
    /// Whether a store holds results and certificates as well as checkpoints.
    #[serde(default)]
    pub is_archive: bool,
    /// Whether a store is being removed.
    #[serde(default)]
    pub is_draining: bool,
    /// Whether a store's volume lacks the label that the cluster map gives it. `error` names the remedy.
    #[serde(default)]
    pub has_label_mismatch: bool,
    /// Whether an etcd member is the leader.
    #[serde(default)]
    pub is_leader: bool,
    /// The duration of the last probe from this aggregator, in microseconds. A store's includes a durable write.
    #[serde(default)]
    pub latency_us: Option<u64>,
}

/// An error reply, in the RFC 9457 format.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{detail}")]
pub struct Problem {
    /// The HTTP status code.
    pub status: u16,
    /// The stable name of the error.
    pub code: ErrorCode,
    /// What happened, for people.
    pub detail: String,
    /// Whether the same request may succeed later or at another aggregator.
    pub retry: bool,
    /// With `no_receipt` and `wrong_offset`: how much of the body this aggregator holds.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub received_bytes: Option<u64>,
    /// With `outcome_pending`: whether [`CurrentRound`] has a `confirmation_nonce`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub needs_confirmation: bool,
    /// With `unavailable`: whether most stores lack the round's certificate, and the others did not answer.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_certificate_missing: bool,
}

impl Problem {
    /// Builds the reply for `code`.
    pub fn new(code: ErrorCode, detail: impl ToString) -> Self {
        let (status, retry) = code.classify();
        Self {
            status,
            code,
            detail: detail.to_string(),
            retry,
            received_bytes: None,
            needs_confirmation: false,
            is_certificate_missing: false,
        }
    }

    /// Adds the offset from which an upload can resume.
    #[must_use]
    pub fn with_received_bytes(self, received_bytes: u64) -> Self {
        Self {
            received_bytes: Some(received_bytes),
            ..self
        }
    }
}

impl From<EntryError> for Problem {
    fn from(error: EntryError) -> Self {
        let code = match error {
            EntryError::InvalidCredential | EntryError::WeakDeviceKey => {
                ErrorCode::InvalidCredential
            }
            EntryError::InvalidSignature => ErrorCode::InvalidSignature,
            EntryError::OtherVersion => ErrorCode::UpgradeRequired,
            EntryError::NotSelected => ErrorCode::NotSelected,
        };
        Self::new(code, error)
    }
}

impl From<AssignmentError> for Problem {
    fn from(error: AssignmentError) -> Self {
        let code = match error {
            AssignmentError::WrongTask | AssignmentError::Signature(_) => {
                ErrorCode::InvalidSignature
            }
            AssignmentError::TaskWithoutModels | AssignmentError::ZeroDigest => {
                ErrorCode::BadRequest
            }
        };
        Self::new(code, error)
    }
}

/// The stable name of an error reply.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    Hash,
    PartialOrd,
    Ord,
    Serialize,
    Deserialize,
    strum::EnumMessage,
    strum::IntoStaticStr,
    strum::VariantArray,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum ErrorCode {
    /// A path, query or header is malformed.
    BadRequest,
    /// No such route.
    NotFound,
    /// The route does not have the request's method.
    MethodNotAllowed,
    /// The `Range` header starts at or after the end of the file.
    RangeNotSatisfiable,
    /// The entry is malformed.
    InvalidEntry,
    /// The entry has the format of an earlier release.
    UpgradeRequired,
    /// The credential is not from the task's enrolment authority.
    InvalidCredential,
    /// The credential's delegated key has expired. Enrol the same key again.
    CredentialExpired,
    /// The enrolment's token is missing, wrong, or was used for another key.
    EnrolmentRefused,
    /// The signature of an entry or a model assignment is wrong, or is for another round or task.
    InvalidSignature,
    /// The device is not in the round's cohort.
    NotSelected,
    /// The operator revoked the device.
    Revoked,
    /// The upload's [`RECEIPT_KEYS_HEADER`] lacks this aggregator's receipt key.
    UntrustedReceiptKey,
    /// `Content-Length` is missing, or is not the rest of the task's upload size.
    WrongLength,
    /// The body ended or went silent early. The upload can resume.
    IncompleteBody,
    /// The upload does not have the signed digests.
    WrongDigest,
    /// Too few of the upload's envelopes open. Prepare the update again for the current announcement.
    StaleRoundKeys,
    /// Final: the entry names another model than the round's.
    WrongModel,
    /// Final: the body failed validation. This is the device's one verdict for the round.
    InvalidUpload,
    /// Final: the round was assigned another model.
    ModelConflict,
    /// The round takes no upload until the trainer assigns its model.
    ModelPending,
    /// Final: the trainer has published no file with that digest for the round.
    ModelNotPublished,
    /// This aggregator does not hold the body up to the given offset.
    WrongOffset,
    /// A later request for the same device replaced this one.
    Superseded,
    /// A different entry of this device is already a member. Look up its receipt.
    ConflictingUpdate,
    /// The round is open and the device is not a member yet.
    NoReceipt,
    /// The round has not opened.
    RoundNotOpen,
    /// Final: the round closed without this device.
    RoundClosed,
    /// Final: the round reached `max_clients` without this device.
    RoundFull,
    /// Final: the round needs no further device, or ends before the upload. Plan for a later round.
    ReservationRefused,
    /// The round has no outcome yet.
    OutcomePending,
    /// The round was aborted, so it has no sum.
    RoundAborted,
    /// Final: the round is in the gap of a recovery and has no certificate, so it counts as aborted.
    RoundInGap,
    /// The device is not in the round's member list.
    NotMember,
    /// The sum and member list have passed their retention. The outcome certificate remains.
    ResultExpired,
    /// Every store has lost the round's certificate. Only the restore of a backup can return it.
    OutcomeLost,
    /// The staging budget is used up, or the network link is saturated.
    Overloaded,
    /// The aggregator is starting, draining or cut off from its storage. An upload may or may not
    /// be saved.
    Unavailable,
    /// The catalogue has no task with that name or id.
    UnknownTask,
    /// Final: the task is retired, and the round takes no uploads or will never exist.
    TaskRetired,
    /// A task request exceeds a limit of its delegate or of the deployment.
    LimitExceeded,
    /// A task request names an earlier `created_task_count` or version, as a replayed one does.
    StaleRequest,
    /// The name of a task request is in use, or its task is retired or has a pending reshape.
    TaskConflict,
    /// A code from a later release.
    #[serde(other)]
    Unknown,
}

impl ErrorCode {
    /// Whether the same request may succeed later.
    pub fn is_retryable(self) -> bool {
        self.classify().1
    }

    /// Returns the HTTP status, and whether a retry may succeed.
    fn classify(self) -> (u16, bool) {
        match self {
            Self::BadRequest | Self::InvalidEntry | Self::WrongLength | Self::WrongDigest => {
                (400, false)
            }
            Self::InvalidCredential
            | Self::CredentialExpired
            | Self::EnrolmentRefused
            | Self::InvalidSignature
            | Self::NotSelected
            | Self::LimitExceeded
            | Self::Revoked => (403, false),
            Self::NotFound
            | Self::UnknownTask
            | Self::RoundAborted
            | Self::NotMember
            | Self::ModelNotPublished => (404, false),
            Self::NoReceipt | Self::RoundNotOpen | Self::OutcomePending => (404, true),
            Self::MethodNotAllowed => (405, false),
            Self::IncompleteBody => (408, true),
            Self::WrongOffset | Self::Superseded | Self::ModelPending => (409, true),
            Self::ConflictingUpdate
            | Self::StaleRoundKeys
            | Self::WrongModel
            | Self::ModelConflict
            | Self::ReservationRefused
            | Self::StaleRequest
            | Self::TaskConflict
            | Self::UntrustedReceiptKey => (409, false),
            Self::RangeNotSatisfiable => (416, false),
            Self::InvalidUpload => (422, false),
            Self::UpgradeRequired => (426, false),
            Self::RoundClosed
            | Self::RoundFull
            | Self::TaskRetired
            | Self::RoundInGap
            | Self::ResultExpired
            | Self::OutcomeLost => (410, false),
            Self::Overloaded | Self::Unavailable | Self::Unknown => (503, true),
        }
    }
}
