//! Reads and writes a deployment's files. Every error names its path.

use std::fs::{self, DirBuilder, File, Permissions, TryLockError};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, PermissionsExt, fchown};
use std::path::{Path, PathBuf};

use onesum_client::{FileError, read_text_file, read_trust_file};
use onesum_fs::{
    TemporaryFile, create_durable_directory, get_parent_directory, ignore_not_found, sync_directory,
};
use onesum_protocol::{SigningKey, Trust};
use rustix::process::getegid;
use serde::Serialize;
use serde::de::DeserializeOwned;
use zeroize::Zeroizing;

use crate::{ClusterError, layout};

/// A deployment file with a thousand nodes takes a fifth of this.
const MAX_TOML_BYTES: usize = 1 << 20;

const GROUP_READ_BIT: u32 = 0o040;

/// Who may use a file.
#[derive(Clone, Copy)]
#[repr(u32)]
pub(crate) enum Mode {
    Public = 0o644,
    Secret = 0o600,
    Executable = 0o755,
}

/// Reads a TOML file, which may have CRLF line endings and a byte-order mark.
///
/// A parse error gives the line, and names any key that `T` does not know.
pub fn read_toml<T: DeserializeOwned>(path: &Path) -> Result<T, ClusterError> {
    toml::from_str(&read_toml_text(path)?).map_err(|error| ClusterError::from_contents(path, error))
}

pub(crate) fn read_toml_text(path: &Path) -> Result<String, ClusterError> {
    Ok(read_text_file(path, MAX_TOML_BYTES)?)
}

pub(crate) fn read_text(path: &Path) -> Result<String, ClusterError> {
    fs::read_to_string(path).map_err(map_io_error("read", path))
}

pub(crate) fn write_toml(path: &Path, value: &impl Serialize) -> Result<(), ClusterError> {
    write_file(path, format_toml(path, value)?, Mode::Public)
}

pub(crate) fn format_toml(path: &Path, value: &impl Serialize) -> Result<String, ClusterError> {
    toml::to_string_pretty(value).map_err(|error| ClusterError::from_contents(path, error))
}

pub(crate) fn read_trust(directory: &Path) -> Result<Trust, ClusterError> {
    Ok(read_trust_file(directory.join(layout::TRUST_FILE))?)
}

pub(crate) fn read_key(path: &Path) -> Result<SigningKey, ClusterError> {
    let bytes = Zeroizing::new(fs::read(path).map_err(map_io_error("read", path))?);
    SigningKey::from_file_bytes(&bytes).map_err(|error| ClusterError::from_contents(path, error))
}

/// Reads the key at `path`, after durably generating it if that file is missing.
pub fn read_or_generate_key(path: &Path) -> Result<SigningKey, ClusterError> {
    if !path.exists() {
        let contents = SigningKey::generate().to_file_bytes();
        replace_files(&[path.to_owned()], &contents, Mode::Secret)?;
    }
    read_key(path)
}

/// Replaces `path` atomically: a reader, also after a power loss, sees the old contents or the new.
/// [`sync_filesystem`] makes the replacement durable.
pub(crate) fn write_file(
    path: &Path,
    contents: impl AsRef<[u8]>,
    mode: Mode,
) -> Result<(), ClusterError> {
    write_temporary_file(path, contents.as_ref(), mode)
        .and_then(TemporaryFile::replace_destination)
        .map_err(map_io_error("write", path))
}

/// Durably replaces each of `paths` in turn. A crash leaves a file's old contents or the new.
///
/// The directories of separate hosts were deleted after `init`, so each is created again.
pub(crate) fn replace_files(
    paths: &[PathBuf],
    contents: &[u8],
    mode: Mode,
) -> Result<(), ClusterError> {
    paths.iter().try_for_each(|path| {
        let directory = get_parent_directory(path);
        create_private_directory(directory)?;
        let replace_file = || {
            create_durable_directory(directory)?;
            write_temporary_file(path, contents, mode)?.replace_destination()?;
            sync_directory(directory)
        };
        replace_file().map_err(map_io_error("write", path))
    })
}

