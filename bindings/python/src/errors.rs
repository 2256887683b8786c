//! Maps each Rust error to its class in `python/onesum/errors.py`.

use onesum_client::{
    BudgetError, BundleError, ClientError, DeviceError, FileError as RustFileError, RequestError,
};
use onesum_protocol::api::ErrorCode;
use onesum_protocol::{
    AssignmentError, Document, SubmissionError, VerificationError as RustVerificationError,
};
use onesum_tensors::{DecodeError, EncodeError, TaskMismatch};
use pyo3::exceptions::PyValueError;
use pyo3::{PyErr, PyResult, Python, import_exception};

use crate::results::format_abort_reason;
use crate::upload::Receipt;

macro_rules! import_exceptions {
    ($($name:ident,)*) => {
        $(import_exception!(onesum.errors, $name);)*

        /// Imports each class, which otherwise happens when it is first raised.
        pub(crate) fn load_exception_classes(py: Python<'_>) {
            $(py.get_type::<$name>();)*
        }
    };
}

import_exceptions!(
    ClusterError,
    ConflictingUpdateError,
    CredentialError,
    FileError,
    FraudError,
    InvalidUpdateError,
    InvalidUploadError,
    LineageError,
    ModelConflictError,
    ModelPendingError,
    NotSelectedError,
    OnesumError,
    OutcomePendingError,
    RefusedError,
    ResultExpiredError,
    RollbackError,
    RoundAbortedError,
    RoundClosedError,
    RoundInGapError,
    SchemaError,
    SchemaMismatchError,
    PrivacyBudgetError,
    StaleUpdateError,
    TaskRetiredError,
    TensorError,
    UnavailableError,
    UnknownTaskError,
    UpdateReusedError,
    VerificationError,
    WaitTimeoutError,
    WrongModelError,
);

/// `From` for errors of other crates, which the orphan rule excludes.
pub(crate) trait IntoPyErr {
    fn into_py_err(self) -> PyErr;
}

/// [`IntoPyErr`] for a result.
pub(crate) trait IntoPyResult<T> {
    fn into_py_result(self) -> PyResult<T>;
}

impl<T, E: IntoPyErr> IntoPyResult<T> for Result<T, E> {
    fn into_py_result(self) -> PyResult<T> {
        self.map_err(IntoPyErr::into_py_err)
    }
}

impl IntoPyErr for PyErr {
    fn into_py_err(self) -> PyErr {
        self
    }
}

impl IntoPyErr for ClientError {
    fn into_py_err(self) -> PyErr {
        let message = self.to_string();
        match self {
            Self::NoUrls
            | Self::InvalidUrl(_)
            | Self::ModelTooLarge { .. }
            | Self::ModelShape(_)
            | Self::ModelClipNorm(_)
            | Self::TaskOptions(_)
            | Self::TrainingTooLong { .. }
            | Self::UplinkTooSlow { .. }
            | Self::Assignment(AssignmentError::TaskWithoutModels | AssignmentError::ZeroDigest) => {
                PyValueError::new_err(message)
            }
            Self::ForeignCredential | Self::CredentialReplaced(_) | Self::Assignment(_) => {
                CredentialError::new_err(message)
            }
            Self::Submission(SubmissionError::NotSelected(_)) | Self::TooSoon { .. } => {
                convert_refusal(message, ErrorCode::NotSelected)
            }
            Self::WrongModel { .. } => convert_refusal(message, ErrorCode::WrongModel),
            Self::ModelPending(_) => convert_refusal(message, ErrorCode::ModelPending),
            Self::Update(_)
            | Self::Submission(_)
            | Self::ModelRequired
            | Self::InconsistentModel { .. } => InvalidUpdateError::new_err(message),
            Self::UpdateReused { round, receipt } => {
                let receipt = receipt.map(|receipt| Receipt::from(*receipt));
                UpdateReusedError::new_err((message, round.0, receipt))
            }
            Self::StaleUpdate => StaleUpdateError::new_err(message),
            Self::PrivacyBudget(
                BudgetError::NoNoise | BudgetError::Exceeded { .. } | BudgetError::Restored,
            ) => PrivacyBudgetError::new_err(message),
            Self::PrivacyBudget(_) => PyValueError::new_err(message),
            Self::ForeignSchema => SchemaMismatchError::new_err(message),
            Self::ConflictingUpdate(receipt) => {
                ConflictingUpdateError::new_err((message, Receipt::from(*receipt)))
            }
            Self::Rollback(_) | Self::TaskNameReused(_) => RollbackError::new_err(message),
            Self::RoundInGap(gap) => RoundInGapError::new_err((message, gap.next_round.0)),
            Self::RoundPassed { .. }
            | Self::RoundNotAnnounced { .. }
            | Self::ReceiptSuperseded(_) => convert_refusal(message, ErrorCode::RoundClosed),
            Self::Refused(problem) => convert_refusal(message, problem.code),
            Self::RequestsFailed(failures) => {
                convert_failures(message, failures.iter().map(|failure| &failure.error))
            }
            Self::Reply(error) => convert_failures(message, [&error].into_iter()),
            Self::Verification(RustVerificationError::Aborted(reason)) => {
                RoundAbortedError::new_err((message, format_abort_reason(reason)))
            }
            Self::Verification(RustVerificationError::Fraud(proof)) => {
                FraudError::new_err((message, proof.to_bytes()))
            }
            Self::Verification(RustVerificationError::CommitmentsMissing(_)) => {
                VerificationError::new_err(format!(
                    "{message}. To rely on the replicas' sums of them, pass without_commitments=True"
                ))
            }
            Self::Verification(_)
            | Self::Bundle(BundleError::SumMismatch)
            | Self::Epoch(_)
            | Self::OtherTask { .. }
            | Self::MissingFile(_)
            | Self::Receipt(_)
            | Self::UntrustedReceiptKey(_) => VerificationError::new_err(message),
            Self::Device(error) => error.into_py_err(),
            Self::Bundle(_) | Self::File(_) | Self::MigrationRequired(_) => {
                FileError::new_err(message)
            }
            _ => OnesumError::new_err(message),
        }
    }
}

