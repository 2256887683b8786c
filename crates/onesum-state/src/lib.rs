//! The state that a deployment's aggregators and an operator's commands share: the ledger's records, the cluster map,
//! the names of blobs, and the replicas' mark of the ledger.

mod access;
pub mod blobs;
pub mod catalogue;
pub mod certificates;
pub mod error;
mod format;
#[cfg(test)]
mod import_tests;
pub mod ledger;
pub mod metered;
mod policy_delivery;
mod policy_inbox;
pub mod recovery;
mod replica_addresses;
pub mod retry;
mod task_record;

pub use access::{ClusterAccess, Dependencies, UnreachableLedger, WallClock, read_key_file};
pub use error::{LedgerMismatch, StateError, StepError};
pub use policy_delivery::list_store_urls;
pub use policy_inbox::PolicyInbox;
pub use replica_addresses::ReplicaAddresses;
