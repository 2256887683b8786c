//! Makes a replica that has lost its ballot key a member again.

use std::time::Duration;

use onesum_log::{self as log, Command, LogState, Offer, VerifiedState};
use tokio::time::Instant;

use crate::gather::require_replica;
use crate::proposer::Step;
use crate::{Quorum, QuorumError, ReplicaError};

/// The joins that one index may have without a wait.
const MAX_JOIN_BURST: u32 = 4;

/// The time in which an index earns one more join.
const JOIN_INTERVAL: Duration = Duration::from_secs(15);

/// A token bucket for the joins of one index. A hostile replica can offer a new key in every state,
/// and each join competes with the rounds' commands, ends an epoch, and makes every seed travel again.
#[derive(Default)]
pub(crate) struct JoinLimiter {
    /// When the bucket is full again.
    full_at: Option<Instant>,
}

impl JoinLimiter {
    fn record_joins(&mut self, join_count: u64) {
        let now = Instant::now();
        let cost = JOIN_INTERVAL * join_count.min(MAX_JOIN_BURST.into()) as u32;
        self.full_at = Some(self.full_at.unwrap_or(now).max(now) + cost);
    }

    fn permits_join(&self) -> bool {
        self.full_at <= Some(Instant::now() + JOIN_INTERVAL * (MAX_JOIN_BURST - 1))
    }
}

impl Quorum {
    /// Decides the join of the process at `replica_index`, unless that index has had too many.
    pub(crate) async fn join_replica(&self, replica_index: u8) -> Result<(), ReplicaError> {
        let plan_join = |state: VerifiedState| async move {
            let name_replica = |error| QuorumError::from_failures([(replica_index, error)]);
            let offer = (self.fetch_offer(replica_index, &state).await).map_err(name_replica)?;
            if (state.state()).has_member(replica_index, offer.statement.attestation.ballot_key) {
                return Ok(Step::Done(()));
            }
            if !self
                .lock_observations(replica_index)
                .join_limiter
                .permits_join()
            {
                return Err(name_replica(ReplicaError::NotMember));
            }
            let command = Command::Join(Box::new(offer));
            state.apply_command(&command)?;
            Ok(Step::Propose(command))
        };
        if !self
            .lock_observations(replica_index)
            .join_limiter
            .permits_join()
        {
            return Err(ReplicaError::NotMember);
        }
        match self.advance_log(None, plan_join).await {
            Ok(()) => Ok(()),
            Err(error @ QuorumError::InvalidCommand(_)) => Err(ReplicaError::from_invalid(error)),
            Err(error) => {
                tracing::debug!(replica_index, %error, "a replica could not join");
                Err(ReplicaError::NotMember)
            }
        }
    }

    /// Gives the replica `state`, and returns its offer for that state.
    pub(crate) async fn fetch_offer(
        &self,
        replica_index: u8,
        state: &VerifiedState,
    ) -> Result<Offer, ReplicaError> {
        let target_digest = state.digest();
        let request_offer =
            || self.send_log_request(replica_index, log::Request::OfferKey { target_digest });
        let reply = match request_offer().await {
            Err(ReplicaError::LogRefused(log::Refusal::NotPermitted { .. })) => {
                self.adopt_latest_state(replica_index).await?;
                request_offer().await?
            }
            result => result?,
        };
        to_offer(reply, replica_index)
    }

    /// Charges each index whose member differs in `later`, whichever aggregator proposed the join.
    /// The states do not show whose the further joins between them were, so each index pays for those.
    pub(crate) fn record_joins(&self, earlier: &LogState, later: &LogState) {
        let changes = list_joined_indexes(earlier, later);
        let further_count = (later.epoch).saturating_sub(earlier.epoch + changes.len() as u64);
        for replica_index in changes {
            (self.lock_observations(replica_index).join_limiter).record_joins(1 + further_count);
        }
    }
}

pub(crate) fn log_joins(earlier: &LogState, later: &LogState) {
    for replica_index in list_joined_indexes(earlier, later) {
        tracing::warn!(
            replica_index,
            epoch = later.epoch,
            "a new process has joined as a replica; this is expected only after that replica lost its state or was replaced"
        );
    }
}

fn list_joined_indexes(earlier: &LogState, later: &LogState) -> Vec<u8> {
    let key_pairs = (0..).zip(earlier.ballot_keys.iter().zip(&later.ballot_keys));
    Vec::from_iter(key_pairs.filter_map(|(index, (old, new))| (old != new).then_some(index)))
}

pub(crate) fn to_offer(reply: log::Reply, replica_index: u8) -> Result<Offer, ReplicaError> {
    let log::Reply::Offer(offer) = reply else {
        return Err(ReplicaError::from_unexpected_reply());
    };
    require_replica(offer.replica_index(), replica_index)?;
    Ok(*offer)
}
