//! From a staged upload to its receipt: certificate, running sum, checkpoint, log, watermark.

mod appender;
mod certifier;
mod committer;
mod generation;
mod lost_checkpoints;
mod pacing;
mod persister;
mod progress;
mod publisher;
mod queue;
mod receipts;
mod running_sum;
mod selector;
mod watermarks;

pub(crate) use committer::Committer;
pub(crate) use lost_checkpoints::CheckpointMonitor;
pub(crate) use pacing::Pacing;
pub(crate) use progress::CommitProgress;
pub(crate) use publisher::{CoveragePublisher, PublisherGroup};
pub(crate) use queue::{CommitQueue, UploadFailure, ValidatedUpload};
pub(crate) use receipts::{Membership, Receipts};
pub(crate) use running_sum::SPARE_SUM_COUNT;
pub(crate) use watermarks::{Coverage, Watermarks, is_authentic};
