//! Compares the ledger with what the replicas hold.

mod adoption;
mod earlier_summaries;
mod epoch;
mod history;
mod marked_map;
mod marks;
mod summary;
mod watermark_signers;

pub use adoption::LostRevocations;
pub use epoch::{KnownState, plan_epoch};
pub use history::{History, build_witness, is_halted_by};
pub use marked_map::MarkedMap;
pub use marks::{HeldMarks, LedgerMarks};
pub use summary::{LedgerSummary, MAX_LEAD_ROUND_COUNT};
