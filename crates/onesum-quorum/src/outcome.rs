//! Decides how a round ends.

use std::cmp::Ordering;

use onesum_enclave::message::Request;
use onesum_log::{self as log, Command, CommandError, SeedShare, TaskState, VerifiedState};
use onesum_protocol::{AbortReason, Certificate, Outcome, RoundNumber, Verdict, Vote};

use crate::gather::{gather_replies, require_replica};
use crate::proposer::Step;
use crate::quorum::to_log_response;
use crate::{Quorum, QuorumError, ReplicaError};

/// A quorum's signatures towards the selection seed that one round's outcome creates.
#[derive(Clone)]
pub(crate) struct SeedShares {
    round: RoundNumber,
    epoch: u64,
    votes: Vec<Vote>,
}

impl Quorum {
    /// Proposes `outcome` and returns the round's one outcome, which differs from the proposal if
    /// another was locked first. A quorum has then adopted it, and so erased the round's secrets.
    /// An abort's `released` is replaced by the round's release decision; if there is none yet, the
    /// round is decided to release nothing.
    ///
    /// Fails with [`QuorumError::OtherRelease`] if the verdict contradicts the round's release
    /// decision. [`AbortReason::StorageLost`] never does.
    pub async fn decide_outcome(
        &self,
        outcome: &Outcome,
    ) -> Result<Certificate<Outcome>, QuorumError> {
        let plan_step = |state| self.plan_outcome(state, *outcome);
        self.advance_log(None, plan_step).await
    }

    /// Returns once a quorum of members holds the outcome of `certificate` or a later one.
    pub async fn relay_outcome(
        &self,
        certificate: &Certificate<Outcome>,
    ) -> Result<(), QuorumError> {
        let state = self.fetch_state().await?;
        let next_round = self.get_task_state(&state)?.next_round;
        if next_round <= certificate.statement.round() {
            return Err(CommandError::OtherRound { next_round }.into());
        }
        Ok(())
    }

    /// Returns the task's state if `round` is its next.
    pub(crate) fn require_next_round<'a>(
        &self,
        state: &'a VerifiedState,
        round: RoundNumber,
    ) -> Result<&'a TaskState, QuorumError> {
        let task = self.get_task_state(state)?;
        let next_round = task.next_round;
        match round.cmp(&next_round) {
            Ordering::Less => Err(QuorumError::RoundFinished { next_round }),
            Ordering::Equal => Ok(task),
            Ordering::Greater => Err(CommandError::OtherRound { next_round }.into()),
        }
    }

    /// Returns the seed shares of a quorum of the members of `state`, which has the release of `round`.
    pub(crate) async fn fetch_seed_shares(
        &self,
        state: &VerifiedState,
        round: RoundNumber,
    ) -> Result<Vec<Vote>, QuorumError> {
        let (task_id, epoch) = (self.0.task_id, state.state().epoch);
        let known = self.0.seed_shares.lock().clone();
        if let Some(known) = known.filter(|known| (known.round, known.epoch) == (round, epoch)) {
            return Ok(known.votes);
        }
        let request = Request::Log(log::Request::GetSeedShare { task_id, round });
        let votes = self
            .gather_shares(state, &request, SeedShare { task_id, round })
            .await?;
        *self.0.seed_shares.lock() = Some(SeedShares {
            round,
            epoch,
            votes: votes.clone(),
        });
        Ok(votes)
    }

    /// Returns the votes on `share` with which a quorum of the members of `state` answer `request`.
    pub(crate) async fn gather_shares(
        &self,
        state: &VerifiedState,
        request: &Request,
        share: SeedShare,
    ) -> Result<Vec<Vote>, QuorumError> {
        let fetch_share = |index| async move {
            let reply = to_log_response(self.call_member(index, |_| request.clone()).await?)?;
            let log::Reply::Vote(vote) = reply.0? else {
                return Err(ReplicaError::from_unexpected_reply());
            };
            require_replica(vote.signer_index, index)?;
            (vote.verify(&share, &state.state().ballot_keys))
                .map_err(ReplicaError::from_invalid)?;
            Ok(vote)
        };
        let quorum_size = state.replica_set().quorum_size();
        let replies = gather_replies(self.list_replicas(), quorum_size, fetch_share).await?;
        Ok(Vec::from_iter(replies.into_iter().map(|(_, vote)| vote)))
    }

    fn get_task_state<'a>(&self, state: &'a VerifiedState) -> Result<&'a TaskState, CommandError> {
        (state.state().tasks.get(&self.0.task_id)).ok_or(CommandError::UnknownTask)
    }

    async fn plan_outcome(
        &self,
        state: VerifiedState,
        mut outcome: Outcome,
    ) -> Result<Step<Certificate<Outcome>>, QuorumError> {
        let (task_id, round) = (self.0.task_id, outcome.round());
        let last = state.certified().outcomes.get(&task_id);
        if let Some(certificate) = last.filter(|last| last.statement.round() == round) {
            return Ok(Step::Done(certificate.clone()));
        }
        let Some(release) = self.require_next_round(&state, round)?.release else {
            return match outcome.verdict.abort_reason() {
                Some(AbortReason::TooFewMembers | AbortReason::StorageLost) => {
                    Ok(Step::Propose(Command::Release {
                        task_id,
                        round,
                        release: None,
                    }))
                }
                _ => Err(QuorumError::OtherRelease),
            };
        };
        if let Verdict::Aborted { released, .. } = &mut outcome.verdict {
            *released = release.map(|release| release.members);
            // An aggregator that lost its ledger may know the members, but not their model.
            if let Some(release) = release.filter(|release| release.members == outcome.members) {
                outcome.model_digest = release.model_digest;
            }
        }
        if !outcome.is_consistent_with(release.as_ref()) {
            return Err(QuorumError::OtherRelease);
        }
        Ok(Step::Propose(Command::Outcome {
            outcome: Box::new(outcome),
            seed_shares: self.fetch_seed_shares(&state, round).await?,
        }))
    }
}
