//! One replica's host. It serves one call at a time, and replies only once the
//! enclave's state is on disk.

use std::sync::Arc;

use bytes::Bytes;
use onesum_enclave::message::{Call, Reply, Request, Role};
use onesum_protocol::{Digest, Document};
use onesum_quorum::testing::{DiskSnapshot, TestReplica};
use onesum_sim::history::{Event, ReplicaExchange};
use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

use super::Cluster;
use crate::network::{ConnectionError, Host, HostFault};
use crate::processor::Work;
use crate::trace::{self, format_variant_name};

pub struct ReplicaHost {
    index: usize,
    /// Held from the start of a call until its reply.
    queue: tokio::sync::Mutex<()>,
    state: Mutex<HostState>,
}

struct HostState {
    original: Arc<TestReplica>,
    clone: Option<(Arc<TestReplica>, Routing)>,
    /// While a store is in flight: its instance, and the disk before it.
    unsynced_store: Option<(Arc<TestReplica>, DiskSnapshot)>,
}

/// Which requests reach a clone instead of the original.
#[derive(Clone, Copy)]
enum Routing {
    RandomHalf,
    /// Those of the even aggregators, so that the others keep using a superseded process.
    EvenAggregators,
}

impl ReplicaHost {
    pub(super) fn new(index: usize, original: Arc<TestReplica>) -> Self {
        let state = HostState {
            original,
            clone: None,
            unsynced_store: None,
        };
        Self {
            index,
            queue: Default::default(),
            state: state.into(),
        }
    }

    pub fn get_original(&self) -> Arc<TestReplica> {
        self.state.lock().original.clone()
    }

    /// Kills and starts every instance. A store in flight gets no reply, and may be lost.
    pub fn restart(&self) {
        let mut state = self.state.lock();
        if let Some((instance, disk)) = state.unsynced_store.take().filter(|_| rand::random()) {
            instance.roll_back(&disk);
        }
        state.original.restart();
        state.clone.iter().for_each(|(clone, _)| clone.restart());
    }

    /// Restarts the replica with the disk of `snapshot`.
    pub fn roll_back(&self, snapshot: &DiskSnapshot) {
        self.restart();
        self.get_original().roll_back(snapshot);
    }

    /// Starts a second instance on a new, empty host, or else from a copy of the whole host.
    pub fn start_clone(&self, is_empty: bool) {
        let mut state = self.state.lock();
        let clone = match is_empty {
            true => state.original.start_replacement(),
            false => state.original.start_clone(),
        };
        let routing = match rand::random() {
            true => Routing::RandomHalf,
            false => Routing::EvenAggregators,
        };
        state.clone = Some((clone, routing));
    }

    /// Removes either the clone or the original, and restarts the other.
    pub fn remove_instance(&self, keeps_original: bool) {
        let mut state = self.state.lock();
        if let Some((clone, _)) = state.clone.take().filter(|_| !keeps_original) {
            state.original = clone;
        }
        drop(state);
        self.restart();
    }

    pub fn is_voter(&self) -> bool {
        let request = Request::GetStatus {
            challenge: Digest::default(),
            recipient: None,
        };
        let reply = self.get_original().handle_request(&request);
        matches!(reply, Reply::Status(reply) if reply.role == Role::Voter)
    }

    /// Passes `frame` to an instance, and adds the exchange to the history. A call that has had to
    /// wait is dropped if its caller has `disconnected`.
    pub async fn serve_call(
        &self,
        cluster: &Cluster,
        source: Host,
        frame: &[u8],
        disconnected: &CancellationToken,
    ) -> Result<Bytes, ConnectionError> {
        let (network, host) = (&cluster.network, Host::Replica(self.index));
        let Call { request, .. } =
            Call::from_bytes(frame).expect("a call of the simulation decodes");
        let delays: &[_] = match request {
            Request::DescribeRelease { .. } => &[HostFault::DelayedRelease],
            Request::SignOutcome(_) => &[HostFault::DelayedOutcome],
            _ => &[],
        };
        let wait_for_turn = async {
            if let Request::ValidateUpload(_) = request {
                network.run_work(host, Work::Query).await;
            }
            network.wait_for_recovery(host, delays).await;
            self.queue.lock().await
        };
        let _turn = tokio::select! {
            biased;
            turn = wait_for_turn => turn,
            () = disconnected.cancelled() => return Err(ConnectionError),
        };
        if network.has_fault(host, HostFault::Crash) {
            return Err(ConnectionError);
        }
        let instance = self.select_instance(source);
        let is_corrupted = network.has_fault(host, HostFault::CorruptValidation);
        let disk = instance.take_snapshot();
        instance.set_validation_corrupted(is_corrupted);
        instance.set_disk_full(network.has_fault(host, HostFault::FullDisk));
        let reply_frame = (instance.handle_frame(frame)).expect("the instance is running");
        instance.set_disk_full(false);
        if instance.take_snapshot().0 != disk.0 {
            self.state.lock().unsynced_store = Some((instance, disk));
            network.wait_for_disk(host).await;
            (self.state.lock().unsynced_store.take()).ok_or(ConnectionError)?;
        }
        let reply = Reply::from_bytes(&reply_frame).expect("a replica's reply decodes");
        if is_corrupted && matches!(reply, Reply::Validation(_)) {
            trace::add_count("corrupted validation replies", 1);
        }
        self.record_exchange(cluster, source, request, reply);
        Ok(reply_frame.into())
    }

    fn select_instance(&self, source: Host) -> Arc<TestReplica> {
        let state = self.state.lock();
        let clone = (state.clone.as_ref()).filter(|(_, routing)| match (routing, source) {
            (Routing::EvenAggregators, Host::Aggregator(index)) => index % 2 == 0,
            _ => rand::random(),
        });
        clone.map_or(&state.original, |(clone, _)| clone).clone()
    }

    fn record_exchange(&self, cluster: &Cluster, source: Host, request: Request, reply: Reply) {
        let (index, request_name) = (self.index, format_variant_name(&request));
        let reply_text = match &reply {
            Reply::Refused(refusal) => refusal.to_string(),
            reply => format_variant_name(reply),
        };
        trace::record_request(format_args!(
            "{source:?} -> Replica({index}): {request_name}: {reply_text}"
        ));
        // A status only repeats votes that the history already holds, and no check reads a validation.
        if !matches!(reply, Reply::Status(_) | Reply::Validation(_)) {
            (cluster.history).record(Event::Replica(Box::new(ReplicaExchange {
                replica_index: index as u8,
                round: cluster.get_last_round(),
                end: cluster.clock.read(),
                request,
                reply,
            })));
        }
    }
}
