//! One snapshot of the records under `head/`, and the transactions that are conditional on it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use onesum_protocol::{
    Certificate, DESCRIPTOR_LOOKAHEAD, Digest, Document, Hashable, ModelDigest, Outcome,
    RoundNumber, RoundSettings, TaskParameters, Trust, Witness,
};
use onesum_quorum::Watermark;
use onesum_storage::{
    ClusterMap, Ledger, MAX_TRANSACTION_OPERATIONS, Record, Transaction, Version,
};
use tokio::time::Instant;

use super::keys;
use super::links::{LedgerTrust, Links};
use super::records::{
    Duty, LastRound, LeaseRecord, Lineage, NodeRecord, ProcessId, RoundModel, RoundTimerRecord,
    Schedule,
};
use super::replica_records::{EarlierWatermarks, UnconfirmedStart};
use super::reservations::{PlanRecord, Reservations};
use super::retention::Retention;
use super::settings::select_settings;
use super::versioned::{Versioned, decode_map};
use crate::error::{Result, StateError};

/// How many records of finished rounds an outcome deletes. A restore can leave more, which
/// the next outcomes delete.
const MAX_DELETIONS_PER_OUTCOME: usize = MAX_TRANSACTION_OPERATIONS / 2;

/// The first version of the builds between releases 0.4.0 and 0.5.0, which have no migration.
const UNRELEASED_VERSION: u8 = 6;

/// The records under `head/`, as of one ledger version.
#[derive(Clone, Debug)]
pub struct Head {
    /// The task and the open round.
    pub schedule: Versioned<Schedule>,
    /// The chain and the pending link.
    pub links: Arc<Links>,
    /// The trust file with that chain, and with the versions that the catalogue has of the task.
    pub trust: Arc<Trust>,
    /// The cluster map.
    pub map: Versioned<Arc<ClusterMap>>,
    /// The task's settings: those of the map, or else those of its creation.
    pub settings: RoundSettings,
    /// Set once the task is retired. The open round is then the last that takes uploads.
    pub last_round: Option<RoundNumber>,
    /// Whether the task's record has ended it. Each round up to the last is then finished, also if its outcome
    /// is lost, and the recorded retention boundary is final.
    pub(super) is_final: bool,
    /// The version of the latest change of a [`TaskRecord`](crate::catalogue::TaskRecord).
    pub catalogue_version: Option<Version>,
    /// The open round's clock, and its leader.
    pub clock: Versioned<RoundTimerRecord>,
    /// The nodes that have recently taken uploads, by name.
    pub nodes: BTreeMap<String, NodeRecord>,
    /// The duties that have a record. The leader holds the others.
    pub leases: BTreeMap<Duty, Versioned<LeaseRecord>>,
    pub(super) retention_record: Option<Versioned<Retention>>,
    /// The later of the recorded boundary and the one that follows from the map.
    pub retention: Retention,
    /// The rounds whose log a restore has left without members that a watermark covers.
    pub lost_rounds: BTreeSet<RoundNumber>,
    /// The models that the trainer assigned to unfinished rounds. None of them changes.
    pub models: BTreeMap<RoundNumber, Versioned<RoundModel>>,
    /// The trainer's plans of unfinished rounds. None of them changes, and a restore can lose them.
    pub plans: BTreeMap<RoundNumber, Versioned<PlanRecord>>,
    /// The reservations of unfinished rounds.
    pub reservations: BTreeMap<RoundNumber, Versioned<Reservations>>,
    /// The certificate of the latest finished round.
    pub last_outcome: Option<Versioned<Certificate<Outcome>>>,
    /// The version of the latest revocation or reinstatement.
    pub revocations_version: Option<Version>,
    /// No later batch adds a device that was revoked before this version.
    pub revocation_fence: Option<Version>,
    /// No later batch has a certificate from before this version.
    pub repair_fence: Option<Version>,
    /// A node takes uploads only once it has found the open round's blobs after this version.
    pub loss_notice: Option<Version>,
    /// `None` until a command writes it. See [`Self::get_lineage`].
    pub lineage: Option<Versioned<Lineage>>,
    /// Evidence that the replicas were rolled back. It halts the epoch.
    pub rollback: Option<Versioned<Witness>>,
    /// Certificates that have yet to be compared with the replicas. They pause the epoch.
    pub pending_witness: Option<Versioned<Witness>>,
    /// Present while decisions wait for the confirmation of the replicas' states.
    pub unconfirmed_start: Option<Versioned<UnconfirmedStart>>,
    /// Present after an activation in this epoch.
    pub earlier_watermarks: Option<EarlierWatermarks>,
    /// The bytes of one upload, on which the deadline after a restart depends.
    pub upload_size: usize,
    /// The snapshot holds every write that had finished by this time, and possibly later ones.
    pub read_at: Instant,
}

