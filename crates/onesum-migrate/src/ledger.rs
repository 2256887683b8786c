//! The head of a stopped deployment's ledger, and the transaction that gives it to this release.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use borsh::BorshDeserialize;
use onesum_protocol::{
    Certificate, Document, EpochChain, MIN_MEMBER_COUNT, ModelDigest, Outcome, RoundNumber, Task,
    Trust, Version, v1,
};
use onesum_quorum::LinkRequest;
use onesum_state::StateError;
use onesum_state::ledger::{
    Head, LedgerTrust, Lineage, LineageV1, LineageV2, LinkRecord, Refusals, Retention, RoundLog,
    RoundModel, RoundTimerRecord, Schedule, Versioned, decode_migrated, keys, migrate_decisions,
    put_migrated_start,
};
use onesum_storage::{ClusterMap, CommitStatus, Ledger, Record, StoreId, Transaction};
use tokio::time::Instant;

use crate::error::{ConversionError, Result};
use crate::formats::{BatchV1, BatchV2, RetentionV1, SchedulePrefix};
use crate::labels::put_waiting_stores;
use crate::store_records::{delete_store_records, read_record};

/// The version of the schedule in release 0.4.0.
const LAST_EARLIER_SCHEDULE: u8 = 5;

/// From this version of the schedule on, each revocation has the version that orders it.
const FIRST_SCHEDULE_WITH_DECISION_VERSIONS: u8 = 4;

/// The progress of a ledger that any release wrote.
#[derive(Clone, Debug)]
pub struct LedgerSnapshot {
    /// Whether the ledger names the task of protocol version 1, which no aggregator of this release runs.
    pub is_version_1: bool,
    /// The first round without an outcome.
    pub pending_round: RoundNumber,
    /// The round that takes uploads.
    pub open_round: RoundNumber,
    /// The members of `open_round`.
    pub member_count: u32,
    /// The certificate of the latest finished round.
    pub last_outcome: Option<Certificate<Outcome>>,
    /// The task that the ledger names, at its epoch.
    pub task: Task,
    schedule_version: u8,
    /// The records under `head/`, with the lineage and the retention in the current formats.
    records: BTreeMap<String, Record>,
    models: BTreeMap<RoundNumber, ModelDigest>,
}

impl LedgerSnapshot {
    /// Reads the ledger of the task of `trust` or of its version 1 predecessor. Returns `None` if it is empty.
    pub async fn read(ledger: &dyn Ledger, trust: &Trust) -> Result<Option<Self>> {
        let (mut records, mut models) = (BTreeMap::new(), BTreeMap::new());
        for mut record in ledger.scan(keys::HEAD_PREFIX, "").await? {
            if let Some(Ok(round)) = record.key.strip_prefix(keys::MODEL_PREFIX).map(str::parse) {
                models.insert(round, Versioned::<RoundModel>::decode(&record)?.value.0);
            }
            convert_record(&mut record)?;
            records.insert(record.key.clone(), record);
        }
        let Some(schedule) = records.get(keys::SCHEDULE) else {
            return Ok(None);
        };
        let schedule = SchedulePrefix::deserialize(&mut &schedule.value[..])
            .ok()
            .filter(|schedule| schedule.magic == Schedule::MAGIC)
            .ok_or_else(|| StateError::CorruptRecord {
                key: keys::SCHEDULE.into(),
                reason: "it is not a schedule record".into(),
            })?;
        let (parameters, open_round) = (trust.task.parameters(), schedule.open_round);
        let (task, member_count) = if schedule.version > LAST_EARLIER_SCHEDULE {
            let head = Head::read_required(ledger, &LedgerTrust::new(trust.clone())).await?;
            let log = RoundLog::read(ledger, open_round, parameters.max_clients).await?;
            (head.trust.task.clone(), log.count_members())
        } else {
            let task = read_earlier_task(ledger, trust, &schedule).await?;
            (task, count_earlier_members(ledger, open_round).await?)
        };
        let last_outcome = (records.get(keys::OUTCOME))
            .map(Versioned::<Certificate<Outcome>>::decode)
            .transpose()?
            .map(|certificate| certificate.value);
        let next_round = (last_outcome.as_ref()).map(|last| last.statement.round().next());
        let epoch_start = task.epoch().map(|epoch| epoch.first_round);
        Ok(Some(Self {
            is_version_1: task.version() == Version::V1,
            pending_round: next_round.max(epoch_start).unwrap_or(RoundNumber::FIRST),
            open_round,
            member_count,
            last_outcome,
            task,
            schedule_version: schedule.version,
            records,
            models,
        }))
    }

