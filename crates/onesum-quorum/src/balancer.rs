//! Limits the batches that one client certifies at once, and ranks the replicas for each.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use onesum_protocol::{CertifiedBatch, Digest, UploadPrefix, Vote};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{Instant, timeout};

use crate::Quorum;

/// Further batches wait here in order, not at a replica, where they would be hedged or time out.
/// Even batches of one upload then allow 256 uploads a second at a round trip of 125 ms.
const MAX_ACTIVE_BATCHES: usize = 32;

/// With this many, each replica has its next batch while it works on one.
const MIN_ACTIVE_BATCHES: usize = 4;

/// A reply that takes longer, besides the round trip, has queued at its replica. Each such reply lowers
/// the limit of active batches, since every other client's batches must pass that queue too.
const MAX_UNQUEUED_LATENCY: Duration = Duration::from_millis(400);

/// A batch that has waited this long for a slot is late. Late batches alternate with the others, so
/// that a backlog does not make every upload late that becomes complete behind it.
const MAX_SLOT_WAIT: Duration = Duration::from_millis(2_500);

/// Slow replicas get smaller batches, whose replies take about this long. A batch occupies only a quorum,
/// and none of its uploads has a verdict before the last.
const TARGET_BATCH_LATENCY: Duration = Duration::from_millis(600);

/// While replies mostly wait behind other tasks' jobs, a batch may always have this much work. Smaller ones would
/// repeat their fixed cost, and so lengthen that queue.
const QUEUED_BATCH_WORK: Duration = Duration::from_millis(100);

/// Such a queue counts for this long. That spans several waits in it.
const MAX_QUEUE_AGE: Duration = Duration::from_secs(3);

/// An older reply says nothing about a burst that begins now.
const MAX_REPLY_AGE: Duration = Duration::from_millis(200);

/// The active batches take a verifier at most this long in all, unless they are only two. A batch of any
/// client passes their queue up to three times, if it has a faulty upload or a replica lies.
const MAX_ACTIVE_WORK: Duration = Duration::from_secs(1);

/// This many uploads may always be active. The latency of so few is caused by other clients.
const MIN_ACTIVE_UPLOAD_COUNT: usize = 4;

/// The uploads of a burst that are active before a reply has shown the replicas' speed.
const INITIAL_UPLOAD_COUNT: u32 = 24;

/// The lowest limit, which also holds before a reply has shown the replicas' speed. A batch costs a
/// verifier as much as one more upload, so a smaller one would waste half of its time.
const MIN_BATCH_LIMIT: usize = 2;

/// The cost of an upload to a verifier, if it is 1 to a replica that checks only seeds.
const VERIFIER_COST: usize = 3;

/// How long after a failure a replica is asked only if the others fail too.
pub(crate) const FAILURE_COOLDOWN: Duration = Duration::from_secs(1);

/// The same after a hedge has overtaken the replica. Asking it again may delay another batch.
pub(crate) const OVERTAKEN_COOLDOWN: Duration = Duration::from_secs(5);

/// The same after a false reply. Each further one would cost its batch another round trip.
const FALSE_REPLY_COOLDOWN: Duration = Duration::from_secs(30);

/// The latest batches whose signers are remembered. A batch is certified again within a commit or two, if at all.
const MAX_SIGNED_BATCH_COUNT: usize = 32;

/// What the batches of one client share.
pub(crate) struct Balancer {
    active_slots: Semaphore,
    slot_queue: tokio::sync::Mutex<()>,
    late_slot_queue: tokio::sync::Mutex<()>,
    waiting_count: AtomicUsize,
    state: Mutex<BalancerState>,
}

struct BalancerState {
    active_limit: usize,
    /// A moving average of the verifiers' replies, with their round trips.
    verifier_latency: Duration,
    /// The same for each upload, without the round trips. It follows a rise at once.
    upload_latency: Duration,
    /// The time of the last verifier's reply.
    replied_at: Option<Instant>,
    /// Its uploads, and the last time of it or of a large batch. Steady uploads keep it valid between
    /// two replies, so that they are not taken for a burst.
    proven_size: Option<(usize, Instant)>,
    /// The uploads of [`QUEUED_BATCH_WORK`] by the last reply that mostly waited, and its time.
    queued_size: Option<(usize, Instant)>,
    /// Rotates the choice among equally busy replicas.
    batch_count: usize,
    /// By replica index.
    replicas: Vec<ReplicaLoad>,
    /// The header digests and the signers of each, from the newest.
    signed_batches: VecDeque<(Vec<Digest>, Signers)>,
}

/// The indexes of the replicas that have checked a batch: at 0 only its seeds, and at 1 also its proofs.
pub(crate) type Signers = [Vec<u8>; 2];

#[derive(Clone, Default)]
struct ReplicaLoad {
    /// Of the calls in flight.
    cost: usize,
    cooldown_end: Option<Instant>,
    false_reply_at: Option<Instant>,
    false_reply_count: u64,
}

