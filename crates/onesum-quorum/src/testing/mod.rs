//! In-process replicas with faults, and inputs for them.

mod deployment;
mod faults;
mod inputs;
mod platform;
mod replicas;
mod tasks;

pub use deployment::TestReplicas;
pub use faults::ReplicaFault;
pub use inputs::{MemoryBatches, add_members, build_outcome, build_prefixes, share_members};
pub use replicas::{DiskSnapshot, TestReplica};
pub use tasks::create_task;
