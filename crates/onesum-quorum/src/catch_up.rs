//! Relays statuses and outcomes to a replica that restarted, lost its disk or missed a round.

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use onesum_enclave::message::{Refusal, Reply, Request, Status, StatusReply};
use onesum_protocol::{Certificate, Digest, EnclaveIdentity, Outcome, RoundNumber, Signed};

use crate::gather::require_replica;
use crate::quorum::list_replicas;
use crate::{Quorum, ReplicaError};

impl Quorum {
    /// Keeps `certificate` if it is valid and the latest. Later probes and calls send it to the
    /// replicas that lack it.
    pub fn observe_outcome(&self, certificate: &Certificate<Outcome>) {
        if certificate.verify(self.task()).is_ok() {
            self.remember_outcome(certificate);
        }
    }

    /// Returns the latest verified outcome that this client has seen.
    pub fn get_last_outcome(&self) -> Option<Certificate<Outcome>> {
        self.0.last_outcome.lock().clone()
    }

    /// Sends `request`. If the replica is not up to date, updates it and sends `request` again.
    pub(crate) async fn call_caught_up(
        &self,
        replica_index: u8,
        request: &Request,
    ) -> Result<Reply, ReplicaError> {
        match self.call_with_last_outcome(replica_index, request).await {
            Err(ReplicaError::Refused(Refusal::NotCaughtUp | Refusal::Behind { .. })) => {
                self.catch_up(replica_index).await?;
                self.call_with_last_outcome(replica_index, request).await
            }
            result => result,
        }
    }

    /// Sends `request`, and again after the latest known outcome if the replica lacks that.
    async fn call_with_last_outcome(
        &self,
        replica_index: u8,
        request: &Request,
    ) -> Result<Reply, ReplicaError> {
        let result = self.call_replica(replica_index, request).await;
        if let Err(ReplicaError::Refused(Refusal::Behind { next_round })) = result
            && self.send_last_outcome(replica_index, next_round).await?
        {
            return self.call_replica(replica_index, request).await;
        }
        result
    }

    /// Sends the latest known outcome if a replica at `next_round` lacks it. Returns whether it did.
    pub(crate) async fn send_last_outcome(
        &self,
        replica_index: u8,
        next_round: RoundNumber,
    ) -> Result<bool, ReplicaError> {
        let last_outcome = self.get_last_outcome();
        let Some(outcome) = last_outcome.filter(|last| last.statement.round() >= next_round) else {
            return Ok(false);
        };
        (self.call_replica(replica_index, &Request::AdoptOutcome(outcome))).await?;
        Ok(true)
    }

    /// Keeps a verified `outcome` if it is the latest.
    pub(crate) fn remember_outcome(&self, outcome: &Certificate<Outcome>) {
        let mut last_outcome = self.0.last_outcome.lock();
        let round = outcome.statement.round();
        if (last_outcome.as_ref()).is_none_or(|last| last.statement.round() < round) {
            *last_outcome = Some(outcome.clone());
        }
    }

    /// Gives the replica the statuses of the first two peers that answer. If it refuses them, as it
    /// does when one sent a false ratchet, the other pairs are tried.
    pub(crate) async fn catch_up(&self, replica_index: u8) -> Result<(), ReplicaError> {
        let own = (self.fetch_status(replica_index, Digest::default(), None)).await?;
        let recipient = own.status.is_none().then_some(&own.identity);
        let mut pending: FuturesUnordered<_> = list_replicas()
            .filter(|peer_index| *peer_index != replica_index)
            .map(|peer_index| self.fetch_status(peer_index, own.boot_nonce, recipient))
            .collect();
        let mut statuses: Vec<Signed<Status>> = Vec::new();
        let mut last_error = match recipient {
            Some(_) => ReplicaError::Empty,
            None => Refusal::NotCaughtUp.into(),
        };
        while let Some(reply) = pending.next().await {
            let status = match reply.map(|reply| reply.status) {
                Ok(Some(status)) => status,
                Err(error @ ReplicaError::Refused(Refusal::UntrustedRecipient(_))) => {
                    last_error = error;
                    continue;
                }
                Ok(None) | Err(_) => continue,
            };
            for earlier_status in &statuses {
                let request = Request::CatchUp(Box::new([earlier_status.clone(), status.clone()]));
                match self.call_replica(replica_index, &request).await {
                    Ok(_) => return Ok(()),
                    Err(error @ ReplicaError::Refused(_)) => last_error = error,
                    Err(error) => return Err(error),
                }
            }
            statuses.push(status);
        }
        Err(last_error)
    }

    /// Fetches and verifies a replica's identity and status.
    pub(crate) async fn fetch_status(
        &self,
        replica_index: u8,
        challenge: Digest,
        recipient: Option<&Signed<EnclaveIdentity>>,
    ) -> Result<StatusReply, ReplicaError> {
        let request = Request::GetStatus {
            challenge,
            recipient: recipient.cloned(),
        };
        let Reply::Status(reply) = self.call_replica(replica_index, &request).await? else {
            return Err(ReplicaError::from_unexpected_reply());
        };
        self.verify_identity(&reply.identity, replica_index)?;
        if let Some(signed) = &reply.status {
            let status = Status::verify(signed, self.task(), challenge).ok_or_else(|| {
                ReplicaError::from_invalid("its status is stale or not authentic")
            })?;
            require_replica(status.replica_index, replica_index)?;
            if let Some(outcome) = &status.last_outcome {
                self.remember_outcome(outcome);
            }
        }
        Ok(*reply)
    }

    pub(crate) fn verify_identity(
        &self,
        identity: &Signed<EnclaveIdentity>,
        replica_index: u8,
    ) -> Result<(), ReplicaError> {
        require_replica(identity.statement.replica_index, replica_index)?;
        (identity.verify_identity(&self.0.trust, replica_index))
            .map(drop)
            .map_err(ReplicaError::from_invalid)
    }
}
