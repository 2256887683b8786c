//! Polls the ledger, advances the open round's clock, closes the round, and feeds the enclave.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use onesum_protocol::Document;
use onesum_storage::CommitStatus;
use tokio::time::{Instant, MissedTickBehavior, interval};

use super::confirmation::{is_deadline_confirmed, record_confirmation, remove_absent_nodes};
use super::loss::reconcile_with_enclave;
use super::timer::{ClockStep, IntakeStatus};
use crate::error::Result;
use crate::health::Unready;
use crate::ledger::{Clock, Head, keys};
use crate::node::Node;

/// How stale a node's view normally gets.
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Runs until a fatal error.
pub(crate) async fn run_scheduler(node: Arc<Node>) -> Result<()> {
    while let Err(error) = reconcile_ledger(&node).await {
        node.back_off("reconcile", error).await?;
    }
    if let Some(member_rate) = estimate_member_rate(&node) {
        node.admission
            .set_start_limit(member_rate, node.settings.round_duration);
    }
    node.health.is_reconciled.store(true, Relaxed);

    let mut polls = interval(POLL_INTERVAL);
    polls.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        polls.tick().await;
        if let Err(error) = advance_clock(&node).await {
            node.timer.lock().record_failure();
            node.back_off("schedule", error).await?;
        }
    }
}

impl Node {
    /// Estimates the time to the deadline of the round that is open in `head`.
    pub fn estimate_remaining(&self, head: &Head) -> Duration {
        self.timer
            .lock()
            .estimate_remaining(head.open_round(), head.clock.value)
    }
}

/// Closes every round that a restored ledger shows as open although the watermarks show that it
/// went further. The finalizer then decides which of those rounds lost receipted updates.
/// The enclave is asked last, in case the watermarks are lost too.
async fn reconcile_ledger(node: &Node) -> Result<()> {
    loop {
        // Watermarks follow ledger writes, so an intact ledger that is read later covers them all.
        let watermarks = node.watermarks.read_latest_round().await?;
        let head = node.view.refresh().await?;
        let log = node.view.get_log(head.open_round())?;
        let Some(lost) = watermarks
            .iter()
            .find(|mark| mark.round >= log.round() && !mark.is_covered_by(&log))
        else {
            return reconcile_with_enclave(node).await;
        };
        tracing::error!(open_round = %log.round(), watermark_round = %lost.round, "the ledger lost records; closing the affected rounds");
        let close = head.build_recovery(
            lost.round.next(),
            Clock::start(node.settings.round_duration),
        );
        let _ = node.ledger.commit(close).await?;
    }
}

/// Estimates the members per second that each node has taken, unless the open round has none.
fn estimate_member_rate(node: &Node) -> Option<f64> {
    let head = node.view.head()?;
    let member_count = node.view.get_log(head.open_round()).ok()?.count_members();
    let elapsed = Duration::from_millis(head.clock.value.elapsed_ms);
    if member_count == 0 || elapsed.is_zero() {
        return None;
    }
    // Early in a round few uploads have ended, so its own rate is too low.
    let open_rate = f64::from(member_count) / elapsed.as_secs_f64();
    let last_rate =
        f64::from(head.count_last_members()) / node.settings.round_duration.as_secs_f64();
    Some(open_rate.max(last_rate) / head.confirmations.len().max(1) as f64)
}

async fn advance_clock(node: &Node) -> Result<()> {
    let head = node.view.refresh().await?;
    let log = node.view.get_log(head.open_round())?;
    let member_count = log.count_members();
    node.health.record_progress(&head, member_count);
    if node.is_leader() && member_count > 0 && log.round() <= head.pending_round().next() {
        node.quorum.feed_new_entries(log.round(), log.members());
    }

    let readiness = if node.is_commit_stalled() {
        Err(Unready::StorageFailing)
    } else {
        node.check_readiness()
    };
    let intake_status = IntakeStatus {
        member_count,
        last_member_count: head.count_last_members(),
        is_deadline_confirmed: is_deadline_confirmed(&head),
    };
    let step = {
        let mut timer = node.timer.lock();
        timer.observe(
            Instant::now(),
            log.round(),
            head.clock.value,
            readiness.is_ok(),
        );
        // An unannounced round needs a leader to fetch its announcement. Any other unready node
        // lets its lease lapse.
        let can_lead = matches!(readiness, Ok(()) | Err(Unready::NotAnnounced));
        can_lead
            .then(|| timer.choose_step(node.id, intake_status, node.settings.round_duration))
            .flatten()
    };
    let Some(step) = step else {
        return match readiness {
            Ok(()) => record_confirmation(node, &head, member_count).await,
            Err(_) => Ok(()),
        };
    };
    let transaction = match step {
        ClockStep::Update(clock) => head.require_open_round().put(keys::CLOCK, clock.to_bytes()),
        ClockStep::Close(clock) => {
            remove_absent_nodes(&head, head.build_close(log.round().next(), clock))
        }
    };
    match node
        .ledger
        .commit(transaction.require_version(keys::CLOCK, head.clock.version))
        .await?
    {
        CommitStatus::Applied(_) => node.timer.lock().record_write(step),
        CommitStatus::Conflict => node.timer.lock().record_conflict(step),
    }
    node.view.refresh().await?;
    if matches!(step, ClockStep::Close(_)) && log.is_complete() {
        tracing::info!(round = %log.round(), member_count = log.count_members(), "round closed");
    }
    Ok(())
}
