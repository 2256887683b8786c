//! From a closed round to its certified outcome.

mod checkpoints;
mod finalizer;
mod loss;
mod ranges;
mod stages;

pub(crate) use checkpoints::CONCURRENT_READ_COUNT;
pub(crate) use finalizer::{Finalizer, archive_and_relay_outcome};
pub(crate) use loss::CheckpointLoss;
pub(crate) use ranges::{CheckpointAdder, RangeWorker};
pub(crate) use stages::OutcomeBuilder;
