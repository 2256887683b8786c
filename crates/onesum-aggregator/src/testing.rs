//! Moves a round's clock, so that a test decides when a deadline passes, however slow its machine is.

use std::sync::Arc;
use std::time::Duration;

use onesum_protocol::{RoundNumber, Trust};
use onesum_state::error::Result;
use onesum_state::ledger::{Head, LedgerTrust, RoundTimerRecord};
use onesum_storage::{CommitStatus, Ledger};

use crate::round::get_deadline_ms;

const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Moves the clock of the open round.
pub struct RoundControl {
    ledger: Arc<dyn Ledger>,
    trust: Trust,
}

impl RoundControl {
    /// `trust` may be in an earlier epoch than `ledger`.
    pub fn new(ledger: Arc<dyn Ledger>, trust: Trust) -> Self {
        Self { ledger, trust }
    }

    /// Opens the ledger of an aggregator's configuration.
    pub async fn connect(config: &crate::config::AggregatorConfig) -> Result<Self> {
        let access = onesum_state::ClusterAccess::from(config);
        Ok(Self::new(access.open_ledger().await?, access.load_trust()?))
    }

    /// Moves the clock of `round`, if it is open, forward to `remaining` before its deadline. The
    /// nodes then extend or close the round themselves.
    pub async fn set_remaining_time(&self, round: RoundNumber, remaining: Duration) -> Result<()> {
        self.set_elapsed_ms(|head| {
            let elapsed_ms = get_deadline_ms(head).saturating_sub(remaining.as_millis() as u64);
            (head.open_round() == round && elapsed_ms > head.clock.value.elapsed_ms)
                .then_some(elapsed_ms)
        })
        .await
    }

    /// Passes the deadline of `round` and each extension of it, until the nodes have closed it.
    pub async fn pass_deadlines(&self, round: RoundNumber) -> Result<()> {
        while self.read_head().await?.open_round() == round {
            self.set_remaining_time(round, Duration::ZERO).await?;
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }

    /// Sets the open round's clock once, unless `compute_elapsed_ms` returns `None`.
    pub(crate) async fn set_elapsed_ms(
        &self,
        compute_elapsed_ms: impl Fn(&Head) -> Option<u64>,
    ) -> Result<()> {
        loop {
            let head = self.read_head().await?;
            let Some(elapsed_ms) = compute_elapsed_ms(&head) else {
                return Ok(());
            };
            let update = head.build_clock_update(RoundTimerRecord {
                elapsed_ms,
                ..head.clock.value
            });
            if self.ledger.commit(update).await? != CommitStatus::Conflict {
                return Ok(());
            }
        }
    }

    async fn read_head(&self) -> Result<Head> {
        Head::read_required(&*self.ledger, &LedgerTrust::new(self.trust.clone())).await
    }
}
