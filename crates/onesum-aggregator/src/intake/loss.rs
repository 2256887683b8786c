//! Recovery after the ledger and the watermarks have both lost data.
//!
//! Only the enclave then shows the loss: it has an outcome for a round that the ledger has not
//! closed. Nothing shows which later rounds had receipts, so all that it can have announced are aborted.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::try_join_all;
use onesum_protocol::{DESCRIPTOR_LOOKAHEAD, RoundNumber};
use tokio::time::{sleep, timeout};

use crate::error::Result;
use crate::ledger::Clock;
use crate::node::{Node, RETRY_INTERVAL};

/// How long a starting node waits for the enclave before it takes uploads without its answer.
const STARTUP_SURVEY_TIMEOUT: Duration = Duration::from_secs(2);

/// Recovers from a loss before the node's first upload, if three replicas answer in time. Uploads
/// must not depend on the enclave, so otherwise [`run_loss_detector`] finds the loss later.
pub(super) async fn reconcile_with_enclave(node: &Node) -> Result<()> {
    let Ok(Ok(survey)) = timeout(STARTUP_SURVEY_TIMEOUT, node.quorum.survey()).await else {
        return Ok(());
    };
    if let Some(certified_round) = survey.last_outcome.map(|last| last.statement.round()) {
        while node.view.refresh().await?.open_round() <= certified_round {
            node.recover_from_loss(certified_round).await?;
        }
    }
    Ok(())
}

/// Compares the replicas' latest probes with the ledger. Runs until a fatal error.
pub(crate) async fn run_loss_detector(node: Arc<Node>) -> Result<()> {
    loop {
        sleep(RETRY_INTERVAL).await;
        if let Err(error) = detect_loss(&node).await {
            node.back_off("reconcile", error).await?;
        }
    }
}

impl Node {
    /// Closes and marks the rounds that may have lost receipts, if the ledger has not closed
    /// `certified_round`, whose outcome the caller has seen.
    pub async fn recover_from_loss(&self, certified_round: RoundNumber) -> Result<()> {
        // A round closes before it is certified, so only a head that is read now proves a loss.
        let head = self.view.refresh().await?;
        if head.open_round() > certified_round {
            return Ok(());
        }
        tracing::error!(open_round = %head.open_round(), %certified_round, "the ledger and the stores lost records; closing the affected rounds");
        // The last watermark comes first: after a crash, it alone makes a node close all the rounds.
        let last_round = certified_round.advance_by(DESCRIPTOR_LOOKAHEAD);
        self.watermarks.mark_lost(last_round).await?;
        let rounds = (1..DESCRIPTOR_LOOKAHEAD).map(|offset| certified_round.advance_by(offset));
        try_join_all(rounds.map(|round| self.watermarks.mark_lost(round))).await?;
        let clock = Clock::start(self.settings.round_duration);
        let close = head.build_recovery(last_round.next(), clock);
        let _repeated_on_conflict = self.ledger.commit(close).await?;
        Ok(())
    }
}

async fn detect_loss(node: &Node) -> Result<()> {
    // Intact watermarks identify the affected rounds exactly, so they are applied first.
    let is_reconciled = node.health.is_reconciled.load(Relaxed);
    let Some(head) = node.view.head().filter(|_| is_reconciled) else {
        return Ok(());
    };
    let is_enclave_ahead = (node.health.replicas.lock().iter())
        .any(|replica| replica.next_round > Some(head.open_round()));
    if is_enclave_ahead && let Some(last) = node.quorum.survey().await?.last_outcome {
        node.recover_from_loss(last.statement.round()).await?;
    }
    Ok(())
}
