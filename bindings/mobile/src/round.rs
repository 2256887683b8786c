//! Finds the round that takes uploads.

use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use onesum_client::{ClientError, DeviceStore, ReplyTime, RequestError, explain_dropped_task};
use onesum_protocol::api::CURRENT_ROUND_PATH;

use crate::cursor::Cursor;
use crate::error::Result;
use crate::http::{Exchange, MAX_SMALL_REPLY_BYTES, get_reply_age};
use crate::model::parse_model;
use crate::operation::Operation;
use crate::{HttpReply, OnesumError, Participant, Step};

/// A round that attested enclave replicas announced. Its times are unsigned, and allow for the reply's age.
#[derive(Debug, uniffi::Object)]
pub struct OpenRound(pub(crate) onesum_client::OpenRound, ReplyTime);

impl OpenRound {
    fn subtract_age(&self) -> onesum_client::OpenRound {
        self.0.subtract_age(self.1.measure_age())
    }
}

#[uniffi::export]
impl OpenRound {
    /// Returns the round's number.
    pub fn get_number(&self) -> u64 {
        self.0.round.number().0
    }

    /// Returns the number of values in an update of this round.
    pub fn get_dimension(&self) -> u32 {
        self.0.round.task().parameters().dimension
    }

    /// Whether the round admits updates that were trained on `model`. Ask before training.
    pub fn accepts_model(&self, model: Option<String>) -> Result<bool, OnesumError> {
        Ok(self.0.bind_model(parse_model(model)?).is_ok())
    }

    /// Whether the round is paused until the trainer assigns its model. Find it again later.
    pub fn is_awaiting_model(&self) -> bool {
        self.0.is_awaiting_model()
    }

    /// Returns the time to the deadline.
    pub fn get_remaining_time(&self) -> Duration {
        self.subtract_age().remaining
    }

    /// Whether to prepare an upload now rather than wait for the next round. An update that misses
    /// the deadline cannot be used again.
    pub fn has_time_for_upload(&self, uplink_bytes_per_second: u64) -> bool {
        self.subtract_age()
            .has_time_for_upload(uplink_bytes_per_second)
    }

    /// Draws a delay that spreads a cohort over the round and leaves twice the upload's time.
    pub fn draw_start_delay(&self, uplink_bytes_per_second: u64) -> Duration {
        self.subtract_age()
            .draw_start_delay(uplink_bytes_per_second)
    }
}

#[uniffi::export]
impl Participant {
    /// Starts a transfer that ends with `RoundFound`.
    pub fn find_round(&self) -> Step {
        self.request_round(&self.create_cursor(Operation::FindRound))
    }

    /// Whether the device is in the round's cohort, and far enough from its last round. Ask before training.
    pub fn is_selected(&self, round: &OpenRound) -> Result<bool, OnesumError> {
        let (file, round) = (self.open_device()?, &round.0.round);
        Ok(round.is_selected(file.device().id())
            && file.is_round_separated(round.task(), round.number())?)
    }
}

impl Participant {
    pub(crate) fn advance_round_search(
        &self,
        mut cursor: Cursor,
        reply: Result<HttpReply, RequestError>,
    ) -> Result<Step> {
        // A reply from a cache is as old as one to an earlier request.
        let age = get_reply_age(&reply);
        let start_time = cursor.start_time.unwrap_or_else(SystemTime::now);
        cursor.start_time = start_time
            .checked_sub(age)
            .max(Some(SystemTime::UNIX_EPOCH));
        let Exchange { retry_after, reply } = Exchange::read(reply, MAX_SMALL_REPLY_BYTES)?;
        let error = match self.verify_round_reply(&mut cursor, reply)? {
            Ok(ControlFlow::Continue(round))
                if round.0.has_untrusted_receipt_key()
                    && !cursor.confirm_provisional_reply()? =>
            {
                return Ok(self.request_round(&cursor));
            }
            Ok(ControlFlow::Break(step)) => return Ok(step),
            Ok(ControlFlow::Continue(round)) => {
                let (certified, task) = (&round.0.round, self.load_specs()?.task);
                let may_be_wrong = !task.versions().is_empty()
                    && task.for_round(certified.number()).spec_digest()
                        != certified.task().spec_digest();
                if let Some(step) = self.plan_specs_request(&mut cursor, may_be_wrong) {
                    return Ok(step);
                }
                if let Some(step) = self.send_confirmation(&mut cursor, &round)? {
                    return Ok(step);
                }
                let (pending_round, open_round) = (round.0.pending_round(), round.0.round.number());
                let max_time = round.subtract_age().compute_settlement_time();
                if let Some(step) =
                    self.plan_evidence_request(&mut cursor, pending_round, open_round, max_time)?
                {
                    return Ok(step);
                }
                return Ok(Step::RoundFound {
                    round: Arc::new(round),
                });
            }
            Err(error) => error,
        };
        if let Some(step) = self.plan_extra_request(&mut cursor, &error)? {
            return Ok(step);
        }
        let error = explain_dropped_task(&self.load_trust()?.task, error);
        cursor.record_error(error, retry_after)?;
        Ok(self.request_round(&cursor))
    }

    /// Verifies an announcement, and adds it to the witness, or breaks with a request that must come first.
    /// The outer error is the device's, and the inner one the server's.
    pub(crate) fn verify_round_reply(
        &self,
        cursor: &mut Cursor,
        reply: Result<(u16, Vec<u8>), RequestError>,
    ) -> Result<Result<ControlFlow<Step, OpenRound>, RequestError>> {
        let trust = self.load_trust()?;
        let round = reply.and_then(|(status, body)| {
            onesum_client::OpenRound::verify_reply(&trust, status, &body)
        });
        if let Some(last_round) = round
            .as_ref()
            .ok()
            .and_then(|round| round.last_outcome_round())
            && let Some(step) = self.plan_witness_check(cursor, last_round)?
        {
            return Ok(Ok(ControlFlow::Break(step)));
        }
        let time = ReplyTime::new(cursor.start_time.unwrap_or_else(SystemTime::now));
        match round.map(|round| {
            round
                .record_progress(&self.witnesses)
                .map(|()| ControlFlow::Continue(OpenRound(round, time)))
        }) {
            Ok(Err(ClientError::Rollback(error))) => Ok(Err(error.into())),
            Ok(recorded) => Ok(Ok(recorded?)),
            Err(error) => Ok(Err(error)),
        }
    }

    pub(crate) fn request_round(&self, cursor: &Cursor) -> Step {
        let request = self.build_request(cursor, CURRENT_ROUND_PATH);
        Step::Send { request }
    }
}
