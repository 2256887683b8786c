//! Reads and writes the records. Each write merges, so no copy replaces a fact that another has.

use onesum_protocol::{Document, TaskId};
use onesum_storage::{BlobError, BlobName, BlobStore, CommitStatus, Ledger, Transaction};

use super::schemas::{copy_schemas, delete_unused_schemas};
use crate::blobs::{CATALOGUE, SCHEMAS};
use crate::error::{Result, StateError};
use crate::ledger::{Versioned, keys};
use crate::task_record::{TaskRecord, TaskRecords};

/// Each conflict is the write of a later record, or of a step of the task's end.
pub(super) const MAX_ATTEMPT_COUNT: usize = 16;

impl TaskRecord {
    /// Returns the name under which [`archive_record`] writes this record.
    pub fn build_blob_name(&self) -> BlobName {
        BlobName {
            directory: self.build_directory(),
            digest: blake3::hash(&self.to_bytes()).into(),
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

fn build_task_directory(task_id: TaskId) -> String {
    format!("{CATALOGUE}/{:.32}", task_id.to_string())
}

/// Reads the ledger's records. It skips one that is damaged or lacks its first spec, which
/// [`import_records`] then replaces.
pub async fn read_records(ledger: &dyn Ledger) -> Result<TaskRecords> {
    let stored = ledger.scan(keys::CATALOGUE_PREFIX, "").await?;
    let records = stored.iter().filter_map(|record| {
        let decoded = Versioned::<TaskRecord>::decode(record);
        decoded
            .inspect_err(|error| tracing::error!(%error, "skipping a task's record"))
            .ok()
    });
    Ok((records.filter(|record| record.value.has_first_version()))
        .map(|record| (record.value.compute_id(), record.value))
        .collect())
}

/// Writes `record` to the first task's `blobs`, or to those of a backup.
pub async fn archive_record(blobs: &BlobStore, record: &TaskRecord) -> Result<BlobName> {
    Ok(blobs
        .put(&record.build_directory(), record.to_bytes().into())
        .await?)
}

/// Merges `record` with the ledger's, and writes the result to the first task's `blobs` and then to `ledger`.
/// Returns that result.
pub async fn store_record(
    ledger: &dyn Ledger,
    blobs: &BlobStore,
    record: &TaskRecord,
) -> Result<TaskRecord> {
    merge_record(ledger, Some(blobs), record).await
}

/// Like [`store_record`]. Without `blobs`, the stores get the result from the next [`import_records`].
pub(super) async fn merge_record(
    ledger: &dyn Ledger,
    blobs: Option<&BlobStore>,
    record: &TaskRecord,
) -> Result<TaskRecord> {
    let key = keys::build_catalogue_key(record.compute_id());
    for _ in 0..MAX_ATTEMPT_COUNT {
        let stored = ledger.get(&key).await?;
        let held = (stored.as_ref()).and_then(|held| TaskRecord::from_bytes(&held.value).ok());
        let merged = (held.as_ref()).map_or_else(|| record.clone(), |held| held.merge(record));
        if let Some(blobs) = blobs {
            archive_record(blobs, &merged).await?;
        }
        let condition = match &stored {
            _ if held.as_ref() == Some(&merged) => return Ok(merged),
            Some(stored) => Transaction::new().require_version(&key, stored.version),
            None => Transaction::new().require_absent(&key),
        };
        let put = (condition.put(&key, merged.to_bytes())).put(keys::CATALOGUE, Vec::new());
        if ledger.commit(put).await? != CommitStatus::Conflict {
            return Ok(merged);
        }
    }
    Err(StateError::LedgerContended)
}

/// Makes `ledger` and the first task's `blobs` both hold the merge of their records of each task, and the
/// schemas that those need. Returns the records.
pub async fn import_records(ledger: &dyn Ledger, blobs: &BlobStore) -> Result<TaskRecords> {
    let (records, mut names) = (read_records(ledger).await?, blobs.list(CATALOGUE).await?);
    names.retain(|name| !name.directory.starts_with(SCHEMAS));
    let held_names = Vec::from_iter(records.values().map(TaskRecord::build_blob_name));
    for (record, name) in records.values().zip(&held_names) {
        if !names.contains(name) {
            store_record(ledger, blobs, record).await?;
        }
    }
    names.retain(|name| !held_names.contains(name));
    for name in &names {
        let is_superseded = (held_names.iter()).any(|held| is_record_superseded(name, held));
        let is_obsolete = match blobs
            .get(name)
            .await
            .map(|one| TaskRecord::from_bytes(&one))
        {
            Ok(Ok(record)) => {
                store_record(ledger, blobs, &record)
                    .await?
                    .build_blob_name()
                    != *name
            }
            // It is corrupt, or a later record has replaced it since the listing.
            Err(BlobError::NotFound(_)) => is_superseded,
            _ if is_superseded => false,
            Ok(Err(error)) => return Err(error.into()),
            Err(error) => return Err(error.into()),
        };
        if is_obsolete && let Err(error) = blobs.delete(name).await {
            tracing::debug!(%error, "cannot delete a superseded task record");
        }
    }
    let records = match names.is_empty() {
        true => records,
        false => read_records(ledger).await?,
    };
    copy_schemas(ledger, blobs, records.values()).await?;
    delete_unused_schemas(ledger, &records).await?;
    Ok(records)
}

/// Whether `name` and `other` are records of one task, and `name` is of no later state.
pub fn is_record_superseded(name: &BlobName, other: &BlobName) -> bool {
    let get_task = |name: &BlobName| Some(name.directory.rsplit_once('/')?.0.to_owned());
    name.directory.starts_with(CATALOGUE)
        && !name.directory.starts_with(SCHEMAS)
        && get_task(name) == get_task(other)
        && name.directory <= other.directory
}
