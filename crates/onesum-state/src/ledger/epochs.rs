//! The changes of the ledger's links and epoch, and the evidence that demands a new epoch.

use std::time::Duration;

use onesum_protocol::{
    Certificate, Document, EpochChain, Outcome, RoundNumber, Task, Trust, Witness,
};
use onesum_quorum::{CertifiedState, LinkRequest};
use onesum_storage::{ClusterMap, Ledger, Transaction};

use super::head::{Head, delete_leases, put_schedule, require_unchanged};
use super::keys;
use super::links::{LedgerTrust, LinkRecord};
use super::map::{get_round_duration, read_map};
use super::records::{RoundTimerRecord, Schedule};
use super::settings::select_settings;
use super::versioned::Versioned;
use crate::error::Result;
use crate::task_record::TaskRecord;

/// Builds the transaction that gives an empty ledger `map`, the chain of `task` and the pending `genesis`,
/// and opens the first round of the last epoch of `task`.
pub fn build_ledger_start(
    task: &Task,
    map: &ClusterMap,
    genesis: Option<&LinkRequest>,
) -> Transaction {
    let start = (Transaction::new().require_absent(keys::SCHEDULE)).put(keys::MAP, map.encode());
    let schedule = build_schedule(task, task.parameters().first_round);
    let clock = RoundTimerRecord::start(get_round_duration(map));
    put_links(put_schedule(start, schedule, clock), task, genesis)
}

/// Extends `transaction` to give the ledger of an earlier release the current version and the pending
/// `genesis`, and to delete the records of its rounds. `task` has the ledger's epochs.
pub fn put_migrated_start(
    transaction: Transaction,
    task: &Task,
    open_round: RoundNumber,
    genesis: &LinkRequest,
) -> Transaction {
    let transaction = (delete_rounds(transaction).delete(keys::LEGACY_EPOCHS))
        .put(keys::SCHEDULE, build_schedule(task, open_round).to_bytes());
    put_links(transaction, task, Some(genesis))
}

/// Gives the created task of `trust` its head in the ledger's epoch, if it lacks that. Returns the head, or
/// `None` while the replicas have yet to sign that epoch's link.
///
/// The first task records each link, and begins its own epoch in the same write.
pub async fn open_later_task(
    ledger: &dyn Ledger,
    trust: &Trust,
    first_settings: onesum_protocol::RoundSettings,
) -> Result<Option<Head>> {
    loop {
        let (trust, map) = (LedgerTrust::new(trust.clone()), read_map(ledger).await?);
        let Some((links, map)) = ledger.get(keys::LINKS).await?.zip(map) else {
            return Ok(None);
        };
        let links = trust.decode_links(&links)?;
        if !links.has_epoch_link() {
            return Ok(None);
        }
        let task = &links.trust.task;
        let first_round = task.parameters().first_round;
        let transaction = match Head::read(ledger, &trust).await? {
            Some(head) if head.open_round() >= first_round => return Ok(Some(head)),
            Some(head) => {
                let state = ledger.get(keys::LOG_STATE).await?;
                let state = state
                    .as_ref()
                    .map(Versioned::<CertifiedState>::decode)
                    .transpose()?;
                let certified = state.as_ref().map(|one| &one.value);
                let last_outcome = (certified.and_then(|one| one.outcomes.get(&task.id())))
                    .filter(|last| last.statement.round() < first_round);
                head.put_task_epoch(
                    head.require_same_links(Transaction::new()),
                    task,
                    last_outcome,
                    certified,
                )
            }
            None => {
                let settings = select_settings(&map, task.id(), Some(first_settings));
                let start = (Transaction::new().require_absent(keys::SCHEDULE))
                    .put(keys::SETTINGS, first_settings.to_bytes());
                let clock =
                    RoundTimerRecord::start(Duration::from_secs(settings.round_seconds.into()));
                // After a recovery, the next step begins the epoch, and archives the last outcome before it.
                put_schedule(start, build_schedule(task, RoundNumber::FIRST), clock)
            }
        };
        let _read_back = ledger.commit(transaction).await?;
    }
}

impl Head {
    /// Builds the next transaction that leaves only the records of the ended task of `record`, unless this head
    /// has them. The last outcome of `record` and this head's certificate must be archived. `stored` is the stores'
    /// latest certificate, for a record that has none.
    pub fn build_end(
        &self,
        record: &TaskRecord,
        stored: Option<&Certificate<Outcome>>,
    ) -> Option<Transaction> {
        if let Some(transaction) = self.build_final_head(record, stored) {
            return Some(transaction);
        }
        let (is_led, is_closed) = (
            self.clock.value.leader.is_some(),
            self.is_after_end(self.open_round()),
        );
        (is_led || !is_closed).then(|| {
            let transaction = (delete_rounds(self.require_same_clock(self.require_open_round())))
                .delete_prefix(keys::MODEL_PREFIX)
                .delete_prefix(keys::NODE_PREFIX);
            let open_round = self.open_round().max(self.pending_round());
            let clock = RoundTimerRecord {
                leader: None,
                ..self.clock.value
            };
            put_schedule(
                transaction,
                build_schedule(&self.trust.task, open_round),
                clock,
            )
        })
    }

    /// Builds the transaction that makes `request` the pending link, unless the links have changed.
    pub fn build_link_request(&self, request: &LinkRequest) -> Transaction {
        let transaction = self.require_same_links(Transaction::new());
        put_links(transaction, &self.trust.task, Some(request))
    }

