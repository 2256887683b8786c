//! Obtains a quorum's votes on a batch of uploads, from as few replicas as possible.
//!
//! Each replica votes on the uploads that it does not reject, so votes count together only once the
//! replicas agree. A [`Tally`] says whom to ask next; this module makes the calls. A call that is much
//! slower than the batch's others is *overdue*, and is *hedged* by a call to another replica.

use std::collections::BTreeMap;
use std::future::pending;
use std::time::Duration;

use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use onesum_enclave::message::{Reply, Request};
use onesum_protocol::{
    BatchReply, BatchStatement, CertifiedBatch, Envelope, MAX_BATCH_SIZE, PublicKey, Round,
    UploadPrefix, UploadRejection,
};
use onesum_runtime::run_blocking;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::balancer::{BatchSlot, Signers};
use crate::forwarding::Recipient;
use crate::gather::require_replica;
use crate::repair::Repair;
use crate::slots::SlotPermit;
use crate::tally::{Answer, Need, Tally};
use crate::{Quorum, QuorumError, ReplicaError, StoredBatch};

/// Bounds the calls for one batch.
const BATCH_TIMEOUT: Duration = Duration::from_secs(30);

/// The least wait for a reply before another replica is asked, besides the round trip.
const HEDGE_DELAY: Duration = Duration::from_millis(250);

/// A call is overdue after this many times the latency of the batch's other calls, or of recent batches.
/// So replicas that are all slow, as under overload, get no more calls.
const HEDGE_LATENCY_FACTOR: u32 = 3;

/// How long uploads that one replica rejects may delay their batch, while only an overdue replica
/// could settle them.
const DISPUTE_TIMEOUT: Duration = Duration::from_millis(1_500);

/// How often a batch of a round from before a growth checks whether its signers still have a quorum.
const SIGNER_CHECK_INTERVAL: Duration = Duration::from_millis(250);

/// What became of a batch's uploads.
#[derive(Clone, Debug)]
pub struct Certification {
    /// The accepted uploads, in their order, unless there is none.
    pub batch: Option<StoredBatch>,
    /// Each of the other uploads, by ascending index in the input.
    pub rejections: Vec<(usize, BatchRejection)>,
}

/// Why an upload has no certificate.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BatchRejection {
    /// This process has found the proof to be invalid.
    Proof,
    /// Two replicas have found that their seeds contradict the proof.
    Seeds,
    /// Two replicas refuse the credential or the signature.
    Entry,
    /// Too few envelopes open. It is no verdict: the device must prepare again, for a fresh announcement.
    Envelopes,
    /// One replica rejects the upload, and too few others answered. It is no verdict.
    Undecided,
}

#[allow(clippy::large_enum_variant, reason = "an event is handled at once")]
enum Event {
    /// The duration is the reply's latency, without any repair.
    Answered(
        u8,
        Result<(Answer, Option<SignerRepair>, Duration), ReplicaError>,
    ),
    /// The accuser's index, its accusations that are true, and whether the next one is false.
    Verified(u8, Vec<usize>, bool),
}

/// A signer's ballot key, with its forwarded envelopes by upload index.
type SignerRepair = (PublicKey, BTreeMap<usize, Envelope>);

/// The calls for one batch.
struct Certifier<'a> {
    quorum: &'a Quorum,
    round: &'a Round,
    uploads: &'a [UploadPrefix],
    batch_number: usize,
    /// Those of the batch that the first upload was in, before that lost another.
    earlier_signers: Signers,
    tally: Tally,
    pending: FuturesUnordered<BoxFuture<'a, Event>>,
    /// Of the calls in flight that are not overdue, by replica index.
    start_times: BTreeMap<u8, Instant>,
    /// Of the slowest call that has been answered before it was overdue.
    max_latency: Option<Duration>,
    /// Of the slowest reply, overdue or not.
    max_reply_latency: Option<Duration>,
    repairs: BTreeMap<u8, SignerRepair>,
    failures: Vec<(u8, ReplicaError)>,
}

