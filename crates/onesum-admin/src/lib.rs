//! An operator's commands on the ledger, the stores and the replicas.
//!
//! [`Admin`] is a connection to a ledger that may be empty, a copy or superseded. It has the commands
//! that put a ledger in service: `format`, `restore`, `activate` and `recover`. Every other command is a
//! method of [`VerifiedLedger`], which only a comparison with a quorum of replicas constructs.
//!
//! Every command can be repeated after an error or a crash, and may run beside any other.

mod activation;
mod admin;
mod archive_check;
mod backup;
mod chain_size;
mod configuration;
mod error;
mod format;
mod inspection;
mod links;
mod marked_settings;
mod plan;
mod recovery;
mod recovery_base;
mod removal;
mod repair;
mod revocations;
mod rounds;
mod stored_states;
mod stores;
mod tasks;
mod unrepaired;
mod verified_ledger;

pub use activation::ActivationOptions;
pub use admin::Admin;
pub use archive_check::{LostResults, MissingFiles};
pub use backup::{BackupManifest, BackupReport, RestoreOptions, RestoreReport, ResultRetention};
pub use chain_size::ChainReserve;
pub use configuration::ConfigurationChange;
pub use error::AdminError;
pub use format::FormatStatus;
pub use inspection::ReplicaInspection;
pub use links::{sign_policy, sign_roster_change};
pub use plan::{PlannedStore, StoragePlan};
pub use recovery_base::OwnerRecords;
pub use repair::RepairMode;
pub use stores::{NewStore, StoreChange};
pub use verified_ledger::VerifiedLedger;
