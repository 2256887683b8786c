//! The ledger's records, and this process's view of them.

mod deadline;
mod decision_records;
mod decisions;
mod epochs;
mod feed;
mod follower;
#[cfg(test)]
mod format_tests;
mod grouped_commits;
mod head;
// Only this module builds keys. Tests also use them, to damage records and to select calls.
pub mod keys;
mod links;
mod map;
mod migration;
mod mirror;
mod records;
mod replica_records;
mod replicas;
mod reservations;
mod retention;
mod retirement;
mod revocations;
mod round_control;
mod round_log;
mod round_records;
mod settings;
mod task_ledger;
mod transaction;
mod versioned;
mod view;

pub use deadline::{
    RETURN_MS, build_clock_after_close, compute_deadline_ms, compute_horizon_ms,
    compute_unreserved_deadline_ms, find_last_loss_ms, get_deadline_ms,
};
pub use decision_records::{
    has_uncounted_merge, merge_decisions, migrate_decisions, read_decisions, read_latest_version,
    set_uncounted_merge, write_command,
};
pub use decisions::{
    Baseline, CommandHistory, DecisionVersion, Decisions, RevocationRecord, hash_revoked_devices,
};
pub(crate) use epochs::build_halt;
pub use epochs::{build_ledger_start, build_witness, open_later_task, put_migrated_start};
pub use feed::{LedgerFeed, TaskFeed};
pub use follower::LedgerFollower;
pub use head::Head;
pub(crate) use head::require_unchanged;
pub use links::{
    LedgerTrust, LinkRecord, Links, begins_epoch, compute_epoch_digest, compute_epoch_ordinal,
};
pub use map::read_map;
pub use migration::{LineageV1, LineageV2, Refusals};
pub use records::{
    Batch, BatchFile, Checkpoint, CoveredPrefix, Duty, Lineage, NewMembers, NodeRecord, ProcessId,
    RangeRecord, RoundTimerRecord,
};
pub use records::{Extension, LeaseRecord, RoundModel, Schedule, Supply};
pub use replica_records::{EarlierWatermarks, UnconfirmedStart};
pub use reservations::{Hold, PlanRecord, ReservationShare, Reservations};
pub use retention::Retention;
pub use revocations::{Revocations, read_revoked_devices, read_shards};
pub use round_log::{AcceptedCommit, BatchStatus, Extent, RoundLog, matches_watermark};
pub use round_records::{
    delete_finished_round, delete_refusals, has_abort_request, read_announcement,
    read_range_records, read_refusals,
};
pub use settings::select_settings;
pub use task_ledger::{TaskLedger, build_task_prefix};
pub use transaction::run_transaction;
pub use versioned::{Versioned, decode_migrated};
pub use view::LedgerView;