impl IntoPyErr for DeviceError {
    fn into_py_err(self) -> PyErr {
        match self {
            Self::NotEnrolled(_) | Self::KeyMismatch(_) => {
                CredentialError::new_err(self.to_string())
            }
            _ => FileError::new_err(self.to_string()),
        }
    }
}

impl IntoPyErr for RustFileError {
    fn into_py_err(self) -> PyErr {
        FileError::new_err(self.to_string())
    }
}

impl IntoPyErr for onesum_training::LineageError {
    fn into_py_err(self) -> PyErr {
        match self {
            Self::File(error) => error.into_py_err(),
            Self::Schema(error) => error.into_py_err(),
            Self::Decode(error) => error.into_py_err(),
            Self::InvalidRound {
                cause: cause @ RustVerificationError::Fraud(_),
                ..
            } => ClientError::from(cause).into_py_err(),
            Self::InvalidRound { .. } | Self::Chain(_) => {
                VerificationError::new_err(self.to_string())
            }
            Self::InvalidOptimizer(_)
            | Self::InvalidClipping { .. }
            | Self::FixedClipNorm
            | Self::ClipNorm(_)
            | Self::UnusableTensor { .. }
            | Self::IncompatibleTensor { .. }
            | Self::NoInitialModel(_) => PyValueError::new_err(self.to_string()),
            _ => LineageError::new_err(self.to_string()),
        }
    }
}

impl IntoPyErr for onesum_tensors::SchemaError {
    fn into_py_err(self) -> PyErr {
        SchemaError::new_err(self.to_string())
    }
}

impl IntoPyErr for TaskMismatch {
    fn into_py_err(self) -> PyErr {
        SchemaMismatchError::new_err(self.to_string())
    }
}

impl IntoPyErr for EncodeError {
    fn into_py_err(self) -> PyErr {
        let message = self.to_string();
        match self {
            Self::WeightTooLarge { .. }
            | Self::WrongMetrics { .. }
            | Self::MetricNotFinite(_)
            | Self::RoundingExceedsNorm => InvalidUpdateError::new_err(message),
            Self::Missing(name)
            | Self::Unexpected(name)
            | Self::Duplicate(name)
            | Self::WrongType { name, .. }
            | Self::WrongShape { name, .. }
            | Self::WrongLength { name, .. }
            | Self::NotFinite { name, .. }
            | Self::Overflow { name, .. } => TensorError::new_err((message, name)),
        }
    }
}

impl IntoPyErr for DecodeError {
    fn into_py_err(self) -> PyErr {
        SchemaMismatchError::new_err(self.to_string())
    }
}

pub(crate) fn convert_refusal(message: String, code: ErrorCode) -> PyErr {
    let arguments = (message, <&'static str>::from(code));
    match code {
        ErrorCode::RoundClosed | ErrorCode::RoundFull => RoundClosedError::new_err(arguments),
        ErrorCode::NotSelected => NotSelectedError::new_err(arguments),
        ErrorCode::OutcomePending => OutcomePendingError::new_err(arguments),
        ErrorCode::ResultExpired | ErrorCode::OutcomeLost => ResultExpiredError::new_err(arguments),
        ErrorCode::WrongModel => WrongModelError::new_err(arguments),
        ErrorCode::InvalidUpload => InvalidUploadError::new_err(arguments),
        ErrorCode::ModelPending => ModelPendingError::new_err(arguments),
        ErrorCode::ModelConflict => ModelConflictError::new_err(arguments),
        ErrorCode::TaskRetired => TaskRetiredError::new_err(arguments),
        ErrorCode::UnknownTask => UnknownTaskError::new_err(arguments),
        _ => RefusedError::new_err(arguments),
    }
}

/// Chooses the class by the first failure that a retry would not cure.
fn convert_failures<'a>(
    message: String,
    errors: impl Iterator<Item = &'a RequestError> + Clone,
) -> PyErr {
    let is_outage = errors.clone().any(RequestError::is_retryable);
    for error in errors {
        match error {
            // That URL does not serve the task, so it says nothing about the others.
            _ if is_outage && error.code() == Some(ErrorCode::NotFound) => {}
            // The other URLs have not confirmed it.
            _ if error.is_absence_claim() => {}
            RequestError::Problem(problem) if !problem.retry => {
                return convert_refusal(message, problem.code);
            }
            RequestError::Announcement(_)
            | RequestError::Receipt(_)
            | RequestError::MisaddressedReceipt
            | RequestError::DigestMismatch
            | RequestError::Epoch(_)
            | RequestError::UnprovenGap(_)
            | RequestError::Verification(_)
                // Such a reply disqualifies only its own URL.
                if !is_outage => return VerificationError::new_err(message),
            _ => {}
        }
    }
    UnavailableError::new_err(message)
}
