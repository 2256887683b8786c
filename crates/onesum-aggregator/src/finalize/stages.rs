//! Computes a closed round's outcome, and stores its sum and member list.
//!
//! | Stage | Follows | Does |
//! |---|---|---|
//! | `seal` | the close | Stores the final watermark at a quorum. |
//! | `add` | the close | Adds the checkpoints. |
//! | `store members` | `seal` | Encodes and stores the member list. |
//! | `store commitments` | `seal` | Stores the pages of commitments that the leader has not. |
//! | `release` | `seal`, `add` | Has the replicas decide the member set, and release their sums. |
//! | `unmask` | `release` | Tries pairs of those sums, until the result opens the members' commitments. |
//! | `store sum` | `unmask` | Stores the result. |
//!
//! The outcome is a function of the round's log and checkpoints, so every node computes the same one.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{Either, ready, select};
use onesum_crypto::MaskedSum;
use onesum_protocol::{
    AbortReason, Digest, Document, OpenedSum, Outcome, Round, RoundNumber, Verdict, open_sum,
};
use onesum_quorum::{Quorum, QuorumError, ReleasedSums, SharedMembers};
use onesum_runtime::{record_progress, run_blocking};
use onesum_state::StateError;
use onesum_state::ledger::{Head, LedgerView, RoundLog};
use onesum_storage::{BlobStore, Ledger};
use tokio::time::{Instant, timeout};

use super::checkpoints::{add_checkpoints, check_member_count, describe_error};
use super::loss::CheckpointLoss;
use super::ranges::CheckpointAdder;
use crate::announcements::Announcements;
use crate::batches::BatchStore;
use crate::commit::{Coverage, Watermarks};
use crate::commitment_pages::PageStore;
use crate::error::{AggregatorError, Result};
use crate::results::{Archive, store_refusals};

/// After this time without a quorum for the final watermark, an attempt fails.
const WATERMARK_TIMEOUT: Duration = Duration::from_secs(3);

const STORAGE_LOST: Verdict = build_abort(AbortReason::StorageLost);

