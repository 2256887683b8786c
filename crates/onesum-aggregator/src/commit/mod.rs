//! From a staged upload to its receipt: running sum, checkpoint, log, watermark.

mod appender;
mod claims;
mod committer;
mod progress;
mod queue;
mod receipts;
mod running_sum;
mod watermarks;

pub(crate) use committer::Committer;
pub(crate) use progress::CommitProgress;
pub(crate) use queue::{CommitQueue, ProvenBody};
pub(crate) use receipts::{Membership, Receipts};
pub(crate) use running_sum::SPARE_SUM_COUNT;
pub(crate) use watermarks::{Coverage, Watermarks, is_authentic};
