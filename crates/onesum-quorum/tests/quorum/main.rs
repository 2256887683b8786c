//! The quorum client against in-process replicas with faults.
//!
//! Tokio's clock is paused, so it advances only when every task is waiting for a timeout.

mod decisions;
mod epochs;
mod generation;
mod harness;
mod known_issues;
mod replacements;
mod rounds;
mod validation;
mod watermarks;
