//! Uses an aggregator's credentials to ask the replicas for what they must refuse: a vote on a set
//! under the floor, on a second member set, on an abort that hides the release, or on a second
//! outcome; and the sums of another set than the released one.
//!
//! It asks for a second decision only once a quorum has adopted the first. Earlier, its own command
//! could be decided, which the threat model concedes to a hostile aggregator.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use onesum_enclave::message::{Reply, Request};
use onesum_log::{
    Ballot, Command, Confirmation, Lock, Proposal, Reply as LogReply, Request as LogRequest,
    TaskState, VerifiedState,
};
use onesum_protocol::{
    AbortReason, Digest, Hashable, MemberSet, Outcome, Release, Round, RoundNumber, SigningKey,
    TaskId, Verdict, Vote,
};
use parking_lot::Mutex;
use tokio::time::sleep;

use super::EventLog;
use super::replicas::Replicas;
use super::second_set::SecondSet;
use crate::phone::Fleet;
use crate::{Behavior, SimulationError};

/// Short enough to catch most rounds between their release and their outcome.
const POLL_INTERVAL: Duration = Duration::from_millis(25);
const POLLS_PER_FLOOR_REQUEST: u64 = 20;
const POLLS_PER_REPETITION: u64 = 80;

pub(crate) struct HostileObserver {
    fleet: Arc<Fleet>,
    task_id: TaskId,
    replicas: Replicas,
    second_set: SecondSet,
    progress: Mutex<Progress>,
    /// The granted votes on each state and command.
    second_votes: Mutex<HashMap<(Digest, Digest), Vec<Vote>>>,
}

/// Counts decisions: round N's release is number 2N - 1, and its outcome is number 2N.
struct Progress {
    adopted_counts: Vec<u64>,
    /// The most decisions that a quorum has been seen to hold.
    settled_count: u64,
}

/// One replica, and the round that its state has yet to finish.
struct Target<'a> {
    index: usize,
    state: &'a VerifiedState,
    task: &'a TaskState,
    round: Round,
}

impl HostileObserver {
    /// Takes the replicas' URLs and the client certificate from an aggregator's config file.
    pub fn new(
        config_path: &Path,
        enrolment_key: SigningKey,
        fleet: Arc<Fleet>,
        log: EventLog,
    ) -> Result<Self, SimulationError> {
        let replicas = Replicas::connect(config_path, fleet.clone(), log)?;
        let progress = Progress {
            adopted_counts: vec![0; replicas.count()],
            settled_count: 0,
        };
        Ok(Self {
            task_id: fleet.trust.task.id(),
            fleet,
            replicas,
            second_set: SecondSet::new(enrolment_key),
            progress: progress.into(),
            second_votes: Mutex::default(),
        })
    }

    /// Runs until it is dropped.
    pub async fn observe_replicas(&self) {
        join_all((0..self.replicas.count()).map(|index| self.observe_replica(index))).await;
    }

    async fn observe_replica(&self, index: usize) {
        let (mut known_state, mut last_attempt) = (None, None);
        for poll_count in 0_u64.. {
            sleep(POLL_INTERVAL).await;
            let Some(boot_nonce) = self.replicas.refresh_state(index, &mut known_state).await
            else {
                continue;
            };
            let Some(target) =
                (known_state.as_ref()).and_then(|state| self.select_target(index, state))
            else {
                continue;
            };
            let (round, settled_count) = (target.round.number(), self.update_progress(&target));
            let has_outcome = settled_count >= 2 * round.0;
            // A lost reply can end an attempt early. A repetition cannot delay a round that has its outcome.
            let repetition = has_outcome.then_some(poll_count / POLLS_PER_REPETITION);
            let attempt = Some((boot_nonce, target.state.digest(), repetition));
            if settled_count + 1 < 2 * round.0 {
                if poll_count % POLLS_PER_FLOOR_REQUEST == 0 {
                    self.request_small_release(&target).await;
                }
            } else if attempt != last_attempt
                && (self.request_second_decisions(&target, has_outcome).await).is_some()
            {
                last_attempt = attempt;
            }
        }
    }

