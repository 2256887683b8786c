//! What the deployment keeps of each created task, also after the replicas' log has deleted it.
//!
//! A record follows the log, and is in the stores before it is in the ledger. So a ledger that has lost it
//! gets it back, and a task is deleted from the log only once its record has the last outcome.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use onesum_protocol::catalogue::{TaskEntry, TaskPhase, TaskVersion};
use onesum_protocol::{
    Certificate, Digest, Document, Outcome, RoundNumber, RoundSettings, TaskDefinition, TaskId,
    Trust,
};
use onesum_quorum::{CertifiedState, TaskPlan};
use onesum_storage::{
    BlobError, BlobName, BlobStore, CheckpointStore, ClusterMap, CommitStatus, Ledger, Transaction,
};

use crate::blobs::{
    BATCHES, CATALOGUE, CHECKPOINTS, RESULTS, SCHEMAS, build_outcome_directory, needs_repair,
};
use crate::certificates::find_latest_certificate;
use crate::error::{Result, StateError};
use crate::ledger::{Head, Versioned, keys, open_later_task, select_settings};

/// Each conflict is the write of a later record, or of a step of the task's end.
const MAX_ATTEMPT_COUNT: usize = 16;

/// The records of a deployment.
pub type TaskRecords = BTreeMap<TaskId, TaskRecord>;

/// One created task, or the first task once it has been reshaped.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TaskRecord {
    /// The `recovery_count` and `log_index` of the state that last changed the record. The later record wins.
    pub log_position: (u32, u64),
    /// Each spec, oldest first. It is never empty.
    #[borsh(deserialize_with = "read_versions")]
    pub versions: Vec<TaskVersion>,
    /// The settings with which the delegate created the task.
    pub round_settings: RoundSettings,
    /// Set once the task is retired.
    pub last_round: Option<RoundNumber>,
    /// Whether the task has no round left, or the log no longer has it.
    pub has_ended: bool,
    /// The last outcome of a task that has ended.
    pub last_outcome: Option<Certificate<Outcome>>,
}

impl Document for TaskRecord {
    const NAME: &'static str = "task record";
    const MAGIC: [u8; 4] = *b"1SLT";
}

fn read_versions(reader: &mut impl std::io::Read) -> std::io::Result<Vec<TaskVersion>> {
    Some(Vec::deserialize_reader(reader)?)
        .filter(|versions| !versions.is_empty())
        .ok_or_else(|| std::io::Error::other("versions is empty"))
}

impl TaskRecord {
    /// The definition with the latest spec.
    pub fn latest_definition(&self) -> &TaskDefinition {
        &self.versions[self.versions.len() - 1].definition
    }

    /// Whether this is the first task's record, of which only `versions` count.
    pub fn is_first_task(&self) -> bool {
        self.latest_definition().is_first_task()
    }

    /// The task's name.
    pub fn name(&self) -> &str {
        &self.latest_definition().spec.name
    }

    /// Computes the task's id.
    pub fn compute_id(&self) -> TaskId {
        self.latest_definition().compute_id()
    }

    /// Returns the task's trust, under the chain of `first_trust`.
    pub fn derive_trust(&self, first_trust: &Trust) -> Result<Trust> {
        Ok(first_trust.for_versions(&self.versions)?)
    }

    /// Describes the task to devices, with the settings in force under `map`.
    pub fn to_entry(&self, map: &ClusterMap) -> TaskEntry {
        let task_id = self.compute_id();
        TaskEntry {
            name: self.name().to_owned(),
            task_id,
            state: TaskPhase::new(self.last_round.is_some(), self.has_ended),
            last_round: self.last_round,
            round_settings: select_settings(map, task_id, Some(self.round_settings)),
            versions: self.versions.clone(),
        }
    }

    /// The padding makes the order of one task's directories that of its records.
    fn build_directory(&self) -> String {
        let (recovery_count, log_index) = self.log_position;
        format!(
            "{}/{recovery_count:010}-{log_index:020}",
            build_task_directory(self.compute_id())
        )
    }
}

/// Names the directory of a schema, among the first task's blobs.
pub fn build_schema_directory(schema_digest: Digest) -> String {
    format!(
        "{SCHEMAS}/{schema_digest:.32}",
        schema_digest = schema_digest.to_string()
    )
}

fn build_task_directory(task_id: TaskId) -> String {
    format!("{CATALOGUE}/{:.32}", task_id.to_string())
}

/// Returns the record with the id `name_or_id`, or else the latest with that name.
pub fn find_record<'a>(records: &'a TaskRecords, name_or_id: &str) -> Option<&'a TaskRecord> {
    let named = records
        .values()
        .filter(|record| record.name() == name_or_id);
    (name_or_id
        .parse()
        .ok()
        .and_then(|digest| records.get(&TaskId(digest))))
    .or_else(|| {
        named.max_by_key(|record| {
            (
                !record.has_ended,
                record.latest_definition().created_task_count,
            )
        })
    })
}

