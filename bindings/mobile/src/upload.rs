//! Prepares an upload into files, and drives it to a receipt or a final refusal.
//!
//! The order of writes is history, body, record. No request exists before the record does, and a
//! stored receipt is never replaced. The body is deleted only after the record says it is not needed.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use onesum_client::{
    ClientError, FileError, RequestError, TrainingToken, UploadStep, UploadTicket, prepare_upload,
    read_file,
};
use onesum_protocol::{Document, Hashable, Receipt, RoundNumber};
use zeroize::Zeroizing;

use crate::buffer::copy_elements;
use crate::cursor::{Cursor, Operation};
use crate::error::Result;
use crate::http::{Exchange, MAX_SMALL_REPLY_BYTES};
use crate::{HttpReply, HttpRequest, OnesumError, OpenRound, Participant, QuantizedUpdate, Step};

pub(crate) const RECORD_KIND: &str = "upload";
const BODY_KIND: &str = "body";

/// The body from some offset on, which follows. Background HTTP stacks upload only whole files.
const SUFFIX_KIND_PREFIX: &str = "body-from-";

const MAX_RECORD_BYTES: usize = 4 << 10;

/// How far an upload has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, uniffi::Enum)]
pub enum UploadStatus {
    /// The update may or may not be saved. Call `resumeUpload`.
    Pending,
    /// The receipt is stored.
    Saved,
    /// The update will never be a member. `resumeUpload` throws the reason.
    Refused,
    /// The round expired before a receipt arrived, so the update may or may not have been a member.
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
        self.prepare_values(round, &update.0.values, training_token)
    }

    /// Like `prepareUpdate`, for 32-bit integers in the machine's byte order, which it copies first.
    #[uniffi::method(default(training_token = None))]
    pub fn prepare_integers(
        &self,
        round: &OpenRound,
        values: &[u8],
        training_token: Option<String>,
    ) -> Result<Step, OnesumError> {
        let values = Zeroizing::new(copy_elements("the update", values)?.into_boxed_slice());
        self.prepare_values(round, &values, training_token)
    }

    /// Returns every upload in the directory, in ascending order of round. Call it at each start.
    pub fn list_uploads(&self) -> Result<Vec<UploadInfo>, OnesumError> {
        let mut uploads = Vec::new();
        for round in self.store.list_rounds()? {
            let status = match self.read_record(round)? {
                None => continue,
                Some(Record::Pending(_)) => UploadStatus::Pending,
                Some(Record::Saved(_)) => UploadStatus::Saved,
                Some(Record::Refused(Refusal::ResultExpired, _)) => UploadStatus::Expired,
                Some(Record::Refused(..)) => UploadStatus::Refused,
            };
            let round = round.0;
            uploads.push(UploadInfo { round, status });
        }
        Ok(uploads)
    }

    /// Continues an upload whose request was lost, also after its round has closed. For a finished
    /// upload it returns `Saved` or throws the refusal again.
    pub fn resume_upload(&self, round: u64) -> Result<Step, OnesumError> {
        let round = RoundNumber(round);
        let record = self.require_record(round)?;
        // An app that resumes every upload other than a refused one must not retry this one forever.
        if matches!(record, Record::Refused(Refusal::ResultExpired, _)) {
            self.delete_round(round.0)?;
        }
        self.report_record(record)
    }
}

/// The file `ROUND.upload`.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
enum Record {
    Pending(UploadTicket),
    Saved(Receipt),
    Refused(Refusal, String),
}

impl Document for Record {
    const NAME: &'static str = "upload record";
    const MAGIC: [u8; 4] = *b"1SUR";
}

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
enum Refusal {
    RoundClosed,
    RoundFull,
    Revoked,
    ConflictingUpdate,
    ResultExpired,
}

impl Refusal {
    fn from_error(error: &OnesumError) -> Option<Self> {
        match error {
            OnesumError::RoundClosed(_) => Some(Self::RoundClosed),
            OnesumError::RoundFull(_) => Some(Self::RoundFull),
            OnesumError::Revoked(_) => Some(Self::Revoked),
            OnesumError::ConflictingUpdate(_) => Some(Self::ConflictingUpdate),
            OnesumError::ResultExpired(_) => Some(Self::ResultExpired),
            _ => None,
        }
    }

    fn to_error(self, message: String) -> OnesumError {
        match self {
            Self::RoundClosed => OnesumError::RoundClosed(message),
            Self::RoundFull => OnesumError::RoundFull(message),
            Self::Revoked => OnesumError::Revoked(message),
            Self::ConflictingUpdate => OnesumError::ConflictingUpdate(message),
            Self::ResultExpired => OnesumError::ResultExpired(message),
        }
    }
}

impl Participant {
    pub(crate) fn advance_upload(
        &self,
        cursor: Cursor,
        round: RoundNumber,
        was_lookup: bool,
        reply: Result<HttpReply, RequestError>,
    ) -> Result<Step> {
        let exchange = Exchange::read(reply, MAX_SMALL_REPLY_BYTES)?;
        let _lock = self.lock_directory()?;
        let record = self.require_record(round)?;
        let Record::Pending(ticket) = record else {
            return self.report_record(record);
        };
        let result = self.interpret_exchange(cursor, &ticket, was_lookup, exchange);
        if let Err(error) = &result
            && let Some(refusal) = Refusal::from_error(error)
        {
            self.finish_upload(round, &Record::Refused(refusal, error.to_string()))?;
        }
        result
    }

