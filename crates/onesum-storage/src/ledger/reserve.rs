//! Disk space that a SQLite ledger holds back for a start on a full disk.
//!
//! Only a started aggregator deletes expired blobs, and its start must write to the ledger.

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use rustix::fs::{FallocateFlags, fallocate, statvfs};

/// Room for the WAL's index, and for about 300 commits.
const RESERVE_SIZE: u64 = 4 << 20;

/// The reserve is allocated only from this much free space, so it does not fill the disk again.
const MIN_FREE_SIZE: u64 = 4 * RESERVE_SIZE;

/// Allocates the reserve beside `ledger_path`, unless it exists or space is short.
pub(super) fn allocate_reserve(ledger_path: &Path) -> std::io::Result<()> {
    let (path, space) = (get_reserve_path(ledger_path), statvfs(ledger_path)?);
    let is_allocated = path.metadata().is_ok_and(|file| file.len() == RESERVE_SIZE);
    if !is_allocated && space.f_bavail.saturating_mul(space.f_frsize) >= MIN_FREE_SIZE {
        fallocate(
            File::create(path)?,
            FallocateFlags::empty(),
            0,
            RESERVE_SIZE,
        )?;
    }
    Ok(())
}

/// Deletes the reserve beside `ledger_path`, if there is one.
pub(super) fn release_reserve(ledger_path: &Path) {
    if fs::remove_file(get_reserve_path(ledger_path)).is_ok() {
        tracing::warn!("the ledger's disk is full; deleted its reserve file");
    }
}

fn get_reserve_path(ledger_path: &Path) -> PathBuf {
    ledger_path.with_added_extension("reserve")
}