    /// Whether this release can use the ledger, and no earlier one.
    pub fn is_migrated(&self) -> bool {
        self.schedule_version == Schedule::VERSION
    }

    /// Whether the trainer assigns models, if the rounds show it. One device could make a round of
    /// release 0.2.0 have no model, so only a full cohort shows that there are none.
    pub fn infer_has_models(&self) -> Option<bool> {
        let last = self.last_outcome.as_ref().map(|last| &last.statement);
        let mut models = (self.models.values()).chain(last.map(|last| &last.model_digest));
        if models.any(|&model| model != ModelDigest::NONE) {
            return Some(true);
        }
        let last_count = last.map_or(0, |last| last.members.count);
        (last_count.max(self.member_count) >= MIN_MEMBER_COUNT).then_some(false)
    }

    /// Returns the last round that has a model and has not closed.
    pub fn find_last_assigned_round(&self) -> Option<RoundNumber> {
        let mut models = self.models.range(self.open_round..);
        (models.rfind(|&(_, &model)| model != ModelDigest::NONE)).map(|(&round, _)| round)
    }

    /// Whether an aggregator wrote the round's clock between `earlier` and this snapshot.
    pub fn has_clock_changed(&self, earlier: &Self) -> bool {
        let find_version = |one: &Self| one.records.get(keys::CLOCK).map(|clock| clock.version);
        find_version(self) != find_version(earlier)
    }

    /// Gives the ledger to this release, with `map` and the pending `genesis`, and deletes the records of its
    /// rounds. Every earlier release refuses it from then on. A version 1 ledger moves to the task of `trust`.
    /// `waiting_ids` are the stores that still lack their label.
    ///
    /// Only the last transaction changes what an earlier release reads. It fails if an aggregator has run
    /// since the snapshot.
    pub async fn migrate_ledger(
        &self,
        ledger: &dyn Ledger,
        trust: &Trust,
        map: &ClusterMap,
        genesis: &LinkRequest,
        waiting_ids: &BTreeSet<StoreId>,
    ) -> Result<()> {
        let head = self.decode_head(trust, map)?;
        let lineage = match self.schedule_version < FIRST_SCHEDULE_WITH_DECISION_VERSIONS {
            true => {
                (migrate_decisions(ledger, &head).await?).ok_or(ConversionError::LedgerInUse)?
            }
            false => head.get_lineage(),
        };
        // Each node writes its record again when it starts. The open round has no receipts, so it starts anew.
        let mut change = put_migrated_start(
            Transaction::new(),
            &head.trust.task,
            head.open_round(),
            genesis,
        )
        .require_version(keys::SCHEDULE, head.schedule.version)
        .put(keys::CLOCK, head.clock.value.to_bytes())
        .delete_prefix(keys::NODE_PREFIX);
        if let Some(record) = self.records.get(keys::RETENTION) {
            change = change.put(keys::RETENTION, record.value.clone());
        }
        let change = delete_store_records(head.put_lineage(change, &lineage));
        let change = put_waiting_stores(change, map, waiting_ids).put(keys::MAP, map.encode());
        match ledger.commit(head.require_same_clock(change)).await? {
            CommitStatus::Conflict => Err(ConversionError::LedgerInUse),
            _ => Ok(()),
        }
    }

