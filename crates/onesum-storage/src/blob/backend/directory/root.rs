//! An open root directory, and the file operations below it.
//!
//! Every path is resolved from the root's descriptor. So the operations of one call reach the volume
//! whose label that call has read, whatever is mounted or renamed meanwhile. No descriptor outlives a
//! call, so the volume can be unmounted.

use std::ffi::OsStr;
use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{MetadataExt, fchown};
use std::path::{Path, PathBuf};

use onesum_fs::ignore_not_found;
use rustix::fs::{AtFlags, CWD, Dir, FileType, Mode, OFlags, Stat};
use rustix::io::Errno;

use super::durable::DurableDirectories;

/// No blob or directory name begins with a dot.
const STAGING_PREFIX: &str = ".staging-";
/// Creation restarts if another call removes a directory on the path while it is still empty.
const MAX_CREATE_ATTEMPTS: usize = 64;
const READ_FLAGS: OFlags = OFlags::RDONLY.union(OFlags::CLOEXEC);

pub struct Root(File);

/// A locked file that is deleted unless it is renamed. One without a lock is the leftover of a crash.
pub struct StagingFile<'a> {
    root: &'a Root,
    /// `None` after the rename.
    path: Option<PathBuf>,
    pub file: File,
}

impl Root {
    /// Returns `None` if `path` is absent.
    pub fn open(path: &Path) -> io::Result<Option<Self>> {
        let result = rustix::fs::openat(CWD, path, READ_FLAGS | OFlags::DIRECTORY, Mode::empty());
        ignore_not_found(result.map(|root| Self(root.into())).map_err(Into::into))
    }

    pub fn is_same_directory(&self, other: &Self) -> io::Result<bool> {
        let (left, right) = (self.0.metadata()?, other.0.metadata()?);
        Ok((left.dev(), left.ino()) == (right.dev(), right.ino()))
    }

    /// Excludes the other holders of this lock until `self` is dropped.
    pub fn acquire_lock(&self) -> io::Result<()> {
        self.0.lock()
    }

    /// Opens a file or directory for reading. The empty path is the root.
    pub fn open_file(&self, path: &Path) -> io::Result<File> {
        let path = Path::new(".").join(path);
        Ok(rustix::fs::openat(&self.0, path, READ_FLAGS, Mode::empty())?.into())
    }

    /// Returns the bytes that an unprivileged user can still write.
    pub fn measure_free_space(&self) -> io::Result<u64> {
        let space = rustix::fs::fstatvfs(&self.0)?;
        Ok(space.f_bavail.saturating_mul(space.f_frsize))
    }

    pub fn read_status(&self, path: &Path) -> io::Result<Stat> {
        Ok(rustix::fs::statat(&self.0, path, AtFlags::empty())?)
    }

    /// Returns whether `path` is a directory, and not a link to one.
    pub fn is_directory(&self, path: &Path) -> io::Result<bool> {
        let status = rustix::fs::statat(&self.0, path, AtFlags::SYMLINK_NOFOLLOW)?;
        Ok(FileType::from_raw_mode(status.st_mode).is_dir())
    }

    /// Lists the paths in `directory`, which is empty if it is absent. It deletes and omits the
    /// leftovers of crashes.
    pub fn list_entries(&self, directory: &Path) -> io::Result<Vec<PathBuf>> {
        let mut paths = Vec::new();
        let Some(file) = ignore_not_found(self.open_file(directory))? else {
            return Ok(paths);
        };
        for entry in Dir::new(file)? {
            let Some(entry) = ignore_not_found(entry.map_err(Into::into))? else {
                break;
            };
            let file_name = entry.file_name().to_bytes();
            let path = directory.join(OsStr::from_bytes(file_name));
            let is_removed =
                file_name.starts_with(STAGING_PREFIX.as_bytes()) && self.remove_leftover(&path);
            if !is_removed && !matches!(file_name, b"." | b"..") {
                paths.push(path);
            }
        }
        Ok(paths)
    }

