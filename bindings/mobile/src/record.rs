//! The file `ROUND.upload`. Borsh numbers variants by position, so new ones go last.

use borsh::{BorshDeserialize, BorshSerialize};
use onesum_client::UploadTicket;
use onesum_protocol::{DecodeError, Digest, Document, ModelDigest, Receipt, RoundNumber, legacy};

use crate::OnesumError;

#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Record {
    pub(crate) state: State,
    pub(crate) is_clipped: bool,
    /// Detects a stored body that is damaged. It is zero in an earlier version.
    pub(crate) body_digest: Digest,
}

impl Document for Record {
    const NAME: &'static str = "upload record";
    const MAGIC: [u8; 4] = *b"1SUR";
    const VERSION: u8 = 3;
}

impl Record {
    /// Decodes any format version.
    pub(crate) fn from_stored_bytes(bytes: &[u8]) -> Result<Self, DecodeError> {
        match bytes.get(Self::MAGIC.len()) {
            Some(1) => {
                let RecordV1(state) = RecordV1::from_bytes(bytes)?;
                Ok(Self::from_earlier_version(
                    state,
                    false,
                    |(round, entry)| {
                        UploadTicket::from_legacy_entry(round, entry, ModelDigest::NONE)
                    },
                ))
            }
            Some(2) => {
                let RecordV2(state, is_clipped) = RecordV2::from_bytes(bytes)?;
                Ok(Self::from_earlier_version(
                    state,
                    is_clipped,
                    |(round, entry, model)| UploadTicket::from_legacy_entry(round, entry, model),
                ))
            }
            _ => Self::from_bytes(bytes),
        }
    }

    fn from_earlier_version<Ticket>(
        state: State<Ticket>,
        is_clipped: bool,
        convert_ticket: impl FnOnce(Ticket) -> UploadTicket,
    ) -> Self {
        Self {
            state: match state {
                State::Pending(ticket) => State::Pending(convert_ticket(ticket)),
                State::Saved(receipt) => State::Saved(receipt),
                State::Refused(refusal, message) => State::Refused(refusal, message),
            },
            is_clipped,
            body_digest: Digest::default(),
        }
    }
}

#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub(crate) enum State<Ticket = UploadTicket> {
    Pending(Ticket),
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
    TaskRetired,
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
            OnesumError::TaskRetired(_) => Some(Self::TaskRetired),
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
            Self::TaskRetired => OnesumError::TaskRetired(message),
            Self::WrongModel => OnesumError::WrongModel(message),
        }
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
struct RecordV1(State<(RoundNumber, legacy::Entry)>);

impl Document for RecordV1 {
    const NAME: &'static str = Record::NAME;
    const MAGIC: [u8; 4] = Record::MAGIC;
}

#[derive(BorshSerialize, BorshDeserialize)]
struct RecordV2(State<(RoundNumber, legacy::Entry, ModelDigest)>, bool);

impl Document for RecordV2 {
    const NAME: &'static str = Record::NAME;
    const MAGIC: [u8; 4] = Record::MAGIC;
    const VERSION: u8 = 2;
}
