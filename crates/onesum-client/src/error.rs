//! Why one request failed, and why a whole operation did.

use std::time::Duration;

use onesum_crypto::UpdateError;
use onesum_protocol::api::{ErrorCode, Problem};
use onesum_protocol::{
    AnnouncementError, AssignmentError, DecodeError, EpochError, FraudProof, MigrationRequired,
    ModelDigest, PublicKey, Receipt, ReceiptError, RoundNumber, SignatureError, SubmissionError,
    VerificationError,
};
use url::Url;

use crate::{
    BudgetError, BundleError, DeviceError, FileError, Gap, RollbackError, UnconfirmedReply,
};

/// Why an operation failed for good. Each message includes its cause.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum ClientError {
    #[error("no server URL was given")]
    NoUrls,
    #[error(
        "{0} is not a server URL; expected http://HOST or https://HOST, with an optional port and path"
    )]
    InvalidUrl(String),
    #[error("cannot set up the HTTP client: {0}")]
    HttpSetup(String),
    #[error(
        "the device's credential was not issued by this task's enrolment authority; check that the device file and the trust file belong together"
    )]
    ForeignCredential,
    #[error(
        "the aggregator signs receipts with key {0}, which the task's policy or trust file does not accept for this round; nothing was sent, so tell the operator"
    )]
    UntrustedReceiptKey(PublicKey),
    /// A second id would make the device a member twice. An update that was not yet prepared is still unused.
    #[error(
        "this device has prepared an upload for round {0} under another credential; nothing was sent, and it can join a later round"
    )]
    CredentialReplaced(RoundNumber),
    #[error(
        "the update was encoded for another schema_digest or norm_bound than the task's, or its noise is too low for the task's spec; nothing was sent, so encode the tensors with the task's schema"
    )]
    ForeignSchema,
    #[error(transparent)]
    PrivacyBudget(#[from] BudgetError),
    #[error(
        "round {round} is fewer than this device's min_separation of {min_separation} rounds from its round {earlier}; nothing was sent, and the update can join a later round"
    )]
    TooSoon {
        round: RoundNumber,
        earlier: RoundNumber,
        min_separation: u32,
    },
    #[error(
        "this device has seen a later task with the name `{0}`, so the task that the client found has ended; look the name up again, or name the ended task by its id"
    )]
    TaskNameReused(String),
    #[error("it is of the task `{actual}`, but the expected task is `{expected}`")]
    OtherTask { expected: String, actual: String },
    #[error(transparent)]
    MigrationRequired(#[from] MigrationRequired),
    #[error("{0}")]
    Assignment(AssignmentError),
    /// Nothing was recorded or sent, so the update can join a later round that has its model.
    #[error(
        "round {round} expects {}, but this update names {}; nothing was sent, and the update can still join a round with its model",
        describe_model(.announced), describe_model(.own)
    )]
    WrongModel {
        round: RoundNumber,
        announced: ModelDigest,
        own: ModelDigest,
    },
    #[error(
        "the task has models, but this update names none; nothing was sent, so submit it with the model that it was trained on"
    )]
    ModelRequired,
    #[error(
        "the trainer has not yet assigned a model to round {0}; nothing was sent, so retry later with the same update"
    )]
    ModelPending(RoundNumber),
    #[error("the model file has {size} bytes, but this task's limit is {max_size}")]
    ModelTooLarge { size: usize, max_size: usize },
    #[error(transparent)]
    ModelShape(#[from] onesum_tensors::ModelShapeError),
    #[error(transparent)]
    ModelClipNorm(#[from] onesum_tensors::ClipNormError),
    #[error(
        "the training time is {training_time:?}, but rounds are announced at most {max_time:?} before they open; state a shorter one, or use longer rounds"
    )]
    TrainingTooLong {
        training_time: Duration,
        max_time: Duration,
    },
    #[error(
        "an upload takes {upload_time:?} at the stated uplink speed, but a round lasts {round_duration:?}"
    )]
    UplinkTooSlow {
        upload_time: Duration,
        round_duration: Duration,
    },
    /// The update was encoded for, or first submitted under, the model `bound`.
    #[error(
        "this update was encoded or first submitted with {}, so it cannot be submitted with {}",
        describe_model(.bound), describe_model(.given)
    )]
    InconsistentModel {
        bound: ModelDigest,
        given: ModelDigest,
    },
    #[error(transparent)]
    Update(#[from] UpdateError),
    #[error(transparent)]
    Submission(#[from] SubmissionError),
    /// `receipt` is the recovered receipt of `round`, if the update was saved there.
    #[error(
        "this update was already {} round {round}, and a second round could reveal it; compute a new update",
        if .receipt.is_some() { "saved in" } else { "submitted to" }
    )]
    UpdateReused {
        round: RoundNumber,
        receipt: Option<Box<Receipt>>,
    },
    /// See [`DeviceFile::begin_training`](crate::DeviceFile::begin_training).
    #[error(
        "the device file was copied or restored from a backup, so this update may already be in another round; train a new update (a library caller must also pass a new training token)"
    )]
    StaleUpdate,
    /// The receipt is for the other update.
    #[error(
        "this update was not saved: round {} already has a different update of this device",
        .0.statement.round
    )]
    ConflictingUpdate(Box<Receipt>),
    #[error("round {requested} has closed; the open round is {open}")]
    RoundPassed {
        requested: RoundNumber,
        open: RoundNumber,
    },
    /// A false check-in has named the round. The update is still unused.
    #[error("round {selected} is not announced, since the open round is {open}; check in again")]
    RoundNotAnnounced {
        selected: RoundNumber,
        open: RoundNumber,
    },
    /// No body is sent to a service in that state. An update that was not yet prepared is still unused.
    #[error(
        "the service is behind what this client has seen, as after a restore from a snapshot or a copy: {0}. It gets no upload in that state; try again later, and if this persists the operator must run `onesum recover`"
    )]
    Rollback(RollbackError),
    /// Final, also for a device with a receipt for the round.
    #[error("{0}")]
    RoundInGap(Gap),
    /// Final: the epoch that followed the receipt's began at or before its round.
    #[error(
        "a recovery gave up round {0} of the receipt's epoch, so it counts as aborted; the present round {0} is another round"
    )]
    ReceiptSuperseded(RoundNumber),
    #[error("the epoch chain is invalid: {0}")]
    Epoch(EpochError),
    /// An unsigned final refusal, which no other aggregator has disproved. See [`RetryPolicy`](crate::RetryPolicy).
    #[error("{0}")]
    Refused(Problem),
    /// Every URL failed permanently, or the retry timeout elapsed.
    #[error("no server gave a usable reply:{}", format_failures(.0))]
    RequestsFailed(Vec<UrlFailure>),
    #[error("the server's reply is unusable: {0}")]
    Reply(RequestError),
    #[error("{0}")]
    Verification(VerificationError),
    #[error("the result cannot be verified without its {0}")]
    MissingFile(&'static str),
    #[error("{0}")]
    Receipt(ReceiptError),
    #[error(transparent)]
    TaskOptions(#[from] crate::TaskOptionsError),
    #[error(transparent)]
    Device(#[from] DeviceError),
    #[error(transparent)]
    Bundle(#[from] BundleError),
    #[error(transparent)]
    File(#[from] FileError),
}

impl ClientError {
    /// The proof that the round's outcome certifies a wrong row, if that is the error. Save its
    /// [`to_bytes`](onesum_protocol::Document::to_bytes): anyone with the trust file can verify it.
    pub fn fraud_proof(&self) -> Option<&FraudProof> {
        match self {
            Self::Verification(VerificationError::Fraud(proof)) => Some(proof),
            _ => None,
        }
    }

    /// The API's error code, if aggregators answered with one or did not announce the update's model.
    pub fn code(&self) -> Option<ErrorCode> {
        match self {
            Self::Refused(problem) => Some(problem.code),
            Self::WrongModel { .. } => Some(ErrorCode::WrongModel),
            Self::ModelPending(_) => Some(ErrorCode::ModelPending),
            Self::RoundInGap(_) => Some(ErrorCode::RoundInGap),
            Self::Reply(error) => error.code(),
            // A claim that the other URLs have not confirmed is no answer.
            Self::RequestsFailed(failures) => (failures.iter().map(|failure| &failure.error))
                .filter(|error| !error.is_absence_claim())
                .find_map(RequestError::code),
            _ => None,
        }
    }

    /// Whether some URL has failed with [`RequestError::TooLarge`].
    #[cfg(feature = "network")]
    pub(crate) fn has_oversized_reply(&self) -> bool {
        matches!(self, Self::RequestsFailed(failures)
            if failures.iter().any(|failure| matches!(failure.error, RequestError::TooLarge(_))))
    }

    /// Whether this error of an `OutcomeFollower` says that its next round has no
    /// outcome, yet or for good.
    pub fn is_end_of_chain(&self) -> bool {
        matches!(self, Self::Refused(problem) if denies_outcome(problem))
    }
}

/// The last error from one URL.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct UrlFailure {
    /// The aggregator's base URL.
    pub url: Url,
    /// The error.
    pub error: RequestError,
}

/// Why one request to one aggregator failed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum RequestError {
    #[error("{0}")]
    Connection(String),
    #[error("{0}; check the URL's host and the trust file's tls_authority")]
    UntrustedCertificate(String),
    #[error("no progress for {:.0} s", .0.as_secs_f64())]
    Timeout(Duration),
    #[error("{0}")]
    Problem(Problem),
    #[error(
        "HTTP status {0} without a onesum error body; check the URL, and that any proxy forwards /v2/tasks/"
    )]
    UnexpectedStatus(u16),
    #[error(
        "HTTP status 413: a proxy limits the size of a request body; it must allow this task's uploads of {0} bytes"
    )]
    ProxyBodyLimit(usize),
    #[error("a cache has kept the check-in for {} s; it must obey the reply's Cache-Control", .0.as_secs())]
    StaleReply(Duration),
    #[error("the reply exceeds its limit of {0} bytes")]
    TooLarge(usize),
    #[error("the reply is not the expected JSON ({0}); check the URL")]
    InvalidJson(String),
    #[error(transparent)]
    Decode(#[from] DecodeError),
    #[error(transparent)]
    Announcement(#[from] AnnouncementError),
    #[error("{0}; the update may be saved, so ask again with the task's current trust file")]
    Receipt(#[from] ReceiptError),
    #[error("the reply is for another task or epoch than the client's")]
    UnknownTask,
    #[error("the receipt is for another round or device")]
    MisaddressedReceipt,
    #[error("the credential is for another key than the device's")]
    MisaddressedCredential,
    #[error(
        "the server has issued the credential with a key that the owners have retired; its host needs an update"
    )]
    RetiredIssuer,
    #[error("the download does not have the expected digest")]
    DigestMismatch,
    #[error(transparent)]
    Verification(#[from] VerificationError),
    #[error("the epoch chain is invalid: {0}")]
    Epoch(EpochError),
    #[error(transparent)]
    Rollback(#[from] RollbackError),
    #[error("{0}")]
    RoundInGap(Gap),
    #[error(
        "the aggregator says that round {0} is in the gap of a recovery, but no verified epoch has that gap"
    )]
    UnprovenGap(RoundNumber),
    #[error("the aggregator names policy version {0}, which the known chain lacks")]
    UnknownPolicy(u64),
    #[error("the aggregator names version {0} of the task's spec, which its catalogue lacks")]
    UnknownSpecVersion(u32),
}

