//! The ledger's epoch: the chain, the change to a new epoch, and the evidence that demands one.

use std::time::Duration;

use onesum_protocol::{Document, Statement, Task, Trust, Witness};
use onesum_storage::{ClusterMap, Ledger, Transaction};

use super::head::{Head, build_first_schedule, delete_leases, put_schedule, require_unchanged};
use super::keys;
use super::map::get_round_duration;
use super::records::Clock;
use super::versioned::{Versioned, read_epoch_chain};
use crate::error::Result;

/// Returns `trust` at the ledger's epoch.
pub async fn load_epochs(ledger: &dyn Ledger, trust: &Trust) -> Result<Trust> {
    Ok(trust.with_epochs(&read_epoch_chain(ledger).await?)?)
}

/// Builds the transaction that gives an empty ledger `map`, and opens the first round of the epoch `task`.
pub fn build_ledger_start(task: &Task, map: &ClusterMap) -> Transaction {
    let start = (Transaction::new().require_absent(keys::SCHEDULE)).put(keys::MAP, map.encode());
    put_first_round(start, task, get_round_duration(map))
}

/// Builds the transaction that drops every unfinished round of `head`, and opens the first round of
/// the epoch `task`. It fails every later write of a process in the old epoch. The evidence of a halt
/// and `witness` become the pending witness, for the new epoch to check.
pub fn build_epoch_start(head: &Head, witness: Option<Witness>, task: &Task) -> Transaction {
    let mut unchanged = head.require_same_witnesses(head.require_open_round());
    // No replica or device accepts an outcome of an epoch that the chain of `task` lacks.
    if (head.last_certificate()).is_some_and(|last| !last.statement.belongs_to(task)) {
        unchanged = unchanged.delete(keys::OUTCOME);
    }
    // Generations order the ledgers of one epoch. One from an earlier epoch must supersede none.
    let mut lineage = head.get_lineage();
    unchanged = match std::mem::take(&mut lineage.generation) {
        0 => require_unchanged(unchanged, keys::LINEAGE, &head.lineage),
        _ => head.put_lineage(unchanged, &lineage),
    };
    let witnesses = head.merge_witnesses().into_iter().chain(witness);
    if let Some(witness) = witnesses.reduce(|first, second| first.merge(&second)) {
        unchanged = unchanged.put(keys::PENDING_WITNESS, witness.to_bytes());
    }
    put_first_round(unchanged, task, head.get_round_duration())
}

fn put_first_round(transaction: Transaction, task: &Task, duration: Duration) -> Transaction {
    let prefixes = [
        keys::ROUND_PREFIX,
        keys::LOST_PREFIX,
        keys::MODEL_PREFIX,
        keys::NODE_PREFIX,
        keys::REPLICA_PREFIX,
        keys::CONFIRMATION_PREFIX,
    ];
    (prefixes.into_iter())
        .fold(
            put_schedule(
                delete_leases(transaction),
                build_first_schedule(task),
                Clock::start(duration),
            ),
            Transaction::delete_prefix,
        )
        .delete(keys::ROLLBACK)
        .put(keys::EPOCHS, task.to_chain().to_bytes())
}

/// Builds the transaction that halts the epoch of `head`, and adds `witness` to the evidence.
pub(crate) fn build_halt(head: &Head, witness: &Witness) -> Transaction {
    build_witness_merge(head, keys::ROLLBACK, &head.rollback, witness)
}

impl Head {
    /// Merges the evidence of the halt and the pending witness.
    pub fn merge_witnesses(&self) -> Option<Witness> {
        (self.rollback.iter().chain(&self.pending_witness))
            .map(|record| record.value.clone())
            .reduce(|first, second| first.merge(&second))
    }

    /// Builds the transaction that adds `witness` to the pending witness.
    pub(crate) fn build_pending_witness(&self, witness: &Witness) -> Transaction {
        build_witness_merge(self, keys::PENDING_WITNESS, &self.pending_witness, witness)
    }

    /// Builds the transaction that deletes the pending witness, unless that has changed.
    pub(crate) fn build_pending_witness_deletion(&self) -> Transaction {
        (self.require_same_witnesses(self.require_open_round())).delete(keys::PENDING_WITNESS)
    }

    fn require_same_witnesses(&self, transaction: Transaction) -> Transaction {
        let transaction = require_unchanged(transaction, keys::ROLLBACK, &self.rollback);
        require_unchanged(transaction, keys::PENDING_WITNESS, &self.pending_witness)
    }
}

fn build_witness_merge(
    head: &Head,
    key: &str,
    record: &Option<Versioned<Witness>>,
    witness: &Witness,
) -> Transaction {
    let merged = record.as_ref().map(|record| record.value.merge(witness));
    require_unchanged(head.require_open_round(), key, record)
        .put(key, merged.as_ref().unwrap_or(witness).to_bytes())
}
