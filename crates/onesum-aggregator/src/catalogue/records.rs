//! This node's copy of the ledger's task records.

use std::sync::Arc;

use onesum_protocol::TaskId;
use onesum_state::catalogue::{TaskRecord, TaskRecords};
use onesum_storage::Version;

/// The ledger's task records, as of one version.
pub(crate) struct LoadedRecords {
    /// The records include every change up to this `catalogue_version`.
    pub version: Option<Version>,
    pub records: TaskRecords,
}

impl LoadedRecords {
    /// Lists every record but the first task's.
    pub fn list_created(&self) -> impl Iterator<Item = (&TaskId, &TaskRecord)> {
        (self.records.iter()).filter(|(_, record)| !record.is_first_task())
    }
}

/// `None` until the ledger has been read.
pub(crate) type RecordSender = tokio::sync::watch::Sender<Option<Arc<LoadedRecords>>>;
