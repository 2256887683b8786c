//! The public HTTP API. `docs/http-api.md` describes each call.

mod reply;
mod results;
mod status;
mod updates;

use axum::{Router, middleware};
use onesum_protocol::api::ErrorCode;

use crate::request_error::RequestError;
use crate::results::Downloads;
use crate::status::StatusReporter;
use crate::submission::Submissions;
pub(crate) use reply::ErrorReplies;

pub(crate) fn build_router(
    submissions: Submissions,
    downloads: Downloads,
    reporter: StatusReporter,
    error_replies: ErrorReplies,
) -> Router {
    updates::build_routes(submissions)
        .merge(results::build_routes(downloads))
        .merge(status::build_routes(reporter))
        .fallback(async || {
            RequestError::new(ErrorCode::NotFound, "no such route; the API is under /v1")
        })
        .layer(middleware::map_response_with_state(
            error_replies,
            reply::finish_error_reply,
        ))
}
