//! Brings replicas into a client's epoch. A client of the wrong ledger, such as a drill's, must not, since
//! that would erase the ratchet of a task that may be running.

use std::sync::Arc;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use onesum_enclave::message::{MIN_PEER_COUNT, Refusal, Reply, Request, Status};
use onesum_protocol::{Digest, EpochChain, QUORUM_SIZE, REPLICA_COUNT};

use crate::quorum::list_replicas;
use crate::{LedgerMark, Quorum, ReplicaError};

/// Once this many replicas have left an epoch, it has no quorum.
const BLOCKING_COUNT: usize = REPLICA_COUNT - QUORUM_SIZE + 1;

/// Whether a mark names another ledger than the client's. It is `None` if the mark names either that
/// ledger or one of which it is a copy.
pub type ForeignMarkPredicate = Arc<dyn Fn(&LedgerMark) -> Option<bool> + Send + Sync>;

impl Quorum {
    /// A replica of an earlier epoch whose mark may be foreign by `predicate` stays there, and its calls fail
    /// with [`ReplicaError::OtherLedger`]. With `None`, the default, every replica enters this client's epoch.
    pub fn set_foreign_mark_predicate(&self, predicate: Option<ForeignMarkPredicate>) {
        *self.0.foreign_mark_predicate.lock() = predicate;
    }

    /// Returns a client for which every replica of an earlier epoch stays there, and fails with
    /// [`ReplicaError::OtherLedger`].
    #[must_use]
    pub fn to_observer(&self) -> Self {
        let observer = self.with_trust(self.0.trust.clone());
        *observer.0.ratchet_id.lock() = *self.0.ratchet_id.lock();
        *observer.0.is_observer.lock() = true;
        observer
    }

    /// Brings the replica into this client's epoch, by its host's permit or else by its peers' statuses.
    pub(crate) async fn enter_epoch(&self, replica_index: u8) -> Result<(), ReplicaError> {
        let send_entry = async |peer_statuses| {
            let request = Request::EnterEpoch {
                chain: self.task().to_chain(),
                peer_statuses,
            };
            self.send_request(replica_index, &request).await.map(drop)
        };
        let refusal = match send_entry(Vec::new()).await {
            Err(refusal @ ReplicaError::Refused(Refusal::NotPermitted)) => refusal,
            result => return result,
        };
        let request = &Request::GetStatus {
            challenge: Digest::default(),
            recipient: None,
        };
        let mut calls = FuturesUnordered::new();
        for index in list_replicas().filter(|&index| index != replica_index) {
            calls.push(self.send_request(index, request));
        }
        let mut statuses = Vec::new();
        while let Some(reply) = calls.next().await {
            if let Ok(Reply::Status(reply)) = reply {
                statuses.extend(reply.status.filter(|signed| {
                    Status::verify(signed, self.task(), Digest::default()).is_some()
                }));
            }
            if statuses.len() == MIN_PEER_COUNT {
                return send_entry(statuses).await;
            }
        }
        Err(refusal)
    }

    /// Checks that the replica may leave the last epoch of `chain`. No reply is verified, since a false one
    /// only decides what the owners have already signed.
    pub(crate) async fn check_epoch_entry(
        &self,
        replica_index: u8,
        chain: EpochChain,
    ) -> Result<(), ReplicaError> {
        if *self.0.is_observer.lock() {
            return Err(ReplicaError::OtherLedger);
        }
        let Some(is_foreign) = self.0.foreign_mark_predicate.lock().clone() else {
            return Ok(());
        };
        // The replica refuses an epoch that does not follow its own.
        let trust = self.0.trust.with_epochs(&chain).ok();
        let Some(trust) = trust.filter(|trust| trust.advance_to(&self.task().to_chain()).is_ok())
        else {
            return Ok(());
        };
        let request = &Request::GetStatus {
            challenge: Digest::default(),
            recipient: None,
        };
        let mark = match self
            .with_trust(trust)
            .send_request(replica_index, request)
            .await
        {
            Ok(Reply::Status(reply)) => {
                reply.status.and_then(|status| status.statement.ledger_mark)
            }
            Err(error @ ReplicaError::Link(_)) => return Err(error),
            // Another call has brought it into a later epoch.
            _ => None,
        };
        let Some(mark) = mark else {
            return self.check_peer_marks(replica_index, &is_foreign).await;
        };
        let verdict = is_foreign(&mark.statement);
        if verdict == Some(false) {
            return Ok(());
        }
        // Any other replica took part in the generation, so with a foreign mark it is of another deployment.
        let may_join = verdict.is_none()
            || self.0.ratchet_id.lock().is_none()
            || self.task().epoch().and_then(|epoch| epoch.absent_replica) == Some(replica_index);
        if may_join {
            let mut calls = FuturesUnordered::new();
            for index in list_replicas() {
                calls.push(self.send_request(index, request));
            }
            let mut entered_count = 0;
            while let Some(reply) = calls.next().await {
                entered_count += usize::from(reply.is_ok());
                if entered_count == BLOCKING_COUNT {
                    return Ok(());
                }
            }
        }
        Err(ReplicaError::OtherLedger)
    }

    /// Decides for a replica without a mark, as after the loss of its disk, by two of its three peers. If it
    /// alone entered a drill's epoch, the task's own aggregators would stop.
    async fn check_peer_marks(
        &self,
        replica_index: u8,
        is_foreign: &ForeignMarkPredicate,
    ) -> Result<(), ReplicaError> {
        let mut calls: FuturesUnordered<_> = list_replicas()
            .filter(|&index| index != replica_index)
            .map(|index| self.inspect_replica(index))
            .collect();
        let (mut foreign_count, mut other_count, mut last_error) =
            (0, 0, ReplicaError::OtherLedger);
        while let Some(result) = calls.next().await {
            match result {
                Err(error @ ReplicaError::Link(_)) => last_error = error,
                Ok(peer)
                    if peer.task.digest() != self.task().digest()
                        && (peer.ledger_mark.iter())
                            .any(|mark| is_foreign(&mark.statement) != Some(false)) =>
                {
                    foreign_count += 1
                }
                _ => other_count += 1,
            }
            match (foreign_count, other_count) {
                (BLOCKING_COUNT, _) => return Err(ReplicaError::OtherLedger),
                (_, BLOCKING_COUNT) => return Ok(()),
                _ => {}
            }
        }
        Err(last_error)
    }
}
