//! Streams certified batches to the replicas, so that only the last ones remain at the deadline.
//!
//! A feeder keeps no position that matters: each reply names the members that the replica holds,
//! and the next request continues from there. Any number of aggregators can feed at once.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use onesum_enclave::message::{Refusal, Reply, Request};
use onesum_log::VerifiedState;
use onesum_protocol::{MemberSet, PublicKey, RoundNumber};
use onesum_runtime::record_progress;
use tokio::time::sleep;

use crate::repair::ReplicaBatches;
use crate::{BatchSource, Quorum, ReplicaError, RoundMembers, SharedMembers};

/// Replies without progress that one feed tolerates. A restart or a reset causes one; more mean
/// that two different lists compete.
const MAX_REPLIES_WITHOUT_PROGRESS: u32 = 3;

/// A replica has accumulators for this many rounds, from its next one on.
const ACCUMULATOR_COUNT: u64 = 2;

/// The wait after a failed repair doubles within these bounds. Each attempt makes every other replica
/// forward hundreds of envelopes, and a hostile replica can let all of them fail.
const MIN_REPAIR_DELAY: Duration = Duration::from_millis(500);
const MAX_REPAIR_DELAY: Duration = Duration::from_secs(8);

/// An open round for which a replica had no memory is offered again once it has grown by half, and by this
/// many members. The largest rounds thus get the memory that becomes free.
const MIN_DEFERRED_COUNT: u32 = 256;

/// A closed round asks for memory at this interval, this many times. A replica yields after 32 refusals.
const MEMORY_RETRY_INTERVAL: Duration = Duration::from_millis(250);
const MAX_MEMORY_RETRY_COUNT: usize = 64;

/// A round whose member list is final.
pub(crate) struct ClosedRound<'a> {
    pub round: RoundNumber,
    pub set: MemberSet,
    members: &'a SharedMembers,
    source: &'a dyn BatchSource,
}

impl<'a> ClosedRound<'a> {
    pub fn new(
        round: RoundNumber,
        members: &'a SharedMembers,
        source: &'a dyn BatchSource,
    ) -> Self {
        Self {
            round,
            set: members.read().to_set(),
            members,
            source,
        }
    }
}

/// The members whose seeds one process has been seen to open, in rounds for which it has no accumulator.
#[derive(Default)]
struct CheckedMembers {
    ballot_key: Option<PublicKey>,
    sets: BTreeMap<RoundNumber, MemberSet>,
    /// The rounds for which it had no memory, with the member count at which each is offered again.
    deferred_rounds: BTreeMap<RoundNumber, u32>,
    /// The ballot key of the last process whose join a [`BatchSource::fence_batches`] has followed.
    fenced_key: Option<PublicKey>,
}

impl Quorum {
    /// Brings every member up to the lists of `source`, earlier rounds first, and repairs the seeds
    /// that it lacks. A failure stops a replica's feed until the next [`Self::wake_feeder`].
    pub async fn run_feeder(&self, source: &dyn BatchSource) -> Infallible {
        let indexes = 0..self.0.connections.len() as u8;
        join_all(indexes.map(|index| self.run_replica_feeder(index, source))).await[0]
    }

    /// Makes [`Self::run_feeder`] read the lists again. Call it when one has grown. Each probe does so too.
    pub fn wake_feeder(&self) {
        self.0.feeder_wakeups.send_replace(());
    }

    /// Returns the members of `round` that the replica last reported.
    pub fn get_progress(&self, replica_index: u8, round: RoundNumber) -> Option<MemberSet> {
        self.lock_observations(replica_index)
            .progress
            .get(&round)
            .copied()
    }

