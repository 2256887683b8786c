//! Decodes the status and body of an HTTP reply. Nothing here trusts the reply.

use onesum_protocol::api::{ErrorCode, Problem};
use onesum_protocol::{DeviceId, Document, Receipt, RoundNumber, Trust};
use serde::de::DeserializeOwned;

use crate::RequestError;

/// Bounds how much of a server's text reaches a terminal or a log.
const MAX_DETAIL_CHARS: usize = 500;

/// How release 0.1.0 answers every path of protocol version 2.
const VERSION_1_ROUTE_DETAIL: &str = "no such route; the API is under /v1";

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
    if problem.detail == VERSION_1_ROUTE_DETAIL {
        return RequestError::UnmigratedServer;
    }
    let printable = problem.detail.chars().filter(|c| !c.is_control());
    let mut detail: String = printable.take(MAX_DETAIL_CHARS).collect();
    if problem.code == ErrorCode::WrongLength && expects_longer_body(&detail) == Some(true) {
        detail += "; aggregators of release 0.2.0 and of the first build of 0.3.0 expect trailing zeros, which this client omits. Keep the old client until the operator has upgraded the service with `onesum migrate`";
    }
    RequestError::Problem(Problem { detail, ..problem })
}

fn expects_longer_body(detail: &str) -> Option<bool> {
    let (sent, expected) = detail
        .strip_prefix("Content-Length is ")?
        .split_once("; expected ")?;
    Some(sent.parse::<usize>().ok()? < expected.parse().ok()?)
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_server_that_expects_padding_is_named_as_the_cause() {
        // The first reply is that of commit 73a71b8 for a task with 8 values.
        for (length, names_upgrade) in [("18492", true), ("missing", false), ("76897", false)] {
            let body = format!(
                r#"{{"status":400,"code":"wrong_length","detail":"Content-Length is {length}; expected 76896","retry":false}}"#
            );
            let error = parse_error(400, body.as_bytes());
            assert_eq!(
                error.to_string().contains("`onesum migrate`"),
                names_upgrade,
                "{error}"
            );
            assert!(!error.is_retryable());
        }
    }

    #[test]
    fn a_version_1_server_is_named_as_the_cause() {
        let body = r#"{"status":404,"code":"not_found","detail":"no such route; the API is under /v1","retry":false}"#;
        let error = parse_error(404, body.as_bytes());
        assert!(error.to_string().contains("`onesum migrate`"), "{error}");
        assert!(!error.is_retryable());
    }
}
