//! The handle to the replicas.

use std::ops::Range;
use std::sync::{Arc, Weak};
use std::time::Duration;

use onesum_enclave::message::{Call, Reply, Request, count_required_peers};
use onesum_log::VerifiedState;
use onesum_protocol::{Digest, Document, ReplicaSet, TaskId, Trust};
use onesum_transport::ClientTls;
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::watch;
use url::Url;

use crate::balancer::{Balancer, ProcessBalancer};
use crate::batches::BatchCache;
use crate::connection::{Connection, Observations};
use crate::decision_queue::DecisionQueue;
use crate::outcome::SeedShares;
use crate::{HttpLink, LinkError, QuorumError, ReplicaError, ReplicaLink};

/// A client of the replicas. Clones share their connections, and the latest state of the log.
///
/// Its methods must be called within a Tokio runtime.
#[derive(Clone)]
pub struct Quorum(pub(crate) Arc<Shared>);

pub(crate) struct Shared {
    pub task_id: TaskId,
    pub deployment_id: Digest,
    /// Its last genesis or recovery link is the history to which the client is bound.
    /// The lock is also held while `state` changes.
    pub trust: Mutex<Arc<Trust>>,
    /// The latest verified state of that history.
    pub state: watch::Sender<Option<VerifiedState>>,
    /// By replica index.
    pub connections: Vec<Connection>,
    /// Held during a decision, so that the commands of the clients of [`Quorum::with_trust`] do not
    /// compete.
    pub decision_lock: DecisionLock,
    /// This client and those of [`Quorum::add_task`].
    pub task_clients: TaskClients,
    pub seed_shares: Mutex<Option<SeedShares>>,
    pub feeder_wakeups: watch::Sender<()>,
    pub batch_cache: BatchCache,
    pub balancer: Balancer,
}

type TaskClients = Arc<Mutex<Vec<Weak<Shared>>>>;

type DecisionLock = Arc<DecisionQueue>;

impl Quorum {
    /// Addresses the launchers at `urls`, by replica index. It reads `tls` but connects lazily.
    pub fn connect(trust: Trust, urls: &[Url], tls: &ClientTls) -> Result<Self, QuorumError> {
        let links = HttpLink::connect_replicas(urls, tls)?;
        Ok(Self::with_links(trust, links))
    }

    /// Uses `links`, by replica index. A replica of the roster without a link is unreachable.
    pub fn with_links(trust: Trust, links: impl IntoIterator<Item = Arc<dyn ReplicaLink>>) -> Self {
        let mut links = Vec::from_iter(links);
        let max_count = ReplicaSet::FourOfSix.replica_count().into();
        links.resize_with(max_count, || Arc::new(MissingLink));
        let connections = links
            .into_iter()
            .map(|link| Connection::new(link, Arc::default()));
        Self::with_connections(
            trust,
            connections.collect(),
            Arc::default(),
            Arc::default(),
            None,
        )
    }

    fn with_connections(
        trust: Trust,
        connections: Vec<Connection>,
        decision_lock: DecisionLock,
        task_clients: TaskClients,
        balancer: Option<Balancer>,
    ) -> Self {
        let create_balancer = || Balancer::new(ProcessBalancer::new(connections.len()).into());
        let client = Self(Arc::new(Shared {
            balancer: balancer.unwrap_or_else(create_balancer),
            task_clients,
            task_id: trust.task.id(),
            deployment_id: trust.task.deployment_id(),
            trust: Mutex::new(Arc::new(trust)),
            state: watch::Sender::default(),
            connections,
            decision_lock,
            seed_shares: Mutex::default(),
            feeder_wakeups: watch::Sender::default(),
            batch_cache: BatchCache::default(),
        }));
        let mut clients = client.0.task_clients.lock();
        clients.retain(|other| other.strong_count() > 0);
        clients.push(Arc::downgrade(&client.0));
        drop(clients);
        client
    }

    /// Returns a new client of the same replicas, which is bound to the task and the history of `trust`.
    #[must_use]
    pub fn with_trust(&self, trust: Trust) -> Self {
        let connections = (self.0.connections.iter())
            .map(|connection| Connection::new(connection.link.clone(), Arc::default()));
        let decision_lock = self.0.decision_lock.clone();
        Self::with_connections(
            trust,
            connections.collect(),
            decision_lock,
            Arc::default(),
            None,
        )
    }

