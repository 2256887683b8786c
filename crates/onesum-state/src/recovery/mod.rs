//! Compares the ledger with what the replicas hold.

mod adoption;
mod endpoints;
mod epoch;
mod history;
mod marks;
mod summary;
mod watermark_signers;

pub use adoption::LostRevocations;
pub use epoch::{KnownState, plan_epoch};
pub use history::{History, build_witness, is_halted_by};
pub use marks::{HeldMarks, LedgerMarks, NewEndpoints};
pub use summary::MAX_LEAD_ROUND_COUNT;
