//! Lets an update whose upload was refused for its size join a later round. See [`SizeRefusal`](crate::SizeRefusal).

use std::time::Duration;

use onesum_protocol::Digest;
use onesum_runtime::run_blocking;
use tokio::time::{Instant, timeout};

use crate::submit::load_history;
use crate::{Client, ClientError, OpenRound, Wait};

/// Bounds the delay of a device whose next update is a new one.
const OUTCOME_TIMEOUT: Duration = Duration::from_secs(15);

impl Client {
    /// Records the refusal of the upload of `entry_digest`, if `error` has one for its size.
    pub(crate) async fn record_size_refusal(
        &self,
        error: &ClientError,
        entry_digest: Digest,
    ) -> Result<(), ClientError> {
        if let (Some(device), ClientError::RequestsFailed(failures)) = (self.device.clone(), error)
            && failures
                .iter()
                .any(|failure| failure.error.is_size_refusal())
        {
            run_blocking(move || device.record_size_refusal(entry_digest)).await?;
        }
        Ok(())
    }

    /// Fetches the outcome that a size refusal before `open` awaits, and returns how long that took.
    pub(crate) async fn resolve_size_refusal(
        &self,
        open: &OpenRound,
    ) -> Result<Duration, ClientError> {
        let Some(device) = &self.device else {
            return Ok(Duration::ZERO);
        };
        let Some(round) = load_history(device).await?.find_refused_round(&open.round) else {
            return Ok(Duration::ZERO);
        };
        let started_at = Instant::now();
        // After a failure the update stays in its round, and any other update can still join `open`.
        let _ = timeout(
            OUTCOME_TIMEOUT,
            Box::pin(self.fetch_outcome(round, Wait::UntilFinal)),
        )
        .await;
        Ok(started_at.elapsed())
    }
}