    /// Like [`Self::feed_closed_round`], but waits while other rounds take the replica's memory. Their
    /// decisions free it, so the caller must not hold the decision lock.
    pub(crate) async fn feed_when_memory_is_free(
        &self,
        replica_index: u8,
        closed_round: &ClosedRound<'_>,
        progress: Option<MemberSet>,
    ) -> Result<(), ReplicaError> {
        let mut result = (self.feed_closed_round(replica_index, closed_round, progress)).await;
        for _ in 0..MAX_MEMORY_RETRY_COUNT {
            if result != Err(Refusal::AccumulatorsFull.into()) {
                break;
            }
            record_progress();
            sleep(MEMORY_RETRY_INTERVAL).await;
            result = (self.feed_closed_round(replica_index, closed_round, None)).await;
        }
        result
    }

    /// Makes the replica hold exactly the members of `closed_round`. It has just reported `progress`.
    pub(crate) async fn feed_closed_round(
        &self,
        replica_index: u8,
        closed_round: &ClosedRound<'_>,
        progress: Option<MemberSet>,
    ) -> Result<(), ReplicaError> {
        let &ClosedRound {
            round,
            set,
            members,
            source,
        } = closed_round;
        if let Some(progress) = progress {
            self.lock_observations(replica_index)
                .progress
                .insert(round, progress);
        }
        let members = Arc::clone(members);
        (self.feed_round(
            replica_index,
            &RoundMembers { round, members },
            Some(set),
            source,
        ))
        .await
    }

    async fn run_replica_feeder(&self, replica_index: u8, source: &dyn BatchSource) -> Infallible {
        let (mut wakeups, mut states) = (self.0.feeder_wakeups.subscribe(), self.subscribe_state());
        let (mut checked, mut repair_delay) = (CheckedMembers::default(), MIN_REPAIR_DELAY);
        // Other tasks' decisions change nothing that a feed depends on.
        let get_position = |state: &Option<VerifiedState>| {
            let state = state.as_ref()?.state();
            let next_round = (state.tasks.get(&self.0.task_id)).map(|task| task.next_round);
            Some((state.link_digest, state.epoch, next_round))
        };
        loop {
            let position = get_position(&states.borrow());
            let result = match self.list_replicas().contains(&replica_index) {
                true => self.feed_replica(replica_index, source, &mut checked).await,
                false => Ok(()),
            };
            if let Err(error) = &result {
                tracing::debug!(replica_index, %error, "feeding stopped");
            }
            let mut delay = Duration::ZERO;
            match result {
                Ok(()) => repair_delay = MIN_REPAIR_DELAY,
                Err(
                    ReplicaError::SeedsUnavailable | ReplicaError::Refused(Refusal::NeedSeeds(_)),
                ) => {
                    (delay, repair_delay) = (repair_delay, MAX_REPAIR_DELAY.min(2 * repair_delay));
                }
                Err(_) => {}
            }

            let wait_for_wakeup = async {
                if !delay.is_zero() {
                    sleep(delay).await;
                }
                wakeups.changed().await
            };
            tokio::select! {
                biased;
                _ = wait_for_wakeup => {}
                _ = states.wait_for(|state| get_position(state) != position).map(drop) => {}
            }
        }
    }

