//! The list of tasks, and a delegate's changes to it.

use std::sync::Arc;

use axum::body::Body;
use axum::extract::{Path, State};
use axum::http::header::{CACHE_CONTROL, CONTENT_TYPE};
use axum::response::IntoResponse;
use axum::routing::get;
use axum::{Json, Router};
use onesum_protocol::catalogue::{
    CATALOGUE_PATH, MAX_SCHEMA_BYTES, TASK_HISTORY_PATH, TaskChange, build_entry_path,
    build_schema_path,
};

use super::reply::{NO_STORE, read_request_body, reject_request};
use crate::catalogue::{CatalogueRequests, HistoryReader};
use crate::request_error::RequestResult;

/// Most of a request is its schema.
const MAX_BODY_BYTES: usize = 2 * MAX_SCHEMA_BYTES;

pub(super) fn build_routes(requests: Arc<CatalogueRequests>) -> Router {
    let history = Arc::new(HistoryReader::new(requests.clone()));
    Router::new()
        .route(TASK_HISTORY_PATH, get(get_history).with_state(history))
        .route(CATALOGUE_PATH, get(get_catalogue).post(post_change))
        .route(&build_entry_path("{name}"), get(get_entry))
        .route(&build_schema_path("{digest}"), get(get_schema))
        .with_state(requests)
}

async fn get_catalogue(
    State(requests): State<Arc<CatalogueRequests>>,
) -> RequestResult<impl IntoResponse> {
    Ok((NO_STORE, Json(requests.list_tasks().await?)))
}

async fn get_history(State(reader): State<Arc<HistoryReader>>) -> RequestResult<impl IntoResponse> {
    Ok((NO_STORE, reader.read_history().await?))
}

async fn get_entry(
    State(requests): State<Arc<CatalogueRequests>>,
    path: Result<Path<(String, String)>, axum::extract::rejection::PathRejection>,
) -> RequestResult<impl IntoResponse> {
    let Path((_, name)) = path.map_err(reject_request)?;
    let caching = "public, max-age=1, no-transform";
    Ok((
        [(CACHE_CONTROL, caching)],
        Json(requests.find_task(&name).await?),
    ))
}

async fn get_schema(
    State(requests): State<Arc<CatalogueRequests>>,
    path: Result<Path<(String, String)>, axum::extract::rejection::PathRejection>,
) -> RequestResult<impl IntoResponse> {
    let Path((_, digest)) = path.map_err(reject_request)?;
    let headers = [
        (CONTENT_TYPE, "application/json"),
        (
            CACHE_CONTROL,
            "public, max-age=31536000, immutable, no-transform",
        ),
    ];
    Ok((
        headers,
        requests
            .find_schema(digest.parse().map_err(reject_request)?)
            .await?,
    ))
}

async fn post_change(
    State(requests): State<Arc<CatalogueRequests>>,
    body: Body,
) -> RequestResult<impl IntoResponse> {
    let body = read_request_body(body, MAX_BODY_BYTES).await?;
    let change: TaskChange = serde_json::from_slice(&body).map_err(reject_request)?;
    Ok((NO_STORE, Json(requests.change_task(&change).await?)))
}
