//! The calls of a verifying device. Every successful reply with certified contents is immutable, so any cache may keep it.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use axum::http::{HeaderMap, header};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Extension, Json, Router};
use onesum_protocol::api::MAX_WAIT_MS;
use onesum_protocol::{Digest, Document};
use onesum_transport::ConnectionHandle;
use serde::Deserialize;

use super::files::{IMMUTABLE, find_requested_range, serve_file};
use super::reply::{DevicePath, NO_STORE, PagePath, RoundPath, reject_request};
use crate::request_error::RequestResult;
use crate::results::{Downloads, MetricReader};

#[derive(Deserialize)]
struct OutcomeQuery {
    #[serde(default)]
    wait_ms: u64,
}

pub(super) fn build_routes(downloads: Arc<Downloads>, metrics: MetricReader) -> Router {
    Router::new()
        .route("/rounds/{round}/outcome", get(get_outcome))
        .route("/rounds/{round}/sum", get(get_sum))
        .route("/rounds/{round}/members", get(get_members))
        .route(
            "/rounds/{round}/members/{device_id}",
            get(get_inclusion_proof),
        )
        .route(
            "/rounds/{round}/commitments/{page_index}",
            get(get_commitment_page),
        )
        .with_state(downloads)
        .route(
            "/rounds/{round}/metrics",
            get(get_metrics).with_state(Arc::new(metrics)),
        )
}

async fn get_metrics(
    State(reader): State<Arc<MetricReader>>,
    RoundPath(round): RoundPath,
) -> RequestResult<Response> {
    Ok((NO_STORE, Json(&*reader.read_metrics(round).await?)).into_response())
}

async fn get_outcome(
    State(downloads): State<Arc<Downloads>>,
    RoundPath(round): RoundPath,
    connection: Option<Extension<ConnectionHandle>>,
    query: Result<Query<OutcomeQuery>, QueryRejection>,
) -> RequestResult<impl IntoResponse> {
    let wait = Duration::from_millis(query.map_err(reject_request)?.wait_ms.min(MAX_WAIT_MS));
    let verified = downloads
        .load_outcome(round, wait, connection.as_deref())
        .await?;
    Ok((IMMUTABLE, verified.certificate().to_bytes()))
}

async fn get_sum(
    State(downloads): State<Arc<Downloads>>,
    RoundPath(round): RoundPath,
    connection: Option<Extension<ConnectionHandle>>,
    headers: HeaderMap,
) -> RequestResult<Response> {
    let file = downloads.find_sum(round).await?;
    let connection = connection.as_deref();
    if !headers.contains_key(header::RANGE) {
        return serve_file(
            file.digest,
            downloads.load_file(&file, connection),
            &headers,
        )
        .await;
    }
    let select_range = |file_size| find_requested_range(file.digest, &headers, file_size);
    let load = downloads.load_sum_range(&file, select_range, connection);
    serve_file(file.digest, load, &headers).await
}

async fn get_members(
    State(downloads): State<Arc<Downloads>>,
    RoundPath(round): RoundPath,
    connection: Option<Extension<ConnectionHandle>>,
    headers: HeaderMap,
) -> RequestResult<Response> {
    let file = downloads.find_members(round).await?;
    let load = downloads.load_file(&file, connection.as_deref());
    serve_file(file.digest, load, &headers).await
}

async fn get_commitment_page(
    State(downloads): State<Arc<Downloads>>,
    PagePath(round, page_index): PagePath,
    connection: Option<Extension<ConnectionHandle>>,
    headers: HeaderMap,
) -> RequestResult<Response> {
    let name = downloads.find_commitment_page(round, page_index).await?;
    let digest = Digest(name.digest);
    let load = downloads.load_commitment_page(name, connection.as_deref());
    serve_file(digest, load, &headers).await
}

async fn get_inclusion_proof(
    State(downloads): State<Arc<Downloads>>,
    DevicePath(round, device_id): DevicePath,
) -> RequestResult<impl IntoResponse> {
    let proof = downloads.prove_inclusion(round, device_id).await?;
    Ok((IMMUTABLE, proof.to_bytes()))
}
