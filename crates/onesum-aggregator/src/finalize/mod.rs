//! From a closed round to its certified outcome.

mod checkpoints;
mod finalizer;
mod lease;
mod verdict;

pub(crate) use checkpoints::CONCURRENT_READ_COUNT;
pub(crate) use finalizer::{Finalizer, archive_and_relay_outcome};
pub(crate) use lease::FinalizerElection;
pub(crate) use verdict::OutcomeBuilder;
