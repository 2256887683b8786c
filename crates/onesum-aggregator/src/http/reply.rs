//! Turns documents and errors into replies, and malformed paths into errors.

use std::io::ErrorKind;
use std::str::FromStr;
use std::sync::Arc;

use axum::Json;
use axum::body::{Body, Bytes};
use axum::extract::{FromRequestParts, Path};
use axum::http::request::Parts;
use axum::http::{HeaderValue, Method, StatusCode, header};
use axum::response::{IntoResponse, Response};
use onesum_protocol::api::{ErrorCode, TASKS_PATH};
use onesum_protocol::{DeviceId, ModelDigest, RoundNumber, UrlKey};
use onesum_state::ledger::LedgerView;
use onesum_state::retry::FailureLog;
use onesum_transport::read_body;
use prometheus::IntCounterVec;

use crate::jitter::Jitter;
use crate::request_error::{RequestError, RequestResult};

pub(super) const NO_STORE: [(header::HeaderName, &str); 1] =
    [(header::CACHE_CONTROL, "no-store, no-transform")];

/// The range of `Retry-After` under overload. It is random so that refused devices spread out.
const OVERLOAD_RETRY_SECONDS: std::ops::RangeInclusive<u64> = 1..=4;

/// What every error reply passes through.
#[derive(Clone)]
pub(crate) struct ErrorReplies {
    pub reply_counts: IntCounterVec,
    pub jitter: Jitter,
    pub failures: FailureLog,
}

impl IntoResponse for RequestError {
    fn into_response(self) -> Response {
        let status =
            StatusCode::from_u16(self.problem.status).unwrap_or(StatusCode::INTERNAL_SERVER_ERROR);
        let headers = [
            (header::CONTENT_TYPE, "application/problem+json"),
            (header::CACHE_CONTROL, "no-store, no-transform"),
        ];
        let mut response = (status, headers, Json(&self.problem)).into_response();
        response.extensions_mut().insert(self);
        response
    }
}

impl ErrorReplies {
    /// Counts an error reply, says when to retry, and logs the cause if it is in this node.
    pub fn finish_reply(&self, method: &Method, mut response: Response) -> Response {
        let Some(RequestError {
            problem,
            cause,
            retry_after,
        }) = response.extensions_mut().remove()
        else {
            return response;
        };
        self.reply_counts
            .with_label_values(&[<&str>::from(problem.code)])
            .inc();
        if let Some(cause) = cause {
            self.failures.report_failure("request", &cause);
        }
        // A refused download frees its connection. The retry of an upload should cost no handshake.
        if problem.code == ErrorCode::Overloaded && method != Method::PUT {
            (response.headers_mut()).insert(header::CONNECTION, HeaderValue::from_static("close"));
        }
        if problem.retry {
            let seconds = match (retry_after, problem.code) {
                (Some(delay), _) => delay.as_secs(),
                (None, ErrorCode::Overloaded) => self.jitter.draw_value(OVERLOAD_RETRY_SECONDS),
                _ => 1,
            };
            response
                .headers_mut()
                .insert(header::RETRY_AFTER, HeaderValue::from(seconds));
        }
        response
    }
}

/// The reply to a request whose task has stopped meanwhile.
pub(crate) fn reject_stopped_task() -> Response {
    let detail = "the task is restarting at this aggregator; retry here or at another node";
    let error = RequestError::new(ErrorCode::Unavailable, detail);
    (
        [(header::RETRY_AFTER, "1"), (header::CONNECTION, "close")],
        error,
    )
        .into_response()
}

/// Returns the segment of `path` that names a task, and the rest without its first `/`.
pub(crate) fn split_task_path(path: &str) -> Option<(&str, &str)> {
    let path = path.strip_prefix(TASKS_PATH)?.strip_prefix('/')?;
    Some(path.split_once('/').unwrap_or((path, "")))
}

/// Shows that a path names no round after the end of a retired task.
pub(super) struct PossibleRound;

impl FromRequestParts<Arc<LedgerView>> for PossibleRound {
    type Rejection = RequestError;

    async fn from_request_parts(parts: &mut Parts, view: &Arc<LedgerView>) -> RequestResult<Self> {
        let round = split_task_path(parts.uri.path()).and_then(|(_, path)| {
            path.strip_prefix("rounds/")?
                .split('/')
                .next()?
                .parse()
                .ok()
        });
        match round.zip(view.head()) {
            Some((round, head)) if head.is_after_end(round) => {
                let detail = format!("the task is retired, and has no round {round}");
                Err(RequestError::new(ErrorCode::TaskRetired, detail))
            }
            _ => Ok(Self),
        }
    }
}

