//! Detects a device file that is a copy, and so may lack attempts.
//!
//! | Evidence | Detects |
//! |---|---|
//! | The file names its own inode and birth time | Any copy of a file that the device wrote |
//! | An unused file names where it was created | A copy on that host, once the original has been used |
//! | The directory holds the file's attempt count | Any older file put back into that directory |

use std::io;
use std::path::Path;

use onesum_fs::{FileIdentity, get_parent_directory};
use onesum_protocol::PublicKey;
use rustix::fs::{XattrFlags, getxattr, setxattr};
use serde::{Deserialize, Serialize};

/// The file into which some contents were written.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Binding {
    pub(super) file: FileIdentity,
    /// Set in a file from the enrolment authority, which reaches its device as a copy. The device's
    /// first write removes it.
    pub(super) origin: Option<Origin>,
}

impl Binding {
    /// Whether the file at `path`, from which this was read, is a copy of a file that was used.
    pub(super) fn is_copy_of_used_file(&self, path: &Path) -> io::Result<bool> {
        if FileIdentity::from_path(path)?.is_same_file(&self.file) {
            return Ok(false);
        }
        let origin = self.origin.as_ref();
        Ok(origin.is_none_or(|origin| origin.has_replaced(&self.file)))
    }
}

/// Where the enrolment authority created a file.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Origin {
    path: String,
    /// Distinguishes the authority's directory from one with the same path on another host.
    directory: FileIdentity,
}

impl Origin {
    pub(super) fn new(path: &Path) -> io::Result<Self> {
        Ok(Self {
            path: std::path::absolute(path)?.to_string_lossy().into_owned(),
            directory: FileIdentity::from_path(get_parent_directory(path))?,
        })
    }

    /// False wherever the origin is not visible, which is normal on a device.
    fn has_replaced(&self, original: &FileIdentity) -> bool {
        let path = Path::new(&self.path);
        FileIdentity::from_path(get_parent_directory(path))
            .is_ok_and(|directory| directory.is_same_file(&self.directory))
            && FileIdentity::from_path(path).is_ok_and(|file| !file.is_same_file(original))
    }
}

/// A device's attempt count, in an extended attribute of its file's directory, where it outlives
/// the file and appears in no listing.
///
/// It is additional evidence, so errors are ignored: a file system may lack the feature, and ext4
/// has room for about 80 such attributes per directory.
pub(super) struct AttemptCounter<'a> {
    directory: &'a Path,
    attribute_name: String,
}

impl<'a> AttemptCounter<'a> {
    pub(super) fn new(path: &'a Path, device_key: PublicKey) -> Self {
        Self {
            directory: get_parent_directory(path),
            attribute_name: format!("user.onesum.{:.16}", device_key.to_string()),
        }
    }

    pub(super) fn is_above(&self, attempt_count: usize) -> bool {
        let mut bytes = [0; size_of::<u64>()];
        getxattr(self.directory, &self.attribute_name, &mut bytes).is_ok()
            && u64::from_le_bytes(bytes) > attempt_count as u64
    }

    /// Call only once the file is durable, so that a crash never leaves the counter above it.
    pub(super) fn store_count(&self, attempt_count: usize) {
        let bytes = (attempt_count as u64).to_le_bytes();
        let _ = setxattr(
            self.directory,
            &self.attribute_name,
            &bytes,
            XattrFlags::empty(),
        );
    }
}
