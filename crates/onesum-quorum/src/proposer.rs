//! Carries the calls of a [`Proposer`], and gives it a clock.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use onesum_enclave::message::{Refusal, Request};
use onesum_log::{self as log, Call, Command, Proposer, Response, VerifiedState};
use onesum_protocol::{Hashable, TaskId, generate_secret};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

use crate::feed::ClosedRound;
use crate::quorum::to_log_response;
use crate::{Quorum, QuorumError, ReplicaError};

/// Bounds the ballots of one decision. A ballot fails only if it meets another proposer's votes.
const MAX_BALLOT_COUNT: u32 = 12;

/// Bounds the calls to one replica in one decision. A ballot takes three.
const MAX_CALL_COUNT: u32 = 5 * MAX_BALLOT_COUNT;

/// Bounds the commands of one call, besides two for each other task. Each is its own, or one of another proposer.
const MAX_COMMAND_COUNT: usize = 8;

/// The wait before a new ballot is up to 255 of these for each failed one, besides the round trips.
const BACKOFF_UNIT: Duration = Duration::from_micros(200);

/// While a quorum could still agree, a conflict opens no ballot for this time, for each failed one.
/// Otherwise one lying replica could restart every ballot.
const SLOW_VOTE_TIMEOUT: Duration = Duration::from_millis(250);

/// What a caller needs of the log, given its latest state.
#[allow(clippy::large_enum_variant, reason = "a step is carried out at once")]
pub(crate) enum Step<T> {
    Propose(Command),
    Done(T),
}

/// The replicas that vote in one decision although their disks may have been reverted. They are so few that
/// the other voters include a member of every earlier quorum.
struct UnconfirmedVoters {
    indexes: Mutex<BTreeSet<u8>>,
    max_count: usize,
}

impl UnconfirmedVoters {
    fn new(max_count: usize) -> Self {
        let indexes = Mutex::default();
        Self { indexes, max_count }
    }

    /// Returns whether the replica may vote.
    fn try_add(&self, replica_index: u8) -> bool {
        let mut indexes = self.indexes.lock();
        indexes.contains(&replica_index)
            || (indexes.len() < self.max_count && indexes.insert(replica_index))
    }
}

impl Quorum {
    /// Decides the commands that `plan_step` returns, until it is done. A quorum of members has then
    /// adopted the last state that it was given. Voters that need entries get those of `closed_round`.
    pub(crate) async fn advance_log<T, F>(
        &self,
        closed_round: Option<&ClosedRound<'_>>,
        plan_step: impl Fn(VerifiedState) -> F,
    ) -> Result<T, QuorumError>
    where
        F: Future<Output = Result<Step<T>, QuorumError>>,
    {
        let (mut state, mut is_adopted) = (self.load_state().await?, false);
        let other_task_count = state.state().tasks.len().saturating_sub(1);
        for _ in 0..MAX_COMMAND_COUNT + 2 * other_task_count {
            match plan_step(state.clone()).await {
                Ok(Step::Propose(command)) => {
                    state = self.decide_command(state, command, closed_round).await?;
                }
                Ok(Step::Done(value)) if is_adopted => return Ok(value),
                Err(error) if is_adopted && self.get_state().as_ref() == Some(&state) => {
                    return Err(error);
                }
                // The state may be outdated, or known to fewer than a quorum.
                _ => state = self.fetch_state().await?,
            }
            is_adopted = true;
        }
        Err(QuorumError::Contended)
    }

