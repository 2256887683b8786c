//! Turns documents and errors into replies, and malformed paths into errors.

use std::sync::Arc;

use axum::Json;
use axum::extract::{FromRequestParts, Path, State};
use axum::http::request::Parts;
use axum::http::{HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use onesum_protocol::api::{ErrorCode, Problem};
use onesum_protocol::{DeviceId, RoundNumber};

use crate::AggregatorError;
use crate::health::Unready;
use crate::node::Node;

/// The range of `Retry-After` under overload. It is random so that refused devices spread out.
const OVERLOAD_RETRY_SECONDS: std::ops::RangeInclusive<u16> = 1..=4;

pub(super) type ApiResult<T> = Result<T, ApiError>;

#[derive(Clone)]
pub(super) struct ApiError {
    problem: Problem,
    /// Logged but not sent, since it names internal addresses and paths.
    cause: Option<Arc<AggregatorError>>,
}

impl ApiError {
    pub fn new(code: ErrorCode, detail: impl ToString) -> Self {
        Problem::new(code, detail).into()
    }
}

impl From<Problem> for ApiError {
    fn from(problem: Problem) -> Self {
        Self {
            problem,
            cause: None,
        }
    }
}

impl From<Unready> for ApiError {
    fn from(reason: Unready) -> Self {
        Self::new(ErrorCode::Unavailable, reason)
    }
}

impl From<AggregatorError> for ApiError {
    fn from(error: AggregatorError) -> Self {
        let problem = Problem::new(
            ErrorCode::Unavailable,
            "the aggregator's storage is unreachable or busy; retry here or at another node",
        );
        Self {
            problem,
            cause: Some(Arc::new(error)),
        }
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        let status =
            StatusCode::from_u16(self.problem.status).unwrap_or(StatusCode::INTERNAL_SERVER_ERROR);
        let headers = [
            (header::CONTENT_TYPE, "application/problem+json"),
            (header::CACHE_CONTROL, "no-store"),
        ];
        let mut response = (status, headers, Json(&self.problem)).into_response();
        if self.problem.retry {
            let is_overload = self.problem.code == ErrorCode::Overloaded;
            let seconds = if is_overload {
                rand::random_range(OVERLOAD_RETRY_SECONDS)
            } else {
                1
            };
            response
                .headers_mut()
                .insert(header::RETRY_AFTER, HeaderValue::from(seconds));
        }
        response.extensions_mut().insert(self);
        response
    }
}

/// Counts every error reply, records overload, and logs those that the node caused.
pub(super) async fn record_error(State(node): State<Arc<Node>>, response: Response) -> Response {
    if let Some(error) = response.extensions().get::<ApiError>() {
        if error.problem.code == ErrorCode::Overloaded {
            let open_round = node.view.head().map(|head| head.open_round());
            *node.health.last_overloaded_round.lock() = open_round;
        }
        node.metrics
            .error_replies
            .with_label_values(&[<&str>::from(error.problem.code)])
            .inc();
        if let Some(cause) = &error.cause {
            node.report_failure("request", cause);
        }
    }
    response
}

/// The `{round}` of a path.
pub(super) struct RoundPath(pub RoundNumber);

/// The `{round}` and `{device_id}` of a path.
pub(super) struct DevicePath(pub RoundNumber, pub DeviceId);

impl<S: Send + Sync> FromRequestParts<S> for RoundPath {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> ApiResult<Self> {
        let Path(round) = Path::<String>::from_request_parts(parts, state)
            .await
            .map_err(reject_request)?;
        parse_round(&round).map(Self)
    }
}

impl<S: Send + Sync> FromRequestParts<S> for DevicePath {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> ApiResult<Self> {
        let Path((round, device_id)) = Path::<(String, String)>::from_request_parts(parts, state)
            .await
            .map_err(reject_request)?;
        let device_id = device_id.parse().map_err(|_| {
            reject_request("the device id in the path is not 32 hexadecimal digits")
        })?;
        Ok(Self(parse_round(&round)?, device_id))
    }
}

pub(super) fn reject_request(detail: impl ToString) -> ApiError {
    ApiError::new(ErrorCode::BadRequest, detail)
}

pub(super) fn reject_expired(round: RoundNumber) -> ApiError {
    let detail = format!(
        "the sum and member list of round {round} have expired; its outcome certificate is still available"
    );
    ApiError::new(ErrorCode::ResultExpired, detail)
}

fn parse_round(text: &str) -> ApiResult<RoundNumber> {
    let round = text
        .parse()
        .ok()
        .filter(|&round| round >= RoundNumber::FIRST);
    round.ok_or_else(|| reject_request("the round in the path is not a positive integer"))
}
