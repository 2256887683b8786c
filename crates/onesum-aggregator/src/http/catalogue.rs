//! The list of tasks, and a delegate's changes to it.

use std::sync::Arc;

use axum::body::Body;
use axum::extract::{Path, State};
use axum::http::header::CACHE_CONTROL;
use axum::response::IntoResponse;
use axum::routing::get;
use axum::{Json, Router};
use onesum_protocol::catalogue::{CATALOGUE_PATH, TaskChange, build_entry_path};

use super::reply::{NO_STORE, read_request_body, reject_request};
use crate::catalogue::CatalogueRequests;
use crate::request_error::RequestResult;

/// Most of a request is its schema.
const MAX_BODY_BYTES: usize = 1 << 20;

pub(super) fn build_routes(requests: Arc<CatalogueRequests>) -> Router {
    Router::new()
        .route(CATALOGUE_PATH, get(get_catalogue).post(post_change))
        .route(&build_entry_path("{name}"), get(get_entry))
        .with_state(requests)
}

async fn get_catalogue(
    State(requests): State<Arc<CatalogueRequests>>,
) -> RequestResult<impl IntoResponse> {
    Ok((NO_STORE, Json(requests.list_tasks().await?)))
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

async fn post_change(
    State(requests): State<Arc<CatalogueRequests>>,
    body: Body,
) -> RequestResult<impl IntoResponse> {
    let body = read_request_body(body, MAX_BODY_BYTES).await?;
    let change: TaskChange = serde_json::from_slice(&body).map_err(reject_request)?;
    Ok((NO_STORE, Json(requests.change_task(&change).await?)))
}
