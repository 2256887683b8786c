//! The consent of a host's administrator to one link, as a file beside the platform secret.
//!
//! Voting keys outlive disks, so an empty replica cannot tell a new deployment from a lost disk, nor
//! a first recovery from a repeated one. The launcher erases the permit once its link is sealed, and a
//! second file records the recoveries that the host has permitted. Only the permit lets the replica sign
//! a link. The record lets it follow one, also after the loss of its disk or a later permit.

use std::fs;
use std::io;
use std::os::unix::fs::{MetadataExt, chown};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use borsh::{BorshDeserialize, BorshSerialize};
use onesum_enclave::Permits;
use onesum_fs::{
    Binding, erase_file, get_parent_directory, ignore_not_found, read_bound_file,
    replace_bound_file, replace_file,
};
use onesum_protocol::{
    DecodeError, Digest, Document, Hashable, LinkKind, LinkProposal, generate_secret,
};
use parking_lot::Mutex;

use crate::LauncherError;
use crate::error::map_file_error;
use crate::host_memory::list_used_permits;

/// Bounds the time in which a second copy of a host's directory passes for the first.
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(7 * 24 * 3600);

/// More than a valid file holds.
const MAX_FILE_BYTES: u64 = 256;

/// Bounds the record. The log in service began with its last item, unless later attempts were abandoned.
const MAX_RECORDED_COUNT: usize = 64;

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
    id: Digest,
    pub proposal_digest: Digest,
    is_recovery: bool,
    expiry_unix_seconds: Option<u64>,
}

impl Permit {
    /// What the host remembers once the permit is used: a recovery's proposal, since no other permit
    /// may repeat that, and otherwise the permit's random id.
    pub fn get_used_id(&self) -> Digest {
        match self.is_recovery {
            true => self.proposal_digest,
            false => self.id,
        }
    }
}

impl Document for Permit {
    const NAME: &'static str = "permit";
    const MAGIC: [u8; 4] = *b"1SGP";
    const VERSION: u8 = 2;
}

/// The latest genesis or recovery that a host has permitted.
#[derive(BorshSerialize, BorshDeserialize)]
struct PermittedRecovery {
    recovery_count: u32,
    proposal_digest: Digest,
    /// The proposals that it permitted before, oldest first.
    earlier_digests: Vec<Digest>,
}

impl PermittedRecovery {
    fn into_digests(mut self) -> Vec<Digest> {
        self.earlier_digests.push(self.proposal_digest);
        self.earlier_digests
    }
}

impl Document for PermittedRecovery {
    const NAME: &'static str = "permitted recovery";
    const MAGIC: [u8; 4] = *b"1SPR";
    const VERSION: u8 = 2;
}

/// Durably permits the replica of `platform_secret` to sign or adopt the link of `proposal`. The
/// replica may be running. Returns the file's path.
///
/// It refuses a `recovery_count` that the host has permitted before, unless that permit is unused and
/// `proposal` is the same, or a genesis.
pub fn grant_permit(
    platform_secret: &Path,
    proposal: &LinkProposal,
    scope: PermitScope,
) -> Result<PathBuf, LauncherError> {
    if !matches!(proposal.kind, LinkKind::RosterChange) {
        record_recovery(platform_secret, proposal)?;
    }
    let path = PermitFile::new(platform_secret).path;
    let permit = Permit {
        id: Digest(*generate_secret()),
        proposal_digest: proposal.digest(),
        is_recovery: matches!(proposal.kind, LinkKind::Recovery { .. }),
        expiry_unix_seconds: (scope == PermitScope::Transferable)
            .then(|| read_unix_seconds() + TRANSFER_TIMEOUT.as_secs()),
    };
    match scope {
        PermitScope::Directory => replace_bound_file(&path, &permit.to_bytes()),
        PermitScope::Transferable => replace_file(&path, &permit.to_bytes()),
    }
    .and_then(|()| copy_directory_owner(&path))
    .map_err(map_file_error("write", &path))?;
    Ok(path)
}

/// Returns the highest `recovery_count` that [`grant_permit`] has permitted for `platform_secret`.
pub fn read_permitted_count(platform_secret: &Path) -> Result<Option<u32>, LauncherError> {
    Ok(read_record(&get_record_path(platform_secret))?.map(|record| record.recovery_count))
}

/// Durably lets the replica of `platform_secret` follow the log that the genesis or recovery `proposal` begins.
/// The count is durable before any permit, so a crash can only waste one.
pub fn record_recovery(
    platform_secret: &Path,
    proposal: &LinkProposal,
) -> Result<(), LauncherError> {
    let path = get_record_path(platform_secret);
    let held_record = read_record(&path)?;
    let mut new_record = PermittedRecovery {
        recovery_count: proposal.recovery_count,
        proposal_digest: proposal.digest(),
        earlier_digests: Vec::new(),
    };
    if let Some(record) = &held_record
        && record.recovery_count >= new_record.recovery_count
    {
        let permit_file = PermitFile::new(platform_secret);
        let is_unused = (permit_file.read_permit())
            .map_err(map_file_error("read", &permit_file.path))?
            .is_some_and(|(permit, _)| permit.proposal_digest == record.proposal_digest);
        let may_replace = record.proposal_digest == new_record.proposal_digest
            || matches!(proposal.kind, LinkKind::Genesis(_));
        let recovery_count = record.recovery_count;
        if !(is_unused && may_replace && recovery_count == new_record.recovery_count) {
            return Err(LauncherError::RecoveryCountPermitted { recovery_count });
        }
    }
    let mut digests = held_record.map_or_else(Vec::new, PermittedRecovery::into_digests);
    digests.retain(|digest| *digest != new_record.proposal_digest);
    new_record.earlier_digests =
        digests.split_off(digests.len().saturating_sub(MAX_RECORDED_COUNT));
    (replace_file(&path, &new_record.to_bytes()))
        .and_then(|()| copy_directory_owner(&path))
        .map_err(map_file_error("write", &path))
}

