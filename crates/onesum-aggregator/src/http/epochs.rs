//! The calls by which a device and the service compare their progress.

use std::sync::Arc;

use axum::Router;
use axum::body::Body;
use axum::extract::State;
use axum::http::StatusCode;
use axum::response::IntoResponse;
use axum::routing::{get, post};
use onesum_protocol::api::{CONFIRMATION_PATH, EPOCHS_PATH, WITNESS_PATH};
use onesum_protocol::{DeviceConfirmation, Document, Witness};

use super::reply::{NO_STORE, read_request_body, reject_request};
use crate::recovery::{DeviceConfirmations, WitnessChecker};
use crate::request_error::{RequestResult, apply_storage_timeout};

/// More than a witness with the longest chain has.
const MAX_BODY_BYTES: usize = 48 << 10;

/// More than a confirmation has.
const MAX_CONFIRMATION_BYTES: usize = 256;

pub(super) fn build_routes(checker: WitnessChecker, confirmations: DeviceConfirmations) -> Router {
    Router::new()
        .route(EPOCHS_PATH, get(get_epochs))
        .route(WITNESS_PATH, post(post_witness))
        .with_state(Arc::new(checker))
        .route(CONFIRMATION_PATH, post(post_confirmation))
        .with_state(Arc::new(confirmations))
}

async fn get_epochs(
    State(checker): State<Arc<WitnessChecker>>,
) -> RequestResult<impl IntoResponse> {
    let chain = apply_storage_timeout(checker.get_epochs()).await??;
    Ok((NO_STORE, chain.to_bytes()))
}

async fn post_witness(
    State(checker): State<Arc<WitnessChecker>>,
    body: Body,
) -> RequestResult<StatusCode> {
    let body = read_request_body(body, MAX_BODY_BYTES).await?;
    let witness = Witness::from_bytes(&body).map_err(reject_request)?;
    apply_storage_timeout(checker.check_witness(witness)).await??;
    Ok(StatusCode::NO_CONTENT)
}

async fn post_confirmation(
    State(confirmations): State<Arc<DeviceConfirmations>>,
    body: Body,
) -> RequestResult<StatusCode> {
    let body = read_request_body(body, MAX_CONFIRMATION_BYTES).await?;
    let confirmation = DeviceConfirmation::from_bytes(&body).map_err(reject_request)?;
    apply_storage_timeout(confirmations.record_confirmation(confirmation)).await??;
    Ok(StatusCode::NO_CONTENT)
}
