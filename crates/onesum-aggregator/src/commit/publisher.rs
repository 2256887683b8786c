//! Has one node write the watermarks for all, and publish in the ledger what they cover.
//!
//! The coverage record states that a quorum of replicas has held a watermark of some members. That
//! stays true whoever wrote it, however late, and in any restored copy of the ledger. So every node
//! signs receipts on it as it would on the replicas' own replies, and leadership affects only the cost.

use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use onesum_state::ledger::{Extent, Head, LedgerView, ProcessId, RoundLog};
use onesum_state::retry::FailureLog;
use onesum_storage::Ledger;
use tokio::time::{Instant, sleep_until, timeout};

use super::pacing::Pacing;
use super::watermarks::{Coverage, Watermarks};
use crate::error::{AggregatorError, Result};
use crate::jitter::Jitter;

/// The shortest time between two watermarks of a node, unless the commit interval is shorter.
const MIN_WATERMARK_INTERVAL: Duration = Duration::from_millis(100);

/// Beside other busy tasks, the watermarks become rarer together with the commits.
const WATERMARKS_PER_SHARED_INTERVAL: u32 = 3;

/// How long every other node leaves a batch to the leader.
const MIN_FALLBACK_DELAY: Duration = Duration::from_millis(300);

/// Each node adds a random delay of up to this times the node count. So at any node count, about one
/// more node starts to write in this time.
const FALLBACK_SPACING: Duration = Duration::from_millis(100);

/// After this time, a round whose watermark gets no quorum stops delaying the other rounds.
const PASS_TIMEOUT: Duration = Duration::from_secs(1);

pub(crate) struct CoveragePublisher {
    pub process: ProcessId,
    pub commit_interval: Duration,
    pub pacing: Pacing,
    pub ledger: Arc<dyn Ledger>,
    pub view: Arc<LedgerView>,
    pub watermarks: Arc<Watermarks>,
    pub jitter: Jitter,
    pub failures: FailureLog,
}

impl CoveragePublisher {
    /// Runs until a fatal error. The ledger must have been compared with the replicas before.
    pub async fn run(self) -> Result<()> {
        loop {
            self.wait_until_responsible().await;
            let started_at = Instant::now();
            let logs = self.list_uncovered_logs(&*self.view.wait_for(|_| true).await);
            let pass = try_join_all(
                logs.iter()
                    .map(|(log, extent)| self.cover_log(log, *extent)),
            );
            if let Ok(Err(error)) = timeout(PASS_TIMEOUT, pass).await {
                self.failures.back_off("coverage", error).await?;
            }
            let interval = MIN_WATERMARK_INTERVAL
                .max(self.pacing.compute_shared_interval() / WATERMARKS_PER_SHARED_INTERVAL);
            sleep_until(started_at + interval.min(self.commit_interval)).await;
        }
    }

    /// Returns once a log lacks coverage, and this node leads or has waited in vain for another.
    async fn wait_until_responsible(&self) {
        loop {
            let uncovered = self.view.wait_for_value(|head| {
                let logs = self.list_uncovered_logs(head);
                (!logs.is_empty()).then_some((logs, head.nodes.len()))
            });
            let (logs, node_count) = uncovered.await;
            let is_leader = self.view.wait_for_value(|head| {
                let is_done =
                    |(log, extent): &(Arc<RoundLog>, Extent)| !needs_coverage(head, log, *extent);
                let is_leader = head.is_led_by(self.process);
                (is_leader || logs.iter().all(is_done)).then_some(is_leader)
            });
            let max_jitter = FALLBACK_SPACING.mul_f64(node_count as f64);
            // A leader that is merely busy with other tasks would only get more load from further writers.
            let delay = MIN_FALLBACK_DELAY
                + self.pacing.compute_shared_interval()
                + self.jitter.draw_value(Duration::ZERO..=max_jitter);
            if timeout(delay, is_leader).await != Ok(false) {
                return;
            }
        }
    }

    fn list_uncovered_logs(&self, head: &Head) -> Vec<(Arc<RoundLog>, Extent)> {
        (self.view.list_logs_from(head.pending_round()).into_iter())
            .map(|log| (Arc::clone(&log), log.get_extent()))
            .filter(|(log, extent)| needs_coverage(head, log, *extent))
            .collect()
    }

    async fn cover_log(&self, log: &RoundLog, extent: Extent) -> Result<()> {
        match self.watermarks.persist_extent(log, extent).await {
            Coverage::Durable => {}
            Coverage::LedgerBehind => return Err(AggregatorError::RoundRecovering(log.round())),
            Coverage::RoundFinished => return Ok(()),
        }
        let head = self.view.wait_for(|_| true).await;
        if needs_coverage(&head, log, extent) {
            let write = head.build_coverage(log.round(), log.get_prefix(extent));
            let status = self.ledger.commit(write).await?;
            self.view.wait_for_commit(status).await?;
        }
        Ok(())
    }
}

/// A round that has lost members gives no answer before its abort, so it needs no watermark.
fn needs_coverage(head: &Head, log: &RoundLog, extent: Extent) -> bool {
    log.round() >= head.pending_round()
        && !head.lost_rounds.contains(&log.round())
        && log.get_covered_extent() < extent
}
