//! The exceptions. Each variant is one thing that an app reacts to differently.

use onesum_client::{BudgetError, ClientError, DeviceError, FileError};
use onesum_protocol::api::ErrorCode;
use onesum_protocol::{SubmissionError, VerificationError};

pub(crate) type Result<T, E = OnesumError> = std::result::Result<T, E>;

/// Why a call failed. The message names the cause, and never holds a key or an update's value.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error, uniffi::Error)]
#[uniffi(flat_error)]
pub enum OnesumError {
    /// The trust file, the schema or a URL is unusable, or they do not belong together.
    #[error("{0}")]
    InvalidConfig(String),
    /// An argument is wrong, or the call came at the wrong time.
    #[error("{0}")]
    InvalidArgument(String),
    /// A file cannot be read or written. The call can be repeated.
    #[error("{0}")]
    Storage(String),
    /// The device has no credential yet.
    #[error("{0}")]
    NotEnrolled(String),
    /// The credential is malformed, for another key, or from another enrolment authority.
    #[error("{0}")]
    InvalidCredential(String),
    /// The update has a wrong length, type, shape or value, or the members' updates have no mean.
    #[error("{0}")]
    InvalidUpdate(String),
    /// The device is not in the round's cohort, or `setMinSeparation` excludes the round. The update stays usable.
    #[error("{0}")]
    NotSelected(String),
    /// The round already has an upload of this device. The new update stays usable.
    #[error("{0}")]
    AlreadyPrepared(String),
    /// The update was prepared for another round. Compute a new one.
    #[error("{0}")]
    UpdateReused(String),
    /// The directory was copied or restored, and the update has no training token from afterwards.
    /// Compute a new one, after `beginTraining`.
    #[error("{0}")]
    StaleUpdate(String),
    /// The update has no noise, or its round would exceed the budget of `setPrivacyBudget`.
    #[error("{0}")]
    PrivacyBudgetExceeded(String),
    /// Final: the round closed without this device, or a recovery gave it up.
    #[error("{0}")]
    RoundClosed(String),
    /// Final: the round reached its member limit without this device.
    #[error("{0}")]
    RoundFull(String),
    /// The operator revoked the device. An upload with an earlier request stays pending.
    #[error("{0}")]
    Revoked(String),
    /// Final: the round has a different update of this device.
    #[error("{0}")]
    ConflictingUpdate(String),
    /// Final: the service no longer keeps the round, or has lost it.
    #[error("{0}")]
    ResultExpired(String),
    /// The round was aborted, so it has no sum to copy or decode.
    #[error("{0}")]
    RoundAborted(String),
    /// Too many requests failed. Resume the transfer later.
    #[error("{0}")]
    Unavailable(String),
    /// Every URL gave an invalid reply, as behind a captive portal or with a wrong trust file.
    /// The transfer can be resumed.
    #[error("{0}")]
    InvalidReply(String),
    /// The certified member list lacks the receipted update. Keep the round's files as proof.
    #[error("{0}")]
    ReceiptOmitted(String),
    /// The result is wrong. Do not use it.
    #[error("{0}")]
    VerificationFailed(String),
    /// The round admits another model. If preparing throws it, the update stays usable. If a transfer
    /// does, it is final.
    #[error("{0}")]
    WrongModel(String),
    /// Final: the upload arrived intact and failed validation, so this device miscomputed it.
    #[error("{0}")]
    InvalidUpload(String),
    /// The service is behind what this device has seen, so it gets no upload. An update that was
    /// not yet prepared stays usable. Try again later.
    #[error("{0}")]
    Rollback(String),
    /// The trainer has not assigned the round's model yet. The update stays usable. Try again later.
    #[error("{0}")]
    ModelPending(String),
    /// The replicas have replaced the keys that the upload was sealed to, and it is deleted. Call `findRound`,
    /// and prepare the same update again while its round is open.
    #[error("{0}")]
    StaleRoundKeys(String),
    /// No task has the name, or `findTask` has not found it yet.
    #[error("{0}")]
    UnknownTask(String),
    /// Final: the task takes no more uploads. Its results remain, and `findTask` finds any successor.
    #[error("{0}")]
    TaskRetired(String),
}

