//! The ledger's records, and this process's view of them.

mod deadline;
mod decision_records;
mod decisions;
mod endpoints;
mod epochs;
mod follower;
#[cfg(test)]
mod format_tests;
mod head;
// Only this module builds keys. Tests also use them, to damage records and to select calls.
pub mod keys;
mod migration;
mod mirror;
mod records;
mod recovery_scope;
mod replica_records;
mod replicas;
mod retention;
mod revocations;
mod round_log;
mod round_records;
mod store_identities;
mod stores;
mod versioned;
mod view;

pub use deadline::{
    RETURN_MS, compute_deadline_ms, compute_duration_after_close, compute_horizon_ms,
    find_last_loss_ms, get_deadline_ms,
};
pub use decision_records::{
    has_uncounted_merge, merge_decisions, migrate_decisions, read_decisions, read_latest_version,
    set_uncounted_merge, write_command,
};
pub use decisions::{
    Baseline, CommandHistory, Decision, DecisionVersion, Decisions, hash_revoked_devices,
};
pub use endpoints::{StoredEndpoints, build_ledger_start};
pub use epochs::{build_epoch_start, build_halt, build_witnessed_epoch_start, load_epochs};
pub use follower::LedgerFollower;
pub use head::Head;
pub use migration::{LineageV1, LineageV2};
pub use records::{
    Batch, Checkpoint, Clock, CoveredPrefix, Duty, Lineage, NewMembers, NodeRecord, ProcessId,
    RangeRecord,
};
pub use records::{LeaseRecord, RoundModel};
pub use recovery_scope::RecoveryScope;
pub use replica_records::UnconfirmedStart;
pub use replicas::{has_permit, read_ratchet_id, write_permit};
pub use retention::{LargestSetting, Retention};
pub use revocations::{Revocations, read_revoked_devices, read_shards};
pub use round_log::{BatchStatus, Extent, RoundLog, matches_watermark};
pub use round_records::{
    delete_finished_round, delete_refusals, has_abort_request, read_announcement,
    read_range_records, read_refusals,
};
pub use store_identities::{
    DirectoryToken, DiskChange, StoreIdentity, StoredDiskChange, StoredIdentity, StoredToken,
    assign_recorded_ids, read_store_locations,
};
pub use stores::{StoreCount, read_store_changes};
pub use view::LedgerView;
