//! Checks that a file system can tell a replica's state from a copy of it.
//!
//! The state names its file's inode number and birth time. If a remount changes the number, every
//! replica starts empty after one reboot. Without the birth time, a restored state often gets the
//! recorded number, and is a rollback. Neither shows in a trial, so the launcher checks at each start.

use std::path::Path;

use onesum_fs::FileIdentity;

use crate::LauncherError;
use crate::error::map_file_error;

/// The file systems that keep a file's inode number for as long as it exists, with their `f_type`
/// from `statfs(2)`.
const SUPPORTED_FILE_SYSTEMS: [(&str, u32); 8] = [
    ("ext4", 0xef53),
    ("XFS", 0x5846_5342),
    ("btrfs", 0x9123_683e),
    ("ZFS", 0x2fc1_2fc1),
    ("F2FS", 0xf2f5_2010),
    ("bcachefs", 0xca45_1a4e),
    ("tmpfs", 0x0102_1994),
    // A state is always a new file of the upper layer, and has that layer's number and birth time.
    ("overlayfs", 0x794c_7630),
];

/// Checks the file system that holds `state_directory`, or that will hold it once it is created.
pub(crate) fn check_file_system(state_directory: &Path) -> Result<(), LauncherError> {
    let path = Path::new(".").join(state_directory);
    let directory = (path.ancestors().find(|ancestor| ancestor.exists())).unwrap_or(&path);
    let map_error = || map_file_error("inspect", directory);
    let status = rustix::fs::statfs(directory).map_err(|errno| map_error()(errno.into()))?;
    let identity = FileIdentity::from_path(directory).map_err(map_error())?;
    // The field is signed on some targets, and every type has 32 bits.
    let actual_type = status.f_type as u32;
    let cause = match (SUPPORTED_FILE_SYSTEMS.iter()).find(|(_, known)| *known == actual_type) {
        Some(_) if identity.has_birth_time() => return Ok(()),
        Some((name, _)) => format!(
            "its {name} file system reports no birth times, so a restored state could pass for the current one"
        ),
        None => format!(
            "its file system (type {actual_type:#x}) is not known to keep inode numbers across a remount, so a reboot could halt the task; the supported ones are {}",
            SUPPORTED_FILE_SYSTEMS.map(|(name, _)| name).join(", ")
        ),
    };
    Err(LauncherError::UnsupportedFileSystem {
        path: state_directory.to_owned(),
        cause,
    })
}
