//! Keeps this node's `retained_rounds` in the ledger's retention record.

use onesum_state::ledger::LedgerView;
use onesum_state::retry::FailureLog;
use onesum_storage::{CommitStatus, Ledger, Transaction};

use crate::config::Settings;
use crate::error::Result;

pub(crate) struct RetentionWriter<'a> {
    pub settings: &'a Settings,
    pub ledger: &'a dyn Ledger,
    pub view: &'a LedgerView,
    pub failures: &'a FailureLog,
}

impl RetentionWriter<'_> {
    /// Runs until a fatal error.
    pub async fn run(self) -> Result<()> {
        loop {
            let head = self.view.wait_for(|_| true).await;
            (self
                .failures
                .retry_step("retention", || self.renew_setting()))
            .await?;
            self.view
                .wait_for(|later| {
                    later.pending_round() != head.pending_round()
                        || later.retention != head.retention
                })
                .await;
        }
    }

    /// Gives a new record its first round. The ledger must have been reconciled with the replicas.
    pub async fn record_first_round(&self) -> Result<()> {
        let attempt = async || {
            let mut head = self.view.wait_for(|_| true).await;
            while head.retention.first_round.is_none() {
                let mut retention = head.get_recorded_retention();
                retention.first_round = Some(head.pending_round());
                let transaction = head.put_retention(head.require_pending_round(), &retention);
                let _read_back = self.ledger.commit(transaction).await?;
                head = self.view.refresh().await?;
            }
            Ok(())
        };
        self.failures.retry_step("retention", attempt).await
    }

    /// Makes one attempt to write this node's setting, since a full disk must not prevent the start.
    /// Returns whether it wrote. The ledger must have been reconciled, or the write could hide a loss.
    pub async fn try_renew_setting(&self) -> Result<bool> {
        match self.renew_setting().await {
            Err(error) => (self.failures.back_off("retention", error).await).map(|()| false),
            is_written => is_written,
        }
    }

    async fn renew_setting(&self) -> Result<bool> {
        let (settings, mut head) = (self.settings, self.view.wait_for(|_| true).await);
        loop {
            let mut retention = head.get_recorded_retention();
            let (task, pending_round) = (&settings.trust.task, head.pending_round());
            if !retention.renew_setting(
                &settings.name,
                settings.retained_rounds,
                task,
                pending_round,
            ) {
                return Ok(false);
            }
            let transaction = head.put_retention(Transaction::new(), &retention);
            let status = self.ledger.commit(transaction).await?;
            head = self.view.refresh().await?;
            if status != CommitStatus::Conflict {
                return Ok(true);
            }
        }
    }
}
