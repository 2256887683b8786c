//! Takes uploads in: admission, staging, validation of their bodies, and the calls of a submitting device.

mod admission;
mod pending;
mod staging;
mod submission;
mod validation;

#[cfg(test)]
pub(crate) use admission::MIN_WINDOW_SIZE;
pub(crate) use admission::{Admission, Load};
pub(crate) use staging::{
    CHUNK_SIZE, SpillFile, Staging, StagingQuota, compute_max_upload_size, compute_slot_overhead,
    compute_slot_size,
};
#[cfg(test)]
pub(crate) use staging::{StagedBody, StagingError};
pub(crate) use submission::{RequestExtent, Submissions};
pub(crate) use validation::Validation;