/// Orders the replicas: a lesser one is asked first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Rank {
    /// It is idle because it is avoided, so its load must not decide.
    has_lied: bool,
    is_failing: bool,
    /// Whether the replica lacks an envelope of the batch, which a repair must first supply.
    needs_repair: bool,
    /// False for a replica that has already checked the batch's uploads, and so answers from its cache.
    must_check: bool,
    cost: usize,
    rotated_index: usize,
}

/// Runs a function when it is dropped.
struct Guard<F: FnMut()>(F);

impl<F: FnMut()> Drop for Guard<F> {
    fn drop(&mut self) {
        self.0();
    }
}

impl Balancer {
    pub fn new(replica_count: usize) -> Self {
        Self {
            active_slots: Semaphore::new(MAX_ACTIVE_BATCHES),
            slot_queue: Default::default(),
            late_slot_queue: Default::default(),
            waiting_count: AtomicUsize::default(),
            state: Mutex::new(BalancerState {
                active_limit: MAX_ACTIVE_BATCHES,
                verifier_latency: Duration::ZERO,
                upload_latency: Duration::ZERO,
                replied_at: None,
                proven_size: None,
                queued_size: None,
                batch_count: 0,
                replicas: vec![ReplicaLoad::default(); replica_count],
                signed_batches: VecDeque::new(),
            }),
        }
    }

    /// Waits until a batch may start. Returns its slots, and its number for [`Quorum::rank_replica`].
    pub async fn start_batch(&self, upload_count: usize) -> (Option<SemaphorePermit<'_>>, usize) {
        self.waiting_count.fetch_add(1, Ordering::Relaxed);
        let _guard = Guard(|| _ = self.waiting_count.fetch_sub(1, Ordering::Relaxed));
        let slots = match timeout(
            MAX_SLOT_WAIT,
            self.wait_in_queue(&self.slot_queue, upload_count),
        )
        .await
        {
            Ok(slots) => slots,
            Err(_) => {
                self.wait_in_queue(&self.late_slot_queue, upload_count)
                    .await
            }
        };
        let mut state = self.state.lock();
        if let Some((_, time)) =
            (state.proven_size.as_mut()).filter(|_| upload_count > MIN_BATCH_LIMIT)
        {
            *time = Instant::now();
        }
        state.batch_count = state.batch_count.wrapping_add(1);
        (slots, state.batch_count)
    }

    /// Adds a call to the replica's load, until the result is dropped.
    pub fn add_load(
        &self,
        replica_index: u8,
        upload_count: usize,
        is_verifier: bool,
    ) -> impl Send + use<'_> {
        let index = usize::from(replica_index);
        let cost = upload_count * if is_verifier { VERIFIER_COST } else { 1 };
        self.state.lock().replicas[index].cost += cost;
        Guard(move || self.state.lock().replicas[index].cost -= cost)
    }

    /// Takes the `latency` of a verifier's reply on `upload_count` uploads, which includes `round_trip`.
    pub fn record_latency(&self, latency: Duration, round_trip: Duration, upload_count: usize) {
        let mut state = self.state.lock();
        let upload_latency = latency.saturating_sub(round_trip) / upload_count as u32;
        state.upload_latency = upload_latency.max((3 * state.upload_latency + upload_latency) / 4);
        state.replied_at = Some(Instant::now());
        state.proven_size = Some((upload_count, Instant::now()));
        state.verifier_latency = (3 * state.verifier_latency + latency) / 4;
        if latency > round_trip + MAX_UNQUEUED_LATENCY {
            state.active_limit = (state.active_limit - 1).max(MIN_ACTIVE_BATCHES);
        } else if latency <= round_trip + MAX_UNQUEUED_LATENCY / 2 {
            state.active_limit = (state.active_limit + 1).min(MAX_ACTIVE_BATCHES);
        }
    }

    /// Takes the part of the same `latency` that the launcher reports as `queue_time`.
    pub fn record_queue_time(&self, latency: Duration, queue_time: Duration, upload_count: usize) {
        let work_time = latency.saturating_sub(queue_time);
        if queue_time > work_time {
            let size = (QUEUED_BATCH_WORK * upload_count as u32).div_duration_f64(work_time);
            self.state.lock().queued_size = Some((size as usize, Instant::now()));
        }
    }

    /// The limit at most doubles with each reply, since a burst arrives before its first reply shows the replicas' speed.
    pub fn get_batch_limit(&self) -> usize {
        let state = self.state.lock();
        let upload_count = TARGET_BATCH_LATENCY.div_duration_f64(state.upload_latency) as usize;
        let doubled_size = 2 * state.get_proven_size();
        let queued_size = (state.queued_size).filter(|(_, time)| time.elapsed() <= MAX_QUEUE_AGE);
        let min_size = queued_size.map_or(0, |(size, _)| size).max(MIN_BATCH_LIMIT);
        upload_count.min(doubled_size).max(min_size)
    }

    pub fn record_signers(&self, batch: &CertifiedBatch) {
        let digests = batch
            .list_entries()
            .map(|entry| entry.header_digest)
            .collect();
        let list_indexes = |votes: &Vec<Vote>| votes.iter().map(|vote| vote.signer_index).collect();
        let signers = [
            &batch.certificate.checker_votes,
            &batch.certificate.verifier_votes,
        ]
        .map(list_indexes);
        let batches = &mut self.state.lock().signed_batches;
        batches.truncate(MAX_SIGNED_BATCH_COUNT - 1);
        batches.push_front((digests, signers));
    }

    /// Returns the signers of a recent batch that had the first of `uploads`, and has lost another upload.
    pub fn find_signers(&self, uploads: &[UploadPrefix]) -> Option<Signers> {
        let digests = Vec::from_iter(uploads.iter().map(|upload| upload.entry().header_digest));
        let first_digest = digests.first()?;
        let batches = &self.state.lock().signed_batches;
        let (earlier, signers) =
            (batches.iter()).find(|(earlier, _)| earlier.contains(first_digest))?;
        (earlier.iter().any(|digest| !digests.contains(digest))).then(|| signers.clone())
    }

    pub fn get_verifier_latency(&self) -> Duration {
        self.state.lock().verifier_latency
    }

    pub fn start_cooldown(&self, replica_index: u8, cooldown: Duration) {
        let end = &mut self.state.lock().replicas[usize::from(replica_index)].cooldown_end;
        *end = (*end).max(Some(Instant::now() + cooldown));
    }

    async fn wait_in_queue(
        &self,
        queue: &tokio::sync::Mutex<()>,
        upload_count: usize,
    ) -> Option<SemaphorePermit<'_>> {
        // The first in line decides, on the latest reply.
        let _turn = queue.lock().await;
        let slot_count = {
            let state = self.state.lock();
            let upload_latency = match state.replied_at {
                Some(time) if time.elapsed() <= MAX_REPLY_AGE => state.upload_latency,
                _ => state
                    .upload_latency
                    .max(MAX_ACTIVE_WORK / INITIAL_UPLOAD_COUNT),
            };
            let work_share =
                (upload_latency * upload_count as u32).div_duration_f64(MAX_ACTIVE_WORK);
            let max_share = (upload_count as f64 / MIN_ACTIVE_UPLOAD_COUNT as f64).min(0.5);
            let work_slot_count = (work_share.min(max_share) * MAX_ACTIVE_BATCHES as f64) as usize;
            MAX_ACTIVE_BATCHES
                .div_ceil(state.active_limit)
                .max(work_slot_count)
        };
        self.active_slots.acquire_many(slot_count as u32).await.ok()
    }
}

