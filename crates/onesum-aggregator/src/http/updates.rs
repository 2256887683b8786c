//! The calls of a submitting device: find the open round, upload, and look up the receipt.

use std::sync::Arc;

use axum::extract::State;
use axum::http::{HeaderMap, header};
use axum::response::IntoResponse;
use axum::routing::get;
use axum::{Extension, Json, Router};
use onesum_crypto::Layout;
use onesum_protocol::api::{
    CURRENT_ROUND_PATH, ENTRY_HEADER, ErrorCode, MODEL_HEADER, OFFSET_HEADER, RECEIPT_KEYS_HEADER,
    decode_base64, format_key_prefix,
};
use onesum_protocol::{DeviceId, Document, Entry, ModelDigest, PublicKey};
use onesum_transport::BodyReader;

use super::epochs::check_last_receipt;
use super::reply::{DevicePath, NO_STORE, reject_request};
use crate::ingest::Submissions;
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
    headers: HeaderMap,
    body: BodyReader<'static>,
) -> RequestResult<Vec<u8>> {
    let entry = parse_entry(&headers, device_id)?
        .ok_or_else(|| reject_request(format!("the {ENTRY_HEADER} header is missing")))?;
    check_receipt_key(&headers, submissions.receipts.receipt_key.public_key())?;
    let offset = parse_offset(&headers, submissions.staging.layout())?;
    check_last_receipt(&receipt_checker, &headers).await?;
    let receipt = submissions.submit_update(round, &entry, parse_model(&headers)?, offset, body);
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
        "the aggregator signs receipts with key {receipt_key}, which is not in the {RECEIPT_KEYS_HEADER} header; install the task's current trust file, and repeat the upload"
    );
    Err(RequestError::new(ErrorCode::UntrustedReceiptKey, detail))
}

fn parse_entry(headers: &HeaderMap, device_id: DeviceId) -> RequestResult<Option<Entry>> {
    let entry = headers
        .get(ENTRY_HEADER)
        .map(decode_base64::<Entry>)
        .transpose();
    match entry.map_err(|error| RequestError::new(ErrorCode::InvalidEntry, error))? {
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

/// Returns the upload's offset, if `Content-Length` is exactly the rest of the body. Nothing is read after that
/// length of a chunked body, which a proxy may have made of the upload.
fn parse_offset(headers: &HeaderMap, layout: &Layout) -> RequestResult<usize> {
    let upload_size = layout.upload_size();
    let parse_size = |name: &str| {
        headers.get(name).map(|value| {
            value
                .to_str()
                .ok()
                .and_then(|text| text.parse::<usize>().ok())
        })
    };
    let offset = parse_size(OFFSET_HEADER)
        .unwrap_or(Some(0))
        .filter(|&offset| offset < upload_size)
        .ok_or_else(|| {
            reject_request(format!(
                "the {OFFSET_HEADER} header is not an integer below {upload_size}"
            ))
        })?;
    let expected_length = upload_size - offset;
    match parse_size(header::CONTENT_LENGTH.as_str()).flatten() {
        Some(length) if length == expected_length => Ok(offset),
        None if headers.contains_key(header::TRANSFER_ENCODING) => Ok(offset),
        length => {
            let length = length.map_or_else(|| "missing".into(), |length| length.to_string());
            Err(RequestError::new(
                ErrorCode::WrongLength,
                format!("Content-Length is {length}; expected {expected_length}"),
            ))
        }
    }
}
