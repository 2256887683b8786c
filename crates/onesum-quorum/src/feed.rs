//! Streams member lists to the replicas, so that only the last entries remain at the deadline.
//!
//! A feeder keeps no position that matters: each reply names the members that the replica holds,
//! and the next request continues from there. Any number of aggregators can feed at once.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use onesum_enclave::message::{MAX_APPEND_COUNT, Refusal, Reply, Request};
use onesum_protocol::{MemberList, MemberSet, ModelDigest, REPLICA_COUNT, RoundNumber};
use parking_lot::RwLock;

use crate::quorum::list_replicas;
use crate::{Quorum, ReplicaError};

/// A round's member list, which grows while the round is open.
pub type SharedMembers = Arc<RwLock<MemberList>>;

/// Replies without progress that one feed tolerates. A restart or a reset causes one; more mean
/// that two different lists compete.
const MAX_REPLIES_WITHOUT_PROGRESS: u32 = 3;

/// New members for which [`Quorum::feed_new_entries`] waits. Longer requests verify faster per
/// entry, and this leaves room in one request for the commit that crosses the threshold.
const MIN_FEED_COUNT: u32 = MAX_APPEND_COUNT as u32 * 3 / 4;

/// A member list, with the round and the model that its entries signed.
#[derive(Clone)]
pub(crate) struct RoundMembers {
    pub round: RoundNumber,
    model_digest: ModelDigest,
    pub list: SharedMembers,
}

impl RoundMembers {
    pub fn new(round: RoundNumber, model_digest: ModelDigest, list: &SharedMembers) -> Self {
        Self {
            round,
            model_digest,
            list: Arc::clone(list),
        }
    }
}

/// The background feeders' work.
#[derive(Default)]
pub(crate) struct Feeds {
    /// Every list that the aggregator still holds, for replicas that restart.
    lists: BTreeMap<RoundNumber, (ModelDigest, Weak<RwLock<MemberList>>)>,
    /// The round that was last enqueued for every replica, and its member count at that time.
    last_fed: Option<(RoundNumber, u32)>,
    /// By replica index: the rounds to feed, or `None` while the replica has no feeder task.
    queues: [Option<BTreeMap<RoundNumber, Feed>>; REPLICA_COUNT],
}

impl Quorum {
    /// Returns at once. One background task per replica brings it up to the length of `members`,
    /// earlier rounds first. After a failure it stops until the next call or probe.
    pub fn feed_entries(
        &self,
        round: RoundNumber,
        model_digest: ModelDigest,
        members: &SharedMembers,
    ) {
        let member_count = members.read().count();
        let mut feeds = self.0.feeds.lock();
        feeds.last_fed = Some((round, member_count));
        feeds.lists.retain(|_, (_, list)| list.strong_count() > 0);
        feeds
            .lists
            .insert(round, (model_digest, Arc::downgrade(members)));
        let members = RoundMembers::new(round, model_digest, members);
        for replica_index in list_replicas() {
            self.enqueue_feed(&mut feeds, replica_index, Feed::new(members.clone()));
        }
    }

    /// Calls [`Self::feed_entries`] if `round` is new or has grown by most of a request. Call it as
    /// often as `members` grows. The next probe, or the request for a vote, sends the remainder.
    pub fn feed_new_entries(
        &self,
        round: RoundNumber,
        model_digest: ModelDigest,
        members: &SharedMembers,
    ) {
        let last_fed = self.0.feeds.lock().last_fed;
        let is_due = last_fed.is_none_or(|(last_round, last_count)| {
            last_round != round || members.read().count().abs_diff(last_count) >= MIN_FEED_COUNT
        });
        if is_due {
            self.feed_entries(round, model_digest, members);
        }
    }

    /// Feeds one replica every known list of a round without an outcome.
    pub(crate) fn resume_feeding(&self, replica_index: u8) {
        let last_round = (self.0.last_outcome.lock().as_ref()).map(|last| last.statement.round());
        let mut feeds = self.0.feeds.lock();
        feeds.lists.retain(|round, _| Some(*round) > last_round);
        for (round, (model_digest, list)) in feeds.lists.clone() {
            if let Some(list) = list.upgrade() {
                let members = RoundMembers::new(round, model_digest, &list);
                self.enqueue_feed(&mut feeds, replica_index, Feed::new(members));
            }
        }
    }

