//! Computes a closed round's outcome, and stores its sum and member list.
//!
//! | Stage | Follows | Does |
//! |---|---|---|
//! | `seal` | the close | Stores the final watermark at a quorum. |
//! | `add` | the close | Adds the checkpoints. |
//! | `store members` | `seal` | Encodes and stores the member list. |
//! | `check` | `seal`, `add` | Compares the masked sum with the commitments, and computes its digest. |
//! | `release` | `check` | Has the replicas certify that digest and release the key. |
//! | `unmask` | `release` | Removes the mask. |
//! | `verify`, `store sum` | `unmask` | Checks the result as a device will, while it is stored. |
//!
//! The outcome is a function of the round's log and checkpoints, so every node computes the same one.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{Either, ready, select};
use onesum_crypto::RunningSum;
use onesum_protocol::{
    AbortReason, Digest, Document, MaskedSum, OpenedSum, Outcome, Round, RoundNumber, UnmaskedSum,
    Verdict,
};
use onesum_quorum::{Quorum, QuorumError, SharedMembers};
use onesum_runtime::run_blocking;
use onesum_state::StateError;
use onesum_state::ledger::{Head, LedgerView, RoundLog};
use onesum_storage::{BlobStore, Ledger};
use tokio::time::{Instant, timeout};

use super::checkpoints::{add_checkpoints, close_sum};
use super::loss::CheckpointLoss;
use super::ranges::CheckpointAdder;
use crate::announcements::Announcements;
use crate::commit::{Coverage, Watermarks};
use crate::error::{AggregatorError, Result};
use crate::lease::record_progress;
use crate::results::{Archive, store_refusals};

/// After this time without a quorum for the final watermark, an attempt fails.
const WATERMARK_TIMEOUT: Duration = Duration::from_secs(3);

const STORAGE_LOST: Verdict = build_abort(AbortReason::StorageLost);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Computation {
    First,
    Final,
}

