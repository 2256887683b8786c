//! Moves a round's clock, so that a test decides when a deadline passes, however slow its machine is.

use std::time::Duration;

use onesum_admin::Admin;
use onesum_protocol::RoundNumber;
use onesum_state::ledger::{Clock, Head};
use onesum_storage::CommitStatus;

use crate::error::AggregatorError;
use crate::round::get_deadline_ms;

const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Moves the clock of the open round.
#[allow(async_fn_in_trait, reason = "only `Admin` implements it")]
pub trait RoundControl {
    /// Moves the clock of `round`, if it is open, forward to `remaining` before its deadline. The
    /// nodes then extend or close the round themselves.
    async fn set_remaining_time(
        &self,
        round: RoundNumber,
        remaining: Duration,
    ) -> Result<(), AggregatorError>;

    /// Passes the deadline of `round` and each extension of it, until the nodes have closed it.
    async fn pass_deadlines(&self, round: RoundNumber) -> Result<(), AggregatorError>;

    /// Sets the open round's clock, unless `compute_elapsed_ms` returns `None`.
    async fn set_elapsed_ms(
        &self,
        compute_elapsed_ms: impl Fn(&Head) -> Option<u64>,
    ) -> Result<(), AggregatorError>;
}

impl RoundControl for Admin {
    async fn set_remaining_time(
        &self,
        round: RoundNumber,
        remaining: Duration,
    ) -> Result<(), AggregatorError> {
        self.set_elapsed_ms(|head| {
            let elapsed_ms = get_deadline_ms(head).saturating_sub(remaining.as_millis() as u64);
            (head.open_round() == round && elapsed_ms > head.clock.value.elapsed_ms)
                .then_some(elapsed_ms)
        })
        .await
    }

    async fn pass_deadlines(&self, round: RoundNumber) -> Result<(), AggregatorError> {
        while self.read_open_round().await? == round {
            self.set_remaining_time(round, Duration::ZERO).await?;
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }

    async fn set_elapsed_ms(
        &self,
        compute_elapsed_ms: impl Fn(&Head) -> Option<u64>,
    ) -> Result<(), AggregatorError> {
        while let Some(head) = self.read_head().await?
            && let Some(elapsed_ms) = compute_elapsed_ms(&head)
        {
            let clock = Clock {
                elapsed_ms,
                ..head.clock.value
            };
            let update = head.build_clock_update(clock);
            if self.ledger.commit(update).await? != CommitStatus::Conflict {
                break;
            }
        }
        Ok(())
    }
}
