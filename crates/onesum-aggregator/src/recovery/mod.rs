//! Brings a restored ledger up to what the replicas hold, keeps nodes off any other ledger, and halts
//! an epoch whose replicas were restored too.
//!
//! No promise depends on how soon this happens: receipts and outcomes check the watermarks
//! themselves. Recovery ends the affected rounds, so that devices get a round that can be published.

mod adoption;
mod device_confirmations;
mod endpoints;
mod epoch;
mod history;
mod inspection;
mod lost_receipts;
mod marks;
mod plan;
mod reconciler;
mod summary;
mod watermark_signers;
mod witnesses;

pub use adoption::LostRevocations;
pub(crate) use device_confirmations::DeviceConfirmations;
pub(crate) use epoch::{KnownState, plan_epoch};
pub(crate) use history::{History, build_witness};
pub use inspection::ReplicaInspection;
pub(crate) use lost_receipts::ReceiptChecker;
pub(crate) use marks::LedgerMarks;
pub(crate) use reconciler::Reconciler;
pub(crate) use witnesses::WitnessChecker;
