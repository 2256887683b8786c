//! One replica on a platform that is a plain value, so that a clone is a second, independent host.

use std::io;

use onesum_protocol::{
    Attestation, Digest, Document, ENCLAVE_MEMORY_CAP_BYTES, PublicKey, Signed, SigningKey, Trust,
};

use crate::message::{Reply, Request, Status, StatusReply};
use crate::{
    Enclave, HostEvidence, Platform, Provision, SealedUpdate, Secret, StartError, StoredState,
};

/// A host with its disk in memory. Its secrets are deterministic.
#[derive(Clone)]
pub struct MemoryPlatform {
    /// The trust file.
    pub trust: Trust,
    /// The replica's index.
    pub replica_index: u8,
    /// The source of the voting key and the sealing key.
    pub root_secret: Secret,
    /// Signs the attestations.
    pub platform_key: SigningKey,
    /// The disk.
    pub stored_state: StoredState,
    /// What the next start is told.
    pub evidence: HostEvidence,
    /// While it is set, every store fails.
    pub is_disk_full: bool,
    /// Steps at each drawn secret.
    pub random_state: Secret,
}

impl MemoryPlatform {
    /// Returns an empty host with the same keys, which draws other secrets for each `host_number`.
    #[must_use]
    pub fn to_other_host(&self, host_number: u8) -> Self {
        Self {
            stored_state: StoredState::Missing,
            evidence: HostEvidence::default(),
            random_state: (self.random_state).derive_secret("onesum test host", &[host_number]),
            ..self.clone()
        }
    }
}

impl Platform for MemoryPlatform {
    fn load_provision(&mut self) -> io::Result<Provision> {
        let (root_secret, stored_state) = (self.root_secret.clone(), self.stored_state.clone());
        Ok(Provision {
            evidence: self.evidence.clone(),
            ..Provision::new(&self.trust, self.replica_index, root_secret, stored_state)
        })
    }

    fn generate_secret(&mut self) -> Secret {
        self.random_state = self.random_state.derive_secret("onesum test step", &[]);
        self.random_state.derive_secret("onesum test secret", &[])
    }

    fn attest_key(&mut self, ballot_key: PublicKey) -> io::Result<Signed<Attestation>> {
        let attestation = Attestation {
            deployment_id: self.trust.task.deployment_id(),
            replica_index: self.replica_index,
            measurement: self.trust.measurements[0],
            memory_cap_bytes: ENCLAVE_MEMORY_CAP_BYTES,
            ballot_key,
        };
        Ok(Signed::sign(attestation, &self.platform_key))
    }

    fn store_state(&mut self, update: SealedUpdate) -> io::Result<()> {
        if self.is_disk_full {
            return Err(io::ErrorKind::StorageFull.into());
        }
        self.stored_state = StoredState::Current(update.sealed_state);
        self.evidence.is_state_unconfirmed = false;
        (self.evidence.permits.unused).take_if(|permit| update.used_permit == Some(*permit));
        Ok(())
    }
}

/// A running replica. A clone is an image of its memory and its disk.
#[derive(Clone)]
pub struct TestReplica(pub Enclave<MemoryPlatform>);

impl TestReplica {
    /// Starts a replica on `platform`.
    pub fn start(platform: MemoryPlatform) -> Result<Self, StartError> {
        Ok(Self(Enclave::start(platform)?.0))
    }

    /// The host.
    pub fn platform(&self) -> &MemoryPlatform {
        &self.0.platform
    }

    /// Returns the replica after a restart, before which `edit` changes its host.
    #[must_use]
    pub fn restart_with(&self, edit: impl FnOnce(&mut MemoryPlatform)) -> Self {
        let mut platform = self.platform().clone();
        edit(&mut platform);
        Self::start(platform).expect("the state fits the trust file")
    }

    /// Returns the replica after a restart.
    #[must_use]
    pub fn restart(&self) -> Self {
        self.restart_with(|_| {})
    }

    /// Returns the replica after a restart on a host that has lost its memory of the state.
    #[must_use]
    pub fn reboot(&self) -> Self {
        self.restart_with(|platform| platform.evidence.is_state_unconfirmed = true)
    }

    /// Starts a process with the same keys and an empty disk, on the host `host_number`.
    #[must_use]
    pub fn start_replacement(&self, host_number: u8) -> Self {
        self.restart_with(|platform| *platform = platform.to_other_host(host_number))
    }

    /// Starts a process with the same keys and a copy of the state file, on the host `host_number`.
    #[must_use]
    pub fn start_copy(&self, host_number: u8) -> Self {
        let bytes = self.platform().stored_state.clone().into_current();
        self.restart_with(|platform| {
            *platform = platform.to_other_host(host_number);
            platform.stored_state = StoredState::Foreign(bytes.unwrap_or_default());
        })
    }

    /// Replaces the host's permit.
    pub fn set_permit(&mut self, permit: Option<Digest>) {
        self.0.platform.evidence.permits.grant_permit(permit);
        self.0.set_permits(self.platform().evidence.permits.clone());
    }

    /// While the disk is full, every store fails.
    pub fn set_disk_full(&mut self, is_full: bool) {
        self.0.platform.is_disk_full = is_full;
    }

    /// Sends `request` through its encoding.
    pub fn handle_request(&mut self, request: &Request) -> Reply {
        let call = request.encode_call(self.platform().trust.task.deployment_id());
        Reply::from_bytes(&self.0.handle_frame(&call)).expect("the reply decodes")
    }

    /// Asks a clone of the replica for its status.
    pub fn fetch_status(&self, challenge: Digest) -> StatusReply {
        match self
            .clone()
            .handle_request(&Request::GetStatus { challenge })
        {
            Reply::Status(reply) => *reply,
            reply => panic!("expected a status, got {reply:?}"),
        }
    }

    /// Returns the statement of [`Self::fetch_status`].
    pub fn get_status(&self) -> Status {
        self.fetch_status(Digest::default()).status.statement
    }

    /// Builds the catch-up of this replica from the present statuses of `peers`.
    pub fn build_catch_up<'a>(&self, peers: impl IntoIterator<Item = &'a Self>) -> Request {
        let boot_nonce = self.fetch_status(Digest::default()).boot_nonce;
        let fetch_signed = |peer: &Self| peer.fetch_status(boot_nonce).status;
        Request::CatchUp {
            statuses: peers.into_iter().map(fetch_signed).collect(),
            receipt_keys: self.platform().trust.list_known_receipt_keys(),
        }
    }
}
