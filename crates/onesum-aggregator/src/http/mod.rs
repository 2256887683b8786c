//! The public HTTP API. `spec/http-api.md` describes each call.

mod catalogue;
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

use crate::catalogue::CatalogueRequests;
use crate::ingest::Submissions;
use crate::models::Models;
use crate::recovery::{DeviceConfirmations, ReceiptChecker, WitnessChecker};
use crate::reservations::Reserver;
use crate::results::{Downloads, MetricReader, RefusalReader};
use crate::status::StatusReporter;
pub(crate) use reply::{ErrorReplies, reject_route, reject_stopped_task, split_task_path};

/// The parts that answer requests.
pub(crate) struct Handlers {
    pub submissions: Submissions,
    pub reserver: Arc<Reserver>,
    pub models: Models,
    pub refusals: RefusalReader,
    pub downloads: Arc<Downloads>,
    pub metrics: MetricReader,
    pub witness_checker: WitnessChecker,
    pub receipt_checker: ReceiptChecker,
    pub confirmations: DeviceConfirmations,
    pub reporter: Arc<StatusReporter>,
    /// Only the first task has it.
    pub catalogue: Option<Arc<CatalogueRequests>>,
}

pub(crate) fn build_router(
    url_key: UrlKey,
    handlers: Handlers,
    error_replies: ErrorReplies,
) -> Router {
    let view = handlers.downloads.view.clone();
    let task_routes = updates::build_routes(handlers.submissions)
        .merge(check_in::build_routes(handlers.reserver))
        .merge(training::build_routes(handlers.models, handlers.refusals))
        .merge(results::build_routes(handlers.downloads, handlers.metrics))
        .merge(epochs::build_routes(
            handlers.witness_checker,
            handlers.confirmations,
        ));
    let base_path = format!("{TASKS_PATH}/{{url_key}}");
    // The registry passes on only those whose path has the key of a task.
    let catalogue_routes = (handlers.catalogue)
        .map(|requests| Router::new().nest(&base_path, catalogue::build_routes(requests)));
    let task_routes = Router::new()
        .nest(&base_path, task_routes)
        .route_layer(middleware::from_extractor_with_state::<
            reply::PossibleRound,
            _,
        >(view))
        .route_layer(Extension(Arc::new(handlers.receipt_checker)))
        .route_layer(middleware::from_extractor_with_state::<reply::TaskPath, _>(
            url_key,
        ));
    status::build_routes(handlers.reporter)
        .merge(task_routes)
        .merge(catalogue_routes.unwrap_or_default())
        .method_not_allowed_fallback(async |method| reply::reject_method(&method))
        .fallback(async || reply::reject_route())
        .layer(middleware::map_response(move |method, response| {
            std::future::ready(error_replies.finish_reply(&method, response))
        }))
}
