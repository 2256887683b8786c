//! Atomic and durable file operations, for devices and nodes.
//!
//! A new name survives a power loss only once its directory is synchronized too. Every function
//! here that creates a name has done so when it returns `Ok`. All of them block.

mod binding;
mod identity;
mod mount;
mod temporary;

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::Path;

pub use binding::{Binding, BoundFile, erase_file, read_bound_file, replace_bound_file};
pub use identity::FileIdentity;
pub use mount::{Mount, read_mount};
pub use temporary::{TemporaryFile, remove_abandoned_files};

/// Replaces the file at `path`, with mode 0600. A crash leaves the old contents or the new.
pub fn replace_file(path: &Path, contents: &[u8]) -> io::Result<()> {
    replace_file_with(path, |_| contents)
}

/// Like [`replace_file`], for contents that name the identity of the new file.
pub fn replace_file_with<C: AsRef<[u8]>>(
    path: &Path,
    encode: impl FnOnce(FileIdentity) -> C,
) -> io::Result<()> {
    write_temporary_file(path, encode)?.replace_destination()?;
    sync_parent_directory(path)
}

/// Like [`replace_file`], but fails with [`ErrorKind::AlreadyExists`] if `path` exists.
pub fn create_new_file(path: &Path, contents: &[u8]) -> io::Result<()> {
    create_new_file_with(path, |_| contents)
}

/// Like [`create_new_file`], for contents that name the identity of the new file.
pub fn create_new_file_with<C: AsRef<[u8]>>(
    path: &Path,
    encode: impl FnOnce(FileIdentity) -> C,
) -> io::Result<()> {
    write_temporary_file(path, encode)?.create_destination()?;
    sync_parent_directory(path)
}

/// Creates the directory at `path` with its parents, and makes the whole path durable.
///
/// Ancestors that already exist are synchronized too: another process may have just created them.
pub fn create_durable_directory(path: &Path) -> io::Result<()> {
    fs::create_dir_all(path)?;
    for ancestor in fs::canonicalize(path)?.ancestors() {
        match sync_directory(ancestor) {
            // An unreadable ancestor, or one on a file system without fsync, predates the service.
            Err(error)
                if matches!(
                    error.kind(),
                    ErrorKind::PermissionDenied
                        | ErrorKind::InvalidInput
                        | ErrorKind::ReadOnlyFilesystem
                ) => {}
            result => result?,
        }
    }
    Ok(())
}

/// Makes the entries of the directory at `path` durable.
pub fn sync_directory(path: &Path) -> io::Result<()> {
    File::open(path)?.sync_all()
}

/// Makes the directory entry of `path` durable.
pub fn sync_parent_directory(path: &Path) -> io::Result<()> {
    sync_directory(get_parent_directory(path))
}

/// Returns the directory that contains `path`. For a bare file name that is `.`, where
/// [`Path::parent`] returns an empty path, which cannot be opened.
pub fn get_parent_directory(path: &Path) -> &Path {
    path.parent()
        .filter(|parent| !parent.as_os_str().is_empty())
        .unwrap_or(Path::new("."))
}

/// Turns [`ErrorKind::NotFound`] into `None`.
pub fn ignore_not_found<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

fn write_temporary_file<C: AsRef<[u8]>>(
    path: &Path,
    encode: impl FnOnce(FileIdentity) -> C,
) -> io::Result<TemporaryFile<'_>> {
    let file = TemporaryFile::create(path)?;
    let contents = encode(FileIdentity::from_file(file.as_file())?);
    file.as_file().write_all(contents.as_ref())?;
    file.as_file().sync_all()?;
    Ok(file)
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::PermissionsExt;

    use super::*;

    #[test]
    fn only_replace_file_overwrites_and_neither_leaves_a_temporary_file() {
        let root = tempfile::tempdir().unwrap();
        let directory = root.path().join("parent/child");
        create_durable_directory(&directory).unwrap();
        let path = directory.join("file");

        create_new_file(&path, b"old").unwrap();
        let error = create_new_file(&path, b"new").unwrap_err();
        assert_eq!(error.kind(), ErrorKind::AlreadyExists);
        assert_eq!(fs::read(&path).unwrap(), b"old");

        replace_file(&path, b"new").unwrap();
        assert_eq!(fs::read(&path).unwrap(), b"new");
        assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o600);
        assert_eq!(fs::read_dir(&directory).unwrap().count(), 1);
    }

    #[test]
    fn a_bare_file_name_is_in_the_working_directory() {
        assert_eq!(get_parent_directory(Path::new("file")), Path::new("."));
        assert_eq!(get_parent_directory(Path::new("a/file")), Path::new("a"));
    }
}