impl Head {
    /// Reads the head of the ledger of `trust`, or `None` if the ledger is empty.
    pub async fn read(ledger: &dyn Ledger, trust: &LedgerTrust) -> Result<Option<Self>> {
        let read_at = Instant::now();
        let catalogue_key = keys::build_catalogue_key(trust.root().id());
        let snapshot = ledger
            .read_snapshot(&[keys::HEAD_PREFIX, &catalogue_key])
            .await?;
        let records = snapshot.records;
        Self::decode(trust, &records.iter().collect::<Vec<_>>(), read_at)
    }

    /// Like [`Self::read`], but an empty ledger is an error.
    pub async fn read_required(ledger: &dyn Ledger, trust: &LedgerTrust) -> Result<Self> {
        (Self::read(ledger, trust).await?).ok_or(StateError::EmptyLedger)
    }

    /// Like [`Self::read`], for all `records` under `head/`, and the task's under `catalogue/`.
    pub fn decode(
        trust: &LedgerTrust,
        records: &[&Record],
        read_at: Instant,
    ) -> Result<Option<Self>> {
        let find = |key: &str| records.iter().copied().find(|record| record.key == key);
        let list_under = |prefix: &'static str| {
            (records.iter().copied())
                .filter_map(move |record| Some((record.key.strip_prefix(prefix)?, record)))
        };
        let Some((schedule, clock)) = find(keys::SCHEDULE).zip(find(keys::CLOCK)) else {
            return Ok(None);
        };
        match schedule.value.get(Schedule::MAGIC.len()) {
            Some(UNRELEASED_VERSION..Schedule::VERSION_OF_0_5) => {
                return Err(StateError::UnreleasedLedger);
            }
            Some(1..Schedule::VERSION) => return Err(StateError::UnmigratedLedger),
            _ => {}
        }
        let schedule = Versioned::<Schedule>::decode(schedule)?;
        if schedule.value.task_id != trust.root().id() {
            return Err(StateError::WrongTask {
                ledger: schedule.value.task_id.0,
                trust: trust.root().id().0,
            });
        }
        let find_required = |key: &str| {
            find(key).ok_or_else(|| StateError::CorruptRecord {
                key: key.into(),
                reason: "it is missing".into(),
            })
        };
        let links = trust.decode_links(find_required(keys::LINKS)?)?;
        let trust =
            trust.attach_versions(&links, find(&keys::build_catalogue_key(trust.root().id())));
        let task = &trust.task;
        let nodes = list_under(keys::NODE_PREFIX)
            .map(|(name, record)| Ok((name.to_owned(), Versioned::decode(record)?.value)));
        let leases = (Duty::ALL.into_iter())
            .filter_map(|duty| Some((duty, find(keys::get_lease_key(duty))?)))
            .map(|(duty, record)| Ok((duty, Versioned::decode(record)?)));
        let map = decode_map(find_required(keys::MAP)?)?;
        let first_settings = match task.definition() {
            Some(_) => Some(Versioned::decode(find_required(keys::SETTINGS)?)?.value),
            None => None,
        };
        let last_round = find(keys::LAST_ROUND).map(Versioned::<LastRound>::decode);
        let open_task = task.for_round(schedule.value.open_round);
        let earlier_watermarks = (find(keys::EARLIER_WATERMARKS))
            .map(Versioned::<EarlierWatermarks>::decode)
            .transpose()?
            .map(|record| record.value)
            .filter(|record| record.epoch_digest == links.epoch_digest);
        let mut head = Self {
            settings: select_settings(&map.value, task.id(), first_settings),
            last_round: last_round.transpose()?.map(|record| record.value.0),
            is_final: find(keys::FINAL).is_some(),
            catalogue_version: find(keys::CATALOGUE).map(|record| record.version),
            schedule,
            links,
            trust: Arc::clone(&trust),
            map,
            clock: Versioned::decode(clock)?,
            nodes: nodes.collect::<Result<_>>()?,
            leases: leases.collect::<Result<_>>()?,
            retention_record: find(keys::RETENTION).map(Versioned::decode).transpose()?,
            retention: Retention::default(),
            lost_rounds: list_under(keys::LOST_PREFIX)
                .filter_map(|(round, _)| round.parse().ok())
                .collect(),
            models: decode_by_round(list_under(keys::MODEL_PREFIX))?,
            plans: decode_by_round(list_under(keys::PLAN_PREFIX))?,
            reservations: decode_by_round(list_under(keys::RESERVATION_PREFIX))?,
            last_outcome: find(keys::OUTCOME).map(Versioned::decode).transpose()?,
            revocation_fence: find(keys::REVOCATION_FENCE).map(|record| record.version),
            repair_fence: find(keys::REPAIR_FENCE).map(|record| record.version),
            loss_notice: find(keys::LOSS_NOTICE).map(|record| record.version),
            revocations_version: find(keys::REVOCATIONS).map(|record| record.version),
            lineage: find(keys::LINEAGE).map(Versioned::decode).transpose()?,
            rollback: find(keys::ROLLBACK).map(Versioned::decode).transpose()?,
            pending_witness: find(keys::PENDING_WITNESS)
                .map(Versioned::decode)
                .transpose()?,
            unconfirmed_start: find(keys::UNCONFIRMED_START)
                .map(Versioned::decode)
                .transpose()?,
            earlier_watermarks,
            upload_size: open_task.compute_upload_size(task.replica_set().replica_count()),
            read_at,
        };
        head.retention = head.compute_retention();
        Ok(Some(head))
    }

    /// Returns the model that an upload to `round` must name, or `None` if the round awaits one.
    pub fn resolve_model(&self, round: RoundNumber, has_models: bool) -> Option<ModelDigest> {
        (self.find_model(round)).or((!has_models).then_some(ModelDigest::NONE))
    }

    /// Returns the model of `round`, or [`ModelDigest::NONE`] if it has none so far.
    pub fn get_model(&self, round: RoundNumber) -> ModelDigest {
        self.find_model(round).unwrap_or_default()
    }

    /// Returns the model record of `round`. Release 0.2 also stored [`ModelDigest::NONE`] in one.
    pub fn find_model(&self, round: RoundNumber) -> Option<ModelDigest> {
        self.models.get(&round).map(|model| model.value.0)
    }

    /// Extends `transaction` to give `round` its model, and to fail if the round has one.
    pub fn put_model(
        transaction: Transaction,
        round: RoundNumber,
        model: ModelDigest,
    ) -> Transaction {
        let key = keys::build_model_key(round);
        (transaction.require_absent(&key)).put(key, RoundModel(model).to_bytes())
    }

    /// Extends `transaction` to record that the log of `round` lacks receipted members.
    pub fn put_lost_round(transaction: Transaction, round: RoundNumber) -> Transaction {
        transaction.put(keys::build_lost_key(round), Bytes::new())
    }

    /// Adds the write of the record of the node `name` to `transaction`.
    pub fn put_node(transaction: Transaction, name: &str, node: NodeRecord) -> Transaction {
        transaction.put(keys::build_node_key(name), node.to_bytes())
    }

    /// Adds the deletion of the record of the node `name` to `transaction`.
    pub fn delete_node(transaction: Transaction, name: &str) -> Transaction {
        transaction.delete(keys::build_node_key(name))
    }

    /// Extends `transaction` to fail if the clock has been written since this snapshot.
    pub fn require_same_clock(&self, transaction: Transaction) -> Transaction {
        transaction.require_version(keys::CLOCK, self.clock.version)
    }

    /// Builds the transaction that replaces the open round's clock, unless that has changed.
    pub fn build_clock_update(&self, clock: RoundTimerRecord) -> Transaction {
        (self.require_same_clock(self.require_open_round())).put(keys::CLOCK, clock.to_bytes())
    }

    /// Returns the lineage, or the default if there is no record.
    pub fn get_lineage(&self) -> Lineage {
        (self.lineage.as_ref()).map_or_else(Lineage::default, |lineage| lineage.value.clone())
    }

    /// Returns the generation of [`Self::get_lineage`].
    pub fn get_generation(&self) -> u64 {
        (self.lineage.as_ref()).map_or(0, |lineage| lineage.value.generation)
    }

    /// Whether `watermark` is of a replaced ledger, and too few replicas stored it for any answer to rest on it.
    pub fn excludes_watermark(&self, watermark: &Watermark) -> bool {
        (self.earlier_watermarks.iter()).any(|record| record.excludes(watermark))
    }

    /// Builds the transaction that replaces the lineage, unless that or the open round has changed.
    pub fn build_lineage_change(&self, lineage: Lineage) -> Transaction {
        self.put_lineage(self.require_open_round(), &lineage)
    }

    /// Extends `transaction` to replace the lineage, and to fail if that has changed.
    pub fn put_lineage(&self, transaction: Transaction, lineage: &Lineage) -> Transaction {
        require_unchanged(transaction, keys::LINEAGE, &self.lineage)
            .put(keys::LINEAGE, lineage.to_bytes())
    }

    /// Whether the pending round is closed, and no witness or pending recovery halts or pauses the epoch.
    pub fn can_finalize(&self) -> bool {
        self.pending_round() < self.open_round()
            && !self.has_ended()
            && self.links.has_epoch_link()
            && self.rollback.is_none()
            && self.pending_witness.is_none()
            && self.unconfirmed_start.is_none()
    }

    /// Whether the clock names `process` as the leader.
    pub fn is_led_by(&self, process: ProcessId) -> bool {
        self.clock.value.leader == Some(process)
    }

    /// Returns the member count of the latest outcome, or 0 before the first.
    pub fn count_last_members(&self) -> u32 {
        (self.last_certificate()).map_or(0, |last| last.statement.members.count)
    }

    /// The round that takes uploads.
    pub fn open_round(&self) -> RoundNumber {
        self.schedule.value.open_round
    }

    /// Returns the parameters in the spec of the open round. A later spec may be pending.
    pub fn get_open_parameters(&self) -> &TaskParameters {
        self.trust.task.for_round(self.open_round()).parameters()
    }

    /// The certificate in [`Self::last_outcome`].
    pub fn last_certificate(&self) -> Option<&Certificate<Outcome>> {
        self.last_outcome.as_ref().map(|outcome| &outcome.value)
    }

    /// The epoch's first round without an outcome.
    pub fn pending_round(&self) -> RoundNumber {
        let end_round = self
            .last_round
            .filter(|_| self.is_final)
            .map(RoundNumber::next);
        end_round
            .into_iter()
            .fold(self.find_uncertified_round(), Ord::max)
    }

    /// The epoch's first round after this head's certificate. Only an ended task has a later pending round.
    pub fn find_uncertified_round(&self) -> RoundNumber {
        let next_round = (self.last_certificate()).map(|last| last.statement.round().next());
        next_round.map_or(self.first_round(), |round| round.max(self.first_round()))
    }

    /// The first round of the chain's last epoch.
    pub fn first_round(&self) -> RoundNumber {
        self.trust.task.parameters().first_round
    }

    /// Whether this snapshot lacks a write that `other` holds. Versions alone do not show that,
    /// because a restore of etcd can raise its revision.
    pub(crate) fn is_behind(&self, other: &Self) -> bool {
        let get_progress = |head: &Self| (head.open_round(), head.clock.value.tick_count);
        let measure_chain =
            |head: &Self| (head.trust.task.links().len(), head.trust.policy_version());
        self.clock.version < other.clock.version
            || get_progress(self) < get_progress(other)
            || self.pending_round() < other.pending_round()
            || self.map.value.version < other.map.value.version
            || self.revocations_version < other.revocations_version
            || measure_chain(self) < measure_chain(other) && other.links.has_epoch_link()
            || (self.rollback.is_none()
                && other.rollback.is_some()
                && !other.links.awaits_recovery())
            || (other.models.range(self.pending_round()..))
                .any(|(&round, model)| self.find_model(round) != Some(model.value.0))
    }

    /// The `previous_digest` of the pending round's outcome.
    pub fn compute_chain_digest(&self) -> Digest {
        if let Some(epoch) = self.trust.task.epoch()
            && epoch.first_round == self.pending_round()
        {
            return epoch.get_previous_digest();
        }
        self.last_certificate()
            .map_or_else(Digest::default, |last| last.statement.digest())
    }

    /// Starts a transaction that applies only while the open round is still open.
    pub fn require_open_round(&self) -> Transaction {
        Transaction::new().require_version(keys::SCHEDULE, self.schedule.version)
    }

    /// Like [`Self::require_open_round`], but also requires the round's model, if it has one. A late
    /// batch therefore cannot join a restored round that has lost the model which its entries signed.
    pub fn require_open_round_and_model(&self) -> Transaction {
        let (round, transaction) = (self.open_round(), self.require_open_round());
        match self.models.get(&round) {
            Some(model) => transaction.require_version(keys::build_model_key(round), model.version),
            None => transaction,
        }
    }

    /// Starts a transaction that applies only while the pending round has no outcome. A late write
    /// therefore never recreates a key of a finished round.
    pub fn require_pending_round(&self) -> Transaction {
        self.require_same_outcome(Transaction::new())
    }

    /// Adds the condition of [`Self::require_pending_round`] to `transaction`.
    pub fn require_same_outcome(&self, transaction: Transaction) -> Transaction {
        require_unchanged(transaction, keys::OUTCOME, &self.last_outcome)
    }

    /// Builds the transaction that closes every round before `open_round`. This one write is the
    /// deadline: it makes every later batch of those rounds fail. A retired task closes all its rounds.
    pub fn build_close(&self, open_round: RoundNumber, mut clock: RoundTimerRecord) -> Transaction {
        let open_round = (self.last_round).map_or(open_round, |last| open_round.max(last.next()));
        // Only the scheduler continues the clock itself.
        if clock.leader.is_none() {
            let closed = &self.clock.value;
            (clock.start_ms, clock.supply) = (closed.start_ms + closed.elapsed_ms, closed.supply);
        }
        put_schedule(
            self.require_open_round(),
            Schedule {
                open_round,
                ..self.schedule.value
            },
            clock,
        )
    }

    /// Builds the transaction that takes or renews the lease of `duty`, unless that has changed.
    pub fn build_lease(&self, duty: Duty, holder: ProcessId) -> Transaction {
        let (key, lease) = (keys::get_lease_key(duty), self.leases.get(&duty).cloned());
        require_unchanged(self.require_pending_round(), key, &lease)
            .put(key, LeaseRecord { holder }.to_bytes())
    }

    /// Extends `transaction` to make `certificate` the latest outcome, and to delete the records of
    /// all earlier rounds. It ends more than the pending round only after a restore.
    ///
    /// Its own round's records are left to [`super::delete_finished_round`]. Every watcher gets an
    /// event for each of them, and would see the outcome only after the last.
    pub fn record_outcome(
        &self,
        transaction: Transaction,
        certificate: &Certificate<Outcome>,
    ) -> Transaction {
        let last_round = certificate.statement.round();
        let mut transaction = delete_leases(self.require_same_outcome(transaction))
            .put(keys::OUTCOME, certificate.to_bytes());
        // No round past the lookahead has been announced, so none has records.
        let unfinished = (self.pending_round().0..last_round.0).take(DESCRIPTOR_LOOKAHEAD as usize);
        let previous = self.last_certificate().map(|last| last.statement.round().0);
        for round in previous.into_iter().chain(unfinished) {
            transaction = transaction.delete_prefix(keys::build_round_prefix(RoundNumber(round)));
        }
        (self.lost_rounds.range(..=last_round))
            .map(|&round| keys::build_lost_key(round))
            .chain(
                self.models
                    .range(..=last_round)
                    .map(|(&round, _)| keys::build_model_key(round)),
            )
            .chain((self.plans.range(..=last_round)).map(|(&round, _)| keys::build_plan_key(round)))
            .chain(
                (self.reservations.range(..=last_round))
                    .map(|(&round, _)| keys::build_reservation_key(round)),
            )
            .take(MAX_DELETIONS_PER_OUTCOME)
            .fold(transaction, Transaction::delete)
    }
}

/// Decodes `records`, whose names are round numbers.
fn decode_by_round<'a, T: Document>(
    records: impl Iterator<Item = (&'a str, &'a Record)>,
) -> Result<BTreeMap<RoundNumber, Versioned<T>>> {
    (records.filter_map(|(round, record)| Some((round.parse().ok()?, record))))
        .map(|(round, record)| Ok((round, Versioned::decode(record)?)))
        .collect()
}

pub(crate) fn require_unchanged<T>(
    transaction: Transaction,
    key: &str,
    record: &Option<Versioned<T>>,
) -> Transaction {
    match record {
        Some(record) => transaction.require_version(key, record.version),
        None => transaction.require_absent(key),
    }
}

/// Extends `transaction` to return every duty to the leader.
pub(crate) fn delete_leases(transaction: Transaction) -> Transaction {
    (Duty::ALL.map(keys::get_lease_key).into_iter()).fold(transaction, Transaction::delete)
}

pub(crate) fn put_schedule(
    transaction: Transaction,
    schedule: Schedule,
    clock: RoundTimerRecord,
) -> Transaction {
    transaction
        .put(keys::SCHEDULE, schedule.to_bytes())
        .put(keys::CLOCK, clock.to_bytes())
}
