//! The calls of a submitting device: find the open round, upload, and look up the receipt.

use std::sync::Arc;

use axum::extract::State;
use axum::http::{HeaderMap, header};
use axum::response::IntoResponse;
use axum::routing::get;
use axum::{Extension, Json, Router};
use onesum_protocol::api::{
    CURRENT_ROUND_PATH, ENTRY_HEADER, ErrorCode, MODEL_HEADER, OFFSET_HEADER, Problem,
    RECEIPT_KEYS_HEADER, decode_base64, format_key_prefix,
};
use onesum_protocol::{DeviceId, Document, Entry, EntryError, ModelDigest, PublicKey};
use onesum_transport::{BodyReader, HandshakeBacklog};

use super::epochs::check_last_receipt;
use super::reply::{DevicePath, NO_STORE, reject_request};
use crate::ingest::{RequestExtent, Submissions};
use crate::recovery::ReceiptChecker;
use crate::request_error::{RequestError, RequestResult};

pub(super) fn build_routes(submissions: Submissions) -> Router {
    Router::new()
        .route(CURRENT_ROUND_PATH, get(get_current_round))
        .route(
            "/rounds/{round}/updates/{device_id}",
            get(get_receipt).put(put_update),
        )
        .with_state(Arc::new(submissions))
}

async fn get_current_round(
    State(submissions): State<Arc<Submissions>>,
) -> RequestResult<impl IntoResponse> {
    Ok((NO_STORE, Json(submissions.describe_open_round().await?)))
}

async fn get_receipt(
    State(submissions): State<Arc<Submissions>>,
    DevicePath(round, device_id): DevicePath,
    headers: HeaderMap,
) -> RequestResult<impl IntoResponse> {
    let entry = parse_entry(&headers, device_id)?;
    let receipt = submissions.look_up_receipt(round, device_id, entry.as_ref());
    Ok((NO_STORE, receipt.await?.to_bytes()))
}

async fn put_update(
    State(submissions): State<Arc<Submissions>>,
    DevicePath(round, device_id): DevicePath,
    Extension(receipt_checker): Extension<Arc<ReceiptChecker>>,
    backlog: Option<Extension<HandshakeBacklog>>,
    headers: HeaderMap,
    body: BodyReader<'static>,
) -> RequestResult<Vec<u8>> {
    if backlog.is_some() {
        // A connection's task is unknown before its handshake, so each task with uploads may have lost some.
        submissions.losses.record_loss();
    }
    let entry = parse_entry(&headers, device_id)?
        .ok_or_else(|| reject_request(format!("the {ENTRY_HEADER} header is missing")))?;
    check_receipt_key(&headers, submissions.receipts.receipt_key.public_key())?;
    let extent = parse_extent(&headers)?;
    check_last_receipt(&receipt_checker, &headers).await?;
    let receipt = submissions.submit_update(
        round,
        &entry,
        parse_model(&headers)?,
        extent,
        backlog.is_some(),
        body,
    );
    Ok(receipt.await?.to_bytes())
}

/// Refuses a device that could not verify its receipt, and so would take a saved update for a failure.
fn check_receipt_key(headers: &HeaderMap, receipt_key: PublicKey) -> RequestResult<()> {
    let Some(value) = headers.get(RECEIPT_KEYS_HEADER) else {
        return Ok(());
    };
    let own_prefix = format_key_prefix(&receipt_key);
    let mut prefixes = value.to_str().unwrap_or_default().split(',');
    if prefixes.any(|prefix| prefix.trim().eq_ignore_ascii_case(&own_prefix)) {
        return Ok(());
    }
    let detail = format!(
        "the aggregator signs receipts with key {receipt_key}, which is not in the {RECEIPT_KEYS_HEADER} header; fetch the task's chain, whose policy may list it, and repeat the upload"
    );
    Err(RequestError::new(ErrorCode::UntrustedReceiptKey, detail))
}

fn parse_entry(headers: &HeaderMap, device_id: DeviceId) -> RequestResult<Option<Entry>> {
    let entry = headers
        .get(ENTRY_HEADER)
        .map(decode_base64::<Entry>)
        .transpose();
    match entry.map_err(|error| RequestError::new(ErrorCode::InvalidEntry, error))? {
        Some(entry) if entry.is_legacy() => Err(Problem::from(EntryError::OtherVersion).into()),
        Some(entry) if entry.device_id() != device_id => Err(reject_request(format!(
            "the path names device {device_id}, but the entry is of device {}",
            entry.device_id()
        ))),
        entry => Ok(entry),
    }
}

fn parse_model(headers: &HeaderMap) -> RequestResult<ModelDigest> {
    let Some(value) = headers.get(MODEL_HEADER) else {
        return Ok(ModelDigest::NONE);
    };
    let model = value.to_str().ok().and_then(|text| text.parse().ok());
    model.ok_or_else(|| {
        reject_request(format!(
            "the {MODEL_HEADER} header is not 64 hexadecimal digits"
        ))
    })
}

/// A proxy may have made a chunked body of the upload.
fn parse_extent(headers: &HeaderMap) -> RequestResult<RequestExtent> {
    let parse_size = |name: &str| {
        let value = headers.get(name)?;
        Some(value.to_str().ok().and_then(|text| text.parse().ok()))
    };
    let offset = (parse_size(OFFSET_HEADER).unwrap_or(Some(0))).ok_or_else(|| {
        reject_request(format!(
            "the {OFFSET_HEADER} header is not a non-negative integer"
        ))
    })?;
    let length = parse_size(header::CONTENT_LENGTH.as_str()).flatten();
    if length.is_none() && !headers.contains_key(header::TRANSFER_ENCODING) {
        let detail = "Content-Length is missing, and the body is not chunked";
        return Err(RequestError::new(ErrorCode::WrongLength, detail));
    }
    Ok(RequestExtent { offset, length })
}
