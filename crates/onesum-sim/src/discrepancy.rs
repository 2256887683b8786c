//! Holds a round's published result against the phones' records and plain updates. No I/O.

use onesum_crypto::testing::Fault;
use onesum_protocol::api::{ErrorCode, Problem};
use onesum_protocol::{AbortReason, DeviceId, Digest, Hashable, ModelDigest, Outcome, Verdict};

use crate::Behavior;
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
    #[error("device {0} was sent a receipt for another entry than that of its valid upload")]
    ForeignReceipt(DeviceId),
    #[error("device {0} is listed, but never sent its last byte")]
    IncompleteMember(DeviceId),
    #[error("device {0} is listed, but was given a final refusal")]
    RefusedMember(DeviceId),
    #[error("the valid upload of device {0} was rejected with {1:?}")]
    RejectedUpload(DeviceId, ErrorCode),
    #[error("the upload of device {0} has the defect {1:?}, but it was receipted or listed")]
    AcceptedFaultyUpload(DeviceId, Fault),
    #[error("device {0} sent no invalid upload, but was refused for one")]
    RefusedHonestDevice(DeviceId),
    #[error("device {0} was told invalid_upload, but the round's refusals omit it")]
    UnrecordedRefusal(DeviceId),
    #[error(
        "device {device_id} is listed and trained on the model {trained}, but the outcome certifies {certified}"
    )]
    MixedModels {
        device_id: DeviceId,
        trained: ModelDigest,
        certified: ModelDigest,
    },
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
    check_validation(record, listed_digest.is_some())?;
    check_model(record, outcome, listed_digest.is_some())?;
    for exchange in &record.exchanges {
        // The faulty upload of a racing phone conflicts with its valid one, once that is a member.
        let is_own_conflict = exchange.reply == Some(Reply::Problem(ErrorCode::ConflictingUpdate))
            && record.behavior.is_racing()
            && (listed_digest.is_some() || has_lost_storage(outcome));
        if !is_own_conflict {
            check_exchange(device_id, exchange, outcome, listed_digest)?;
        }
    }
    if record
        .list_receipts()
        .any(|digest| Some(digest) != record.entry_digest)
    {
        return Err(Discrepancy::ForeignReceipt(device_id));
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

/// Checks one phone's record against whether the round's list of refusals names it.
pub fn check_refusal(record: &PhoneRecord, is_refused: bool) -> Result<(), Discrepancy> {
    match is_refused {
        true if !record.behavior.sends_invalid_upload() => {
            Err(Discrepancy::RefusedHonestDevice(record.device_id))
        }
        false if record.has_problem(ErrorCode::InvalidUpload) => {
            Err(Discrepancy::UnrecordedRefusal(record.device_id))
        }
        _ => Ok(()),
    }
}

/// A faulty upload is never accepted, no other is refused as invalid, and a device has one verdict.
fn check_validation(record: &PhoneRecord, is_listed: bool) -> Result<(), Discrepancy> {
    match record.behavior.to_upload_fault() {
        Some(fault) if is_listed || record.list_receipts().next().is_some() => {
            Err(Discrepancy::AcceptedFaultyUpload(record.device_id, fault))
        }
        None if record.has_problem(ErrorCode::InvalidUpload)
            && !record.behavior.sends_invalid_upload() =>
        {
            Err(Discrepancy::RefusedHonestDevice(record.device_id))
        }
        None if is_listed && record.has_problem(ErrorCode::InvalidUpload) => {
            Err(Discrepancy::RefusedMember(record.device_id))
        }
        _ => Ok(()),
    }
}

/// A member trained on the certified model, and no phone is refused for naming that model.
fn check_model(
    record: &PhoneRecord,
    outcome: &Outcome,
    is_listed: bool,
) -> Result<(), Discrepancy> {
    let (device_id, trained, certified) =
        (record.device_id, record.model_digest, outcome.model_digest);
    if is_listed && trained != certified {
        return Err(Discrepancy::MixedModels {
            device_id,
            trained,
            certified,
        });
    }
    if trained == certified
        && record.behavior != Behavior::RacesWrongModel
        && record.has_problem(ErrorCode::WrongModel)
        && !has_lost_storage(outcome)
    {
        return Err(Discrepancy::RejectedUpload(
            device_id,
            ErrorCode::WrongModel,
        ));
    }
    Ok(())
}

/// Such a round may have lost its entries and its model too, and says so publicly.
fn has_lost_storage(outcome: &Outcome) -> bool {
    outcome.verdict.abort_reason() == Some(AbortReason::StorageLost)
}

/// Checks one reply about `device_id`, as far as that needs no record of what the device sent.
pub fn check_exchange(
    device_id: DeviceId,
    exchange: &Exchange,
    outcome: &Outcome,
    listed_digest: Option<Digest>,
) -> Result<(), Discrepancy> {
    use ErrorCode::{InvalidUpload, NotMember, RoundAborted, RoundClosed, RoundFull, WrongModel};
    match (exchange.request, exchange.reply) {
        (_, Some(Reply::Receipt(digest)))
            if !has_lost_storage(outcome) && Some(digest) != listed_digest =>
        {
            Err(Discrepancy::OmittedReceipt(device_id))
        }
        (_, Some(Reply::Problem(RoundClosed | RoundFull | NotMember))) => match listed_digest {
            Some(_) => Err(Discrepancy::RefusedMember(device_id)),
            None => Ok(()),
        },
        (_, Some(Reply::Problem(InvalidUpload | WrongModel))) => Ok(()),
        // Neither is a verdict. A phone that then gives up has a failed attempt.
        (_, Some(Reply::Problem(ErrorCode::StaleRoundKeys | ErrorCode::UntrustedReceiptKey))) => {
            Ok(())
        }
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