    /// Gives the replica every unfinished round, and then tells it that it needs no more repair.
    async fn feed_replica(
        &self,
        replica_index: u8,
        source: &dyn BatchSource,
        checked: &mut CheckedMembers,
    ) -> Result<(), ReplicaError> {
        let state = self.load_state_for(replica_index).await?;
        let task = (state.state().tasks.get(&self.0.task_id)).ok_or(Refusal::UnknownTask)?;
        let (ballot_key, needs_repair) = {
            let mut observed = self.lock_observations(replica_index);
            observed
                .progress
                .retain(|&round, _| round >= task.next_round);
            (observed.unrepaired_ends).retain(|&round, _| round >= task.next_round);
            (
                observed
                    .process
                    .map(|(_, attestation)| attestation.ballot_key),
                observed.needs_repair,
            )
        };
        checked
            .sets
            .retain(|&round, _| round >= task.next_round && checked.ballot_key == ballot_key);
        checked.ballot_key = ballot_key;
        (checked.deferred_rounds).retain(|&round, _| round >= task.next_round);

        // A batch that its predecessor certified must be in the lists below, or never be added.
        let repaired_key =
            ballot_key.filter(|&key| needs_repair && state.state().has_member(replica_index, key));
        let mut result = Ok(());
        if repaired_key.is_some() && repaired_key != checked.fenced_key {
            match source.fence_batches().await {
                Ok(()) => checked.fenced_key = repaired_key,
                Err(error) => result = Err(error.into()),
            }
        }
        for round in source.list_rounds().await? {
            let has_seeds = (state.state().find_descriptor(self.0.task_id, round.round))
                .is_none_or(|descriptor| replica_index < descriptor.seed_count);
            if round.round < task.next_round || !has_seeds {
                continue;
            }
            let member_count = round.members.read().count();
            let min_count = checked.deferred_rounds.get(&round.round).copied();
            let has_accumulator = round.round < task.next_round.advance_by(ACCUMULATOR_COUNT)
                && Some(member_count) >= min_count;
            let mut round_result = Err(Refusal::AccumulatorsFull.into());
            if has_accumulator {
                round_result = self.feed_round(replica_index, &round, None, source).await;
            }
            if round_result == Err(Refusal::AccumulatorsFull.into()) {
                if has_accumulator {
                    let growth = (member_count / 2).max(MIN_DEFERRED_COUNT);
                    (checked.deferred_rounds).insert(round.round, member_count + growth);
                }
                let set = checked.sets.entry(round.round).or_default();
                round_result = self.check_round(replica_index, &round, set, source).await;
            }
            result = result.and(round_result);
            if let Err(ReplicaError::Link(_)) = result {
                // The next attempt then starts with an empty append, and loads no batch for a dead replica.
                (self.lock_observations(replica_index).progress).remove(&round.round);
                break;
            }
        }
        result?;
        if let Some(ballot_key) = repaired_key {
            (self.send_request(
                replica_index,
                Request::ConfirmRepair {
                    task_id: self.0.task_id,
                    ballot_key,
                },
            ))
            .await?;
            self.lock_observations(replica_index).needs_repair = false;
        }
        Ok(())
    }

    /// Feeds the replica up to the present length of the list, or to exactly `final_set`.
    async fn feed_round(
        &self,
        replica_index: u8,
        round: &RoundMembers,
        final_set: Option<MemberSet>,
        source: &dyn BatchSource,
    ) -> Result<(), ReplicaError> {
        let target_count = final_set.map_or_else(|| round.members.read().count(), |set| set.count);
        let mut replies_without_progress = 0;
        while replies_without_progress <= MAX_REPLIES_WITHOUT_PROGRESS {
            let _turn = self.0.connections[usize::from(replica_index)]
                .feed_lock
                .lock()
                .await;
            let known = self.get_progress(replica_index, round.round);
            let reply = match known {
                // An empty append only asks for the progress, which other aggregators advance too.
                None => {
                    self.append_batches(
                        replica_index,
                        round.round,
                        MemberSet::default(),
                        None,
                        false,
                    )
                    .await?
                }
                // Another aggregator has read further in the ledger.
                Some(known) if known.count > target_count && final_set.is_none() => return Ok(()),
                Some(known) => {
                    let is_prefix = known.count <= target_count
                        && round.members.read().to_prefix_set(known.count) == Some(known);
                    if is_prefix && known.count == target_count {
                        return Ok(());
                    }
                    let missing = is_prefix.then_some(known.count..target_count);
                    self.advance_feed(
                        replica_index,
                        round,
                        known,
                        missing,
                        final_set.is_some(),
                        source,
                    )
                    .await?
                }
            };
            let Reply::Progress(progress) = reply else {
                return Err(ReplicaError::from_unexpected_reply());
            };
            self.lock_observations(replica_index)
                .progress
                .insert(round.round, progress);
            match known {
                Some(known) if progress.count <= known.count => replies_without_progress += 1,
                _ => record_progress(),
            }
        }
        Err(ReplicaError::CompetingFeeder)
    }

