//! Takes uploads in: admission, staging and validation.

mod admission;
mod losses;
mod pending;
mod staging;
mod validation;

#[cfg(test)]
pub(crate) use admission::MIN_WINDOW_SIZE;
pub(crate) use admission::{Admission, WindowGuard};
pub(crate) use losses::UploadLosses;
pub(crate) use pending::PendingVerdicts;
pub(crate) use staging::compute_slot_size;
#[cfg(test)]
pub(crate) use staging::{CHUNK_SIZE, compute_slot_overhead};
pub(crate) use staging::{CompleteUpload, StagedBody, Staging, StagingError};
pub(crate) use validation::{ProofCheck, Validation};