    /// Returns a state after `state` that a quorum has adopted. Another command may have led to it.
    async fn decide_command(
        &self,
        state: VerifiedState,
        command: Command,
        closed_round: Option<&ClosedRound<'_>>,
    ) -> Result<VerifiedState, QuorumError> {
        let waiting = (self.0.decision_lock).add_command(self, &state, command);
        let mut last_decided = self.0.decision_lock.wait_for_turn().await;
        // Other tasks' commands may have been decided meanwhile. Most leave this one valid.
        let is_later = |last: &VerifiedState| {
            last.state().is_later_than(state.state()) && self.keep_state(last.clone()).is_ok()
        };
        let state = match last_decided.clone().filter(is_later) {
            Some(last) if last.apply_command(&waiting.command).is_err() => return Ok(last),
            last => last.unwrap_or(state),
        };
        if let Some(group) = self.0.decision_lock.build_group(&state, &waiting) {
            match (self.run_proposer(state.clone(), group.to_command(), None)).await {
                Ok(decided) => return Ok(last_decided.insert(decided).clone()),
                Err(error) => {
                    tracing::debug!(%error, "a group of commands failed; proposing each alone");
                    group.ungroup_commands();
                }
            }
        }
        let decision = self.run_proposer(state, waiting.command.clone(), closed_round);
        Ok(last_decided.insert(decision.await?).clone())
    }

    /// Like [`Self::decide_command`], for the holder of the decision lock.
    async fn run_proposer(
        &self,
        state: VerifiedState,
        command: Command,
        closed_round: Option<&ClosedRound<'_>>,
    ) -> Result<VerifiedState, QuorumError> {
        let spare_count = state.replica_set().spare_count();
        let mut proposer = Proposer::new(state, command.clone());
        let unconfirmed_voters = &UnconfirmedVoters::new(self.quorum_size() - self.peer_count());
        let mut pending = FuturesUnordered::new();
        // By replica index: the number of its latest call, and that call's error.
        let (mut call_numbers, mut failures) = (BTreeMap::new(), BTreeMap::new());
        let (mut ballot_count, mut conflict_at) = (1, None);
        loop {
            match proposer.get_result() {
                Some(Ok(decision)) => {
                    // This fails only if the caller has bound the client to another history.
                    (self.keep_state(decision.state.clone()))
                        .map_err(|_| QuorumError::Contended)?;
                    if decision.command.as_ref() == Some(&command) {
                        self.0.decision_lock.record_success();
                    }
                    return Ok(decision.state);
                }
                Some(Err(_)) => break,
                None => {}
            }
            for call in proposer.take_calls() {
                let number = call_numbers.entry(call.replica_index).or_insert(0_u32);
                *number += 1;
                failures.remove(&call.replica_index);
                let number = *number;
                if number > MAX_CALL_COUNT {
                    let error = ReplicaError::from_invalid("it keeps asking for the state");
                    failures.insert(call.replica_index, error);
                    continue;
                }
                pending.push(async move {
                    let result = self
                        .send_proposer_call(&call, closed_round, unconfirmed_voters)
                        .await;
                    (call, number, result)
                });
            }
            let conflict_count = failures
                .values()
                .filter(|&error| is_conflict(error))
                .count();
            if failures.len() - conflict_count > spare_count {
                break;
            }
            let next_ballot_at = if proposer.has_conflict() {
                let has_failed = |index: &u8| {
                    failures.contains_key(index)
                        || self.lock_observations(*index).is_working == Some(false)
                };
                let is_lost = self.list_replicas().filter(has_failed).count() > spare_count
                    || pending.is_empty();
                let (since, backoff) = *conflict_at
                    .get_or_insert_with(|| (Instant::now(), self.draw_backoff(ballot_count)));
                Some(since + backoff + SLOW_VOTE_TIMEOUT * ballot_count * u32::from(!is_lost))
            } else {
                conflict_at = None;
                None
            };
            let wait_for_ballot = async {
                sleep_until(next_ballot_at?).await;
                Some(())
            };
            tokio::select! {
                biased;
                Some((call, number, result)) = pending.next() => {
                    let error = match result {
                        Ok(response) => {
                            let refusal = response.0.as_ref().err().cloned();
                            proposer.handle_response(&call, response);
                            refusal.map(ReplicaError::from)
                        }
                        Err(error) => Some(error),
                    };
                    if call_numbers[&call.replica_index] == number {
                        failures.extend(error.map(|error| (call.replica_index, error)));
                    }
                }
                Some(()) = wait_for_ballot => {
                    if ballot_count == MAX_BALLOT_COUNT {
                        break;
                    }
                    tracing::info!(ballot_count, "the replicas' votes conflict; opening a new ballot");
                    (ballot_count, conflict_at) = (ballot_count + 1, None);
                    proposer.handle_timeout();
                }
                else => break,
            }
        }
        Err(QuorumError::from_failures(failures))
    }

