//! Holds a round's published result against the phones' records and plain updates. No I/O.

use onesum_protocol::api::{ErrorCode, Problem};
use onesum_protocol::{AbortReason, DeviceId, Digest, Hashable, Outcome, Verdict};

use crate::history::{AttemptResult, Exchange, PhoneRecord, Reply, Request};

/// A disagreement between the service and what the phones did.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum Discrepancy {
    #[error(
        "the published sum is {published} at index {index}, but the members' updates add up to {expected}"
    )]
    WrongSum {
        index: usize,
        published: i64,
        expected: i64,
    },
    #[error("member {0} is not a phone of this scenario and seed, so the sum cannot be checked")]
    UnknownMember(DeviceId),
    #[error("device {0} was sent a receipt, but the member list omits the receipted entry")]
    OmittedReceipt(DeviceId),
    #[error("device {0} is listed with an entry that it did not sign in this run")]
    ForeignEntry(DeviceId),
    #[error("device {0} is listed, but never sent its last byte")]
    IncompleteMember(DeviceId),
    #[error("device {0} is listed, but was given a final refusal")]
    RefusedMember(DeviceId),
    #[error("the valid upload of device {0} was rejected with {1:?}")]
    RejectedUpload(DeviceId, ErrorCode),
    #[error("device {0} was sent a successful reply that is malformed or not authentic")]
    InvalidReply(DeviceId),
    #[error("device {0} was sent a different {1:?} than the audited outcome certifies")]
    DifferentResult(DeviceId, Request),
    #[error("device {0} failed to submit: {1}")]
    FailedSubmission(DeviceId, String),
    #[error("device {0} failed to fetch and check the result: {1}")]
    FailedDownload(DeviceId, String),
}

/// Compares two sums of the task's dimension.
pub fn compare_sums(published: &[i64], expected: &[i64]) -> Result<(), Discrepancy> {
    assert_eq!(published.len(), expected.len());
    match published
        .iter()
        .zip(expected)
        .position(|(published, expected)| published != expected)
    {
        Some(index) => Err(Discrepancy::WrongSum {
            index,
            published: published[index],
            expected: expected[index],
        }),
        None => Ok(()),
    }
}

/// Checks one phone's record against the round's outcome and the entry that it lists for the phone.
pub fn check_phone(
    record: &PhoneRecord,
    outcome: &Outcome,
    listed_digest: Option<Digest>,
) -> Result<(), Discrepancy> {
    let device_id = record.device_id;
    for exchange in &record.exchanges {
        check_exchange(device_id, exchange, outcome, listed_digest)?;
    }
    if listed_digest.is_some() {
        if listed_digest != record.entry_digest {
            return Err(Discrepancy::ForeignEntry(device_id));
        }
        if record
            .list_uploads()
            .all(|upload| upload.last_byte.is_none())
        {
            return Err(Discrepancy::IncompleteMember(device_id));
        }
    }
    if let AttemptResult::Failed(error) = &record.attempt_result {
        return Err(Discrepancy::FailedSubmission(device_id, error.clone()));
    }
    match record
        .download
        .as_ref()
        .and_then(|download| download.error.clone())
    {
        Some(error) => Err(Discrepancy::FailedDownload(device_id, error)),
        None => Ok(()),
    }
}

/// Checks one reply about `device_id` in the same way.
pub fn check_exchange(
    device_id: DeviceId,
    exchange: &Exchange,
    outcome: &Outcome,
    listed_digest: Option<Digest>,
) -> Result<(), Discrepancy> {
    use ErrorCode::{NotMember, RoundAborted, RoundClosed, RoundFull};
    // A round that lost its storage may have lost entries too, and says so publicly.
    let must_list_receipts = outcome.verdict != Verdict::Aborted(AbortReason::StorageLost);
    match (exchange.request, exchange.reply) {
        (_, Some(Reply::Receipt(digest)))
            if must_list_receipts && Some(digest) != listed_digest =>
        {
            Err(Discrepancy::OmittedReceipt(device_id))
        }
        (_, Some(Reply::Problem(RoundClosed | RoundFull | NotMember))) => match listed_digest {
            Some(_) => Err(Discrepancy::RefusedMember(device_id)),
            None => Ok(()),
        },
        (Request::Upload(_), Some(Reply::Problem(code))) if !Problem::new(code, "").retry => {
            Err(Discrepancy::RejectedUpload(device_id, code))
        }
        (_, Some(Reply::Invalid(200..300))) => Err(Discrepancy::InvalidReply(device_id)),
        (request, Some(Reply::Problem(RoundAborted))) if outcome.to_release().is_some() => {
            Err(Discrepancy::DifferentResult(device_id, request))
        }
        (request, Some(Reply::Outcome(digest) | Reply::Document(digest, _)))
            if find_certified_digest(outcome, request)
                .is_some_and(|certified| certified != digest) =>
        {
            Err(Discrepancy::DifferentResult(device_id, request))
        }
        _ => Ok(()),
    }
}

fn find_certified_digest(outcome: &Outcome, request: Request) -> Option<Digest> {
    match (request, outcome.verdict) {
        (Request::Outcome, _) => Some(outcome.digest()),
        (Request::PreviousOutcome, _) => Some(outcome.previous_digest),
        (Request::Members, _) => Some(outcome.list_digest),
        (Request::Sum, Verdict::Published { sum_digest, .. }) => Some(sum_digest),
        _ => None,
    }
}
