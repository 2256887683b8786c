//! Takes uploads in: admission, staging, and the record of those that this node could not take.

mod admission;
mod earlier_load;
mod losses;
mod staging;

pub(crate) use admission::Admission;
#[cfg(test)]
pub(crate) use admission::RATE_WINDOW;
pub(crate) use earlier_load::estimate_member_rate;
pub(crate) use losses::UploadLosses;
pub(crate) use staging::{CHUNK_SIZE, StagedBody, Staging, StagingError};