/// Shows that the first parameter of a path is the task's URL key.
pub(super) struct TaskPath;

impl FromRequestParts<UrlKey> for TaskPath {
    type Rejection = RequestError;

    async fn from_request_parts(parts: &mut Parts, url_key: &UrlKey) -> RequestResult<Self> {
        match split_task_path(parts.uri.path()) {
            Some((segment, _)) if url_key.matches_segment(segment) => Ok(Self),
            _ => Err(reject_route()),
        }
    }
}

/// The `{round}` of a path.
pub(super) struct RoundPath(pub RoundNumber);

/// The `{round}` and `{device_id}` of a path.
pub(super) struct DevicePath(pub RoundNumber, pub DeviceId);

/// The `{round}` and `{page_index}` of a path.
pub(super) struct PagePath(pub RoundNumber, pub u32);

/// The `{round}` and `{digest}` of a path.
pub(super) struct ModelPath(pub RoundNumber, pub ModelDigest);

impl<S: Send + Sync> FromRequestParts<S> for RoundPath {
    type Rejection = RequestError;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> RequestResult<Self> {
        let Path((_, round)) = Path::<(String, String)>::from_request_parts(parts, state)
            .await
            .map_err(reject_request)?;
        parse_round(&round).map(Self)
    }
}

impl<S: Send + Sync> FromRequestParts<S> for PagePath {
    type Rejection = RequestError;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> RequestResult<Self> {
        let (round, text) = parse_round_and_id::<String>(parts, state, "page index").await?;
        // One spelling for each page keeps a cache from holding copies.
        let page_index = (text
            .parse()
            .ok()
            .filter(|index: &u32| index.to_string() == text))
        .ok_or_else(|| reject_request("the page index in the path is not a decimal number"))?;
        Ok(Self(round, page_index))
    }
}

impl<S: Send + Sync> FromRequestParts<S> for DevicePath {
    type Rejection = RequestError;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> RequestResult<Self> {
        let (round, device_id) = parse_round_and_id(parts, state, "device id").await?;
        Ok(Self(round, device_id))
    }
}

impl<S: Send + Sync> FromRequestParts<S> for ModelPath {
    type Rejection = RequestError;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> RequestResult<Self> {
        let (round, digest) = parse_round_and_id(parts, state, "model digest").await?;
        Ok(Self(round, digest))
    }
}

async fn parse_round_and_id<T: FromStr>(
    parts: &mut Parts,
    state: &(impl Send + Sync),
    name: &str,
) -> RequestResult<(RoundNumber, T)> {
    let Path((_, round, id)) = Path::<(String, String, String)>::from_request_parts(parts, state)
        .await
        .map_err(reject_request)?;
    let id = id.parse().map_err(|_| {
        let digit_count = 2 * size_of::<T>();
        reject_request(format!(
            "the {name} in the path is not {digit_count} hexadecimal digits"
        ))
    })?;
    Ok((parse_round(&round)?, id))
}

pub(crate) fn reject_route() -> RequestError {
    let detail =
        "no such route; a task's API is under /v2/tasks/ and the url_key of its current trust file";
    RequestError::new(ErrorCode::NotFound, detail)
}

pub(super) fn reject_method(method: &Method) -> RequestError {
    let detail = format!("this route has no method {method}; the Allow header lists its methods");
    RequestError::new(ErrorCode::MethodNotAllowed, detail)
}

/// Reads a whole body of at most `max_bytes`.
pub(super) async fn read_request_body(body: Body, max_bytes: usize) -> RequestResult<Bytes> {
    (read_body(body, max_bytes).await).map_err(|error| match error.kind() {
        ErrorKind::FileTooLarge => reject_request(error),
        _ => RequestError::new(ErrorCode::IncompleteBody, error),
    })
}

pub(super) fn reject_request(detail: impl ToString) -> RequestError {
    RequestError::new(ErrorCode::BadRequest, detail)
}

fn parse_round(text: &str) -> RequestResult<RoundNumber> {
    let round = text
        .parse()
        .ok()
        .filter(|&round| round >= RoundNumber::FIRST);
    round.ok_or_else(|| reject_request("the round in the path is not a positive integer"))
}
