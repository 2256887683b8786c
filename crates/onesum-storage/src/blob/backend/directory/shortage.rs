//! Fails the health checks of a disk that has too little space for the blobs that are being written.
//!
//! A failed write is deleted, so a full disk keeps room for the small test write. The record of the
//! failure is a file, because several processes may use one directory. It is sparse, so it needs no space.

use std::io;
use std::path::Path;
use std::time::Duration;

use super::root::Root;
use crate::blob::BackendError;

/// Its length is the space that the last failed write needed. No blob or directory name begins with a dot.
const RECORD_NAME: &str = ".space-shortage";

/// A writer that still needs the space has failed again within this time.
const RECORD_LIFETIME: Duration = Duration::from_secs(20);

/// Call it after a failed write of `size` bytes. It records nothing if the disk has room.
pub fn record_failed_write(root: &Root, size: usize) -> io::Result<()> {
    // A commit writes two blobs at once.
    let required_bytes = 2 * size as u64;
    if root.measure_free_space()? >= required_bytes {
        return Ok(());
    }
    let staging = root.create_staging_file("".as_ref())?;
    staging.file.set_len(required_bytes)?;
    staging.persist(RECORD_NAME.as_ref(), &Default::default())
}

/// Fails while the space that a recent write needed is not free.
pub fn check_free_space(root: &Root) -> Result<(), BackendError> {
    let path = Path::new(RECORD_NAME);
    let Ok(record) = root.open_file(path).and_then(|file| file.metadata()) else {
        return Ok(());
    };
    let free_bytes = root.measure_free_space()?;
    let is_recent = (record.modified()?.elapsed()).is_ok_and(|age| age < RECORD_LIFETIME);
    if is_recent && free_bytes < record.len() {
        return Err(BackendError::Failed(format!(
            "the disk has {free_bytes} bytes free, and a write has failed that needs up to {}; free space there",
            record.len()
        )));
    }
    let _removed_by_another_process = root.remove_file(path);
    Ok(())
}
