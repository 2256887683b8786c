//! The calls of a trainer: set a round's model, and list its refused uploads.

use std::sync::Arc;

use axum::body::{Body, to_bytes};
use axum::extract::State;
use axum::http::StatusCode;
use axum::response::IntoResponse;
use axum::routing::{get, put};
use axum::{Json, Router};
use onesum_protocol::{Document, ModelAssignment, Signed};

use super::reply::{NO_STORE, RoundPath, reject_request};
use crate::models::Models;
use crate::request_error::{RequestResult, apply_storage_timeout};
use crate::results::RefusalReader;

/// More than a model assignment has.
const MAX_BODY_BYTES: usize = 1_024;

pub(super) fn build_routes(models: Models, refusals: RefusalReader) -> Router {
    Router::new()
        .route(
            "/rounds/{round}/model",
            put(put_model).with_state(Arc::new(models)),
        )
        .route(
            "/rounds/{round}/refusals",
            get(get_refusals).with_state(Arc::new(refusals)),
        )
}

async fn put_model(
    State(models): State<Arc<Models>>,
    RoundPath(round): RoundPath,
    body: Body,
) -> RequestResult<StatusCode> {
    let body = to_bytes(body, MAX_BODY_BYTES)
        .await
        .map_err(reject_request)?;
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

async fn get_refusals(
    State(refusals): State<Arc<RefusalReader>>,
    RoundPath(round): RoundPath,
) -> RequestResult<impl IntoResponse> {
    let uploads = apply_storage_timeout(refusals.read_refusals(round)).await??;
    Ok((NO_STORE, Json(uploads)))
}