fn read_record(path: &Path) -> Result<Option<PermittedRecovery>, LauncherError> {
    let read_result = fs::read(path)
        .and_then(|bytes| PermittedRecovery::from_bytes(&bytes).map_err(io::Error::other));
    ignore_not_found(read_result).map_err(map_file_error("read", path))
}

fn get_record_path(platform_secret: &Path) -> PathBuf {
    platform_secret.with_extension("recovery")
}

/// Root may run the command for a replica that runs as another user.
fn copy_directory_owner(path: &Path) -> io::Result<()> {
    let owner_id = get_parent_directory(path).metadata()?.uid();
    chown(path, Some(owner_id), None)
}

#[derive(Clone)]
pub(crate) struct PermitFile {
    pub path: PathBuf,
    record_path: PathBuf,
    /// Where the host remembers the used permits, if it can.
    pub memory_directory: Option<PathBuf>,
    /// The last invalid permit that was logged.
    reported_id: Arc<Mutex<Option<Digest>>>,
}

impl PermitFile {
    pub fn new(platform_secret: &Path) -> Self {
        Self {
            path: platform_secret.with_extension("permit"),
            record_path: get_record_path(platform_secret),
            memory_directory: None,
            reported_id: Arc::default(),
        }
    }

    /// Reads the permit and the record.
    pub fn read_permits(&self) -> Result<Permits, LauncherError> {
        Ok(Permits {
            unused: (self.read_permitted_digest()).map_err(map_file_error("read", &self.path))?,
            recoveries: read_record(&self.record_path)?
                .map_or_else(Vec::new, PermittedRecovery::into_digests),
        })
    }

    /// Returns the proposal digest in the permit, unless that is missing, copied, expired or used.
    fn read_permitted_digest(&self) -> io::Result<Option<Digest>> {
        let Some((permit, is_valid)) = self.read_permit()? else {
            return Ok(None);
        };
        let used_ids =
            (self.memory_directory.as_deref()).map_or(Ok(Vec::new()), list_used_permits)?;
        if is_valid && !used_ids.contains(&permit.get_used_id()) {
            return Ok(Some(permit.proposal_digest));
        }
        if self.reported_id.lock().replace(permit.id) != Some(permit.id) {
            tracing::warn!(path = %self.path.display(), "the permit was copied, has been used or has expired, so the replica signs no link with it");
        }
        Ok(None)
    }

    /// Returns the permit, and whether it is neither a copy of a bound file nor expired.
    pub fn read_permit(&self) -> io::Result<Option<(Permit, bool)>> {
        let file = ignore_not_found(read_bound_file(&self.path, MAX_FILE_BYTES))?;
        // An erasure leaves zeros under any other link, and under this one if it is interrupted.
        let Some(file) = file.filter(|file| file.contents.iter().any(|byte| *byte != 0)) else {
            return Ok(None);
        };
        let permit = match Permit::from_bytes(&file.contents) {
            // An earlier release's permit names an epoch, and no link.
            Err(DecodeError::UnsupportedVersion { version: 1, .. }) => return Ok(None),
            result => result.map_err(io::Error::other)?,
        };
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
    use super::*;

    #[test]
    fn only_a_transferable_permit_is_valid_in_a_copy_and_only_until_it_expires() {
        let directory = tempfile::tempdir().unwrap();
        let genesis = onesum_protocol::testing::Fixture::new(1).trust.task.links()[0]
            .link
            .proposal
            .clone();
        let secret_path = directory.path().join("original");
        let copy = PermitFile::new(&directory.path().join("copy"));
        for scope in [PermitScope::Directory, PermitScope::Transferable] {
            let path = grant_permit(&secret_path, &genesis, scope).unwrap();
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

    #[test]
    fn only_an_unused_genesis_can_be_replaced_and_a_roster_change_has_no_count() {
        let directory = tempfile::tempdir().unwrap();
        let secret_path = directory.path().join("secret");
        let grant = |proposal| grant_permit(&secret_path, proposal, PermitScope::Directory);
        let [first, second] = [1, 2].map(|dimension| {
            let fixture = onesum_protocol::testing::Fixture::new(dimension);
            fixture.trust.task.links()[0].link.proposal.clone()
        });
        let change = LinkProposal {
            kind: LinkKind::RosterChange,
            ..first.clone()
        };
        grant(&first).unwrap();
        fs::remove_file(grant(&second).unwrap()).unwrap();
        for _ in 0..2 {
            let result = grant(&second);
            assert!(matches!(
                result,
                Err(LauncherError::RecoveryCountPermitted { recovery_count: 0 })
            ));
            grant(&change).unwrap();
        }
        let expected = Permits {
            unused: Some(change.digest()),
            recoveries: vec![first.digest(), second.digest()],
        };
        let permits = PermitFile::new(&secret_path).read_permits();
        assert_eq!(permits.unwrap(), expected);
    }
}
