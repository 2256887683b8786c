//! Failures of an aggregator. Most are retried; a few stop the process.

pub(crate) use onesum_state::error::Result;
pub use onesum_state::error::{AggregatorError, LedgerMismatch, StoreMismatch};
