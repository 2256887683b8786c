//! Moves a round's clock, so that a test decides when a deadline passes, however slow its machine is.

use std::time::Duration;

use onesum_protocol::RoundNumber;
use onesum_storage::CommitStatus;

use crate::admin::Admin;
use crate::error::AggregatorError;
use crate::ledger::{Clock, Head};
use crate::round::get_deadline_ms;

const POLL_INTERVAL: Duration = Duration::from_millis(50);

impl Admin {
    /// Moves the clock of `round`, if it is open, forward to `remaining` before its deadline. The
    /// nodes then extend or close the round themselves.
    pub async fn set_remaining_time(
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

    /// Passes the deadline of `round` and each extension of it, until the nodes have closed it.
    pub async fn pass_deadlines(&self, round: RoundNumber) -> Result<(), AggregatorError> {
        while self.read_open_round().await? == round {
            self.set_remaining_time(round, Duration::ZERO).await?;
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }

    /// Sets the open round's clock, unless `compute_elapsed_ms` returns `None`.
    pub(crate) async fn set_elapsed_ms(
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
