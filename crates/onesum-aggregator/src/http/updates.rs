//! The calls of a submitting device: find the open round, upload, and look up the receipt.

use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::body::Body;
use axum::extract::State;
use axum::http::{HeaderMap, header};
use axum::response::IntoResponse;
use futures::TryStreamExt;
use onesum_protocol::api::{
    CurrentRound, ENTRY_HEADER, ErrorCode, OFFSET_HEADER, Problem, decode_base64,
};
use onesum_protocol::{DeviceId, Document, Entry, Hashable, Receipt, RoundNumber};
use tokio::time::{Instant, timeout};

use super::reply::{ApiError, ApiResult, DevicePath, reject_expired, reject_request};
use crate::AggregatorError;
use crate::health::Unready;
use crate::intake::Membership;
use crate::node::Node;
use crate::staging::StagingError;

/// How long a request waits for the ledger and the stores before it is told to retry.
const STORAGE_TIMEOUT: Duration = Duration::from_secs(10);

const NO_STORE: [(header::HeaderName, &str); 1] = [(header::CACHE_CONTROL, "no-store")];

pub(super) async fn get_current_round(
    State(node): State<Arc<Node>>,
) -> ApiResult<impl IntoResponse> {
    node.check_readiness()?;
    let head = node.view.head().ok_or(Unready::Starting)?;
    let announced = node
        .announcements
        .get(head.open_round())
        .ok_or(Unready::NotAnnounced)?;
    let current = CurrentRound {
        round: head.open_round(),
        duration_ms: head.clock.value.duration_ms,
        remaining_ms: node.estimate_remaining(&head).as_millis() as u64,
        announcement: announced.encoded.clone(),
    };
    Ok((NO_STORE, Json(current)))
}

pub(super) async fn get_receipt(
    State(node): State<Arc<Node>>,
    DevicePath(round, device_id): DevicePath,
    headers: HeaderMap,
) -> ApiResult<impl IntoResponse> {
    let entry = parse_entry(&headers, device_id)?;
    let membership =
        apply_storage_timeout(node.find_current_membership(round, device_id)).await??;
    let receipt = resolve_membership(membership, round)?.ok_or_else(|| {
        let received_bytes = node
            .staging
            .count_received_bytes(round, device_id, entry.as_ref());
        if received_bytes == 0 {
            node.timer.lock().record_missing_upload();
        }
        Problem::new(
            ErrorCode::NoReceipt,
            format!("round {round} is open and has no update of this device"),
        )
        .with_received_bytes(received_bytes as u64)
    })?;
    Ok((NO_STORE, receipt.to_bytes()))
}

/// Everything that can be refused without the body is refused before it is read.
pub(super) async fn put_update(
    State(node): State<Arc<Node>>,
    DevicePath(round, device_id): DevicePath,
    headers: HeaderMap,
    body: Body,
) -> ApiResult<Vec<u8>> {
    let entry = parse_entry(&headers, device_id)?
        .ok_or_else(|| reject_request(format!("the {ENTRY_HEADER} header is missing")))?;
    let offset = parse_offset(&headers, node.task().layout().upload_size())?;
    if node
        .view
        .head()
        .is_none_or(|head| round > head.open_round())
    {
        // The device may have learned of the round from a node that read the ledger more recently.
        apply_storage_timeout(node.view.refresh()).await??;
    }
    if let Some(receipt) = find_receipt(&node, round, &entry).await? {
        return Ok(receipt);
    }
    let announced = node.announcements.get(round).ok_or(Unready::NotAnnounced)?;
    let valid_entry = announced
        .round
        .validate_entry(&entry)
        .map_err(Problem::from)?;
    if node.view.is_revoked(device_id) {
        return Err(ApiError::new(
            ErrorCode::Revoked,
            "the operator has revoked this device",
        ));
    }
    node.check_readiness()?;
    // An upload that resumes was admitted before.
    if offset == 0 && !node.admission.try_admit() {
        return Err(ApiError::new(
            ErrorCode::Overloaded,
            "the aggregator's network link is saturated",
        ));
    }

    let writer = node.staging.open_writer(round, &entry, offset).await?;
    let frames = body
        .into_data_stream()
        .inspect_ok(|frame| node.admission.record_received(frame.len()));
    let staged_body = match writer.receive(frames).await {
        Ok(staged_body) => staged_body,
        Err(error @ StagingError::Evicted) => {
            return find_receipt(&node, round, &entry)
                .await?
                .ok_or_else(|| error.into());
        }
        Err(error) => return Err(error.into()),
    };
    let received_at = Instant::now();
    apply_storage_timeout(node.commit_queue.push(round, valid_entry, staged_body)).await?;
    let receipt = find_receipt(&node, round, &entry)
        .await?
        .ok_or(Unready::StorageFailing)?;
    node.metrics
        .receipt_seconds
        .observe(received_at.elapsed().as_secs_f64());
    Ok(receipt)
}

