//! Collects a round's certified descriptor, and the round key of each member.

use std::time::Duration;

use futures::StreamExt;
use onesum_enclave::message::{Reply, Request};
use onesum_protocol::{
    Announcement, Certificate, Descriptor, Digest, Linked, RoundKey, RoundNumber, Vote,
};
use tokio::time::{Instant, timeout_at};

use crate::gather::{ask_replicas, require_replica};
use crate::{Quorum, QuorumError, ReplicaError};

/// The wait for the remaining round keys once a quorum has answered, besides the round trip. Every
/// upload for an announcement without a replica's key needs a repair.
const KEY_TIMEOUT: Duration = Duration::from_millis(200);

/// For this time, the key of a member that has withheld it makes no announcement outdated.
const WITHHELD_KEY_COOLDOWN: Duration = Duration::from_secs(10);

/// One member's verified part of an announcement.
pub(crate) struct Description {
    link_digest: Digest,
    descriptor: Descriptor,
    vote: Vote,
    pub round_key: Option<Box<RoundKey>>,
}

impl Quorum {
    /// Fetches the certified descriptor of `round`, with every round key that arrives soon.
    pub async fn fetch_announcement(
        &self,
        round: RoundNumber,
    ) -> Result<Announcement, QuorumError> {
        self.load_state().await?;
        let mut pending = ask_replicas(self.list_replicas(), |index| {
            self.describe_round(index, round)
        });
        let mut silent_indexes = Vec::from_iter(self.list_replicas());
        let (mut descriptions, mut failures) = (Vec::new(), Vec::new());
        let (mut announcement, mut deadline) = (None, None);
        loop {
            let may_answer = |&index: &u8| self.lock_observations(index).is_working != Some(false);
            let next = match deadline {
                None if descriptions.len() + pending.len() < self.quorum_size() => None,
                None => pending.next().await,
                Some(_) if !silent_indexes.iter().any(may_answer) => None,
                Some(deadline) => timeout_at(deadline, pending.next()).await.ok().flatten(),
            };
            let Some((replica_index, result)) = next else {
                break;
            };
            silent_indexes.retain(|&index| index != replica_index);
            match result {
                Ok(description) => descriptions.push(description),
                Err(error) => failures.push((replica_index, error)),
            }
            announcement = self.assemble_announcement(&descriptions).or(announcement);
            if announcement.is_some() {
                deadline.get_or_insert(Instant::now() + KEY_TIMEOUT + self.estimate_round_trip());
            }
        }
        let announcement = announcement.ok_or_else(|| QuorumError::from_failures(failures))?;
        for index in list_missing_keys(&announcement) {
            let mut observed = self.lock_observations(index);
            observed.withheld_key_at = (observed.is_working == Some(true)).then(Instant::now);
        }
        Ok(announcement)
    }

    /// Whether [`Self::fetch_announcement`] would now return a better one: `announcement` has an earlier
    /// link, a replaced key or a replaced binary, or it lacks the key of a member that the last probe reached.
    pub fn is_announcement_outdated(&self, announcement: &Announcement) -> bool {
        let Some(state) = self.get_state() else {
            return false;
        };
        let gives_key = |index| {
            let observed = self.lock_observations(index);
            observed.is_working == Some(true)
                && (observed.withheld_key_at).is_none_or(|at| at.elapsed() >= WITHHELD_KEY_COOLDOWN)
        };
        let is_replaced = |key: &RoundKey| {
            let (index, announced) = (key.replica_index(), &key.statement.attestation);
            !state.state().has_member(index, key.ballot_key())
                || (self.lock_observations(index).process).is_some_and(|(_, attestation)| {
                    attestation.ballot_key == announced.ballot_key
                        && attestation.measurement != announced.measurement
                })
        };
        announcement.certificate.link_digest != state.state().link_digest
            || announcement.round_keys.iter().any(is_replaced)
            || list_missing_keys(announcement).any(gives_key)
    }

    /// Fetches one member's vote and round key, under the latest known link.
    pub(crate) async fn describe_round(
        &self,
        replica_index: u8,
        round: RoundNumber,
    ) -> Result<Description, ReplicaError> {
        let task_id = self.0.task_id;
        let reply = self.call_member(replica_index, |_| Request::DescribeRound { task_id, round });
        let Reply::Descriptor {
            link_digest,
            descriptor,
            vote,
            round_key,
        } = reply.await?
        else {
            return Err(ReplicaError::from_unexpected_reply());
        };
        let state = self.load_state_for(replica_index).await?;
        require_replica(vote.signer_index, replica_index)?;
        let statement = Linked::new(state.state().link_digest, &descriptor);
        (vote.verify(&statement, &state.state().roster.authorities.voting_keys))
            .map_err(ReplicaError::from_invalid)?;
        if descriptor.round != round
            || link_digest != state.state().link_digest
            || round_key.is_some() != (replica_index < descriptor.seed_count)
        {
            return Err(ReplicaError::from_unexpected_reply());
        }
        if let Some(key) = &round_key {
            require_replica(key.replica_index(), replica_index)?;
            (state.verify_round_key(key, &descriptor)).map_err(ReplicaError::from_invalid)?;
        }
        Ok(Description {
            link_digest,
            descriptor,
            vote,
            round_key,
        })
    }

    /// Returns the announcement of those `descriptions` that agree with the last, if they are enough.
    fn assemble_announcement(&self, descriptions: &[Description]) -> Option<Announcement> {
        let last = descriptions.last()?;
        let matching = descriptions.iter().filter(|other| {
            (other.link_digest, other.descriptor) == (last.link_digest, last.descriptor)
        });
        let votes = matching.clone().map(|description| description.vote);
        let certificate =
            Certificate::assemble(last.descriptor, last.link_digest, votes, self.quorum_size())?;
        let mut round_keys =
            Vec::from_iter(matching.filter_map(|other| other.round_key.as_deref().cloned()));
        round_keys.sort_by_key(RoundKey::replica_index);
        // A round that was described before the roster grew needs a quorum of its own seed count.
        let has_enough_keys = round_keys.len() > usize::from(last.descriptor.seed_count) / 2;
        has_enough_keys.then_some(Announcement {
            certificate,
            round_keys,
        })
    }
}

fn list_missing_keys(announcement: &Announcement) -> impl Iterator<Item = u8> {
    let seed_count = announcement.certificate.statement.seed_count;
    (0..seed_count.min(onesum_protocol::ReplicaSet::FourOfSix.replica_count()))
        .filter(|&index| (announcement.round_keys.iter()).all(|key| key.replica_index() != index))
}
