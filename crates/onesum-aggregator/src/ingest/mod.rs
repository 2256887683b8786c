//! Takes uploads in: admission, staging, validation of their bodies, and the calls of a submitting device.

mod admission;
mod load;
mod pending;
mod staging;
mod submission;
mod upload_groups;
mod validation;

#[cfg(test)]
pub(crate) use admission::MIN_WINDOW_SIZE;
pub(crate) use admission::{Admission, NodeAdmission};
pub(crate) use load::LoadMeter;
#[cfg(test)]
pub(crate) use staging::{CHUNK_SIZE, StagedBody, StagingError, compute_slot_overhead};
pub(crate) use staging::{
    SpillFile, Staging, compute_max_upload_size, compute_slot_size, count_slots,
};
pub(crate) use submission::{RequestExtent, Submissions};
pub(crate) use validation::Validation;
