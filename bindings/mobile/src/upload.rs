//! Prepares an upload into files, and drives it to a receipt or a final refusal.
//!
//! The order of writes is history, body, record. No request exists before the record does, and a
//! stored receipt is never replaced. The body is deleted only after the record says it is not needed.

use std::time::Duration;

use onesum_client::{
    ClientError, DeviceStore, GROUP_HEADER, ROUTE_HEADER, RequestError, TrainingToken, UploadGroup,
    UploadStep, UploadTicket, WitnessStore, check_round_status, check_status, compute_send_budget,
    keep_receipt, prepare_upload_with_threads,
};
use onesum_protocol::api::{ErrorCode, Problem};
use onesum_protocol::{Digest, Document, Hashable, ModelDigest, Receipt, RoundNumber, Update};
use zeroize::Zeroizing;

use crate::buffer::copy_elements;
use crate::cursor::Cursor;
use crate::error::Result;
use crate::http::{Exchange, MAX_SMALL_REPLY_BYTES};
use crate::model::parse_model;
use crate::operation::{ExtraRequest, Operation};
use crate::record::{Record, Refusal, State};
use crate::{HttpReply, HttpRequest, OnesumError, OpenRound, Participant, QuantizedUpdate, Step};

pub(crate) const RECORD_KIND: &str = "upload";
const BODY_KIND: &str = "body";

/// The body from some offset on, which follows. Background HTTP stacks upload only whole files.
const SUFFIX_KIND_PREFIX: &str = "body-from-";

/// A phone's HTTP stack sends a whole body before it reads a refusal, and ignores `Expect: 100-continue`. So a
/// body of over this size is sent again only once a request with just its last byte has got `wrong_offset`.
const MAX_UNPROBED_BODY_BYTES: usize = 1 << 20;

/// After a broken send, an aggregator that is silent for this long is left, with any prefix that it holds.
/// Other lookups have the stack's own timeout, since slow storage can delay them.
const PREFIX_LOOKUP_TIMEOUT: Duration = Duration::from_secs(5);

pub(crate) const MAX_RECORD_BYTES: usize = 4 << 10;

/// How far an upload has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, uniffi::Enum)]
pub enum UploadStatus {
    /// The update may or may not be saved. Call `resumeUpload`.
    Pending,
    /// The receipt is stored.
    Saved,
    /// The update will never be a member. `resumeUpload` throws the reason.
    Refused,
    /// The round expired or was lost before a receipt arrived, so the update may or may not have been a member.
    /// `resumeUpload` throws `ResultExpired` and deletes the upload.
    Expired,
}

/// An upload in the directory.
#[derive(Clone, Copy, Debug, PartialEq, Eq, uniffi::Record)]
pub struct UploadInfo {
    /// The round.
    pub round: u64,
    /// How far the upload has come.
    pub status: UploadStatus,
    /// Whether the update was scaled down to the task's `normBound`. Never send this to a server.
    #[uniffi(default = false)]
    pub is_clipped: bool,
    /// Whether the upload holds zero with noise, because its tensors were in another round. Never send
    /// this to a server.
    #[uniffi(default = false)]
    pub is_repeated: bool,
}

#[uniffi::export]
impl Participant {
    /// Returns the token for an update whose training starts now. Store it with the update. A
    /// directory that was copied or restored takes only updates whose token it issued afterwards.
    pub fn begin_training(&self) -> Result<String, OnesumError> {
        Ok(self.open_device()?.begin_training()?.0)
    }

    /// Masks the update, ties it to `round` for good, and stores the upload. Starts a transfer that
    /// ends with `Saved`.
    #[uniffi::method(default(training_token = None))]
    pub fn prepare_update(
        &self,
        round: &OpenRound,
        update: &QuantizedUpdate,
        training_token: Option<String>,
    ) -> Result<Step, OnesumError> {
        self.prepare_values(round, &update.0, update.0.model_digest(), training_token)
    }

    /// Like `prepareUpdate`, for 32-bit integers in the machine's byte order, which it copies first.
    /// `model` is the digest of what they were computed from, if that came from a server.
    #[uniffi::method(default(training_token = None, model = None))]
    pub fn prepare_integers(
        &self,
        round: &OpenRound,
        values: &[u8],
        training_token: Option<String>,
        model: Option<String>,
    ) -> Result<Step, OnesumError> {
        let values = Zeroizing::new(copy_elements::<i32>("the update", values)?.into_boxed_slice());
        self.prepare_values(round, &values[..], parse_model(model)?, training_token)
    }