pub(crate) struct OutcomeBuilder {
    pub ledger: Arc<dyn Ledger>,
    pub blobs: BlobStore,
    pub adder: CheckpointAdder,
    pub checkpoint_loss: CheckpointLoss,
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
            return Err(StateError::RoundNotLoaded(number).into());
        }
        let announced = self.announcements.load_announcement(head, number).await?;
        let round = announced.round.clone().with_model(head.get_model(number));
        let sealing = async {
            Result::<_>::Ok(
                !head.lost_rounds.contains(&number)
                    && run_stage("seal", self.seal_members(&log)).await?,
            )
        };
        // Only the release must follow the final watermark, so the checkpoints are read meanwhile.
        let addition = run_stage("add", self.adder.add_by_ranges(&round, &log)).boxed();
        let (is_sealed, addition) = match select(pin!(sealing), addition).await {
            Either::Left((is_sealed, addition)) => (is_sealed, addition),
            Either::Right((sum, sealing)) => (sealing.await, ready(sum).boxed()),
        };
        let is_lost = !is_sealed?;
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
                self.choose_verdict(&round, &log, addition).await
            }
        };
        let (verdict, list_digest, ()) = tokio::try_join!(
            verdict,
            run_stage(
                "store members",
                self.store_members(number, Arc::clone(&members))
            ),
            store_refusals(&*self.ledger, &self.blobs, head, &log),
        )?;
        let members = members.read().to_set();
        Ok(Outcome::new(
            &round,
            head.compute_chain_digest(),
            members,
            list_digest,
            verdict,
        ))
    }

    async fn store_members(&self, round: RoundNumber, members: SharedMembers) -> Result<Digest> {
        let encoded_list = run_blocking(move || members.read().to_bytes()).await;
        self.archive
            .store_result_file(round, encoded_list.into())
            .await
    }

    async fn choose_verdict(
        &self,
        round: &Round,
        log: &RoundLog,
        addition: impl Future<Output = Result<RunningSum>>,
    ) -> Result<Verdict> {
        if log.count_members() < round.task().parameters().min_member_count {
            return Ok(build_abort(AbortReason::TooFewMembers));
        }
        match self.publish_sum(round, log, addition).await {
            Err(AggregatorError::State(StateError::Quorum(QuorumError::OtherRelease))) => {
                Ok(STORAGE_LOST)
            }
            // The operator's request counts only while the round really cannot be published.
            Err(error @ AggregatorError::CheckpointUnreadable { .. }) => {
                let is_lost = (self.checkpoint_loss)
                    .is_confirmed(&*self.ledger, &self.adder.store, log)
                    .await?;
                is_lost.then_some(STORAGE_LOST).ok_or(error)
            }
            result => result,
        }
    }

    /// Stores the final watermark of `log` at a quorum, after which no other member can get a
    /// receipt. Returns `false` if one may have a receipt already.
    async fn seal_members(&self, log: &RoundLog) -> Result<bool> {
        let coverage = self.watermarks.persist_complete_list(log);
        match timeout(WATERMARK_TIMEOUT, coverage).await {
            Ok(Coverage::Durable) => Ok(true),
            Ok(Coverage::LedgerBehind) => Ok(false),
            Ok(Coverage::RoundFinished) => Err(StateError::RoundNotLoaded(log.round()).into()),
            Err(_) => Err(AggregatorError::WatermarkTimeout(log.round())),
        }
    }

    /// Returns the verdict that publishes the result of `addition`.
    ///
    /// If that sum is unreadable or wrong, it is computed once more from whole checkpoints, which have
    /// digests. That rules out a corrupt range and a transient fault of any machine, so the second
    /// sum is final.
    async fn publish_sum(
        &self,
        round: &Round,
        log: &RoundLog,
        addition: impl Future<Output = Result<RunningSum>>,
    ) -> Result<Verdict> {
        match self
            .open_sum(round, log, addition, Computation::First)
            .await
        {
            Ok(Some(verdict)) => return Ok(verdict),
            Ok(None) => {
                tracing::warn!(round = %log.round(), "the sum contradicts the commitments; computing it again")
            }
            Err(AggregatorError::CheckpointUnreadable { .. }) => {}
            Err(error) => return Err(error),
        }
        let addition = run_stage("add", add_checkpoints(&self.adder.store, round, log));
        let verdict = self
            .open_sum(round, log, addition, Computation::Final)
            .await?;
        Ok(verdict.unwrap_or(build_abort(AbortReason::CommitmentMismatch)))
    }

    /// Runs the stages after `addition`. Returns `None` if the sum contradicts the commitments.
    async fn open_sum(
        &self,
        round: &Round,
        log: &RoundLog,
        addition: impl Future<Output = Result<RunningSum>>,
        computation: Computation,
    ) -> Result<Option<Verdict>> {
        let commitment_sum = self.quorum.fetch_commitment_sum(round, log.members());
        let (sum, commitment_sum) = tokio::join!(addition, commitment_sum);
        let sum = close_sum(sum?, log, &commitment_sum?)?;
        let check = run_blocking(move || {
            let checks = rayon::join(|| sum.matches_commitments(), || sum.compute_digest());
            (checks, sum)
        });
        let ((is_valid, digest), sum) = run_stage("check", check).await;
        // The release fixes the sum for good. An abort for a mismatch needs one as its evidence.
        if !is_valid && computation == Computation::First {
            return Ok(None);
        }
        self.release_and_unmask(round, log, sum, digest).await
    }

    /// Returns `None` if the unmasked sum does not verify. The release names the `digest` of
    /// `masked_sum`, so that nothing can be changed once the key is known.
    async fn release_and_unmask(
        &self,
        round: &Round,
        log: &RoundLog,
        masked_sum: MaskedSum,
        digest: Digest,
    ) -> Result<Option<Verdict>> {
        let release = self.quorum.release_key(round, log.members(), digest);
        let (release, key) = run_stage("release", release).await?;
        let unmasking = run_blocking(move || masked_sum.remove_mask(&release, &key));
        let verdict = match run_stage("unmask", unmasking).await {
            Ok(sum) => {
                let sum = Arc::new(sum);
                let verified_sum = Arc::clone(&sum);
                // No outcome names a file that fails, so it is never served, and expires with its round.
                let (verification, verdict) = tokio::try_join!(
                    run_stage("verify", run_blocking(move || verified_sum.verify())).map(Ok),
                    run_stage("store sum", self.store_sum(log.round(), sum)),
                )?;
                verification.map(|()| verdict)
            }
            Err(error) => Err(error),
        };
        let log_error = |error: &_| {
            tracing::warn!(round = %log.round(), %error, "the unmasked sum does not verify");
        };
        Ok(verdict.inspect_err(log_error).ok())
    }

    /// Returns the verdict that names the stored file.
    async fn store_sum(&self, round: RoundNumber, sum: Arc<UnmaskedSum>) -> Result<Verdict> {
        let OpenedSum { result, verdict } = run_blocking(move || sum.encode_result()).await;
        self.archive.store_result_file(round, result.into()).await?;
        Ok(verdict)
    }
}

/// Runs `work`, counts its end as progress of the duty, and logs its duration at the debug level.
pub(super) async fn run_stage<T>(stage: &str, work: impl Future<Output = T>) -> T {
    let started_at = Instant::now();
    let output = work.await;
    record_progress();
    let duration_ms = started_at.elapsed().as_millis();
    tracing::debug!(stage, duration_ms, "finalization stage ended");
    output
}

/// The quorum's client adds the released set, if the replicas hold one.
pub(super) const fn build_abort(reason: AbortReason) -> Verdict {
    Verdict::Aborted {
        reason,
        released: None,
    }
}
