//! Has the replicas create the link that a command has left pending in the ledger.
//!
//! A ledger that was restored without its genesis takes that from the replicas.

use std::sync::Arc;
use std::time::Duration;

use onesum_protocol::LinkKind;
use onesum_quorum::Quorum;
use onesum_state::ledger::{Head, LedgerTrust, LedgerView, ProcessId};
use onesum_state::recovery::{complete_pending_link, record_log_state};
use onesum_state::retry::{FailureLog, RETRY_INTERVAL};
use onesum_state::{StateError, StepError};
use onesum_storage::Ledger;
use tokio::time::sleep;

use crate::error::Result;

/// Each attempt at a roster change takes a ballot from the decisions on rounds.
const ROSTER_CHANGE_INTERVAL: Duration = Duration::from_secs(2);

pub(crate) struct LinkCompleter {
    pub process: ProcessId,
    pub trust: LedgerTrust,
    pub ledger: Arc<dyn Ledger>,
    pub quorum: Quorum,
    pub view: Arc<LedgerView>,
    pub failures: FailureLog,
}

impl LinkCompleter {
    /// Runs until a fatal error. Every node attempts a genesis or recovery, but only the leader a roster change.
    pub async fn run(self) -> Result<()> {
        loop {
            let is_due = |head: &Head| {
                !head.links.has_epoch_link()
                    || (changes_roster(head) && head.is_led_by(self.process))
            };
            let head = self.view.wait_for(is_due).await;
            let attempt = async {
                if changes_roster(&head) {
                    head.links.bind_quorum(&self.quorum)?;
                }
                // The replica probe may have seen a state whose chain has another genesis.
                if !record_log_state(&*self.ledger, &self.trust, &self.quorum).await?
                    || head.links.awaits_recovery()
                {
                    complete_pending_link(&*self.ledger, &self.trust, &self.quorum, &head).await?;
                }
                self.view.refresh().await
            };
            match attempt.await {
                Ok(_) => {}
                // The reconciler decides whether a mismatch ends the process.
                Err(error)
                    if !error.is_fatal() || matches!(error, StateError::LedgerMismatch(_)) =>
                {
                    self.failures.report_failure("link", &error);
                }
                Err(error) => return Err(error.into()),
            }
            sleep(match changes_roster(&head) {
                true => ROSTER_CHANGE_INTERVAL,
                false => RETRY_INTERVAL,
            })
            .await;
        }
    }
}

fn changes_roster(head: &Head) -> bool {
    (head.links.pending.iter()).any(|request| request.to_proposal().kind == LinkKind::RosterChange)
}
