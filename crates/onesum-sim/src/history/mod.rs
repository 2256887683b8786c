//! What every phone sent and received. The report and every check are computed from these records.
//!
//! Bodies are reduced to digests. Times are monotonic, from the start of the run.

mod events;
mod file;

use std::time::Duration;

use onesum_client::ClientError;
use onesum_protocol::api::ErrorCode;
use onesum_protocol::{DeviceId, Digest, ModelDigest, RoundNumber};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

pub use self::events::{
    DiskScan, DocumentKind, Event, FaultRecord, Observation, ReplicaExchange, Revert, RunEnd,
    ServedDocument, StorageLoss,
};
pub use self::file::{HISTORY_VERSION, HistoryHeader, HistoryWriter, read_history};
use crate::Behavior;

/// Microseconds since the start of the run.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Timestamp(pub u64);

impl Timestamp {
    /// Returns the time from `earlier` to `self`, or zero if `earlier` is later.
    pub fn measure_since(self, earlier: Self) -> Duration {
        Duration::from_micros(self.0.saturating_sub(earlier.0))
    }
}

/// Issues the timestamps of one run.
#[derive(Clone, Copy, Debug)]
pub struct Clock(Instant);

impl Clock {
    /// Starts at zero.
    pub fn start() -> Self {
        Self(Instant::now())
    }

    /// Returns the current time.
    pub fn read(self) -> Timestamp {
        self.convert(Instant::now())
    }

    /// Returns the timestamp of `instant`.
    pub fn convert(self, instant: Instant) -> Timestamp {
        Timestamp(instant.duration_since(self.0).as_micros() as u64)
    }
}

/// One phone in one round.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PhoneRecord {
    /// The round that the phone was scheduled in.
    pub round: RoundNumber,
    /// The phone's index in the scenario.
    pub phone_index: u32,
    /// The phone's pseudonym.
    pub device_id: DeviceId,
    /// The phone's script.
    pub behavior: Behavior,
    /// The model that the phone trained on.
    #[serde(default)]
    pub model_digest: ModelDigest,
    /// Whether the phone's uplink is among the slowest tenth.
    pub is_in_slowest_decile: bool,
    /// The time that the phone waited for the generator: for its timers, a slot, memory and a core.
    pub lag_us: u64,
    /// When its upload would end at a server that never made it wait.
    pub due: Timestamp,
    /// The time of its preparation, lag included, and of its upload at its link's speed.
    #[serde(default)]
    pub own_time_us: u64,
    /// The digest of the phone's entry, if it prepared one.
    pub entry_digest: Option<Digest>,
    /// The CPU time to mask, prove and sign, if the unmodified client did so.
    pub prepare_cpu_us: Option<u64>,
    /// How the phone's attempt ended.
    #[serde(rename = "ending")]
    pub attempt_result: AttemptResult,
    /// The phone's download of the result, if it made one.
    pub download: Option<DownloadRecord>,
    /// Every request, in the order of completion.
    pub exchanges: Vec<Exchange>,
}

/// How a phone's attempt to join a round ended.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AttemptResult {
    /// The client returned a verified receipt at this time.
    Receipted(Timestamp),
    /// The phone dropped out, as scripted.
    #[serde(rename = "vanished")]
    DroppedOut,
    /// The service gave a final refusal: the round closed or filled up without the phone.
    Refused,
    /// The service gave a final verdict on the upload itself: it is invalid, or names another model.
    Rejected,
    /// The round was over before the phone had an upload for it.
    MissedRound,
    /// The device is not in the round's cohort.
    NotSelected,
    /// The client returned this error, or was still trying at the scenario's timeout.
    Failed(String),
}

impl From<&ClientError> for AttemptResult {
    fn from(error: &ClientError) -> Self {
        match error.code() {
            Some(ErrorCode::RoundClosed | ErrorCode::RoundFull) => Self::Refused,
            Some(ErrorCode::InvalidUpload | ErrorCode::WrongModel) => Self::Rejected,
            _ => Self::Failed(error.to_string()),
        }
    }
}

/// A member's download of the result.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DownloadRecord {
    /// The time that the phone waited for its timer and a slot.
    pub lag_us: u64,
    /// The CPU time of the phone check, if the phone opened the commitment.
    pub check_cpu_us: Option<u64>,
    /// Why the download or its verification failed.
    pub error: Option<String>,
}

/// One request and what came back.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Exchange {
    /// The aggregator's index in the list of URLs.
    pub node: u16,
    /// When the request started, before any connection set-up.
    pub start: Timestamp,
    /// When the reply was complete, or the phone stopped waiting.
    pub end: Timestamp,
    /// What was asked.
    pub request: Request,
    /// The complete reply, if one arrived.
    pub reply: Option<Reply>,
    /// Whether the script hid the reply from the client. The service is still bound by it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_reply_lost: bool,
}

/// A request of the public API, for the record's round and device.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "the variants are the routes of the public API")]
pub enum Request {
    CurrentRound,
    Upload(UploadProgress),
    Receipt,
    Outcome,
    PreviousOutcome,
    Sum,
    Members,
    InclusionProof,
    Model,
    /// The outcome of any other round, such as that of a device's witness.
    OtherOutcome(RoundNumber),
    /// Any other route.
    Other,
}

/// How much of a body one request sent.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct UploadProgress {
    /// The index of the request's first byte in the masked update.
    pub offset: u64,
    /// The bytes handed to the connection. The aggregator may have received fewer.
    pub sent_bytes: u64,
    /// When the masked update's last byte was handed to the connection.
    pub last_byte: Option<Timestamp>,
}

/// A complete reply.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Reply {
    /// The open round.
    CurrentRound(RoundNumber),
    /// An authentic receipt for the record's round and device, with its entry digest.
    Receipt(Digest),
    /// An outcome certificate, with the digest of its statement. The votes may differ by node.
    Outcome(Digest),
    /// Any other document, with its plain digest and its size in bytes.
    Document(Digest, u64),
    /// The rest of a document, with its size in bytes.
    Range(u64),
    /// An error in the API's format.
    Problem(ErrorCode),
    /// Anything else, such as a proxy's error page or a forged receipt, with its HTTP status.
    Invalid(u16),
}

impl PhoneRecord {
    /// Whether any reply to the phone was the error `code`.
    pub fn has_problem(&self, code: ErrorCode) -> bool {
        (self.exchanges.iter()).any(|exchange| exchange.reply == Some(Reply::Problem(code)))
    }

    /// Lists the phone's upload requests.
    pub fn list_uploads(&self) -> impl Iterator<Item = UploadProgress> {
        self.exchanges
            .iter()
            .filter_map(|exchange| match exchange.request {
                Request::Upload(progress) => Some(progress),
                _ => None,
            })
    }

    /// Lists the entry digest of every receipt that was sent to the phone, lost ones included.
    pub fn list_receipts(&self) -> impl Iterator<Item = Digest> {
        self.exchanges
            .iter()
            .filter_map(|exchange| match exchange.reply {
                Some(Reply::Receipt(entry_digest)) => Some(entry_digest),
                _ => None,
            })
    }
}
