//! Brings a restored or emptied ledger up to what the replicas hold, and halts an epoch whose
//! replicas were restored too.
//!
//! No promise depends on how soon this happens: receipts and outcomes check the watermarks
//! themselves. Recovery ends the affected rounds, so that devices get a round that can be published.

mod epoch;
mod plan;
mod reconciler;
mod stored_watermarks;
mod witnesses;

pub(crate) use epoch::{KnownState, plan_epoch};
pub(crate) use reconciler::Reconciler;
pub(crate) use witnesses::WitnessChecker;
