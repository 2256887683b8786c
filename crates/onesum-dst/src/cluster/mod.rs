//! A deployment in memory: aggregators, a ledger, three stores and four replicas on one network.

mod http;
mod links;
mod process;
mod replica;
mod rollbacks;
mod state;
mod supervisor;

pub use self::http::{DirectTransport, parse_aggregator_index};
pub use self::links::{connect_ledger_admin, connect_storage_admin};
pub use self::rollbacks::Rollback;
pub use self::state::Cluster;
pub use self::supervisor::supervise_aggregator;
