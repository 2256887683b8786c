//! `onesum backup` and `onesum restore`.
//!
//! A backup holds only what the aggregators cannot rebuild: the outcome certificates, the results
//! and the published models as blobs, and the cluster map, the log's state and the ledger's lasting records in a manifest. It holds no
//! secret and no update. Each created task has a subdirectory of the same form, without the records that all tasks share.
//! The catalogue's records and schemas are blobs of the first task.

mod contents;
mod directory;
mod earlier_manifests;
mod manifest;
mod map_search;
mod restore;
mod write;

pub use contents::BackupReport;
pub use manifest::BackupManifest;
pub use restore::{RestoreOptions, RestoreReport};
pub use write::ResultRetention;

impl BackupManifest {
    /// Reads the manifest of the backup in `directory`, which must belong to `task`.
    pub fn read_from(
        directory: &std::path::Path,
        task: &onesum_protocol::Task,
    ) -> Result<Self, crate::AdminError> {
        directory::BackupDirectory::open(directory).read_manifest(task)
    }
}
