//! Checks an upload's proof with the help of one replica.
//!
//! A faulty replica also fails the check, so an upload is refused only after two have answered.

use std::sync::Arc;

use onesum_crypto::{Header, InvalidUpload, ProvenUpload, ReceivedUpload, Validator};
use onesum_protocol::api::{RefusalReason, RefusedUpload};
use onesum_protocol::{
    DeviceId, REPLICA_COUNT, Round, RoundChallenge, RoundNumber, SigningKey, ValidEntry,
    ValidationQuery, ValidationReply,
};
use onesum_quorum::{Quorum, QuorumError};
use parking_lot::Mutex;
use prometheus::IntCounterVec;
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;
use zeroize::Zeroizing;

use super::staging::{IndexedReply, SharedQuery, StartedQuery};
use crate::metered::{CallMeter, CallMetrics};
use crate::retry::{FailureLog, RETRY_INTERVAL};

const CHALLENGE_SEED_CONTEXT: &str = "onesum v2 aggregator challenge seed";

pub(crate) struct Validation {
    quorum: Quorum,
    challenge_key: SigningKey,
    faulty_reply_counts: IntCounterVec,
    query_meter: CallMeter,
    failures: FailureLog,
    last_challenge: Mutex<Option<(RoundNumber, RoundChallenge)>>,
}

/// The validation of one upload.
pub(crate) struct ProofCheck {
    validation: Arc<Validation>,
    challenge: RoundChallenge,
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

    /// All nodes derive the same challenge, so that a replica prepares for only one per round.
    fn derive_challenge(&self, round: &Round) -> RoundChallenge {
        let input = Zeroizing::new([*self.challenge_key.to_seed(), round.descriptor_digest().0]);
        let seed = Zeroizing::new(blake3::derive_key(
            CHALLENGE_SEED_CONTEXT,
            input.as_flattened(),
        ));
        RoundChallenge::new(round, &seed)
    }

    async fn fetch_reply(
        &self,
        query: &ValidationQuery,
        excluded_indexes: &[u8],
    ) -> Result<IndexedReply, QuorumError> {
        let call = self.quorum.fetch_validation_reply(query, excluded_indexes);
        self.query_meter.measure_call(call).await
    }

    /// Reports the replicas whose reply differs from `correct_reply`.
    fn report_faulty_replies(&self, replies: &[IndexedReply], correct_reply: &ValidationReply) {
        for (replica_index, _) in replies.iter().filter(|(_, reply)| reply != correct_reply) {
            self.quorum.record_wrong_reply(*replica_index);
            self.faulty_reply_counts
                .with_label_values(&[replica_index.to_string()])
                .inc();
            if self.failures.should_log("faulty reply") {
                tracing::warn!(replica_index, "a replica gave a wrong validation reply");
            }
        }
    }
}

impl ProofCheck {
    pub fn create_validator(&self) -> Validator {
        self.challenge.create_validator(&self.entry)
    }

    /// Uses `query`, which an earlier request of the same upload may have started.
    pub fn adopt_query(&mut self, query: SharedQuery) {
        self.query = query;
    }

    /// Queries a replica in the background, unless that has begun. Call it near the end of the body:
    /// the reply then delays no receipt, and an upload that is abandoned earlier costs no query.
    pub fn start_query(&mut self, header: &Header) {
        self.query.lock().get_or_insert_with(|| {
            let query = self.challenge.build_query(&self.entry, header);
            let (validation, sent_query) = (self.validation.clone(), query.clone());
            let fetch = async move { validation.fetch_reply(&sent_query, &[]).await };
            StartedQuery {
                query,
                reply: AbortOnDropHandle::new(tokio::spawn(fetch)),
            }
        });
    }

    /// Gives the verdict on the proof, for which it waits as long as too few replicas answer.
    pub async fn finish(
        self,
        received: Result<ReceivedUpload, InvalidUpload>,
    ) -> Result<ProvenUpload, RefusedUpload> {
        let refuse = |error| build_refusal(self.entry.entry().device_id(), error);
        let received = received.map_err(refuse)?;
        let started = (self.query.lock().take())
            .expect("an intact body has passed its header to start_query");
        let validation = &self.validation;
        let mut first_reply = started.reply.await.ok();
        let mut failing_replies: Vec<IndexedReply> = Vec::new();
        while failing_replies.len() < REPLICA_COUNT {
            let asked: Vec<_> = failing_replies.iter().map(|(index, _)| *index).collect();
            let result = match first_reply.take() {
                Some(result) => result,
                None => validation.fetch_reply(&started.query, &asked).await,
            };
            match result {
                Ok((replica_index, reply)) => {
                    let verdict = self.challenge.check_reply(&received, &reply);
                    if verdict.is_ok() || failing_replies.iter().any(|(_, other)| *other == reply) {
                        validation.report_faulty_replies(&failing_replies, &reply);
                        return verdict.map_err(refuse);
                    }
                    failing_replies.push((replica_index, reply));
                }
                // At most one replica is faulty, so one of the two replies was correct.
                Err(_) if failing_replies.len() >= 2 => break,
                Err(error) => {
                    validation
                        .failures
                        .report_failure("validate", &error.into());
                    sleep(RETRY_INTERVAL).await;
                }
            }
        }
        Err(RefusedUpload {
            is_confirmed: false,
            ..refuse(InvalidUpload::Proof)
        })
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
