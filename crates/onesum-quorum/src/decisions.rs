//! Obtains a round's announcement, release, key and outcome.

use onesum_enclave::message::{Confirmation, Refusal, Reply, Request, Subject, Value};
use onesum_protocol::{
    AbortReason, Announcement, Certificate, Digest, Outcome, QUORUM_SIZE, Release, ReleasedKey,
    Round, RoundNumber, Statement, Verdict,
};

use crate::feed::RoundMembers;
use crate::gather::gather_matching;
use crate::proposer::{Evidence, Proposer};
use crate::quorum::list_replicas;
use crate::{Quorum, QuorumError, ReplicaError, SharedMembers};

/// Nothing else authenticates a described release, and a wrong one would stall the round, so one
/// faulty replica must not be its only source.
const MATCHING_REPLY_COUNT: usize = 2;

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

    /// Returns the `commitment_sum` that a release of `members` would have, without a vote. The
    /// replicas have added the commitments as the entries arrived.
    pub async fn fetch_commitment_sum(
        &self,
        round: &Round,
        members: &SharedMembers,
    ) -> Result<[u8; 32], QuorumError> {
        let members = &RoundMembers::new(round.number(), round.model_digest(), members);
        let release = self.describe_release(members, Digest([0; 32])).await?;
        Ok(release.commitment_sum)
    }

    /// Decides the release of `members`, which must be the closed round's whole list, and fetches
    /// its key. It can be repeated until the round has an outcome. Replicas are first sent the
    /// entries that they lack, however long that takes while it progresses.
    ///
    /// Fails with [`QuorumError::OtherRelease`] if the round releases another set, the same set for
    /// another `masked_sum_digest`, or none.
    pub async fn release_key(
        &self,
        round: &Round,
        members: &SharedMembers,
        masked_sum_digest: Digest,
    ) -> Result<(Release, ReleasedKey), QuorumError> {
        let members = &RoundMembers::new(round.number(), round.model_digest(), members);
        let release = self.describe_release(members, masked_sum_digest).await?;
        let value = Value::Release(Some(release));
        let proposer = Proposer::new(self, round.number(), Subject::Release);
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
    /// another was locked first. An abort's `released` is replaced by the round's release decision;
    /// if there is none yet, the round is decided to release nothing.
    ///
    /// Fails with [`QuorumError::OtherRelease`] if the verdict contradicts the round's release
    /// decision. [`AbortReason::StorageLost`] never does.
    pub async fn decide_outcome(
        &self,
        outcome: &Outcome,
    ) -> Result<Certificate<Outcome>, QuorumError> {
        let result = async {
            let (outcome, release) = self.justify_outcome(*outcome).await?;
            self.certify_outcome(&outcome, &release).await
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
            self.call_caught_up(index, request).await?;
            // Only a status shows which process holds the outcome.
            let status = self.fetch_current_status(index).await?;
            let next_round = status.next_round();
            if next_round <= certificate.statement.round() {
                return Err(Refusal::Behind { next_round }.into());
            }
            Ok(status)
        };
        (self.gather_current_statuses(QUORUM_SIZE, adopt_outcome)).await?;
        // The replicas now have room for one more round's entries.
        list_replicas().for_each(|index| self.resume_feeding(index));
        Ok(())
    }

    async fn describe_release(
        &self,
        members: &RoundMembers,
        masked_sum_digest: Digest,
    ) -> Result<Release, QuorumError> {
        let member_set = members.list.read().to_set();
        let request = &Request::DescribeRelease {
            round: members.round,
            members: member_set,
            masked_sum_digest,
        };
        let describe_release = |index| async move {
            match (self.call_with_entries(index, request, members, member_set)).await? {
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
        members: Option<&RoundMembers>,
    ) -> Result<Confirmation, QuorumError> {
        let evidence = Evidence {
            members,
            release: None,
        };
        let confirmation = proposer.decide_value(value, evidence).await?;
        Ok(self.0.last_release.lock().insert(confirmation).clone())
    }

    async fn fetch_key(
        &self,
        confirmation: Confirmation,
        release: &Release,
        members: &RoundMembers,
    ) -> Result<ReleasedKey, QuorumError> {
        let request = &Request::ReleaseKey(Box::new(confirmation));
        let release_key = |index| async move {
            let reply = self.call_with_entries(index, request, members, release.members);
            match reply.await? {
                Reply::Key(key) if key.matches_release(release) => Ok(((), key)),
                Reply::Key(_) => Err(ReplicaError::from_invalid("its key is not the release's")),
                _ => Err(ReplicaError::from_unexpected_reply()),
            }
        };
        // The decided release has the key's digest, so one reply suffices.
        let (_, mut keys) = gather_matching(1, release_key).await?;
        Ok(keys.swap_remove(0).1)
    }

    /// Completes an abort from the round's release decision. Also returns that decision, which
    /// replicas need to vote for `outcome`.
    async fn justify_outcome(
        &self,
        mut outcome: Outcome,
    ) -> Result<(Outcome, Confirmation), QuorumError> {
        let round = outcome.round();
        let last_release = self.0.last_release.lock().clone();
        let confirmation = match (outcome.verdict.abort_reason(), last_release) {
            (_, Some(confirmation)) if confirmation.proposal.round == round => confirmation,
            (Some(AbortReason::TooFewMembers | AbortReason::StorageLost), _) => {
                let proposer = Proposer::new(self, round, Subject::Release);
                self.decide_release(proposer, Value::Release(None), None)
                    .await?
            }
            _ => self.recover_release(round).await?,
        };
        if let Value::Release(release) = confirmation.proposal.value
            && let Verdict::Aborted { released, .. } = &mut outcome.verdict
        {
            *released = release.map(|release| release.members);
            // An aggregator that lost its ledger may know the members, but not their model.
            if let Some(release) = release.filter(|release| release.members == outcome.members) {
                outcome.model_digest = release.model_digest;
            }
        }
        if !confirmation.proposal.value.permits_outcome(&outcome) {
            return Err(QuorumError::OtherRelease);
        }
        Ok((outcome, confirmation))
    }

    /// Confirms again the release decision that another client obtained. It needs no entries.
    async fn recover_release(&self, round: RoundNumber) -> Result<Confirmation, QuorumError> {
        let mut proposer = Proposer::new(self, round, Subject::Release);
        for (_, status) in self.fetch_quorum_status().await? {
            let next_round = status.next_round();
            if next_round > round {
                return Err(QuorumError::RoundFinished { next_round });
            }
            if next_round == round
                && let Some(report) = status.acceptors.get(&Subject::Release)
            {
                proposer.record_report(report);
            }
        }
        let value = proposer.locked_value().ok_or(QuorumError::OtherRelease)?;
        self.decide_release(proposer, value, None).await
    }

    /// Decides an outcome, and collects the public votes for the decided one.
    async fn certify_outcome(
        &self,
        outcome: &Outcome,
        release: &Confirmation,
    ) -> Result<Certificate<Outcome>, QuorumError> {
        let evidence = Evidence {
            members: None,
            release: Some(release),
        };
        let mut proposer = Proposer::new(self, outcome.round(), Subject::Outcome);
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
