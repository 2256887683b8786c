//! Brings a restored ledger up to what the replicas hold, keeps nodes off any other ledger, and halts
//! an epoch whose replicas were restored too.
//!
//! No promise depends on how soon this happens: receipts and outcomes check the watermarks
//! themselves. Recovery ends the affected rounds, so that devices get a round that can be published.

mod device_confirmations;
mod lost_receipts;
mod plan;
mod reconciler;
mod witnesses;

pub(crate) use device_confirmations::DeviceConfirmations;
pub(crate) use lost_receipts::ReceiptChecker;
pub(crate) use reconciler::Reconciler;
pub(crate) use witnesses::WitnessChecker;
