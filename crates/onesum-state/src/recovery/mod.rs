//! Compares the ledger with what the replicas hold.

mod activation;
mod contest;
mod earlier_summaries;
mod history;
mod log_state;
mod marked_map;
mod marked_task;
mod marks;
mod signature_cache;
mod summary;
mod task_summaries;
mod watermark_signers;

pub use history::{History, has_unknown_link, is_halted_by, select_certificates};
pub use log_state::{
    archive_log_state, complete_pending_link, read_archived_states, read_log_state,
    record_log_state, store_log_state,
};
pub use marked_map::MarkedMap;
pub use marked_task::MarkedTask;
pub use marks::{HeldMarks, LedgerMarks, build_first_models, check_generation};
pub use summary::{LedgerSummary, MAX_LEAD_ROUND_COUNT};
pub use task_summaries::fetch_task_summaries;
