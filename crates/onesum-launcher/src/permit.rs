//! The permission to enter one epoch and generate its ratchet, as a file beside the platform secret.
//!
//! It is the consent of the host's administrator to a recovery. Epoch 0 needs one too, since an empty
//! replica cannot tell a new task from a lost disk. The launcher erases it once the ratchet is stored.

use std::io;
use std::os::unix::fs::{MetadataExt, chown};
use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};

use borsh::{BorshDeserialize, BorshSerialize};
use onesum_fs::{
    Binding, erase_file, get_parent_directory, ignore_not_found, read_bound_file,
    replace_bound_file, replace_file,
};
use onesum_protocol::{Digest, Document, generate_secret};

use crate::LauncherError;
use crate::error::map_file_error;
use crate::host_memory::list_used_permits;

/// Bounds the time in which a second copy of a host's directory passes for the first.
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(7 * 24 * 3600);

/// More than a valid file holds.
const MAX_FILE_BYTES: u64 = 256;

/// Where a permit is valid.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PermitScope {
    /// In the file that was written, and in no copy of it.
    Directory,
    /// In any copy for seven days, since the directory has yet to reach its host.
    Transferable,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Permit {
    /// Random, so that a host can remember that it has used the permit.
    pub id: Digest,
    pub task_digest: Digest,
    expiry_unix_seconds: Option<u64>,
}

impl Document for Permit {
    const NAME: &'static str = "generation permit";
    const MAGIC: [u8; 4] = *b"1SGP";
}

/// Durably permits the replica of `platform_secret` to enter the epoch `task_digest`, and to generate
/// its ratchet once. The replica may be running. Returns the file's path.
pub fn grant_permit(
    platform_secret: &Path,
    task_digest: Digest,
    scope: PermitScope,
) -> Result<PathBuf, LauncherError> {
    let path = PermitFile::new(platform_secret).path;
    let permit = Permit {
        id: Digest(*generate_secret()),
        task_digest,
        expiry_unix_seconds: (scope == PermitScope::Transferable)
            .then(|| read_unix_seconds() + TRANSFER_TIMEOUT.as_secs()),
    };
    let write_permit = || {
        match scope {
            PermitScope::Directory => replace_bound_file(&path, &permit.to_bytes())?,
            PermitScope::Transferable => replace_file(&path, &permit.to_bytes())?,
        }
        // Root may run the command for a replica that runs as another user.
        chown(
            &path,
            Some(get_parent_directory(&path).metadata()?.uid()),
            None,
        )
    };
    write_permit().map_err(map_file_error("write", &path))?;
    Ok(path)
}

#[derive(Clone)]
pub(crate) struct PermitFile {
    pub path: PathBuf,
    /// Where the host remembers the used permits, if it can.
    pub memory_directory: Option<PathBuf>,
}

impl PermitFile {
    pub fn new(platform_secret: &Path) -> Self {
        Self {
            path: platform_secret.with_extension("permit"),
            memory_directory: None,
        }
    }

    /// Returns the task digest in the permit, unless that is missing, copied, expired or used.
    pub fn read_permitted_epoch(&self) -> io::Result<Option<Digest>> {
        let Some((permit, is_valid)) = self.read_permit()? else {
            return Ok(None);
        };
        let used_ids =
            (self.memory_directory.as_deref()).map_or(Ok(Vec::new()), list_used_permits)?;
        if is_valid && !used_ids.contains(&permit.id) && !used_ids.contains(&permit.task_digest) {
            return Ok(Some(permit.task_digest));
        }
        tracing::warn!(path = %self.path.display(), "the permit was copied, has been used or has expired, so the replica generates no ratchet with it");
        Ok(None)
    }

    /// Returns the permit, and whether it is neither a copy of a bound file nor expired.
    pub fn read_permit(&self) -> io::Result<Option<(Permit, bool)>> {
        let file = ignore_not_found(read_bound_file(&self.path, MAX_FILE_BYTES))?;
        // An erasure leaves zeros under any other link, and under this one if it is interrupted.
        let Some(file) = file.filter(|file| file.contents.iter().any(|byte| *byte != 0)) else {
            return Ok(None);
        };
        let permit = Permit::from_bytes(&file.contents).map_err(io::Error::other)?;
        let is_valid = match permit.expiry_unix_seconds {
            Some(expiry) => read_unix_seconds() < expiry,
            None => file.binding == Binding::Original,
        };
        Ok(Some((permit, is_valid)))
    }

    pub fn erase_permit(&self) -> io::Result<()> {
        erase_file(&self.path)
    }
}

fn read_unix_seconds() -> u64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn only_a_transferable_permit_is_valid_in_a_copy_and_only_until_it_expires() {
        let directory = tempfile::tempdir().unwrap();
        let secret_path = directory.path().join("original");
        let copy = PermitFile::new(&directory.path().join("copy"));
        for scope in [PermitScope::Directory, PermitScope::Transferable] {
            let path = grant_permit(&secret_path, Digest::default(), scope).unwrap();
            assert!(
                PermitFile::new(&secret_path)
                    .read_permit()
                    .unwrap()
                    .unwrap()
                    .1
            );
            fs::copy(path, &copy.path).unwrap();
            let (_, is_valid) = copy.read_permit().unwrap().unwrap();
            assert_eq!(is_valid, scope == PermitScope::Transferable);
        }
        let (mut permit, _) = copy.read_permit().unwrap().unwrap();
        permit.expiry_unix_seconds = Some(read_unix_seconds() - 1);
        fs::write(&copy.path, permit.to_bytes()).unwrap();
        assert!(!copy.read_permit().unwrap().unwrap().1);
    }
}
