//! The public HTTP API. `docs/http-api.md` describes each call.

mod reply;
mod results;
mod status;
mod training;
mod updates;

use axum::{Router, middleware};
use onesum_protocol::UrlKey;
use onesum_protocol::api::TASKS_PATH;

use crate::models::Models;
use crate::results::{Downloads, RefusalReader};
use crate::status::StatusReporter;
use crate::submission::Submissions;
pub(crate) use reply::ErrorReplies;

pub(crate) fn build_router(
    url_key: UrlKey,
    submissions: Submissions,
    models: Models,
    refusals: RefusalReader,
    downloads: Downloads,
    reporter: StatusReporter,
    error_replies: ErrorReplies,
) -> Router {
    let task_routes = updates::build_routes(submissions)
        .merge(training::build_routes(models, refusals))
        .merge(results::build_routes(downloads))
        .route_layer(middleware::from_extractor_with_state::<reply::TaskPath, _>(
            url_key,
        ));
    status::build_routes(reporter)
        .nest(&format!("{TASKS_PATH}/{{url_key}}"), task_routes)
        .fallback(async || reply::reject_route())
        .layer(middleware::map_response_with_state(
            error_replies,
            reply::finish_error_reply,
        ))
}
