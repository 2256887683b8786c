//! Files that can tell whether they have been copied or restored from a backup.
//!
//! Each version of a bound file is a new inode, and starts with a header that holds its
//! [`FileIdentity`]. No copying tool preserves that. Renames do, and so do reboots and remounts on
//! file systems that store inode numbers.
//!
//! | Restore | Result |
//! |---|---|
//! | Into a new file (`cp -a`, `tar`, `rsync`) | The header names another inode. |
//! | Over the current file, in place | The header names the inode of an earlier version. |
//! | From a hard link (`cp -al`) | That inode was overwritten with zeros when it was replaced. |
//! | From a snapshot of the block device or file system | Not detected. |
//! | Into the recorded inode number, without [birth times](FileIdentity::has_birth_time) | Not detected. |

use std::fs::{self, File, OpenOptions, Permissions};
use std::io::{self, ErrorKind, Read, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::Path;

use borsh::BorshDeserialize;
use zeroize::Zeroizing;

use crate::{FileIdentity, ignore_not_found, sync_parent_directory};

/// The magic bytes and the format version.
const HEADER_PREFIX: [u8; 5] = *b"1SBF\x01";

/// The prefix and a [`FileIdentity`] with a birth time.
const MAX_HEADER_BYTES: u64 = 30;

/// Whether a file is the one that [`replace_bound_file`] wrote.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Binding {
    /// It is.
    Original,
    /// Its contents were written to another file, so a later version may exist or have existed.
    Copied,
    /// It has no header: another function wrote it, or it has been erased.
    Unbound,
}

/// The result of [`read_bound_file`].
pub struct BoundFile {
    /// The contents without the header.
    pub contents: Zeroizing<Vec<u8>>,
    /// Whether the header names the file from which it was read.
    pub binding: Binding,
}

/// Reads the file at `path` and checks its binding. Fails with [`ErrorKind::FileTooLarge`] if the
/// file is longer than a header and `max_bytes`.
pub fn read_bound_file(path: &Path, max_bytes: u64) -> io::Result<BoundFile> {
    let (mut contents, actual_identity) = read_current_version(path, max_bytes)?;
    let mut remainder = contents.as_slice();
    let binding = match <([u8; 5], FileIdentity)>::deserialize(&mut remainder) {
        Ok((HEADER_PREFIX, identity)) => {
            contents = Zeroizing::new(remainder.to_vec());
            if identity.is_same_file(&actual_identity) {
                Binding::Original
            } else {
                Binding::Copied
            }
        }
        _ => Binding::Unbound,
    };
    Ok(BoundFile { contents, binding })
}

/// Creates or replaces the file at `path`, with mode 0600, and binds `contents` to it. A crash
/// leaves the old contents or the new, with their binding.
///
/// On `Ok` the replaced version has been durably overwritten with zeros, under all of its hard
/// links. The caller must exclude concurrent calls, which share `PATH.new` and `PATH.replaced`.
pub fn replace_bound_file(path: &Path, contents: &[u8]) -> io::Result<()> {
    let new_path = path.with_added_extension("new");
    let replaced_path = path.with_added_extension("replaced");
    remove_stale_version(&new_path, path)?;
    remove_stale_version(&replaced_path, path)?;
    create_bound_file(&new_path, contents)?;
    // The second name lets the next call erase the replaced version if this call is interrupted.
    ignore_not_found(fs::hard_link(path, &replaced_path)).or_else(|error| match error.kind() {
        // Android and FAT refuse hard links, so no backup holds one either.
        ErrorKind::PermissionDenied | ErrorKind::Unsupported => Ok(None),
        _ => Err(error),
    })?;
    fs::rename(&new_path, path)?;
    sync_parent_directory(path)?;
    ignore_not_found(erase_file(&replaced_path)).map(drop)
}

fn read_current_version(
    path: &Path,
    max_bytes: u64,
) -> io::Result<(Zeroizing<Vec<u8>>, FileIdentity)> {
    loop {
        let mut file = File::open(path)?;
        let metadata = file.metadata()?;
        let length = metadata.len();
        if length.saturating_sub(MAX_HEADER_BYTES) > max_bytes {
            let message = format!("the file has {length} bytes; the limit is {max_bytes}");
            return Err(io::Error::new(ErrorKind::FileTooLarge, message));
        }
        let mut contents = Zeroizing::new(vec![0; length as usize]);
        file.read_exact(&mut contents)?;
        // A version that was replaced during the read may have been erased too.
        if path.metadata()?.ino() == metadata.ino() {
            return Ok((contents, FileIdentity::from_file(&file)?));
        }
    }
}

