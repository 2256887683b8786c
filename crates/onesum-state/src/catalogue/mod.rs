//! What the deployment keeps of each created task, also after the replicas' log has deleted it.
//!
//! A record follows the log, and is in the stores before it is in the ledger. So a ledger that has lost it
//! gets it back, and a task is deleted from the log only once its record has the last outcome and the
//! retention boundary.

mod ended;
mod history;
mod merge;
mod schemas;
mod storage;
mod synchronization;
#[cfg(test)]
mod tests;

use onesum_protocol::TaskId;
use onesum_protocol::catalogue::{TaskEntry, TaskPhase};
use onesum_storage::ClusterMap;

pub use self::ended::{archive_task, open_task};
pub use self::history::TaskHistory;
pub use self::merge::{list_changed_records, list_deleted_tasks, list_incomplete_records};
pub use self::schemas::{build_schema_directory, list_missing_schemas};
pub use self::storage::{
    archive_record, import_records, is_record_superseded, read_records, store_record,
};
pub use self::synchronization::CatalogueWriter;
use crate::ledger::select_settings;
pub use crate::task_record::{TaskRecord, TaskRecords};

impl TaskRecord {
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
