//! Checks an upload's proof with the help of two replicas.
//!
//! One replica may lie in either direction, or tell a device its challenge. So each has its own
//! challenge, and no verdict rests on one reply. A body is read only once the replies are there, so
//! that it is folded under their challenges alone.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use onesum_crypto::{Header, InvalidUpload, ProvenUpload, StagedUpload, UploadError};
use onesum_protocol::api::{RefusalReason, RefusedUpload};
use onesum_protocol::{
    DeviceId, IndexedReply, REPLICA_COUNT, ReplicaChallenges, Round, RoundChallenge, RoundNumber,
    SigningKey, ValidEntry, ValidationQuery,
};
use onesum_quorum::{Quorum, QuorumError};
use onesum_runtime::run_blocking;
use onesum_state::metered::{CallMeter, CallMetrics};
use onesum_state::retry::{FailureLog, RETRY_INTERVAL};
use parking_lot::Mutex;
use prometheus::IntCounterVec;
use tokio::sync::Semaphore;
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;
use zeroize::Zeroizing;

use super::staging::{SharedQuery, StagedBody, StartedQuery};
use crate::commit::{BodyLost, ProvenBody};

const CHALLENGE_SEED_CONTEXT: &str = "onesum v3 aggregator challenge seed";

/// The replicas whose replies must pass. One of them is honest, and has kept its challenge secret.
const REQUIRED_PASS_COUNT: usize = 2;

/// After more failing replies than this, too few replicas are left to pass.
const MAX_FAILURE_COUNT: usize = REPLICA_COUNT - REQUIRED_PASS_COUNT;

/// Bounds the threads that read bodies. Together they read over 20 GB a second.
const MAX_ACTIVE_READS: usize = 16;

pub(crate) struct Validation {
    quorum: Quorum,
    challenge_key: SigningKey,
    faulty_reply_counts: IntCounterVec,
    query_meter: CallMeter,
    failures: FailureLog,
    last_challenge: Mutex<Option<(RoundNumber, ReplicaChallenges)>>,
    read_permits: Arc<Semaphore>,
    /// The passes over a body, each counted once for each of its challenges.
    #[cfg(test)]
    pub fold_count: Mutex<usize>,
}

/// Why a complete upload got no verdict. Its device may send it again.
#[derive(Clone, Copy, Debug, thiserror::Error)]
pub(crate) enum BodyError {
    #[error("the body does not have the BLAKE3 digest that the entry names")]
    Damaged,
    #[error(transparent)]
    Lost(#[from] BodyLost),
}

/// The result of the proof's check with each of some replies, unless the body is invalid by itself.
type ReplyChecks = Result<Vec<Result<ProvenUpload, InvalidUpload>>, InvalidUpload>;

struct CheckedBody {
    proof: ProvenUpload,
    body: Arc<StagedBody>,
}

impl StagedUpload for CheckedBody {
    fn proven_upload(&self) -> &ProvenUpload {
        &self.proof
    }

    fn read_range<'a>(
        &'a self,
        range: Range<usize>,
        scratch: &'a mut Vec<u8>,
    ) -> io::Result<&'a [u8]> {
        self.body.read_range(range, scratch)
    }
}

/// The validation of one upload.
pub(crate) struct ProofCheck {
    validation: Arc<Validation>,
    challenge: ReplicaChallenges,
    entry: ValidEntry,
    query: SharedQuery,
}

impl Validation {
    pub fn new(
        quorum: Quorum,
        challenge_key: SigningKey,
        faulty_reply_counts: IntCounterVec,
        call_metrics: &CallMetrics,
        failures: FailureLog,
    ) -> Self {
        Self {
            quorum,
            challenge_key,
            faulty_reply_counts,
            query_meter: call_metrics.add_meter(
                "validation",
                "queries, with their wait for a replica",
                None,
            ),
            failures,
            last_challenge: Mutex::default(),
            read_permits: Semaphore::new(MAX_ACTIVE_READS).into(),
            #[cfg(test)]
            fold_count: Mutex::default(),
        }
    }

    pub fn start_check(self: &Arc<Self>, round: &Round, entry: ValidEntry) -> ProofCheck {
        let mut last_challenge = self.last_challenge.lock();
        last_challenge.take_if(|(number, _)| *number != round.number());
        let (_, challenge) =
            last_challenge.get_or_insert_with(|| (round.number(), self.derive_challenge(round)));
        ProofCheck {
            validation: Arc::clone(self),
            challenge: challenge.clone(),
            entry,
            query: SharedQuery::default(),
        }
    }

    /// Estimates how long a valid upload's queries take if no others are ahead of them.
    pub fn estimate_min_duration(&self) -> Duration {
        self.quorum.estimate_round_trip() * REQUIRED_PASS_COUNT as u32
    }

    /// All nodes derive the same challenges, so that a replica prepares for only one per round.
    fn derive_challenge(&self, round: &Round) -> ReplicaChallenges {
        ReplicaChallenges(std::array::from_fn(|replica_index| {
            let input = Zeroizing::new([
                *self.challenge_key.to_seed(),
                round.descriptor_digest().0,
                [replica_index as u8; 32],
            ]);
            let seed = blake3::derive_key(CHALLENGE_SEED_CONTEXT, input.as_flattened());
            RoundChallenge::new(round, &Zeroizing::new(seed))
        }))
    }

    async fn fetch_reply(
        &self,
        queries: &[ValidationQuery; REPLICA_COUNT],
        excluded_indexes: &[u8],
    ) -> Result<IndexedReply, QuorumError> {
        let select_query = |replica_index| &queries[usize::from(replica_index)];
        let call = (self.quorum).fetch_validation_reply(select_query, excluded_indexes);
        self.query_meter.measure_call(call).await
    }

