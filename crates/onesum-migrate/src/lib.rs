//! Reads what earlier releases stored, and converts it for this one.
//!
//! No release before 0.5 declared its storage. [`MapSources::build_map`] derives the cluster map from the ledger,
//! the stores and the aggregators' files, without a write, and fails wherever those disagree. The caller
//! saves that map, and then calls [`label_store`], [`convert_config`] and last [`LedgerSnapshot::migrate_ledger`].

mod binding;
mod candidates;
mod error;
pub mod formats;
mod labels;
mod ledger;
mod map_sources;
mod node_config;
mod release_0_5;
mod store_contents;
mod store_records;
mod watermarks;

pub use error::ConversionError;
pub use labels::{LabelStatus, label_store, label_waiting_store};
pub use ledger::LedgerSnapshot;
pub use map_sources::MapSources;
pub use node_config::{EarlierConfig, NodeSettings, convert_config};
pub use release_0_5::LedgerOf0_5;
pub use watermarks::StoredProgress;