    /// Creates `directory` below the root if it is absent, and a staging file in it.
    pub fn create_staging_file(&self, directory: &Path) -> io::Result<StagingFile<'_>> {
        for _ in 1..MAX_CREATE_ATTEMPTS {
            match self.try_create_staging_file(directory) {
                Err(error) if error.kind() == ErrorKind::NotFound => {}
                result => return result,
            }
        }
        self.try_create_staging_file(directory)
    }

    pub fn remove_file(&self, path: &Path) -> io::Result<()> {
        Ok(rustix::fs::unlinkat(&self.0, path, AtFlags::empty())?)
    }

    /// Removes `directory` and its ancestors below the root, up to the first that is not empty.
    pub fn remove_empty_directories(&self, directory: &Path) {
        for directory in list_ancestors(directory) {
            let result = rustix::fs::unlinkat(&self.0, directory, AtFlags::REMOVEDIR);
            if ignore_not_found(result.map_err(Into::into)).is_err() {
                break;
            }
        }
    }

    fn try_create_staging_file(&self, directory: &Path) -> io::Result<StagingFile<'_>> {
        self.create_directory(directory)?;
        let path = directory.join(format!("{STAGING_PREFIX}{:016x}", rand::random::<u64>()));
        let flags = OFlags::RDWR | OFlags::CREATE | OFlags::EXCL | OFlags::CLOEXEC;
        let staging = StagingFile {
            root: self,
            file: rustix::fs::openat(&self.0, &path, flags, Mode::RUSR | Mode::WUSR)?.into(),
            path: Some(path.clone()),
        };
        staging.file.lock()?;
        self.transfer_ownership(&staging.file)?;
        // A listing may have removed the file before it was locked.
        self.read_status(&path).map(|_| staging)
    }

    /// Creates `directory` and its absent ancestors. Those usually exist, so it tries the deepest first.
    fn create_directory(&self, directory: &Path) -> io::Result<()> {
        let Some(parent) = directory.parent() else {
            return Ok(());
        };
        let create = || rustix::fs::mkdirat(&self.0, directory, Mode::from_raw_mode(0o777));
        let result = match create() {
            Err(Errno::NOENT) => self.create_directory(parent).map(|()| create())?,
            result => result,
        };
        if result == Err(Errno::EXIST) {
            return Ok(());
        }
        result?;
        let flags = READ_FLAGS | OFlags::DIRECTORY | OFlags::NOFOLLOW;
        let created = rustix::fs::openat(&self.0, directory, flags, Mode::empty())?;
        self.transfer_ownership(&created.into())
    }

    /// Gives what the superuser has just created to the root directory's owner. Otherwise a command
    /// under `sudo` would write a label that the store's own user cannot read.
    fn transfer_ownership(&self, created: &File) -> io::Result<()> {
        let root = self.0.metadata()?;
        if root.uid() == 0 || created.metadata()?.uid() != 0 {
            return Ok(());
        }
        match fchown(created, Some(root.uid()), Some(root.gid())) {
            // A node in a container can be user 0 without the capability, and then reads its own files.
            Err(error) if error.kind() == ErrorKind::PermissionDenied => Ok(()),
            result => result,
        }
    }

    /// Removes the staging file at `path` if it has no writer, and returns whether it did.
    fn remove_leftover(&self, path: &Path) -> bool {
        (self.open_file(path))
            .is_ok_and(|file| file.try_lock().is_ok() && self.remove_file(path).is_ok())
    }
}

impl StagingFile<'_> {
    /// Durably makes this the file at `destination`, which must be in the same directory.
    pub fn persist(mut self, destination: &Path, durable: &DurableDirectories) -> io::Result<()> {
        self.file.sync_all()?;
        if let Some(path) = &self.path {
            rustix::fs::renameat(&self.root.0, path, &self.root.0, destination)?;
        }
        self.path = None;
        // Also the directories that existed: their creator may not have synchronized them yet.
        durable.sync_ancestors(destination, |directory| {
            let file = self.root.open_file(directory)?;
            file.sync_all().map(|()| file)
        })
    }
}

impl Drop for StagingFile<'_> {
    fn drop(&mut self) {
        if let Some(path) = &self.path {
            // A listing removes the file if this fails.
            let _ = self.root.remove_file(path);
        }
    }
}

/// Returns whether `path` names a staging file.
pub fn is_staging_file(path: &Path) -> bool {
    (path.file_name()).is_some_and(|name| name.as_bytes().starts_with(STAGING_PREFIX.as_bytes()))
}

/// Lists `directory` and its ancestors below the root, from the deepest.
fn list_ancestors(directory: &Path) -> Vec<&Path> {
    Vec::from_iter((directory.ancestors()).take_while(|path| !path.as_os_str().is_empty()))
}
