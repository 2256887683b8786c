//! Reconciles the device with an aggregator that is ahead of it or behind it.
//!
//! Either takes one extra request to the same URL: for its epoch chain, or with the device's witness.
//! The interrupted transfer then goes on.

use std::ops::ControlFlow;

use onesum_client::{
    Evidence, RequestError, WitnessStore, find_unlinked_round, join_url, load_latest_trust,
    plan_chain_search, record_progress, verify_epochs_reply, verify_witnessed_outcome_reply,
};
use onesum_protocol::api::{
    EPOCHS_PATH, ErrorCode, MAX_CHAIN_BYTES, WITNESS_PATH, build_outcome_path,
};
use onesum_protocol::{Document, RoundNumber, Trust};

use crate::cursor::Cursor;
use crate::error::Result;
use crate::http::Exchange;
use crate::operation::ExtraRequest;
use crate::{HttpReply, HttpRequest, Participant, Step};

/// The body of the latest request to `/witness`. Background HTTP stacks upload only files.
const EVIDENCE_FILE: &str = "witness";

impl Participant {
    /// Returns the trust at the latest epoch and spec that any process has verified.
    pub(crate) fn load_trust(&self) -> Result<Trust> {
        Ok(load_latest_trust(&self.witnesses, &self.load_specs()?)?)
    }

    /// Returns the request that `error` calls for, unless the current URL has had it.
    pub(crate) fn plan_extra_request(
        &self,
        cursor: &mut Cursor,
        error: &RequestError,
    ) -> Result<Option<Step>> {
        let request = match error {
            RequestError::Rollback(rollback) => {
                cursor.rollback = Some(rollback.to_string());
                if cursor.get_policy().has_witness() {
                    return Ok(None);
                }
                // Another task may have given the device the chain that the aggregator lacks.
                let task = self.load_trust()?.task;
                let _ = record_progress(&self.witnesses, &task, None);
                let evidence = rollback.select_evidence(self.witnesses.load_witness(&task)?);
                let path = self
                    .store
                    .write_task_file(EVIDENCE_FILE, &evidence.to_bytes())?;
                cursor.extra_request = Some(ExtraRequest::Witness);
                HttpRequest {
                    method: "POST".into(),
                    headers: match rollback.needs_receipt() {
                        true => self.load_receipt_headers()?,
                        false => Default::default(),
                    },
                    body_path: Some(path.to_string_lossy().into_owned()),
                    ..self.build_request(cursor, WITNESS_PATH)
                }
            }
            _ if error.suggests_new_epoch() && !cursor.has_fetched_epochs => {
                return Ok(Some(self.request_epochs(cursor)));
            }
            _ if error.suggests_new_spec() && !cursor.has_fetched_specs => {
                return Ok(Some(self.request_specs(cursor)));
            }
            _ => return self.plan_first_task_request(cursor, error),
        };
        Ok(Some(Step::Send { request }))
    }

    /// Returns the request for the first task's chain, which shows whether a recovery has dropped this task.
    fn plan_first_task_request(
        &self,
        cursor: &mut Cursor,
        error: &RequestError,
    ) -> Result<Option<Step>> {
        if error.code() != Some(ErrorCode::NotFound) || cursor.has_fetched_epochs {
            return Ok(None);
        }
        Ok(
            plan_chain_search(&self.load_trust()?, error).map(|base_path| {
                cursor.extra_request = Some(ExtraRequest::Epochs);
                let url = cursor.select_url(&self.urls, &self.download_urls);
                let request = HttpRequest {
                    url: join_url(url, &(base_path + EPOCHS_PATH)),
                    max_reply_bytes: MAX_CHAIN_BYTES as u64,
                    ..self.build_request(cursor, EPOCHS_PATH)
                };
                Step::Send { request }
            }),
        )
    }

    pub(crate) fn request_epochs(&self, cursor: &mut Cursor) -> Step {
        cursor.extra_request = Some(ExtraRequest::Epochs);
        let request = HttpRequest {
            max_reply_bytes: MAX_CHAIN_BYTES as u64,
            ..self.build_request(cursor, EPOCHS_PATH)
        };
        Step::Send { request }
    }

