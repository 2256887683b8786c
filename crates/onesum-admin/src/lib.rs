//! An operator's commands on the ledger, the stores and the replicas, including backup and restore.

mod admin;
mod backup;
mod inspection;
mod ledger_admin;
mod storage_admin;

pub use admin::Admin;
pub use backup::{BackupManifest, BackupReport, RestoreReport, ResultRetention};
pub use inspection::ReplicaInspection;
pub use ledger_admin::LedgerAdmin;
pub use onesum_state::recovery::LostRevocations;
pub use onesum_state::store_binding::ForeignStores;
pub use storage_admin::{LostResults, RepairMode, StorageAdmin};
