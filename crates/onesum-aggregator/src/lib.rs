//! The aggregator: it takes masked updates, gives durable receipts, and publishes each round's sum.
//!
//! An aggregator keeps nothing on its own disk, and any number of them share one ledger and one
//! blob store. Any of them can take any upload, close any round and finalize it. A lease only
//! saves duplicate work; safety rests on conditional ledger transactions alone.
//!
//! Each part owns its state, and holds only the parts that it uses. `task_runtime` connects them. A
//! module uses only those below it:
//!
//! | Module | Job |
//! |---|---|
//! | `registry` | Starts, restarts and stops each task's runtime, and routes requests by their URL key. |
//! | `task_runtime` | One start of one task. |
//! | `node` | What the tasks of a process share, and what outlives a restart of one. |
//! | `http` | Parses a request, calls `status`, `ingest` or `results`, and replies. |
//! | `status` | The status and the metrics. |
//! | `memory`, `staging_quotas` | Divide the memory budget. |
//! | `ingest` | A submitting device's calls: admission, staging within a fixed budget, and the check of each proof. |
//! | `catalogue` | The list of tasks, which follows the replicas' log, and a delegate's requests. |
//! | `retirement` | Lets the open round of a retired task be its last. |
//! | `check_in` | The coming rounds, for devices that have none yet. |
//! | `models`, `model_files` | The trainer's calls, and the files that it publishes. |
//! | `round` | The leader, the intake time and the deadline. |
//! | `readiness` | Whether an upload can expect a receipt. |
//! | `finalize` | From a closed round to its certified outcome. |
//! | `confirmation` | Delays decisions after a reboot of the replicas' hosts. |
//! | `link_completer` | Completes a pending genesis, recovery or roster change. |
//! | `recovery` | Brings a restored ledger up to what the replicas hold. |
//! | `commit` | The running sum, checkpoints, the log, watermarks and receipts. |
//! | `results` | Finished rounds, and the devices that wait for one. |
//! | `lease` | Lets one node at a time do a duty. |
//!
//! I/O, randomness and the wall clock come from [`Dependencies`], and time from Tokio's clock, so a simulation can
//! run an [`Aggregator`] deterministically. `spec/aggregator.md` gives the argument for each promise.

mod announcements;
mod batches;
mod capacity;
mod catalogue;
mod check_in;
mod checkpoint_health;
mod commit;
mod commitment_pages;
mod config;
mod confirmation;
mod error;
mod finalize;
mod http;
mod ingest;
mod jitter;
mod lease;
mod ledger_checks;
mod ledger_leader;
mod lifecycle;
mod link_completer;
mod maintenance;
mod memory;
mod metrics;
mod model_files;
mod models;
mod node;
mod probes;
mod readiness;
mod recovery;
mod registry;
mod replica_probe;
mod request_error;
mod reservations;
mod results;
mod retirement;
mod round;
mod service;
mod staging_quotas;
mod status;
mod task_runtime;
#[cfg(any(test, feature = "testing"))]
mod testing;
#[cfg(test)]
mod tests;

pub use capacity::TaskDemand;
pub use config::{
    AggregatorConfig, DEFAULT_COMMIT_INTERVAL_MS, DEFAULT_RETAINED_ROUNDS, INITIAL_MAX_CONNECTIONS,
    MemoryLimit, MovedKeys, Settings, StagingConfig,
};
pub use error::AggregatorError;
pub use memory::MemoryBudget;
pub use onesum_state::metered::CallMetrics;
pub use onesum_state::{Dependencies, LedgerMismatch, StateError, WallClock};
pub use registry::{Job, TaskRegistry};
pub use service::{Aggregator, run_aggregator, run_jobs, serve_aggregator};
#[cfg(any(test, feature = "testing"))]
pub use testing::RoundControl;
