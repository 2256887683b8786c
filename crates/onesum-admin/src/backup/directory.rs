//! The files of a backup.

use std::collections::BTreeSet;
use std::fs::{self, File, TryLockError};
use std::path::{Path, PathBuf};

use onesum_fs::{create_durable_directory, ignore_not_found, replace_file};
use onesum_protocol::{Task, v1};
use onesum_state::blobs::{
    CATALOGUE, COMMITMENTS, OUTCOMES, RESULTS, build_outcome_group_directory,
};
use onesum_state::catalogue::TaskRecord;
use onesum_state::ledger::build_task_prefix;
use onesum_storage::{BlobName, BlobStore};

use super::manifest::BackupManifest;
use crate::error::{AdminError, Result};

const MANIFEST_FILE: &str = "backup.bin";
const LOCK_FILE: &str = "backup.lock";
const BLOB_DIRECTORY: &str = "blobs";

pub(super) struct BackupDirectory {
    path: PathBuf,
    pub blobs: BlobStore,
}

impl BackupDirectory {
    /// Creates no file.
    pub fn open(path: &Path) -> Self {
        Self {
            path: path.to_owned(),
            blobs: BlobStore::open_directory(&path.join(BLOB_DIRECTORY)),
        }
    }

    /// Opens the backup of a created task inside this one.
    pub fn open_task(&self, record: &TaskRecord) -> Self {
        Self::open(&self.path.join(build_task_prefix(record.compute_id())))
    }

    pub fn exists(&self) -> bool {
        self.path.exists()
    }

    pub fn has_manifest(&self) -> bool {
        self.path.join(MANIFEST_FILE).exists()
    }

    /// Creates the directory, and excludes other writers until the result is dropped.
    pub fn acquire_lock(&self) -> Result<File> {
        let file = create_durable_directory(&self.path)
            .and_then(|()| File::create(self.path.join(LOCK_FILE)))
            .map_err(|error| self.describe_error(error))?;
        match file.try_lock() {
            Ok(()) => Ok(file),
            Err(TryLockError::WouldBlock) => Err(self.describe_error(
                "another `onesum backup` is writing it; repeat this command when that has ended",
            )),
            Err(TryLockError::Error(error)) => Err(self.describe_error(error)),
        }
    }

    /// Fails if the backup belongs to another task than `task`.
    pub fn find_manifest(&self, task: &Task) -> Result<Option<BackupManifest>> {
        let bytes = ignore_not_found(fs::read(self.path.join(MANIFEST_FILE)));
        let Some(bytes) = bytes.map_err(|error| self.describe_error(error))? else {
            return Ok(None);
        };
        let manifest = BackupManifest::decode_file(&bytes)
            .map_err(|error| self.describe_error(format!("{MANIFEST_FILE}: {error}")))?;
        // A task that was migrated in round 1 has no predecessor.
        let is_of_version_1 = v1::build_task(task.root().parameters())
            .is_ok_and(|old_task| old_task.digest() == manifest.task_digest);
        if !is_of_version_1 && !task.descends_from(manifest.task_digest) {
            return Err(self.describe_error(format!(
                "it belongs to task {}, but the trust file describes task {}",
                manifest.task_digest,
                task.root().digest()
            )));
        }
        Ok(Some(manifest))
    }

    /// Like [`Self::find_manifest`], for a backup that must exist.
    pub fn read_manifest(&self, task: &Task) -> Result<BackupManifest> {
        (self.find_manifest(task)?)
            .ok_or_else(|| self.describe_error(format!("it has no {MANIFEST_FILE}")))
    }

    pub fn write_manifest(&self, manifest: &BackupManifest) -> Result<()> {
        replace_file(&self.path.join(MANIFEST_FILE), &manifest.encode_file())
            .map_err(|error| self.describe_error(error))
    }

    /// Lists the results and the pages of commitments.
    pub async fn list_expiring_blobs(&self) -> Result<Vec<BlobName>> {
        let mut names = self.blobs.list(RESULTS).await?;
        names.extend(self.blobs.list(COMMITMENTS).await?);
        Ok(names)
    }

    /// Lists the blobs that have a file. An interrupted backup leaves more than its manifest names.
    pub async fn list_blobs(&self) -> Result<BTreeSet<BlobName>> {
        let mut names = BTreeSet::from_iter(self.list_expiring_blobs().await?);
        names.extend(self.blobs.list(CATALOGUE).await?);
        let groups = ignore_not_found(fs::read_dir(self.path.join(BLOB_DIRECTORY).join(OUTCOMES)));
        let groups = groups.map_err(|error| self.describe_error(error))?;
        for entry in groups.into_iter().flatten() {
            let entry = entry.map_err(|error| self.describe_error(error))?;
            if let Ok(group_index) = entry.file_name().to_string_lossy().parse() {
                let directory = build_outcome_group_directory(group_index);
                names.extend(self.blobs.list(&directory).await?);
            }
        }
        Ok(names)
    }

    pub fn describe_error(&self, reason: impl ToString) -> AdminError {
        AdminError::Backup {
            path: self.path.clone(),
            reason: reason.to_string(),
        }
    }
}

#[cfg(test)]
mod tests {
    use onesum_protocol::testing::Fixture;

    use super::*;

    #[test]
    fn a_task_that_was_migrated_in_round_1_accepts_only_its_own_version_1_backup() {
        let (task, other_task) = (Fixture::new(1).trust.task, Fixture::new(2).trust.task);
        let directory = tempfile::tempdir().unwrap();
        let backup = BackupDirectory::open(directory.path());
        let old_digest = v1::build_task(task.parameters()).unwrap().digest();
        (backup.write_manifest(&BackupManifest::new(old_digest))).unwrap();
        backup.read_manifest(&task).unwrap();
        assert!(backup.read_manifest(&other_task).is_err());
    }
}
