//! The ledger's epoch: the chain, the change to a new epoch, and the evidence that demands one.

use onesum_protocol::{Document, Statement, Task, Trust, Witness};
use onesum_storage::{Ledger, Transaction};

use super::head::{Head, build_first_schedule, delete_leases, put_schedule, require_unchanged};
use super::keys;
use super::records::Clock;
use super::versioned::read_epoch_chain;
use crate::error::Result;

/// Returns `trust` at the ledger's epoch.
pub(crate) async fn load_epochs(ledger: &dyn Ledger, trust: &Trust) -> Result<Trust> {
    Ok(trust.with_epochs(&read_epoch_chain(ledger).await?)?)
}

/// Builds the transaction that drops every unfinished round of `head`, and opens the first round of
/// the epoch `task`. It fails every later write of a process in the old epoch. `head` is `None` for
/// an empty ledger.
pub(crate) fn build_epoch_start(head: Option<&Head>, task: &Task, clock: Clock) -> Transaction {
    let schedule = head.map(|head| head.schedule.clone());
    let mut unchanged = require_unchanged(Transaction::new(), keys::SCHEDULE, &schedule);
    // No replica or device accepts an outcome of an epoch that the chain of `task` lacks.
    let last_certificate = head.and_then(Head::last_certificate);
    if last_certificate.is_some_and(|last| !last.statement.belongs_to(task)) {
        unchanged = unchanged.delete(keys::OUTCOME);
    }
    let prefixes = [
        keys::ROUND_PREFIX,
        keys::LOST_PREFIX,
        keys::MODEL_PREFIX,
        keys::NODE_PREFIX,
    ];
    (prefixes.into_iter())
        .fold(
            put_schedule(delete_leases(unchanged), build_first_schedule(task), clock),
            Transaction::delete_prefix,
        )
        .delete(keys::ROLLBACK)
        .put(keys::EPOCHS, task.to_chain().to_bytes())
}

/// Builds the transaction that halts the epoch of `head`, with `witness` as the evidence.
pub(crate) fn build_halt(head: &Head, witness: &Witness) -> Transaction {
    require_unchanged(head.require_open_round(), keys::ROLLBACK, &head.rollback)
        .put(keys::ROLLBACK, witness.to_bytes())
}