/// Why an aggregator says that a task, a round or its files do not exist. A later variant excuses less, and so
/// wins a tie.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, serde::Serialize, serde::Deserialize,
)]
pub enum AbsenceClaim {
    /// No task has the name or the id.
    UnknownTask,
    /// The task has ended before the round.
    Retired,
    /// A recovery gave the round up.
    Gap,
    /// The files have passed their retention.
    Expired,
    /// The stores lost them.
    Lost,
}

impl RequestError {
    /// Whether a proxy refuses every upload of this size.
    pub(crate) fn is_size_refusal(&self) -> bool {
        matches!(self, Self::ProxyBodyLimit(_))
    }

    /// Whether this reply to a body may come from a proxy that has cut the body off. A lookup at the same URL
    /// then shows whether the URL is wrong, or the upload can resume.
    pub fn may_interrupt_body(&self) -> bool {
        matches!(self, Self::UnexpectedStatus(status @ 400..=499) if *status != 429)
    }

    /// Whether the same request to the same URL may succeed later.
    pub fn is_retryable(&self) -> bool {
        match self {
            Self::Connection(_) | Self::Timeout(_) | Self::Rollback(_) | Self::StaleReply(_) => {
                true
            }
            Self::Problem(problem) => problem.retry,
            Self::UnexpectedStatus(status) => matches!(status, 408 | 429 | 499..=599),
            _ => false,
        }
    }