    /// Returns every upload in the directory, in ascending order of round. Call it at each start.
    pub fn list_uploads(&self) -> Result<Vec<UploadInfo>, OnesumError> {
        (self.store.list_rounds()?.into_iter())
            .filter_map(|round| self.describe_upload(round).transpose())
            .collect()
    }

    /// Continues an upload whose request was lost, also after its round has closed. For a finished
    /// upload it returns `Saved` or throws the refusal again.
    pub fn resume_upload(&self, round: u64) -> Result<Step, OnesumError> {
        let round = RoundNumber(round);
        let state = self.require_record(round)?.state;
        // An app that resumes every upload other than a refused one must not retry this one forever.
        if matches!(state, State::Refused(Refusal::ResultExpired, _)) {
            self.delete_round(round.0)?;
        }
        self.report_state(state)
    }
}

impl Participant {
    pub(crate) fn advance_upload(
        &self,
        mut cursor: Cursor,
        round: RoundNumber,
        was_lookup: bool,
        reply: Result<HttpReply, RequestError>,
    ) -> Result<Step> {
        let exchange = Exchange::read(reply, MAX_SMALL_REPLY_BYTES)?;
        let _lock = self.lock_directory()?;
        let state = self.require_record(round)?.state;
        let State::Pending(ticket) = state else {
            return self.report_state(state);
        };
        let is_revoked = exchange.reply.as_ref().is_ok_and(|(status, body)| {
            check_status(*status, body).is_err_and(|error| error.code() == Some(ErrorCode::Revoked))
        });
        let is_first_request = cursor.is_first_request;
        cursor.is_first_request &= was_lookup || is_revoked;
        let result = self.interpret_exchange(cursor, &ticket, was_lookup, exchange);
        if let Err(OnesumError::StaleRoundKeys(_)) = &result {
            self.store.delete(round, RECORD_KIND)?;
            self.store.delete(round, BODY_KIND)?;
        }
        if let Err(error) = &result
            && let Some(refusal) = Refusal::from_error(error)
            // If the revocation is undone, a delayed earlier request can still be accepted.
            && (is_first_request || !matches!(refusal, Refusal::Revoked))
        {
            self.finish_upload(round, State::Refused(refusal, error.to_string()))?;
        }
        result
    }

    pub(crate) fn describe_upload(&self, round: RoundNumber) -> Result<Option<UploadInfo>> {
        let Some(Record {
            state, is_clipped, ..
        }) = self.read_record(round)?
        else {
            return Ok(None);
        };
        let entry_digest = match &state {
            State::Pending(ticket) => Some(ticket.entry.digest()),
            State::Saved(receipt) => Some(receipt.statement.entry_digest),
            State::Refused(..) => None,
        };
        let is_repeated = match entry_digest {
            Some(digest) => self.open_device()?.load_history()?.is_repeated(digest),
            None => false,
        };
        let status = match state {
            State::Pending(_) => UploadStatus::Pending,
            State::Saved(_) => UploadStatus::Saved,
            State::Refused(Refusal::ResultExpired, _) => UploadStatus::Expired,
            State::Refused(..) => UploadStatus::Refused,
        };
        Ok(Some(UploadInfo {
            round: round.0,
            status,
            is_clipped,
            is_repeated,
        }))
    }

    /// Looks up a pending upload at the cursor's URL.
    pub(crate) fn continue_upload(&self, cursor: Cursor, round: RoundNumber) -> Result<Step> {
        match self.require_record(round)?.state {
            State::Pending(ticket) => Ok(self.request_lookup(cursor, &ticket)),
            state => self.report_state(state),
        }
    }

    /// Sends the body from `offset` on, unless the upload has ended meanwhile.
    pub(crate) fn resend_pending_upload(
        &self,
        cursor: Cursor,
        round: RoundNumber,
        offset: u64,
    ) -> Result<Step> {
        let _lock = self.lock_directory()?;
        match self.require_record(round)?.state {
            State::Pending(ticket) => self.resend_body(cursor, &ticket, offset),
            state => self.report_state(state),
        }
    }

