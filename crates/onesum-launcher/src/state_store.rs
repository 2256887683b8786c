//! Compares a replica's disk with its permit and with the host's memory, and keeps all three current.
//!
//! A state reaches the disk before its version reaches the memory, and no reply leaves before both.
//! So a disk whose sequence number is below the remembered one has been reverted.

use std::io;

use onesum_enclave::{HostEvidence, SealedUpdate, StoredState};
use onesum_protocol::{Digest, Document, PublicKey};

use crate::error::map_file_error;
use crate::host_memory::{HostMemory, StateVersion, get_memory_directory};
use crate::permit::PermitFile;
use crate::{LauncherConfig, LauncherError, StateFile};

pub(crate) struct StateStore {
    pub file: StateFile,
    pub permit_file: PermitFile,
    /// `None` if the host has no usable memory file system.
    memory: Option<HostMemory>,
    version: StateVersion,
}

impl StateStore {
    /// The caller must hold the lock on the platform secret of `platform_key`.
    pub fn open(
        config: &LauncherConfig,
        platform_key: &PublicKey,
    ) -> Result<(Self, StoredState, HostEvidence), LauncherError> {
        let directory = get_memory_directory(platform_key);
        let file = StateFile::new(&config.state_directory);
        let stored_state = file
            .load_state()
            .map_err(map_file_error("read", &file.path))?;
        let stored_version = (stored_state.clone().into_current())
            .and_then(|mut contents| StateVersion::take_prefix(&mut contents));
        let (memory, version) = match HostMemory::open(
            directory.clone(),
            &config.platform_secret,
            stored_version,
        ) {
            Ok((memory, version)) => (Some(memory), version),
            Err(error) => {
                tracing::warn!(path = %directory.display(), %error, "cannot use the memory file system, so each start counts as a reboot");
                (None, StateVersion::generate())
            }
        };
        let mut permit_file = PermitFile::new(&config.platform_secret);
        permit_file.memory_directory = memory.is_some().then_some(directory);
        let mut store = Self {
            file,
            permit_file,
            memory,
            version,
        };
        let (stored_state, is_state_unconfirmed) = store.check_state(stored_state);
        let evidence = HostEvidence {
            permits: store.permit_file.read_permits()?,
            is_state_unconfirmed,
        };
        Ok((store, stored_state, evidence))
    }

    /// On `Ok`, the state is durable, and every state before a member's counts as a copy.
    pub fn store_state(&mut self, update: &SealedUpdate) -> io::Result<()> {
        // A replica that starts without its disk must not invalidate that disk.
        let increment = update.is_member.into();
        self.version.sequence = self.version.sequence.saturating_add(increment);
        (self.file).store_state(&[&self.version.to_bytes()[..], &update.sealed_state].concat())?;
        if let Some(memory) = self.memory.as_ref().filter(|_| update.is_member) {
            memory.remember_version(self.version)?;
        }
        (update.used_permit)
            .map_or(Ok(()), |digest| self.consume_permit(digest))
            .map_err(|error| {
                io::Error::other(map_file_error("erase", &self.permit_file.path)(error))
            })
    }

    /// Also returns whether the state may be reverted. It logs why the replica starts empty if it does.
    fn check_state(&mut self, mut state: StoredState) -> (StoredState, bool) {
        let version = match &mut state {
            StoredState::Current(contents) | StoredState::Foreign(contents) => {
                StateVersion::take_prefix(contents)
            }
            StoredState::Missing => None,
        };
        let sequence = version.map_or(0, |version| version.sequence);
        // An earlier release left no version, so nothing tells its last state from a reverted one.
        let is_unconfirmed =
            version.is_none_or(|version| version.memory_id != self.version.memory_id);
        let path = self.file.path.display();
        match state {
            StoredState::Current(contents) if sequence < self.version.sequence => {
                tracing::warn!(%path, "the sealed state is older than one that this host has stored, so its disk was reverted; the replica starts empty, and joins with a new ballot key");
                state = StoredState::Foreign(contents);
            }
            StoredState::Current(_) => {}
            StoredState::Missing => {
                tracing::info!(%path, "there is no sealed state; the replica joins the others, or signs a genesis with them");
            }
            StoredState::Foreign(_) => {
                tracing::warn!(%path, "the sealed state was copied, restored or overwritten, so it may lack later votes; the replica starts empty, and joins with a new ballot key");
            }
        }
        self.version.sequence = self.version.sequence.max(sequence);
        (state, is_unconfirmed)
    }

    /// Reads the permit again, since a command may have replaced it after the start.
    fn consume_permit(&self, proposal_digest: Digest) -> io::Result<()> {
        let Some((permit, _)) = self.permit_file.read_permit()? else {
            return Ok(());
        };
        if permit.proposal_digest != proposal_digest {
            return Ok(());
        }
        if let Some(memory) = &self.memory {
            memory.remember_used_permit(permit.get_used_id())?;
        }
        self.permit_file.erase_permit()
    }
}
