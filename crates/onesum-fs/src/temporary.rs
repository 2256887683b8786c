//! Temporary files that a killed process does not leave behind for good.
//!
//! The name follows from the destination, so the next write of that destination finds a leftover,
//! which may hold a key. A writer locks its file: an unlocked one is abandoned.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use rustix::fs::{FlockOperation, flock};
use rustix::io::Errno;
use tempfile::NamedTempFile;

use crate::get_parent_directory;

/// The name is `PREFIX INDEX-DESTINATION`. The index tells concurrent writers apart.
const PREFIX: &str = ".tmp-onesum-";
/// With the prefix and the index, a name stays within 255 bytes.
const MAX_DESTINATION_BYTES: usize = 200;

/// A file with mode 0600 that is yet to get its name. Dropping it deletes it.
pub struct TemporaryFile<'a> {
    file: NamedTempFile,
    destination: &'a Path,
}

impl<'a> TemporaryFile<'a> {
    /// Creates the file beside `destination`, because a rename cannot cross file systems.
    pub fn create(destination: &'a Path) -> io::Result<Self> {
        let directory = get_parent_directory(destination);
        let name = destination.file_name().unwrap_or_default().as_bytes();
        // Some file systems refuse a name that is not UTF-8, as a cut may make it.
        let name = name[..name.len().min(MAX_DESTINATION_BYTES)].utf8_chunks();
        let name: String = name.map(|chunk| chunk.valid()).collect();
        let mut index = 0u64;
        loop {
            let name = format!("{PREFIX}{index}-{name}");
            remove_if_abandoned(&directory.join(&name));
            let mut builder = tempfile::Builder::new();
            match builder.prefix(&name).rand_bytes(0).tempfile_in(directory) {
                Ok(file) if claim_file(file.as_file(), file.path()) => {
                    return Ok(Self { file, destination });
                }
                // Another writer took it for abandoned, and may own its name by now.
                Ok(mut file) => file.disable_cleanup(true),
                Err(error) if error.kind() == ErrorKind::AlreadyExists => {}
                Err(error) => return Err(error),
            }
            index += 1;
        }
    }

    /// Returns the open file.
    pub fn as_file(&self) -> &File {
        self.file.as_file()
    }

    /// Renames the file to its destination. Does not synchronize the directory.
    pub fn replace_destination(self) -> io::Result<()> {
        unlock_file(&self.file.persist(self.destination)?);
        Ok(())
    }

    /// Like [`Self::replace_destination`], but fails with [`ErrorKind::AlreadyExists`] if that exists.
    pub fn create_destination(self) -> io::Result<()> {
        unlock_file(&self.file.persist_noclobber(self.destination)?);
        Ok(())
    }
}

/// Removes the abandoned files in `directory`, for a caller that never writes a destination twice.
pub fn remove_abandoned_files(directory: &Path) -> io::Result<()> {
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        if OsStr::as_bytes(&entry.file_name()).starts_with(PREFIX.as_bytes()) {
            remove_if_abandoned(&entry.path());
        }
    }
    Ok(())
}

/// A file that stays, such as another user's, only makes the writer take the next index.
fn remove_if_abandoned(path: &Path) {
    if path.symlink_metadata().is_ok_and(|entry| entry.is_file())
        && let Ok(file) = File::options().write(true).open(path)
    {
        if flock(&file, FlockOperation::NonBlockingLockExclusive).is_ok() && has_name(&file, path) {
            let _ = fs::remove_file(path);
        }
        unlock_file(&file);
    }
}

/// On a file system without locks, no file counts as abandoned, so none needs one.
fn claim_file(file: &File, path: &Path) -> bool {
    flock(file, FlockOperation::NonBlockingLockExclusive) != Err(Errno::WOULDBLOCK)
        && has_name(file, path)
}

fn has_name(file: &File, path: &Path) -> bool {
    let entries = file.metadata().ok().zip(path.symlink_metadata().ok());
    entries.is_some_and(|(open, named)| open.ino() == named.ino())
}

/// Closing the file would leave it locked by a process that was forked meanwhile.
fn unlock_file(file: &File) {
    let _ = flock(file, FlockOperation::Unlock);
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::thread;

    use super::*;
    use crate::replace_file;

    /// Leaves what a process does that is killed before the rename.
    fn abandon_file(destination: &Path) {
        let temporary = TemporaryFile::create(destination).unwrap();
        temporary.file.keep().unwrap();
    }

    fn count_files(directory: &Path) -> usize {
        fs::read_dir(directory).unwrap().count()
    }

    #[test]
    fn the_next_write_removes_an_abandoned_file() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("€".repeat(85));
        abandon_file(&path);
        assert_eq!(count_files(directory.path()), 1);
        replace_file(&path, b"new").unwrap();
        assert_eq!(count_files(directory.path()), 1);
        assert_eq!(fs::read(&path).unwrap(), b"new");
    }

    #[test]
    fn a_file_in_use_is_never_removed() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("file");
        let slow = TemporaryFile::create(&path).unwrap();
        slow.as_file().write_all(b"slow").unwrap();
        replace_file(&path, b"fast").unwrap();
        abandon_file(&directory.path().join("other"));
        remove_abandoned_files(directory.path()).unwrap();
        slow.replace_destination().unwrap();
        assert_eq!(fs::read(&path).unwrap(), b"slow");
        assert_eq!(count_files(directory.path()), 1);
    }

    #[test]
    fn concurrent_writers_each_install_a_whole_file() {
        let directory = tempfile::tempdir().unwrap();
        let path = &directory.path().join("file");
        thread::scope(|scope| {
            for byte in 0..8 {
                scope.spawn(move || {
                    for _ in 0..500 {
                        let temporary = TemporaryFile::create(path).unwrap();
                        temporary.as_file().write_all(&[byte; 64]).unwrap();
                        temporary.replace_destination().unwrap();
                        let contents = fs::read(path).unwrap();
                        assert_eq!(contents, [contents[0]; 64]);
                    }
                });
            }
        });
    }
}
