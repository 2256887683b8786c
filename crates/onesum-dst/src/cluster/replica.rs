//! One replica's host. It serves one call at a time, and replies only once the enclave's state is
//! on disk. Only a job waits for neither.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::join_all;
use onesum_enclave::message::{Call, CallKind, Refusal, Reply, Request};
use onesum_log::{self as log, Command};
use onesum_protocol::{Digest, Document, Hashable, Round, RoundNumber, RoundPublicKey};
use onesum_quorum::testing::{DiskSnapshot, ReplicaFault, TestReplica};
use onesum_sim::history::{Event, ReplicaExchange};
use parking_lot::Mutex;
use rand::seq::IndexedRandom;
use tokio_util::sync::CancellationToken;

use super::Cluster;
use crate::network::{ConnectionError, Host, HostFault};
use crate::plan::CloneDisk;
use crate::processor::Work;
use crate::trace::{self, format_variant_name};

pub struct ReplicaHost {
    index: usize,
    /// Held from the start of a call until its reply.
    queue: tokio::sync::Mutex<()>,
    /// Held while a batch is checked. The batches that wait for it end with their connections.
    worker: tokio::sync::Mutex<()>,
    state: Mutex<HostState>,
}

struct HostState {
    original: Arc<TestReplica>,
    clone: Option<(Arc<TestReplica>, Routing)>,
    destroyed: Option<Arc<TestReplica>>,
    /// An instance whose host has not permitted the deployment's recovery, and that recovery's proposal.
    missing_permit: Option<(Arc<TestReplica>, Digest)>,
    /// While a store is in flight: its instance, and the disk and the permit before it.
    unsynced_store: Option<(Arc<TestReplica>, DiskSnapshot, Option<Digest>)>,
    /// The refusal of the first call that the full disk has failed.
    full_disk_reply: Option<Vec<u8>>,
    /// Every call that has changed the disk.
    earlier_calls: Vec<Bytes>,
}

/// Which requests reach a clone instead of the original.
#[derive(Clone, Copy)]
enum Routing {
    RandomHalf,
    /// Those of the even aggregators, so that the others keep using a superseded process.
    EvenAggregators,
    /// Those of the operator, who alone has the address of a replica that is to enter the roster.
    Operator,
    /// Those of the aggregators from this index on, which still have the address of a replaced replica.
    AggregatorsFrom(usize),
}

impl ReplicaHost {
    pub(super) fn new(index: usize, original: Arc<TestReplica>) -> Self {
        let state = HostState {
            original,
            clone: None,
            destroyed: None,
            missing_permit: None,
            unsynced_store: None,
            full_disk_reply: None,
            earlier_calls: Vec::new(),
        };
        Self {
            index,
            queue: Default::default(),
            worker: Default::default(),
            state: state.into(),
        }
    }

    pub fn get_original(&self) -> Arc<TestReplica> {
        self.state.lock().original.clone()
    }

    /// Whether the original instance has the private key of `round_key`, in round `round`.
    pub fn has_round_key(&self, round: &Round, round_key: &RoundPublicKey) -> bool {
        let (task_id, round) = (round.task().id(), round.number());
        let reply =
            (self.get_original()).handle_request(&Request::DescribeRound { task_id, round });
        !self.is_destroyed(&self.get_original())
            && matches!(reply, Reply::Descriptor { round_key: Some(key), .. } if key.statement.public_key == round_key.to_bytes())
    }

    pub fn choose_earlier_call(&self) -> Option<Bytes> {
        self.state
            .lock()
            .earlier_calls
            .choose(&mut rand::rng())
            .cloned()
    }

    /// Permits a link at every instance.
    pub fn permit_link(&self, proposal_digest: Digest) {
        let state = self.state.lock();
        state.original.permit_link(proposal_digest);
        (state.clone.iter()).for_each(|(clone, _)| clone.permit_link(proposal_digest));
    }

    pub fn is_permit_missing(&self) -> bool {
        self.state.lock().missing_permit.is_some()
    }

    /// Runs `onesum permit` on the host that has last refused the deployment's recovery.
    pub fn grant_missing_permit(&self) {
        if let Some((instance, proposal_digest)) = self.state.lock().missing_permit.take() {
            trace::add_count("recoveries permitted on request", 1);
            instance.permit_link(proposal_digest);
        }
    }

