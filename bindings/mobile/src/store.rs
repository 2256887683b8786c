//! One task's files, mostly named `ROUND.KIND`. Each is written under another name and renamed, except a
//! partial download, which is never trusted.

use std::collections::BTreeSet;
use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::time::Duration;

use onesum_client::{FileError, read_file, write_file_atomically};
use onesum_protocol::RoundNumber;

use crate::http::get_file_size;

/// Far longer than an HTTP stack waits for the next byte.
const MAX_DOWNLOAD_IDLE_TIME: Duration = Duration::from_secs(300);

#[derive(Clone, Debug)]
pub(crate) struct RoundStore {
    directory: PathBuf,
}

impl RoundStore {
    pub(crate) fn create(directory: PathBuf) -> Result<Self, FileError> {
        fs::create_dir_all(&directory)
            .map_err(|cause| FileError::new("create", &directory, cause))?;
        Ok(Self { directory })
    }

    pub(crate) fn get_directory(&self) -> &Path {
        &self.directory
    }

    pub(crate) fn build_path(&self, round: RoundNumber, kind: &str) -> PathBuf {
        self.directory.join(format!("{round}.{kind}"))
    }

    pub(crate) fn contains(&self, round: RoundNumber, kind: &str) -> bool {
        self.build_path(round, kind).exists()
    }

    pub(crate) fn read(
        &self,
        round: RoundNumber,
        kind: &str,
        max_bytes: usize,
    ) -> Result<Option<Vec<u8>>, FileError> {
        match read_file(&self.build_path(round, kind), max_bytes) {
            Err(error) if error.cause.kind() == ErrorKind::NotFound => Ok(None),
            result => result.map(Some),
        }
    }

    pub(crate) fn write(
        &self,
        round: RoundNumber,
        kind: &str,
        contents: &[u8],
    ) -> Result<(), FileError> {
        write_file_atomically(&self.build_path(round, kind), contents)
    }

    /// Writes a file that belongs to no round, and returns its path.
    pub(crate) fn write_task_file(
        &self,
        name: &str,
        contents: &[u8],
    ) -> Result<PathBuf, FileError> {
        let path = self.directory.join(name);
        write_file_atomically(&path, contents).map(|()| path)
    }

    /// Returns the rounds that have any file, in ascending order.
    pub(crate) fn list_rounds(&self) -> Result<BTreeSet<RoundNumber>, FileError> {
        let parse_round = |name: &String| name.split_once('.')?.0.parse().ok();
        Ok(self.list_names()?.iter().filter_map(parse_round).collect())
    }

    /// Deletes the round's files whose kind starts with `kind_prefix`.
    pub(crate) fn delete(&self, round: RoundNumber, kind_prefix: &str) -> Result<(), FileError> {
        self.delete_with_prefix(&format!("{round}.{kind_prefix}"))
    }

    /// Starts the partial download `kind` with a copy of the longest one with `kind_prefix`, and deletes those
    /// that are abandoned. The HTTP stacks of other transfers may be writing any of them.
    pub(crate) fn copy_longest_download(
        &self,
        round: RoundNumber,
        kind_prefix: &str,
        kind: &str,
    ) -> Result<(), FileError> {
        let prefix = format!("{round}.{kind_prefix}");
        let paths: Vec<_> = (self.list_names()?.iter())
            .filter(|name| name.starts_with(&prefix))
            .map(|name| self.directory.join(name))
            .collect();
        // Each failure below only costs a download or some space, until the file is complete.
        if let Some(longest) = paths.iter().max_by_key(|path| get_file_size(path)) {
            let _ = fs::copy(longest, self.build_path(round, kind));
        }
        for path in paths {
            let modified_at = path.metadata().and_then(|metadata| metadata.modified());
            if modified_at
                .is_ok_and(|time| time.elapsed().unwrap_or_default() > MAX_DOWNLOAD_IDLE_TIME)
            {
                let _ = fs::remove_file(path);
            }
        }
        Ok(())
    }

    /// Deletes what a process left when it was killed during a write. A write in progress keeps its file.
    pub(crate) fn delete_temporary_files(&self) -> Result<(), FileError> {
        onesum_fs::remove_abandoned_files(&self.directory)
            .map_err(|cause| FileError::new("read", &self.directory, cause))
    }

    pub(crate) fn delete_with_prefix(&self, prefix: &str) -> Result<(), FileError> {
        for name in self.list_names()? {
            if name.starts_with(prefix) {
                let path = self.directory.join(name);
                fs::remove_file(&path).map_err(|cause| FileError::new("delete", &path, cause))?;
            }
        }
        Ok(())
    }

    pub(crate) fn list_names(&self) -> Result<Vec<String>, FileError> {
        let list = || {
            fs::read_dir(&self.directory)?
                .map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()))
                .collect::<std::io::Result<_>>()
        };
        list().map_err(|cause| FileError::new("read", &self.directory, cause))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_temporary_file_of_a_dead_writer_is_deleted() {
        let directory = tempfile::tempdir().unwrap();
        let store = RoundStore::create(directory.path().into()).unwrap();
        let destination = directory.path().join("enrolment");
        let file = onesum_fs::TemporaryFile::create(&destination).unwrap();
        fs::write(directory.path().join(".tmp-onesum-0-abandoned"), "").unwrap();
        store.delete_temporary_files().unwrap();
        file.replace_destination().unwrap();
        assert_eq!(store.list_names().unwrap(), ["enrolment"]);
    }
}
