//! The aggregator: it takes masked updates, gives durable receipts, and publishes each round's sum.
//!
//! An aggregator keeps nothing on its own disk, and any number of them share one ledger and one
//! blob store. Any of them can take any upload, close any round and finalize it. A lease only
//! saves duplicate work; safety rests on conditional ledger transactions alone.
//!
//! | Module | Job |
//! |---|---|
//! | `http` | The public API. |
//! | `admission` | Refuses new uploads while the link is saturated. |
//! | `staging` | Holds bodies until they are complete, within a fixed budget. |
//! | `intake` | The round clock, group commit and receipts. |
//! | `ledger` | The ledger's records, and this process's view of them. |
//! | `finalization` | From a closed round to its certified, stored outcome. |
//!
//! `docs/architecture.md` gives the argument for each promise.

mod admin;
mod admission;
mod blobs;
mod config;
mod error;
mod finalization;
mod health;
mod http;
mod intake;
mod ledger;
mod maintenance;
mod metrics;
mod node;
mod service;
mod staging;
mod storage_admin;
#[cfg(test)]
mod tests;

pub use admin::Admin;
pub use config::{
    AggregatorConfig, DEFAULT_COMMIT_INTERVAL_MS, DEFAULT_RETAINED_ROUNDS, StagingConfig,
};
pub use error::AggregatorError;
pub use node::{Dependencies, Settings};
pub use service::{Aggregator, run_aggregator, serve_aggregator};
pub use storage_admin::{BackupReport, RepairMode, StorageAdmin};
