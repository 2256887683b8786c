//! The calls of a verifying device. Every successful reply is immutable, so any cache may keep it.

use std::ops::Bound;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use axum::http::{HeaderMap, StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Extension, Router};
use bytes::Bytes;
use headers::{ContentRange, ETag, HeaderMapExt, IfNoneMatch, Range};
use onesum_protocol::Document;
use onesum_protocol::api::MAX_WAIT_MS;
use onesum_transport::ConnectionHandle;
use serde::Deserialize;

use super::reply::{DevicePath, RoundPath, reject_request};
use crate::request_error::RequestResult;
use crate::results::{Downloads, ResultFile};

const IMMUTABLE: [(header::HeaderName, &str); 1] =
    [(header::CACHE_CONTROL, "public, max-age=31536000, immutable")];

#[derive(Deserialize)]
struct OutcomeQuery {
    #[serde(default)]
    wait_ms: u64,
}

pub(super) fn build_routes(downloads: Downloads) -> Router {
    Router::new()
        .route("/rounds/{round}/outcome", get(get_outcome))
        .route("/rounds/{round}/sum", get(get_sum))
        .route("/rounds/{round}/members", get(get_members))
        .route(
            "/rounds/{round}/members/{device_id}",
            get(get_inclusion_proof),
        )
        .with_state(Arc::new(downloads))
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
    serve_file(&downloads, file, connection.as_deref(), &headers).await
}

async fn get_members(
    State(downloads): State<Arc<Downloads>>,
    RoundPath(round): RoundPath,
    connection: Option<Extension<ConnectionHandle>>,
    headers: HeaderMap,
) -> RequestResult<Response> {
    let file = downloads.find_members(round).await?;
    serve_file(&downloads, file, connection.as_deref(), &headers).await
}

async fn get_inclusion_proof(
    State(downloads): State<Arc<Downloads>>,
    DevicePath(round, device_id): DevicePath,
) -> RequestResult<impl IntoResponse> {
    let proof = downloads.prove_inclusion(round, device_id).await?;
    Ok((IMMUTABLE, proof.to_bytes()))
}

/// Serves a whole file, or its first satisfiable range. The bytes are shared, not copied.
async fn serve_file(
    downloads: &Downloads,
    file: ResultFile,
    connection: Option<&ConnectionHandle>,
    headers: &HeaderMap,
) -> RequestResult<Response> {
    let etag: ETag = format!("\"{}\"", file.digest)
        .parse()
        .expect("quoted hexadecimal is an entity tag");
    let mut reply_headers = HeaderMap::new();
    reply_headers.typed_insert(etag.clone());
    reply_headers.typed_insert(headers::AcceptRanges::bytes());
    if headers
        .typed_get::<IfNoneMatch>()
        .is_some_and(|condition| !condition.precondition_passes(&etag))
    {
        return Ok((StatusCode::NOT_MODIFIED, reply_headers, IMMUTABLE).into_response());
    }
    let bytes = downloads.load_file(&file, connection).await?;
    let Some((content_range, part)) = headers
        .typed_get()
        .and_then(|range| select_range(&range, &bytes))
    else {
        return Ok((reply_headers, IMMUTABLE, bytes).into_response());
    };
    reply_headers.typed_insert(content_range);
    Ok((StatusCode::PARTIAL_CONTENT, reply_headers, IMMUTABLE, part).into_response())
}

fn select_range(range: &Range, bytes: &Bytes) -> Option<(ContentRange, Bytes)> {
    let size = bytes.len() as u64;
    let (start, end) = match range.satisfiable_ranges(size).next()? {
        (Bound::Included(start), Bound::Included(last)) => {
            (start, last.saturating_add(1).min(size))
        }
        (Bound::Included(start), Bound::Unbounded) => (start, size),
        _ => return None,
    };
    let content_range = (start < end).then(|| ContentRange::bytes(start..end, size).ok())??;
    Some((content_range, bytes.slice(start as usize..end as usize)))
}
