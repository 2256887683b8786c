//! Has one node write the watermarks for all, and publish in the ledger what they cover.
//!
//! The coverage record states that a quorum of replicas has held a watermark of some members. That
//! stays true whoever wrote it, however late, and in any restored copy of the ledger. So every node
//! signs receipts on it as it would on the replicas' own replies, and leadership affects only the cost.
//!
//! The first task's leader writes for every task, in common passes. A pass costs one call to each replica
//! and one transaction, however many tasks have new members.

use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::future::try_join_all;
use onesum_runtime::SharedCall;
use onesum_state::ledger::{Extent, Head, LedgerView, ProcessId, RoundLog, TaskFeed};
use onesum_state::retry::FailureLog;
use onesum_storage::Ledger;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until, timeout};

use super::pacing::Pacing;
use super::watermarks::{Coverage, Watermarks};
use crate::error::{AggregatorError, Result};
use crate::jitter::Jitter;

/// The shortest time between two watermarks of a node, unless the commit interval is shorter.
const MIN_WATERMARK_INTERVAL: Duration = Duration::from_millis(100);

/// Each further task adds this to the shortest time between two passes of a node.
const PASS_INTERVAL_PER_TASK: Duration = Duration::from_millis(2);
const MAX_PASS_INTERVAL: Duration = Duration::from_millis(60);

/// How long every other node leaves a batch to the first task's leader.
const MIN_FALLBACK_DELAY: Duration = Duration::from_millis(300);

/// Each node adds a random delay of up to this times the node count. So at any node count, about one
/// more node starts to write in this time.
const FALLBACK_SPACING: Duration = Duration::from_millis(100);

/// After this time, a round whose watermark gets no quorum stops delaying the other rounds.
const PASS_TIMEOUT: Duration = Duration::from_secs(1);

/// What the publishers of a node's tasks share.
#[derive(Default)]
pub(crate) struct PublisherGroup {
    /// The view and the process id of the first task's latest runtime.
    first_task: Mutex<Option<(Weak<LedgerView>, ProcessId)>>,
    pass_start: SharedCall<()>,
}

impl PublisherGroup {
    fn leads_first_task(&self) -> bool {
        let find_leader = |(view, process): &(Weak<LedgerView>, ProcessId)| {
            Some(view.upgrade()?.head()?.is_led_by(*process))
        };
        self.first_task.lock().as_ref().and_then(find_leader) == Some(true)
    }
}

pub(crate) struct CoveragePublisher {
    pub is_first_task: bool,
    pub group: Arc<PublisherGroup>,
    pub feed: Arc<TaskFeed>,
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
        if self.is_first_task {
            *self.group.first_task.lock() = Some((Arc::downgrade(&self.view), self.process));
        }
        loop {
            self.wait_until_responsible().await;
            let pass_interval = (PASS_INTERVAL_PER_TASK * self.feed.count_other_tasks() as u32)
                .min(MAX_PASS_INTERVAL);
            let pass_start =
                (self.group.pass_start).call_since(Instant::now(), pass_interval, async {});
            let (started_at, ()) = pass_start.await;
            let logs = self.list_uncovered_logs(&*self.view.wait_for(|_| true).await);
            let pass = try_join_all(
                logs.iter()
                    .map(|(log, extent)| self.cover_log(log, *extent)),
            );
            if let Ok(Err(error)) = timeout(PASS_TIMEOUT, pass).await {
                self.failures.back_off("coverage", error).await?;
            }
            sleep_until(started_at + MIN_WATERMARK_INTERVAL.min(self.commit_interval)).await;
        }
    }

    /// Returns once a log lacks coverage, and this node leads the first task or has waited in vain for another.
    async fn wait_until_responsible(&self) {
        loop {
            let uncovered = self.view.wait_for_value(|head| {
                let logs = self.list_uncovered_logs(head);
                (!logs.is_empty()).then_some((logs, Arc::clone(head)))
            });
            let (logs, head) = uncovered.await;
            let is_leader = self.view.wait_for_value(|head| {
                let is_done =
                    |(log, extent): &(Arc<RoundLog>, Extent)| !needs_coverage(head, log, *extent);
                let is_leader = self.group.leads_first_task();
                (is_leader || logs.iter().all(is_done)).then_some(is_leader)
            });
            let max_jitter = FALLBACK_SPACING.mul_f64(head.nodes.len() as f64);
            // A leader that is merely busy with other tasks would only get more load from further writers.
            let delay = match head.is_led_by(self.process) {
                true => Duration::ZERO,
                false => {
                    self.pacing.compute_shared_interval()
                        + self.jitter.draw_value(Duration::ZERO..=max_jitter)
                }
            };
            if timeout(MIN_FALLBACK_DELAY + delay, is_leader).await != Ok(false) {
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
            let status = match self.feed.count_other_tasks() {
                0 => self.ledger.commit(write).await?,
                _ => self.feed.commit_in_group(write).await?,
            };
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
