//! Disk space that a SQLite ledger holds back for the writes that must precede a deletion of results.
//!
//! Each purpose has its own file, because running nodes soon use up the space of a released one.

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use rustix::fs::{FallocateFlags, fallocate, statvfs};

/// Room for the WAL's index, and for about 300 commits.
const RESERVE_SIZE: u64 = 4 << 20;

/// A reserve is allocated only from this much free space, so it does not fill the disk again.
const MIN_FREE_SIZE: u64 = 4 * RESERVE_SIZE;

#[derive(Clone, Copy, Debug)]
pub(super) enum Reserve {
    /// Only a started aggregator deletes expired blobs, and its start must write to the ledger.
    Start,
    /// A lower retention is a new cluster map, which the stores, the ledger and the replicas must store.
    Retention,
}

impl Reserve {
    /// Allocates each reserve beside `ledger_path`, unless it exists or space is short.
    pub fn allocate_all(ledger_path: &Path) -> std::io::Result<()> {
        for reserve in [Self::Start, Self::Retention] {
            let (path, space) = (reserve.get_path(ledger_path), statvfs(ledger_path)?);
            let is_allocated = path.metadata().is_ok_and(|file| file.len() == RESERVE_SIZE);
            if !is_allocated && space.f_bavail.saturating_mul(space.f_frsize) >= MIN_FREE_SIZE {
                let file = File::create(path)?;
                fallocate(file, FallocateFlags::empty(), 0, RESERVE_SIZE)?;
            }
        }
        Ok(())
    }

    /// Deletes this reserve beside `ledger_path`, if it exists.
    pub fn release(self, ledger_path: &Path) {
        let path = self.get_path(ledger_path);
        if fs::remove_file(&path).is_ok() {
            tracing::warn!(path = %path.display(), "the ledger's disk is full; deleted a reserve file");
        }
    }

    fn get_path(self, ledger_path: &Path) -> PathBuf {
        ledger_path.with_added_extension(match self {
            Self::Start => "reserve",
            Self::Retention => "retention.reserve",
        })
    }
}

/// Whether the disk of `ledger_path` has less free space than a reserve.
pub(super) fn is_disk_full(ledger_path: &Path) -> bool {
    statvfs(ledger_path)
        .is_ok_and(|space| space.f_bavail.saturating_mul(space.f_frsize) < RESERVE_SIZE)
}
