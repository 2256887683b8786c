//! In-process replicas that run the real enclave code on an in-memory platform.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};

use async_trait::async_trait;
use bytes::Bytes;
use onesum_enclave::message::{Participant, Refusal, Reply, Request};
use onesum_enclave::{
    Enclave, HostEvidence, Platform, Provision, SealedUpdate, Secret, StoredState,
};
use onesum_protocol::testing::Fixture;
use onesum_protocol::{
    Digest, Document, ENCLAVE_MEMORY_CAP_BYTES, EnclaveIdentity, PublicKey, REPLICA_COUNT,
    RoundNumber, Signed, SigningKey, Task, TaskParameters, Trust, ValidationReply,
};
use parking_lot::Mutex;
use tokio::sync::watch;

use super::generate_ratchet;
use crate::{LinkError, LinkReply, Quorum, ReplicaLink};

/// A task with its four running replicas.
pub struct TestReplicas {
    /// The trust file and every key; `derive_device` and `prepare` play the devices. Rounds must
    /// come from [`Quorum::fetch_announcement`], not from the fixture's `derive_round`.
    pub fixture: Fixture,
    /// The replicas, by index.
    pub replicas: [Arc<TestReplica>; REPLICA_COUNT],
}

impl TestReplicas {
    /// Starts a task of `dimension` 32-bit values.
    pub fn new(dimension: u32) -> Self {
        Self::with_parameters(|parameters| parameters.dimension = dimension)
    }

    /// Starts a task whose default parameters `edit` changes, and has its replicas generate the
    /// ratchet, unless it is a migrated task. Keys repeat across runs.
    pub fn with_parameters(edit: impl FnOnce(&mut TaskParameters)) -> Self {
        let enclave = Self::without_ratchet(edit);
        let task = &enclave.fixture.trust.task;
        if task.parameters().first_round == RoundNumber::FIRST {
            generate_ratchet(task, |index, request| {
                enclave.replicas[usize::from(index)].handle_request(request)
            });
        }
        enclave
    }

    /// Like [`Self::with_parameters`], but the replicas are empty, as `onesum init` leaves them.
    pub fn without_ratchet(edit: impl FnOnce(&mut TaskParameters)) -> Self {
        let root_secrets: [_; REPLICA_COUNT] =
            std::array::from_fn(|index| Secret::from_bytes([index as u8; 32]));
        let voting_keys = root_secrets.each_ref().map(Secret::derive_voting_key);
        let mut fixture = Fixture::with_parameters(|parameters| {
            parameters.voting_keys = voting_keys.each_ref().map(SigningKey::public_key);
            edit(parameters);
        });
        fixture.voting_keys = voting_keys;
        let replicas = std::array::from_fn(|index| {
            TestReplica::start(MemoryPlatform {
                trust: fixture.trust.clone(),
                replica_index: index as u8,
                root_secret: root_secrets[index].clone(),
                platform_key: fixture.platform_keys[index].clone(),
                host_id: Digest::default(),
                disk: Arc::default(),
                secret_count: Arc::default(),
            })
        });
        let enclave = Self { fixture, replicas };
        enclave.permit_epoch();
        enclave
    }

    /// Permits the fixture's epoch at each replica that takes part in generating its ratchet.
    pub fn permit_epoch(&self) {
        let task = &self.fixture.trust.task;
        for index in Participant::list_indexes(task) {
            self.replicas[usize::from(index)].permit_epoch(task);
        }
    }

    /// Returns a new client, as another aggregator would have.
    pub fn connect(&self) -> Quorum {
        Quorum::with_links(self.fixture.trust.clone(), self.to_links())
    }

    /// Returns the replicas as links, for a test to wrap or replace.
    pub fn to_links(&self) -> [Arc<dyn ReplicaLink>; REPLICA_COUNT] {
        self.replicas.clone().map(|replica| replica as _)
    }
}

/// One replica with its disk.
pub struct TestReplica {
    platform: MemoryPlatform,
    /// `None` while it is stopped.
    enclave: Mutex<Option<Enclave<MemoryPlatform>>>,
    is_paused: watch::Sender<bool>,
    corrupts_validation: AtomicBool,
    validation_reply_count: AtomicUsize,
}

