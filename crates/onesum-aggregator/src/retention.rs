//! Keeps this node's `retained_rounds` in the ledger's retention record.

use onesum_storage::{CommitStatus, Ledger, Transaction};

use crate::config::Settings;
use crate::error::Result;
use crate::ledger::LedgerView;
use crate::retry::FailureLog;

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

    async fn renew_setting(&self) -> Result<()> {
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
                return Ok(());
            }
            let transaction = head.put_retention(Transaction::new(), &retention);
            if self.ledger.commit(transaction).await? != CommitStatus::Conflict {
                return Ok(());
            }
            head = self.view.refresh().await?;
        }
    }
}