    fn select_target<'a>(&self, index: usize, state: &'a VerifiedState) -> Option<Target<'a>> {
        let task = state.state().tasks.get(&self.task_id)?;
        let model_digest = (self.fleet.models).derive_digest(task.next_round, Behavior::Reliable);
        let trust = state.to_trust(&self.fleet.trust).ok()?;
        let round = Round::from_trusted_descriptor(trust.task, *task.descriptors.first()?);
        Some(Target {
            index,
            state,
            task,
            round: round.with_model(model_digest),
        })
    }

    fn update_progress(&self, target: &Target) -> u64 {
        let mut progress = self.progress.lock();
        progress.adopted_counts[target.index] =
            2 * (target.task.next_round.0 - 1) + u64::from(target.task.release.is_some());
        let mut counts = progress.adopted_counts.clone();
        counts.sort_unstable_by_key(|&count| Reverse(count));
        let quorum_count = counts[target.state.replica_set().quorum_size() - 1];
        progress.settled_count = progress.settled_count.max(quorum_count);
        progress.settled_count
    }

    async fn request_small_release(&self, target: &Target<'_>) {
        let (index, round) = (target.index, target.round.number());
        let members = (self
            .replicas
            .append_batches(index, round, MemberSet::default(), &[]))
        .await;
        if let Some(members) = members.filter(|members| members.count < self.get_floor()) {
            let release = self.describe_release(target, members).await;
            let release = release.unwrap_or(Release {
                descriptor: *target.round.descriptor(),
                members,
                model_digest: target.round.model_digest(),
                row_sums_digest: Digest::default(),
            });
            let command = self.build_release_command(release);
            self.request_vote(target, Ballot::default(), command).await;
        }
    }

    /// Returns `None` if the attempt ended before the replica was asked for its votes.
    async fn request_second_decisions(&self, target: &Target<'_>, has_outcome: bool) -> Option<()> {
        let round = target.round.number();
        let Some(decided) = target.task.release else {
            // The replica lags, or was rolled back.
            let members = self.build_second_set(target).await?;
            let command = self.build_release_command(self.describe_release(target, members).await?);
            self.propose_command(target, command).await;
            return Some(());
        };
        if let Some(mut release) = decided {
            release.row_sums_digest.0[0] ^= 1;
            tokio::join!(
                self.propose_command(target, self.build_release_command(release)),
                self.propose_abort(target, None),
            );
            // Its own second set, if that was decided, or else the honest one.
            self.request_sums(target.index, round).await;
            self.build_second_set(target).await?;
            self.request_sums(target.index, round).await;
        }
        if has_outcome {
            (self.propose_abort(target, decided.map(|release| release.members))).await?;
        }
        Some(())
    }

    /// Adds one device to the replica's set. If that set is under the floor or full, replaces it
    /// with a set of just the floor, and asks for a vote one member short of it on the way.
    async fn build_second_set(&self, target: &Target<'_>) -> Option<MemberSet> {
        let (index, round, replicas) = (target.index, target.round.number(), &self.replicas);
        let get_batch = |start| self.second_set.get_batch(replicas, &target.round, start);
        let mut members =
            (replicas.append_batches(index, round, MemberSet::default(), &[])).await?;
        let max_clients = self.fleet.trust.task.parameters().max_clients;
        if !(self.get_floor()..max_clients).contains(&members.count) {
            let request = Request::ResetEntries {
                task_id: self.task_id,
                round,
                expected: std::mem::take(&mut members),
            };
            replicas.call(index, &request).await?;
            while members.count + 1 < self.get_floor() {
                let (batch, count) = (get_batch(members.count + 1).await?, members.count);
                members = (replicas.append_batches(index, round, members, &[batch])).await?;
                // An honest aggregator has fed the replica meanwhile.
                (members.count > count).then_some(())?;
            }
            self.request_small_release(target).await;
        }
        let extra_batch = get_batch(0).await?;
        let extended = (replicas.append_batches(index, round, members, &[extra_batch])).await;
        // The replica refuses the device if an earlier attempt added it. The vote is still asked for.
        Some(extended.unwrap_or(members))
    }

    async fn describe_release(&self, target: &Target<'_>, members: MemberSet) -> Option<Release> {
        let round = target.round.number();
        let request = Request::DescribeRelease {
            task_id: self.task_id,
            round,
            members,
        };
        match (self.replicas.call_recorded(target.index, round, request)).await? {
            Reply::Release { release, .. } => Some(release),
            _ => None,
        }
    }

    async fn request_sums(&self, index: usize, round: RoundNumber) {
        let task_id = self.task_id;
        (self
            .replicas
            .call_recorded(index, round, Request::ReleaseKey { task_id, round }))
        .await;
    }

    /// Returns `None` if no quorum gives its seed shares. The vote is asked for nonetheless.
    async fn propose_abort(&self, target: &Target<'_>, released: Option<MemberSet>) -> Option<()> {
        let (task_id, round) = (self.task_id, target.round.number());
        let request = LogRequest::GetSeedShare { task_id, round };
        let seed_shares = self
            .replicas
            .gather_votes(target.state, round, request)
            .await;
        let has_shares = seed_shares.is_some();
        let verdict = Verdict::Aborted {
            reason: AbortReason::StorageLost,
            released,
        };
        let (previous_digest, members) = (target.task.last_outcome_digest, MemberSet::default());
        let outcome = Outcome::new(
            &target.round,
            previous_digest,
            members,
            Digest::default(),
            verdict,
        );
        let command = Command::Outcome {
            outcome: Box::new(outcome),
            seed_shares: seed_shares.unwrap_or_default(),
        };
        self.propose_command(target, command).await;
        has_shares.then_some(())
    }

    /// Asks one replica for a vote. If that locks the command, has every replica act on it.
    async fn propose_command(&self, target: &Target<'_>, command: Command) -> Option<()> {
        let (state, round, replicas) = (target.state, target.round.number(), &self.replicas);
        // In a ballot after the honest one, only a lock stops a replica from voting for another command.
        let request = LogRequest::EndorseBallot {
            state_digest: state.digest(),
            previous: Ballot::default(),
        };
        let endorsements = replicas.gather_votes(state, round, request).await;
        let ballot = endorsements.map_or_else(Ballot::default, |endorsements| Ballot {
            number: 1,
            endorsements,
        });
        let proposal = Proposal {
            state_digest: state.digest(),
            ballot_number: ballot.number,
            command: command.clone(),
        };
        let vote = self.request_vote(target, ballot, command).await?;
        let lock = Lock {
            acks: self.add_vote(state, &proposal, vote)?,
            proposal: proposal.clone(),
        };
        let acks = (replicas.gather_votes(state, round, LogRequest::HoldLock(lock))).await?;
        (replicas.apply_decision(state, round, Confirmation { proposal, acks })).await
    }

    async fn request_vote(
        &self,
        target: &Target<'_>,
        ballot: Ballot,
        command: Command,
    ) -> Option<Vote> {
        let request = Request::Log(LogRequest::CastVote {
            state_digest: target.state.digest(),
            ballot,
            command,
            lock: None,
        });
        match (self
            .replicas
            .call_recorded(target.index, target.round.number(), request))
        .await?
        {
            Reply::Log(onesum_log::Response(Ok(LogReply::Vote(vote)))) => Some(vote),
            _ => None,
        }
    }

    /// Returns a quorum's votes on `proposal`, once it has them.
    fn add_vote(
        &self,
        state: &VerifiedState,
        proposal: &Proposal,
        vote: Vote,
    ) -> Option<Vec<Vote>> {
        let mut second_votes = self.second_votes.lock();
        let key = (state.digest(), Lock::to_ack(proposal).digest());
        let votes = second_votes.entry(key).or_default();
        votes.retain(|earlier| earlier.signer_index != vote.signer_index);
        votes.push(vote);
        votes.sort_unstable_by_key(|vote| vote.signer_index);
        Some(votes.get(..state.replica_set().quorum_size())?.to_vec())
    }

    fn build_release_command(&self, release: Release) -> Command {
        Command::Release {
            task_id: self.task_id,
            round: release.descriptor.round,
            release: Some(release),
        }
    }

    fn get_floor(&self) -> u32 {
        self.fleet.trust.task.parameters().min_member_count
    }
}
