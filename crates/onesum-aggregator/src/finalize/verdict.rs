//! Computes a closed round's outcome, and stores its sum and member list.
//!
//! The outcome is a function of the round's log and checkpoints, so every node computes the same one.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use onesum_crypto::parallel::{unmask_sum, verify_opening};
use onesum_crypto::{Commitment, add_masked};
use onesum_protocol::{
    AbortReason, Digest, Document, MIN_MEMBER_COUNT, Outcome, QUORUM_SIZE, Release, Round,
    RoundNumber, Verdict, encode_sum,
};
use onesum_quorum::{Quorum, QuorumError, ReleasedKey, SharedMembers};
use onesum_runtime::run_blocking;
use onesum_storage::{BlobStore, Ledger};
use rayon::prelude::*;
use tokio::time::timeout;

use crate::announcements::Announcements;
use crate::blobs::build_checkpoint_name;
use crate::commit::{Coverage, Watermarks};
use crate::error::{AggregatorError, Result};
use crate::ingest::CHUNK_SIZE;
use crate::ledger::{Head, LedgerView, RoundLog, keys};
use crate::results::Archive;

/// Checkpoints read at once, which bounds the finalizer's memory.
pub(crate) const CONCURRENT_READ_COUNT: usize = 8;

/// After this time without a quorum for the final watermark, an attempt fails.
const WATERMARK_TIMEOUT: Duration = Duration::from_secs(3);

const STORAGE_LOST: Verdict = Verdict::Aborted(AbortReason::StorageLost);

pub(crate) struct OutcomeBuilder {
    pub ledger: Arc<dyn Ledger>,
    pub blobs: BlobStore,
    pub quorum: Quorum,
    pub view: Arc<LedgerView>,
    pub announcements: Arc<Announcements>,
    pub watermarks: Arc<Watermarks>,
    pub archive: Arc<Archive>,
}

impl OutcomeBuilder {
    /// Builds the outcome of the pending round. On return, the blobs that it names are durable.
    pub(super) async fn build_outcome(&self, head: &Head) -> Result<Outcome> {
        let number = head.pending_round();
        let log = self.view.get_log(number)?;
        if !log.is_complete() {
            return Err(AggregatorError::RoundNotLoaded(number));
        }
        let announced = self.announcements.load_announcement(head, number).await?;
        let is_lost = head.lost_rounds.contains(&number) || !self.seal_members(&log).await?;
        // A restored log can lack receipted devices and gain refused ones, so its abort lists nobody.
        let members = if is_lost {
            SharedMembers::default()
        } else {
            Arc::clone(log.members())
        };
        let verdict = async {
            if is_lost {
                Ok(STORAGE_LOST)
            } else {
                self.choose_verdict(&announced.round, &log).await
            }
        };
        let (verdict, list_digest) =
            tokio::try_join!(verdict, self.store_members(number, Arc::clone(&members)))?;
        let members = members.read().to_set();
        Ok(Outcome {
            descriptor: *announced.round.descriptor(),
            previous_digest: head.compute_chain_digest(),
            members,
            list_digest,
            verdict,
        })
    }

    async fn store_members(&self, round: RoundNumber, members: SharedMembers) -> Result<Digest> {
        let encoded_list = run_blocking(move || members.read().to_bytes()).await;
        self.archive
            .store_result_file(round, encoded_list.into())
            .await
    }

    async fn choose_verdict(&self, round: &Round, log: &RoundLog) -> Result<Verdict> {
        if log.count_members() < MIN_MEMBER_COUNT {
            return Ok(Verdict::Aborted(AbortReason::TooFewMembers));
        }
        match self.release_and_unmask(round, log).await {
            Err(AggregatorError::Quorum(QuorumError::OtherRelease)) => Ok(STORAGE_LOST),
            // The operator's request counts only while the round really cannot be published.
            Err(error @ AggregatorError::CheckpointUnreadable { .. }) => {
                let request = self.ledger.get(&keys::build_abort_key(log.round())).await?;
                request.map(|_| STORAGE_LOST).ok_or(error)
            }
            // A second computation from the stores rules out a transient fault of this machine.
            Ok(Verdict::Aborted(_)) => self.release_and_unmask(round, log).await,
            result => result,
        }
    }

