//! The handle to the four replicas, and a single bounded call to one of them.

use std::sync::Arc;
use std::time::Duration;

use onesum_enclave::message::{Call, Confirmation, IncarnationVector, Refusal, Reply, Request};
use onesum_protocol::{
    Certificate, DecodeError, Digest, Document, Outcome, REPLICA_COUNT, Task, Trust,
};
use onesum_transport::ClientTls;
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::timeout;
use url::Url;

use crate::feed::Feeds;
use crate::validation::QueryBalancer;
use crate::{HttpLink, LinkError, QuorumError, ReplicaError, ReplicaLink};

/// Bounds one request. The slowest takes a sync of the replica's disk, or tens of milliseconds.
const CALL_TIMEOUT: Duration = Duration::from_secs(5);

/// Bounds the connections and tasks that an unresponsive replica can hold, for validation
/// queries and for other requests each.
const MAX_CALLS_IN_FLIGHT: usize = 32;

/// A client of the four replicas. Clones share their connections and feeders.
///
/// Its methods must be called within a Tokio runtime.
#[derive(Clone)]
pub struct Quorum(pub(crate) Arc<Shared>);

pub(crate) struct Shared {
    pub trust: Trust,
    pub connections: [Connection; REPLICA_COUNT],
    /// The ratchet that every call names.
    pub ratchet_id: Mutex<Option<Digest>>,
    /// The latest incarnation of each replica that this client has seen registered.
    pub incarnations: Mutex<IncarnationVector>,
    /// The latest verified outcome that this client has seen, for replicas that missed it.
    pub last_outcome: Mutex<Option<Certificate<Outcome>>>,
    /// The release decision that this client obtained last, which justifies that round's outcome.
    pub last_release: Mutex<Option<Confirmation>>,
    pub feeds: Mutex<Feeds>,
    pub query_balancer: QueryBalancer,
}

pub(crate) struct Connection {
    link: Arc<dyn ReplicaLink>,
    call_slots: Arc<Semaphore>,
    /// Separate from `call_slots`, so that no vote waits for a validation query.
    query_slots: Arc<Semaphore>,
    pub peak_memory_bytes: Mutex<Option<u64>>,
    /// The measurement in the replica's last verified identity.
    pub measurement: Mutex<Option<Digest>>,
    /// The count in the replica's last status, once there has been one.
    pub ratchet_export_count: Mutex<Option<u64>>,
}

impl Connection {
    /// The validation queries that the replica has yet to answer.
    pub fn count_queries_in_flight(&self) -> usize {
        MAX_CALLS_IN_FLIGHT - self.query_slots.available_permits()
    }
}

impl Quorum {
    /// Addresses the launchers at `urls`, by replica index. It reads `tls` but connects lazily.
    pub fn connect(
        trust: Trust,
        urls: &[Url; REPLICA_COUNT],
        tls: &ClientTls,
    ) -> Result<Self, QuorumError> {
        Ok(Self::with_links(
            trust,
            HttpLink::connect_replicas(urls, tls)?,
        ))
    }

    /// Uses `links`, by replica index.
    pub fn with_links(trust: Trust, links: [Arc<dyn ReplicaLink>; REPLICA_COUNT]) -> Self {
        let connections = links.map(|link| Connection {
            link,
            call_slots: Arc::new(Semaphore::new(MAX_CALLS_IN_FLIGHT)),
            query_slots: Arc::new(Semaphore::new(MAX_CALLS_IN_FLIGHT)),
            peak_memory_bytes: Mutex::default(),
            measurement: Mutex::default(),
            ratchet_export_count: Mutex::default(),
        });
        Self(Arc::new(Shared {
            trust,
            connections,
            ratchet_id: Mutex::default(),
            incarnations: Mutex::default(),
            last_outcome: Mutex::default(),
            last_release: Mutex::default(),
            feeds: Mutex::default(),
            query_balancer: QueryBalancer::default(),
        }))
    }

    /// Returns a new client of the same replicas, in the epoch of `trust`.
    #[must_use]
    pub fn with_trust(&self, trust: Trust) -> Self {
        let connections = self.0.connections.each_ref();
        Self::with_links(
            trust,
            connections.map(|connection| Arc::clone(&connection.link)),
        )
    }