/// A copy of a replica's disk.
#[derive(Clone, Debug, Default)]
pub struct DiskSnapshot(pub Option<Vec<u8>>);

impl TestReplica {
    /// Kills the replica. Requests fail at once.
    pub fn stop(&self) {
        *self.enclave.lock() = None;
    }

    /// Starts the replica from its disk, killing it first if it is running.
    pub fn restart(&self) {
        let mut slot = self.enclave.lock();
        let started = Enclave::start(self.platform.clone());
        *slot = Some(started.expect("the fixture's task is valid").0);
    }

    /// Restarts the replica with an empty disk.
    pub fn wipe(&self) {
        self.roll_back(&DiskSnapshot::default());
    }

    /// Copies the disk.
    pub fn take_snapshot(&self) -> DiskSnapshot {
        DiskSnapshot(self.platform.disk.lock().sealed_state.clone())
    }

    /// Restarts the replica with the disk of `snapshot`.
    pub fn roll_back(&self, snapshot: &DiskSnapshot) {
        self.stop();
        self.platform.disk.lock().replace_state(snapshot.0.clone());
        self.restart();
    }

    /// Restarts the replica with its state in another file, as after `cp`.
    pub fn restart_from_copy(&self) {
        self.stop();
        self.platform.disk.lock().is_copy = true;
        self.restart();
    }

    /// Restarts the replica on a host that has lost its memory of the state.
    pub fn reboot(&self) {
        self.stop();
        self.platform.disk.lock().evidence.is_state_unconfirmed = true;
        self.restart();
    }

    /// Permits the epoch `task` until the replica has stored its ratchet, as `onesum permit` does.
    pub fn permit_epoch(&self, task: &Task) {
        let mut enclave = self.enclave.lock();
        self.platform.disk.lock().evidence.permitted_epoch = Some(task.digest());
        if let Some(enclave) = enclave.as_mut() {
            enclave.set_permit(Some(task.digest()));
        }
    }

    /// Restarts the replica with the operator's statement that its old process has ended.
    pub fn declare_predecessor_stopped(&self) {
        self.platform.disk.lock().evidence.is_predecessor_stopped = true;
        self.restart();
    }

    /// Starts a second instance from a block-level copy of the whole host.
    pub fn start_clone(&self) -> Arc<Self> {
        Self::start(MemoryPlatform {
            disk: Arc::new(Mutex::new(self.platform.disk.lock().clone())),
            ..self.platform.clone()
        })
    }

    /// Starts a second instance with the same keys and an empty disk, on another host.
    pub fn start_replacement(&self) -> Arc<Self> {
        let mut platform = self.platform.clone();
        platform.host_id = Digest(*platform.generate_secret().as_bytes());
        platform.disk = Arc::default();
        Self::start(platform)
    }

    /// While the replica is paused, requests through its link wait.
    pub fn set_paused(&self, is_paused: bool) {
        self.is_paused.send_replace(is_paused);
    }

    /// While the disk is full, every store fails.
    pub fn set_disk_full(&self, is_full: bool) {
        self.platform.disk.lock().is_full = is_full;
    }

    /// While this is set, each validation share has a flipped bit, which differs between replicas.
    pub fn set_validation_corrupted(&self, is_corrupted: bool) {
        self.corrupts_validation
            .store(is_corrupted, Ordering::Relaxed);
    }

    /// Counts the validation queries that the replica has answered with a share.
    pub fn count_validation_replies(&self) -> usize {
        self.validation_reply_count.load(Ordering::Relaxed)
    }

    /// Whether the running replica holds a ratchet, or a candidate for one.
    pub fn has_ratchet_or_candidate(&self) -> bool {
        let request = Request::GetStatus {
            challenge: Digest::default(),
            recipient: None,
        };
        let Reply::Status(reply) = self.handle_request(&request) else {
            panic!("the replica gave no status");
        };
        reply.status.is_some() || (reply.participant.iter()).any(|own| own.statement.has_candidate)
    }

    /// Sends one request directly, in the replica's epoch, as a hostile aggregator would.
    ///
    /// # Panics
    /// If the replica is stopped.
    pub fn handle_request(&self, request: &Request) -> Reply {
        let trust = &self.platform.trust;
        match self.handle_call(&trust.task, request) {
            Reply::Refused(Refusal::OtherEpoch(chain)) => {
                let trust = trust.with_epochs(&chain).expect("the replica verified it");
                self.handle_call(&trust.task, request)
            }
            reply => reply,
        }
    }

