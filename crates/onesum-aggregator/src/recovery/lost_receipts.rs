//! Halts the epoch if, during the wait after a reboot, a device holds a receipt that the ledger lacks.
//!
//! A receipt is signed only after a quorum of replicas holds its watermark, and that watermark marks the round as
//! lost in a ledger without the member. So if the round is not marked, the replicas were reverted too, and
//! it may already have an outcome.
//!
//! Outside a wait no receipt is checked, since a stolen receipt key could otherwise halt the task at any time.

use std::sync::Arc;

use onesum_protocol::api::{ErrorCode, LAST_RECEIPT_HEADER};
use onesum_protocol::{Hashable, Receipt, ReceiptStatement, Witness};
use onesum_state::StateError;
use onesum_state::ledger::LedgerView;
use onesum_state::recovery::History;
use onesum_state::recovery::LedgerMarks;
use tokio::time::Instant;

use crate::error::Result;
use crate::ledger_checks::{Absence, LedgerChecks};
use crate::readiness::Readiness;
use crate::request_error::{RequestError, RequestResult};

pub(crate) struct ReceiptChecker {
    pub history: History,
    pub marks: Arc<LedgerMarks>,
    pub view: Arc<LedgerView>,
    pub ledger_checks: Arc<LedgerChecks>,
    pub readiness: Arc<Readiness>,
}

impl ReceiptChecker {
    /// Returns once the holder of `receipt` may count towards a wait, or the view shows a halt.
    pub async fn check_receipt(&self, receipt: &Receipt) -> RequestResult<()> {
        // Until then, the view may lack the wait.
        self.readiness.check_started()?;
        (self.readiness.apply_timeout(self.halt_if_missing(receipt))).await?
    }

    async fn halt_if_missing(&self, receipt: &Receipt) -> RequestResult<()> {
        let statement = &receipt.statement;
        if matches!(self.is_missing(statement), Ok(false)) {
            return Ok(());
        }
        ((self.ledger_checks).wait_for_check(Absence::Record, Instant::now())).await;
        self.view.refresh().await?;
        if !self.is_missing(statement)? {
            return Ok(());
        }
        // The trust file may have been reverted too, so such a device does not count either.
        receipt
            .verify_receipt(&self.history.trust.get())
            .map_err(|error| {
                let detail = format!("the {LAST_RECEIPT_HEADER} header is invalid: {error}");
                RequestError::new(ErrorCode::InvalidSignature, detail)
            })?;
        tracing::error!(round = %statement.round, "the ledger and the replicas lack a device's receipt");
        self.history.halt_epoch(&Witness::default()).await?;
        let head = self.view.refresh().await?;
        Ok(self.marks.persist_head(&head).await?)
    }

    /// Whether the view has a wait, after which it would decide the round of `receipt` without its entry.
    fn is_missing(&self, receipt: &ReceiptStatement) -> Result<bool> {
        let round = receipt.round;
        // The view drops a log only after it publishes the head with the round's outcome.
        let log = self.view.get_log(round);
        let head = (self.view.head()).ok_or(StateError::RoundNotLoaded(round))?;
        if head.unconfirmed_start.is_none()
            || head.rollback.is_some()
            || receipt.task_digest != head.trust.task.digest()
            || round < head.pending_round()
            || head.lost_rounds.contains(&round)
        {
            return Ok(false);
        }
        Ok(round > head.open_round()
            || (log?.members().read().find_entry(receipt.device_id))
                .is_none_or(|entry| entry.digest() != receipt.entry_digest))
    }
}
