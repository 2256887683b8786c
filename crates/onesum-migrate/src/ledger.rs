//! The head of a stopped deployment's ledger, and the transaction that gives it to this release.

use std::collections::{BTreeMap, BTreeSet};

use onesum_protocol::{
    Certificate, Document, MIN_MEMBER_COUNT, ModelDigest, Outcome, RoundNumber, Task, Trust, v1,
};
use onesum_state::StateError;
use onesum_state::ledger::{
    Clock, Head, Lineage, LineageV1, LineageV2, Retention, RoundLog, RoundModel, Schedule,
    Versioned, build_epoch_start, decode_migrated, keys, load_epochs, migrate_decisions,
};
use onesum_storage::{ClusterMap, CommitStatus, Ledger, Record, StoreId};
use tokio::time::Instant;

use crate::error::{ConversionError, Result};
use crate::formats::{ClockV1, ClockV2, EarlierSchedule, RetentionV1, ScheduleV1};
use crate::labels::put_waiting_stores;
use crate::store_records::delete_store_records;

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
    /// The task that the ledger names, at its epoch.
    pub(crate) task: Task,
    schedule_version: u8,
    /// The records under `head/`, in the current formats. They keep their ledger versions.
    records: BTreeMap<String, Record>,
    last_outcome: Option<Outcome>,
    models: BTreeMap<RoundNumber, ModelDigest>,
}

impl LedgerSnapshot {
    /// Reads the ledger of the task of `trust` or of its version 1 predecessor. Returns `None` if it is empty.
    pub async fn read(ledger: &dyn Ledger, trust: &Trust) -> Result<Option<Self>> {
        let (mut records, mut models, mut schedule_version) = (BTreeMap::new(), BTreeMap::new(), 0);
        for mut record in ledger.scan(keys::HEAD_PREFIX, "").await? {
            if record.key == keys::SCHEDULE {
                schedule_version = *record.value.get(Schedule::MAGIC.len()).unwrap_or(&0);
            }
            if let Some(Ok(round)) = record.key.strip_prefix(keys::MODEL_PREFIX).map(str::parse) {
                models.insert(round, Versioned::<RoundModel>::decode(&record)?.value.0);
            }
            convert_record(&mut record)?;
            records.insert(record.key.clone(), record);
        }
        let Some(schedule) = records.get(keys::SCHEDULE) else {
            return Ok(None);
        };
        let schedule = Versioned::<Schedule>::decode(schedule)?.value;
        let parameters = trust.task.parameters();
        let old_task = v1::build_task(parameters).expect("the parameters are those of a task");
        let is_version_1 = schedule.task_digest == old_task.digest();
        let task = match is_version_1 {
            true => old_task,
            false => load_epochs(ledger, trust).await?.task,
        };
        if schedule.task_digest != task.digest() {
            let (ledger, trust) = (schedule.task_digest, task.digest());
            return Err(StateError::WrongTask { ledger, trust }.into());
        }
        let last_outcome = (records.get(keys::OUTCOME))
            .map(Versioned::<Certificate<Outcome>>::decode)
            .transpose()?
            .map(|certificate| certificate.value.statement);
        let next_round = last_outcome.as_ref().map(|last| last.round().next());
        let epoch_start = task.epoch().map(|epoch| epoch.parameters.first_round);
        let log = RoundLog::read(ledger, schedule.open_round, parameters.max_clients).await?;
        Ok(Some(Self {
            is_version_1,
            pending_round: next_round.max(epoch_start).unwrap_or(RoundNumber::FIRST),
            open_round: schedule.open_round,
            member_count: log.count_members(),
            task,
            schedule_version,
            records,
            last_outcome,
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
        let last = self.last_outcome.as_ref();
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

    /// Gives the ledger to this release, with `map`; every earlier release refuses it from then on. A version 1
    /// ledger moves to the task of `trust`. `waiting_ids` are the stores that still lack their label.
    ///
    /// Only the last transaction changes what an earlier release reads. It fails if an aggregator has run
    /// since the snapshot.
    pub async fn migrate_ledger(
        &self,
        ledger: &dyn Ledger,
        trust: &Trust,
        map: &ClusterMap,
        waiting_ids: &BTreeSet<StoreId>,
    ) -> Result<()> {
        let head = self.decode_head(ledger, map).await?;
        let lineage = match self.schedule_version < FIRST_SCHEDULE_WITH_DECISION_VERSIONS {
            true => {
                (migrate_decisions(ledger, &head).await?).ok_or(ConversionError::LedgerInUse)?
            }
            false => head.get_lineage(),
        };
        let mut change = match self.is_version_1 {
            true => build_epoch_start(&head, None, &trust.task),
            // Each node writes its record again when it starts.
            false => (head.build_close(self.open_round, head.clock.value))
                .delete_prefix(keys::NODE_PREFIX),
        };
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

    /// Returns the head that the ledger would have with `map`, and without the nodes' records.
    async fn decode_head(&self, ledger: &dyn Ledger, map: &ClusterMap) -> Result<Head> {
        let map_record = Record {
            key: keys::MAP.to_owned(),
            value: map.encode().into(),
            ..self.records[keys::SCHEDULE].clone()
        };
        let records = (self.records.values())
            .filter(|record| !record.key.starts_with(keys::NODE_PREFIX))
            .chain([&map_record]);
        let records = Vec::from_iter(records);
        let head = Head::decode(ledger, &self.task, &records, Instant::now()).await?;
        Ok(head.ok_or(StateError::EmptyLedger)?)
    }
}

/// Gives `record` the current format, if that has changed.
fn convert_record(record: &mut Record) -> Result<(), StateError> {
    let value = match record.key.as_str() {
        keys::SCHEDULE => decode_migrated::<ScheduleV1, Schedule>(record)
            .or_else(|_| decode_migrated::<EarlierSchedule<2>, _>(record))
            .or_else(|_| decode_migrated::<EarlierSchedule<3>, _>(record))
            .or_else(|_| decode_migrated::<EarlierSchedule<4>, _>(record))
            .or_else(|_| decode_migrated::<EarlierSchedule<5>, _>(record))?
            .value
            .to_bytes(),
        keys::CLOCK => decode_migrated::<ClockV1, Clock>(record)
            .or_else(|_| decode_migrated::<ClockV2, _>(record))?
            .value
            .to_bytes(),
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
