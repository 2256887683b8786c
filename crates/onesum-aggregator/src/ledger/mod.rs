//! The ledger's records, and this process's view of them.

mod head;
mod records;
mod round_log;
mod view;

pub(crate) use head::Head;
pub(crate) use records::{
    Batch, Checkpoint, Claim, Clock, DeadlineConfirmation, ProcessId, Proposal, Versioned, keys,
};
pub(crate) use round_log::{BatchStatus, RoundLog};
pub(crate) use view::{LedgerView, read_revocations};