impl Quorum {
    /// Counts the calls of [`Self::certify_batch`] that wait for a slot. While there is one, a caller
    /// gains nothing by starting another batch before it is full.
    pub fn count_waiting_batches(&self) -> usize {
        self.0.balancer.waiting_count.load(Ordering::Relaxed)
    }

    /// Estimates the time from a batch's calls to their replies.
    pub fn estimate_batch_latency(&self) -> Duration {
        self.0.balancer.get_verifier_latency()
    }

    /// Counts the replica's replies that this client, or the other replicas, have contradicted.
    pub fn count_false_replies(&self, replica_index: u8) -> u64 {
        let state = self.0.balancer.state.lock();
        (state.replicas.get(usize::from(replica_index))).map_or(0, |load| load.false_reply_count)
    }

    /// Sends later batches to other replicas first.
    pub(crate) fn record_false_reply(&self, replica_index: u8, content: &str) {
        let load = &mut self.0.balancer.state.lock().replicas[usize::from(replica_index)];
        if !load.has_lied() {
            tracing::warn!(replica_index, content, "a replica's reply was contradicted");
        }
        load.false_reply_at = Some(Instant::now());
        load.false_reply_count += 1;
    }

    pub(crate) fn rank_replica(
        &self,
        replica_index: u8,
        batch_number: usize,
        needs_repair: bool,
        must_check: bool,
    ) -> Rank {
        let is_down = self.lock_observations(replica_index).is_working == Some(false);
        let replica_count = self.replica_count();
        let load = &self.0.balancer.state.lock().replicas[usize::from(replica_index)];
        Rank {
            has_lied: load.has_lied(),
            is_failing: is_down || load.cooldown_end > Some(Instant::now()),
            needs_repair,
            must_check,
            cost: load.cost,
            rotated_index: (batch_number % replica_count + usize::from(replica_index))
                % replica_count,
        }
    }
}

impl BalancerState {
    /// Returns the uploads in the last verifier's reply, or zero after a pause.
    fn get_proven_size(&self) -> usize {
        (self
            .proven_size
            .filter(|(_, time)| time.elapsed() <= MAX_REPLY_AGE))
        .map_or(0, |(size, _)| size)
    }
}

impl ReplicaLoad {
    fn has_lied(&self) -> bool {
        (self.false_reply_at).is_some_and(|at| at.elapsed() < FALSE_REPLY_COOLDOWN)
    }
}