    /// Returns the receipt that the round's result must include.
    pub(crate) fn find_receipt(&self, round: RoundNumber) -> Result<Option<Receipt>> {
        match self.read_state(round)? {
            Some(State::Saved(receipt)) => {
                // An earlier build may have received it.
                keep_receipt(&*self.open_device()?, &self.load_trust()?.task, &receipt);
                Ok(Some(receipt))
            }
            Some(State::Refused(..)) | None => Ok(None),
            Some(State::Pending(_)) => Err(OnesumError::InvalidArgument(format!(
                "the upload to round {round} is unfinished, so its inclusion cannot be checked; call resumeUpload first"
            ))),
        }
    }

    /// Deletes the bodies that a killed process left without a pending record.
    pub(crate) fn delete_unused_bodies(&self) -> Result<()> {
        for round in self.store.list_rounds()? {
            // An unreadable record is reported by the calls that need it.
            if let Ok(None | Some(State::Saved(_) | State::Refused(..))) = self.read_state(round) {
                self.store.delete(round, BODY_KIND)?;
            }
        }
        Ok(())
    }

    fn prepare_values(
        &self,
        round: &OpenRound,
        update: &(impl Update + ?Sized),
        model_digest: ModelDigest,
        training_token: Option<String>,
    ) -> Result<Step> {
        let number = round.0.round.number();
        if round.0.round.task().id() != self.trust.task.id() {
            return Err(OnesumError::InvalidArgument(format!(
                "round {number} belongs to another task than this participant"
            )));
        }
        let _lock = self.lock_directory()?;
        if self.store.contains(number, RECORD_KIND) {
            return Err(OnesumError::AlreadyPrepared(format!(
                "round {number} already has an upload of this device; call resumeUpload"
            )));
        }
        let training_token = training_token.map(TrainingToken).unwrap_or_default();
        let device = self.open_device()?.with_training_token(training_token);
        let bound_round = round.0.bind_model(model_digest)?;
        if round.get_remaining_time().is_zero() {
            return Err(OnesumError::NotSelected(format!(
                "the announced deadline of round {number} has passed, and the update stays usable; call findRound"
            )));
        }
        let upload = prepare_upload_with_threads(&device, &bound_round, update, self.thread_count)?;
        self.store.write(number, BODY_KIND, &upload.body)?;
        let record = Record {
            state: State::Pending(upload.ticket),
            is_clipped: upload.is_clipped,
            body_digest: Digest::hash_bytes(&upload.body),
        };
        self.store.write(number, RECORD_KIND, &record.to_bytes())?;
        let mut cursor = self.create_upload_cursor(&upload.ticket);
        cursor.is_first_request = true;
        // Only a load balancer follows the group. Another URL may be silent, and a phone's stack cannot hedge.
        cursor.group_number = (round.0.upload_group_count)
            .map(|count| UploadGroup::select(&self.trust.task, count, &upload.ticket).number);
        cursor.record_send(0..upload.body.len() as u64);
        self.request_upload(cursor, &upload.ticket, BODY_KIND, 0)
    }

    fn report_state(&self, state: State) -> Result<Step> {
        match state {
            State::Pending(ticket) => {
                Ok(self.request_lookup(self.create_upload_cursor(&ticket), &ticket))
            }
            State::Saved(receipt) => Ok(report_receipt(&receipt)),
            State::Refused(refusal, message) => Err(refusal.to_error(message)),
        }
    }

