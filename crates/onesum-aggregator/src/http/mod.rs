//! The public HTTP API. `docs/http-api.md` describes each call.

mod check_in;
mod epochs;
mod files;
mod reply;
mod results;
mod status;
mod training;
mod updates;

use std::sync::Arc;

use axum::{Extension, Router, middleware};
use onesum_protocol::UrlKey;
use onesum_protocol::api::TASKS_PATH;

use crate::check_in::CheckIns;
use crate::ingest::Submissions;
use crate::models::Models;
use crate::recovery::{DeviceConfirmations, ReceiptChecker, WitnessChecker};
use crate::results::{Downloads, RefusalReader};
use crate::status::StatusReporter;
pub(crate) use reply::{ErrorReplies, find_url_key, reject_stopped_task};

/// The parts that answer requests.
pub(crate) struct Handlers {
    pub submissions: Submissions,
    pub check_ins: CheckIns,
    pub models: Models,
    pub refusals: RefusalReader,
    pub downloads: Downloads,
    pub witness_checker: WitnessChecker,
    pub receipt_checker: ReceiptChecker,
    pub confirmations: DeviceConfirmations,
    pub reporter: Arc<StatusReporter>,
}

pub(crate) fn build_router(
    url_key: UrlKey,
    handlers: Handlers,
    error_replies: ErrorReplies,
) -> Router {
    let task_routes = updates::build_routes(handlers.submissions)
        .merge(check_in::build_routes(handlers.check_ins))
        .merge(training::build_routes(handlers.models, handlers.refusals))
        .merge(results::build_routes(handlers.downloads))
        .merge(epochs::build_routes(
            handlers.witness_checker,
            handlers.confirmations,
        ));
    let task_routes = Router::new()
        .nest(&format!("{TASKS_PATH}/{{url_key}}"), task_routes)
        .route_layer(Extension(Arc::new(handlers.receipt_checker)))
        .route_layer(middleware::from_extractor_with_state::<reply::TaskPath, _>(
            url_key,
        ));
    status::build_routes(handlers.reporter)
        .merge(task_routes)
        .method_not_allowed_fallback(async |method| reply::reject_method(&method))
        .fallback(async || reply::reject_route())
        .layer(middleware::map_response_with_state(
            error_replies,
            reply::finish_error_reply,
        ))
}
