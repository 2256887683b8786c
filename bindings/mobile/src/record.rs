//! The file `ROUND.upload`. Borsh numbers variants by position, so new ones go last.

use borsh::{BorshDeserialize, BorshSerialize};
use onesum_client::UploadTicket;
use onesum_protocol::{DecodeError, Document, Entry, ModelDigest, Receipt, RoundNumber};

use crate::OnesumError;

#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Record {
    pub(crate) state: State,
    pub(crate) is_clipped: bool,
}

impl Document for Record {
    const NAME: &'static str = "upload record";
    const MAGIC: [u8; 4] = *b"1SUR";
    const VERSION: u8 = 2;
}

impl Record {
    /// Decodes either format version.
    pub(crate) fn from_stored_bytes(bytes: &[u8]) -> Result<Self, DecodeError> {
        match RecordV1::from_bytes(bytes) {
            Err(DecodeError::UnsupportedVersion { .. }) => Self::from_bytes(bytes),
            result => result.map(Self::from),
        }
    }
}

#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub(crate) enum State {
    Pending(UploadTicket),
    Saved(Receipt),
    Refused(Refusal, String),
}

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) enum Refusal {
    RoundClosed,
    RoundFull,
    Revoked,
    ConflictingUpdate,
    ResultExpired,
    InvalidUpload,
    WrongModel,
}

impl Refusal {
    pub(crate) fn from_error(error: &OnesumError) -> Option<Self> {
        match error {
            OnesumError::RoundClosed(_) => Some(Self::RoundClosed),
            OnesumError::RoundFull(_) => Some(Self::RoundFull),
            OnesumError::Revoked(_) => Some(Self::Revoked),
            OnesumError::ConflictingUpdate(_) => Some(Self::ConflictingUpdate),
            OnesumError::ResultExpired(_) => Some(Self::ResultExpired),
            OnesumError::InvalidUpload(_) => Some(Self::InvalidUpload),
            OnesumError::WrongModel(_) => Some(Self::WrongModel),
            _ => None,
        }
    }

    pub(crate) fn to_error(self, message: String) -> OnesumError {
        match self {
            Self::RoundClosed => OnesumError::RoundClosed(message),
            Self::RoundFull => OnesumError::RoundFull(message),
            Self::Revoked => OnesumError::Revoked(message),
            Self::ConflictingUpdate => OnesumError::ConflictingUpdate(message),
            Self::ResultExpired => OnesumError::ResultExpired(message),
            Self::InvalidUpload => OnesumError::InvalidUpload(message),
            Self::WrongModel => OnesumError::WrongModel(message),
        }
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
enum RecordV1 {
    Pending(RoundNumber, Entry),
    Saved(Receipt),
    Refused(Refusal, String),
}

impl Document for RecordV1 {
    const NAME: &'static str = Record::NAME;
    const MAGIC: [u8; 4] = Record::MAGIC;
}

impl From<RecordV1> for Record {
    fn from(record: RecordV1) -> Self {
        let state = match record {
            RecordV1::Pending(round, entry) => State::Pending(UploadTicket {
                round,
                entry,
                model_digest: ModelDigest::NONE,
            }),
            RecordV1::Saved(receipt) => State::Saved(receipt),
            RecordV1::Refused(refusal, message) => State::Refused(refusal, message),
        };
        Self {
            state,
            is_clipped: false,
        }
    }
}