    /// Competing proposers wait for different times, so that they do not split the votes again.
    fn draw_backoff(&self, ballot_count: u32) -> Duration {
        let unit = BACKOFF_UNIT + self.estimate_round_trip() / 64;
        unit * u32::from(generate_secret()[0]) * ballot_count
    }

    async fn send_proposer_call(
        &self,
        call: &Call,
        closed_round: Option<&ClosedRound<'_>>,
        unconfirmed_voters: &UnconfirmedVoters,
    ) -> Result<Response, ReplicaError> {
        let replica_index = call.replica_index;
        if let Some(reply) = self.recall_adoption(call) {
            return Ok(Response(Ok(reply)));
        }
        // A process that still answers at the joining index must not complete the quorum. The others
        // would then have none if the new process were removed again.
        if let log::Request::CastVote {
            command: Command::Join(offer),
            lock: None,
            ..
        } = &call.request
            && offer.replica_index() == replica_index
        {
            return Err(ReplicaError::NotMember);
        }
        let send_request = || async {
            let (request, task_id) = (
                Request::Log(call.request.clone()),
                find_decided_task(&call.request),
            );
            match self
                .send_call(replica_index, task_id, request.clone())
                .await
            {
                Err(ReplicaError::Refused(Refusal::Unconfirmed))
                    if unconfirmed_voters.try_add(replica_index) =>
                {
                    self.send_request(replica_index, request).await
                }
                result => result,
            }
        };
        let reply = match (send_request().await, closed_round) {
            (Err(ReplicaError::Refused(Refusal::NeedEntries(progress))), Some(closed_round)) => {
                (self.feed_closed_round(replica_index, closed_round, Some(progress))).await?;
                send_request().await?
            }
            (result, _) => result?,
        };
        let response = to_log_response(reply)?;
        match (&call.request, &response.0) {
            (log::Request::AdoptState(sent), Ok(log::Reply::Adopted { ballot_key, .. })) => {
                if !sent.state.has_member(replica_index, *ballot_key) {
                    return Err(ReplicaError::NotMember);
                }
                *self.lock_adopted_digest(replica_index) = Some(sent.state.digest());
            }
            // The proposer would follow a recovery.
            (_, Err(log::Refusal::LaterState(later))) => self.accept_state(later)?,
            (_, Err(log::Refusal::OtherState)) => {
                *self.lock_adopted_digest(replica_index) = None;
            }
            _ => {}
        }
        Ok(response)
    }

    /// Saves a round trip if the member is known to hold the state of `call`. Any lock that its reply
    /// would have shown comes with its refusal of a vote instead.
    fn recall_adoption(&self, call: &Call) -> Option<log::Reply> {
        let log::Request::AdoptState(sent) = &call.request else {
            return None;
        };
        let adopted_digest = (*self.lock_adopted_digest(call.replica_index))?;
        (adopted_digest == sent.state.digest()).then_some(())?;
        Some(log::Reply::Adopted {
            ballot_key: (*sent
                .state
                .ballot_keys
                .get(usize::from(call.replica_index))?)?,
            acceptor: Box::default(),
        })
    }
}

/// Returns the first task for whose release or outcome `request` asks a vote. A replica checks the others with it.
///
/// A locked command has had a quorum's votes under that condition, and every task waits until it is decided.
/// So it is completed without the condition, as it is by [`log::Request::HoldLock`] in the lock's own ballot.
fn find_decided_task(request: &log::Request) -> Option<TaskId> {
    let log::Request::CastVote {
        command,
        lock: None,
        ..
    } = request
    else {
        return None;
    };
    command.list_parts().first()?.find_round_task()
}

fn is_conflict(error: &ReplicaError) -> bool {
    matches!(error, ReplicaError::LogRefused(log::Refusal::Conflict(_)))
}