    /// Returns the request that must precede adding an outcome of `later_round` to the witness.
    pub(crate) fn plan_witness_check(
        &self,
        cursor: &mut Cursor,
        later_round: RoundNumber,
    ) -> Result<Option<Step>> {
        let task = self.load_trust()?.task;
        let round = find_unlinked_round(&self.witnesses.load_witness(&task)?, &task, later_round);
        let Some(round) = round.filter(|round| cursor.confirmed_round != Some(*round)) else {
            return Ok(None);
        };
        cursor.extra_request = Some(ExtraRequest::WitnessedOutcome(round));
        let request = self.build_request(cursor, &build_outcome_path(round));
        Ok(Some(Step::Send { request }))
    }

    pub(crate) fn advance_extra_request(
        &self,
        mut cursor: Cursor,
        request: ExtraRequest,
        reply: Result<HttpReply, RequestError>,
    ) -> Result<Step> {
        let Exchange { retry_after, reply } = Exchange::read(reply, request.get_size_limit())?;
        let result = match request {
            ExtraRequest::OpenRound { round, offset } => {
                match self.verify_round_reply(&mut cursor, reply)? {
                    Ok(ControlFlow::Continue(_)) => {
                        return self.resend_pending_upload(cursor, round, offset);
                    }
                    Ok(ControlFlow::Break(step)) => return Ok(step),
                    Err(error) => Err(error),
                }
            }
            ExtraRequest::WitnessedOutcome(round) => {
                let task = self.load_trust()?.task;
                let witness = self.witnesses.load_witness(&task)?;
                match reply.and_then(|(status, body)| {
                    verify_witnessed_outcome_reply(&task, &witness, round, status, &body)
                }) {
                    Err(error) if error.code() != Some(ErrorCode::OutcomeLost) => Err(error),
                    _ => {
                        cursor.confirmed_round = Some(round);
                        Ok(())
                    }
                }
            }
            ExtraRequest::AttemptOutcome(round) => {
                return self.advance_settlement(cursor, Evidence::Outcome { round }, reply);
            }
            ExtraRequest::AttemptMembers(round, list_digest, size) => {
                let evidence = Evidence::Members {
                    round,
                    list_digest,
                    size,
                };
                return self.advance_settlement(cursor, evidence, reply);
            }
            ExtraRequest::Specs => {
                let result = self.store_specs(reply)?;
                cursor.has_fetched_specs |= result.is_ok();
                result
            }
            ExtraRequest::Schema(digest) => self.store_schema(&mut cursor, digest, reply)?,
            ExtraRequest::RoundToConfirm => return self.advance_confirmation(cursor, reply),
            ExtraRequest::Confirmation => Ok(()),
            ExtraRequest::Reservation(selection) => match reply.and_then(|(status, body)| {
                onesum_client::Selection::parse_reservation_reply(status, &body)
            }) {
                Ok(true) => {
                    // The request was built when the schedule arrived.
                    let training_time = cursor.get_check_in_options().training_time;
                    let aged = selection.subtract_age(cursor.measure_request_age(), training_time);
                    return Ok(onesum_client::CheckIn::Selected(aged).into());
                }
                Ok(false) => {
                    cursor.refused_round = Some(selection.round);
                    Ok(())
                }
                // A schedule names no link. With the chain, the next enrolment rejects a retired issuer.
                Err(error)
                    if error.code() == Some(ErrorCode::InvalidCredential)
                        && !cursor.has_fetched_epochs =>
                {
                    return Ok(self.request_epochs(&mut cursor));
                }
                Err(error) => Err(error),
            },
            ExtraRequest::Witness => {
                if reply.is_ok_and(|(status, _)| status == 204) {
                    cursor.get_policy().record_witness_delivery();
                }
                cursor.is_at_prefix_holder = false;
                cursor.record_rollback(retry_after)?;
                Ok(())
            }
            ExtraRequest::Epochs => {
                let trust = self.load_trust()?;
                let result = match reply
                    .and_then(|(status, body)| verify_epochs_reply(&trust, status, &body))
                {
                    Ok(trust) => Ok(record_progress(&self.witnesses, &trust.task, None)?),
                    Err(error) => Err(error),
                };
                // An error that suggests a new epoch must not repeat this request.
                cursor.has_fetched_epochs = true;
                result
            }
        };
        if let Err(error) = result {
            if let Some(step) = self.plan_extra_request(&mut cursor, &error)? {
                return Ok(step);
            }
            cursor.record_error(error, retry_after)?;
        }
        self.resume_transfer(cursor)
    }
}
