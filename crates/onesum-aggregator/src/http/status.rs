//! The calls of operators and load balancers.

use std::sync::Arc;

use axum::Router;
use axum::extract::State;
use axum::http::header;
use axum::response::IntoResponse;
use axum::routing::{MethodRouter, get};
use onesum_protocol::api::STATUS_PATH;

use super::reply::NO_STORE;
use crate::request_error::RequestResult;
use crate::status::StatusReporter;

pub(super) fn build_routes(reporter: Arc<StatusReporter>) -> Router {
    Router::new()
        .route(STATUS_PATH, get(get_status))
        .route("/healthz", get("ok\n"))
        .route("/readyz", get(get_readiness))
        .route("/metrics", get(get_metrics))
        .route(
            "/",
            serve_static(
                "text/html; charset=utf-8",
                include_str!("../../static/status.html"),
            ),
        )
        .route(
            "/status.css",
            serve_static(
                "text/css; charset=utf-8",
                include_str!("../../static/status.css"),
            ),
        )
        .route(
            "/status.js",
            serve_static(
                "text/javascript; charset=utf-8",
                include_str!("../../static/status.js"),
            ),
        )
        .route(
            "/icon.svg",
            serve_static("image/svg+xml", include_str!("../../static/icon.svg")),
        )
        .with_state(reporter)
}

async fn get_status(State(reporter): State<Arc<StatusReporter>>) -> impl IntoResponse {
    let content_type = [(header::CONTENT_TYPE, "application/json")];
    (NO_STORE, content_type, reporter.encode_status().await)
}

async fn get_readiness(State(reporter): State<Arc<StatusReporter>>) -> RequestResult<&'static str> {
    reporter.check_node_readiness()?;
    Ok("ready\n")
}

async fn get_metrics(State(reporter): State<Arc<StatusReporter>>) -> impl IntoResponse {
    let content_type = [(header::CONTENT_TYPE, prometheus::TEXT_FORMAT)];
    (content_type, reporter.encode_metrics().await)
}

fn serve_static(
    content_type: &'static str,
    content: &'static str,
) -> MethodRouter<Arc<StatusReporter>> {
    get((
        [
            (header::CONTENT_TYPE, content_type),
            (header::CONTENT_SECURITY_POLICY, "default-src 'self'"),
        ],
        content,
    ))
}