    /// The API's error code, if the aggregator answered with one.
    pub fn code(&self) -> Option<ErrorCode> {
        match self {
            Self::Problem(problem) => Some(problem.code),
            Self::RoundInGap(_) => Some(ErrorCode::RoundInGap),
            _ => None,
        }
    }

    /// Whether the reply may be valid under a link that the client does not know yet.
    pub fn suggests_new_epoch(&self) -> bool {
        match self {
            Self::Announcement(AnnouncementError::Certificate(error))
            | Self::Verification(VerificationError::Certificate(error)) => {
                error.suggests_new_chain()
            }
            Self::Receipt(
                ReceiptError::WrongTask
                | ReceiptError::Signature(SignatureError::UntrustedSigner(_)),
            )
            | Self::UnprovenGap(_)
            | Self::UnknownTask
            | Self::UnknownPolicy(_) => true,
            _ => self.code() == Some(ErrorCode::UntrustedReceiptKey),
        }
    }

    /// Whether the reply may be valid under a reshape that the client does not know yet.
    pub fn suggests_new_spec(&self) -> bool {
        matches!(
            self,
            Self::Announcement(AnnouncementError::UnknownSpec)
                | Self::Verification(VerificationError::UnknownSpec)
                | Self::UnknownSpecVersion(_)
        )
    }

