//! The onesum client for Kotlin and Swift, through UniFFI. `docs/mobile.md` is the guide.
//!
//! The library opens no socket, and no thread outlives a call. Each call returns a [`Step`]: either a request
//! for the platform's HTTP stack, whose reply goes to [`Participant::handle_reply`], or the end of
//! a transfer. All state is in one directory and in the request's id, so the process may be killed
//! at any time, and a reply may be handled by a later process than the one that sent the request.
//!
//! [`JobRun`] chains those transfers into a device's whole job.

mod buffer;
mod check;
mod check_in;
mod confirmation;
mod cursor;
mod download;
mod enrolment;
mod epochs;
mod error;
mod http;
mod job;
mod model;
mod model_file;
mod operation;
mod participant;
mod privacy;
mod record;
mod result;
mod round;
mod settlement;
mod store;
mod tasks;
mod tensors;
mod upload;

pub use check::CheckReport;
pub use check_in::Selection;
pub use error::OnesumError;
pub use http::{HttpReply, HttpRequest, ReplyBody, Step};
pub use job::{FailureCause, JobConfig, JobEvent, JobRun, JobStep, Training};
pub use model::{ModelHasher, hash_model};
pub use model_file::{ModelFile, TensorInfo};
pub use participant::{Participant, ParticipantConfig, TaskInfo};
pub use result::{AbortReason, MemberSet, RoundResult};
pub use round::OpenRound;
pub use tensors::{DataType, QuantizedUpdate, TensorSet, WeightedMean};
pub use upload::{UploadInfo, UploadStatus};

uniffi::setup_scaffolding!("onesum");

/// Returns the library's release, such as `0.3.0`.
#[uniffi::export]
pub fn get_version() -> String {
    env!("CARGO_PKG_VERSION").to_owned()
}
