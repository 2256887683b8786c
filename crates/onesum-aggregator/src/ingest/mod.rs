//! Takes uploads in: admission, staging and validation.

mod admission;
mod earlier_load;
mod losses;
mod pending;
mod staging;
mod validation;

pub(crate) use admission::Admission;
#[cfg(test)]
pub(crate) use admission::MIN_UPLOAD_LIMIT;
pub(crate) use earlier_load::estimate_upload_count;
pub(crate) use losses::UploadLosses;
pub(crate) use pending::PendingVerdicts;
pub(crate) use staging::compute_slot_size;
#[cfg(test)]
pub(crate) use staging::{CHUNK_SIZE, compute_slot_overhead};
pub(crate) use staging::{CompleteUpload, StagedBody, Staging, StagingError};
pub(crate) use validation::{ProofCheck, Validation};
