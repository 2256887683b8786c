//! Decodes the status and body of an HTTP reply. Nothing here trusts the reply.

use std::ops::Range;
use std::time::Duration;

use onesum_protocol::api::Problem;
use onesum_protocol::{DeviceId, Document, Receipt, RoundNumber, Trust};
use serde::de::DeserializeOwned;

use crate::RequestError;

/// Bounds how much of a server's text reaches a terminal or a log.
const MAX_DETAIL_CHARS: usize = 500;

/// Returns the body of a successful reply, or the error that an unsuccessful one describes.
pub fn check_status(status: u16, body: &[u8]) -> Result<&[u8], RequestError> {
    match status {
        200 => Ok(body),
        _ => Err(parse_error(status, body)),
    }
}

pub(crate) fn parse_error(status: u16, body: &[u8]) -> RequestError {
    let Ok(problem) = serde_json::from_slice::<Problem>(body) else {
        return RequestError::UnexpectedStatus(status);
    };
    let printable = problem.detail.chars().filter(|c| !c.is_control());
    let detail = printable.take(MAX_DETAIL_CHARS).collect();
    RequestError::Problem(Problem { detail, ..problem })
}

pub(crate) fn parse_json<T: DeserializeOwned>(body: &[u8]) -> Result<T, RequestError> {
    serde_json::from_slice(body).map_err(|error| RequestError::InvalidJson(error.to_string()))
}

/// Returns an authentic receipt for `device_id` in `round`. The caller checks its entry digest.
pub(crate) fn parse_receipt(
    trust: &Trust,
    round: RoundNumber,
    device_id: DeviceId,
    body: &[u8],
) -> Result<Receipt, RequestError> {
    let receipt = Receipt::from_bytes(body)?;
    let statement = receipt.verify_receipt(trust)?;
    if (statement.round, statement.device_id) != (round, device_id) {
        return Err(RequestError::MisaddressedReceipt);
    }
    Ok(receipt)
}

/// Parses the value of `Age` or `Retry-After`. The latter's date form would need a correct clock.
pub fn parse_header_seconds(value: &str) -> Option<Duration> {
    // Of a list, RFC 9111 takes the first member.
    let digits = value.split(',').next()?.trim();
    let is_number = !digits.is_empty() && digits.bytes().all(|byte| byte.is_ascii_digit());
    is_number.then(|| Duration::from_secs(digits.parse().unwrap_or(u32::MAX).into()))
}

/// Formats the value of the `Range` header for `range`, which must not be empty.
pub fn format_byte_range(range: Range<usize>) -> String {
    format!("bytes={}-{}", range.start, range.end.saturating_sub(1))
}
