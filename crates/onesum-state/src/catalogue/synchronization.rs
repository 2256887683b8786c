//! Brings the records up to a state of the replicas' log. Aggregators and commands both do so.

use onesum_protocol::Trust;
use onesum_quorum::{Quorum, VerifiedState};
use onesum_storage::{BlobStore, Ledger};

use super::merge::{build_first_version, list_changed_records, list_incomplete_records};
use super::schemas::copy_schemas;
use super::storage::{import_records, read_records, store_record};
use crate::error::Result;
use crate::ledger::LedgerTrust;
use crate::recovery::{archive_log_state, fetch_task_summaries, record_log_state};
use crate::task_record::{TaskRecord, TaskRecords};

/// All parts are the first task's.
pub struct CatalogueWriter<'a> {
    /// The trust file, and the ledger's links.
    pub trust: &'a LedgerTrust,
    /// The ledger that holds the records.
    pub ledger: &'a dyn Ledger,
    /// The stores that hold the records.
    pub blobs: &'a BlobStore,
    /// The replicas whose log the records follow.
    pub quorum: &'a Quorum,
}

impl CatalogueWriter<'_> {
    /// Merges the records of the ledger and the stores with the latest state that the quorum has shown, and
    /// with the tasks' ledger marks. Returns the result.
    pub async fn synchronize_records(&self) -> Result<TaskRecords> {
        let records = import_records(self.ledger, self.blobs).await?;
        let Some(state) = self.quorum.get_state() else {
            return Ok(records);
        };
        let mut changed = list_changed_records(&records, state.certified());
        for record in list_incomplete_records(&records, state.certified()) {
            let trust = state.to_trust(self.trust.file())?;
            changed.extend(self.complete_record(&trust, record).await?);
        }
        if changed.is_empty() {
            return Ok(records);
        }
        self.store_changes(&state, &changed).await?;
        read_records(self.ledger).await
    }

    /// Stores `state`, and then the `records` that follow from it.
    pub async fn store_changes(&self, state: &VerifiedState, records: &[TaskRecord]) -> Result<()> {
        // What a device has seen must outlast the loss of a replica, and be in the base of a recovery.
        self.quorum.relay_state(state).await?;
        record_log_state(self.ledger, self.trust, self.quorum).await?;
        archive_log_state(self.ledger, self.blobs).await?;
        copy_schemas(self.ledger, self.blobs, records).await?;
        for record in records {
            store_record(self.ledger, self.blobs, record).await?;
        }
        Ok(())
    }

    /// Returns the incomplete `record` with the first spec from its task's ledger marks, if one has that.
    async fn complete_record(
        &self,
        trust: &Trust,
        mut record: TaskRecord,
    ) -> Result<Option<TaskRecord>> {
        let summaries =
            fetch_task_summaries(self.quorum, trust, record.latest_definition()).await?;
        let first = (summaries.into_iter()).find_map(|marked| marked.task?.first_definition);
        let Some(definition) = first else {
            tracing::error!(
                task = record.name(),
                "the task's first spec is lost; restore a backup from after its creation"
            );
            return Ok(None);
        };
        record.insert_version(&build_first_version(definition));
        Ok(Some(record))
    }
}
