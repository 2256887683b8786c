//! From a closed round to its certified outcome.

mod finalizer;
mod lease;
mod verdict;

pub(crate) use finalizer::{Finalizer, archive_and_relay_outcome};
pub(crate) use lease::FinalizerElection;
pub(crate) use verdict::{CONCURRENT_READ_COUNT, OutcomeBuilder};