impl Quorum {
    /// The most uploads of `task` for one [`Self::certify_batch`]: as many as fit a request, or fewer while the
    /// replicas are slow or their speed is unknown. The first of them has waited since `queued_at`.
    pub fn get_max_batch_size(&self, task: &onesum_protocol::Task, queued_at: Instant) -> usize {
        let max_count = onesum_enclave::message::count_max_uploads(task);
        max_count.min(self.0.balancer.get_batch_limit(queued_at))
    }

    /// Waits for a slot, and calls [`BatchSlot::certify_batch`]. One timeout bounds both.
    pub async fn certify_batch(
        &self,
        round: &Round,
        uploads: &[UploadPrefix],
    ) -> Result<Certification, QuorumError> {
        with_batch_timeout(async {
            let slot = self.reserve_batch(Instant::now(), || uploads.len()).await;
            slot.certify_batch(round, uploads).await
        })
        .await
    }

    /// Holds `permit`, unless `round` is from before a growth, and the probes find too few of its signers. Its batches
    /// then only wait for timeouts, while tasks with later rounds can use the slots. It never returns.
    async fn hold_process_permit(&self, round: &Round, permit: SlotPermit<'_>) -> ! {
        if usize::from(round.seed_count()) < self.replica_count() {
            let may_work = |&index: &u8| self.lock_observations(index).is_working != Some(false);
            while (0..round.seed_count()).filter(may_work).count() >= round.quorum_size() {
                sleep(SIGNER_CHECK_INTERVAL).await;
            }
            drop(permit);
        }
        pending().await
    }

    /// Asks one replica to vote on the uploads at `indexes`, with `forwarded` instead of their envelopes.
    async fn request_vote(
        &self,
        replica_index: u8,
        round: &Round,
        uploads: &[UploadPrefix],
        (indexes, verifies_proofs): (&[usize], bool),
        forwarded: Option<&SignerRepair>,
    ) -> Result<Answer, ReplicaError> {
        let build_view = |&index: &usize| {
            let mut view = uploads[index].to_view(replica_index);
            if let Some(envelope) = forwarded.and_then(|(_, envelopes)| envelopes.get(&index)) {
                view.member.envelope = envelope.clone();
            }
            view
        };
        let build_request = |_: &_| Request::SignBatch {
            task_id: self.0.task_id,
            round: round.number(),
            model_digest: round.model_digest(),
            verifies_proofs,
            uploads: indexes.iter().map(build_view).collect(),
        };
        let Reply::Batch(reply) = self.call_member(replica_index, build_request).await? else {
            return Err(ReplicaError::from_unexpected_reply());
        };
        let to_rejection = |&(position, reason): &(u8, UploadRejection)| {
            // Parsing an upload has checked its digests.
            (reason != UploadRejection::Damaged)
                .then_some((*indexes.get(usize::from(position))?, reason))
        };
        let rejections: Option<BTreeMap<_, _>> =
            reply.rejections.iter().map(to_rejection).collect();
        let rejections = rejections.ok_or_else(ReplicaError::from_unexpected_reply)?;
        let mut accepted = indexes.to_vec();
        accepted.retain(|index| !rejections.contains_key(index));
        if !accepted.is_empty() {
            let vote = reply.vote.ok_or_else(ReplicaError::from_unexpected_reply)?;
            require_replica(vote.signer_index, replica_index)?;
            if reply.row_sums.is_some() != verifies_proofs {
                return Err(ReplicaError::from_unexpected_reply());
            }
            let entries = accepted.iter().map(|&index| uploads[index].entry());
            let trust = self.0.trust.lock().clone();
            (reply.verify(&trust.task, &BatchStatement::new(round, entries)))
                .map_err(ReplicaError::from_invalid)?;
        }
        Ok(Answer {
            accepted,
            rejections,
            reply,
        })
    }

