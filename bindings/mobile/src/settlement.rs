//! Fetches the [`Evidence`] that refunds the device's privacy budget, and frees its update.
//!
//! Each file takes one extra request. The interrupted transfer then goes on, whether or not that succeeded.

use std::time::Duration;

use onesum_client::{
    AbsenceClaim, DeviceStore, Evidence, MAX_EVIDENCE_REQUEST_COUNT, RequestError, Settlement,
    check_round_status,
};
use onesum_protocol::{Digest, RoundNumber};

use crate::cursor::Cursor;
use crate::download::LONG_POLL_WAIT;
use crate::error::Result;
use crate::operation::ExtraRequest;
use crate::{HttpRequest, OnesumError, Participant, Step};

/// What a failed request counts towards [`MAX_EVIDENCE_REQUEST_COUNT`], since it may have taken a timeout.
const FAILED_REQUEST_WEIGHT: usize = 3;

impl Participant {
    /// Returns the request for the first [missing evidence](onesum_client::History::list_missing_evidence).
    pub(crate) fn plan_evidence_request(
        &self,
        cursor: &mut Cursor,
        pending_round: RoundNumber,
        open_round: RoundNumber,
        max_time: Duration,
    ) -> Result<Option<Step>> {
        if cursor.evidence_request_count >= MAX_EVIDENCE_REQUEST_COUNT {
            return Ok(None);
        }
        let history = match self.open_device() {
            Err(OnesumError::NotEnrolled(_)) => return Ok(None),
            device => device?.load_history()?,
        };
        let task = self.load_trust()?.task;
        let missing = history.list_missing_evidence(&task, pending_round, open_round, max_time);
        let Some(&evidence) = missing.first() else {
            return Ok(None);
        };
        let (extra_request, query) = match evidence {
            Evidence::Outcome { round } => {
                if let Some(step) = self.plan_witness_check(cursor, round)? {
                    return Ok(Some(step));
                }
                let query = format!("?wait_ms={}", LONG_POLL_WAIT.as_millis());
                (ExtraRequest::AttemptOutcome(round), query)
            }
            Evidence::Members {
                round,
                list_digest,
                size,
            } => (
                ExtraRequest::AttemptMembers(round, list_digest, size),
                String::new(),
            ),
        };
        cursor.extra_request = Some(extra_request);
        let request = HttpRequest {
            max_reply_bytes: extra_request.get_size_limit() as u64,
            ..self.build_request(cursor, &(evidence.build_path() + &query))
        };
        Ok(Some(Step::Send { request }))
    }

    /// Handles the reply to [`Self::plan_evidence_request`].
    pub(crate) fn advance_settlement(
        &self,
        mut cursor: Cursor,
        evidence: Evidence,
        reply: Result<(u16, Vec<u8>), RequestError>,
    ) -> Result<Step> {
        let result = match reply {
            Ok((status, body)) => self.record_evidence(evidence, status, &body)?,
            Err(error) => Err(error),
        };
        if let Err(error) = &result
            && error.suggests_new_epoch()
            && let Some(step) = self.plan_extra_request(&mut cursor, error)?
        {
            return Ok(step);
        }
        let weight = match result {
            Ok(()) => 1,
            // A false claim costs only the refund, so it is not confirmed with the other aggregators.
            Err(error)
                if matches!(
                    error.to_absence_claim(),
                    Some(AbsenceClaim::Gap | AbsenceClaim::Expired | AbsenceClaim::Lost)
                ) =>
            {
                let absence = Settlement::from_absence(&self.load_trust()?.task, evidence.round());
                self.open_device()?.record_settlement(&absence)?;
                1
            }
            Err(_) => {
                cursor.leave_url();
                FAILED_REQUEST_WEIGHT
            }
        };
        cursor.evidence_request_count = cursor.evidence_request_count.saturating_add(weight);
        self.resume_transfer(cursor)
    }

    /// The outer error is the device's, and the inner one the server's.
    fn record_evidence(
        &self,
        evidence: Evidence,
        status: u16,
        body: &[u8],
    ) -> Result<Result<(), RequestError>> {
        let (task, round) = (self.load_trust()?.task, evidence.round());
        let Evidence::Members { list_digest, .. } = evidence else {
            return self.record_outcome(round, status, body);
        };
        Ok(match check_round_status(&task, round, status, body) {
            Ok(list) if Digest::hash_bytes(list) == list_digest => {
                let settlement = Settlement::from_member_list(&task, round, list);
                Ok(self.open_device()?.record_settlement(&settlement)?)
            }
            Ok(_) => Err(RequestError::DigestMismatch),
            Err(error) => Err(error),
        })
    }
}