    /// Returns the replies that a valid upload needs, or none after a failure.
    async fn prefetch_replies(
        &self,
        queries: &[ValidationQuery; REPLICA_COUNT],
    ) -> Vec<IndexedReply> {
        let select_query = |replica_index| &queries[usize::from(replica_index)];
        let call = self.quorum.fetch_validation_reply_pair(select_query);
        let replies: Result<[_; REQUIRED_PASS_COUNT], _> =
            self.query_meter.measure_call(call).await;
        replies.map(Vec::from).unwrap_or_default()
    }

    /// Reports the replicas whose replies contradict the verdict.
    fn report_faulty_replies(&self, replica_indexes: &[u8]) {
        for &replica_index in replica_indexes {
            self.quorum.record_wrong_reply(replica_index);
            self.faulty_reply_counts
                .with_label_values(&[replica_index.to_string()])
                .inc();
            if self.failures.should_log("faulty reply") {
                tracing::warn!(
                    replica_index,
                    "a replica gave a wrong validation reply, or a device knows its challenge"
                );
            }
        }
    }
}

impl ProofCheck {
    /// Uses `query`, which an earlier request of the same upload may have started.
    pub fn adopt_query(&mut self, query: SharedQuery) {
        self.query = query;
    }

    /// Queries the replicas in the background, unless that has begun or `header` is not the signed one.
    /// Call it near the end of the body: the replies then delay no receipt, and an upload that is
    /// abandoned earlier costs no query.
    pub fn start_query(&mut self, header: &Header) {
        let mut query = self.query.lock();
        if query.is_none() && header.compute_body_digest() == self.entry.entry().body_digest.0 {
            let queries = Arc::new(self.challenge.build_queries(&self.entry, header));
            let (validation, sent_queries) = (self.validation.clone(), queries.clone());
            let fetch = async move { validation.prefetch_replies(&sent_queries).await };
            *query = Some(StartedQuery {
                queries,
                replies: AbortOnDropHandle::new(tokio::spawn(fetch)),
            });
        }
    }

    /// Gives the verdict on the proof, for which it waits as long as too few replicas answer.
    pub async fn finish(
        self,
        body: StagedBody,
    ) -> Result<Result<ProvenBody, RefusedUpload>, BodyError> {
        let refuse = |error| build_refusal(self.entry.entry().device_id(), error);
        let started = self.query.lock().take().ok_or(BodyError::Damaged)?;
        let (validation, body) = (&self.validation, Arc::new(body));
        let mut replies = started.replies.await.unwrap_or_default();
        let (mut passing_indexes, mut failing_indexes) = (Vec::new(), Vec::new());
        while failing_indexes.len() <= MAX_FAILURE_COUNT {
            if replies.is_empty() {
                let asked_indexes = [&passing_indexes[..], &failing_indexes].concat();
                match (validation.fetch_reply(&started.queries, &asked_indexes)).await {
                    Ok(reply) => replies.push(reply),
                    // At most one replica is faulty, so one of the two replies was correct.
                    Err(_) if failing_indexes.len() >= 2 => {
                        return Ok(Err(RefusedUpload {
                            is_confirmed: false,
                            ..refuse(InvalidUpload::Proof)
                        }));
                    }
                    Err(error) => {
                        (validation.failures).report_failure("validate", &error);
                        sleep(RETRY_INTERVAL).await;
                        continue;
                    }
                }
            }
            let indexes = Vec::from_iter(replies.iter().map(|(index, _)| *index));
            let checks = match (self.check_replies(&body, std::mem::take(&mut replies))).await? {
                Ok(checks) => checks,
                Err(error) => return Ok(Err(refuse(error))),
            };
            for (index, check) in indexes.into_iter().zip(checks) {
                match check {
                    Ok(proof) if passing_indexes.len() + 1 == REQUIRED_PASS_COUNT => {
                        validation.report_faulty_replies(&failing_indexes);
                        return Ok(Ok(Box::new(CheckedBody { proof, body })));
                    }
                    Ok(_) => passing_indexes.push(index),
                    Err(_) => failing_indexes.push(index),
                }
            }
        }
        validation.report_faulty_replies(&passing_indexes);
        Ok(Err(refuse(InvalidUpload::Proof)))
    }

    /// Reads `body` once. Every read also checks its digest, so a faulty spill disk causes no refusal.
    async fn check_replies(
        &self,
        body: &Arc<StagedBody>,
        replies: Vec<IndexedReply>,
    ) -> Result<ReplyChecks, BodyError> {
        #[cfg(test)]
        {
            *self.validation.fold_count.lock() += replies.len();
        }
        let permit = self.validation.read_permits.clone().acquire_owned().await;
        let (challenge, entry, body) = (self.challenge.clone(), self.entry, Arc::clone(body));
        run_blocking(move || {
            let _permit = permit;
            let mut validator = challenge.create_validator(&entry, &replies);
            (body.read_chunks(|chunk| validator.update(chunk))).map_err(|_| BodyLost)?;
            match validator.finalize() {
                Ok(received) => Ok(Ok(challenge.check_replies(&received, &replies))),
                Err(UploadError::Invalid(error)) => Ok(Err(error)),
                Err(UploadError::Damaged) => Err(BodyError::Damaged),
            }
        })
        .await
    }
}

/// Builds a confirmed refusal.
pub(crate) fn build_refusal(device_id: DeviceId, error: InvalidUpload) -> RefusedUpload {
    let reason = match error {
        InvalidUpload::Encoding => RefusalReason::Encoding,
        InvalidUpload::Proof => RefusalReason::Proof,
        InvalidUpload::Commitment => RefusalReason::Commitment,
    };
    RefusedUpload {
        device_id,
        reason,
        is_confirmed: true,
    }
}