impl From<ClientError> for OnesumError {
    fn from(error: ClientError) -> Self {
        let build_variant = match &error {
            ClientError::NoUrls | ClientError::InvalidUrl(_) => Self::InvalidConfig,
            ClientError::WrongModel { .. } => Self::WrongModel,
            ClientError::ModelPending(_) => Self::ModelPending,
            ClientError::MissingFile(_)
            | ClientError::ModelRequired
            | ClientError::TrainingTooLong { .. }
            | ClientError::UplinkTooSlow { .. }
            | ClientError::InconsistentModel { .. } => Self::InvalidArgument,
            ClientError::Device(DeviceError::NotEnrolled(_)) => Self::NotEnrolled,
            ClientError::ForeignCredential | ClientError::Device(DeviceError::KeyMismatch(_)) => {
                Self::InvalidCredential
            }
            ClientError::File(_) | ClientError::Device(_) => Self::Storage,
            ClientError::Update(_) | ClientError::Submission(SubmissionError::Update(_)) => {
                Self::InvalidUpdate
            }
            ClientError::Submission(SubmissionError::NotSelected(_))
            | ClientError::TooSoon { .. } => Self::NotSelected,
            ClientError::UpdateReused { .. } => Self::UpdateReused,
            ClientError::Rollback(_) => Self::Rollback,
            ClientError::RoundInGap(_) | ClientError::RoundNotAnnounced { .. } => Self::RoundClosed,
            ClientError::ReceiptSuperseded(_) => Self::ResultExpired,
            ClientError::StaleUpdate => Self::StaleUpdate,
            ClientError::PrivacyBudget(
                BudgetError::NoNoise | BudgetError::Exceeded { .. } | BudgetError::Restored,
            ) => Self::PrivacyBudgetExceeded,
            ClientError::PrivacyBudget(_) => Self::InvalidArgument,
            ClientError::ForeignSchema | ClientError::UntrustedReceiptKey(_) => Self::InvalidConfig,
            ClientError::CredentialReplaced(_) => Self::AlreadyPrepared,
            ClientError::ConflictingUpdate(_) => Self::ConflictingUpdate,
            // Another aggregator may accept the credential, so this refusal is the last URL's.
            _ if matches!(
                error.code(),
                Some(ErrorCode::InvalidCredential | ErrorCode::CredentialExpired)
            ) =>
            {
                Self::InvalidCredential
            }
            ClientError::Refused(problem) => match problem.code {
                ErrorCode::RoundClosed => Self::RoundClosed,
                ErrorCode::StaleRoundKeys => Self::StaleRoundKeys,
                ErrorCode::UpgradeRequired => Self::InvalidConfig,
                ErrorCode::UnknownTask => Self::UnknownTask,
                ErrorCode::TaskRetired => Self::TaskRetired,
                ErrorCode::RoundFull => Self::RoundFull,
                ErrorCode::WrongModel => Self::WrongModel,
                ErrorCode::InvalidUpload => Self::InvalidUpload,
                ErrorCode::Revoked => Self::Revoked,
                ErrorCode::ResultExpired | ErrorCode::OutcomeLost => Self::ResultExpired,
                _ => Self::InvalidReply,
            },
            ClientError::Verification(VerificationError::ReceiptOmitted(_)) => Self::ReceiptOmitted,
            // The specs are unsigned, so this is no verdict, and the next download fetches them again.
            ClientError::Verification(VerificationError::UnknownSpec) => Self::InvalidReply,
            ClientError::Verification(_) | ClientError::Receipt(_) => Self::VerificationFailed,
            _ => Self::InvalidReply,
        };
        build_variant(error.to_string())
    }
}

impl From<DeviceError> for OnesumError {
    fn from(error: DeviceError) -> Self {
        ClientError::from(error).into()
    }
}

impl From<FileError> for OnesumError {
    fn from(error: FileError) -> Self {
        ClientError::from(error).into()
    }
}

impl From<VerificationError> for OnesumError {
    fn from(error: VerificationError) -> Self {
        ClientError::from(error).into()
    }
}