    /// Like [`Self::build_link_request`], for a request that begins an epoch. It fails every later batch
    /// and outcome of a process in the old epoch.
    pub fn build_recovery_request(&self, request: &LinkRequest) -> Transaction {
        (self.build_link_request(request))
            .require_version(keys::SCHEDULE, self.schedule.version)
            .put(keys::SCHEDULE, self.schedule.value.to_bytes())
    }

    /// Builds the transaction that records the chain of `task`, which adds a genesis or roster changes of
    /// this epoch. It drops the rounds that a genesis skips, and a pending link that cannot follow the chain.
    pub(crate) fn build_chain_extension(&self, task: &Task) -> Transaction {
        let pending = (self.links.pending.as_ref())
            .filter(|request| Some(request.to_proposal().previous_digest) == task.link_digest());
        let transaction = put_links(self.require_same_links(Transaction::new()), task, pending);
        match task.parameters().first_round > self.open_round() {
            true => self.put_first_round(transaction, task),
            false => transaction,
        }
    }

    /// Builds the transaction that records the chain of `task`, drops every unfinished round, and opens the
    /// first round of that chain's last epoch.
    ///
    /// The evidence of a halt becomes the pending witness, for the new epoch to check. So does the
    /// replicas' `last_outcome` if the ledger lacks it, since the gap begins after it. `certified` is a
    /// state of that epoch, which says whether the task is still retired.
    pub fn build_epoch_start(
        &self,
        task: &Task,
        last_outcome: Option<&Certificate<Outcome>>,
        certified: Option<&CertifiedState>,
    ) -> Transaction {
        let transaction = put_links(self.require_same_links(Transaction::new()), task, None);
        // Generations order the ledgers of one epoch. One from an earlier epoch must supersede none.
        let mut lineage = self.get_lineage();
        let transaction = match std::mem::take(&mut lineage.generation) {
            0 => require_unchanged(transaction, keys::LINEAGE, &self.lineage),
            _ => self.put_lineage(transaction, &lineage),
        };
        self.put_task_epoch(transaction, task, last_outcome, certified)
    }

    /// Extends `transaction` by the part of [`Self::build_epoch_start`] that each task does for itself.
    fn put_task_epoch(
        &self,
        transaction: Transaction,
        task: &Task,
        last_outcome: Option<&Certificate<Outcome>>,
        certified: Option<&CertifiedState>,
    ) -> Transaction {
        let mut transaction = self.require_same_witnesses(transaction);
        // No replica or device accepts an outcome under a link that the chain of `task` lacks.
        if (self.last_certificate()).is_some_and(|last| last.verify(task).is_err()) {
            transaction = transaction.delete(keys::OUTCOME);
        }
        let last_round = self.last_certificate().map(|last| last.statement.round());
        let unrecorded = (last_outcome.filter(|last| Some(last.statement.round()) > last_round))
            .map(|last| build_witness(last.clone()));
        let witnesses = self.merge_witnesses().into_iter().chain(unrecorded);
        if let Some(mut witness) = witnesses.reduce(|first, second| first.merge(&second)) {
            // Links that `task` has are no evidence, and two copies of a long chain do not fit one transaction.
            if (witness.epochs.links().last())
                .is_some_and(|last| task.links().iter().any(|own| own.link == last.link))
            {
                witness.epochs = EpochChain::default();
            }
            transaction = transaction.put(keys::PENDING_WITNESS, witness.to_bytes());
        }
        // A recovery from a state before the retirement undoes it.
        let logged = certified.and_then(|one| one.state.tasks.get(&task.id()));
        if logged.is_some_and(|logged| logged.last_round.is_none()) {
            transaction = transaction.delete(keys::LAST_ROUND).delete(keys::FINAL);
        }
        let transaction = (self
            .put_retirement(transaction, certified)
            .delete(keys::ROLLBACK))
        .delete_prefix(keys::MODEL_PREFIX)
        .delete_prefix(keys::PLAN_PREFIX)
        .delete_prefix(keys::RESERVATION_PREFIX)
        .delete_prefix(keys::NODE_PREFIX);
        self.put_first_round(transaction, task)
    }

    /// Extends `transaction` to fail if the chain or the pending link has changed.
    pub fn require_same_links(&self, transaction: Transaction) -> Transaction {
        transaction.require_version(keys::LINKS, self.links.version)
    }

    fn put_first_round(&self, transaction: Transaction, task: &Task) -> Transaction {
        put_schedule(
            delete_rounds(transaction.require_version(keys::SCHEDULE, self.schedule.version)),
            build_schedule(task, task.parameters().first_round),
            RoundTimerRecord::start(self.get_round_duration()),
        )
    }
}

fn build_schedule(task: &Task, open_round: RoundNumber) -> Schedule {
    Schedule {
        task_id: task.id(),
        open_round,
    }
}

fn put_links(transaction: Transaction, task: &Task, pending: Option<&LinkRequest>) -> Transaction {
    let record = LinkRecord::new(task.to_chain(), pending.cloned());
    transaction.put(keys::LINKS, record.to_bytes())
}

fn delete_rounds(transaction: Transaction) -> Transaction {
    let prefixes = [
        keys::ROUND_PREFIX,
        keys::LOST_PREFIX,
        keys::REPLICA_PREFIX,
        keys::CONFIRMATION_PREFIX,
    ];
    (prefixes.into_iter()).fold(delete_leases(transaction), Transaction::delete_prefix)
}

/// Returns a witness of only `certificate`.
pub fn build_witness(certificate: Certificate<Outcome>) -> Witness {
    Witness {
        outcome: Some(certificate),
        ..Witness::default()
    }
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
