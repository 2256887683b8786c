//! A device's whole job in one task: enrol, find the task, check in, download the model, train, upload at the
//! given time, check the result, and clean up. `journal/phone-job.md` gives the reasons for the design.
//!
//! The platform's scheduler starts a *run*, whose driver executes [`JobStep`]s until the last one says when to run
//! next. A run derives each step from the task's files, so the process may be killed at any time.

mod planner;
mod rounds;
mod run;
mod state;
mod training;

use std::time::Duration;

use parking_lot::Mutex;

use self::run::{Input, Run};
pub use self::training::Training;
use crate::{CheckReport, HttpReply, HttpRequest, OnesumError, TaskInfo};

/// The settings of a job.
#[derive(Clone, Debug, uniffi::Record)]
pub struct JobConfig {
    /// The text of `trust.toml`.
    pub trust_toml: String,
    /// The aggregators' base URLs.
    pub urls: Vec<String>,
    /// The base URLs of enrolment servers, or of the app's backend that forwards to them.
    #[uniffi(default = [])]
    pub enrolment_urls: Vec<String>,
    /// The task's name.
    #[uniffi(default = "default")]
    pub task_name: String,
    /// The base URLs of caches for check-ins, models and results.
    #[uniffi(default = [])]
    pub download_urls: Vec<String>,
    /// The time that the model's download and the training take together.
    #[uniffi(default = 300)]
    pub training_seconds: u32,
    /// The expected upload speed.
    #[uniffi(default = 1250000)]
    pub uplink_bytes_per_second: u64,
    /// If set, the privacy budget of `Participant.setPrivacyBudget`.
    #[uniffi(default = None)]
    pub max_zcdp: Option<f64>,
    /// If set, the number of rounds of `Participant.setMinSeparation`.
    #[uniffi(default = None)]
    pub min_separation: Option<u32>,
    /// The most threads that prepare an upload.
    #[uniffi(default = 1)]
    pub thread_count: u32,
    /// The text of the schema, if neither the trust file nor the service has it.
    #[uniffi(default = None)]
    pub schema_json: Option<String>,
}

/// What the driver of a run does next.
#[derive(Clone, Debug, uniffi::Enum)]
#[allow(missing_docs, reason = "the variants document their fields")]
pub enum JobStep {
    /// Send the request. Then call `handleReply` or `handleFailure`.
    Send { request: HttpRequest },
    /// Get the app's attestation of this key, in hexadecimal. Then call `handleAttestation` or `handleFailure`.
    Attest { public_key: String },
    /// Pass `training` to the app. Then call `advance` or `handleFailure`.
    Train { training: std::sync::Arc<Training> },
    /// Pass the event to the app. Then call `advance`.
    Report { event: JobEvent },
    /// The run has ended. Start the next one after this time.
    Finish { next_run_in: Duration },
}

/// What a job tells the app. After a kill, the last event may be repeated.
#[derive(Clone, Debug, PartialEq, Eq, uniffi::Enum)]
#[allow(missing_docs, reason = "the variants document their fields")]
pub enum JobEvent {
    /// The device has a receipt. `isClipped` says that the change was scaled down, and `isRepeated` that it was
    /// replaced by zero, because an earlier round had it. Never send those two to a server.
    Saved {
        round: u64,
        is_clipped: bool,
        is_repeated: bool,
    },
    /// The round's outcome has passed the routine check. It may be an abort.
    Checked { report: CheckReport },
    /// The device has given up a round, or the check of one.
    Skipped { round: u64, reason: String },
    /// The service has certified a wrong result. The files `ROUND.*` in `directory` prove that.
    CheckFailed {
        round: u64,
        reason: String,
        directory: String,
    },
    /// A step has failed. The job tries again, at growing intervals.
    Failed { cause: FailureCause, reason: String },
}

impl From<&OnesumError> for JobEvent {
    fn from(error: &OnesumError) -> Self {
        Self::Failed {
            cause: error.into(),
            reason: error.to_string(),
        }
    }
}

/// Why a step of a job has failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, uniffi::Enum)]
pub enum FailureCause {
    /// The service gave no usable reply, or the run reached its time limit.
    Unavailable,
    /// The attestation failed, or the device has no valid credential.
    Enrolment,
    /// The operator has revoked the device.
    Revoked,
    /// No active task has the name.
    NoTask,
    /// The privacy budget refuses the next round.
    PrivacyBudget,
    /// The app's training failed, or its result does not fit the schema.
    Training,
    /// A file cannot be read or written.
    Storage,
    /// The settings are invalid, or do not fit the task.
    Config,
}

impl From<&OnesumError> for FailureCause {
    fn from(error: &OnesumError) -> Self {
        match error {
            OnesumError::InvalidConfig(_) | OnesumError::InvalidArgument(_) => Self::Config,
            OnesumError::Storage(_) => Self::Storage,
            OnesumError::NotEnrolled(_) | OnesumError::InvalidCredential(_) => Self::Enrolment,
            OnesumError::InvalidUpdate(_) => Self::Training,
            OnesumError::PrivacyBudgetExceeded(_) => Self::PrivacyBudget,
            OnesumError::Revoked(_) => Self::Revoked,
            OnesumError::UnknownTask(_) | OnesumError::TaskRetired(_) => Self::NoTask,
            _ => Self::Unavailable,
        }
    }
}

/// One run of a job. Its methods block on the CPU and the disk. Every error is reported as an event.
#[derive(uniffi::Object)]
pub struct JobRun(Mutex<Run>);

#[uniffi::export]
impl JobRun {
    /// Creates a run that starts no request after `timeLimit`. Call `advance` for its first step, which waits until
    /// any other run of this task in `directory` has ended.
    #[uniffi::constructor]
    pub fn new(directory: String, config: JobConfig, time_limit: Duration) -> Self {
        Self(Run::new(directory, config, time_limit).into())
    }

    /// Describes the task for the HTTP stack. Call it after a `Send`.
    pub fn get_task(&self) -> Result<TaskInfo, OnesumError> {
        self.0.lock().get_task()
    }

    /// Returns the first step, or the one after `Train` or `Report`.
    pub fn advance(&self) -> JobStep {
        self.0.lock().handle_input(Input::Done)
    }

    /// Returns the step after a `Send` with a complete reply.
    pub fn handle_reply(&self, reply: HttpReply) -> JobStep {
        self.0.lock().handle_input(Input::Reply(reply))
    }

    /// Returns the step after `Attest`.
    pub fn handle_attestation(&self, token: Option<String>) -> JobStep {
        self.0.lock().handle_input(Input::Attestation(token))
    }

    /// Returns the step after a `Send`, an `Attest` or a `Train` that has failed for `reason`.
    pub fn handle_failure(&self, reason: String) -> JobStep {
        self.0.lock().handle_input(Input::Failure(reason))
    }
}
