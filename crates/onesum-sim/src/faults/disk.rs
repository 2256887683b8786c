//! Empties, copies and fills the disks of nodes.

use std::fs::{self, Metadata};
use std::io;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use onesum_cluster::Role;
use onesum_launcher::StateFile;
use rustix::process::{Pid, Resource, Rlimit, getrlimit, prlimit};
use walkdir::WalkDir;

/// Lists the files under `directory` by relative path. Those that vanish meanwhile are omitted.
pub(crate) fn list_files(directory: &Path) -> Vec<(PathBuf, Metadata)> {
    let entries = WalkDir::new(directory).into_iter().flatten();
    entries
        .filter(|entry| entry.file_type().is_file())
        .filter_map(|entry| {
            let path = entry.path().strip_prefix(directory).ok()?;
            Some((path.to_owned(), entry.metadata().ok()?))
        })
        .collect()
}

/// Removes the contents of `directory`. Files that a running process adds meanwhile may stay.
pub(super) fn empty_directory(directory: &Path) -> io::Result<()> {
    fs::create_dir_all(directory)?;
    let entries = WalkDir::new(directory).min_depth(1).contents_first(true);
    for entry in entries.into_iter().flatten() {
        ignore_race(match entry.file_type().is_dir() {
            true => fs::remove_dir(entry.path()),
            false => fs::remove_file(entry.path()),
        })?;
    }
    Ok(())
}

/// Replaces the contents of `destination` with those of `source`, which may be in use by a node of
/// `role`.
pub(super) fn replace_contents(role: Role, destination: &Path, source: &Path) -> io::Result<()> {
    empty_directory(destination)?;
    match role {
        Role::Enclave => snapshot_sealed_state(destination, source),
        _ => link_files(destination, source),
    }
}

/// A launcher ignores a copied state, which would make a rollback a wipe. Binding the state to the
/// new file gives what a block-level snapshot does: an old state that the launcher accepts.
fn snapshot_sealed_state(destination: &Path, source: &Path) -> io::Result<()> {
    let sealed_state = StateFile::new(source).load_state()?.into_current();
    sealed_state.map_or(Ok(()), |state| {
        StateFile::new(destination).store_state(&state)
    })
}

/// Blobs are replaced but never modified, so hard links are consistent copies.
fn link_files(destination: &Path, source: &Path) -> io::Result<()> {
    for (path, _) in list_files(source) {
        let copy = destination.join(&path);
        ignore_race(fs::create_dir_all(copy.with_file_name("")))?;
        ignore_race(fs::hard_link(source.join(path), copy))?;
    }
    Ok(())
}

/// Makes every write of the process to any file fail, its log's too, or lifts that limit. The
/// error is `EFBIG` instead of `ENOSPC`, and needs no privilege.
pub(super) fn set_disk_full(pid: u32, is_full: bool) -> io::Result<()> {
    let original = getrlimit(Resource::Fsize);
    let limit = Rlimit {
        current: if is_full { Some(0) } else { original.current },
        ..original
    };
    prlimit(Pid::from_raw(pid as i32), Resource::Fsize, limit)?;
    Ok(())
}

/// Makes a write past the file size limit fail, instead of killing the process.
#[allow(
    unsafe_code,
    reason = "only the child can set the disposition that it inherits"
)]
pub(crate) fn ignore_file_size_signal(command: &mut Command) {
    // SAFETY: `signal` is async-signal-safe, and the closure neither allocates nor locks.
    unsafe {
        command.pre_exec(|| {
            libc::signal(libc::SIGXFSZ, libc::SIG_IGN);
            Ok(())
        })
    };
}

fn ignore_race(result: io::Result<()>) -> io::Result<()> {
    use io::ErrorKind::{AlreadyExists, DirectoryNotEmpty, NotFound};
    match result {
        Err(error) if matches!(error.kind(), NotFound | DirectoryNotEmpty | AlreadyExists) => {
            Ok(())
        }
        result => result,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn launcher_accepts_the_old_state_after_a_rollback() {
        let [disk, snapshot] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let state_file = StateFile::new(disk.path());
        state_file.store_state(b"old").unwrap();
        replace_contents(Role::Enclave, snapshot.path(), disk.path()).unwrap();
        state_file.store_state(b"new").unwrap();
        replace_contents(Role::Enclave, disk.path(), snapshot.path()).unwrap();
        let state = state_file.load_state().unwrap().into_current();
        assert_eq!(state, Some(b"old".to_vec()));
    }
}