fn create_bound_file(path: &Path, contents: &[u8]) -> io::Result<()> {
    let mut file = (OpenOptions::new().write(true).create_new(true).mode(0o600)).open(path)?;
    let identity = FileIdentity::from_file(&file)?;
    file.write_all(&borsh::to_vec(&(HEADER_PREFIX, identity))?)?;
    file.write_all(contents)?;
    file.sync_all()
}

/// Removes what an interrupted replacement of `current_path` left at `stale_path`.
fn remove_stale_version(stale_path: &Path, current_path: &Path) -> io::Result<()> {
    let Some(stale) = ignore_not_found(stale_path.metadata())? else {
        return Ok(());
    };
    let current = ignore_not_found(current_path.metadata())?;
    if current.is_some_and(|current| current.ino() == stale.ino()) {
        return fs::remove_file(stale_path);
    }
    // The rename that made the version stale may not be durable yet.
    sync_parent_directory(current_path)?;
    erase_file(stale_path)
}

/// Overwrites and removes a file. Copy-on-write file systems and flash may keep the old blocks.
pub fn erase_file(path: &Path) -> io::Result<()> {
    // A file that was installed by hand may be read-only.
    if path.metadata()?.permissions().readonly() {
        fs::set_permissions(path, Permissions::from_mode(0o600))?;
    }
    let mut file = OpenOptions::new().write(true).open(path)?;
    io::copy(&mut io::repeat(0).take(file.metadata()?.len()), &mut file)?;
    file.sync_data()?;
    fs::remove_file(path)
}

#[cfg(test)]
mod tests {
    use std::path::PathBuf;

    use tempfile::TempDir;

    use super::*;

    /// Returns a directory, a bound file in it that holds `old`, and an unused path.
    fn create_fixture() -> (TempDir, PathBuf, PathBuf) {
        let directory = tempfile::tempdir().unwrap();
        let [path, backup_path] = ["file", "backup"].map(|name| directory.path().join(name));
        replace_bound_file(&path, b"old").unwrap();
        (directory, path, backup_path)
    }

    #[track_caller]
    fn assert_file(path: &Path, contents: &[u8], binding: Binding) {
        let file = read_bound_file(path, 100).unwrap();
        assert_eq!((&file.contents[..], file.binding), (contents, binding));
    }

    #[track_caller]
    fn assert_erased(path: &Path) {
        assert!(fs::read(path).unwrap().iter().all(|byte| *byte == 0));
    }

    #[test]
    fn a_rename_keeps_the_binding_and_a_copy_does_not() {
        let (_directory, path, backup_path) = create_fixture();
        fs::rename(&path, &backup_path).unwrap();
        assert_file(&backup_path, b"old", Binding::Original);
        fs::copy(&backup_path, &path).unwrap();
        assert_file(&path, b"old", Binding::Copied);
    }

    #[test]
    fn an_earlier_version_written_in_place_is_a_copy() {
        let (_directory, path, _) = create_fixture();
        let backup = fs::read(&path).unwrap();
        replace_bound_file(&path, b"new").unwrap();
        fs::write(&path, backup).unwrap();
        assert_file(&path, b"old", Binding::Copied);
    }

    #[test]
    fn replacing_an_unbound_file_binds_it_and_erases_its_hard_links() {
        let (directory, path, backup_path) = create_fixture();
        crate::replace_file(&path, b"unbound").unwrap();
        assert_file(&path, b"unbound", Binding::Unbound);
        fs::hard_link(&path, &backup_path).unwrap();
        replace_bound_file(&path, b"new").unwrap();
        assert_file(&path, b"new", Binding::Original);
        assert_erased(&backup_path);
        assert_eq!(fs::read_dir(&directory).unwrap().count(), 2);
    }

    #[test]
    fn a_crash_after_the_rename_only_delays_the_erasure() {
        let (_directory, path, backup_path) = create_fixture();
        fs::hard_link(&path, &backup_path).unwrap();
        fs::rename(&path, path.with_added_extension("replaced")).unwrap();
        create_bound_file(&path, b"interrupted").unwrap();
        replace_bound_file(&path, b"new").unwrap();
        assert_erased(&backup_path);
    }

    #[test]
    fn a_crash_before_the_rename_does_not_erase_the_current_version() {
        let (_directory, path, stale_path) = create_fixture();
        fs::hard_link(&path, &stale_path).unwrap();
        remove_stale_version(&stale_path, &path).unwrap();
        assert_file(&path, b"old", Binding::Original);
        assert!(!stale_path.exists());
    }

    #[test]
    fn a_file_over_the_limit_is_refused() {
        let (_directory, path, _) = create_fixture();
        replace_bound_file(&path, &[1; 200]).unwrap();
        let error = read_bound_file(&path, 100).err().unwrap();
        assert_eq!(error.kind(), ErrorKind::FileTooLarge);
    }
}
