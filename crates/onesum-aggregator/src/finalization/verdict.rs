//! Computes a closed round's outcome, and stores its sum and member list.
//!
//! The outcome is a function of the round's log and checkpoints, so every node computes the same one.

use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use onesum_crypto::Commitment;
use onesum_crypto::v1::add_masked;
use onesum_crypto::v1::parallel::{unmask_sum, verify_opening};
use onesum_protocol::{
    AbortReason, Certificate, Digest, Document, MIN_MEMBER_COUNT, Outcome, Release, Round, Verdict,
    encode_sum,
};
use onesum_quorum::ReleasedKey;
use rayon::prelude::*;
use tokio::task::spawn_blocking;

use crate::AggregatorError;
use crate::error::Result;
use crate::ledger::{Head, Proposal, RoundLog, keys};
use crate::node::Node;
use crate::staging::CHUNK_SIZE;

/// Checkpoints read at once, which bounds the finalizer's memory.
const CONCURRENT_READ_COUNT: usize = 8;

/// Decides the pending round. When this returns, the blobs that the outcome names are durable.
pub(super) async fn compute_proposal(node: &Node, head: &Head) -> Result<Proposal> {
    let number = head.pending_round();
    let log = node.view.get_log(number)?;
    if !log.is_complete() {
        return Err(AggregatorError::RoundNotLoaded(number));
    }
    let announced = node.load_announcement(head, number).await?;
    let ((verdict, release), list_digest) = tokio::try_join!(
        decide_verdict(node, &announced.round, &log),
        store_members(node, &log)
    )?;
    let outcome = Outcome {
        descriptor: *announced.round.descriptor(),
        previous_digest: head.compute_chain_digest(),
        members: log.members().read().to_set(),
        list_digest,
        verdict,
    };
    Ok(Proposal { outcome, release })
}

async fn store_members(node: &Node, log: &RoundLog) -> Result<Digest> {
    let members = Arc::clone(log.members());
    let encoded_list = spawn_blocking(move || members.read().to_bytes()).await?;
    node.archive
        .store_result_file(log.round(), encoded_list.into())
        .await
}

async fn decide_verdict(
    node: &Node,
    round: &Round,
    log: &RoundLog,
) -> Result<(Verdict, Option<Certificate<Release>>)> {
    let abort = |reason| Ok((Verdict::Aborted(reason), None));
    let (watermarks, ()) = tokio::try_join!(
        node.watermarks.read_round(log.round()),
        node.watermarks.mark_complete(log)
    )?;
    if !watermarks
        .iter()
        .all(|watermark| watermark.is_covered_by(log))
    {
        return abort(AbortReason::StorageLost);
    }
    if log.count_members() < MIN_MEMBER_COUNT {
        return abort(AbortReason::TooFewMembers);
    }
    let (release, verdict) = match release_and_unmask(node, round, log).await {
        // The operator's request counts only while the round really cannot be published.
        Err(error @ AggregatorError::CheckpointUnreadable { .. }) => {
            let request = node.ledger.get(&keys::build_abort_key(log.round())).await?;
            return if request.is_some() {
                abort(AbortReason::StorageLost)
            } else {
                Err(error)
            };
        }
        // A second computation from the stores rules out a transient fault of this machine.
        Ok((_, None)) => release_and_unmask(node, round, log).await?,
        result => result?,
    };
    Ok((
        verdict.unwrap_or(Verdict::Aborted(AbortReason::CommitmentMismatch)),
        Some(release),
    ))
}

/// Returns the release and, if the sum opens the commitments, the verdict that publishes it.
async fn release_and_unmask(
    node: &Node,
    round: &Round,
    log: &RoundLog,
) -> Result<(Certificate<Release>, Option<Verdict>)> {
    let release_key = async {
        let release = node
            .quorum
            .certify_release(log.round(), log.members())
            .await?;
        let key = node.quorum.fetch_key(&release, log.members()).await?;
        Ok((release, key))
    };
    let (masked_sum, (release, key)) = tokio::try_join!(add_checkpoints(node, log), release_key)?;
    let (round, statement, blinding_sum) = (
        round.clone(),
        release.statement,
        key.blinding_sum.to_bytes(),
    );
    let Some(encoded_sum) =
        spawn_blocking(move || open_sum(&round, &statement, &key, &masked_sum)).await??
    else {
        tracing::warn!(round = %log.round(), "the unmasked sum contradicts the commitments");
        return Ok((release, None));
    };
    let sum_digest = node
        .archive
        .store_result_file(log.round(), encoded_sum)
        .await?;
    Ok((
        release,
        Some(Verdict::Published {
            commitment_sum: statement.commitment_sum,
            blinding_sum,
            sum_digest,
        }),
    ))
}

async fn add_checkpoints(node: &Node, log: &RoundLog) -> Result<Vec<u8>> {
    let (round, sum_size) = (log.round(), node.task().layout().upload_size());
    let read_checkpoint = async |name| match node.blobs.get(&name).await {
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
        .map(|checkpoint| read_checkpoint(checkpoint.to_blob_name(round)))
        .collect();
    futures::stream::iter(reads)
        .buffer_unordered(CONCURRENT_READ_COUNT)
        .map_err(|reason| AggregatorError::CheckpointUnreadable { round, reason })
        .try_fold(vec![0; sum_size], |mut sum, checkpoint| async move {
            // Unlike a group commit, this runs once per round and delays the result, so it sets
            // no minimum task size and uses every thread.
            let addition = spawn_blocking(move || {
                sum.par_chunks_mut(CHUNK_SIZE)
                    .zip(checkpoint.par_chunks(CHUNK_SIZE))
                    .for_each(|(sum, addend)| add_masked(sum, addend));
                sum
            });
            Ok(addition.await?)
        })
        .await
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