    fn interpret_exchange(
        &self,
        mut cursor: Cursor,
        ticket: &UploadTicket,
        was_lookup: bool,
        Exchange { retry_after, reply }: Exchange,
    ) -> Result<Step> {
        let was_probe = std::mem::take(&mut cursor.is_admission_probe);
        let step = match reply {
            Ok((status, body)) => {
                let trust = self.load_trust()?;
                if let Err(error) = check_round_status(&trust.task, ticket.round, status, &body)
                    && error.to_unconfirmed_reply().is_some()
                    // The app prepares the update again, so a confirmation would only cost another body.
                    && (was_lookup || error.code() != Some(ErrorCode::StaleRoundKeys))
                    && !cursor.confirm_absence(&error)?
                {
                    return Ok(self.request_lookup(cursor, ticket));
                }
                match ticket.interpret_reply(&trust, &*self.open_device()?, status, &body) {
                    Err(ClientError::RoundInGap(gap))
                        if (self.witnesses).has_witnessed_outcome(&trust.task, gap.round)? =>
                    {
                        Err(gap.to_lost_outcome().into())
                    }
                    step => step,
                }
            }
            Err(error) => Err(ClientError::Reply(error)),
        };
        if was_lookup && matches!(step, Ok(UploadStep::Retry(_)) | Err(ClientError::Reply(_))) {
            cursor.leave_group();
        }
        if let Ok(UploadStep::Retry(error)) | Err(ClientError::Reply(error)) = &step
            && let Some(step) = self.plan_extra_request(&mut cursor, error)?
        {
            return Ok(step);
        }
        match step {
            Ok(UploadStep::Saved(receipt)) => {
                let step = report_receipt(&receipt);
                self.finish_upload(ticket.round, State::Saved(*receipt))?;
                return Ok(step);
            }
            Ok(UploadStep::Send { offset }) if was_probe => {
                cursor.record_probe_reply(offset);
                return self.send_suffix(cursor, ticket, offset);
            }
            Ok(UploadStep::Send { offset }) if was_lookup => {
                cursor.get_policy().record_open_round();
                cursor.record_upload_prefix(offset);
                if self
                    .witnesses
                    .load_witness(&self.trust.task)?
                    .outcome
                    .is_none()
                {
                    return self.resend_body(cursor, ticket, offset);
                }
                // The service may have been reverted since it showed the witnessed outcome.
                let round = ticket.round;
                cursor.extra_request = Some(ExtraRequest::OpenRound { round, offset });
                return Ok(self.request_round(&cursor));
            }
            Ok(UploadStep::Send { offset }) => {
                cursor.record_upload_prefix(offset);
                cursor.record_failure(
                    RequestError::Connection("the upload broke off".into()),
                    None,
                )?;
            }
            Ok(UploadStep::LookUp) => {
                let problem =
                    Problem::new(ErrorCode::ConflictingUpdate, "another entry is a member");
                cursor.record_failure(RequestError::Problem(problem), None)?;
            }
            Ok(UploadStep::Retry(error)) | Err(ClientError::Reply(error))
                if !was_lookup && error.may_interrupt_body() =>
            {
                cursor.record_interrupted_send(error, retry_after)?;
            }
            // This includes `wrong_digest`, which is not an invalid reply.
            Ok(UploadStep::Retry(error)) => {
                cursor.is_at_prefix_holder = false;
                if error.code() == Some(ErrorCode::Overloaded) {
                    cursor.record_overloaded_upload();
                }
                if error.code() == Some(ErrorCode::Unavailable) && !was_lookup {
                    cursor.unavailable_count = cursor.unavailable_count.saturating_add(1);
                }
                cursor.record_failure(error, retry_after)?;
            }
            Err(ClientError::Reply(error)) => {
                cursor.is_at_prefix_holder &=
                    !(was_lookup && cursor.measure_request_age() >= PREFIX_LOOKUP_TIMEOUT);
                cursor.record_error(error, retry_after)?;
            }
            Err(error) => return Err(error.into()),
        }
        Ok(self.request_lookup(cursor, ticket))
    }

    /// The first URL depends on the entry alone, so a restarted process finds the stored prefix.
    fn create_upload_cursor(&self, ticket: &UploadTicket) -> Cursor {
        let [first, second, ..] = ticket.entry.digest().0;
        let operation = Operation::Upload {
            round: ticket.round,
            is_lookup: true,
        };
        let url_index = u16::from_le_bytes([first, second]).into();
        self.create_cursor_at(operation, url_index)
    }

    fn request_lookup(&self, cursor: Cursor, ticket: &UploadTicket) -> Step {
        let request = self.build_upload_request(cursor, ticket, None);
        Step::Send { request }
    }

    fn resend_body(&self, mut cursor: Cursor, ticket: &UploadTicket, offset: u64) -> Result<Step> {
        let upload_size = ticket.upload_size as usize;
        // Refusals of a small body would otherwise spend the send budget.
        let has_costly_refusals =
            cursor.overload_count > 0 && cursor.spent_bytes > MAX_UNPROBED_BODY_BYTES as u64;
        cursor.is_admission_probe =
            offset == 0 && (upload_size > MAX_UNPROBED_BODY_BYTES || has_costly_refusals);
        match cursor.is_admission_probe {
            true => self.send_suffix(cursor, ticket, upload_size as u64 - 1),
            false => self.send_suffix(cursor, ticket, offset),
        }
    }

