//! Tells an unmounted disk from a replaced one.

use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

/// The file system of a directory.
#[derive(Clone, Copy, Debug)]
pub struct Mount {
    /// The number of the device that holds the directory.
    pub device_number: u64,
    is_mount_point: bool,
}

impl Mount {
    /// Whether this is the file system below `original`, which was mounted at the same path.
    pub fn is_below(&self, original: &Self) -> bool {
        original.is_mount_point && !self.is_mount_point
    }
}

/// Reads which file system holds `directory`. It needs no permission to open that.
pub fn read_mount(directory: &Path) -> io::Result<Mount> {
    let device_number = directory.metadata()?.dev();
    Ok(Mount {
        device_number,
        is_mount_point: directory.join("..").metadata()?.dev() != device_number,
    })
}
