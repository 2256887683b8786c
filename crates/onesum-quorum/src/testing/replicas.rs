//! In-process replicas that run the real enclave code on an in-memory platform.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use async_trait::async_trait;
use bytes::Bytes;
use onesum_enclave::Enclave;
use onesum_enclave::message::{Call, CallKind, Reply, Request, StatusReply};
use onesum_log::{self as log, CertifiedState};
use onesum_protocol::{Digest, Document};
use parking_lot::Mutex;
use tokio::sync::watch;

use super::ReplicaFault;
use super::platform::{Disk, MemoryPlatform};
use crate::{LinkError, LinkReply, ReplicaLink};

/// One replica with its disk.
pub struct TestReplica {
    platform: MemoryPlatform,
    /// `None` while it is stopped.
    enclave: Mutex<Option<Enclave<MemoryPlatform>>>,
    is_paused: watch::Sender<bool>,
    fault: Mutex<Option<ReplicaFault>>,
    signed_batch_count: AtomicUsize,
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

    /// Restarts the replica with a binary that has `measurement`.
    pub fn install_binary(&self, measurement: Digest) {
        self.platform.disk.lock().measurement = Some(measurement);
        self.restart();
    }

    /// Permits the link of `proposal_digest` until the replica has used that, as `onesum permit` does.
    pub fn permit_link(&self, proposal_digest: Digest) {
        let mut enclave = self.enclave.lock();
        let permits = &mut self.platform.disk.lock().evidence.permits;
        permits.grant_permit(Some(proposal_digest));
        if let Some(enclave) = enclave.as_mut() {
            enclave.set_permits(permits.clone());
        }
    }

    /// Returns the host's permit, until the replica has used it.
    pub fn get_permit(&self) -> Option<Digest> {
        self.platform.disk.lock().evidence.permits.unused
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
        Self::start(MemoryPlatform {
            disk: Arc::default(),
            ..self.platform.clone()
        })
    }

    /// Starts an empty replica of the same deployment with other keys, for a roster change. Its host permits
    /// the recoveries that this one's has.
    pub fn start_new_replica(
        &self,
        replica_index: u8,
        root_secret: onesum_enclave::Secret,
        platform_key: onesum_protocol::SigningKey,
    ) -> Arc<Self> {
        let mut disk = Disk::default();
        disk.evidence.permits.recoveries =
            (self.platform.disk.lock().evidence.permits.recoveries).clone();
        Self::start(MemoryPlatform {
            trust: self.platform.trust.clone(),
            replica_index,
            root_secret,
            platform_key,
            disk: Arc::new(disk.into()),
            secret_count: Arc::default(),
        })
    }

    /// While the replica is paused, requests through its link wait.
    pub fn set_paused(&self, is_paused: bool) {
        self.is_paused.send_replace(is_paused);
    }

    /// While the disk is full, every store fails.
    pub fn set_disk_full(&self, is_full: bool) {
        self.platform.disk.lock().is_full = is_full;
    }

    /// While a fault is set, the replica lies in its replies.
    pub fn set_fault(&self, fault: Option<ReplicaFault>) {
        *self.fault.lock() = fault;
    }

    /// Counts the batches that the replica has checked.
    pub fn count_signed_batches(&self) -> usize {
        self.signed_batch_count.load(Ordering::Relaxed)
    }

    /// Returns the running replica's status, for the challenge zero.
    pub fn read_status(&self) -> StatusReply {
        let challenge = Digest::default();
        match self.handle_request(&Request::GetStatus { challenge }) {
            Reply::Status(reply) => *reply,
            reply => panic!("expected a status, got {reply:?}"),
        }
    }

    /// Returns the running replica's certified state.
    pub fn read_state(&self) -> Option<CertifiedState> {
        match self.handle_request(&Request::Log(log::Request::GetState)) {
            Reply::Log(log::Response(Ok(log::Reply::State(state)))) => state.map(|state| *state),
            reply => panic!("expected a state, got {reply:?}"),
        }
    }

    /// Sends one request directly, as a hostile aggregator would.
    ///
    /// # Panics
    /// If the replica is stopped.
    pub fn handle_request(&self, request: &Request) -> Reply {
        let frame =
            self.handle_frame(&request.encode_call(self.platform.trust.task.deployment_id()));
        Reply::from_bytes(&frame.expect("the replica is running")).expect("the reply decodes")
    }

    /// Sends any bytes directly. Returns `None` if the replica is stopped.
    pub fn handle_frame(&self, request: &[u8]) -> Option<Vec<u8>> {
        let frame = self.enclave.lock().as_mut()?.handle_frame(request);
        if CallKind::from_encoded(request) == CallKind::Job
            && let Ok(Reply::Batch(_)) = Reply::from_bytes(&frame)
        {
            self.signed_batch_count.fetch_add(1, Ordering::Relaxed);
        }
        let fault = *self.fault.lock();
        if let Some(fault) = fault
            && let (Ok(call), Ok(mut reply)) =
                (Call::from_bytes(request), Reply::from_bytes(&frame))
        {
            // A replica whose last store failed shows its state only once it can store again.
            let read_state = || {
                let was_full = std::mem::take(&mut self.platform.disk.lock().is_full);
                let certified = self.read_state().expect("a member has a state");
                self.set_disk_full(was_full);
                certified.state
            };
            fault.corrupt_reply(&self.platform, read_state, &call.request, &mut reply);
            return Some(reply.to_bytes());
        }
        Some(frame)
    }

    pub(super) fn start(platform: MemoryPlatform) -> Arc<Self> {
        let replica = Self {
            platform,
            enclave: Mutex::default(),
            is_paused: watch::Sender::new(false),
            fault: Mutex::default(),
            signed_batch_count: AtomicUsize::default(),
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
            queue_time: None,
        })
    }
}
