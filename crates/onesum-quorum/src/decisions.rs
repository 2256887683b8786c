//! Obtains a round's announcement, release, key and outcome.

use onesum_crypto::{Blinding, KeySum};
use onesum_enclave::message::{Confirmation, Reply, Request, Subject, Value};
use onesum_protocol::{
    AbortReason, Announcement, Certificate, Digest, Outcome, Release, RoundNumber, Statement,
    Verdict, hash_blinding_sum,
};

use crate::gather::{gather_matching, gather_quorum};
use crate::proposer::{Evidence, Proposer};
use crate::quorum::list_replicas;
use crate::{Quorum, QuorumError, ReplicaError, SharedMembers};

/// Nothing else authenticates a described release or a key sum, and a wrong one would stall or abort
/// the round, so one faulty replica must not be its only source.
const MATCHING_REPLY_COUNT: usize = 2;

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

    /// Decides the release of `members`, which must be the closed round's whole list, and fetches
    /// its key. It can be repeated until the round has an outcome. Replicas are first sent the
    /// entries that they lack, however long that takes while it progresses.
    ///
    /// Fails with [`QuorumError::OtherRelease`] if the round releases another set, or none.
    pub async fn release_key(
        &self,
        round: RoundNumber,
        members: &SharedMembers,
    ) -> Result<(Release, ReleasedKey), QuorumError> {
        let release = self.describe_release(round, members).await?;
        let value = Value::Release(Some(release));
        let proposer = Proposer::new(self, round, Subject::Release);
        let confirmation = self.decide_release(proposer, value, Some(members)).await?;
        if confirmation.proposal.value != value {
            return Err(QuorumError::OtherRelease);
        }
        Ok((
            release,
            self.fetch_key(confirmation, &release, members).await?,
        ))
    }

    /// Proposes `outcome` and returns the round's one outcome, which differs from the proposal if
    /// another was locked first.
    ///
    /// Fails with [`QuorumError::OtherRelease`] if the verdict contradicts the round's release
    /// decision. [`AbortReason::StorageLost`] never does.
    pub async fn decide_outcome(
        &self,
        outcome: &Outcome,
    ) -> Result<Certificate<Outcome>, QuorumError> {
        let mut proposer = Proposer::new(self, outcome.round(), Subject::Outcome);
        let result = async {
            let release = self.justify_outcome(outcome).await?;
            let result = self.certify_outcome(&mut proposer, outcome, release).await;
            match proposer.find_required_value() {
                // Replicas that voted for it in version 1 need no justification.
                Some(Value::Outcome(pinned)) if proposer.is_excluded(Value::Outcome(*outcome)) => {
                    let release = self.justify_outcome(&pinned).await.unwrap_or_default();
                    self.certify_outcome(&mut proposer, &pinned, release).await
                }
                _ => result,
            }
        };
        match result.await {
            // Another aggregator was faster, and the replicas' statuses carry its certificate.
            Err(error @ QuorumError::RoundFinished { .. }) => (self.fetch_last_outcome().await?)
                .filter(|last| last.statement.round() == outcome.round())
                .ok_or(error),
            result => result,
        }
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

    async fn describe_release(
        &self,
        round: RoundNumber,
        members: &SharedMembers,
    ) -> Result<Release, QuorumError> {
        let member_set = members.read().to_set();
        let request = &Request::DescribeRelease {
            round,
            members: member_set,
        };
        let describe_release = |index| async move {
            match (self.call_with_entries(index, request, round, members, member_set)).await? {
                Reply::Release(release) => Ok((release, ())),
                _ => Err(ReplicaError::from_unexpected_reply()),
            }
        };
        Ok(gather_matching(MATCHING_REPLY_COUNT, describe_release)
            .await?
            .0)
    }

    async fn decide_release(
        &self,
        mut proposer: Proposer<'_>,
        value: Value,
        members: Option<&SharedMembers>,
    ) -> Result<Confirmation, QuorumError> {
        let evidence = Evidence {
            members,
            release: None,
        };
        let result = proposer.decide_value(value, evidence).await;
        if proposer.is_excluded(value) {
            return Err(QuorumError::OtherRelease);
        }
        Ok(self.0.last_release.lock().insert(result?).clone())
    }

    async fn fetch_key(
        &self,
        confirmation: Confirmation,
        release: &Release,
        members: &SharedMembers,
    ) -> Result<ReleasedKey, QuorumError> {
        let request = &Request::ReleaseKey(Box::new(confirmation));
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
        let (_, mut keys) = gather_matching(MATCHING_REPLY_COUNT, release_key).await?;
        Ok(keys.swap_remove(0).1)
    }

    /// Returns the release decision that replicas need to vote for `outcome`, if they need one.
    async fn justify_outcome(
        &self,
        outcome: &Outcome,
    ) -> Result<Option<Confirmation>, QuorumError> {
        let round = outcome.round();
        let last_release = self.0.last_release.lock().clone();
        let confirmation = match (outcome.verdict, last_release) {
            (Verdict::Aborted(AbortReason::StorageLost), _) => return Ok(None),
            (_, Some(confirmation)) if confirmation.proposal.round == round => confirmation,
            (Verdict::Aborted(AbortReason::TooFewMembers), _) => {
                let proposer = Proposer::new(self, round, Subject::Release);
                self.decide_release(proposer, Value::Release(None), None)
                    .await?
            }
            _ => self.recover_release(round).await?,
        };
        if !confirmation.proposal.value.permits_outcome(outcome) {
            return Err(QuorumError::OtherRelease);
        }
        Ok(Some(confirmation))
    }

    /// Confirms again the release decision that another client obtained. It needs no entries.
    async fn recover_release(&self, round: RoundNumber) -> Result<Confirmation, QuorumError> {
        let mut proposer = Proposer::new(self, round, Subject::Release);
        for (replica_index, status) in self.fetch_quorum_status().await? {
            let next_round = status.next_round();
            if next_round > round {
                return Err(QuorumError::RoundFinished { next_round });
            }
            if next_round == round
                && let Some(report) = status.acceptors.get(&Subject::Release)
            {
                proposer.record_report(replica_index, report);
            }
        }
        let value = (proposer.find_required_value()).ok_or(QuorumError::OtherRelease)?;
        self.decide_release(proposer, value, None).await
    }

    /// Decides an outcome, and collects the public votes for the decided one.
    async fn certify_outcome(
        &self,
        proposer: &mut Proposer<'_>,
        outcome: &Outcome,
        release: Option<Confirmation>,
    ) -> Result<Certificate<Outcome>, QuorumError> {
        let evidence = Evidence {
            members: None,
            release: release.as_ref(),
        };
        let confirmation = (proposer.decide_value(Value::Outcome(*outcome), evidence)).await?;
        let Value::Outcome(decided) = confirmation.proposal.value else {
            unreachable!("a proposer adopts only locks of its own subject");
        };
        let request = Request::SignOutcome(Box::new(confirmation));
        self.certify_statement(decided, &request).await
    }

    /// Certifies `statement` with the replies to `request`, which asks for a plain vote on it.
    pub(crate) async fn certify_statement<T: Statement + Copy + PartialEq>(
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
