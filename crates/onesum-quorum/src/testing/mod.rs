//! Four in-process replicas with faults, and inputs for them.

mod generation;
mod inputs;
mod replicas;

pub use generation::generate_ratchet;
pub use inputs::{build_entries, build_outcome, build_query, recover_without, share_members};
pub use replicas::{DiskSnapshot, TestReplica, TestReplicas};