    fn handle_call(&self, task: &Task, request: &Request) -> Reply {
        let frame = self.handle_frame(&request.encode_call(task));
        Reply::from_bytes(&frame.expect("the replica is running")).expect("the reply decodes")
    }

    /// Sends any bytes directly. Returns `None` if the replica is stopped.
    pub fn handle_frame(&self, request: &[u8]) -> Option<Vec<u8>> {
        let frame = self.enclave.lock().as_mut()?.handle_frame(request);
        if let Ok(mut reply) = Reply::from_bytes(&frame)
            && let Reply::Validation(ValidationReply::Share(share)) = &mut reply
        {
            self.validation_reply_count.fetch_add(1, Ordering::Relaxed);
            if self.corrupts_validation.load(Ordering::Relaxed) {
                share[0] ^= 1 << self.platform.replica_index;
                return Some(reply.to_bytes());
            }
        }
        Some(frame)
    }

    fn start(platform: MemoryPlatform) -> Arc<Self> {
        let replica = Self {
            platform,
            enclave: Mutex::default(),
            is_paused: watch::Sender::new(false),
            corrupts_validation: AtomicBool::default(),
            validation_reply_count: AtomicUsize::default(),
        };
        replica.restart();
        Arc::new(replica)
    }
}

#[async_trait]
impl ReplicaLink for TestReplica {
    async fn send_request(&self, request: Bytes) -> Result<LinkReply, LinkError> {
        let _ = self
            .is_paused
            .subscribe()
            .wait_for(|is_paused| !is_paused)
            .await;
        // Runs on the caller's thread, so that a paused Tokio clock does not advance meanwhile.
        let frame = self.handle_frame(&request);
        Ok(LinkReply {
            frame: frame
                .ok_or_else(|| LinkError("the replica is stopped".into()))?
                .into(),
            peak_memory_bytes: None,
        })
    }
}

#[derive(Clone, Default)]
struct Disk {
    sealed_state: Option<Vec<u8>>,
    is_copy: bool,
    is_full: bool,
    evidence: HostEvidence,
}

impl Disk {
    fn replace_state(&mut self, sealed_state: Option<Vec<u8>>) {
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
struct MemoryPlatform {
    trust: Trust,
    replica_index: u8,
    root_secret: Secret,
    platform_key: SigningKey,
    host_id: Digest,
    disk: Arc<Mutex<Disk>>,
    /// Shared by all instances of the replica, so that they draw distinct secrets.
    secret_count: Arc<AtomicU64>,
}

impl Platform for MemoryPlatform {
    fn load_provision(&mut self) -> io::Result<Provision> {
        let disk = self.disk.lock();
        let root_secret = self.root_secret.clone();
        Ok(Provision {
            evidence: disk.evidence.clone(),
            ..Provision::new(&self.trust, root_secret, disk.load_state(), self.host_id)
        })
    }

    fn generate_secret(&mut self) -> Secret {
        let count = self.secret_count.fetch_add(1, Ordering::Relaxed);
        (self.root_secret).derive_secret("onesum test platform secret", &count.to_le_bytes())
    }

    fn attest_identity(
        &mut self,
        voting_key: PublicKey,
        transfer_key: [u8; 32],
    ) -> io::Result<Signed<EnclaveIdentity>> {
        let identity = EnclaveIdentity {
            task_digest: self.trust.task.digest(),
            replica_index: self.replica_index,
            measurement: self.trust.measurements[0],
            memory_cap_bytes: ENCLAVE_MEMORY_CAP_BYTES,
            voting_key,
            transfer_key,
        };
        Ok(Signed::sign(identity, &self.platform_key))
    }

    fn store_state(&mut self, update: SealedUpdate) -> io::Result<()> {
        let mut disk = self.disk.lock();
        if disk.is_full {
            return Err(io::ErrorKind::StorageFull.into());
        }
        disk.replace_state(Some(update.sealed_state));
        disk.evidence.is_state_unconfirmed = false;
        (disk.evidence.permitted_epoch).take_if(|epoch| update.active_epoch == Some(*epoch));
        Ok(())
    }
}
