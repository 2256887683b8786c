//! What a launcher remembers in a memory file system, where the revert of a disk does not reach.
//!
//! It outlasts every process, and ends with the host's boot or the container.

use std::fs::{self, DirBuilder, File};
use std::io::{self, Read};
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use onesum_fs::{FileIdentity, get_parent_directory, ignore_not_found};
use onesum_protocol::{Digest, Document, PublicKey, generate_secret};
use rustix::process::geteuid;

const PERMIT_PREFIX: &str = "permit-";
const RECORD_NAME_CONTEXT: &str = "onesum v4 state record name";

/// Identifies one store of a state. It precedes the sealed state on disk, and the host remembers the
/// latest.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct StateVersion {
    /// Random, and new whenever a launcher finds no version in the host's memory.
    pub memory_id: Digest,
    /// Rises with each store of a member's state.
    pub sequence: u64,
}

impl Document for StateVersion {
    const NAME: &'static str = "state version";
    const MAGIC: [u8; 4] = *b"1SSV";
}

impl StateVersion {
    pub fn generate() -> Self {
        Self {
            memory_id: Digest(*generate_secret()),
            sequence: 0,
        }
    }

    /// Removes the version from the start of `contents`. Releases before 0.4.0 stored none.
    pub fn take_prefix(contents: &mut Vec<u8>) -> Option<Self> {
        let mut remainder = contents.as_slice();
        let (Self::MAGIC, Self::VERSION, version) =
            BorshDeserialize::deserialize(&mut remainder).ok()?
        else {
            return None;
        };
        *contents = remainder.to_vec();
        Some(version)
    }
}

/// Returns the directory in which this user's launchers remember the replica with `platform_key`.
pub fn get_memory_directory(platform_key: &PublicKey) -> PathBuf {
    format!("/dev/shm/onesum-{}/{platform_key}", geteuid().as_raw()).into()
}

pub(crate) struct HostMemory {
    directory: PathBuf,
    /// Overwritten in place, so that a full file system fails no store.
    version_file: File,
}

impl HostMemory {
    /// Also returns the remembered version, or a new one. Each copy of `platform_secret` has its own,
    /// so a copy of a deployment that runs beside the original does not invalidate that one's state.
    /// But a copy that runs on the original state, with its `stored_version`, shares the original's.
    pub fn open(
        directory: PathBuf,
        platform_secret: &Path,
        stored_version: Option<StateVersion>,
    ) -> io::Result<(Self, StateVersion)> {
        DirBuilder::new()
            .recursive(true)
            .mode(0o700)
            .create(&directory)?;
        // Any user can create entries in the memory file system's root.
        if get_parent_directory(&directory).symlink_metadata()?.uid() != geteuid().as_raw() {
            return Err(io::Error::other("another user owns its parent directory"));
        }
        let identity = FileIdentity::from_path(platform_secret)?;
        let name = Digest::hash_in_context(RECORD_NAME_CONTEXT, &identity);
        let path = directory.join(format!("state-{name}"));
        if let Some(stored) = stored_version
            && !path.try_exists()?
            && let Some(original_path) = find_version_file(&directory, stored.memory_id)?
        {
            fs::hard_link(original_path, &path)?;
        }
        let mut version_file = (File::options()
            .read(true)
            .write(true)
            .create(true)
            .truncate(false))
        .open(path)?;
        let mut contents = Vec::new();
        version_file.read_to_end(&mut contents)?;
        let memory = Self {
            directory,
            version_file,
        };
        if !contents.is_empty() {
            let version = StateVersion::from_bytes(&contents).map_err(io::Error::other)?;
            return Ok((memory, version));
        }
        let version = StateVersion::generate();
        memory.remember_version(version)?;
        Ok((memory, version))
    }

    pub fn remember_version(&self, version: StateVersion) -> io::Result<()> {
        self.version_file.write_all_at(&version.to_bytes(), 0)
    }

    /// `permit_id` is that of a permit file, or the digest of a recovery's proposal.
    pub fn remember_used_permit(&self, permit_id: Digest) -> io::Result<()> {
        let path = self.directory.join(format!("{PERMIT_PREFIX}{permit_id}"));
        // An administrator may have emptied the memory file system.
        ignore_not_found(File::create(path)).map(drop)
    }
}

/// Lists the ids that [`HostMemory::remember_used_permit`] has stored in `directory`.
pub(crate) fn list_used_permits(directory: &Path) -> io::Result<Vec<Digest>> {
    let mut permit_ids = Vec::new();
    for entry in ignore_not_found(directory.read_dir())?
        .into_iter()
        .flatten()
    {
        let name = entry?.file_name();
        let id = name
            .to_str()
            .and_then(|name| name.strip_prefix(PERMIT_PREFIX));
        permit_ids.extend(id.and_then(|id| id.parse::<Digest>().ok()));
    }
    Ok(permit_ids)
}

fn find_version_file(directory: &Path, memory_id: Digest) -> io::Result<Option<PathBuf>> {
    for entry in directory.read_dir()? {
        let path = entry?.path();
        if StateVersion::from_bytes(&fs::read(&path)?).is_ok_and(|held| held.memory_id == memory_id)
        {
            return Ok(Some(path));
        }
    }
    Ok(None)
}
