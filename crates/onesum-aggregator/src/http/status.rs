//! The calls of operators and load balancers.

use std::sync::Arc;

use axum::Router;
use axum::extract::State;
use axum::http::{Uri, header};
use axum::response::IntoResponse;
use axum::routing::{MethodRouter, get};
use onesum_protocol::FIRST_TASK_NAME;
use onesum_protocol::api::{ErrorCode, STATUS_PATH};

use super::reply::NO_STORE;
use crate::request_error::{RequestError, RequestResult};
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
            "/curves.js",
            serve_static(
                "text/javascript; charset=utf-8",
                include_str!("../../static/curves.js"),
            ),
        )
        .route(
            "/icon.svg",
            serve_static("image/svg+xml", include_str!("../../static/icon.svg")),
        )
        .with_state(reporter)
}

async fn get_status(
    State(reporter): State<Arc<StatusReporter>>,
    uri: Uri,
) -> RequestResult<impl IntoResponse> {
    let mut parameters = url::form_urlencoded::parse(uri.query().unwrap_or_default().as_bytes());
    let name = (parameters.find(|(key, _)| key == "task"))
        .map_or(FIRST_TASK_NAME.into(), |(_, name)| name);
    let status = reporter.encode_status(&name).await.ok_or_else(|| {
        let detail = format!(
            "this aggregator runs no task named {name:?}; `onesum task list` shows the tasks"
        );
        RequestError::new(ErrorCode::UnknownTask, detail)
    })?;
    Ok((
        NO_STORE,
        [(header::CONTENT_TYPE, "application/json")],
        status,
    ))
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