/// Returns the records that the verified state `certified` adds to `records`, or changes.
pub fn list_changed_records(records: &TaskRecords, certified: &CertifiedState) -> Vec<TaskRecord> {
    let state = &certified.state;
    let log_position = (state.recovery_count, state.log_index);
    let live = state.tasks.iter().filter_map(|(task_id, task)| {
        let held = records.get(task_id);
        let plan = &task
            .plan
            .clone()
            .or_else(|| Some(plan_original_spec(held?)))?;
        let mut versions = held.map(|held| held.versions.clone()).unwrap_or_default();
        if versions.last().map(|last| &last.definition) != Some(&plan.definition) {
            let undescribed = task.next_round.advance_by(task.descriptors.len() as u64);
            let described = task.descriptors.iter().filter_map(|one| match task.plan {
                Some(_) => Some((one.round, task.find_definition(one.round)?)),
                None => Some((one.round, plan.definition.clone())),
            });
            for (round, definition) in described.chain([(undescribed, plan.definition.clone())]) {
                if versions
                    .last()
                    .is_none_or(|last| last.definition != definition)
                {
                    let first_round = if versions.is_empty() && task.is_created() {
                        RoundNumber::FIRST
                    } else {
                        round
                    };
                    versions.push(TaskVersion {
                        first_round,
                        definition,
                    });
                }
            }
        }
        let last_outcome = certified.outcomes.get(task_id).filter(|_| task.has_ended());
        let record = TaskRecord {
            log_position: held.map_or(log_position, |held| held.log_position),
            versions,
            round_settings: plan.round_settings,
            last_round: task.last_round,
            has_ended: task.has_ended() && task.is_created(),
            // Another quorum may have signed the copy that the record has.
            last_outcome: (held.and_then(|held| held.last_outcome.as_ref()))
                .filter(|held| Some(&held.statement) == last_outcome.map(|last| &last.statement))
                .or(last_outcome)
                .cloned(),
        };
        held.is_none_or(|held| *held != record && held.log_position < log_position)
            .then_some(record)
    });
    // A recovery from a state before its creation drops a task.
    let dropped = records.iter().filter(|(task_id, held)| {
        !held.has_ended && held.log_position < log_position && !state.tasks.contains_key(task_id)
    });
    let dropped = dropped.map(|(_, held)| TaskRecord {
        has_ended: true,
        ..held.clone()
    });
    (live.chain(dropped))
        .map(|record| TaskRecord {
            log_position,
            ..record
        })
        .collect()
}

/// A recovery from a state before the first task's reshapes returns that task to the trust file's spec.
fn plan_original_spec(record: &TaskRecord) -> TaskPlan {
    let mut definition = record.latest_definition().clone();
    definition.spec.version = 1;
    TaskPlan {
        definition,
        previous_spec: None,
        round_settings: record.round_settings,
    }
}

/// Reads the ledger's records. It skips one that is damaged, which [`import_records`] then replaces.
pub async fn read_records(ledger: &dyn Ledger) -> Result<TaskRecords> {
    let stored = ledger.scan(keys::CATALOGUE_PREFIX, "").await?;
    let records = stored.iter().filter_map(|record| {
        let decoded = Versioned::<TaskRecord>::decode(record);
        decoded
            .inspect_err(|error| tracing::error!(%error, "skipping a task's record"))
            .ok()
    });
    Ok(records
        .map(|record| (record.value.compute_id(), record.value))
        .collect())
}

/// Writes `record` to the first task's `blobs`, or to those of a backup.
pub async fn archive_record(blobs: &BlobStore, record: &TaskRecord) -> Result<BlobName> {
    Ok(blobs
        .put(&record.build_directory(), record.to_bytes().into())
        .await?)
}

/// Writes `record` to the first task's `blobs` and then to `ledger`, unless that has it or a later one.
pub async fn store_record(
    ledger: &dyn Ledger,
    blobs: &BlobStore,
    record: &TaskRecord,
) -> Result<()> {
    let task_id = record.compute_id();
    let key = format!("{}{task_id}", keys::CATALOGUE_PREFIX);
    archive_record(blobs, record).await?;
    for _ in 0..MAX_ATTEMPT_COUNT {
        let stored = ledger.get(&key).await?;
        let held = (stored.as_ref()).and_then(|held| TaskRecord::from_bytes(&held.value).ok());
        let condition = match (&stored, held) {
            (_, Some(held)) if held.log_position >= record.log_position => return Ok(()),
            (Some(stored), _) => Transaction::new().require_version(&key, stored.version),
            (None, _) => Transaction::new().require_absent(&key),
        };
        let put = (condition.put(&key, record.to_bytes())).put(keys::CATALOGUE, Vec::new());
        if ledger.commit(put).await? != CommitStatus::Conflict {
            return Ok(());
        }
    }
    Err(StateError::LedgerContended)
}

