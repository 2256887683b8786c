//! The device's and the auditor's side of onesum. `docs/clients.md` is the guide.
//!
//! The crate has three layers:
//!
//! - **State.** A [`DeviceStore`] holds a device's key, the history that ties each update to one
//!   round, and the witnesses by which it detects a rollback. [`DeviceFile`] keeps them in one file.
//! - **Steps** without network I/O, for a platform's own HTTP stack: [`Schedule::parse_reply`],
//!   [`OpenRound::verify_reply`], [`prepare_upload`], [`UploadTicket::interpret_reply`], [`RowCheck`] and
//!   [`ResultFiles::verify`].
//!   [`RetryPolicy`] chooses the URL and the time of each request.
//! - **[`Client`]**, which runs those steps over a [`Transport`], with retries and failover.
//!
//! ```no_run
//! # async fn run(update: Vec<i32>) -> Result<(), Box<dyn std::error::Error>> {
//! use std::sync::Arc;
//! use onesum_client::{Client, DeviceFile, SubmitOptions, Wait, read_trust_file};
//!
//! let client = Client::new(read_trust_file("trust.toml")?, vec!["https://sum.example".parse()?])?;
//! let device = Arc::new(DeviceFile::open("device.json")?);
//! let receipt = client.submit(device, update, &SubmitOptions::default()).await?;
//! let result = client.fetch_result(receipt.statement.round, Some(&receipt), Wait::UntilFinal).await?;
//! # Ok(()) }
//! ```

pub mod authority;
mod bundle;
mod device;
mod dropped_task;
mod enrolment;
mod epochs;
mod error;
mod files;
mod hedged_rng;
mod last_receipt;
pub mod npy;
mod open_round;
mod reply;
mod result;
mod retry;
mod sample;
mod schedule;
mod specs;
mod task_options;
mod ticket;
mod update;
mod upload_group;
mod urls;
mod witness;

pub use bundle::{Bundle, BundleError};
pub use device::{
    Attempt, AttemptStatus, BudgetError, DeviceError, DeviceFile, DeviceStore, Evidence, History,
    MAX_EVIDENCE_REQUEST_COUNT, MAX_SETTLEMENT_TIME, MAX_WITNESS_COUNT, MemoryDevice,
    PrivacyBudget, Settlement, TaskView, TrainingToken, WitnessFile, WitnessStore, WitnessUpdate,
    Witnesses,
};
pub use dropped_task::{explain_dropped_task, plan_chain_search};
pub use enrolment::EnrolmentExchange;
pub use epochs::{
    Gap, check_round_status, verify_epochs_reply, verify_outcome_reply,
    verify_witnessed_outcome_reply,
};
pub use error::{AbsenceClaim, ClientError, RequestError, UrlFailure};
pub use files::{
    FileError, FileLock, MAX_FRAUD_PROOF_BYTES, hash_model_file, lock_file, read_file,
    read_fraud_proof_file, read_key_file, read_receipt_file, read_standard_input, read_text_file,
    read_trust_file, read_versions_file, write_file_atomically,
};
pub use last_receipt::{keep_receipt, load_receipt_header};
pub use onesum_protocol::{ModelDigest, Update};
pub use onesum_tensors::{ModelFile, ModelFileError};
pub use open_round::{BoundRound, OpenRound, ReplyTime, UploadRound};
pub use reply::{check_status, format_byte_range, parse_header_seconds};
pub use result::{
    ResultFiles, RoundResult, check_receipt, compute_list_size, find_previous_round,
    requires_inclusion_proof, verify_outcome, verify_proof,
};
pub use retry::{
    CacheFallback, DEFAULT_OUTAGE_TIMEOUT, DEFAULT_RETRY_TIMEOUT, MAX_RETRY_AFTER, RetryPolicy,
    UnconfirmedReply, add_jitter, draw_outage_pause,
};
pub use sample::{CheckReport, RowCheck, SAMPLED_ROW_COUNT, SampleKey};
pub use schedule::{CheckIn, CheckInOptions, Schedule, ScheduledRound, Selection, UploadWait};
pub use specs::{
    MAX_CATALOGUE_BYTES, find_pinned_schema, find_spec, get_task_name, select_task,
    verify_entry_reply, verify_schema_reply,
};
pub use task_options::{TaskOptions, TaskOptionsError, check_schema_size, convert_selection_rate};
pub use ticket::{
    PreparedUpload, ROUTE_HEADER, UploadStep, UploadTicket, compute_send_budget, prepare_upload,
    prepare_upload_with_threads,
};
pub use upload_group::{GROUP_HEADER, UploadGroup};
pub use urls::{check_urls, join_url};
pub use witness::{RollbackError, find_unlinked_round, load_latest_trust, record_progress};

#[cfg(feature = "network")]
mod catalogue;
#[cfg(feature = "network")]
mod check;
#[cfg(feature = "network")]
mod check_in;
#[cfg(feature = "network")]
mod client;
#[cfg(feature = "network")]
mod commitments;
#[cfg(feature = "network")]
mod confirmation;
#[cfg(feature = "network")]
mod fetch;
#[cfg(feature = "network")]
mod follower;
#[cfg(feature = "network")]
mod named_task;
#[cfg(feature = "network")]
mod network;
#[cfg(feature = "network")]
mod options;
#[cfg(feature = "network")]
mod settlement;
#[cfg(feature = "network")]
mod submit;
#[cfg(feature = "network")]
mod task_history;
#[cfg(feature = "network")]
mod trainer;

#[cfg(feature = "network")]
pub use {
    client::Client,
    enrolment::enroll_device,
    follower::OutcomeFollower,
    network::{Aggregators, BodyStream, HttpTransport, Transport, resolver},
    options::{ClientOptions, Progress, ProgressCallback, SubmitOptions, Wait},
    submit::SubmitReport,
    task_history::{
        find_first_delegate_key, find_recovery_digest, prepare_delegate_history, write_history_file,
    },
    ticket::is_update_attempted,
};
