//! The blocking file operations of the directory backend.
//!
//! A blob is written to a locked staging file beside its final path, synchronized, and renamed. Then
//! every directory on its path is synchronized. A staging file without a lock is the leftover of a
//! crash. No file descriptor outlives a call, so the root may be wiped or replaced at any time.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Seek, SeekFrom};
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use onesum_fs::{create_durable_directory, sync_directory};
use parking_lot::Mutex;
use tempfile::NamedTempFile;

use crate::blob::buffer::BLOCK_SIZE;
use crate::blob::name::validate_directory;
use crate::blob::{BackendError, BlobName, MAX_BLOB_SIZE};

/// No blob or directory name begins with a dot.
const STAGING_PREFIX: &str = ".staging-";
/// Creation restarts if another call removes a directory on the path while it is still empty.
const MAX_CREATE_ATTEMPTS: usize = 64;

pub struct BlobFiles {
    pub root: PathBuf,
    /// The inode and creation time of the root when its own path was last synchronized.
    durable_root: Mutex<Option<(u64, Option<SystemTime>)>>,
}

impl BlobFiles {
    pub fn new(root: &Path) -> Self {
        // One spelling per directory lets the blob store detect a backend that is configured twice.
        let root = std::path::absolute(root).unwrap_or_else(|_| root.to_owned());
        Self {
            root: root.components().collect(),
            durable_root: Mutex::default(),
        }
    }

    /// Durably stores what `write_content` writes as `name`, or leaves nothing if that fails.
    pub fn write_blob(
        &self,
        name: &BlobName,
        write_content: impl FnOnce(&File) -> Result<(), BackendError>,
    ) -> Result<(), BackendError> {
        let write_file = || {
            let file = self.create_staging_file(&name.directory)?;
            write_content(file.as_file())?;
            file.as_file().sync_all()?;
            file.persist(self.get_path(name)).map_err(io::Error::from)?;
            // Also the directories that existed: their creator may not have synchronized them yet.
            for directory in Path::new(&name.directory).ancestors() {
                sync_directory(&self.root.join(directory))?;
            }
            Ok(self.sync_root()?)
        };
        write_file().inspect_err(|_| self.remove_empty_directories(name.directory.as_ref()))
    }

    /// Returns the file of `name` and its size.
    pub fn open_blob(&self, name: &BlobName) -> Result<(File, usize), BackendError> {
        let file =
            ignore_not_found(File::open(self.get_path(name)))?.ok_or(BackendError::Missing)?;
        let size = check_blob_size(&file.metadata()?)?;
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

    /// Returns the size of `name` without opening its file.
    pub fn read_blob_size(&self, name: &BlobName) -> Result<usize, BackendError> {
        let metadata = ignore_not_found(fs::metadata(self.get_path(name)))?;
        check_blob_size(&metadata.ok_or(BackendError::Missing)?)
    }

    /// Also removes what crashes left in the listed directories, since it visits them anyway.
    pub fn list_blobs(&self, directory: &str) -> io::Result<Vec<BlobName>> {
        let mut names = Vec::new();
        let mut directories = vec![PathBuf::from(directory)];
        while let Some(directory) = directories.pop() {
            let Some(entries) = ignore_not_found(fs::read_dir(self.root.join(&directory)))? else {
                continue;
            };
            let mut is_empty = true;
            for entry in entries {
                let Some(entry) = ignore_not_found(entry)? else {
                    break;
                };
                let path = directory.join(entry.file_name());
                let path_text = path.to_string_lossy();
                if let Ok(name) = path_text.parse() {
                    names.push(name);
                } else if validate_directory(&path_text).is_ok() {
                    if ignore_not_found(entry.file_type())?.is_some_and(|kind| kind.is_dir()) {
                        directories.push(path);
                    }
                } else if remove_leftover(&entry) {
                    continue;
                }
                is_empty = false;
            }
            if is_empty {
                self.remove_empty_directories(&directory);
            }
        }
        Ok(names)
    }

    /// The deletion is not synchronized: a blob that a power loss restores is listed and deleted again.
    pub fn delete_blob(&self, name: &BlobName) -> io::Result<()> {
        ignore_not_found(fs::remove_file(self.get_path(name)))?;
        self.remove_empty_directories(name.directory.as_ref());
        Ok(())
    }

    fn create_staging_file(&self, directory: &str) -> io::Result<NamedTempFile> {
        let directory = self.root.join(directory);
        let create_file = || {
            fs::create_dir_all(&directory)?;
            let file = NamedTempFile::with_prefix_in(STAGING_PREFIX, &directory)?;
            file.as_file().lock()?;
            // A listing may have removed the file before it was locked.
            fs::metadata(file.path()).map(|_| file)
        };
        for _ in 1..MAX_CREATE_ATTEMPTS {
            match create_file() {
                // `create_dir_all` reports a directory that appears and vanishes as `AlreadyExists`.
                Err(error)
                    if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::AlreadyExists) => {}
                result => return result,
            }
        }
        create_file()
    }

    /// Makes the root's own path durable, unless that was done for the same directory.
    fn sync_root(&self) -> io::Result<()> {
        let metadata = fs::metadata(&self.root)?;
        let identity = Some((metadata.ino(), metadata.created().ok()));
        if *self.durable_root.lock() != identity {
            create_durable_directory(&self.root)?;
            *self.durable_root.lock() = identity;
        }
        Ok(())
    }

    /// Removes `directory` and its ancestors below the root, up to the first that is not empty.
    fn remove_empty_directories(&self, directory: &Path) {
        for directory in directory
            .ancestors()
            .take_while(|path| !path.as_os_str().is_empty())
        {
            if ignore_not_found(fs::remove_dir(self.root.join(directory))).is_err() {
                break;
            }
        }
    }

    fn get_path(&self, name: &BlobName) -> PathBuf {
        self.root.join(name.to_string())
    }
}

/// Returns the size in `metadata`. A file above [`MAX_BLOB_SIZE`] is corrupt.
fn check_blob_size(metadata: &fs::Metadata) -> Result<usize, BackendError> {
    match usize::try_from(metadata.len()) {
        Ok(size) if size <= MAX_BLOB_SIZE => Ok(size),
        _ => Err(BackendError::Corrupt),
    }
}

/// Removes `entry` if it is a staging file without a writer, and returns whether it did.
fn remove_leftover(entry: &fs::DirEntry) -> bool {
    entry
        .file_name()
        .to_string_lossy()
        .starts_with(STAGING_PREFIX)
        && File::open(entry.path())
            .is_ok_and(|file| file.try_lock().is_ok() && fs::remove_file(entry.path()).is_ok())
}

fn ignore_not_found<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}
