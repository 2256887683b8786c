//! The blocking blob operations of the directory backend.
//!
//! Invariant: a call touches a directory only after it has read the expected label through the same
//! descriptor. It returns only after it has found that label, and that directory, at the path again.
//!
//! A blob is written to a locked staging file beside its final path, synchronized, and renamed. Then
//! the directories on its path are synchronized, up to the first whose own path is known to be durable.

use std::fs::File;
use std::io::{self, Seek, SeekFrom};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use onesum_fs::{create_durable_directory, ignore_not_found};

use super::durable::DurableDirectories;
use super::label::read_label;
use super::root::Root;
use super::shortage::{check_free_space, record_failed_write};
use crate::VolumeLabel;
use crate::blob::buffer::BLOCK_SIZE;
use crate::blob::name::{HEALTH_DIRECTORY, validate_directory};
use crate::blob::{BackendError, BlobName, MAX_BLOB_SIZE};
use crate::volume::check_label;

#[derive(Clone)]
pub struct BlobFiles {
    pub path: Arc<Path>,
    pub label: Option<VolumeLabel>,
    pub durable_directories: Arc<DurableDirectories>,
}

impl BlobFiles {
    /// Durably stores the `size` bytes that `write_content` writes as `name`, or leaves nothing if that fails.
    pub fn write_blob(
        &self,
        name: &BlobName,
        size: usize,
        write_content: impl FnOnce(&File) -> Result<(), BackendError>,
    ) -> Result<(), BackendError> {
        // A labelled directory exists since it was formatted. An unlabelled one is a command's own.
        if self.label.is_none() && Root::open(&self.path)?.is_none() {
            create_durable_directory(&self.path)?;
        }
        let directory = Path::new(&name.directory);
        let write_file = |root: &Root| {
            let staging = root.create_staging_file(directory)?;
            write_content(&staging.file)?;
            Ok(staging.persist(&get_path(name), &self.durable_directories)?)
        };
        let result = self.run_checked(|root| {
            let is_health_check = name.directory == HEALTH_DIRECTORY;
            if is_health_check {
                check_free_space(root)?;
            }
            write_file(root).inspect_err(|error| {
                root.remove_empty_directories(directory);
                if !is_health_check && *error != BackendError::Corrupt {
                    let _health_check_fails_too = record_failed_write(root, size);
                }
            })
        });
        result?.ok_or_else(|| self.describe_replacement())
    }

    /// Returns the file of `name` and its size.
    pub fn open_blob(&self, name: &BlobName) -> Result<(File, usize), BackendError> {
        let file = self.find_blob(|root| root.open_file(&get_path(name)))?;
        let size = check_blob_size(file.metadata()?.len())?;
        Ok((file, size))
    }

    /// Returns the file of `name`, positioned at the start of the block in which `range` starts, and
    /// the bytes from there to the end of `range`. A file that lacks part of `range` is corrupt.
    pub fn open_range(
        &self,
        name: &BlobName,
        range: Range<usize>,
    ) -> Result<(File, usize), BackendError> {
        let (mut file, size) = self.open_blob(name)?;
        if range.start > range.end || range.end > size {
            return Err(BackendError::Corrupt);
        }
        let position = range.start - range.start % BLOCK_SIZE;
        file.seek(SeekFrom::Start(position as u64))?;
        Ok((file, range.end - position))
    }

    /// Also removes what crashes left in the listed directories, since it visits them anyway.
    pub fn list_blobs(&self, directory: &str) -> Result<Vec<BlobName>, BackendError> {
        let names = self.run_checked(|root| Ok(list_tree(root, directory.into())?))?;
        Ok(names.unwrap_or_default())
    }

    /// The deletion is not synchronized: a blob that a power loss restores is listed and deleted again.
    pub fn delete_blob(&self, name: &BlobName) -> Result<(), BackendError> {
        let result = self.run_checked(|root| {
            ignore_not_found(root.remove_file(&get_path(name)))?;
            root.remove_empty_directories(name.directory.as_ref());
            Ok(())
        });
        result.map(drop)
    }

    fn find_blob<T>(&self, open: impl FnOnce(&Root) -> io::Result<T>) -> Result<T, BackendError> {
        let found = self.run_checked(|root| Ok(ignore_not_found(open(root))?))?;
        found.flatten().ok_or(BackendError::Missing)
    }

    /// Runs `operation` between two checks of the label. Returns `None` if no label is expected and
    /// the directory is absent.
    fn run_checked<T>(
        &self,
        operation: impl FnOnce(&Root) -> Result<T, BackendError>,
    ) -> Result<Option<T>, BackendError> {
        let Some(root) = self.open_root()? else {
            return Ok(None);
        };
        let result = operation(&root);
        // A copy that replaced the directory has the label, but may lack the operation's effect.
        match self.open_root()? {
            Some(current) if current.is_same_directory(&root)? => result.map(Some),
            _ => Err(self.describe_replacement()),
        }
    }

    fn open_root(&self) -> Result<Option<Root>, BackendError> {
        let root = Root::open(&self.path)?;
        check_label(read_label(root.as_ref())?, self.label)?;
        Ok(root)
    }

    fn describe_replacement(&self) -> BackendError {
        let path = self.path.display();
        BackendError::Failed(format!("the directory {path} was replaced during the call"))
    }
}

fn list_tree(root: &Root, directory: PathBuf) -> io::Result<Vec<BlobName>> {
    let (mut names, mut directories) = (Vec::new(), vec![directory]);
    while let Some(directory) = directories.pop() {
        let paths = root.list_entries(&directory)?;
        if paths.is_empty() {
            root.remove_empty_directories(&directory);
        }
        for path in paths {
            let path_text = path.to_string_lossy();
            if let Ok(name) = path_text.parse() {
                names.push(name);
            } else if validate_directory(&path_text).is_ok()
                && ignore_not_found(root.is_directory(&path))? == Some(true)
            {
                directories.push(path);
            }
        }
    }
    Ok(names)
}

fn get_path(name: &BlobName) -> PathBuf {
    name.to_string().into()
}

/// A file above [`MAX_BLOB_SIZE`] is corrupt.
fn check_blob_size(size: impl TryInto<usize>) -> Result<usize, BackendError> {
    (size.try_into().ok().filter(|&size| size <= MAX_BLOB_SIZE)).ok_or(BackendError::Corrupt)
}
