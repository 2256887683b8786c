//! Four in-process replicas with faults, and inputs for them.

mod inputs;
mod replicas;

pub use inputs::{build_entries, build_outcome, build_query, share_members};
pub use replicas::{DiskSnapshot, TestReplica, TestReplicas};
