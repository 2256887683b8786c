//! Relays the messages with which the replicas generate an epoch's ratchet.

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use onesum_enclave::message::{MIN_PEER_COUNT, Participant, Refusal, Reply, Request, StatusReply};
use onesum_protocol::{Digest, QUORUM_SIZE};
use tokio::time::timeout;

use crate::error::Failures;
use crate::gather::gather_matching;
use crate::status::PROBE_TIMEOUT;
use crate::{Quorum, QuorumError, ReplicaError};

/// Drawing the shares, storing the candidates and activating them take one pass each. One more
/// finds the result.
const MAX_PASS_COUNT: usize = 4;

impl Quorum {
    /// Has the replicas generate the epoch's ratchet, unless two of them hold it. That needs every
    /// replica except the epoch's `absent_replica`, and in epoch 0 of a migrated task the last
    /// version 1 outcome, from a replica or from [`Self::observe_outcome`].
    ///
    /// Each participant needs its host's permit, which is used up by the first ratchet.
    pub async fn generate_ratchet(&self) -> Result<(), QuorumError> {
        let mut failures = Vec::new();
        let absent_holder = self.find_absent_holder().await;
        for _ in 0..MAX_PASS_COUNT {
            let Some(participants) = self.fetch_participants(absent_holder).await? else {
                return Ok(());
            };
            let advance_replica = |(index, own)| async move {
                (self.relay_contributions(index, &own).await).map_err(|error| (index, error))
            };
            let results = join_all(participants.into_iter().map(advance_replica)).await;
            failures = results.into_iter().filter_map(Result::err).collect();
        }
        Err(Failures(failures).into())
    }

    /// Returns the id of the ratchet that three voters hold.
    pub async fn fetch_ratchet_id(&self) -> Result<Digest, QuorumError> {
        let fetch_id =
            |index| async move { Ok((self.fetch_current_status(index).await?.ratchet_id, ())) };
        Ok(gather_matching(QUORUM_SIZE, fetch_id).await?.0)
    }

    /// Returns the epoch's `absent_replica` if it answers, and holds a ratchet of the epoch.
    async fn find_absent_holder(&self) -> Option<u8> {
        let replica_index = self.task().epoch()?.absent_replica?;
        let reply = timeout(
            PROBE_TIMEOUT,
            self.fetch_status(replica_index, Digest::default()),
        )
        .await;
        matches!(reply, Ok(Ok(reply)) if reply.status.is_some()).then_some(replica_index)
    }

    /// Gives a participant, whose status is `own`, the contributions of the peers that answer.
    pub(crate) async fn relay_contributions(
        &self,
        replica_index: u8,
        own: &StatusReply,
    ) -> Result<(), ReplicaError> {
        let request = &Request::OfferContribution {
            identity: own.identity.clone(),
            recipient: own.participant.clone().ok_or(Refusal::AlreadyGenerated)?,
        };
        let request_contribution = |peer_index| async move {
            match self.call_replica(peer_index, request).await {
                Ok(Reply::Contribution(contribution)) => Ok((peer_index, contribution)),
                Ok(_) => Err(ReplicaError::from_unexpected_reply()),
                Err(error) => Err(error),
            }
        };
        let peers = Participant::list_indexes(self.task()).filter(|index| *index != replica_index);
        let mut pending: FuturesUnordered<_> = peers.map(request_contribution).collect();
        let (mut contributions, mut peer_error) = (Vec::new(), None);
        while let Some(result) = pending.next().await {
            match result {
                // It suffices for a replica with a candidate, so a dead peer adds no delay.
                Ok(contribution) if contribution.1.statement.is_active() => {
                    contributions = vec![contribution];
                    break;
                }
                Ok(contribution) => contributions.push(contribution),
                Err(error) => peer_error = Some(error),
            }
        }
        contributions.sort_by_key(|(peer_index, _)| *peer_index);
        let request = Request::AcceptContributions {
            contributions,
            previous_outcome: self.get_last_outcome(),
        };
        match self.call_replica(replica_index, &request).await {
            Ok(Reply::Done) => Ok(()),
            Ok(_) => Err(ReplicaError::from_unexpected_reply()),
            Err(error) => Err(peer_error.unwrap_or(error)),
        }
    }

    /// Returns the statuses of the participants without the ratchet, or `None` once enough hold it
    /// for the others to catch up.
    async fn fetch_participants(
        &self,
        absent_holder: Option<u8>,
    ) -> Result<Option<Vec<(u8, StatusReply)>>, QuorumError> {
        let fetch_status =
            |index| async move { (index, self.fetch_status(index, Digest::default()).await) };
        let mut pending: FuturesUnordered<_> = Participant::list_indexes(self.task())
            .map(fetch_status)
            .collect();
        let (mut participants, mut failures, mut active_count) = (Vec::new(), Vec::new(), 0);
        while let Some((replica_index, result)) = pending.next().await {
            match result {
                Ok(reply) if reply.status.is_some() => active_count += 1,
                Ok(reply) if reply.participant.is_some() => {
                    participants.push((replica_index, reply))
                }
                Ok(_) => failures.push((replica_index, ReplicaError::Empty)),
                Err(error) => failures.push((replica_index, error)),
            }
            if active_count == MIN_PEER_COUNT {
                return Ok(None);
            }
        }
        failures.extend(absent_holder.map(|index| (index, Refusal::AlreadyGenerated.into())));
        // Once one replica has activated the ratchet, the others need only that one.
        if active_count == 0 && !failures.is_empty() {
            return Err(Failures(failures).into());
        }
        participants.sort_by_key(|(replica_index, _)| *replica_index);
        Ok(Some(participants))
    }
}