    /// Checks the stored body first: every aggregator would answer a damaged one with `wrong_digest`.
    /// The upload stays pending after that error, since an earlier request may still get a receipt.
    fn send_suffix(&self, mut cursor: Cursor, ticket: &UploadTicket, offset: u64) -> Result<Step> {
        let (round, upload_size) = (ticket.round, ticket.upload_size as usize);
        if cursor.spent_bytes >= compute_send_budget(upload_size) {
            return Err(OnesumError::Unavailable(format!(
                "up to {} bytes of the upload to round {round} were sent without progress",
                cursor.spent_bytes
            )));
        }
        cursor.record_send(offset..ticket.upload_size);
        let expected_digest = self.require_record(round)?.body_digest;
        let Some(body) = (self.store.read(round, BODY_KIND, upload_size)?)
            .filter(|body| Digest::hash_bytes(body) == expected_digest)
        else {
            return Err(OnesumError::Storage(format!(
                "{} is missing or damaged; call deleteRound, and prepare the same update again while round {round} is open",
                self.store.build_path(round, BODY_KIND).display()
            )));
        };
        if offset == 0 {
            return self.request_upload(cursor, ticket, BODY_KIND, 0);
        }
        let kind = format!("{SUFFIX_KIND_PREFIX}{offset}");
        self.store.delete(round, SUFFIX_KIND_PREFIX)?;
        self.store.write(
            round,
            &kind,
            body.get(offset as usize..).unwrap_or_default(),
        )?;
        self.request_upload(cursor, ticket, &kind, offset)
    }

    /// The file of `kind` holds the body from `offset` on.
    fn request_upload(
        &self,
        mut cursor: Cursor,
        ticket: &UploadTicket,
        kind: &str,
        offset: u64,
    ) -> Result<Step> {
        let path = self.store.build_path(ticket.round, kind);
        cursor.is_at_prefix_holder = true;
        let mut request = HttpRequest {
            method: "PUT".into(),
            body_path: Some(path.to_string_lossy().into_owned()),
            ..self.build_upload_request(cursor, ticket, Some(offset))
        };
        let (name, value) = self.load_trust()?.build_receipt_keys_header();
        request.headers.extend([(name.into(), value)]);
        request.headers.extend(self.load_receipt_headers()?);
        Ok(Step::Send { request })
    }

    /// A request without an `offset` is a lookup.
    fn build_upload_request(
        &self,
        mut cursor: Cursor,
        ticket: &UploadTicket,
        offset: Option<u64>,
    ) -> HttpRequest {
        cursor.operation = Operation::Upload {
            round: ticket.round,
            is_lookup: offset.is_none(),
        };
        let route = cursor.compute_route();
        let headers = ticket
            .build_headers(offset.unwrap_or(0))
            .into_iter()
            .chain((route > 0).then(|| (ROUTE_HEADER, route.to_string())))
            .chain((cursor.group_number).map(|number| (GROUP_HEADER, number.to_string())));
        HttpRequest {
            idle_timeout: (offset.is_none() && cursor.is_at_prefix_holder)
                .then_some(PREFIX_LOOKUP_TIMEOUT),
            headers: headers.map(|(name, value)| (name.into(), value)).collect(),
            ..self.build_request(&cursor, &ticket.build_path())
        }
    }

    fn finish_upload(&self, round: RoundNumber, state: State) -> Result<()> {
        let record = Record {
            state,
            ..self.require_record(round)?
        };
        self.store.write(round, RECORD_KIND, &record.to_bytes())?;
        Ok(self.store.delete(round, BODY_KIND)?)
    }

    fn read_record(&self, round: RoundNumber) -> Result<Option<Record>> {
        let bytes = self.store.read(round, RECORD_KIND, MAX_RECORD_BYTES)?;
        let record = bytes.as_deref().map(Record::from_stored_bytes).transpose();
        record.map_err(|error| {
            let path = self.store.build_path(round, RECORD_KIND);
            OnesumError::Storage(format!("cannot read {}: {error}", path.display()))
        })
    }

    fn read_state(&self, round: RoundNumber) -> Result<Option<State>> {
        Ok(self.read_record(round)?.map(|record| record.state))
    }

    fn require_record(&self, round: RoundNumber) -> Result<Record> {
        self.read_record(round)?.ok_or_else(|| {
            OnesumError::InvalidArgument(format!("round {round} has no upload of this device"))
        })
    }
}

fn report_receipt(receipt: &Receipt) -> Step {
    Step::Saved {
        round: receipt.statement.round.0,
        receipt: receipt.to_bytes(),
    }
}
