//! A deployment in memory: aggregators, a ledger, stores and replicas on one network.

mod http;
mod keys;
mod ledger_reader;
mod links;
mod process;
mod replica;
mod rollbacks;
mod state;
mod stores;
mod supervisor;

pub use self::http::{DirectTransport, parse_aggregator_index};
pub use self::links::connect_admin;
pub use self::rollbacks::Rollback;
pub use self::state::{AuthorityFiles, Cluster};
pub use self::stores::{build_store_address, build_zone, find_store_host};
pub use self::supervisor::supervise_aggregator;
