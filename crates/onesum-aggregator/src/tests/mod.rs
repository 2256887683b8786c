//! Whole aggregators on real sockets, over in-memory storage and in-process enclave replicas, so
//! that any single storage call can fail, block or apply late.

mod admission;
mod claims;
mod commits;
mod crash_points;
mod fuzzing;
mod harness;
mod recovery;
mod restored_ledger;
mod results;
mod staging;
mod store_faults;
