//! Relays statuses and outcomes to a replica that restarted, lost its disk or missed a round.

use std::ops::ControlFlow;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use onesum_enclave::message::{
    MIN_PEER_COUNT, Participant, Refusal, Reply, Request, Role, StatusReply,
};
use onesum_protocol::{Certificate, Digest, Outcome, REPLICA_COUNT, RoundNumber};

use crate::quorum::list_replicas;
use crate::{Quorum, ReplicaError};

/// A start takes two exchanges: one to claim an incarnation, and one to register it. An empty disk, a
/// new host, a competing claim, or a peer that starts at the same time, takes another.
const MAX_EXCHANGE_COUNT: usize = 8;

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
            Err(ReplicaError::Refused(
                Refusal::NotCaughtUp | Refusal::NotRegistered | Refusal::Behind { .. },
            )) => {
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

    /// Brings the replica up to date from its peers, and makes it a voter if enough of them answer.
    pub(crate) async fn catch_up(&self, replica_index: u8) -> Result<(), ReplicaError> {
        let mut has_active_peer = false;
        for _ in 0..MAX_EXCHANGE_COUNT {
            let mut own = self.fetch_status(replica_index, Digest::default()).await?;
            // It needs no export of the ratchet if a peer has activated its candidate.
            if (own.participant.iter()).any(|own| own.statement.has_candidate) {
                // Another aggregator's relay makes this one fail, so only the next status counts.
                let _ = self.relay_contributions(replica_index, &own).await;
                own = self.fetch_status(replica_index, Digest::default()).await?;
            }
            // Every participant has the candidate before any activates it. So only a replica that is
            // empty after a peer's activation has lost its state.
            let needs_export =
                own.status.is_none() && (has_active_peer || own.participant.is_none());
            let exchange =
                self.exchange_statuses(replica_index, &own, needs_export, &mut has_active_peer);
            if exchange.await?.is_break() {
                break;
            }
        }
        Ok(())
    }

    /// Gives the replica its peers' statuses as they arrive, in every combination, since it rejects
    /// any with a false ratchet or registration. Breaks if another exchange would change nothing.
    /// Sets `has_active_peer` once a peer shows the ratchet.
    async fn exchange_statuses(
        &self,
        replica_index: u8,
        own: &StatusReply,
        needs_export: bool,
        has_active_peer: &mut bool,
    ) -> Result<ControlFlow<()>, ReplicaError> {
        let request = match &own.role {
            Role::Candidate(claim) => Request::Register((**claim).clone()),
            _ => Request::GetStatus {
                challenge: own.boot_nonce,
                recipient: own.to_recipient().filter(|_| needs_export),
            },
        };
        let mut pending: FuturesUnordered<_> = list_replicas()
            .filter(|peer_index| *peer_index != replica_index)
            .map(|peer_index| self.call_for_status(peer_index, &request, own.boot_nonce))
            .collect();
        let mut result = match (&own.status, &own.role) {
            (None, _) => Err(ReplicaError::Empty),
            (_, Role::Starting) => Err(Refusal::NotCaughtUp.into()),
            _ => Ok(()),
        };
        let (mut subsets, mut reply_count) = (vec![Vec::new()], 0);
        let mut has_had_ratchet = false;
        while let Some(reply) = pending.next().await {
            reply_count += usize::from(reply.is_ok());
            has_had_ratchet |= (reply.as_ref()).is_ok_and(|peer| self.has_had_ratchet(peer));
            let status = match reply.map(|reply| reply.status) {
                Ok(Some(status)) => status,
                Err(error @ ReplicaError::Refused(Refusal::UntrustedRecipient(_))) => {
                    result = result.or(Err(error));
                    continue;
                }
                Ok(None) | Err(_) => continue,
            };
            *has_active_peer = true;
            if own.status.is_none() && !needs_export {
                return Ok(ControlFlow::Continue(()));
            }
            for mut statuses in subsets.clone() {
                statuses.push(status.clone());
                subsets.push(statuses.clone());
                if statuses.len() < MIN_PEER_COUNT {
                    continue;
                }
                match (self.call_replica(replica_index, &Request::CatchUp(statuses))).await {
                    Ok(Reply::Role(Role::Voter)) => return Ok(ControlFlow::Break(())),
                    Ok(Reply::Role(role @ Role::Candidate(_))) if role != own.role => {
                        return Ok(ControlFlow::Continue(()));
                    }
                    Ok(_) => result = Ok(()),
                    Err(error @ ReplicaError::Refused(_)) => result = result.or(Err(error)),
                    Err(error) => return Err(error),
                }
            }
        }
        let has_candidate = (own.participant.iter()).any(|own| own.statement.has_candidate);
        if result == Err(ReplicaError::Empty)
            && (has_candidate || !(has_had_ratchet || self.has_had_ratchet(own)))
        {
            return Err(ReplicaError::AwaitsGeneration);
        }
        let is_admitted = (own.status.iter()).any(|own| own.statement.registry.is_admitted);
        let required_count = if is_admitted {
            MIN_PEER_COUNT
        } else {
            REPLICA_COUNT - 1
        };
        result.map(|()| match reply_count < required_count {
            true => ControlFlow::Break(()),
            false => ControlFlow::Continue(()),
        })
    }

    /// Whether the replica that gave `reply` knows that the epoch has had a ratchet.
    fn has_had_ratchet(&self, reply: &StatusReply) -> bool {
        let replica_index = reply.identity.statement.replica_index;
        reply.status.is_some()
            || (reply.participant.is_none()
                && Participant::list_indexes(self.task()).any(|index| index == replica_index))
    }
}