    /// Like [`Self::with_trust`], for another task of the same process. The clients pass each verified state
    /// to each other, and share their status requests and their limit of batches, so the replicas' load does not grow with their number.
    #[must_use]
    pub fn add_task(&self, trust: Trust) -> Self {
        let connections = (self.0.connections.iter())
            .map(|connection| Connection::new(connection.link.clone(), connection.shared.clone()));
        let (lock, clients) = (self.0.decision_lock.clone(), self.0.task_clients.clone());
        let balancer = Some(self.0.balancer.add_task());
        let client = Self::with_connections(trust, connections.collect(), lock, clients, balancer);
        if let Some(state) = self.get_state() {
            let _ignored_if_of_another_history = client.store_state(state);
        }
        client
    }

    /// Lists the other clients of [`Self::add_task`].
    pub(crate) fn list_task_clients(&self) -> Vec<Self> {
        let clients = self.0.task_clients.lock();
        let others =
            (clients.iter().filter_map(Weak::upgrade)).filter(|one| !Arc::ptr_eq(one, &self.0));
        others.map(Self).collect()
    }

    /// The size and the quorum of the latest known roster.
    pub fn replica_set(&self) -> ReplicaSet {
        self.0.trust.lock().task.replica_set()
    }

    /// The number of replicas in the latest known roster.
    pub fn replica_count(&self) -> usize {
        self.replica_set().replica_count().into()
    }

    /// The number of votes in a certificate.
    pub fn quorum_size(&self) -> usize {
        self.replica_set().quorum_size()
    }

    /// The number of peers from which a replica catches up.
    pub fn peer_count(&self) -> usize {
        count_required_peers(self.replica_set())
    }

    /// Estimates the time in which a quorum of the replicas answer a request that waits for no batch.
    pub fn estimate_round_trip(&self) -> Duration {
        let get_round_trip = |index| self.lock_observations(index).round_trip;
        let mut round_trips = Vec::from_iter(self.list_replicas().map(get_round_trip));
        round_trips.sort();
        round_trips[round_trips.len() / 2]
    }

    pub(crate) fn list_replicas(&self) -> Range<u8> {
        0..self.replica_set().replica_count()
    }

    pub(crate) fn lock_observations(&self, replica_index: u8) -> MutexGuard<'_, Observations> {
        let connection = &self.0.connections[usize::from(replica_index)];
        connection.observed.lock()
    }

    pub(crate) fn lock_adopted_digest(&self, replica_index: u8) -> MutexGuard<'_, Option<Digest>> {
        let connection = &self.0.connections[usize::from(replica_index)];
        connection.shared.adopted_digest.lock()
    }

    /// Sends one request, whichever state the replica holds.
    pub(crate) async fn send_request(
        &self,
        replica_index: u8,
        request: Request,
    ) -> Result<Reply, ReplicaError> {
        self.send_call(replica_index, None, request).await
    }

    /// Like [`Self::send_request`], but a replica that is unconfirmed in `confirmed_task` refuses.
    pub(crate) async fn send_call(
        &self,
        replica_index: u8,
        confirmed_task: Option<TaskId>,
        request: Request,
    ) -> Result<Reply, ReplicaError> {
        let connection = (self.0.connections.get(usize::from(replica_index)))
            .ok_or_else(|| LinkError(MISSING_LINK_MESSAGE.into()))?;
        let frame = Call {
            deployment_id: self.0.deployment_id,
            replica_index: Some(replica_index),
            confirmed_task,
            request,
        }
        .to_bytes();
        connection.send_call(frame.into()).await
    }

    /// Like [`Self::send_request`], for a request of the decision log.
    pub(crate) async fn send_log_request(
        &self,
        replica_index: u8,
        request: onesum_log::Request,
    ) -> Result<onesum_log::Reply, ReplicaError> {
        let reply = self.send_request(replica_index, Request::Log(request));
        Ok(to_log_response(reply.await?)?.0?)
    }
}

pub(crate) fn to_log_response(reply: Reply) -> Result<onesum_log::Response, ReplicaError> {
    match reply {
        Reply::Log(response) => Ok(response),
        _ => Err(ReplicaError::from_unexpected_reply()),
    }
}

const MISSING_LINK_MESSAGE: &str = "enclave_urls has no entry for the replica";

struct MissingLink;

#[async_trait::async_trait]
impl ReplicaLink for MissingLink {
    async fn send_request(&self, _: bytes::Bytes) -> Result<crate::LinkReply, LinkError> {
        Err(LinkError(MISSING_LINK_MESSAGE.into()))
    }
}
