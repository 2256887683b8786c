//! Turns documents and errors into replies, and malformed paths into errors.

use std::io::ErrorKind;
use std::str::FromStr;

use axum::Json;
use axum::body::{Body, Bytes};
use axum::extract::{FromRequestParts, Path, State};
use axum::http::request::Parts;
use axum::http::{HeaderValue, Method, StatusCode, header};
use axum::response::{IntoResponse, Response};
use onesum_protocol::api::{ErrorCode, TASKS_PATH};
use onesum_protocol::{DeviceId, ModelDigest, RoundNumber, UrlKey};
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

/// Counts an error reply, says when to retry, and logs the cause if it is in this node.
pub(super) async fn finish_error_reply(
    State(replies): State<ErrorReplies>,
    mut response: Response,
) -> Response {
    let Some(RequestError {
        problem,
        cause,
        retry_after,
    }) = response.extensions_mut().remove()
    else {
        return response;
    };
    replies
        .reply_counts
        .with_label_values(&[<&str>::from(problem.code)])
        .inc();
    if let Some(cause) = cause {
        replies.failures.report_failure("request", &cause);
    }
    if problem.code == ErrorCode::Overloaded {
        // A refused device waits for seconds, or goes to another node.
        (response.headers_mut()).insert(header::CONNECTION, HeaderValue::from_static("close"));
    }
    if problem.retry {
        let seconds = match (retry_after, problem.code) {
            (Some(delay), _) => delay.as_secs(),
            (None, ErrorCode::Overloaded) => replies.jitter.draw_value(OVERLOAD_RETRY_SECONDS),
            _ => 1,
        };
        response
            .headers_mut()
            .insert(header::RETRY_AFTER, HeaderValue::from(seconds));
    }
    response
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

/// Returns the segment of `path` that names a task, if it has one.
pub(crate) fn find_url_key(path: &str) -> Option<&str> {
    path.strip_prefix(TASKS_PATH)?.split('/').nth(1)
}

/// Shows that the first parameter of a path is the task's URL key.
pub(super) struct TaskPath;

impl FromRequestParts<UrlKey> for TaskPath {
    type Rejection = RequestError;

    async fn from_request_parts(parts: &mut Parts, url_key: &UrlKey) -> RequestResult<Self> {
        match find_url_key(parts.uri.path()) {
            Some(segment) if url_key.matches_segment(segment) => Ok(Self),
            _ => Err(reject_route()),
        }
    }
}

/// The `{round}` of a path.
pub(super) struct RoundPath(pub RoundNumber);

/// The `{round}` and `{device_id}` of a path.
pub(super) struct DevicePath(pub RoundNumber, pub DeviceId);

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

pub(super) fn reject_route() -> RequestError {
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