pub(crate) struct OutcomeBuilder {
    pub ledger: Arc<dyn Ledger>,
    pub blobs: BlobStore,
    pub adder: CheckpointAdder,
    pub checkpoint_loss: CheckpointLoss,
    pub quorum: Quorum,
    pub batches: Arc<BatchStore>,
    pub pages: PageStore,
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
        addition: impl Future<Output = Result<MaskedSum>>,
    ) -> Result<Verdict> {
        if log.count_members() < round.task().parameters().min_member_count {
            return Ok(build_abort(AbortReason::TooFewMembers));
        }
        match self.publish_sum_and_pages(round, log, addition).await {
            Err(AggregatorError::State(StateError::Quorum(QuorumError::OtherRelease))) => {
                Ok(STORAGE_LOST)
            }
            // The operator's request counts only while the round really cannot be published.
            Err(error @ AggregatorError::CheckpointUnreadable { .. }) => {
                self.require_confirmed_loss(round, log, error).await?;
                Ok(STORAGE_LOST)
            }
            result => result,
        }
    }

    /// Fails with the command that ends the wait for `cause`, unless the operator's request applies.
    async fn require_confirmed_loss(
        &self,
        round: &Round,
        log: &RoundLog,
        cause: AggregatorError,
    ) -> Result<()> {
        let is_lost = (self.checkpoint_loss)
            .is_confirmed(&*self.ledger, &self.adder.store, log)
            .await?;
        let mut arguments = round.number().to_string();
        if let Some(definition) = round.task().definition() {
            arguments += &format!(" --task {}", definition.spec.name);
        }
        let cause = cause.into();
        (is_lost.then_some(())).ok_or(AggregatorError::AwaitingAbort { cause, arguments })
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

    /// Like [`Self::publish_sum`]. Only a published round waits for its pages of commitments.
    async fn publish_sum_and_pages(
        &self,
        round: &Round,
        log: &RoundLog,
        addition: impl Future<Output = Result<MaskedSum>>,
    ) -> Result<Verdict> {
        let pages = self.pages.store_pages(round, log, log.count_members());
        let pages = run_stage("store commitments", pages).boxed();
        let (verdict, pages) =
            match select(pin!(self.publish_sum(round, log, addition)), pages).await {
                Either::Left((verdict, pages)) => (verdict?, pages),
                Either::Right((result, verdict)) => (verdict.await?, ready(result).boxed()),
            };
        if verdict.abort_reason().is_none() {
            match pages.await {
                // The sum is stored, so the operator's request gives up only the pages.
                Err(error @ AggregatorError::CheckpointUnreadable { .. }) => {
                    self.require_confirmed_loss(round, log, error).await?;
                    tracing::warn!(round = %log.round(), "a batch file is unreadable, so audits cannot add the commitments of this round");
                }
                result => result?,
            }
        }
        Ok(verdict)
    }

    /// Returns the verdict that publishes the result of `addition`.
    ///
    /// If that sum is unreadable or opens nothing, it is computed once more from whole checkpoints, which
    /// have digests. That rules out a corrupt range and a transient fault of any machine, so the second
    /// sum is final.
    async fn publish_sum(
        &self,
        round: &Round,
        log: &RoundLog,
        addition: impl Future<Output = Result<MaskedSum>>,
    ) -> Result<Verdict> {
        let check_sum = |sum| check_member_count(&sum, log).map(|()| sum);
        let add_whole_checkpoints = async || {
            check_sum(run_stage("add", add_checkpoints(&self.adder.store, round, log)).await?)
        };
        let sum = match addition.await.and_then(check_sum) {
            Err(AggregatorError::CheckpointUnreadable { .. }) => add_whole_checkpoints().await?,
            result => result?,
        };
        // The release spends the members' updates, so a round whose checkpoints are lost gets none.
        let mut released = run_stage("release", self.release_sums(round, log)).await?;
        let mut opened = unmask_sum(sum, &mut released).await?;
        if opened.is_none() {
            tracing::warn!(round = %log.round(), "the sum contradicts the commitments; computing it again");
            opened = unmask_sum(add_whole_checkpoints().await?, &mut released).await?;
        }
        let Some(OpenedSum { result, verdict }) = opened else {
            return Ok(build_abort(AbortReason::CommitmentMismatch));
        };
        let write = self.archive.store_result_file(log.round(), result.into());
        run_stage("store sum", write).await?;
        Ok(verdict)
    }

    async fn release_sums(&self, round: &Round, log: &RoundLog) -> Result<ReleasedSums> {
        let release = (self.quorum).release_sums(round, log.members(), self.batches.clone());
        release
            .await
            .map_err(|error| match error.is_missing_input() {
                true => describe_error(log.round(), error),
                false => error.into(),
            })
    }
}

/// Returns `None` if the sums of a quorum do not open `sum`. Two of those are true, so `sum` is wrong.
async fn unmask_sum(sum: MaskedSum, released: &mut ReleasedSums) -> Result<Option<OpenedSum>> {
    let sum = Arc::new(sum);
    loop {
        let (sum, replica_sums) = (Arc::clone(&sum), released.sums());
        let (release, row_sums) = (released.release, released.row_sums.clone());
        let unmasking = run_blocking(move || open_sum(&sum, &release, &row_sums, &replica_sums));
        if let Ok(opened) = run_stage("unmask", unmasking).await {
            return Ok(Some(opened));
        }
        if !released.wait_for_next().await? {
            return Ok(None);
        }
    }
}

/// Runs `work`, counts its end as progress of the duty, and logs its duration at the debug level.
pub(super) async fn run_stage<T>(stage: &str, work: impl Future<Output = T>) -> T {
    let started_at = Instant::now();
    let output = work.await;
    record_progress();
    let duration_ms = started_at.elapsed().as_millis() as u64;
    tracing::debug!(target: "timing", stage, duration_ms, "finalization stage ended");
    output
}

/// The quorum's client adds the released set, if the replicas hold one.
pub(super) const fn build_abort(reason: AbortReason) -> Verdict {
    Verdict::Aborted {
        reason,
        released: None,
    }
}