    /// Returns the receipt that the round's result must include.
    pub(crate) fn find_receipt(&self, round: RoundNumber) -> Result<Option<Receipt>> {
        match self.read_record(round)? {
            Some(Record::Saved(receipt)) => Ok(Some(receipt)),
            Some(Record::Refused(..)) | None => Ok(None),
            Some(Record::Pending(_)) => Err(OnesumError::InvalidArgument(format!(
                "the upload to round {round} is unfinished, so its inclusion cannot be checked; call resumeUpload first"
            ))),
        }
    }

    /// Deletes the bodies that a killed process left without a pending record.
    pub(crate) fn delete_unused_bodies(&self) -> Result<()> {
        for round in self.store.list_rounds()? {
            // An unreadable record is reported by the calls that need it.
            if let Ok(None | Some(Record::Saved(_) | Record::Refused(..))) = self.read_record(round)
            {
                self.store.delete(round, BODY_KIND)?;
            }
        }
        Ok(())
    }

    fn prepare_values(
        &self,
        round: &OpenRound,
        values: &[i32],
        training_token: Option<String>,
    ) -> Result<Step> {
        let (round, number) = (&round.0.round, round.0.round.number());
        if round.task().digest() != self.trust.task.digest() {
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
        let upload = prepare_upload(&device, round, values)?;
        self.store.write(number, BODY_KIND, &upload.body)?;
        let record = Record::Pending(upload.ticket);
        self.store.write(number, RECORD_KIND, &record.to_bytes())?;
        self.request_upload(self.create_upload_cursor(&upload.ticket), &upload.ticket, 0)
    }

    fn report_record(&self, record: Record) -> Result<Step> {
        match record {
            Record::Pending(ticket) => {
                Ok(self.request_lookup(self.create_upload_cursor(&ticket), &ticket))
            }
            Record::Saved(receipt) => Ok(report_receipt(&receipt)),
            Record::Refused(refusal, message) => Err(refusal.to_error(message)),
        }
    }

    fn interpret_exchange(
        &self,
        mut cursor: Cursor,
        ticket: &UploadTicket,
        was_lookup: bool,
        Exchange { retry_after, reply }: Exchange,
    ) -> Result<Step> {
        let step = match reply {
            Ok((status, body)) => {
                ticket.interpret_reply(&self.trust, &*self.open_device()?, status, &body)
            }
            Err(error) => Err(ClientError::Reply(error)),
        };
        match step {
            Ok(UploadStep::Saved(receipt)) => {
                let step = report_receipt(&receipt);
                self.finish_upload(ticket.round, &Record::Saved(*receipt))?;
                return Ok(step);
            }
            Ok(UploadStep::Send { offset }) if was_lookup => {
                cursor.record_prefix(offset);
                return self.request_upload(cursor, ticket, offset);
            }
            Ok(UploadStep::Send { offset }) => {
                cursor.record_prefix(offset);
                cursor.record_failure("the upload broke off", None, self.limits)?;
            }
            Ok(UploadStep::LookUp) => {
                cursor.record_failure("another entry is a member", None, self.limits)?;
            }
            // This includes `wrong_digest`, which is not an invalid reply.
            Ok(UploadStep::Retry(error)) => {
                cursor.is_at_prefix_holder = false;
                cursor.record_failure(&error.to_string(), retry_after, self.limits)?;
            }
            Err(ClientError::Reply(error)) => {
                cursor.record_error(error, retry_after, self.limits)?;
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
        Cursor::new(self.trust.task.digest(), operation, url_index)
    }

    fn request_lookup(&self, cursor: Cursor, ticket: &UploadTicket) -> Step {
        let request = self.build_upload_request(cursor, ticket, None);
        Step::Send { request }
    }

    fn request_upload(
        &self,
        mut cursor: Cursor,
        ticket: &UploadTicket,
        offset: u64,
    ) -> Result<Step> {
        let round = ticket.round;
        let mut path = self.store.build_path(round, BODY_KIND);
        if offset > 0 {
            let body = read_file(&path, self.trust.task.layout().upload_size())?;
            let suffix = body.get(offset as usize..).ok_or_else(|| {
                FileError::new("read", &path, io::ErrorKind::UnexpectedEof.into())
            })?;
            let kind = format!("{SUFFIX_KIND_PREFIX}{offset}");
            self.store.delete(round, SUFFIX_KIND_PREFIX)?;
            self.store.write(round, &kind, suffix)?;
            path = self.store.build_path(round, &kind);
        }
        cursor.is_at_prefix_holder = true;
        let request = HttpRequest {
            method: "PUT".into(),
            body_path: Some(path.to_string_lossy().into_owned()),
            ..self.build_upload_request(cursor, ticket, Some(offset))
        };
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
        let headers = ticket.build_headers(offset.unwrap_or(0)).into_iter();
        HttpRequest {
            headers: headers.map(|(name, value)| (name.into(), value)).collect(),
            ..self.build_request(&cursor, &ticket.build_path())
        }
    }

    fn finish_upload(&self, round: RoundNumber, record: &Record) -> Result<()> {
        self.store.write(round, RECORD_KIND, &record.to_bytes())?;
        Ok(self.store.delete(round, BODY_KIND)?)
    }

    fn read_record(&self, round: RoundNumber) -> Result<Option<Record>> {
        let bytes = self.store.read(round, RECORD_KIND, MAX_RECORD_BYTES)?;
        let record = bytes.as_deref().map(Record::from_bytes).transpose();
        record.map_err(|error| {
            let path = self.store.build_path(round, RECORD_KIND);
            OnesumError::Storage(format!("cannot read {}: {error}", path.display()))
        })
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
