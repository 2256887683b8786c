//! Fetches the [`Evidence`] that refunds a device's privacy budget, and frees its update.

use std::time::Duration;

use onesum_protocol::api::ErrorCode;
use onesum_protocol::{Digest, RoundNumber};
use onesum_runtime::run_blocking;
use tokio::time::{Instant, timeout};

use crate::submit::load_history;
use crate::{
    Attempt, AttemptStatus, Client, ClientError, Evidence, MAX_EVIDENCE_REQUEST_COUNT,
    MAX_SETTLEMENT_TIME, Settlement, Wait,
};

impl Client {
    /// Records the refusal of the upload of `entry_digest`, if `error` has one for its size.
    pub(crate) async fn record_size_refusal(
        &self,
        error: &ClientError,
        entry_digest: Digest,
    ) -> Result<(), ClientError> {
        if let ClientError::RequestsFailed(failures) = error
            && (failures.iter()).any(|failure| failure.error.is_size_refusal())
        {
            (self.record_settlement(Settlement::SizeRefusal(entry_digest))).await?;
        }
        Ok(())
    }

    /// Passes on `result`, which has the open round or the schedule. A retired task has neither, so its attempts are
    /// settled before that error.
    pub(crate) async fn settle_if_retired<T>(
        &self,
        result: Result<T, ClientError>,
    ) -> Result<T, ClientError> {
        if (result.as_ref()).is_err_and(|error| error.code() == Some(ErrorCode::TaskRetired)) {
            let end = RoundNumber(u64::MAX);
            Box::pin(self.settle_attempts(end, end, MAX_SETTLEMENT_TIME)).await?;
        }
        result
    }

    /// Fetches the device's [missing evidence](crate::History::list_missing_evidence) for up to `max_time`,
    /// and returns how long that took. After a failed request the attempt keeps its status.
    pub(crate) async fn settle_attempts(
        &self,
        pending_round: RoundNumber,
        open_round: RoundNumber,
        max_time: Duration,
    ) -> Result<Duration, ClientError> {
        let Some(device) = &self.device else {
            return Ok(Duration::ZERO);
        };
        let (started_at, mut requested) = (Instant::now(), Vec::new());
        while requested.len() < MAX_EVIDENCE_REQUEST_COUNT && started_at.elapsed() < max_time {
            let (history, task) = (load_history(device).await?, &self.get_latest_trust().task);
            let missing = history.list_missing_evidence(task, pending_round, open_round, max_time);
            let Some(evidence) = missing.into_iter().find(|item| !requested.contains(item)) else {
                break;
            };
            requested.push(evidence);
            let time_left = max_time.saturating_sub(started_at.elapsed());
            match timeout(time_left, Box::pin(self.fetch_evidence(evidence))).await {
                Ok(Err(error))
                    if matches!(
                        error.code(),
                        Some(
                            ErrorCode::RoundInGap
                                | ErrorCode::ResultExpired
                                | ErrorCode::OutcomeLost
                        )
                    ) =>
                {
                    (self.record_settlement(Settlement::from_absence(task, evidence.round())))
                        .await?;
                }
                Ok(Ok(())) => {}
                _ => break,
            }
        }
        Ok(match requested.is_empty() {
            true => Duration::ZERO,
            false => started_at.elapsed(),
        })
    }

    /// Fetches the outcome of the closed round of `attempt`, unless the device has applied it. After a failed request
    /// the attempt keeps its status.
    pub(crate) async fn settle_attempt(&self, attempt: &Attempt) {
        if matches!(
            attempt.status,
            AttemptStatus::Prepared | AttemptStatus::Saved
        ) {
            let request = self.fetch_evidence(Evidence::Outcome {
                round: attempt.round,
            });
            let _ = timeout(MAX_SETTLEMENT_TIME, Box::pin(request)).await;
        }
    }

    async fn fetch_evidence(&self, evidence: Evidence) -> Result<(), ClientError> {
        let Evidence::Members {
            round,
            list_digest,
            size,
        } = evidence
        else {
            return (self.fetch_outcome(evidence.round(), Wait::UntilFinal).await).map(drop);
        };
        let list = (self.download_file(&evidence.build_path(), list_digest, size)).await?;
        let trust = self.get_latest_trust();
        let settlement =
            run_blocking(move || Settlement::from_member_list(&trust.task, round, &list));
        self.record_settlement(settlement.await).await
    }

    async fn record_settlement(&self, settlement: Settlement) -> Result<(), ClientError> {
        match self.device.clone() {
            Some(device) => run_blocking(move || device.record_settlement(&settlement)).await,
            None => Ok(()),
        }
    }
}
