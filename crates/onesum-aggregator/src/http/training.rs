//! The calls about a round's model, and the list of its refused uploads.

use std::sync::Arc;

use axum::body::Body;
use axum::extract::State;
use axum::http::{HeaderMap, StatusCode};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, put};
use axum::{Extension, Json, Router};
use futures::FutureExt;
use headers::{ContentLength, HeaderMapExt};
use onesum_protocol::api::{ASSIGNMENT_HEADER, ErrorCode, compute_max_model_size, decode_base64};
use onesum_protocol::{Document, ModelAssignment, Signed};
use onesum_transport::{ConnectionHandle, stream_body};

use super::files::serve_file;
use super::reply::{ModelPath, NO_STORE, RoundPath, read_request_body, reject_request};
use crate::models::Models;
use crate::readiness::Readiness;
use crate::request_error::{RequestError, RequestResult, apply_storage_timeout};
use crate::results::RefusalReader;

/// More than a model assignment has.
const MAX_BODY_BYTES: usize = 1_024;

pub(super) fn build_routes(models: Models, refusals: RefusalReader) -> Router {
    let refusal_state = (Arc::new(refusals), Arc::clone(&models.readiness));
    Router::new()
        .route("/rounds/{round}/model", put(put_model))
        .route(
            "/rounds/{round}/models/{digest}",
            put(put_model_file).get(get_model_file),
        )
        .route(
            "/rounds/{round}/models/{digest}/stored",
            get(get_stored_model),
        )
        .with_state(Arc::new(models))
        .route(
            "/rounds/{round}/refusals",
            get(get_refusals).with_state(refusal_state),
        )
}

async fn put_model(
    State(models): State<Arc<Models>>,
    RoundPath(round): RoundPath,
    body: Body,
) -> RequestResult<StatusCode> {
    let body = read_request_body(body, MAX_BODY_BYTES).await?;
    let signed = Signed::<ModelAssignment>::from_bytes(&body).map_err(reject_request)?;
    let signed_round = signed.statement.round;
    if signed_round != round {
        return Err(reject_request(format!(
            "the path names round {round}, but the assignment is for round {signed_round}"
        )));
    }
    models.assign_model(&signed).await?;
    Ok(StatusCode::NO_CONTENT)
}

async fn put_model_file(
    State(models): State<Arc<Models>>,
    ModelPath(round, digest): ModelPath,
    connection: Option<Extension<ConnectionHandle>>,
    headers: HeaderMap,
    body: Body,
) -> RequestResult<StatusCode> {
    let header = (headers.get(ASSIGNMENT_HEADER))
        .ok_or_else(|| reject_request("the Onesum-Assignment header is missing"))?;
    let signed: Signed<ModelAssignment> = decode_base64(header).map_err(reject_request)?;
    let (signed_round, signed_digest) = (signed.statement.round, signed.statement.model_digest);
    if (signed_round, signed_digest) != (round, digest) {
        return Err(reject_request(format!(
            "the path names model {digest} of round {round}, but the assignment is of model {signed_digest} to round {signed_round}"
        )));
    }
    let trust = (models.view.head()).map_or_else(|| models.trust.get(), |head| head.trust.clone());
    let max_size = compute_max_model_size(trust.task.for_round(round));
    let size = (headers.typed_get::<ContentLength>())
        .and_then(|length| usize::try_from(length.0).ok())
        .filter(|&size| size <= max_size)
        .ok_or_else(|| {
            let detail = format!("a model needs a Content-Length of at most {max_size}");
            RequestError::new(ErrorCode::WrongLength, detail)
        })?;
    // This runs only after the assignment's signature has been checked.
    let frames = async {
        (connection.iter()).for_each(|connection| connection.start_upload());
        stream_body(body)
    };
    (models.publish_model(&signed, size, frames.flatten_stream())).await?;
    Ok(StatusCode::NO_CONTENT)
}

async fn get_model_file(
    State(models): State<Arc<Models>>,
    ModelPath(round, digest): ModelPath,
    connection: Option<Extension<ConnectionHandle>>,
    headers: HeaderMap,
) -> RequestResult<Response> {
    // Only the read shows that the file exists, so it precedes the conditional headers.
    let bytes = models
        .load_model_file(round, digest, connection.as_deref())
        .await?;
    serve_file(digest, async { Ok(bytes) }, &headers).await
}

async fn get_stored_model(
    State(models): State<Arc<Models>>,
    ModelPath(round, digest): ModelPath,
) -> RequestResult<impl IntoResponse> {
    models.readiness.check_started()?;
    models.files.require_stored_file(round, digest).await?;
    Ok((NO_STORE, StatusCode::NO_CONTENT))
}

async fn get_refusals(
    State((refusals, readiness)): State<(Arc<RefusalReader>, Arc<Readiness>)>,
    RoundPath(round): RoundPath,
) -> RequestResult<impl IntoResponse> {
    readiness.check_started()?;
    let uploads = apply_storage_timeout(refusals.read_refusals(round)).await??;
    Ok((NO_STORE, Json(uploads)))
}