    /// Kills and starts every instance. A store in flight gets no reply, and may be lost.
    pub fn restart(&self) {
        let mut state = self.state.lock();
        if let Some((instance, disk, permit)) =
            state.unsynced_store.take().filter(|_| rand::random())
        {
            instance.roll_back(&disk);
            // A launcher erases a used permit only once the state is durable.
            if let Some(permit) = instance.get_permit().or(permit) {
                instance.permit_link(permit);
            }
        }
        state.original.restart();
        state.clone.iter().for_each(|(clone, _)| clone.restart());
    }

    /// Restarts the replica with the disk of `snapshot`.
    pub fn roll_back(&self, snapshot: &DiskSnapshot) {
        self.restart();
        self.get_original().roll_back(snapshot);
    }

    /// Starts a second instance on another host.
    pub fn start_clone(&self, disk: CloneDisk) {
        let mut state = self.state.lock();
        let clone = match disk {
            CloneDisk::Empty => state.original.start_replacement(),
            CloneDisk::FileCopy | CloneDisk::BlockCopy => state.original.start_clone(),
        };
        if disk == CloneDisk::FileCopy {
            clone.restart_from_copy();
        }
        let routing = match rand::random() {
            true => Routing::RandomHalf,
            false => Routing::EvenAggregators,
        };
        state.clone = Some((clone, routing));
    }

    /// Fails every later call to the original instance.
    pub fn destroy_original(&self) {
        let mut state = self.state.lock();
        state.destroyed = Some(state.original.clone());
    }

    /// Starts `successor`, which has other keys, at an address that only the operator has.
    pub fn add_successor(&self, successor: Arc<TestReplica>) {
        self.state.lock().clone = Some((successor, Routing::Operator));
    }

