//! What the library and the platform's HTTP stack exchange.

use std::collections::HashMap;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use onesum_client::{RequestError, parse_header_seconds, read_file};

use crate::error::Result;
use crate::{OpenRound, Selection};

/// Bounds every reply but a model, a sum and a member list.
pub(crate) const MAX_SMALL_REPLY_BYTES: usize = 64 << 10;

/// Bounds a catalogue, an entry and a schema.
pub(crate) const MAX_TASK_REPLY_BYTES: usize = 1 << 20;

/// What the app does next.
#[derive(Clone, Debug, uniffi::Enum)]
#[allow(missing_docs, reason = "the variants document their fields")]
pub enum Step {
    /// Send the request. Then call `handleReply`, or `handleFailure` if no complete reply came.
    Send { request: HttpRequest },
    /// This round takes uploads.
    RoundFound { round: Arc<OpenRound> },
    /// The update is saved. Its verified receipt is stored, and also given here.
    Saved { round: u64, receipt: Vec<u8> },
    /// The round's files are stored. Call `verifyResult`.
    Downloaded { round: u64 },
    /// A round selects the device. Call `downloadModel`, train, and upload at the selection's time.
    Selected { selection: Selection },
    /// No round is ready for the device. Check in again after this time.
    NotSelected { return_in: Duration },
    /// The round's verified model is stored. Call `openModel`.
    ModelDownloaded { round: u64 },
    /// The task is stored. Call `openTask`.
    TaskFound { name: String },
    /// These tasks run rounds. The list is unsigned.
    TasksListed { names: Vec<String> },
    /// The device has its credential.
    Enrolled,
}

/// A request for the platform's HTTP stack. Sending it more than once is safe.
#[derive(Clone, Debug, PartialEq, Eq, uniffi::Record)]
pub struct HttpRequest {
    /// Opaque text to pass back with the reply, in this process or a later one.
    pub id: String,
    /// How long to wait before sending.
    pub delay: Duration,
    /// `GET`, `PUT` or `POST`.
    pub method: String,
    /// The complete URL.
    pub url: String,
    /// The headers, except `Content-Length`.
    pub headers: HashMap<String, String>,
    /// The file whose whole contents are the body of a `PUT` or a `POST`.
    pub body_path: Option<String>,
    /// For a large download, where to stream the body: replace the file after status 200, and append
    /// to it after 206. A broken download then resumes. A stack that resumes by itself may ignore it.
    pub download_path: Option<String>,
    /// A longer reply is invalid, so the stack may stop reading after one byte more.
    pub max_reply_bytes: u64,
    /// If set, fail the request after this time without progress, unless the stack's own timeout is shorter.
    #[uniffi(default = None)]
    pub idle_timeout: Option<Duration>,
}

/// A complete reply, of any status.
#[derive(Clone, Debug, PartialEq, Eq, uniffi::Record)]
pub struct HttpReply {
    /// The status code.
    pub status: u16,
    /// The `Retry-After` header.
    pub retry_after: Option<String>,
    /// The body.
    pub body: ReplyBody,
    /// The `Age` header. Without it, a check-in that a cache has kept too long counts as fresh.
    #[uniffi(default = None)]
    pub age: Option<String>,
}

/// A reply's body.
#[derive(Clone, Debug, PartialEq, Eq, uniffi::Enum)]
#[allow(missing_docs, reason = "the variants document their fields")]
pub enum ReplyBody {
    /// The body itself.
    InMemory { bytes: Vec<u8> },
    /// The file that holds the body. It is not needed after `handleReply` returns.
    InFile { path: String },
}

/// The result of a request, with its body in memory.
pub(crate) struct Exchange {
    pub(crate) retry_after: Option<Duration>,
    /// The status and the body.
    pub(crate) reply: Result<(u16, Vec<u8>), RequestError>,
}

impl Exchange {
    /// Fails only if a file cannot be read.
    pub(crate) fn read(reply: Result<HttpReply, RequestError>, max_bytes: usize) -> Result<Self> {
        let retry_after = (reply.as_ref().ok()).and_then(|reply| reply.retry_after.as_deref());
        Ok(Self {
            retry_after: retry_after.and_then(parse_header_seconds),
            reply: match reply {
                Ok(HttpReply { status, body, .. }) => {
                    body.into_bytes(max_bytes)?.map(|bytes| (status, bytes))
                }
                Err(error) => Err(error),
            },
        })
    }
}

/// Returns how long a cache has kept `reply`.
pub(crate) fn get_reply_age(reply: &Result<HttpReply, RequestError>) -> Duration {
    let header = reply.as_ref().ok().and_then(|reply| reply.age.as_deref());
    header.and_then(parse_header_seconds).unwrap_or_default()
}

impl ReplyBody {
    /// The outer error is the device's, and the inner one the server's.
    fn into_bytes(self, max_bytes: usize) -> Result<Result<Vec<u8>, RequestError>> {
        let exceeds_limit = |byte_count: u64| byte_count > max_bytes as u64;
        Ok(match self {
            Self::InMemory { bytes } if !exceeds_limit(bytes.len() as u64) => Ok(bytes),
            Self::InFile { path } if !exceeds_limit(get_file_size(path.as_ref())) => {
                Ok(read_file(path.as_ref(), max_bytes)?)
            }
            _ => Err(RequestError::TooLarge(max_bytes)),
        })
    }
}

/// Returns 0 for a file that does not exist.
pub(crate) fn get_file_size(path: &Path) -> u64 {
    path.metadata().map_or(0, |metadata| metadata.len())
}