/// Creates `path` atomically and durably, and fails if it exists.
pub(crate) fn write_new_file(
    path: &Path,
    contents: impl AsRef<[u8]>,
    mode: Mode,
) -> Result<(), ClusterError> {
    write_temporary_file(path, contents.as_ref(), mode)
        .and_then(TemporaryFile::create_destination)
        .and_then(|()| sync_directory(get_parent_directory(path)))
        .map_err(|cause| match cause.kind() {
            io::ErrorKind::AlreadyExists => ClusterError::AlreadyExists(path.to_owned()),
            _ => map_io_error("write", path)(cause),
        })
}

/// Creates `path` and its missing parents, accessible only to their owner.
pub(crate) fn create_private_directory(path: &Path) -> Result<(), ClusterError> {
    build_private_directory()
        .recursive(true)
        .create(path)
        .map_err(map_io_error("create", path))
}

/// Deletes `path` with its contents, if it exists. A node that still runs there may add a file meanwhile.
pub(crate) fn remove_directory(path: &Path) -> Result<(), ClusterError> {
    const MAX_ATTEMPT_COUNT: u32 = 20;
    let mut attempt_count = 1;
    loop {
        match fs::remove_dir_all(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
            Err(error)
                if error.kind() == io::ErrorKind::DirectoryNotEmpty
                    && attempt_count < MAX_ATTEMPT_COUNT =>
            {
                attempt_count += 1
            }
            result => return result.map_err(map_io_error("delete", path)),
        }
    }
}

pub(crate) fn build_private_directory() -> DirBuilder {
    let mut builder = DirBuilder::new();
    builder.mode(0o700);
    builder
}

/// An exclusive lock on a file.
#[derive(Debug)]
pub(crate) struct FileLock {
    file: File,
    owner_pid: u32,
}

impl Drop for FileLock {
    /// Closing the file is not enough: a child that another thread is spawning shares the lock until its `exec`.
    fn drop(&mut self) {
        if self.owner_pid == std::process::id() {
            let _released_by_closing = self.file.unlock();
        }
    }
}

/// Takes an exclusive lock that lasts until it is dropped or the process ends.
/// Returns `None` if another process holds it.
pub(crate) fn try_lock(path: &Path) -> Result<Option<FileLock>, ClusterError> {
    let file = File::create(path).map_err(map_io_error("create", path))?;
    match file.try_lock() {
        Ok(()) => Ok(Some(FileLock {
            file,
            owner_pid: std::process::id(),
        })),
        Err(TryLockError::WouldBlock) => Ok(None),
        Err(TryLockError::Error(cause)) => Err(map_io_error("lock", path)(cause)),
    }
}

/// Takes the lock of the process that runs a host's nodes.
pub(crate) fn lock_host_directory(directory: &Path) -> Result<FileLock, ClusterError> {
    try_lock(&directory.join(layout::LOCK_FILE))?
        .ok_or_else(|| ClusterError::AlreadyRunning(directory.to_owned()))
}

/// Makes everything written under `directory` durable, with one flush for any number of files.
pub(crate) fn sync_filesystem(directory: &Path) -> Result<(), ClusterError> {
    File::open(directory)
        .and_then(|directory| Ok(rustix::fs::syncfs(directory)?))
        .map_err(map_io_error("sync", directory))
}

pub(crate) fn make_absolute(path: &Path) -> Result<PathBuf, ClusterError> {
    std::path::absolute(path).map_err(map_io_error("resolve", path))
}

pub(crate) fn map_io_error(
    action: &'static str,
    path: &Path,
) -> impl FnOnce(io::Error) -> ClusterError {
    move |cause| FileError::new(action, path, cause).into()
}

fn write_temporary_file<'a>(
    path: &'a Path,
    contents: &[u8],
    mode: Mode,
) -> io::Result<TemporaryFile<'a>> {
    let file = TemporaryFile::create(path)?;
    let mut mode = mode as u32;
    // Nodes that run as other users own the replaced file, or read it through a group of their own.
    if let Some(replaced) = ignore_not_found(fs::metadata(path))?
        && fchown(file.as_file(), Some(replaced.uid()), Some(replaced.gid())).is_ok()
        && replaced.gid() != getegid().as_raw()
    {
        mode |= replaced.mode() & GROUP_READ_BIT;
    }
    // The umask must not apply: those nodes also read the public files.
    (file.as_file()).set_permissions(Permissions::from_mode(mode))?;
    file.as_file().write_all(contents)?;
    // Another process's sync can make the rename durable at any time.
    file.as_file().sync_all()?;
    Ok(file)
}
