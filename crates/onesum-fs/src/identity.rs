//! What a rename keeps and a copy does not: a file's inode number and birth time.
//!
//! The device id is left out, because it can change at a reboot. File systems reuse inode numbers,
//! ext4 immediately, and the birth time tells the uses apart.

use std::fmt;
use std::fs::{File, Metadata};
use std::io;
use std::num::ParseIntError;
use std::os::fd::AsFd;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::str::FromStr;
use std::time::{Duration, UNIX_EPOCH};

use borsh::{BorshDeserialize, BorshSerialize};
use rustix::fs::CWD;

/// The identity of one file. A text format embeds it through
/// [`replace_file_with`](crate::replace_file_with).
#[derive(
    Clone, Copy, Debug, BorshSerialize, BorshDeserialize, serde::Serialize, serde::Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct FileIdentity {
    inode: u64,
    birth_time_nanoseconds: Option<u128>,
}

impl FileIdentity {
    /// Reads the identity of the file or directory at `path`.
    pub fn from_path(path: &Path) -> io::Result<Self> {
        call_statx(CWD, path).unwrap_or_else(|| path.metadata().map(Self::from_metadata))
    }

    /// Reads the identity of an open file or directory.
    pub fn from_file(file: &File) -> io::Result<Self> {
        call_statx(file, Path::new("")).unwrap_or_else(|| file.metadata().map(Self::from_metadata))
    }

    /// Without a birth time, a copy that gets the recorded inode number passes for the original.
    pub fn has_birth_time(&self) -> bool {
        self.birth_time_nanoseconds.is_some()
    }

    /// Returns the time since the file's creation, unless its birth time is unknown or in the future.
    pub fn measure_age(&self) -> Option<Duration> {
        let now = UNIX_EPOCH.elapsed().ok()?.as_nanos();
        let age = now.checked_sub(self.birth_time_nanoseconds?)?;
        Some(Duration::from_nanos(age.try_into().ok()?))
    }

    /// Birth times count only if both are known: a kernel or mount may stop or start reporting them.
    pub fn is_same_file(&self, other: &Self) -> bool {
        let birth_times = (self.birth_time_nanoseconds).zip(other.birth_time_nanoseconds);
        self.inode == other.inode && birth_times.is_none_or(|(left, right)| left == right)
    }

    fn from_metadata(metadata: Metadata) -> Self {
        let birth_time =
            (metadata.created().ok()).and_then(|time| time.duration_since(UNIX_EPOCH).ok());
        Self {
            inode: metadata.ino(),
            birth_time_nanoseconds: birth_time.map(|time| time.as_nanos()),
        }
    }
}

impl fmt::Display for FileIdentity {
    /// Writes `INODE.BIRTH_TIME_NANOSECONDS`, or `INODE` without a birth time.
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}", self.inode)?;
        (self.birth_time_nanoseconds).map_or(Ok(()), |time| write!(formatter, ".{time}"))
    }
}

impl FromStr for FileIdentity {
    type Err = ParseIntError;

    fn from_str(text: &str) -> Result<Self, ParseIntError> {
        let (inode, birth_time) = text.split_once('.').unzip();
        Ok(Self {
            inode: inode.unwrap_or(text).parse()?,
            birth_time_nanoseconds: birth_time.map(str::parse).transpose()?,
        })
    }
}

/// The standard library calls `statx` only with glibc, and so gives no birth time with musl.
/// An empty `path` names `base` itself. Returns `None` if the call is unavailable.
#[cfg(target_os = "linux")]
fn call_statx(base: impl AsFd, path: &Path) -> Option<io::Result<FileIdentity>> {
    use rustix::fs::{AtFlags, StatxFlags, statx};

    let fields = StatxFlags::INO | StatxFlags::BTIME;
    let status = match statx(base, path, AtFlags::EMPTY_PATH, fields) {
        Ok(status) => status,
        Err(rustix::io::Errno::NOSYS) => return None,
        Err(errno) => return Some(Err(errno.into())),
    };
    let birth_time = (u64::try_from(status.stx_btime.tv_sec).ok())
        .filter(|_| status.stx_mask & StatxFlags::BTIME.bits() != 0)
        .map(|seconds| Duration::new(seconds, status.stx_btime.tv_nsec));
    Some(Ok(FileIdentity {
        inode: status.stx_ino,
        birth_time_nanoseconds: birth_time.map(|time| time.as_nanos()),
    }))
}

/// Android has the call too, but the seccomp filter of its older versions does not allow it.
#[cfg(not(target_os = "linux"))]
fn call_statx(_base: impl AsFd, _path: &Path) -> Option<io::Result<FileIdentity>> {
    None
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::process::Command;

    use super::*;

    /// Stored identities hold exactly these values.
    #[test]
    fn an_identity_has_the_inode_and_birth_time_that_stat_prints() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let mut stat = Command::new("stat");
        let output = stat.arg("--printf=%i %.9W").arg(file.path()).output();
        let output = String::from_utf8(output.unwrap().stdout).unwrap();
        let (inode, birth_time) = output.split_once(' ').unwrap();
        let birth_time = birth_time.replace(['.', ','], "").parse().unwrap();
        for identity in [
            FileIdentity::from_path(file.path()).unwrap(),
            FileIdentity::from_file(file.as_file()).unwrap(),
        ] {
            assert_eq!(identity.inode.to_string(), inode);
            // `stat` prints 0 where the file system has no birth times.
            assert_eq!(identity.birth_time_nanoseconds.unwrap_or(0), birth_time);
        }
    }
}