/// Makes `ledger` and the first task's `blobs` both hold the later of their records of each task, and returns those.
pub async fn import_records(ledger: &dyn Ledger, blobs: &BlobStore) -> Result<TaskRecords> {
    let (records, mut names) = (read_records(ledger).await?, blobs.list(CATALOGUE).await?);
    names.retain(|name| !name.directory.starts_with(SCHEMAS));
    let held = BTreeMap::from_iter(
        records
            .iter()
            .map(|(&task_id, record)| (build_task_directory(task_id), record.build_directory())),
    );
    let find_held = |name: &BlobName| held.get(name.directory.rsplit_once('/')?.0);
    let mut is_changed = false;
    for name in names
        .iter()
        .filter(|name| find_held(name) < Some(&name.directory))
    {
        match blobs.get(name).await {
            // A later record has replaced it since the listing.
            Err(BlobError::NotFound(_)) => {}
            content => store_record(ledger, blobs, &TaskRecord::from_bytes(&content?)?).await?,
        }
        is_changed = true;
    }
    let directories =
        std::collections::BTreeSet::from_iter(names.iter().map(|name| &name.directory));
    for record in
        (records.values()).filter(|record| !directories.contains(&record.build_directory()))
    {
        store_record(ledger, blobs, record).await?;
    }
    for name in names
        .iter()
        .filter(|name| find_held(name) > Some(&name.directory))
    {
        if let Err(error) = blobs.delete(name).await {
            tracing::debug!(%error, "cannot delete a superseded task record");
        }
    }
    match is_changed {
        true => read_records(ledger).await,
        false => Ok(records),
    }
}

/// Like [`open_later_task`]. If the task has ended, its head then has the last outcome, the stores have that
/// certificate, and no record of a round remains. `ledger`, `blobs` and `trust` are the task's.
pub async fn open_task(
    ledger: &dyn Ledger,
    blobs: &BlobStore,
    trust: &Trust,
    record: &TaskRecord,
) -> Result<Option<Head>> {
    for _ in 0..MAX_ATTEMPT_COUNT {
        let Some(head) = open_later_task(ledger, trust, record.round_settings).await? else {
            return Ok(None);
        };
        blobs.stores().apply_map(&head.map.value)?;
        // The log deleted the task while no record here followed it, so only the stores have its outcomes.
        let stored = match record.has_ended && record.last_outcome.is_none() {
            true => find_latest_certificate(blobs, &head.trust.task, head.pending_round()).await?,
            false => None,
        };
        let stored = stored.filter(|last| last.verify(&head.trust.task).is_ok());
        let transaction = match record.last_round {
            _ if !record.has_ended => None,
            Some(last_round) if head.last_round.is_none() => {
                Some(head.build_retirement(last_round))
            }
            _ => head.build_end(record.last_outcome.as_ref().or(stored.as_ref())),
        };
        let Some(transaction) = transaction else {
            return Ok(Some(head));
        };
        archive_last_outcomes(blobs, &head, record).await?;
        let _read_back = ledger.commit(transaction).await?;
    }
    Err(StateError::LedgerContended)
}

/// Archives the last outcome of an ended task, and deletes its checkpoints and expired results. The log
/// may then delete the task. `head` is the result of [`open_task`].
pub async fn archive_task(blobs: &BlobStore, head: &Head, record: &TaskRecord) -> Result<()> {
    archive_last_outcomes(blobs, head, record).await?;
    let store = CheckpointStore::new(blobs.stores().clone());
    for directory in [CHECKPOINTS, BATCHES, RESULTS] {
        let is_obsolete = |name: &_| directory != RESULTS || !needs_repair(head, name);
        if let Err(error) = store.delete_where(directory, is_obsolete).await {
            tracing::debug!(%error, directory, "a store keeps blobs of an ended task");
        }
    }
    Ok(())
}

async fn archive_last_outcomes(blobs: &BlobStore, head: &Head, record: &TaskRecord) -> Result<()> {
    let recorded = head.last_certificate();
    let unrecorded = (record.last_outcome.iter())
        .filter(|last| recorded.is_none_or(|held| held.statement != last.statement));
    for certificate in recorded.into_iter().chain(unrecorded) {
        let directory = build_outcome_directory(certificate.statement.round());
        blobs.put(&directory, certificate.to_bytes().into()).await?;
    }
    Ok(())
}
