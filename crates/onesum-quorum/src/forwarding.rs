//! Finds two replicas whose forwarded envelopes give a third one its seeds.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::StreamExt;
use onesum_enclave::message::{Reply, Request};
use onesum_protocol::{Envelope, MemberView, ModelDigest, RoundKey, RoundNumber};
use tokio::time::timeout;

use crate::gather::ask_replicas;
use crate::{Quorum, ReplicaError};

/// A forwarded envelope has 1,264 bytes with six seeds.
const MAX_ENVELOPE_SIZE: usize = 2_048;

/// A replica that lacks seeds of one round.
#[derive(Clone, Copy)]
pub(crate) struct Recipient {
    pub replica_index: u8,
    pub round: RoundNumber,
    pub model_digest: ModelDigest,
}

/// One sender's envelope for each member, unless it cannot open its own.
pub(crate) type Forwarded = Vec<Option<Vec<u8>>>;

impl Quorum {
    /// Runs `forward_seeds` for every other replica, and has the recipient check each pair of replies
    /// as they arrive. Returns an envelope that opens for each of `members`, where it has found one.
    /// After two replies, it waits at most `straggler_timeout` for each further one.
    pub(crate) async fn collect_envelopes<F>(
        &self,
        recipient: Recipient,
        members: &[MemberView],
        straggler_timeout: Option<Duration>,
        forward_seeds: impl Fn(u8) -> F,
    ) -> Result<Vec<Option<Envelope>>, ReplicaError>
    where
        F: Future<Output = Result<Forwarded, ReplicaError>>,
    {
        let senders = self
            .list_replicas()
            .filter(|&index| index != recipient.replica_index);
        let mut pending = ask_replicas(senders, forward_seeds);
        let mut usable = vec![None; members.len()];
        let mut replies: Vec<(u8, Forwarded)> = Vec::new();
        // Each is a member's index, and two senders whose envelopes did not open together.
        let mut failed_pairs = BTreeSet::new();
        while usable.contains(&None) {
            let next = match straggler_timeout.filter(|_| replies.len() >= 2) {
                Some(duration) => timeout(duration, pending.next()).await.ok().flatten(),
                None => pending.next().await,
            };
            let (sender, envelopes) = match next {
                Some((sender, Ok(envelopes))) => (sender, envelopes),
                Some((_, Err(error @ ReplicaError::Source(_)))) => return Err(error),
                Some((_, Err(_))) => continue,
                None => break,
            };
            for (partner, partner_envelopes) in &replies {
                let build_candidate = |index: usize| {
                    usable[index].is_none().then_some(())?;
                    let mut pair = [
                        (*partner, partner_envelopes[index].clone()?),
                        (sender, envelopes[index].clone()?),
                    ];
                    pair.sort();
                    let envelope = Envelope::Forwarded(pair);
                    Some((
                        index,
                        MemberView {
                            envelope,
                            ..members[index].clone()
                        },
                    ))
                };
                let (indexes, candidates): (Vec<_>, Vec<_>) =
                    (0..members.len()).filter_map(build_candidate).unzip();
                let unusable = self.check_seeds(recipient, candidates.clone()).await?;
                let mut liars = BTreeSet::new();
                for (position, (index, candidate)) in
                    indexes.into_iter().zip(candidates).enumerate()
                {
                    if unusable.contains(&position) {
                        failed_pairs.extend([(index, sender, *partner), (index, *partner, sender)]);
                        continue;
                    }
                    usable[index] = Some(candidate.envelope);
                    let failed =
                        failed_pairs.range((index, *partner, 0)..=(index, *partner, u8::MAX));
                    liars.extend(failed.map(|&(.., other)| other));
                }
                (liars.into_iter()).for_each(|index| self.record_false_reply(index, "false seeds"));
            }
            replies.push((sender, envelopes));
        }
        Ok(usable)
    }

    /// Returns the round key of the recipient's current process.
    pub(crate) async fn fetch_round_key(
        &self,
        recipient: Recipient,
    ) -> Result<RoundKey, ReplicaError> {
        let description = self
            .describe_round(recipient.replica_index, recipient.round)
            .await?;
        let round_key = description
            .round_key
            .ok_or_else(ReplicaError::from_unexpected_reply)?;
        Ok(*round_key)
    }

    /// `members` have the sender's envelopes.
    pub(crate) async fn forward_seeds(
        &self,
        sender_index: u8,
        recipient: Recipient,
        round_key: &RoundKey,
        members: Vec<MemberView>,
    ) -> Result<Forwarded, ReplicaError> {
        let build_request = |_: &_| Request::ForwardSeeds {
            task_id: self.0.task_id,
            round: recipient.round,
            model_digest: recipient.model_digest,
            recipient: Box::new(round_key.clone()),
            members: members.clone(),
        };
        match self.call_member(sender_index, build_request).await? {
            // An oversized envelope would make the recipient refuse the request with the true ones.
            Reply::Envelopes(envelopes)
                if envelopes.len() == members.len()
                    && (envelopes.iter().flatten())
                        .all(|bytes| bytes.len() <= MAX_ENVELOPE_SIZE) =>
            {
                Ok(envelopes)
            }
            _ => Err(ReplicaError::from_unexpected_reply()),
        }
    }

    /// Lists the indexes of those `members` whose seeds the recipient cannot obtain, in ascending order.
    pub(crate) async fn check_seeds(
        &self,
        recipient: Recipient,
        members: Vec<MemberView>,
    ) -> Result<Vec<usize>, ReplicaError> {
        if members.is_empty() {
            return Ok(Vec::new());
        }
        let build_request = |_: &_| Request::CheckSeeds {
            task_id: self.0.task_id,
            round: recipient.round,
            model_digest: recipient.model_digest,
            members: members.clone(),
        };
        match self
            .call_member(recipient.replica_index, build_request)
            .await?
        {
            Reply::UnusableSeeds(unusable) => Ok(Vec::from_iter(
                (0..members.len()).filter(|&index| unusable.contains(&(index as u32))),
            )),
            _ => Err(ReplicaError::from_unexpected_reply()),
        }
    }
}