    /// Gives the successor's address to the first `aggregator_count` aggregators.
    pub fn route_to_successor(&self, aggregator_count: usize) {
        let state = &mut *self.state.lock();
        let (other, routing) = state.clone.as_mut().expect("the replica has a successor");
        if let Routing::Operator =
            std::mem::replace(routing, Routing::AggregatorsFrom(aggregator_count))
        {
            std::mem::swap(&mut state.original, other);
        }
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
        let delays: &[_] = match &request {
            Request::DescribeRelease { .. } => &[HostFault::DelayedRelease],
            Request::Log(log::Request::SignState(confirmation))
                if (confirmation.proposal.command.list_parts().iter())
                    .any(|command| matches!(command, Command::Outcome { .. })) =>
            {
                &[HostFault::DelayedOutcome]
            }
            _ => &[],
        };
        let is_job = CallKind::from_encoded(frame) == CallKind::Job;
        let wait_for_turn = async {
            if let Request::SignBatch { uploads, .. } = &request {
                let _worker = self.worker.lock().await;
                join_all(
                    uploads
                        .iter()
                        .map(|_| network.run_work(host, Work::UploadCheck)),
                )
                .await;
            }
            network.wait_for_recovery(host, delays).await;
            match is_job {
                true => None,
                false => Some(self.queue.lock().await),
            }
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
        if self.is_destroyed(&instance) {
            return Err(ConnectionError);
        }
        let lie = (ReplicaFault::ALL.into_iter())
            .find(|&lie| network.has_fault(host, HostFault::Lie(lie)));
        let (disk, permit) = (instance.take_snapshot(), instance.get_permit());
        instance.set_fault(lie);
        let is_disk_full = network.has_fault(host, HostFault::FullDisk);
        instance.set_disk_full(is_disk_full);
        let mut reply_frame = (instance.handle_frame(frame)).expect("the instance is running");
        instance.set_disk_full(false);
        if !is_job {
            reply_frame = self.repeat_storage_failure(reply_frame, is_disk_full);
        }
        if instance.take_snapshot().0 != disk.0 {
            self.state
                .lock()
                .earlier_calls
                .push(Bytes::copy_from_slice(frame));
            self.state.lock().unsynced_store = Some((instance.clone(), disk, permit));
            network.wait_for_disk(host).await;
            (self.state.lock().unsynced_store.take()).ok_or(ConnectionError)?;
        }
        let reply = Reply::from_bytes(&reply_frame).expect("a replica's reply decodes");
        match &reply {
            Reply::Envelopes(envelopes) => {
                trace::add_count("envelopes forwarded", envelopes.len() as u64)
            }
            // The forger's recoveries are in no ledger.
            &Reply::Refused(Refusal::RecoveryNotPermitted { proposal_digest })
                if (cluster.get_trust().task.links().iter())
                    .any(|signed| signed.link.proposal.digest() == proposal_digest) =>
            {
                self.state.lock().missing_permit = Some((instance, proposal_digest));
            }
            Reply::Batch(_) if lie.is_some() => trace::add_count("batches at a lying replica", 1),
            _ => {}
        }
        if let Some(round) = find_unusable_envelope(&request, &reply).filter(|_| lie.is_none()) {
            let lost_rounds = cluster
                .rollbacks
                .record_unusable_envelope(round, self.index);
            (lost_rounds.into_iter()).for_each(|round| cluster.record_lost_round(round));
        }
        self.record_exchange(cluster, source, request, reply, is_job);
        Ok(reply_frame.into())
    }

    /// After a failed store, an enclave refuses every call until a store succeeds. The simulation's own reads
    /// of an instance bypass the full disk and complete that store, which must not end the refusals.
    fn repeat_storage_failure(&self, reply_frame: Vec<u8>, is_disk_full: bool) -> Vec<u8> {
        let refusal = &mut self.state.lock().full_disk_reply;
        if !is_disk_full {
            *refusal = None;
        } else if let Ok(Reply::Refused(Refusal::StorageFailed(_))) =
            Reply::from_bytes(&reply_frame)
        {
            *refusal = Some(reply_frame.clone());
        }
        refusal.clone().unwrap_or(reply_frame)
    }

    fn is_destroyed(&self, instance: &Arc<TestReplica>) -> bool {
        (self.state.lock().destroyed.iter()).any(|destroyed| Arc::ptr_eq(destroyed, instance))
    }

    fn select_instance(&self, source: Host) -> Arc<TestReplica> {
        let state = self.state.lock();
        let clone = (state.clone.as_ref()).filter(|(_, routing)| match (routing, source) {
            (Routing::EvenAggregators, Host::Aggregator(index)) => index % 2 == 0,
            (Routing::Operator, _) => source == Host::Operator,
            (Routing::AggregatorsFrom(first_index), _) => {
                matches!(source, Host::Aggregator(index) if index >= *first_index)
            }
            _ => rand::random(),
        });
        clone.map_or(&state.original, |(clone, _)| clone).clone()
    }

    fn record_exchange(
        &self,
        cluster: &Cluster,
        source: Host,
        request: Request,
        reply: Reply,
        is_job: bool,
    ) {
        let index = self.index;
        let request_name = match &request {
            Request::Log(request) => format_variant_name(request),
            request => format_variant_name(request),
        };
        let reply_text = match &reply {
            Reply::Refused(refusal) => refusal.to_string(),
            Reply::Log(log::Response(Err(refusal))) => refusal.to_string(),
            Reply::Log(log::Response(Ok(reply))) => format_variant_name(reply),
            Reply::Progress(members) => format!("Progress {}", members.count),
            reply => format_variant_name(reply),
        };
        trace::record_request(format_args!(
            "{source:?} -> Replica({index}): {request_name}: {reply_text}"
        ));
        // No check reads a status or a job.
        if !is_job && !matches!(reply, Reply::Status(_)) {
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

/// Returns the round in which `reply` shows that the replica cannot open a member's envelope.
fn find_unusable_envelope(request: &Request, reply: &Reply) -> Option<RoundNumber> {
    match (request, reply) {
        (Request::AppendEntries { round, .. }, Reply::Refused(Refusal::NeedSeeds(_))) => {
            Some(*round)
        }
        (Request::ForwardSeeds { round, .. }, Reply::Envelopes(envelopes)) => {
            envelopes.contains(&None).then_some(*round)
        }
        _ => None,
    }
}