    /// Sends `request`, which needs the replica to hold exactly `target`, a prefix of `members`.
    pub(crate) async fn call_with_entries(
        &self,
        replica_index: u8,
        request: &Request,
        members: &RoundMembers,
        target: MemberSet,
    ) -> Result<Reply, ReplicaError> {
        let progress = match self.call_caught_up(replica_index, request).await {
            Err(ReplicaError::Refused(Refusal::NeedEntries(progress))) => progress,
            result => return result,
        };
        if members.list.read().to_prefix_set(target.count) != Some(target) {
            return Err(ReplicaError::MembersUnavailable);
        }
        let mut feed = Feed {
            final_count: Some(target.count),
            progress: Some(progress),
            ..Feed::new(members.clone())
        };
        while self.advance_feed(replica_index, &mut feed).await? {}
        self.call_caught_up(replica_index, request).await
    }

    fn enqueue_feed(&self, feeds: &mut Feeds, replica_index: u8, feed: Feed) {
        let queue = feeds.queues[usize::from(replica_index)].get_or_insert_with(|| {
            tokio::spawn(self.clone().run_feeder(replica_index));
            BTreeMap::new()
        });
        queue.insert(feed.members.round, feed);
    }

    async fn run_feeder(self, replica_index: u8) {
        let mut unfinished_feed = None;
        while let Some(mut feed) = self.take_feed(replica_index, unfinished_feed.take()) {
            match self.advance_feed(replica_index, &mut feed).await {
                Ok(has_sent) => unfinished_feed = has_sent.then_some(feed),
                Err(error) => {
                    tracing::debug!(replica_index, round = %feed.members.round, %error, "feeding stopped")
                }
            }
        }
    }

    /// Requeues `unfinished_feed` and takes the earliest round's, or else marks the feeder stopped.
    fn take_feed(&self, replica_index: u8, unfinished_feed: Option<Feed>) -> Option<Feed> {
        let mut feeds = self.0.feeds.lock();
        let slot = &mut feeds.queues[usize::from(replica_index)];
        let mut queue = slot.take()?;
        if let Some(feed) = unfinished_feed {
            queue.entry(feed.members.round).or_insert(feed);
        }
        let (_, feed) = queue.pop_first()?;
        *slot = Some(queue);
        Some(feed)
    }

    /// Sends the feed's next request. Returns `false` if none is needed.
    async fn advance_feed(&self, replica_index: u8, feed: &mut Feed) -> Result<bool, ReplicaError> {
        let Some(request) = feed.build_request() else {
            return Ok(false);
        };
        let Reply::Progress(progress) = self.call_caught_up(replica_index, &request).await? else {
            return Err(ReplicaError::from_unexpected_reply());
        };
        feed.record_progress(progress)?;
        Ok(true)
    }
}

/// One list on its way to one replica.
struct Feed {
    members: RoundMembers,
    /// The exact count to reach, once the round is closed.
    final_count: Option<u32>,
    /// What the replica last reported.
    progress: Option<MemberSet>,
    replies_without_progress: u32,
}

impl Feed {
    fn new(members: RoundMembers) -> Self {
        Self {
            members,
            final_count: None,
            progress: None,
            replies_without_progress: 0,
        }
    }

    fn build_request(&self) -> Option<Request> {
        let round = self.members.round;
        let build_append = |prefix, entries| Request::AppendEntries {
            round,
            model_digest: self.members.model_digest,
            prefix,
            entries,
        };
        // An empty append only asks for the progress, which other aggregators advance too.
        let Some(progress) = self.progress else {
            return Some(build_append(MemberSet::default(), Vec::new()));
        };
        let members = self.members.list.read();
        let target_count = self.final_count.unwrap_or(members.count());
        if progress.count > target_count && self.final_count.is_none() {
            // Another aggregator has read further in the ledger.
            return None;
        }
        if progress.count > target_count || members.to_prefix_set(progress.count) != Some(progress)
        {
            return Some(Request::ResetEntries {
                round,
                expected: progress,
            });
        }
        let missing = members
            .entries()
            .get(progress.count as usize..target_count as usize)?;
        let batch = missing.chunks(MAX_APPEND_COUNT).next()?;
        Some(build_append(progress, batch.to_vec()))
    }

    fn record_progress(&mut self, progress: MemberSet) -> Result<(), ReplicaError> {
        let previous = self.progress.replace(progress);
        if previous.is_some_and(|previous| progress.count <= previous.count) {
            self.replies_without_progress += 1;
        }
        if self.replies_without_progress > MAX_REPLIES_WITHOUT_PROGRESS {
            return Err(ReplicaError::CompetingFeeder);
        }
        Ok(())
    }
}