    /// Appends the first of the `missing` members to `known`. Without those, it empties the accumulator.
    async fn advance_feed(
        &self,
        replica_index: u8,
        round: &RoundMembers,
        known: MemberSet,
        missing: Option<Range<u32>>,
        is_closed: bool,
        source: &dyn BatchSource,
    ) -> Result<Reply, ReplicaError> {
        let mut batches = match missing {
            Some(indexes) => {
                self.0
                    .batch_cache
                    .load_batches(source, round, indexes)
                    .await?
            }
            None => Vec::new(),
        };
        if batches.is_empty() {
            let request = Request::ResetEntries {
                task_id: self.0.task_id,
                round: round.round,
                expected: known,
            };
            return self.call_member(replica_index, |_| request.clone()).await;
        }
        // Callers repeat a failed feed, and each attempt makes every replica open each envelope.
        // A request that will probably be refused for lack of memory is kept short too.
        let (follows_failed_repair, lacks_memory) = {
            let observed = self.lock_observations(replica_index);
            let unrepaired_end = observed.unrepaired_ends.get(&round.round);
            (unrepaired_end > Some(&known.count), observed.lacks_memory)
        };
        if follows_failed_repair || lacks_memory {
            batches.truncate(1);
        }
        let end = known.count + batches.iter().map(|one| one.count_members()).sum::<u32>();
        let mut batches = self
            .view_batches(replica_index, round.round, &batches)
            .await?;
        let append =
            self.append_batches(replica_index, round.round, known, Some(&batches), is_closed);
        match append.await {
            Err(ReplicaError::Refused(Refusal::NeedSeeds(_))) => {
                // A caller drops this future once the other replicas' failures have ruled out a quorum.
                if !follows_failed_repair {
                    (self.lock_observations(replica_index).unrepaired_ends)
                        .insert(round.round, end);
                }
                let repair = self.repair_batches(&mut batches, source).await;
                if !follows_failed_repair && repair != Err(ReplicaError::SeedsUnavailable) {
                    (self.lock_observations(replica_index).unrepaired_ends).remove(&round.round);
                }
                repair?;
                (self.append_batches(replica_index, round.round, known, Some(&batches), is_closed))
                    .await
            }
            result => {
                let mut observed = self.lock_observations(replica_index);
                observed.lacks_memory = matches!(
                    result,
                    Err(ReplicaError::Refused(Refusal::AccumulatorsFull))
                );
                result
            }
        }
    }

    async fn append_batches(
        &self,
        replica_index: u8,
        round: RoundNumber,
        prefix: MemberSet,
        batches: Option<&ReplicaBatches>,
        is_closed: bool,
    ) -> Result<Reply, ReplicaError> {
        let build_request = |_: &_| Request::AppendEntries {
            task_id: self.0.task_id,
            round,
            prefix,
            batches: batches.map(ReplicaBatches::to_views).unwrap_or_default(),
            is_closed,
        };
        self.call_member(replica_index, build_request).await
    }

    /// Repairs the members after `checked`, in a round for which the replica has no accumulator yet.
    async fn check_round(
        &self,
        replica_index: u8,
        round: &RoundMembers,
        checked: &mut MemberSet,
        source: &dyn BatchSource,
    ) -> Result<(), ReplicaError> {
        let target_count = round.members.read().count();
        if round.members.read().to_prefix_set(checked.count) != Some(*checked) {
            *checked = MemberSet::default();
        }
        while checked.count < target_count {
            let indexes = checked.count..target_count;
            let batches = self
                .0
                .batch_cache
                .load_batches(source, round, indexes)
                .await?;
            if batches.is_empty() {
                *checked = MemberSet::default();
                return Err(ReplicaError::MembersUnavailable);
            }
            let mut views = self
                .view_batches(replica_index, round.round, &batches)
                .await?;
            self.repair_batches(&mut views, source).await?;
            let count = checked.count
                + batches
                    .iter()
                    .map(|batch| batch.count_members())
                    .sum::<u32>();
            *checked = (round.members.read().to_prefix_set(count))
                .ok_or(ReplicaError::MembersUnavailable)?;
        }
        Ok(())
    }
}