    /// Obtains forwarded envelopes of the uploads at `indexes` for one replica, as far as it can.
    async fn repair_uploads(
        &self,
        replica_index: u8,
        round: &Round,
        uploads: &[UploadPrefix],
        indexes: Vec<usize>,
    ) -> Result<SignerRepair, ReplicaError> {
        let recipient = Recipient {
            replica_index,
            round: round.number(),
            model_digest: round.model_digest(),
        };
        let list_members = |holder_index| {
            Vec::from_iter(
                indexes
                    .iter()
                    .map(|&index| uploads[index].to_view(holder_index).member),
            )
        };
        let round_key = &self.fetch_round_key(recipient).await?;
        let forward_seeds = |index| {
            let members = (index < round.seed_count()).then(|| list_members(index));
            async move {
                let members = members.ok_or(ReplicaError::SeedsUnavailable)?;
                self.forward_seeds(index, recipient, round_key, members)
                    .await
            }
        };
        let (members, wait) = (
            list_members(replica_index),
            HEDGE_DELAY + self.estimate_round_trip(),
        );
        let envelopes = self
            .collect_envelopes(recipient, &members, Some(wait), forward_seeds)
            .await?;
        let envelopes = (indexes.iter().zip(envelopes))
            .filter_map(|(&index, envelope)| Some((index, envelope?)));
        Ok((round_key.ballot_key(), envelopes.collect()))
    }
}

impl BatchSlot<'_> {
    /// Certifies those of `uploads` that are valid. They must be of distinct devices, and have passed
    /// the checks of their entries and bodies.
    ///
    /// Dropping the future withdraws the batch from the replicas that have not started it.
    ///
    /// # Panics
    /// If there are more than [`MAX_BATCH_SIZE`] uploads.
    pub async fn certify_batch(
        self,
        round: &Round,
        uploads: &[UploadPrefix],
    ) -> Result<Certification, QuorumError> {
        assert!(
            uploads.len() <= MAX_BATCH_SIZE,
            "uploads exceeds MAX_BATCH_SIZE"
        );
        let quorum = self.quorum;
        let certifying = with_batch_timeout(async {
            quorum.load_state().await?;
            let signer_count = round.seed_count().min(quorum.replica_set().replica_count());
            let certifier = Certifier {
                quorum,
                round,
                uploads,
                batch_number: self.batch_number,
                earlier_signers: quorum.0.balancer.find_signers(uploads).unwrap_or_default(),
                tally: Tally::new(uploads.len(), signer_count, round.quorum_size()),
                pending: FuturesUnordered::new(),
                start_times: BTreeMap::new(),
                max_latency: None,
                max_reply_latency: None,
                repairs: BTreeMap::new(),
                failures: Vec::new(),
            };
            certifier.run().await
        });
        tokio::select! {
            biased;
            result = certifying => result,
            never = quorum.hold_process_permit(round, self.process_permit) => never,
        }
    }
}

async fn with_batch_timeout(
    certify: impl Future<Output = Result<Certification, QuorumError>>,
) -> Result<Certification, QuorumError> {
    (timeout(BATCH_TIMEOUT, certify).await).map_err(|_| QuorumError::BatchTimeout(BATCH_TIMEOUT))?
}

impl<'a> Certifier<'a> {
    async fn run(mut self) -> Result<Certification, QuorumError> {
        let mut stalled_at = None;
        loop {
            let link_digest = self.quorum.0.trust.lock().task.link_digest();
            self.tally.discard_votes_of_other_links(link_digest);
            let wake_at = match self.tally.find_need() {
                Need::Nothing => return self.finish(),
                Need::Vote {
                    is_verifier,
                    candidates,
                } => {
                    self.start_call(is_verifier, candidates);
                    continue;
                }
                Need::Replies => {
                    stalled_at = None;
                    self.find_overdue_call().map(|(_, at)| at)
                }
                Need::OtherReplicas if self.pending.is_empty() => {
                    if !self.tally.exclude_disputed(false) {
                        return Err(QuorumError::from_failures(self.failures));
                    }
                    continue;
                }
                Need::OtherReplicas => {
                    let end = *stalled_at.get_or_insert_with(Instant::now) + DISPUTE_TIMEOUT;
                    if end <= Instant::now() && self.tally.exclude_disputed(true) {
                        continue;
                    }
                    (end > Instant::now()).then_some(end)
                }
            };
            let wake = async {
                sleep_until(wake_at?).await;
                Some(())
            };
            tokio::select! {
                biased;
                Some(event) = self.pending.next() => self.handle_event(event),
                Some(()) = wake => {
                    if let Some((index, _)) = self.find_overdue_call().filter(|&(_, at)| at <= Instant::now()) {
                        self.start_times.remove(&index);
                        self.tally.record_overdue(index);
                    }
                }
                else => return Err(QuorumError::from_failures(self.failures)),
            }
        }
    }