    /// Makes a replica that holds another ratchet than `ratchet_id` refuse every later call.
    pub fn require_ratchet(&self, ratchet_id: Digest) {
        *self.0.ratchet_id.lock() = Some(ratchet_id);
    }

    pub(crate) fn task(&self) -> &Task {
        &self.0.trust.task
    }

    /// Sends one request in this client's epoch, to which it first brings a replica that is in an
    /// earlier one. A refusal is returned as an error.
    pub(crate) async fn call_replica(
        &self,
        replica_index: u8,
        request: &Request,
    ) -> Result<Reply, ReplicaError> {
        let chain = match self.send_request(replica_index, request).await {
            Err(ReplicaError::Refused(Refusal::OtherEpoch(chain))) => chain,
            result => return result,
        };
        let advanced = self.0.trust.advance_to(&chain);
        if advanced.is_ok_and(|trust| trust.task.digest() != self.task().digest()) {
            return Err(ReplicaError::LaterEpoch(chain));
        }
        Box::pin(self.enter_epoch(replica_index)).await?;
        self.send_request(replica_index, request).await
    }

    fn encode_call(&self, replica_index: u8, request: &Request) -> Vec<u8> {
        let is_swap = matches!(
            request,
            Request::SwapWatermark { .. } | Request::SwapLedgerMark { .. }
        );
        let call = Call {
            task_digest: self.task().digest(),
            replica_index: Some(replica_index),
            ratchet_id: *self.0.ratchet_id.lock(),
            incarnations: is_swap.then(|| *self.0.incarnations.lock()),
            request: request.clone(),
        };
        call.to_bytes()
    }

    /// Once sent, the request runs to its end even if this future is dropped. So the slowest
    /// replica still receives each decision, and its connection is reused instead of closed.
    /// Only a validation query ends with this future, since nobody else needs its work.
    pub(crate) async fn send_request(
        &self,
        replica_index: u8,
        request: &Request,
    ) -> Result<Reply, ReplicaError> {
        let connection = &self.0.connections[usize::from(replica_index)];
        let timeout_error = |_| LinkError(format!("no reply within {CALL_TIMEOUT:?}"));
        let is_query = matches!(request, Request::ValidateUpload(_));
        let slots = if is_query {
            &connection.query_slots
        } else {
            &connection.call_slots
        };
        let slot = timeout(CALL_TIMEOUT, Arc::clone(slots).acquire_owned());
        let slot = slot.await.map_err(timeout_error)?;
        let (link, frame) = (
            Arc::clone(&connection.link),
            self.encode_call(replica_index, request).into(),
        );
        let call = async move {
            let _slot = slot;
            timeout(CALL_TIMEOUT, link.send_request(frame)).await
        };
        let reply = if is_query {
            call.await
        } else {
            (tokio::spawn(call).await).map_err(|error| LinkError(error.to_string()))?
        };
        let reply = reply.map_err(timeout_error)??;
        if reply.peak_memory_bytes.is_some() {
            *connection.peak_memory_bytes.lock() = reply.peak_memory_bytes;
        }
        match decode_reply(&reply.frame)? {
            Reply::Refused(refusal) => Err(refusal.into()),
            reply => Ok(reply),
        }
    }
}

fn decode_reply(frame: &[u8]) -> Result<Reply, ReplicaError> {
    Reply::from_bytes(frame).map_err(|error| match error {
        DecodeError::UnsupportedVersion { version, .. } if version < Reply::VERSION => {
            ReplicaError::from_invalid("it runs an earlier release; install this one on its host, with the files that `onesum migrate` names")
        }
        error => ReplicaError::from_invalid(error),
    })
}

/// Lists the replica indexes.
pub(crate) fn list_replicas() -> impl Iterator<Item = u8> {
    0..REPLICA_COUNT as u8
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reply_of_an_earlier_release_names_the_upgrade() {
        let frame = [&Reply::MAGIC[..], &[Reply::VERSION - 1]].concat();
        let message = decode_reply(&frame).unwrap_err().to_string();
        assert!(message.contains("`onesum migrate`"), "{message}");
    }
}