    /// Stores the final watermark of `log` at a quorum, after which no other member can get a
    /// receipt. Returns `false` if one may have a receipt already.
    async fn seal_members(&self, log: &RoundLog) -> Result<bool> {
        let coverage = self.watermarks.persist_complete_list(log, QUORUM_SIZE);
        match timeout(WATERMARK_TIMEOUT, coverage).await {
            Ok(Coverage::Durable) => Ok(true),
            Ok(Coverage::LedgerBehind) => Ok(false),
            Ok(Coverage::RoundFinished) => Err(AggregatorError::RoundNotLoaded(log.round())),
            Err(_) => Err(AggregatorError::WatermarkTimeout(log.round())),
        }
    }

    /// Returns the verdict that publishes the sum, unless that contradicts the commitments.
    async fn release_and_unmask(&self, round: &Round, log: &RoundLog) -> Result<Verdict> {
        let release_key = async { Ok(self.quorum.release_key(log.round(), log.members()).await?) };
        let (masked_sum, (release, key)) =
            tokio::try_join!(self.add_checkpoints(round, log), release_key)?;
        let (round, blinding_sum) = (round.clone(), key.blinding_sum.to_bytes());
        let opening = run_blocking(move || open_sum(&round, &release, &key, &masked_sum));
        let Some(encoded_sum) = opening.await? else {
            tracing::warn!(round = %log.round(), "the unmasked sum contradicts the commitments");
            return Ok(Verdict::Aborted(AbortReason::CommitmentMismatch));
        };
        Ok(Verdict::Published {
            commitment_sum: release.commitment_sum,
            blinding_sum,
            sum_digest: self
                .archive
                .store_result_file(log.round(), encoded_sum)
                .await?,
        })
    }

    async fn add_checkpoints(&self, round: &Round, log: &RoundLog) -> Result<Vec<u8>> {
        let (round, sum_size) = (round.number(), round.task().layout().upload_size());
        let read_checkpoint = async |name| match self.blobs.get(&name).await {
            Ok(bytes) if bytes.len() == sum_size => Ok(bytes),
            Ok(bytes) => Err(format!(
                "{name} has {} bytes; expected {sum_size}",
                bytes.len()
            )),
            Err(error) => Err(error.to_string()),
        };
        let reads: Vec<_> = log
            .list_checkpoints()
            .into_iter()
            .map(|checkpoint| read_checkpoint(build_checkpoint_name(round, checkpoint)))
            .collect();
        futures::stream::iter(reads)
            .buffer_unordered(CONCURRENT_READ_COUNT)
            .map_err(|reason| AggregatorError::CheckpointUnreadable { round, reason })
            .try_fold(vec![0; sum_size], |mut sum, checkpoint| {
                // Unlike a group commit, this runs once per round and delays the result, so it sets
                // no minimum task size and uses every thread.
                run_blocking(move || {
                    sum.par_chunks_mut(CHUNK_SIZE)
                        .zip(checkpoint.par_chunks(CHUNK_SIZE))
                        .for_each(|(sum, addend)| add_masked(sum, addend));
                    Ok(sum)
                })
            })
            .await
    }
}

/// Unmasks the sum, and encodes it if it opens the released commitments.
fn open_sum(
    round: &Round,
    release: &Release,
    key: &ReleasedKey,
    masked_sum: &[u8],
) -> Result<Option<Bytes>> {
    let (layout, member_count) = (round.task().layout(), release.members.count);
    let sum = unmask_sum(
        layout,
        &round.descriptor_digest().0,
        &key.key_sum,
        member_count,
        masked_sum,
    )?;
    let opens_commitments = || {
        Commitment::from_bytes(&release.commitment_sum).is_some_and(|commitment| {
            verify_opening(layout, member_count, &sum, &key.blinding_sum, &commitment).is_ok()
        })
    };
    let (is_valid, encoded_sum) = rayon::join(opens_commitments, || encode_sum(&sum));
    Ok(is_valid.then(|| encoded_sum.into()))
}