    /// Asks the best of `candidates`. Each has the uploads whose envelopes it is known not to open.
    fn start_call(&mut self, is_verifier: bool, candidates: Vec<(u8, Vec<usize>)>) {
        let (quorum, round, uploads) = (self.quorum, self.round, self.uploads);
        let indexes = self.tally.list_remaining();
        let rank_candidate = |(replica_index, unusable): &(u8, Vec<usize>)| {
            let is_missing = |&index: &usize| !uploads[index].has_envelope(*replica_index);
            let needs_repair = !unusable.is_empty() || indexes.iter().any(is_missing);
            // A replica that has answered for this batch is known to work.
            let is_new = !self.tally.has_answered(*replica_index) || !unusable.is_empty();
            let must_check =
                !self.earlier_signers[usize::from(is_verifier)].contains(replica_index);
            (
                is_new,
                quorum.rank_replica(*replica_index, self.batch_number, needs_repair, must_check),
            )
        };
        let (replica_index, unusable) =
            (candidates.into_iter().min_by_key(rank_candidate)).expect("a need has a candidate");
        self.tally
            .record_call(replica_index, is_verifier, !unusable.is_empty());
        self.start_times.insert(replica_index, Instant::now());
        let load = (quorum.0.balancer).add_load(replica_index, indexes.len(), is_verifier);
        let mut repair = self.repairs.get(&replica_index).cloned();
        let call = async move {
            let _load = load;
            if !unusable.is_empty() {
                repair = Some(
                    quorum
                        .repair_uploads(replica_index, round, uploads, unusable)
                        .await?,
                );
            }
            let (sent_at, request) = (Instant::now(), (&indexes[..], is_verifier));
            let answer = quorum
                .request_vote(replica_index, round, uploads, request, repair.as_ref())
                .await?;
            if is_verifier {
                let queue_time = quorum.lock_observations(replica_index).queue_time;
                let waits = (quorum.estimate_round_trip(), queue_time);
                (quorum.0.balancer).record_latency(sent_at.elapsed(), waits, indexes.len());
            }
            Ok((answer, repair, sent_at.elapsed()))
        };
        (self.pending).push(
            call.map(move |result| Event::Answered(replica_index, result))
                .boxed(),
        );
    }

    /// Returns the call that is overdue first, with that time. None is before some call has been
    /// answered, nor while more are outstanding than other replicas could replace.
    fn find_overdue_call(&self) -> Option<(u8, Instant)> {
        let spare_count = usize::from(self.round.seed_count()) - self.round.quorum_size();
        let latency = self
            .max_latency
            .filter(|_| self.start_times.len() <= spare_count)?;
        let latency = latency.max(self.quorum.0.balancer.get_usual_latency());
        let delay =
            (HEDGE_DELAY + self.quorum.estimate_round_trip()).max(HEDGE_LATENCY_FACTOR * latency);
        let (&replica_index, &started_at) = self.start_times.iter().min_by_key(|&(_, at)| at)?;
        Some((replica_index, started_at + delay))
    }

