//! Brings a restored or emptied ledger up to what the replicas hold.
//!
//! No promise depends on how soon this happens: receipts and outcomes check the watermarks
//! themselves. Recovery ends the affected rounds, so that devices get a round that can be published.

mod plan;
mod reconciler;
mod stored_watermarks;

pub(crate) use reconciler::Reconciler;