/// Returns the encoded receipt of `entry`, `None` if it may still get one, or the reason it cannot.
async fn find_receipt(
    node: &Node,
    round: RoundNumber,
    entry: &Entry,
) -> ApiResult<Option<Vec<u8>>> {
    let membership =
        apply_storage_timeout(node.find_membership(round, entry.device_id())).await??;
    match resolve_membership(membership, round)? {
        Some(receipt) if receipt.statement.entry_digest != entry.digest() => Err(ApiError::new(
            ErrorCode::ConflictingUpdate,
            format!("round {round} already has a different update of this device"),
        )),
        receipt => Ok(receipt.map(|receipt| receipt.to_bytes())),
    }
}

fn resolve_membership(membership: Membership, round: RoundNumber) -> ApiResult<Option<Receipt>> {
    let (code, state) = match membership {
        Membership::Member(receipt) => return Ok(Some(*receipt)),
        Membership::Undecided => return Ok(None),
        Membership::Expired => return Err(reject_expired(round)),
        Membership::Closed => (ErrorCode::RoundClosed, "closed without this device"),
        Membership::Full => (
            ErrorCode::RoundFull,
            "reached max_clients without this device",
        ),
        Membership::NotOpen => (ErrorCode::RoundNotOpen, "has not opened"),
    };
    Err(ApiError::new(code, format!("round {round} {state}")))
}

fn parse_entry(headers: &HeaderMap, device_id: DeviceId) -> ApiResult<Option<Entry>> {
    let entry = headers
        .get(ENTRY_HEADER)
        .map(decode_base64::<Entry>)
        .transpose();
    match entry.map_err(|error| ApiError::new(ErrorCode::InvalidEntry, error))? {
        Some(entry) if entry.device_id() != device_id => Err(reject_request(format!(
            "the path names device {device_id}, but the entry is of device {}",
            entry.device_id()
        ))),
        entry => Ok(entry),
    }
}

/// Returns the upload's offset, if `Content-Length` is exactly the rest of the body.
fn parse_offset(headers: &HeaderMap, upload_size: usize) -> ApiResult<usize> {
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
        length => {
            let length = length.map_or_else(|| "missing".into(), |length| length.to_string());
            Err(ApiError::new(
                ErrorCode::WrongLength,
                format!("Content-Length is {length}; expected {expected_length}"),
            ))
        }
    }
}

async fn apply_storage_timeout<T>(operation: impl Future<Output = T>) -> ApiResult<T> {
    timeout(STORAGE_TIMEOUT, operation).await.map_err(|_| {
        ApiError::new(ErrorCode::Unavailable, "the aggregator's storage is not responding; look up the receipt before uploading again")
    })
}

impl From<StagingError> for ApiError {
    fn from(error: StagingError) -> Self {
        let (code, received_bytes) = match error {
            StagingError::Spill(cause) => return AggregatorError::Staging(cause).into(),
            StagingError::Overloaded => (ErrorCode::Overloaded, None),
            StagingError::WrongOffset { received_bytes } => {
                (ErrorCode::WrongOffset, Some(received_bytes as u64))
            }
            StagingError::Incomplete { received_bytes } => {
                (ErrorCode::IncompleteBody, Some(received_bytes as u64))
            }
            StagingError::Evicted => (ErrorCode::IncompleteBody, Some(0)),
            StagingError::Superseded => (ErrorCode::Superseded, None),
            StagingError::WrongDigest => (ErrorCode::WrongDigest, None),
        };
        Problem {
            received_bytes,
            ..Problem::new(code, error)
        }
        .into()
    }
}