    fn handle_event(&mut self, event: Event) {
        match event {
            Event::Answered(replica_index, Ok((answer, repair, reply_latency))) => {
                self.max_reply_latency = self.max_reply_latency.max(Some(reply_latency));
                let latency = self
                    .start_times
                    .remove(&replica_index)
                    .map(|at| at.elapsed());
                self.max_latency = self.max_latency.max(latency);
                self.repairs
                    .extend(repair.map(|repair| (replica_index, repair)));
                if answer
                    .rejections
                    .values()
                    .any(|&reason| reason == UploadRejection::Envelope)
                {
                    // After a join, most uploads of the next seconds are sealed to the replaced key.
                    self.quorum.0.balancer.record_failure(replica_index);
                }
                self.tally.record_answer(replica_index, answer);
            }
            Event::Answered(replica_index, Err(error)) => {
                self.start_times.remove(&replica_index);
                self.quorum.0.balancer.record_failure(replica_index);
                self.record_failure(replica_index, error);
            }
            Event::Verified(accuser_index, invalid_indexes, is_false) => {
                self.tally.record_verification(&invalid_indexes);
                if is_false {
                    let content = "it rejects a valid proof";
                    self.quorum.record_false_reply(accuser_index, content);
                    self.record_failure(accuser_index, ReplicaError::from_invalid(content));
                }
            }
        }
        if let Some((accuser_index, accused)) = self.tally.take_accusations() {
            self.verify_accusations(accuser_index, accused);
        }
    }

    /// Verifies the `accused` proofs up to the first valid one, which discredits the accuser.
    fn verify_accusations(&mut self, accuser_index: u8, mut accused: Vec<usize>) {
        let uploads = Vec::from_iter(accused.iter().map(|&index| self.uploads[index].clone()));
        let verify_proofs = move || {
            let invalid_count = uploads
                .iter()
                .take_while(|upload| !upload.verify_proof())
                .count();
            accused.truncate(invalid_count);
            Event::Verified(accuser_index, accused, invalid_count < uploads.len())
        };
        self.pending.push(run_blocking(verify_proofs).boxed());
    }

    fn record_failure(&mut self, replica_index: u8, error: ReplicaError) {
        self.tally.record_failure(replica_index);
        self.failures.push((replica_index, error));
    }

    fn finish(mut self) -> Result<Certification, QuorumError> {
        if let Some(latency) = self.max_reply_latency {
            (self.quorum.0.balancer).record_batch(latency, self.quorum.estimate_round_trip());
        }
        for index in self.tally.list_overdue() {
            self.quorum.0.balancer.record_overtaken(index);
        }
        for index in self.tally.list_contradicted() {
            (self.quorum)
                .record_false_reply(index, "the other signers of a batch disagree with it");
        }
        let (indexes, rejections) = (self.tally.list_remaining(), self.tally.list_exclusions());
        if indexes.is_empty() {
            let is_undecided = |&(_, reason): &(usize, _)| reason == BatchRejection::Undecided;
            if !rejections.is_empty() && rejections.iter().all(is_undecided) {
                return Err(QuorumError::from_failures(self.failures));
            }
            return Ok(Certification {
                batch: None,
                rejections,
            });
        }
        let signers = self.tally.list_signers();
        let members = indexes
            .iter()
            .map(|&index| self.uploads[index].to_member())
            .collect();
        let replies = signers.iter().map(|&(_, reply): &(u8, &BatchReply)| reply);
        let certified = CertifiedBatch::assemble(self.round, members, replies);
        let certified = certified.expect("a quorum voted under one link, and two verifiers agree");
        self.quorum.0.balancer.record_signers(&certified);
        let to_repair = |(ballot_key, mut envelopes): SignerRepair| Repair {
            ballot_key,
            envelopes: ((0..).zip(&indexes))
                .filter_map(|(position, index)| Some((position, envelopes.remove(index)?)))
                .collect(),
        };
        let repairs = (signers
            .iter()
            .filter_map(|(index, _)| self.repairs.remove(index))
            .map(to_repair))
        .filter(|repair| !repair.envelopes.is_empty())
        .collect();
        Ok(Certification {
            batch: Some(StoredBatch { certified, repairs }),
            rejections,
        })
    }
}
