//! A host whose disk is in memory.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use onesum_enclave::{HostEvidence, Platform, Provision, SealedUpdate, Secret, StoredState};
use onesum_protocol::{
    Attestation, Digest, ENCLAVE_MEMORY_CAP_BYTES, PublicKey, Signed, SigningKey, Trust,
};
use parking_lot::Mutex;

#[derive(Clone, Default)]
pub(super) struct Disk {
    pub sealed_state: Option<Vec<u8>>,
    pub is_copy: bool,
    pub is_full: bool,
    pub evidence: HostEvidence,
    /// That of the installed binary, unless it is the trust file's first.
    pub measurement: Option<Digest>,
}

impl Disk {
    pub fn replace_state(&mut self, sealed_state: Option<Vec<u8>>) {
        (self.sealed_state, self.is_copy) = (sealed_state, false);
    }

    fn load_state(&self) -> StoredState {
        match self.sealed_state.clone() {
            None => StoredState::Missing,
            Some(bytes) if self.is_copy => StoredState::Foreign(bytes),
            Some(bytes) => StoredState::Current(bytes),
        }
    }
}

#[derive(Clone)]
pub(super) struct MemoryPlatform {
    /// The trust file, which has no link.
    pub trust: Trust,
    pub replica_index: u8,
    pub root_secret: Secret,
    pub platform_key: SigningKey,
    pub disk: Arc<Mutex<Disk>>,
    /// Shared by all instances of the replica, so that they draw distinct secrets.
    pub secret_count: Arc<AtomicU64>,
}

impl Platform for MemoryPlatform {
    fn load_provision(&mut self) -> io::Result<Provision> {
        let (disk, root_secret) = (self.disk.lock(), self.root_secret.clone());
        Ok(Provision {
            evidence: disk.evidence.clone(),
            ..Provision::new(
                &self.trust,
                self.replica_index,
                root_secret,
                disk.load_state(),
            )
        })
    }

    fn generate_secret(&mut self) -> Secret {
        let count = self.secret_count.fetch_add(1, Ordering::Relaxed);
        (self.root_secret).derive_secret("onesum test platform secret", &count.to_le_bytes())
    }

    fn attest_key(&mut self, ballot_key: PublicKey) -> io::Result<Signed<Attestation>> {
        let attestation = Attestation {
            deployment_id: self.trust.task.deployment_id(),
            replica_index: self.replica_index,
            measurement: (self.disk.lock().measurement).unwrap_or(self.trust.measurements[0]),
            memory_cap_bytes: ENCLAVE_MEMORY_CAP_BYTES,
            ballot_key,
        };
        Ok(Signed::sign(attestation, &self.platform_key))
    }

    fn store_state(&mut self, update: SealedUpdate) -> io::Result<()> {
        let mut disk = self.disk.lock();
        if disk.is_full {
            return Err(io::ErrorKind::StorageFull.into());
        }
        disk.replace_state(Some(update.sealed_state));
        disk.evidence.is_state_unconfirmed = false;
        (disk.evidence.permits.unused).take_if(|permit| update.used_permit == Some(*permit));
        Ok(())
    }
}