    pub(crate) fn decode_lineage(&self) -> Result<Lineage> {
        let lineage = self.records.get(keys::LINEAGE).map(Versioned::decode);
        Ok(lineage
            .transpose()?
            .map_or_else(Lineage::default, |record| record.value))
    }

    /// Returns the head that the ledger would have with `map`, before it gets its genesis.
    fn decode_head(&self, trust: &Trust, map: &ClusterMap) -> Result<Head> {
        let schedule = Schedule {
            task_id: trust.task.id(),
            open_round: self.open_round.max(trust.task.parameters().first_round),
        };
        let links = LinkRecord::new(self.task.to_chain(), None);
        let clock = RoundTimerRecord::start(Duration::from_secs(map.task.round_seconds.into()));
        let replace_record = |(key, value): (&str, Vec<u8>)| Record {
            key: key.to_owned(),
            value: value.into(),
            ..self
                .records
                .get(key)
                .unwrap_or(&self.records[keys::SCHEDULE])
                .clone()
        };
        let replaced = [
            (keys::SCHEDULE, schedule.to_bytes()),
            (keys::CLOCK, clock.to_bytes()),
            (keys::LINKS, links.to_bytes()),
            (keys::MAP, map.encode()),
        ]
        .map(replace_record);
        let kept = [keys::LINEAGE, keys::OUTCOME]
            .into_iter()
            .filter_map(|key| self.records.get(key));
        let records = Vec::from_iter(replaced.iter().chain(kept));
        let head = Head::decode(&LedgerTrust::new(trust.clone()), &records, Instant::now())?;
        Ok(head.ok_or(StateError::EmptyLedger)?)
    }
}

/// Returns the task of `trust` at the epoch of an earlier release's ledger, or its version 1 predecessor.
async fn read_earlier_task(
    ledger: &dyn Ledger,
    trust: &Trust,
    schedule: &SchedulePrefix,
) -> Result<Task> {
    let chain: Option<EpochChain> = read_record(ledger, keys::LEGACY_EPOCHS).await?;
    let version_1_task = v1::build_task(trust.task.parameters()).ok();
    let task = match version_1_task.filter(|task| task.digest() == schedule.task_digest) {
        Some(task) => task,
        None => {
            (trust.with_epochs(&chain.unwrap_or_default()))
                .map_err(StateError::from)?
                .task
        }
    };
    if schedule.task_digest != task.digest() {
        let (ledger, trust) = (schedule.task_digest, task.digest());
        return Err(StateError::WrongTask { ledger, trust }.into());
    }
    Ok(task)
}

/// Counts the devices in an earlier release's log of `round`.
async fn count_earlier_members(ledger: &dyn Ledger, round: RoundNumber) -> Result<u32> {
    let mut device_ids = BTreeSet::new();
    for record in ledger.scan(&keys::build_log_prefix(round), "").await? {
        let entries = match BatchV1::from_bytes(&record.value) {
            Ok(batch) => batch.entries,
            Err(_) if Refusals::from_bytes(&record.value).is_ok() => continue,
            Err(_) => (Versioned::<BatchV2>::decode(&record)?.value.members)
                .map_or_else(Vec::new, |(_, entries)| entries),
        };
        device_ids.extend(entries.iter().map(|entry| entry.0.device_id()));
    }
    Ok(device_ids.len() as u32)
}

/// Gives `record` the current format, if that has changed.
fn convert_record(record: &mut Record) -> Result<(), StateError> {
    let value = match record.key.as_str() {
        keys::LINEAGE => decode_migrated::<LineageV1, Lineage>(record)
            .or_else(|_| decode_migrated::<LineageV2, _>(record))?
            .value
            .to_bytes(),
        keys::RETENTION => (decode_migrated::<RetentionV1, Retention>(record)?.value).to_bytes(),
        _ => return Ok(()),
    };
    record.value = value.into();
    Ok(())
}