    /// Whether the reply says that a task, a round or its files do not exist. That is unsigned, and
    /// any aggregator that serves them disproves it, so ask the others before believing it.
    pub fn is_absence_claim(&self) -> bool {
        self.to_absence_claim().is_some()
    }

    /// Returns the kind of an [absence claim](Self::is_absence_claim).
    pub fn to_absence_claim(&self) -> Option<AbsenceClaim> {
        match (self, self.code()) {
            (Self::RoundInGap(_), _) => Some(AbsenceClaim::Gap),
            (_, Some(ErrorCode::ResultExpired)) => Some(AbsenceClaim::Expired),
            (_, Some(ErrorCode::OutcomeLost)) => Some(AbsenceClaim::Lost),
            (_, Some(ErrorCode::TaskRetired)) => Some(AbsenceClaim::Retired),
            (_, Some(ErrorCode::UnknownTask)) => Some(AbsenceClaim::UnknownTask),
            _ => None,
        }
    }

    /// Classifies a reply that would end the operation, but that another aggregator may disprove. Ask those
    /// with a [`RetryPolicy`](crate::RetryPolicy) before believing it.
    pub fn to_unconfirmed_reply(&self) -> Option<UnconfirmedReply> {
        let refusal = self.code().filter(|_| self.is_final_refusal());
        (self.to_absence_claim().map(UnconfirmedReply::Absence))
            .or(refusal.map(UnconfirmedReply::Refusal))
    }

    /// For a request about `round`, whose outcome a certificate has proved to exist: makes a reply that denies
    /// that outcome a temporary failure.
    #[must_use]
    pub fn disprove_denial(self, round: RoundNumber) -> Self {
        match self {
            Self::Problem(problem) if denies_outcome(&problem) => {
                let detail = format!("round {round} has an outcome, but the reply is: {problem}");
                Self::Problem(Problem::new(ErrorCode::Unavailable, detail))
            }
            error => error,
        }
    }

    /// Whether this is a fact about the round or the device, not about one URL.
    pub(crate) fn is_final_refusal(&self) -> bool {
        use ErrorCode::{
            InvalidUpload, ModelConflict, ModelNotPublished, Revoked, RoundClosed, RoundFull,
            StaleRoundKeys, UpgradeRequired, WrongModel,
        };
        match self {
            _ if self.is_absence_claim() => true,
            Self::Problem(problem) => matches!(
                problem.code,
                RoundClosed
                    | RoundFull
                    | Revoked
                    | StaleRoundKeys
                    | UpgradeRequired
                    | InvalidUpload
                    | WrongModel
                    | ModelConflict
                    | ModelNotPublished
                    | ErrorCode::LimitExceeded
                    | ErrorCode::StaleRequest
                    | ErrorCode::TaskConflict
            ),
            _ => false,
        }
    }
}

impl From<RequestError> for ClientError {
    fn from(error: RequestError) -> Self {
        let is_final = error.is_final_refusal();
        match error {
            RequestError::Problem(problem) if is_final => Self::Refused(problem),
            RequestError::RoundInGap(gap) => Self::RoundInGap(gap),
            error => Self::Reply(error),
        }
    }
}

// These messages already include their causes, so `#[from]` would make reporters print them twice.
impl From<VerificationError> for ClientError {
    fn from(error: VerificationError) -> Self {
        Self::Verification(error)
    }
}

impl From<RollbackError> for ClientError {
    fn from(error: RollbackError) -> Self {
        Self::Rollback(error)
    }
}

impl From<ReceiptError> for ClientError {
    fn from(error: ReceiptError) -> Self {
        Self::Receipt(error)
    }
}

fn denies_outcome(problem: &Problem) -> bool {
    matches!(
        problem.code,
        ErrorCode::OutcomePending | ErrorCode::TaskRetired
    )
}

fn describe_model(digest: &ModelDigest) -> String {
    match *digest {
        ModelDigest::NONE => "no model".into(),
        digest => format!("model {digest}"),
    }
}

fn format_failures(failures: &[UrlFailure]) -> String {
    failures
        .iter()
        .map(|UrlFailure { url, error }| {
            let origin = url.origin().ascii_serialization();
            format!("\n  {origin}{}: {error}", url.path().trim_end_matches('/'))
        })
        .collect()
}
