//! Obtains a round's announcement, release, key and outcome.

use std::pin::pin;

use futures::FutureExt;
use futures::future::{Either, select, try_join_all};
use onesum_crypto::v1::{Blinding, KeySum};
use onesum_enclave::message::{Confirmation, Reply, Request};
use onesum_protocol::{
    Announcement, Certificate, Digest, Outcome, REPLICA_COUNT, Release, RoundNumber, Statement,
    hash_blinding_sum,
};

use crate::gather::{gather_matching, gather_quorum};
use crate::quorum::list_replicas;
use crate::{Quorum, QuorumError, ReplicaError, SharedMembers};

/// Nothing else authenticates a key sum, and a wrong one would abort the round, so one faulty
/// replica must not be its only source.
const MATCHING_KEY_COUNT: usize = 2;

/// The secrets that unmask and open a released set's sum.
#[derive(Clone)]
pub struct ReleasedKey {
    /// The sum of the members' mask keys.
    pub key_sum: KeySum,
    /// The sum of the members' blindings.
    pub blinding_sum: Blinding,
}

impl Quorum {
    /// Fetches the certified descriptor of `round`, with its voters' identities.
    pub async fn fetch_announcement(
        &self,
        round: RoundNumber,
    ) -> Result<Announcement, QuorumError> {
        let request = &Request::DescribeRound(round);
        let describe_round = |index| async move {
            match self.call_caught_up(index, request).await? {
                Reply::Descriptor {
                    descriptor,
                    vote,
                    identity,
                } if descriptor.round == round => {
                    self.verify_identity(&identity, index)?;
                    Ok((descriptor, vote, identity))
                }
                _ => Err(ReplicaError::from_unexpected_reply()),
            }
        };
        let (certificate, identities) = self.gather_certificate(describe_round).await?;
        Ok(Announcement {
            certificate,
            identities,
        })
    }

    /// Certifies the release of `members`, which must be the closed round's whole list. Replicas
    /// are first sent the entries that they lack, however long that takes while it progresses.
    pub async fn certify_release(
        &self,
        round: RoundNumber,
        members: &SharedMembers,
    ) -> Result<Certificate<Release>, QuorumError> {
        let member_set = members.read().to_set();
        let request = &Request::VoteRelease {
            round,
            members: member_set,
        };
        let vote_release = |index| async move {
            match (self.call_with_entries(index, request, round, members, member_set)).await? {
                Reply::ReleaseVote(release, vote)
                    if release.descriptor.round == round && release.members == member_set =>
                {
                    Ok((release, vote, ()))
                }
                _ => Err(ReplicaError::from_unexpected_reply()),
            }
        };
        Ok(self.gather_certificate(vote_release).await?.0)
    }

    /// Fetches the key of a certified release. It can be repeated until the round has an outcome.
    /// `members` is read only for replicas that lack entries.
    pub async fn fetch_key(
        &self,
        release: &Certificate<Release>,
        members: &SharedMembers,
    ) -> Result<ReleasedKey, QuorumError> {
        let request = &Request::ReleaseKey(self.confirm_release(release).await?);
        let release = &release.statement;
        let round = release.descriptor.round;
        let release_key = |index| async move {
            let reply = self.call_with_entries(index, request, round, members, release.members);
            let Reply::Key {
                key_sum,
                blinding_sum,
            } = reply.await?
            else {
                return Err(ReplicaError::from_unexpected_reply());
            };
            let key = decode_key(&key_sum, &blinding_sum, release)
                .ok_or_else(|| ReplicaError::from_invalid("its key is not the release's"))?;
            Ok((Digest::hash_bytes(&key_sum), key))
        };
        let (_, mut keys) = gather_matching(MATCHING_KEY_COUNT, release_key).await?;
        Ok(keys.swap_remove(0).1)
    }

    /// Certifies `outcome`. A published sum or a commitment mismatch needs the round's `release`.
    pub async fn certify_outcome(
        &self,
        outcome: &Outcome,
        release: Option<&Certificate<Release>>,
    ) -> Result<Certificate<Outcome>, QuorumError> {
        let request = Request::VoteOutcome {
            outcome: *outcome,
            release: release.cloned(),
        };
        self.certify_statement(*outcome, &request).await
    }

    /// Returns once three replicas hold `certificate` or a later outcome, and have therefore erased
    /// the round's secrets. The fourth receives it in the background.
    pub async fn relay_outcome(
        &self,
        certificate: &Certificate<Outcome>,
    ) -> Result<(), QuorumError> {
        self.observe_outcome(certificate);
        let request = &Request::AdoptOutcome(certificate.clone());
        let adopt_outcome = |index| async move {
            match self.call_caught_up(index, request).await? {
                Reply::Done => Ok(()),
                _ => Err(ReplicaError::from_unexpected_reply()),
            }
        };
        gather_quorum(adopt_outcome).await?;
        // The replicas now have room for one more round's entries.
        list_replicas().for_each(|index| self.resume_feeding(index));
        Ok(())
    }

    /// Has a quorum store `release`, and then confirm that none of them restarted meanwhile.
    async fn confirm_release(
        &self,
        release: &Certificate<Release>,
    ) -> Result<Certificate<Confirmation>, QuorumError> {
        let request = &Request::HoldRelease(release.clone());
        let hold_release = |index| async move {
            match self.call_caught_up(index, request).await? {
                Reply::Held(token) => Ok(token),
                _ => Err(ReplicaError::from_unexpected_reply()),
            }
        };
        let holds: Vec<_> = (list_replicas().map(|index| hold_release(index).shared())).collect();
        let confirm_tokens = |tokens| async move {
            let release = release.statement;
            let confirmation = Confirmation { release, tokens };
            let request = Request::ConfirmRelease(confirmation);
            self.certify_statement(confirmation, &request).await
        };
        let mut tokens = [Digest::default(); REPLICA_COUNT];
        for (index, token) in gather_quorum(|index| holds[usize::from(index)].clone()).await? {
            tokens[usize::from(index)] = token;
        }
        // Only those three can vote for these tokens. In case one of them fails next, a second
        // confirmation with all four tokens starts as soon as the fourth arrives.
        let confirm_all_tokens = async {
            let tokens = try_join_all(holds).await.ok()?.try_into().ok()?;
            confirm_tokens(tokens).await.ok()
        };
        match select(pin!(confirm_tokens(tokens)), pin!(confirm_all_tokens)).await {
            Either::Left((Ok(certificate), _)) | Either::Right((Some(certificate), _)) => {
                Ok(certificate)
            }
            Either::Left((Err(error), second)) => second.await.ok_or(error),
            Either::Right((None, first)) => first.await,
        }
    }

    /// Certifies `statement` with the replies to `request`, which asks for a plain vote on it.
    async fn certify_statement<T: Statement + Copy + PartialEq>(
        &self,
        statement: T,
        request: &Request,
    ) -> Result<Certificate<T>, QuorumError> {
        let request_vote = |index| async move {
            match self.call_caught_up(index, request).await? {
                Reply::Vote(vote) => Ok((statement, vote, ())),
                _ => Err(ReplicaError::from_unexpected_reply()),
            }
        };
        Ok(self.gather_certificate(request_vote).await?.0)
    }
}

fn decode_key(key_sum: &[u8], blinding_sum: &[u8; 32], release: &Release) -> Option<ReleasedKey> {
    let key = ReleasedKey {
        key_sum: KeySum::from_bytes(key_sum)?,
        blinding_sum: Blinding::from_bytes(blinding_sum)?,
    };
    (hash_blinding_sum(blinding_sum) == release.blinding_digest).then_some(key)
}
