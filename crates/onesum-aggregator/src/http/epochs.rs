//! The calls by which a device and the service compare their progress.

use std::sync::Arc;

use axum::body::{Body, HttpBody};
use axum::extract::State;
use axum::http::{HeaderMap, StatusCode};
use axum::response::IntoResponse;
use axum::routing::{get, post};
use axum::{Extension, Router};
use onesum_protocol::api::{
    CONFIRMATION_PATH, EPOCHS_PATH, ErrorCode, LAST_RECEIPT_HEADER, MAX_CHAIN_BYTES, WITNESS_PATH,
    decode_base64,
};
use onesum_protocol::{DeviceConfirmation, Document, Witness};
use tokio::sync::Semaphore;

use super::reply::{NO_STORE, read_request_body, reject_request};
use crate::recovery::{DeviceConfirmations, ReceiptChecker, WitnessChecker};
use crate::request_error::{RequestError, RequestResult, apply_storage_timeout};

/// How far a witness may exceed the ledger's chain without a permit: by its certificates and a few links.
const MAX_WITNESS_EXCESS_BYTES: usize = 48 << 10;

/// Bounds the memory of the longer witnesses, which only a service that has lost many links needs.
static LONG_WITNESS_PERMITS: Semaphore = Semaphore::const_new(8);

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

/// Must precede everything by which a device counts towards the wait after a reboot.
pub(super) async fn check_last_receipt(
    checker: &ReceiptChecker,
    headers: &HeaderMap,
) -> RequestResult<()> {
    let Some(value) = headers.get(LAST_RECEIPT_HEADER) else {
        return Ok(());
    };
    let receipt = decode_base64(value).map_err(|error| {
        reject_request(format!(
            "the {LAST_RECEIPT_HEADER} header is invalid: {error}"
        ))
    })?;
    checker.check_receipt(&receipt).await
}

async fn get_epochs(
    State(checker): State<Arc<WitnessChecker>>,
) -> RequestResult<impl IntoResponse> {
    let chain = apply_storage_timeout(checker.get_epochs()).await??;
    Ok((NO_STORE, chain.to_bytes()))
}

async fn post_witness(
    State(checker): State<Arc<WitnessChecker>>,
    Extension(receipt_checker): Extension<Arc<ReceiptChecker>>,
    headers: HeaderMap,
    body: Body,
) -> RequestResult<StatusCode> {
    let chain_size = checker.history.trust.get().task.to_chain().to_bytes().len();
    let short_size = chain_size + MAX_WITNESS_EXCESS_BYTES;
    let (max_size, _permit) = match body.size_hint().lower() > short_size as u64 {
        true => {
            let permit = LONG_WITNESS_PERMITS.try_acquire().map_err(|_| {
                RequestError::new(
                    ErrorCode::Overloaded,
                    "too many long witnesses are being read",
                )
            })?;
            (MAX_CHAIN_BYTES + MAX_WITNESS_EXCESS_BYTES, Some(permit))
        }
        false => (short_size, None),
    };
    let body = read_request_body(body, max_size).await?;
    let witness = Witness::from_bytes(&body).map_err(reject_request)?;
    apply_storage_timeout(checker.check_witness(witness)).await??;
    check_last_receipt(&receipt_checker, &headers).await?;
    Ok(StatusCode::NO_CONTENT)
}

async fn post_confirmation(
    State(confirmations): State<Arc<DeviceConfirmations>>,
    Extension(receipt_checker): Extension<Arc<ReceiptChecker>>,
    headers: HeaderMap,
    body: Body,
) -> RequestResult<StatusCode> {
    let body = read_request_body(body, MAX_CONFIRMATION_BYTES).await?;
    let confirmation = DeviceConfirmation::from_bytes(&body).map_err(reject_request)?;
    receipt_checker.readiness.check_started()?;
    check_last_receipt(&receipt_checker, &headers).await?;
    apply_storage_timeout(confirmations.record_confirmation(confirmation)).await??;
    Ok(StatusCode::NO_CONTENT)
}
