//! Compares the ledger with what the replicas hold.

mod contest;
mod earlier_summaries;
mod epoch;
mod history;
mod marked_map;
mod marks;
mod summary;
mod watermark_signers;

pub use epoch::{KnownState, plan_epoch};
pub use history::{History, build_witness, is_halted_by};
pub use marked_map::MarkedMap;
pub use marks::{HeldMarks, LedgerMarks, build_first_models};
pub use summary::{LedgerSummary, MAX_LEAD_ROUND_COUNT};
